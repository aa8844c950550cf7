// The newest readings of a subscription, out of the samples of all hosts. It has no clock or
// socket.
#pragma once

#include "stream/room.hpp"
#include "stream/samples.hpp"
#include "stream/tag_list.hpp"

namespace vplc::stream {

class Board {
 public:
  /// Tells apart the streams that samples come in. Not 0.
  using Source = std::uint64_t;

  /// The tags of one controller.
  struct Group {
    std::string controller;
    std::vector<std::uint32_t> tags;
    /// For how long a sample counts.
    Duration life{};

    Source source = 0;
    wire::ScanId scan;
    Duration time{};
    /// Of the newest sample: a time before its scan, and when it came.
    Instant before_scan;
    Instant came;
    /// By its primary's calendar.
    std::optional<Duration> sampled_at;
    /// No client can have been told of a later scan before this.
    Instant newest_until = Instant::min();
    bool stale = false;
    bool announced = false;
    /// The least weight that has found no room since the last whole sample.
    std::optional<std::size_t> lacks;
  };

  /// A large value that `share` has no room for is `no_room` until it has.
  Board(const TagList& tags, Instant now, Share* share = nullptr);

  [[nodiscard]] const std::vector<Group>& groups() const { return groups_; }
  [[nodiscard]] const Group& group_of(std::uint32_t tag) const {
    return groups_[cells_[tag].group];
  }
  [[nodiscard]] const Reading& reading(std::uint32_t tag) const { return cells_[tag].reading; }
  void set_life(std::uint32_t group, Duration life) { groups_[group].life = life; }

  /// `asked` is by the subscriber's clock. An older sample than the last is dropped. Returns false
  /// if that source must begin again, since it builds on what the board does not have.
  bool take(std::uint32_t group, Source source, Sample sample, Instant asked, Instant now);
  /// Makes stale what has expired, and gives the tags that have changed since the last call.
  std::vector<std::uint32_t> settle(Instant now, Duration calendar);
  [[nodiscard]] bool complete() const;

 private:
  struct Cell {
    Reading reading;
    std::uint32_t group = 0;
    /// What the newest sample said, however old that is.
    Quality sampled = Quality::stale;
    bool changed = false;
  };

  void note_change(std::uint32_t tag, Duration time);
  /// Takes the entry's value away if there is no room for it.
  void make_room(Group& group, Reading& reading, Sample::Entry& entry);
  void set_stale(Group& group, bool stale, Duration time);

  Share* share_;
  std::vector<Group> groups_;
  std::vector<Cell> cells_;
  std::vector<std::uint32_t> changed_;
};

}  // namespace vplc::stream
