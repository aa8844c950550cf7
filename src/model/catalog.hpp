// The models that a plant description can name.
//
// | Kind       | Machine                                   | Damage                               |
// |------------|-------------------------------------------|--------------------------------------|
// | ""         | None: inputs are zero                     |                                      |
// | "loopback" | Each coupler's inputs echo its outputs    |                                      |
// | "servo"    | A drive on each coupler: see servo.hpp    | A following error                    |
// | "axis"     | A pusher that moves a bottle every stroke | It hits an end stop                  |
// | "filler"   | A valve over a bottle on a scale          | Overfill, underfill, spill           |
// | "conveyor" | A belt that feeds an accumulation table   | A jam, in which the eye misses units |
// | "tank"     | A pumped tank with a varying demand       | Overflow, running dry                |
//
// The last four are wired as wiring.hpp says. Their speeds are per period, so a plant with
// stretched periods behaves the same, only slower.
//
// Counting. The first coupler's first four input bytes are a running counter, which equals
// `Tally::produced` at the moment of `sense` for as long as `Tally::damage` is 0. The generated
// programs add its growth to `Produced`. So after any scan in which that coupler was valid,
//
//     Produced == Tally::produced when that scan's sample was taken
//
// plus, if the model has been started afresh, the last value seen from each earlier one. A sample
// older than one already counted changes nothing. A machine makes at most one unit in
// kPeriodsPerUnit periods and none at its safe values, so the tally is never behind `Produced`, and
// at most 1 ahead of it.
#pragma once

#include <memory>
#include <string_view>

#include "model/model.hpp"

namespace vplc::model {

inline constexpr std::uint32_t kPeriodsPerUnit = 16;

/// Whether this kind makes units and counts them as described above.
bool counts_units(std::string_view kind);

/// Throws InputError if the kind is unknown, or cannot be wired to these couplers.
void check_wiring(std::string_view kind, const IoMap& io);

/// Keeps no reference to `io`. Throws as `check_wiring` does.
std::unique_ptr<Model> make_model(std::string_view kind, std::uint64_t seed, const IoMap& io,
                                  Duration period);

}  // namespace vplc::model
