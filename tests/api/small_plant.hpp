#pragma once

#include <fmt/core.h>
#include <unistd.h>

#include "host/format.hpp"
#include "plant/keys/keys.hpp"
#include "plant/scratch.hpp"

namespace vplc::api {

/// Long enough that only a fault runs into it.
inline constexpr Duration kPatient = std::chrono::seconds(30);

/// Hosts a, b and c, in that order the seats of the controller "mixer". Host d has no seat.
class SmallPlant : public plant::Scratch {
 protected:
  static constexpr std::uint32_t kMixer = 0;
  static constexpr std::uint32_t kHosts = 4;

  SmallPlant() {
    write_file(folder_ / "mixer.st", R"(
PROGRAM Mixer
VAR
    Level AT %IW0 : INT;
    Lamp AT %QX0.0 : BOOL;
    Horn AT %QX0.3 : BOOL;
    Scans, Order : DINT;
    Divisor : DINT := 1; Grid : ARRAY[1..2, 1..2] OF INT;
END_VAR
VAR RETAIN
    Target : DINT := 7;
    Delivered : DINT;
    Label : STRING;
    Recipe : ARRAY[1..16384] OF DINT;
END_VAR
    Scans := Scans + 1;
    Delivered := Delivered + Order / Divisor;
    Order := 0;
END_PROGRAM
)");
    // Tests that run side by side each have their own addresses.
    const std::string ip =
        fmt::format("127.{}.{}.{}", 64 + (getpid() >> 16), getpid() >> 8 & 0xff, getpid() & 0xff);
    std::string text;
    for (std::uint32_t host = 0; host < kHosts; ++host) {
      text += fmt::format("[[host]]\nname = '{0:c}'\nrack = '{0:c}'\naddress = '{1}:{2}'\n",
                          'a' + host, ip, 21000 + 10 * host);
    }
    plant_ = described(text + fmt::format(R"(
[[controller]]
name = "mixer"
period = "20ms"
program = "mixer.st"
hosts = ["a", "b", "c"]
[[controller.segment]]
address = "{}:21100"
couplers = [{{ name = "panel", inputs = 8, outputs = 8 }}]
)",
                                          ip));
    plant::create_keys(plant_);
    for (const plant::Host& each : plant_.hosts)
      host::format_data_folder(plant_, each.name, each.data_folder);
  }

  plant::Plant plant_;
};

}  // namespace vplc::api
