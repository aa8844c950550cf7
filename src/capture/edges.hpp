// The last changes of a program's BOOLs, however long ago they were. They show why a program has
// stopped its own machine, to somebody who comes long after those scans have gone.
#pragma once

#include "capture/film.hpp"
#include "capture/signal.hpp"
#include "st/presses.hpp"

namespace vplc::capture {

class Edges {
 public:
  /// Inputs and outputs come first, and then those that lie least deep in other variables.
  static constexpr std::size_t kMostFollowed = 2048;

  /// Plays it on `state`. Only a change from one released scan to the next counts.
  void play(const Strip& strip, Cycle released, State& state);

  /// Those that have changed.
  [[nodiscard]] std::vector<Signal> signals() const;
  [[nodiscard]] bool follows_all() const { return follows_all_; }

 private:
  static constexpr std::uint8_t kUnseen = 2;

  struct Bit {
    /// Within a state.
    std::uint32_t offset = 0;
    std::uint8_t mask = 0;
    std::uint8_t value = kUnseen;
    /// Its place in `recent_` from 1, once it has changed.
    std::uint16_t slot = 0;
  };
  /// Eight bytes of a state that have some of `bits_`. Most scans change none of those.
  struct Word {
    std::uint32_t offset = 0;
    std::uint16_t first = 0;
    std::uint16_t count = 0;
    std::uint64_t mask = 0;
    std::uint64_t value = 0;
  };
  /// The newest comes last. Those that are unused have the cycle 0.
  using Recent = std::array<Edge, kEdgesKept>;

  void follow(const Strip& strip);
  /// At those of `words_`. The scan is as for `spread`.
  void look(std::size_t first, std::size_t end, ByteView state, const Frame* scan);
  /// Whether that scan or the one before it had a button pressed.
  bool follow_presses(ByteView state);
  void add(Bit bit);
  /// Gives its bits their values. The scan is null if their changes are not to count.
  [[gnu::noinline]] void spread(const Word& word, const Frame* scan);
  void note(Bit& bit, const Edge& edge);

  std::uint64_t edition_ = 0;
  std::shared_ptr<const Names> names_;
  bool follows_all_ = true;
  /// Another program has come, so a value may differ though its line has not changed.
  bool has_moved_ = false;
  /// By offset. Their names would take more memory than all else, so they are found when needed.
  std::vector<Bit> bits_;
  std::vector<Word> words_;
  /// For each line of a state up to the last that has any, and one more: its first of `words_`.
  std::vector<std::uint16_t> firsts_;
  std::vector<Recent> recent_;
  /// No state has their values.
  std::vector<st::Button> pressed_;
  /// The released scan that the values are from, or 0.
  Cycle cycle_ = 0;
};

}  // namespace vplc::capture
