// How a running controller takes the Settings of a new description.
#pragma once

#include "deploy/plan/rewiring.hpp"

namespace vplc::deploy {

/// As `rewire`, but a coupler stays the same one whatever its CouplerSettings. The map has the
/// history of the settings once any has changed, and the text has a line for each that does now.
Rewiring rewire_with_settings(const plant::Controller& running, const plant::Controller& described);

/// Whether the two maps of one run differ in a setting of a coupler that both have.
bool changes_a_coupler(const IoMap& from, const IoMap& to);

/// The first coupler that would trip between two scans of `next`, if it kept the watchdog that it
/// has in `running`.
std::optional<std::size_t> impatient_coupler(const plant::Controller& running,
                                             const plant::Controller& next);

}  // namespace vplc::deploy
