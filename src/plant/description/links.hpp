// The [[link]] tables of a description, as each controller has them. docs/links.md explains them.
#pragma once

#include <string>
#include <vector>

#include "base/settings.hpp"

namespace vplc::plant {

/// What one datagram can ask for.
inline constexpr std::size_t kMaxLinksPerSender = 100;
inline constexpr std::size_t kMaxSenders = 64;
/// Of all links from one controller to another.
inline constexpr std::size_t kMaxLinkedBytes = 256 << 10;

/// Where the description declares a link, or 0. To move a link there does not change it.
struct LinkLine {
  std::uint32_t number = 0;

  bool operator==(const LinkLine&) const { return true; }
};

/// A link, at its receiver.
struct IncomingLink {
  std::string sender;
  /// A variable of the sender, and two of the receiver. `valid` may be empty.
  std::string from;
  std::string to;
  std::string valid;
  /// A literal, or empty.
  std::string substitute;
  bool hold_inputs = false;
  Duration watchdog{};
  Duration senders_period{};
  /// See st::Feed::ring.
  std::uint32_t ring = 0;
  /// A literal for the time until it has had a value, or empty.
  std::string initial;
  LinkLine line;

  /// As those of CouplerMap.
  [[nodiscard]] bool is_needed_to_start() const {
    return valid.empty() && substitute.empty() && initial.empty();
  }
  [[nodiscard]] bool is_vital() const { return is_needed_to_start() && !hold_inputs; }
  bool operator==(const IncomingLink&) const = default;
};

/// A variable that others follow.
struct OutgoingLink {
  std::string from;
  /// That of the first link from it.
  LinkLine line;

  bool operator==(const OutgoingLink&) const = default;
};

/// Both are sorted, so the order in the description changes no program.
struct Links {
  std::vector<IncomingLink> incoming;
  std::vector<OutgoingLink> outgoing;

  [[nodiscard]] bool empty() const { return incoming.empty() && outgoing.empty(); }
  bool operator==(const Links&) const = default;
};

/// Controllers that all wait for each other. A controller in none has an empty one. See
/// link_rings.hpp.
struct Ring {
  /// The id of one of them.
  std::uint32_t name = 0;
  std::uint32_t size = 0;

  bool operator==(const Ring&) const = default;
};

/// In a second, without the headers of datagrams.
struct Traffic {
  double datagrams = 0;
  double bytes = 0;
};

/// What a primary is expected to exchange for all links from one controller to another. Both ends
/// have one. See link_flows.hpp.
struct Flow {
  /// The id of the other end.
  std::uint32_t peer = 0;
  std::uint32_t links = 0;
  Traffic out;
  Traffic in;
  /// What a second of it adds to a receiver's records.
  double recorded_bytes = 0;
};

}  // namespace vplc::plant
