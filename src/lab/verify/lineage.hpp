#pragma once

#include <map>
#include <set>

#include "plant/plant.hpp"

namespace vplc::verify {

/// Everything that a plant has had while deploys changed it. The first plant's indexes stay.
struct Lineage {
  explicit Lineage(plant::Plant first)
      : plant(std::move(first)), first_controllers(plant.controllers.size()) {}

  void add(const plant::Plant& later);

  /// It serves the checker, and could not run: a controller's seats and couplers are all that it
  /// ever had.
  plant::Plant plant;
  /// The controllers after so many were added.
  std::size_t first_controllers;
  /// The controllers that a deploy changed in a way that ends a run.
  std::set<std::uint32_t> rebuilt;
  /// The wiring that each of those had afterwards.
  std::multimap<std::uint32_t, IoMap> later_wirings;
  /// The controllers that a deploy removed, if only for a time.
  std::set<std::uint32_t> removed;
  /// By controller, other maps and settings that it has had while it ran.
  std::multimap<std::uint32_t, IoMap> rewirings;
};

}  // namespace vplc::verify
