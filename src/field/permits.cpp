#include "field/permits.hpp"

#include <fmt/core.h>

#include <fstream>

#include "base/file.hpp"
#include "os/log.hpp"
#include "os/synced_file.hpp"

namespace vplc::field {

namespace fs = std::filesystem;

constexpr std::string_view kRevisionLine = "revision ";
/// The field waits while they are read.
constexpr std::uint64_t kMostSkipped = 16;

std::string machine_of(const plant::Controller& controller, std::size_t coupler) {
  const auto as_written = [](const NamedAddress& address) {
    return fmt::format("{}:{}", address.machine.empty() ? format_ip(address.ip) : address.machine,
                       address.port);
  };
  if (const ModbusDevice* device = controller.io.device_of(coupler)) {
    return fmt::format("{} unit {}", as_written(device->address), device->unit);
  }
  const SegmentMap& segment = controller.io.segments[controller.io.segment_of(coupler)];
  const Region outputs = controller.io.couplers[coupler].outputs;
  return fmt::format("{} place {} outputs {} at {}", as_written(segment.address),
                     segment.place_of(coupler), outputs.size, outputs.offset);
}

Permits::Permits(const fs::path& folder) : file_(fs::absolute(folder / "permits")) {
  std::ifstream file(file_);
  if (!file) return;
  // A line that was cut short could name another machine.
  for (std::string line; std::getline(file, line) && !file.eof();) {
    if (line.starts_with(kRevisionLine)) {
      revision_ = std::strtoull(&line[kRevisionLine.size()], nullptr, 10);
    } else {
      machines_.insert(line);
    }
  }
  try {
    fs::remove(file_);
    os::sync_folder(file_.parent_path());
  } catch (const std::system_error& error) {
    machines_.clear();
    os::log(fmt::format("vplc: stay_safe couplers begin locked: {}", error.what()));
  }
}

void Permits::follow(std::uint64_t revision, const MachinesElsewhere& elsewhere) {
  if (revision_ && revision == 0) return;
  const std::uint64_t last = revision_.value_or(revision);
  revision_ = revision;
  if (revision < last || revision - last > kMostSkipped + 1) machines_.clear();
  try {
    for (std::uint64_t skipped = last + 1; skipped < revision && !machines_.empty(); ++skipped) {
      for (const std::string& machine : elsewhere(skipped)) machines_.erase(machine);
    }
  } catch (const std::exception& error) {
    machines_.clear();
    os::log(fmt::format("vplc: stay_safe couplers begin locked: {}", error.what()));
  }
}

void Permits::store() const noexcept {
  if (machines_.empty()) return;
  try {
    std::string text = revision_ ? fmt::format("{}{}\n", kRevisionLine, *revision_) : "";
    for (const std::string& machine : machines_) text += machine + '\n';
    fs::create_directories(file_.parent_path());
    replace_file(file_, text, os::sync_file);
    os::sync_folder(file_.parent_path());
  } catch (const std::exception& error) {
    os::log(std::string("vplc: stay_safe couplers will begin locked: ") + error.what());
  }
}

}  // namespace vplc::field
