// A coupler that is set to stay safe comes into service locked, with a Segment::permit if its
// machine last left service halted and unlocked. Permits are on disk only while the field does not
// run, so a field that is killed, or has lost its folder, has none.
#pragma once

#include <filesystem>
#include <functional>
#include <optional>
#include <set>
#include <string>
#include <vector>

#include "plant/plant.hpp"

namespace vplc::field {

/// What the coupler drives, whatever it is called: its device, or else its place at its segment.
std::string machine_of(const plant::Controller& controller, std::size_t coupler);

/// The machines that a revision has at other fields. Throws if that revision cannot be read.
using MachinesElsewhere = std::function<std::vector<std::string>(std::uint64_t revision)>;

class Permits {
 public:
  /// Takes those that the folder has out of it.
  explicit Permits(const std::filesystem::path& folder);

  void grant(const std::string& machine) { machines_.insert(machine); }
  /// Whether it had one.
  bool use_up(const std::string& machine) { return machines_.erase(machine) > 0; }
  /// Call with each revision that the field takes up, or 0 if it knows of none. A machine
  /// loses its permit if a skipped revision had it `elsewhere`. All do if that cannot be found out.
  void follow(std::uint64_t revision, const MachinesElsewhere& elsewhere);
  /// For a field that will drive nothing any more.
  void store() const noexcept;

 private:
  std::filesystem::path file_;
  std::set<std::string> machines_;
  /// Release 0.4.0 stored none.
  std::optional<std::uint64_t> revision_;
};

}  // namespace vplc::field
