#pragma once

#include "base/random.hpp"
#include "wire/group_messages.hpp"

namespace vplc::replica {

/// The segments that one seat's multicast is known to reach. It finds them in rounds of hails,
/// which go by scans, so a seat that stalls blames nobody. See journal/multicast.md.
class Audience {
 public:
  /// Which posts to hail now, through the group and at their own addresses.
  struct Hails {
    std::uint64_t by_group = 0;
    std::uint64_t direct = 0;
  };

  [[nodiscard]] bool is_due(wire::Cycle cycle) const { return cycle - stepped_at_ >= wait_; }
  /// Call when it is due. `posts` are the segments that could share a datagram.
  Hails step(wire::Cycle cycle, std::uint64_t posts, Duration period, Random& random);
  /// The controller changes its period. The next round must not come later for that.
  void retime(Duration from, Duration to) {
    if (next_ == Step::hail && to > from) wait_ = from * static_cast<std::int64_t>(wait_) / to;
  }
  void on_here(const wire::Here& here);
  /// They count as reached again only when they answer a new round. False if it is too soon for
  /// one.
  bool doubt(std::uint64_t posts);

  [[nodiscard]] std::uint32_t group_ticket() const { return ticket_; }
  [[nodiscard]] std::uint32_t direct_ticket() const { return ~ticket_; }
  [[nodiscard]] std::uint64_t reached() const { return reached_ & ~doubted_; }
  /// Segments that listen to the group, and for three rounds have had nothing through it.
  [[nodiscard]] std::uint64_t cut_off() const { return missed_[0] & missed_[1] & missed_[2]; }

 private:
  enum class Step : std::uint8_t { hail, ask_again, judge };

  wire::Cycle stepped_at_ = 0;
  wire::Cycle wait_ = 0;
  std::uint64_t reached_ = 0;
  std::uint64_t doubted_ = 0;
  /// Who has replied in this round to each kind of hail.
  std::uint64_t heard_by_group_ = 0;
  std::uint64_t heard_direct_ = 0;
  std::uint64_t asked_direct_ = 0;
  /// Those that last replied only to a direct hail, after this round and the two before.
  std::array<std::uint64_t, 3> missed_{};
  std::uint32_t ticket_ = 0;
  Step next_ = Step::hail;
  wire::PostIndex last_asked_ = 0;
  /// A plant that is late has many doubts, so a regular round must come between two.
  std::uint8_t rounds_until_doubt_ = 0;
  /// Until one has, nothing is sent to the group, which a switch would copy to every port.
  bool some_replied_ = false;
};

}  // namespace vplc::replica
