// What the metrics of one DCMD come to. A BOOL that it names with both values is pressed: see
// st/presses.hpp. What follows the end of such a pulse begins another write. Each write is whole,
// leaves no pulse on, and gives each of its tags the last value that it has for it.
#pragma once

#include <span>

#include "stream/write.hpp"

namespace vplc::mqtt {

struct Metric {
  const plant::Exposed* tag = nullptr;
  /// As a literal.
  std::string value;
  /// As in a stream::Reading.
  std::string elementary;
};

struct Errand {
  stream::ExposedWrite write;
  /// What is written if its presses are refused, since any of those values may stop something.
  stream::ExposedWrite remainder;
  /// What is written if all else is dropped or overtaken: its stop values. It may have none.
  stream::ExposedWrite stops_alone;
  /// It presses a button that stops nothing.
  bool presses = false;
  /// Its whole command has stop values, and nothing else but releases of buttons.
  bool stops = false;
  /// Its whole command has only tags with `stop_value = "none"`, and presses none of them.
  bool only_sets = false;
  /// It is not the first of its command.
  bool follows = false;
  /// A tag of which the program may miss some values, or null.
  const plant::Exposed* cut_short = nullptr;
};

/// In their order. `blank` has no assignments.
std::vector<Errand> errands_for(const stream::ExposedWrite& blank, std::span<const Metric> metrics);

}  // namespace vplc::mqtt
