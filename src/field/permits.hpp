// A coupler that is set to stay safe comes into service locked, unless its machine has a permit. It
// gets one by leaving service halted and unlocked. Permits are on disk only while the field does
// not run, so a field that is killed, or has lost its folder, has none.
#pragma once

#include <filesystem>
#include <set>
#include <string>

#include "plant/plant.hpp"

namespace vplc::field {

/// What the coupler drives, whatever it is called: its device, or else its place at its segment.
std::string machine_of(const plant::Controller& controller, std::size_t coupler);

class Permits {
 public:
  /// Takes those that the folder has out of it.
  explicit Permits(const std::filesystem::path& folder);

  /// One that leaves service `on_probation` gets back no more than the permit that it inherited.
  void grant(const std::string& machine, bool on_probation = false) {
    machines_.insert(machine);
    if (!on_probation) inherited_.erase(machine);
  }
  /// Its permit is from before the field's start, so the field has not seen what happened since.
  [[nodiscard]] bool is_inherited(const std::string& machine) const {
    return inherited_.contains(machine);
  }
  /// Whether it had one.
  bool use_up(const std::string& machine) { return machines_.erase(machine) > 0; }
  /// For a field that will drive nothing any more.
  void store() const noexcept;

 private:
  std::filesystem::path file_;
  std::set<std::string> machines_;
  std::set<std::string> inherited_;
};

}  // namespace vplc::field
