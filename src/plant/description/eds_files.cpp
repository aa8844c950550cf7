#include "plant/description/eds_files.hpp"

#include <fmt/core.h>

#include <map>
#include <set>
#include <sstream>
#include <utility>

#include "base/error.hpp"
#include "base/file.hpp"
#include "plant/description/eds_copies.hpp"
#include "plant/description/read_description.hpp"
#include "plant/description/toml_text.hpp"

namespace vplc::plant {
namespace {

constexpr std::size_t kMaxEdsBytes = 8U << 20;

std::vector<Value> below(std::vector<Value> values, std::initializer_list<std::string_view> keys) {
  for (const std::string_view key : keys) {
    for (const Value& value : std::exchange(values, {})) {
      const toml::table* const table = value.node().as_table();
      if (table == nullptr || !table->contains(key)) continue;
      std::ranges::copy(Value(table->at(key), key).list(), std::back_inserter(values));
    }
  }
  return values;
}

/// For a multi-line string of TOML. The format's own encoding is Latin-1.
std::string escaped(std::string_view text) {
  std::string result;
  for (const unsigned char letter : text) {
    if (letter == '\\' || (letter == '"' && result.ends_with("\"\""))) result += '\\';
    if (letter == '\n' || letter == '\t' || std::isprint(letter) != 0) {
      result += static_cast<char>(letter);
    } else if (letter != '\r') {
      result += fmt::format("\\u{:04X}", letter);
    }
  }
  return result;
}

eds::Sheet read_sheet(const Value& name, std::string_view text) {
  try {
    return eds::read_sheet(text);
  } catch (const InputError& error) {
    name.refuse(fmt::format("{}: {}", name.text(), error.what()));
  }
}

}  // namespace

void append_eds_files(const std::filesystem::path& file, std::string& text) {
  if (text.find("enip") == std::string::npos || text.find("eds") == std::string::npos) return;
  const toml::table document = parse_toml(file, text);
  const std::vector<Value> root{{document, ""}};
  std::map<std::string, Value> copies;
  for (const Value& each : below(root, {"eds_file"})) {
    const Table table = each.table({"name", "text"});
    copies.emplace(table.require("name").text(), table.require("text"));
  }
  std::set<std::string> seen;
  std::vector<Value> devices = below(root, {"controller", "device"});
  std::ranges::copy(below(root, {"controller", "segment", "couplers"}),
                    std::back_inserter(devices));
  for (const Value& value : below(devices, {"enip", "eds"})) {
    const std::string& name = value.text();
    const std::filesystem::path path = full_path(file).parent_path() / name;
    const auto copy = copies.find(name);
    std::error_code unreadable;
    if (!seen.insert(name).second || (copy != copies.end() && !exists(path, unreadable))) continue;
    std::string content;
    try {
      content = plain_text(read_file(path, kMaxEdsBytes), name);
    } catch (const InputError& error) {
      value.refuse(error.what());
    }
    const std::string entry = fmt::format("text = \"\"\"\n{}\n\"\"\"\n", escaped(content));
    if (copy != copies.end()) {
      if (parse_toml(path, entry)["text"] == copy->second.text()) continue;
      copy->second.refuse(
          fmt::format("{} differs from this copy of it. Delete this [[eds_file]] table to use the "
                      "file, or move the file away",
                      name));
    }
    // Later, a message could only name a line that the user's file does not have.
    read_sheet(value, content);
    std::ostringstream quoted_name;
    quoted_name << toml::toml_formatter(value.node());
    text += fmt::format("{}[[eds_file]]\nname = {}\n{}", kEdsCopyBegins, quoted_name.str(), entry);
  }
}

EdsFiles read_eds_files(const Table& description) {
  EdsFiles files;
  for (const Value& each : description.list("eds_file")) {
    const Table table = each.table({"name", "text"});
    const Value name = table.require("name");
    files.emplace(name.text(), read_sheet(name, table.require("text").text()));
  }
  return files;
}

}  // namespace vplc::plant
