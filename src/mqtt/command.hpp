// What the metrics of one DCMD come to. A command is one write, in which each tag gets its last
// value. A BOOL that it names with both values is pressed as well: see st/presses.hpp.
#pragma once

#include <span>

#include "stream/write.hpp"

namespace vplc::mqtt {

struct Metric {
  const plant::Exposed* tag = nullptr;
  /// As a literal.
  std::string value;
};

struct Errand {
  stream::ExposedWrite write;
  /// What is written if its presses are refused, since any of those values may stop something.
  stream::ExposedWrite remainder;
  /// It presses a button that stops nothing.
  bool presses = false;
  /// It has only stop values.
  bool stops = false;
  /// A tag of which some values are not made, or null.
  const plant::Exposed* cut_short = nullptr;
};

/// `blank` has no assignments.
Errand errand_for(const stream::ExposedWrite& blank, std::span<const Metric> metrics);

}  // namespace vplc::mqtt
