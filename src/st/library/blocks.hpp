#pragma once

#include <string>
#include <vector>

#include "st/syntax/tree.hpp"

namespace vplc::st {

/// These end the names of the counters that count in a WORD, and of those that stop at their
/// preset.
inline constexpr const char* kWordCounter = "__WORD";
inline constexpr const char* kCappedCounter = "__OPENPLC";

/// Which of those a program needs. Any other would change its C, and so its id.
struct CounterKinds {
  bool word = false;
  bool capped = false;

  bool operator==(const CounterKinds&) const = default;
};

/// Those that `mentioned`, which is in capitals, needs. Each paragraph declares the name that is
/// its second word, and may use those before it.
std::string paragraphs_in_use(std::string_view paragraphs, const std::string& mentioned);

/// The standard function blocks in Structured Text, without the typed variants, such as CTU_DINT,
/// that `sources` do not mention.
std::string standard_blocks(const std::vector<Source>& sources, CounterKinds kinds,
                            bool has_openplc_file);

/// Plants have long had variables and blocks called Blink or Ramp. Their programs keep their ids.
void drop_unused_utilities(syntax::Tree& library, const syntax::Tree& user);

}  // namespace vplc::st
