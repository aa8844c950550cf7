// An event as hosts store and exchange it: one line of text with a checksum.
#pragma once

#include <functional>

#include "history/event.hpp"

namespace vplc::history {

/// The same on every host. A stream is one process's, unless it is made from what the event is of.
struct Id {
  std::uint64_t stream = 0;
  std::uint64_t number = 0;

  /// Several hosts may record it. A process numbers its own from 1.
  [[nodiscard]] bool is_shared() const { return number == 0; }

  auto operator<=>(const Id&) const = default;
};

/// For an event that several hosts may record, and that is to be kept once.
Id id_for(std::string_view what);
/// For an attempt at a call whose outcome is unknown, where `done` is that of one that succeeds.
constexpr Id id_in_doubt(Id done) {
  return {done.stream + 1};
}

/// Refers to the text that it was parsed or made from.
struct Entry {
  Id id;
  Time time{};
  /// The host that recorded it.
  std::string_view author;
  /// What the entry gives the `state` of. One that only repeats that state is not shown.
  std::string_view topic;
  std::string_view state;
  /// The Event. Empty for a change of state that is not shown.
  std::string_view json;
  /// All of it, with its line end. Only if it was parsed.
  std::string_view line;
};

std::string line_of(const Entry& entry);

/// Passes over whatever is not a whole line with its checksum. False if there was any such.
bool parse_lines(std::string_view text, const std::function<void(const Entry&)>& take);

}  // namespace vplc::history
