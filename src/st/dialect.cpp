#include "st/dialect.hpp"

#include <fmt/format.h>

#include "base/error.hpp"

namespace vplc::st {
namespace {

template <typename Choice>
Choice chosen(std::string_view word,
              std::initializer_list<std::pair<std::string_view, Choice>> choices) {
  std::string words;
  for (const auto& each : choices) {
    if (each.first == word) return each.second;
    if (!words.empty()) words += &each + 1 == choices.end() ? " or " : ", ";
    words += each.first;
  }
  throw InputError("must be " + words);
}

}  // namespace

void Dialect::choose(std::string_view setting, std::string_view word) {
  if (setting == "addresses") {
    addresses = chosen<Addresses>(word, {{"bytes", Addresses::bytes},
                                         {"words", Addresses::words},
                                         {"openplc", Addresses::openplc}});
  } else if (setting == "tool") {
    tool = chosen<Tool>(word, {{"codesys", Tool::codesys},
                               {"twincat", Tool::codesys},
                               {"openplc", Tool::openplc},
                               {"beremiz", Tool::openplc},
                               {"standard", Tool::standard}});
    if (word == "beremiz" && order == Order::unstated) order = Order::by_position;
  } else if (setting == "order") {
    order = chosen<Order>(word, {{"file", Order::by_file}, {"position", Order::by_position}});
  } else {
    VPLC_INVARIANT(setting == "strings");
    strings =
        chosen<Strings>(word, {{"windows-1252", Strings::windows_1252}, {"utf-8", Strings::utf8}});
  }
}

}  // namespace vplc::st
