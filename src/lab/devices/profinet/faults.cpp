#include "lab/devices/profinet/faults.hpp"

#include <fmt/core.h>

#include <fstream>
#include <sstream>

#include "os/log.hpp"

namespace vplc::devices::profinet {

Faults::Faults(const plant::Plant& plant) {
  for (const plant::Controller& controller : plant.controllers) {
    for (const DeviceMap& device : controller.io.devices) {
      if (device.profinet) faults_[device.profinet->name] = Fault::none;
    }
  }
}

void Faults::read(const std::filesystem::path& file) {
  std::stringstream lines;
  lines << std::ifstream(file).rdbuf();
  if (std::exchange(text_, lines.str()) == lines.str()) return;
  const std::map<std::string, Fault> kinds{
      {"short", Fault::short_circuit}, {"bad", Fault::bad_data}, {"pulled", Fault::pulled}};
  std::map<std::string, Fault> wanted;
  for (std::string line; std::getline(lines, line);) {
    std::string name;
    std::string kind;
    std::istringstream(line) >> name >> kind;
    if (faults_.contains(name) && kinds.contains(kind)) {
      wanted[name] = kinds.at(kind);
    } else if (!name.empty()) {
      os::log(fmt::format("{}: '{}' is not a station's name, and then short, bad or pulled",
                          file.string(), line));
    }
  }
  for (auto& [name, fault] : faults_) fault = wanted[name];
}

}  // namespace vplc::devices::profinet
