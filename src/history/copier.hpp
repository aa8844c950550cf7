// Copies the logs of two other hosts, and so in the end everybody's. It is also how a host's death
// and return are seen.
#pragma once

#include <set>
#include <thread>

#include "history/history.hpp"

namespace vplc::history {

/// Gives the plant in effect.
using PlantSource = std::function<std::shared_ptr<const plant::Plant>()>;

/// The hosts that `self` copies from: the next, and one further round the ring so that news takes
/// few steps. Each that is not `usable` is asked too, but the one after it stands in.
std::set<std::uint32_t> sources_of(std::uint32_t self, std::uint32_t hosts,
                                   const std::function<bool(std::uint32_t)>& usable);

/// Copies until the result ends. `on_death` is called when it has found a host down.
std::jthread keep_copying(History& history, PlantSource plant, std::function<void()> on_death);

}  // namespace vplc::history
