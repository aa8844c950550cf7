// One simulated device, and the record of its terminals. Messages are written in hexadecimal.
#pragma once

#include <fmt/format.h>

#include "lab/devices/device.hpp"
#include "lab/devices/machine.hpp"
#include "plant/scratch.hpp"

namespace vplc::devices {

using namespace std::chrono_literals;

inline Bytes from_hex(std::string text) {
  std::erase(text, ' ');
  Bytes bytes;
  for (std::size_t at = 0; at < text.size(); at += 2)
    bytes.push_back(std::stoi(text.substr(at, 2), nullptr, 16));
  return bytes;
}

inline std::string to_hex(ByteView bytes) {
  return fmt::format("{:02x}", fmt::join(bytes, ""));
}

class Bench : public plant::Scratch, record::Sink {
 protected:
  /// Its inputs echo its outputs.
  explicit Bench(const std::string& device) : plant_(with_device(device)) {}

  plant::Plant with_device(const std::string& device) {
    return described(R"(
host = [{ name = "a", address = "127.0.0.1:4100" }]
[[controller]]
name = "line"
period = "10ms"
program = "line.st"
standbys = 0
model = "loopback"
[[controller.device]]
safe = [0xee]
)" + device);
  }

  /// "closed" if it closes the connection.
  std::string ask(Device& device, Client& client, const std::string& request, Duration time) {
    const Bytes bytes = from_hex(request);
    EXPECT_EQ(device.size_of_request(bytes), bytes.size());
    Bytes reply;
    return device.answer(client, bytes, Instant(time), Instant(time), reply) ? to_hex(reply)
                                                                             : "closed";
  }

  /// What has happened to its outputs since the last call.
  std::vector<std::string> terminals() {
    machine_.record(this);
    return std::exchange(lines_, {});
  }

  plant::Plant plant_;
  const DeviceMap& map_ = plant_.controllers[0].io.devices[0];
  Machine machine_{plant_.controllers[0], Instant()};

 private:
  ByteSpan reserve(std::size_t size) override {
    room_.resize(size);
    return room_;
  }
  void commit(std::uint32_t /*controller*/, std::size_t size) override {
    record::FieldEvents events(ByteView(room_).first(size));
    for (record::FieldEvent event; events.next(event);) {
      const double ms = to_ms(record::time_of(event).time_since_epoch());
      if (const auto* took = std::get_if<record::DeviceTook>(&event))
        lines_.push_back(fmt::format("{} took {} at {}", ms, to_hex(took->bytes), took->offset));
      if (const auto* safe = std::get_if<record::WentSafe>(&event)) {
        lines_.push_back(
            fmt::format("{} {}", ms, safe->is(coupler::SafeCause::watchdog) ? "expired" : "safe"));
      }
    }
  }

  Bytes room_;
  std::vector<std::string> lines_;
};

}  // namespace vplc::devices
