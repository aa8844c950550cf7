// Which hosts count in a controller's majorities. docs/internals/membership.md has the rules.
#pragma once

#include <array>
#include <tuple>

#include "base/bits.hpp"
#include "wire/codec.hpp"
#include "wire/ids.hpp"

namespace vplc::wire {

/// From a host's name. 0 stands for none.
using HostId = std::uint32_t;

/// Hosts are listed in no particular order, and the sets have a bit for each place in that list.
struct Members {
  std::array<HostId, kMaxSeats> hosts{};
  std::uint8_t seats = 0;
  /// While one host comes or goes, the set that `seats` replaces. Otherwise 0.
  std::uint8_t former = 0;

  [[nodiscard]] bool is_joint() const { return former != 0; }
  [[nodiscard]] std::uint8_t listed() const { return seats | former; }

  bool operator==(const Members&) const = default;
  static void fields(auto& m, auto& io) {
    io(m.seats, m.former);
    for (const std::size_t place : Bits(std::uint64_t{m.listed()})) io(m.hosts[place]);
  }
};

/// Members as a primary has made them known.
struct Membership {
  /// Names the seats that the controller began with. It counts only under a layout that has them.
  Digest founding;
  /// That of the run.
  std::uint64_t birth = 0;
  /// A secure scan that has these members. Nothing, if none were ever made known.
  ScanId since;
  /// The copies' disks had this cycle then, so an older state is not the newest that was stored.
  Cycle floor = 0;
  Members members;

  explicit operator bool() const { return static_cast<bool>(since); }
  [[nodiscard]] bool follows(const Membership& other) const {
    return std::tie(birth, since) > std::tie(other.birth, other.since);
  }

  bool operator==(const Membership&) const = default;
  static void fields(auto& m, auto& io) { io(m.founding, m.birth, m.since, m.floor, m.members); }
};

/// Ends each Survey and Report: who sends it, and whom that takes for the members.
struct Seating {
  HostId host = 0;
  /// Equal for layouts that give each number the same host, and close the same seats.
  std::uint32_t layout = 0;
  Membership membership;

  static void fields(auto& m, auto& io) {
    io(m.host, m.layout);
    io.optional(m.membership);
  }
};

}  // namespace vplc::wire
