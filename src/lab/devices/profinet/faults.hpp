#pragma once

#include <atomic>
#include <filesystem>

#include "lab/devices/profinet/station.hpp"

namespace vplc::devices::profinet {

/// The fault that each simulated station is to have. One thread reads them from a file, and any
/// may ask.
class Faults {
 public:
  explicit Faults(const plant::Plant& plant);

  /// Each line is a station's name, and `short`, `bad` or `pulled`. A file that is not there has no
  /// lines. Logs a wrong line once, and leaves it out.
  void read(const std::filesystem::path& file);
  /// `station` must be one of the plant's.
  [[nodiscard]] Fault of(const std::string& station) const { return faults_.at(station); }

 private:
  std::map<std::string, std::atomic<Fault>> faults_;
  std::string text_;
};

}  // namespace vplc::devices::profinet
