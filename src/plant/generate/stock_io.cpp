#include "plant/generate/stock_io.hpp"

#include <fmt/format.h>

#include <bit>

namespace vplc::plant {
namespace {

using namespace std::chrono_literals;

/// The most that one request writes.
constexpr std::uint32_t kBlockRegisters = 123;

Duration rpi_at(Duration period) {
  return std::clamp<Duration>(period, 2ms, 10s);
}

Duration cycle_at(Duration period) {
  const auto whole = static_cast<std::uint64_t>(period / 1ms);
  return std::chrono::milliseconds(std::bit_floor(std::clamp<std::uint64_t>(whole, 1, 64)));
}

std::string blocks_of(std::string_view table, std::uint32_t bytes) {
  std::vector<std::string> blocks;
  for (std::uint32_t first = 0; first < bytes / 2; first += kBlockRegisters) {
    blocks.push_back(fmt::format(R"({{ table = "{}", first = {}, count = {} }})", table, first,
                                 std::min(bytes / 2 - first, kBlockRegisters)));
  }
  return fmt::format("[{}]", fmt::join(blocks, ", "));
}

}  // namespace

// The least that a description may give.
Duration StockIo::watchdog_at(Duration period) const {
  if (kind_ == IoKind::profinet) return std::max(6 * period, 4 * (period + cycle_at(period)));
  return std::max(6 * period, kind_ == IoKind::enip ? 4 * (period + rpi_at(period)) : Duration());
}

std::string StockIo::next_ip() {
  constexpr std::uint32_t kFirst = 0x7F01'0000;
  constexpr std::uint32_t kEnd = 0x7FFF'0000;
  do {
    if (++last_ip_ == kEnd) last_ip_ = kFirst;
  } while (last_ip_ % 256 == 0 || last_ip_ % 256 == 255);
  return format_ip(last_ip_);
}

// An access point with its interface and a port, a module of inputs, and one of outputs.
std::string StockIo::station_of(CouplerSize size, Duration period) {
  return fmt::format(R"([controller.device.profinet]
station = "station-{0}"
address = "{1}"
cycle = "{2}"
vendor_id = 0xFFFE
device_id = 1
submodules = [
  {{ slot = 0, module_id = 1, submodule_id = 1 }},
  {{ slot = 0, subslot = 0x8000, module_id = 1, submodule_id = 2 }},
  {{ slot = 0, subslot = 0x8001, module_id = 1, submodule_id = 3 }},
  {{ slot = 1, module_id = 0x1{3:03X}, submodule_id = 1, inputs = ["WORD", {5}] }},
  {{ slot = 2, module_id = 0x2{4:03X}, submodule_id = 1, outputs = [{6}, "WORD"], records = [{{ index = 128, data = [1, 0] }}] }},
]
)",
                     ++stations_, next_ip(), format_duration(cycle_at(period)), size.inputs,
                     size.outputs, size.inputs - 2, size.outputs - 2);
}

std::string StockIo::keys_of(const DrawnController& controller) const {
  return fmt::format("watchdog = \"{}\"\n", format_duration(watchdog_at(controller.period)));
}

std::string StockIo::tables_of(const DrawnController& controller) {
  const Duration period = controller.period;
  const std::string originator = kind_ == IoKind::enip ? next_ip() : "";
  std::string text;
  for (const std::vector<CouplerSize>& segment : controller.segments) {
    for (const CouplerSize& size : segment) {
      text += text.empty() ? fmt::format("[[controller.device]]\nname = \"head\"\n{}\n",
                                         fmt::join(kKeysOfHead, "\n"))
                           : "[[controller.device]]\n";
      if (kind_ == IoKind::profinet) {
        text += station_of(size, period);
      } else if (kind_ == IoKind::enip) {
        text += fmt::format(
            "inputs = {}\noutputs = {}\n"
            R"(enip = {{ address = "{}:44818", originator = "{}", rpi = "{}", )"
            "input_assembly = 100, output_assembly = 150, config_assembly = 151 }}\n",
            size.inputs, size.outputs, next_ip(), originator, format_duration(rpi_at(period)));
      } else {
        text += fmt::format(
            "own_watchdog = \"{}\"\n[controller.device.modbus]\naddress = \"{}:5020\"\n"
            "poll = \"{}\"\n"
            "read = {}\nwrite = {}\nwatchdog_register = 1000\n",
            format_duration(watchdog_at(period) + 2 * period), next_ip(),
            format_duration(period * 3 / 2), blocks_of("input_registers", size.inputs),
            blocks_of("holding_registers", size.outputs));
      }
    }
  }
  return text;
}

}  // namespace vplc::plant
