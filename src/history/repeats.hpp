// Keeps a trouble that comes again and again from pushing all else out of the history.
#pragma once

#include <map>

#include "base/time.hpp"
#include "history/entry.hpp"

namespace vplc::history {

/// What is to become an Entry.
struct Note {
  /// With no `kind`, only the state is recorded.
  Event event;
  std::string topic;
  std::string state;
  /// Nothing: the next of this process's.
  std::optional<Id> id;
  /// It is never held back to be folded, since its host may die meanwhile.
  bool is_single = false;
};

/// The first few notes of a series pass, and the first after a pause. Others are folded into the
/// newest of their kind. Those are let go at doubling intervals, and once the series pauses.
class Repeats {
 public:
  static constexpr std::uint64_t kUnfolded = 20;
  static constexpr Duration kFirstHold = std::chrono::seconds(2);
  static constexpr Duration kLongestHold = std::chrono::minutes(10);
  static constexpr Duration kPause = std::chrono::seconds(5);

  /// False if it has kept the note.
  bool passes(const std::string& series, const Note& note, Instant now);
  std::vector<Note> take_due(Instant now);
  std::vector<Note> take(const std::string& series);
  /// The newest.
  [[nodiscard]] const Note* held(const std::string& series) const;

 private:
  struct Series {
    std::uint64_t count = 0;
    Instant last;
    Instant due;
    Duration hold = kFirstHold;
    /// Oldest first.
    std::vector<Note> held;
  };

  std::map<std::string, Series> series_;
};

}  // namespace vplc::history
