// The members of a controller, by the seat numbers of one host's layout. Every count of seats is
// made here. docs/internals/membership.md has the rules, and spec/members their model.
#pragma once

#include "replica/spec.hpp"
#include "wire/membership.hpp"

namespace vplc::replica {

/// Sets have a bit for each seat number.
class Members {
 public:
  /// A member that the layout lacks is given a number that no other member has.
  void arrange(const Spec& spec, const wire::Membership& known);

  /// Those of both sets, while one comes or goes.
  [[nodiscard]] std::uint64_t all() const { return seats_ | former_; }
  /// Those that the layout has.
  [[nodiscard]] std::uint64_t present() const { return present_; }
  /// Those that have a disk, wherever it is now.
  [[nodiscard]] std::uint64_t hosted() const { return hosted_; }
  /// Those that may have a copy.
  [[nodiscard]] std::uint64_t open() const { return open_; }
  /// The seats that the layout is to end with. Some may be no members yet.
  [[nodiscard]] std::uint64_t wanted() const { return wanted_; }
  /// The seats that are no members, but that a start must hear. One disk stores the step from a set
  /// of one or two. If that disk has gone back, only these seats know that they have come in since.
  [[nodiscard]] std::uint64_t possible_successors() const {
    return in_each_set([](std::uint64_t set) { return outlasts_a_disk(std::popcount(set)); })
               ? 0
               : laid_out_ & ~all();
  }
  /// How many seats the controller can do its work with.
  [[nodiscard]] int count() const { return std::popcount(change_live_ ? open_ : seats_); }

  /// False while the layout alone says who counts, as in release 0.7.0.
  [[nodiscard]] bool change_live() const { return change_live_; }
  /// A primary has made them known. Otherwise they are those that the layout counts.
  [[nodiscard]] bool are_known() const { return are_known_; }
  [[nodiscard]] bool are_as_wanted() const {
    return former_ == 0 && seats_ == wanted_ && seats_ == present_;
  }
  /// Some came in while this host was away, and its layout has no number for them. It could not
  /// answer those, so it takes no copy and no vote until it has a later one.
  [[nodiscard]] bool have_outgrown_layout() const { return have_outgrown_layout_; }
  [[nodiscard]] const wire::Members& list() const { return list_; }
  /// The number of the host at that place in the list.
  [[nodiscard]] SeatIndex number_of(std::size_t place) const { return numbers_[place]; }
  /// As wire::Seating::layout.
  [[nodiscard]] std::uint32_t layout() const { return layout_; }
  /// Rises whenever any of this may have changed.
  [[nodiscard]] std::uint32_t version() const { return version_; }

  [[nodiscard]] bool in_each_set(const auto& test) const {
    return test(seats_) && (former_ == 0 || test(former_));
  }
  [[nodiscard]] bool are_majority(std::uint64_t seats) const {
    return in_each_set([&](std::uint64_t set) { return is_majority_of(seats, set); });
  }
  [[nodiscard]] bool meet_every_majority(std::uint64_t seats) const {
    return in_each_set([&](std::uint64_t set) { return is_half_of(seats, set); });
  }
  /// Whether the disks of those seats would tell every start of the sets, and of the latest run.
  [[nodiscard]] bool can_remember(std::uint64_t seats) const {
    return is_majority_of(seats, seats_) && is_half_of(seats, former_);
  }

  /// Whether a step from a set of so many is still known if one disk forgets it.
  static constexpr bool outlasts_a_disk(int members) { return members > 2; }
  static bool is_majority_of(std::uint64_t seats, std::uint64_t set) {
    return 2 * std::popcount(seats & set) > std::popcount(set);
  }
  static bool is_half_of(std::uint64_t seats, std::uint64_t set) {
    return 2 * std::popcount(seats & set) >= std::popcount(set);
  }

 private:
  void number_members(const std::vector<SeatPlace>& places);
  /// The one member that is to make way now, if any.
  [[nodiscard]] std::uint64_t parting(const Spec& spec) const;

  wire::Members list_;
  std::array<SeatIndex, kMaxSeats> numbers_{};
  std::uint8_t seats_ = 0;
  std::uint8_t former_ = 0;
  std::uint8_t present_ = 0;
  std::uint8_t hosted_ = 0;
  std::uint8_t open_ = 0;
  std::uint8_t wanted_ = 0;
  /// Every seat to which the layout gives a host.
  std::uint8_t laid_out_ = 0;
  bool change_live_ = false;
  bool are_known_ = false;
  bool have_outgrown_layout_ = false;
  std::uint32_t layout_ = 0;
  std::uint32_t version_ = 0;
};

/// For wire::Membership::founding. A move begins anew.
inline wire::Digest founding_of(const Spec& spec) {
  return {spec.past.founding ^ spec.past.move};
}

}  // namespace vplc::replica
