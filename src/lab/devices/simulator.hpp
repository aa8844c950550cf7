// Plays the stock devices of each controller that has a `model`. docs/simulated-devices.md says
// what they do, and journal/device-simulator.md why.
#pragma once

#include "os/cpus.hpp"
#include "os/descriptor.hpp"
#include "plant/plant.hpp"

namespace vplc::devices {

struct Options {
  /// Each of these two may be empty. The second is for a Board.
  std::filesystem::path ring_folder;
  std::filesystem::path board_file;
  /// A thread runs on each. Empty: as many threads as the load needs, on any CPU.
  os::CpuList cpus;
  /// The only interfaces on which PROFINET stations may send.
  std::vector<std::string> ports;
  /// For profinet::Faults. It may be empty.
  std::filesystem::path fault_file;
};

/// Throws InputError if the plant has a simulated device that cannot be played.
void require_playable(const plant::Plant& plant);

/// The cores that the controller's simulated devices take. 0 if it has none.
double cpu_of_playing(const plant::Controller& controller);

/// Returns once the process has been asked to stop. `stop` is from os::catch_stop_signals.
void play(const plant::Plant& plant, const Options& options, const os::Descriptor& stop);

}  // namespace vplc::devices
