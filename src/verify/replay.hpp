// Runs a controller's program again on the inputs, writes and forces that a recording holds.
#pragma once

#include "plant/plant.hpp"
#include "record/recording.hpp"
#include "st/program.hpp"
#include "wire/ids.hpp"

namespace vplc::verify {

struct Replayed {
  wire::ScanId scan;
  /// The program's image after that scan.
  Bytes image;
};

/// Goes up to `cycle` in the history that the couplers applied, or else to its end. Throws
/// InputError if the recording does not lead there, or if the program gives other outputs on the
/// way than the couplers got.
Replayed replay(const record::Recording& recording, const plant::Controller& controller,
                const st::Program& program, std::optional<wire::Cycle> cycle);

}  // namespace vplc::verify
