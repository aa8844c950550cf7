// Which hosts a running controller should have, given which of them answer. It has no clock, file
// or socket. docs/healing.md states these rules for users.
#pragma once

#include "deploy/heal/messages.hpp"

namespace vplc::deploy {

/// A seat that no host can take is given up, unless the controller would have fewer than this.
inline constexpr std::size_t kFewestSeats = 3;

/// What one host knows of another.
struct Sighting {
  /// For how long it has not answered. Nothing while it does.
  std::optional<Duration> silent_for;
  bool is_drained = false;
  /// It is not fit unless it has just answered, and goes by the same revision.
  Offer offer;
};

/// By host. Any other is taken to be up, and to offer nothing.
using Sightings = std::map<std::uint32_t, Sighting>;

/// A controller as the host of its primary sees it.
struct Patient {
  const plant::Controller& controller;
  /// The amendment's, or empty.
  std::vector<Post> posts;
  /// The numbers of the seats that count. Nothing while one comes or goes.
  std::optional<std::uint8_t> members;
  /// For how long a newcomer has been waiting to be counted.
  Duration waiting_for{};
};

struct Change {
  Placement layout;
  std::vector<Post> posts;
  /// For the history. Empty if it only frees the seats of hosts that are out.
  std::string message;
  std::optional<std::uint32_t> newcomer;
};

struct Verdict {
  /// One at a time.
  std::optional<Change> change;
  /// It has no spare left.
  bool is_urgent = false;
  /// A host with room would be of use, and none of the sightings is one.
  bool seeks_host = false;
  /// For the alarm. It reads on from the controller's name.
  std::string trouble;
};

Verdict judge(const plant::Plant& plant, const Patient& patient, const Sightings& sightings);

/// Whether a seat is closed, or a newcomer is not counted yet.
bool is_in_transit(const Patient& patient);

/// Adds the work that the controller gives that host while the silent ones stay so.
void add_load(const plant::Plant& plant, const plant::Controller& controller, std::uint32_t host,
              const Sightings& sightings, plant::HostLoad& load);

}  // namespace vplc::deploy
