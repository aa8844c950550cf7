#include "plant/description/read_io.hpp"

#include <fmt/core.h>

#include <algorithm>

#include "base/coupler_identity.hpp"
#include "base/number.hpp"
#include "plant/description/read_enip.hpp"
#include "plant/description/read_modbus.hpp"
#include "plant/description/read_profinet.hpp"

namespace vplc::plant {
namespace {

constexpr std::uint32_t kMaxAreaBytes = 65'536;
constexpr Duration kLongestWatchdog = std::chrono::minutes(10);

std::optional<std::uint32_t> parse_count(std::string_view text, std::uint32_t most) {
  const auto count = parse_number<std::uint32_t>(text);
  return count && *count <= most ? count : std::nullopt;
}

/// A byte offset, written as 8 or as "%IB8".
std::uint32_t read_offset(const Value& value, std::string_view prefix) {
  if (!value.node().is_string()) return value.integer(0, kMaxAreaBytes - 1);
  const std::string_view text = value.text();
  if (text.starts_with(prefix)) {
    if (const auto offset = parse_count(text.substr(prefix.size()), kMaxAreaBytes - 1)) {
      return *offset;
    }
  }
  value.expected(fmt::format(R"(a byte from "{0}0" to "{0}{1}")", prefix, kMaxAreaBytes - 1));
}

/// Bytes that the list does not reach are zero.
Bytes read_bytes(const Value& value, std::uint32_t size) {
  Bytes bytes;
  for (const Value& element : value.list()) bytes.push_back(element.integer(0, UINT8_MAX));
  if (bytes.size() > size) value.expected(fmt::format("at most the coupler's {} bytes", size));
  bytes.resize(size);
  return bytes;
}

/// One of %I and %Q, as it fills up.
class Area {
 public:
  explicit Area(std::string_view prefix) : prefix_(prefix) {}

  void take(Region region, const Value& where, const std::string& coupler) {
    if (region.size == 0) return;
    if (region.end() > kMaxAreaBytes) {
      where.refuse(fmt::format("coupler '{}' ends past {}{}", coupler, prefix_, kMaxAreaBytes - 1));
    }
    for (const Taken& other : taken_) {
      if (region.offset >= other.region.end() || other.region.offset >= region.end()) continue;
      where.refuse(fmt::format("coupler '{}' needs {}{}, which is already used on line {}", coupler,
                               prefix_, std::max(region.offset, other.region.offset), other.line));
    }
    taken_.push_back({region, where.line()});
  }

 private:
  struct Taken {
    Region region;
    std::uint32_t line;
  };
  std::string_view prefix_;
  std::vector<Taken> taken_;
};

class IoReader {
 public:
  IoReader(const Table& controller, const Controller& owner, const EdsFiles& eds_files,
           const GsdmlFiles& gsdml_files)
      : owner_(owner),
        eds_files_(eds_files),
        gsdml_files_(gsdml_files),
        rules_(owner.dialect.rules),
        period_(owner.period),
        shortest_watchdog_((controller.find("device") ? kDirectWatchdogPeriods : kWatchdogPeriods) *
                           period_),
        watchdog_(shortest_watchdog_) {
    if (const auto value = controller.find("watchdog")) watchdog_ = read_watchdog(*value);
    if (const auto value = controller.find("status_at")) status_at_ = read_offset(*value, "%IB");
    if (const auto value = controller.find("hold_inputs")) hold_inputs_ = value->boolean();
  }

  void read_segment(const Value& value, AddressBook& addresses) {
    const Table table = value.table({"address", "couplers", "one_port"});
    const std::vector<Value> couplers = table.require("couplers").list();
    if (couplers.empty() || couplers.size() > kMaxCouplersPerSegment) {
      value.refuse(fmt::format("a segment has 1 to {} couplers, not {}", kMaxCouplersPerSegment,
                               couplers.size()));
    }
    if (io_.segments.size() == kMaxSegmentsPerController) {
      value.refuse(fmt::format("a controller has at most {} segments: give each more couplers",
                               kMaxSegmentsPerController));
    }
    io_.segments.push_back(
        {.address = addresses.claim_segment(table),
         .couplers = all_below(io_.couplers.size() + couplers.size()) & ~io_.all()});
    io_.couplers.reserve(io_.couplers.size() + couplers.size());
    std::size_t input_bytes = 0;
    std::size_t output_bytes = 0;
    for (const Value& coupler : couplers) {
      read_coupler(coupler, addresses);
      input_bytes += io_.couplers.back().inputs.size;
      output_bytes += io_.couplers.back().outputs.size;
    }
    const std::size_t bytes = std::max(input_bytes, output_bytes);
    if (bytes > max_segment_bytes(couplers.size())) {
      value.refuse(fmt::format(
          "a segment of {} couplers carries at most {} bytes each way, not {}: split it",
          couplers.size(), max_segment_bytes(couplers.size()), bytes));
    }
  }

  void read_device(const Value& value, AddressBook& addresses) {
    if (!io_.segments.empty()) {
      value.refuse(
          "a controller has either segments or devices that it drives itself. Put this device into "
          "a segment, or give it to another controller");
    }
    if (io_.couplers.size() == kMaxDirectDevices) {
      value.refuse(fmt::format("a controller drives at most {} devices", kMaxDirectDevices));
    }
    const toml::table* const table = value.node().as_table();
    if (table == nullptr ||
        !(table->contains("modbus") || table->contains("enip") || table->contains("profinet"))) {
      value.refuse(
          "a device needs a table [controller.device.modbus], [controller.device.enip] or "
          "[controller.device.profinet]");
    }
    read_coupler(value, addresses);
  }

  void finish(Controller& controller) && {
    controller.io = std::move(io_);
    controller.own_watchdogs = std::move(own_watchdogs_);
  }

 private:
  [[nodiscard]] Duration read_watchdog(const Value& value) const {
    return value.duration(shortest_watchdog_, kLongestWatchdog);
  }

  /// Outputs that the device has dropped by itself must not come on again without a trip.
  void read_own_watchdog(const Value& value, const CouplerMap& coupler) {
    if (rules_ >= Level::k0_9 && value.node().value_or(std::string_view()) == "none")
      return own_watchdogs_.push_back({coupler.name, Duration()});
    const Duration least = coupler.watchdog + kWatchdogPeriods * period_;
    own_watchdogs_.push_back({coupler.name, value.duration(Duration(1), std::chrono::hours(24))});
    if (own_watchdogs_.back().time >= least) return;
    value.refuse(
        fmt::format("the device's own watchdog must be at least {}, which is two periods more than "
                    "its 'watchdog' of {}. Lengthen it, or shorten the period",
                    format_duration(least), format_duration(coupler.watchdog)));
  }

  /// What the next coupler is if the description gives only its sizes.
  [[nodiscard]] CouplerMap next_coupler() const {
    const auto index = static_cast<std::uint32_t>(io_.couplers.size());
    CouplerMap coupler{
        .name = "c" + std::to_string(index), .watchdog = watchdog_, .hold_inputs = hold_inputs_};
    if (index > 0) {
      coupler.inputs.offset = io_.couplers.back().inputs.end();
      coupler.outputs.offset = io_.couplers.back().outputs.end();
    }
    if (status_at_) coupler.status_offset = *status_at_ + index;
    return coupler;
  }

  void read_coupler(const Value& value, AddressBook& addresses) {
    if (io_.couplers.size() == kMaxCouplersPerController) {
      value.refuse(fmt::format("a controller has at most {} couplers", kMaxCouplersPerController));
    }
    CouplerMap coupler = next_coupler();
    if (value.node().is_table()) {
      read_in_full(value, coupler, addresses);
    } else {
      read_sizes(value, coupler);
    }
    coupler.safe_outputs.resize(coupler.outputs.size);
    if (coupler.inputs.size + coupler.outputs.size == 0) {
      value.refuse(fmt::format("coupler '{}' needs 'inputs' or 'outputs'", coupler.name));
    }
    if (std::ranges::find(io_.couplers, coupler.name, &CouplerMap::name) != io_.couplers.end()) {
      value.refuse(fmt::format("this controller already has a coupler '{}'", coupler.name));
    }
    if (coupler.status_offset) inputs_.take({*coupler.status_offset, 1}, value, coupler.name);
    inputs_.take(coupler.inputs, value, coupler.name);
    outputs_.take(coupler.outputs, value, coupler.name);
    io_.couplers.push_back(std::move(coupler));
  }

  static void read_sizes(const Value& value, CouplerMap& coupler) {
    const std::string_view text = value.node().value_or(std::string_view());
    if (const std::size_t slash = text.find('/'); slash != std::string_view::npos) {
      const auto inputs = parse_count(text.substr(0, slash), kMaxCouplerBytes);
      const auto outputs = parse_count(text.substr(slash + 1), kMaxCouplerBytes);
      if (inputs && outputs) {
        coupler.inputs.size = *inputs;
        coupler.outputs.size = *outputs;
        return;
      }
    }
    value.expected(fmt::format(R"(tables, or input and output bytes from "0/1" to "{0}/{0}")",
                               kMaxCouplerBytes));
  }

  void read_adapter(const Value& value, const Table& table, CouplerMap& coupler,
                    AddressBook& addresses) {
    if (table.find("modbus")) value.refuse("a device has either 'modbus' or 'enip'");
    if (const auto own = table.find("own_watchdog"))
      own->refuse("an adapter is told its timeout, which follows from 'watchdog': leave this out");
    io_.devices.push_back(
        read_enip(value, {period_, io_.segments.empty(), rules_}, eds_files_, coupler, addresses));
    io_.devices.back().coupler = io_.couplers.size();
  }

  void read_station(const Value& value, const Table& table, CouplerMap& coupler) {
    if (table.find("modbus") || table.find("enip"))
      value.refuse("a device has only one of 'modbus', 'enip' and 'profinet'");
    if (!io_.segments.empty())
      value.refuse("a PROFINET station cannot be behind a field: make it a [[controller.device]]");
    if (const auto own = table.find("own_watchdog"))
      own->refuse("a station is told its timeout, which follows from 'watchdog': leave this out");
    io_.devices.push_back(read_profinet(value, owner_, gsdml_files_, coupler));
    io_.devices.back().coupler = io_.couplers.size();
  }

  void read_in_full(const Value& value, CouplerMap& coupler, AddressBook& addresses) {
    const Table table = value.table({"name", "inputs", "outputs", "inputs_at", "outputs_at", "safe",
                                     "substitute", "watchdog", "status_at", "latch", "stay_safe",
                                     "hold_inputs", "own_watchdog", "modbus", "enip", "profinet"});
    if (const auto name = table.find("name")) coupler.name = name->name();
    if (const auto size = table.find("inputs")) {
      coupler.inputs.size = size->integer(0, kMaxCouplerBytes);
    }
    if (const auto size = table.find("outputs")) {
      coupler.outputs.size = size->integer(0, kMaxCouplerBytes);
    }
    if (const auto time = table.find("watchdog")) coupler.watchdog = read_watchdog(*time);
    if (const auto own = table.find("own_watchdog")) read_own_watchdog(*own, coupler);
    if (const auto device = table.find("modbus")) {
      io_.devices.push_back(read_modbus(*device, coupler, addresses));
      io_.devices.back().coupler = io_.couplers.size();
      if (!io_.segments.empty() && io_.devices.back().second_address.port != 0)
        device->refuse("only a [[controller.device]] can have a 'second_address'");
    }
    if (const auto device = table.find("enip")) read_adapter(*device, table, coupler, addresses);
    if (const auto device = table.find("profinet")) read_station(*device, table, coupler);
    if (const auto at = table.find("inputs_at")) coupler.inputs.offset = read_offset(*at, "%IB");
    if (const auto at = table.find("outputs_at")) coupler.outputs.offset = read_offset(*at, "%QB");
    if (const auto at = table.find("status_at")) coupler.status_offset = read_offset(*at, "%IB");
    if (const auto bytes = table.find("safe")) {
      coupler.safe_outputs = read_bytes(*bytes, coupler.outputs.size);
    }
    if (const auto bytes = table.find("substitute")) {
      coupler.substitute = read_bytes(*bytes, coupler.inputs.size);
    }
    if (const auto flag = table.find("stay_safe")) coupler.stay_safe = flag->boolean();
    if (const auto flag = table.find("hold_inputs")) {
      coupler.hold_inputs = flag->boolean();
      if (coupler.hold_inputs && !coupler.substitute.empty()) {
        flag->refuse("a coupler cannot both hold its inputs and have a `substitute`");
      }
    }
    for (const Value& element : table.list("latch")) {
      if (coupler.inputs.size == 0) element.refuse("a coupler with no inputs has none to latch");
      const auto bit = static_cast<std::uint16_t>(element.integer(0, coupler.inputs.size * 8 - 1));
      if (coupler.latched_bits.size() == kMaxLatchedBits ||
          std::ranges::count(coupler.latched_bits, bit) > 0) {
        element.expected(fmt::format("at most {} different bits", kMaxLatchedBits));
      }
      coupler.latched_bits.push_back(bit);
    }
  }

  const Controller& owner_;
  const EdsFiles& eds_files_;
  const GsdmlFiles& gsdml_files_;
  Level rules_;
  Duration period_;
  Duration shortest_watchdog_;
  Duration watchdog_;
  std::optional<std::uint32_t> status_at_;
  bool hold_inputs_ = false;
  Area inputs_{"%IB"};
  Area outputs_{"%QB"};
  IoMap io_;
  std::vector<OwnWatchdog> own_watchdogs_;
};

}  // namespace

void read_io(const Table& table, Controller& controller, const EdsFiles& eds_files,
             const GsdmlFiles& gsdml_files, AddressBook& addresses) {
  IoReader reader(table, controller, eds_files, gsdml_files);
  for (const Value& segment : table.list("segment")) reader.read_segment(segment, addresses);
  for (const Value& device : table.list("device")) reader.read_device(device, addresses);
  std::move(reader).finish(controller);
}

}  // namespace vplc::plant
