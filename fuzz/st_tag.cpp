// What a client or a table may send: a tag's name on the first line, and a value after it.
// Either is refused with a message, or the value survives being printed and read back.
#include "base/error.hpp"
#include "st/image/tags.hpp"
#include "st/image/variables.hpp"
#include "st/offline/csv.hpp"
#include "st/translate.hpp"

namespace vplc::st {
namespace {

constexpr std::string_view kSource = R"(
  TYPE Mode : (Idle, Run := 4); Item : STRUCT m : Mode; r : REAL; s : STRING[5]; END_STRUCT END_TYPE
  PROGRAM Main VAR
    a : ARRAY[1..2, -1..1] OF Item; b AT %QX0.1 : BOOL; c : WCHAR; d : DT; i : INT(1..9); l : LREAL;
    p : REF_TO INT; s : STRING; t : TON; u : ULINT; w : WSTRING[4];
  END_VAR END_PROGRAM)";

void read_tag(std::string_view text) {
  static const Translation translation = translate({{"main.st", std::string(kSource)}}, {});
  static const TagIndex roots(list_tags(*translation.module));
  const std::size_t line_end = text.find('\n');
  std::string printed;
  Tag tag;
  try {
    tag = find_tag(roots, text.substr(0, line_end));
    VPLC_INVARIANT(tag.region.end() <= translation.emitted.image_size);
    tag.bit.reset();
    printed = format_tag(tag, parse_tag(tag, text.substr(line_end + 1)));
  } catch (const InputError&) {
    return;
  }
  VPLC_INVARIANT(format_tag(tag, parse_tag(tag, printed)) == printed);
}

void read_table(std::string_view text) {
  try {
    CsvReader reader("fuzz.csv", text);
    for (std::size_t rows = 0; reader.next_row(); ++rows) VPLC_INVARIANT(rows < text.size());
  } catch (const InputError& error) {
    VPLC_INVARIANT(std::string_view(error.what()).starts_with("fuzz.csv:"));
  }
}

}  // namespace
}  // namespace vplc::st

extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
  const std::string text(data, data + size);
  vplc::st::read_tag(text);
  vplc::st::read_table(text);
  return 0;
}
