#include "plant/generate/starter.hpp"

#include <fmt/format.h>

#include <sstream>

#include "base/error.hpp"
#include "base/file.hpp"
#include "plant/generate/embedded.hpp"
#include "plant/keys/keys.hpp"

namespace vplc::plant {

namespace fs = std::filesystem;

namespace {

constexpr const char* kSite =
    R"(# Three machines, which drive their devices themselves. Any one of them may fail.
# docs/plant.md and docs/devices.md list every key. Paths are relative to this file.
name = "plant"
partners = 2
{networks}
# `vplc setup` runs a member of etcd beside each of these hosts. It keeps what you deploy.
etcd = ["https://{a}:4090", "https://{b}:4090", "https://{c}:4090"]

[[host]]
name = "a"
address = "{a}:4100"

[[host]]
name = "b"
address = "{b}:4100"

[[host]]
name = "c"
address = "{c}:4100"

[[controller]]
name = "conveyor"
period = "50ms"
program = "conveyor.st"

[[controller.device]]
name = "io"
stay_safe = true            # Its outputs stay off until `vplc reset`, at first and after a trip.
# own_watchdog = "500ms"    # Switch the device's own watchdog on, and state its time for a deploy.

[controller.device.modbus]
address = "{device}"
read = {{ table = "discrete_inputs", first = 0, count = 8 }}
write = {{ table = "coils", first = 0, count = 8 }}
# The device must drop its outputs when requests stop. See docs/modbus.md for other watchdogs.
watchdog_register = "none"
)";

constexpr const char* kConveyor =
    R"((* Runs a belt while it is asked to, and counts what passes a light barrier. *)
PROGRAM Conveyor
VAR
    Barrier AT %IX0.0 : BOOL;
    Motor AT %QX0.0 : BOOL;
    Run : BOOL;
    Passing : R_TRIG;
END_VAR
VAR RETAIN
    Count : DINT;
END_VAR
    Motor := Run;
    Passing(CLK := Barrier);
    IF Passing.Q THEN
        Count := Count + 1;
    END_IF;
END_PROGRAM
)";

void require_empty(const fs::path& folder) {
  if (fs::exists(folder) && !(fs::is_directory(folder) && fs::is_empty(folder))) {
    throw InputError(fmt::format("{} is not an empty folder: choose another", folder.string()));
  }
}

std::vector<std::string> addresses_in(std::string text, std::size_t count, const char* expected) {
  std::ranges::replace(text, ',', ' ');
  std::istringstream words(text);
  std::vector<std::string> addresses;
  for (std::string word; words >> word;) addresses.push_back(word);
  if (addresses.size() != count || text.find_first_of("\"\\") != std::string::npos)
    throw InputError(fmt::format("a real plant needs {}", expected));
  return addresses;
}

}  // namespace

fs::path write_starter(const fs::path& folder, const Site& site) {
  require_empty(folder);
  const auto hosts = addresses_in(site.hosts, 3, "three addresses as --hosts. Add any more later");
  const auto device = addresses_in(site.device, 1, "one address and port as --device");
  std::string networks;
  if (!site.networks.empty()) {
    const auto subnets = addresses_in(site.networks, 2, "two subnets as --networks, or none");
    networks = fmt::format("networks = [\"{}\", \"{}\"]\n", subnets[0], subnets[1]);
  }
  const std::string text = fmt::format(
      fmt::runtime(kSite), fmt::arg("a", hosts[0]), fmt::arg("b", hosts[1]),
      fmt::arg("c", hosts[2]), fmt::arg("device", device[0]), fmt::arg("networks", networks));
  fs::path file = folder / "plant.toml";
  const Plant plant = load_text(file, text, every_controller);
  fs::create_directories(folder);
  write_file(file, text);
  write_file(folder / "conveyor.st", kConveyor);
  create_keys(plant);
  return file;
}

fs::path write_starter(const fs::path& folder) {
  require_empty(folder);
  write_embedded("starter", folder);
  fs::path file = folder / "plant.toml";
  create_keys(load(file));
  return file;
}

}  // namespace vplc::plant
