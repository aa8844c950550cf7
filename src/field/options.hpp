#pragma once

#include <filesystem>

#include "os/cpus.hpp"

namespace vplc::field {

struct Options {
  /// Where the couplers' events go. Empty: nowhere.
  std::filesystem::path record_folder;
  /// A thread runs on each. Empty: as many threads as the load needs, on any CPU.
  os::CpuList cpus;
  /// Threads spin, which saves sleeping and waking. It is off because each then takes a whole CPU.
  /// Turn it on where hosts spin too (journal/cpu-plan.md).
  bool poll = false;
  /// For the Permits.
  std::filesystem::path data_folder;
  /// See host::Options::xdp. It covers the segments that the field starts with.
  bool xdp = false;
  /// No device outside 127.0.0.0/8 is sent anything.
  bool loopback_only = false;
};

}  // namespace vplc::field
