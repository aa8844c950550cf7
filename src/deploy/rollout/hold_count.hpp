// Whether the answers to a hold show that every start will hear of it. Only members count, and they
// are those that the seats know: a description or a revision may name others. See spec/holds.
#pragma once

#include <map>
#include <optional>
#include <set>
#include <string>

#include "plant/plant.hpp"
#include "wire/membership.hpp"

namespace vplc::deploy {

/// What a seat knows of who holds its controller.
struct SeatView {
  /// With no stamp, the members are those that its layout counts.
  wire::Membership membership;
  /// All hosts of its layout.
  std::set<wire::HostId> laid_out;
};

/// What the seats of that plant's layout would say if they had heard of no members.
SeatView view_of_layout(const plant::Plant& plant, const plant::Controller& controller);
std::string encode(const SeatView& view);
/// Nothing for any other text.
std::optional<SeatView> decode_seat_view(std::string_view text);

/// Joins the views of the seats that have answered. Hosts are indexes into the plant's.
class HoldCount {
 public:
  HoldCount(const plant::Plant& plant, const plant::Controller& controller);

  void take(const SeatView& view);

  /// Those that may have a copy: the seats of the plant's layout, and all members.
  [[nodiscard]] std::set<std::uint32_t> hosts_to_ask() const;
  /// Some seat has a member in its layout that the plant lacks, so the plant is out of date.
  [[nodiscard]] bool lacks_a_member() const;
  /// Whether the disks of these hosts would tell every start, even if one of them forgets.
  [[nodiscard]] bool are_enough(const std::set<std::uint32_t>& saved) const;
  /// Whether every member is among them.
  [[nodiscard]] bool are_all(const std::set<std::uint32_t>& hosts) const;

 private:
  [[nodiscard]] std::ptrdiff_t count_of(const std::set<wire::HostId>& set,
                                        const std::set<std::uint32_t>& among) const;
  [[nodiscard]] std::set<wire::HostId> members() const;

  std::map<wire::HostId, std::uint32_t> indexes_;
  std::set<std::uint32_t> seats_;
  std::set<wire::HostId> laid_out_;
  /// The newest, and the sets of all views that are as new.
  wire::Membership newest_;
  std::set<std::set<wire::HostId>> sets_;
};

}  // namespace vplc::deploy
