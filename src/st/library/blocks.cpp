#include "st/library/blocks.hpp"

#include <fmt/format.h>

#include <algorithm>

#include "st/embedded.hpp"
#include "st/types/type.hpp"

namespace vplc::st {
namespace {

bool has_word(std::string_view text, std::string_view word) {
  const auto continues = [&](std::size_t at) {
    return at < text.size() &&
           (std::isalnum(static_cast<unsigned char>(text[at])) != 0 || text[at] == '_');
  };
  for (auto at = text.find(word); at != std::string_view::npos; at = text.find(word, at + 1)) {
    if (!continues(at - 1) && !continues(at + word.size())) return true;
  }
  return false;
}

std::string filled(std::string_view pattern, std::string_view suffix, std::string_view type,
                   std::string_view preset, std::string_view high) {
  return fmt::format(fmt::runtime(pattern), fmt::arg("suffix", suffix), fmt::arg("type", type),
                     fmt::arg("preset", preset), fmt::arg("high", high));
}

/// OpenPLC's never run out in the call that starts them, which shows if PT is 0.
std::string timers(bool of_openplc) {
  const auto term = [&](const char* text) { return of_openplc ? text : ""; };
  return fmt::format(fmt::runtime(embedded::timers_st), fmt::arg("suffix", "{suffix}"),
                     fmt::arg("type", "{type}"), fmt::arg("and_not_new", term("M AND ")),
                     fmt::arg("or_just_fell", term("M OR ")),
                     fmt::arg("or_just_rose", term("NOT M AND TIME() = StartTime OR ")));
}

/// The names of the standard's examples that are to be had. CODESYS has other blocks of some of
/// these names. No call compiles with the wrong one, since their outputs and most inputs differ.
std::string examples_meant(std::string_view mentioned) {
  const auto has = [&](auto... words) { return (has_word(mentioned, words) && ...); };
  std::string names = "RAMP SEMA";
  if (has("HYSTERESIS", "XIN1", "XIN2", "EPS")) names += " HYSTERESIS";
  if (has("PID", "XOUT", "PV", "SP") && !has("SET_POINT")) names += " PID";
  return names + " INTEGRAL DERIVATIVE";
}

}  // namespace

std::string paragraphs_in_use(std::string_view paragraphs, const std::string& mentioned) {
  std::string used;
  while (!paragraphs.empty()) {
    const std::size_t gap = paragraphs.rfind("\n\n");
    const std::size_t start = gap == std::string_view::npos ? 0 : gap + 1;
    const std::string_view paragraph = paragraphs.substr(start);
    const std::string_view rest = paragraph.substr(paragraph.find(' ') + 1);
    const std::string name = upper(rest.substr(0, rest.find_first_of(" \n")));
    if (has_word(mentioned, name) || has_word(upper(used), name)) used.insert(0, paragraph);
    paragraphs = paragraphs.substr(0, start);
  }
  return used;
}

std::string standard_blocks(const std::vector<Source>& sources, CounterKinds kinds,
                            bool has_openplc_file) {
  std::string mentioned;
  for (const Source& source : sources) mentioned += upper(source.text);
  std::string text(embedded::blocks_st);
  // The first type is that of the blocks whose names have no suffix.
  const auto add = [&](std::string_view pattern, const std::vector<std::string>& blocks,
                       const std::vector<std::string>& types, bool capped = false) {
    for (const std::string& name : types) {
      const std::string suffix = &name == &types.front() ? "" : "_" + name;
      const auto is_used = [&](const std::string& block) {
        return mentioned.find(block + suffix) != std::string::npos;
      };
      if (!suffix.empty() && std::ranges::none_of(blocks, is_used)) continue;
      text += filled(pattern, suffix, name, name, fmt::format("{}", elementary(name).high));
      if (capped) text += filled(pattern, suffix + kCappedCounter, name, name, "PV");
    }
  };
  add(timers(has_openplc_file), {"TON", "TOF", "TP"}, {"TIME", "TIME", "LTIME"});
  add(embedded::counters_st, {"CTU", "CTD", "CTUD"},
      {"INT", "INT", "DINT", "LINT", "UINT", "UDINT", "ULINT"}, kinds.capped);
  if (kinds.word)
    text += filled(embedded::counters_st, kWordCounter, "__COUNT", "__PRESET", "65535");
  const auto add_pid = [&](std::string_view name, std::string_view inputs, std::string_view step) {
    if (!has_word(mentioned, name)) return;
    text += fmt::format(fmt::runtime(embedded::pid_st), fmt::arg("name", name),
                        fmt::arg("inputs", inputs), fmt::arg("step", step),
                        fmt::arg("first_step", inputs.empty() ? "0.1" : step));
  };
  const std::string examples = examples_meant(mentioned);
  if (!has_word(examples, "PID")) add_pid("PID", "", "LTIME_TO_LREAL(TIME() - LastTime) / 1.0E9");
  add_pid("PID_FIXCYCLE", ", CYCLE", "CYCLE");
  if (has_word(mentioned, "INITIAL_STEP") || mentioned.find("<SFC") != std::string::npos)
    text += embedded::charts_st;
  return text + paragraphs_in_use(embedded::clocks_st, mentioned) +
         paragraphs_in_use(embedded::annex_st, examples) + std::string(embedded::utilities_st);
}

void drop_unused_utilities(syntax::Tree& library, const syntax::Tree& user) {
  const auto is_utility = [](const syntax::Pou& pou) {
    const std::string heading = fmt::format("FUNCTION_BLOCK {}\n", pou.name.text);
    return embedded::annex_st.find(heading) != std::string_view::npos ||
           embedded::utilities_st.find(heading) != std::string_view::npos;
  };
  std::set<std::string> used = user.type_names;
  used.insert("PID");  // A mention has always been enough for it.
  for (const syntax::Pou& own : user.pous) used.erase(upper(own.name.text));
  for (const syntax::Declaration& own : user.types) used.erase(upper(own.names.at(0).text));
  for (const syntax::Pou& pou : library.pous) {
    if (!used.contains(upper(pou.name.text))) continue;
    for (const syntax::Declaration& each : pou.variables) used.insert(upper(each.type.name.text));
  }
  std::erase_if(library.pous, [&](const syntax::Pou& pou) {
    return is_utility(pou) && !used.contains(upper(pou.name.text));
  });
}

}  // namespace vplc::st
