// An amendment gives a controller other seats than its revision does. The host of its primary
// issues it, and it needs no archive. See docs/internals/healing.md.
#pragma once

#include "deploy/revision/revision.hpp"

namespace vplc::deploy {

/// One place in a controller's order of hosts.
struct Post {
  /// The host that a deploy gave it to. Empty if there is none.
  std::string home;
  /// The host that has it now. Empty while it is vacant.
  std::string holder;
  /// The holder had no room for the work of this rank, so it comes after all others.
  bool is_last = false;

  bool operator==(const Post&) const = default;
};

struct Amendment {
  std::string controller;
  /// Of two, the later counts. The epoch comes first, since a primary may die with one that no
  /// other host has heard of.
  std::uint64_t epoch = 0;
  std::uint64_t serial = 0;
  std::string issuer;
  /// Only what it says of seats. It is for revisions with the same `founding` and `seated_in`.
  Placement layout;
  std::vector<Post> posts;
  /// The wire::Birth of the run that it is for. It is 0 before level 0.9, since hosts of release
  /// 0.8.0 would pass it on without.
  std::uint64_t birth = 0;

  [[nodiscard]] bool follows(const Amendment& other) const {
    return std::tie(birth, epoch, serial, issuer) >
           std::tie(other.birth, other.epoch, other.serial, other.issuer);
  }
  /// The seats of hosts that the plant lacks are left empty.
  void lay_over(Placement& placement, const plant::Plant& plant) const;

  bool operator==(const Amendment&) const = default;
};

/// The seats that it has in that plant.
Placement layout_of(const plant::Plant& plant, const plant::Controller& controller);
bool have_same_seats(const Placement& one, const Placement& other);

/// Gives each controller the seats of the last amendment that is for it, and returns those by name.
/// They may be given again.
std::map<std::string, Amendment> amend(const std::vector<Amendment>& amendments,
                                       plant::Plant& plant);

/// The controllers in which any of them seats that host.
std::set<std::string> naming(const std::vector<Amendment>& amendments, const std::string& host);

/// For the placements of the revision `number`: voids the amendments of each controller whose seats
/// are not those of `last`. Number 0 voids none.
void note_new_seats(const std::map<std::string, Placement>& last, std::uint64_t number,
                    std::map<std::string, Placement>& placements);

}  // namespace vplc::deploy
