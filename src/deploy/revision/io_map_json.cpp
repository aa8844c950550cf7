#include "deploy/revision/io_map_json.hpp"

#include <nlohmann/json.hpp>

using Json = nlohmann::json;

template <>
struct nlohmann::adl_serializer<vplc::Duration> {
  static void to_json(Json& json, vplc::Duration time) { json = time.count(); }
  static void from_json(const Json& json, vplc::Duration& time) {
    time = vplc::Duration(json.get<vplc::Duration::rep>());
  }
};

template <typename Value>
struct nlohmann::adl_serializer<std::optional<Value>> {
  static void to_json(Json& json, const std::optional<Value>& value) {
    json = value ? Json(*value) : Json();
  }
  static void from_json(const Json& json, std::optional<Value>& value) {
    value = json.is_null() ? std::nullopt : std::optional(json.get<Value>());
  }
};

/// A set is a number if it fits one, and otherwise a list of words.
template <>
struct nlohmann::adl_serializer<vplc::CouplerSet> {
  static void to_json(Json& json, const vplc::CouplerSet& set) {
    json = set.is_narrow() ? Json(set.word(0)) : Json::array({set.word(0), set.word(1)});
  }
  static void from_json(const Json& json, vplc::CouplerSet& set) {
    set = json.is_array() ? vplc::CouplerSet({json.at(0), json.at(1), 0})
                          : vplc::CouplerSet({json.get<std::uint64_t>(), 0, 0});
  }
};

namespace vplc {

static void to_json(Json& json, const NamedAddress& address) {
  json = {{"ip", address.ip}, {"port", address.port}};
  if (!address.machine.empty()) json["machine"] = address.machine;
}

static void from_json(const Json& json, NamedAddress& address) {
  json.at("ip").get_to(address.ip);
  json.at("port").get_to(address.port);
  address.machine = json.value("machine", "");
}

NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(Region, offset, size)

// The key `hold_inputs` is left out where it is false.
#define VPLC_COUPLER_KEYS \
  name, inputs, outputs, safe_outputs, substitute, watchdog, status_offset, latched_bits, stay_safe

static void to_json(Json& nlohmann_json_j, const CouplerMap& nlohmann_json_t) {
  NLOHMANN_JSON_EXPAND(NLOHMANN_JSON_PASTE(NLOHMANN_JSON_TO, VPLC_COUPLER_KEYS))
  if (nlohmann_json_t.hold_inputs) nlohmann_json_j["hold_inputs"] = true;
}

static void from_json(const Json& nlohmann_json_j, CouplerMap& nlohmann_json_t) {
  NLOHMANN_JSON_EXPAND(NLOHMANN_JSON_PASTE(NLOHMANN_JSON_FROM, VPLC_COUPLER_KEYS))
  nlohmann_json_t.hold_inputs = nlohmann_json_j.value("hold_inputs", false);
}

NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(SegmentMap, address, couplers)

// Orders and functions are left out where they are not set.
static void to_json(Json& json, const ModbusBlock& block) {
  json = {{"table", block.table}, {"first", block.first}, {"count", block.count}};
  if (block.word_order != WordOrder::unstated) {
    json.update({{"word_order", block.word_order}, {"value_words", block.value_words}});
  }
  if (block.swaps_bytes) json["swaps_bytes"] = true;
}

static void from_json(const Json& json, ModbusBlock& block) {
  block = {json.at("table"), json.at("first"), json.at("count")};
  block.word_order = json.value("word_order", block.word_order);
  block.value_words = json.value("value_words", block.value_words);
  block.swaps_bytes = json.value("swaps_bytes", false);
}

NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(ModbusSetting, address, value)

#define VPLC_ENIP_KEYS originator, rpi, timeout_code, path, has_output_header, has_input_header

static void to_json(Json& nlohmann_json_j, const EnipConnection& nlohmann_json_t) {
  NLOHMANN_JSON_EXPAND(NLOHMANN_JSON_PASTE(NLOHMANN_JSON_TO, VPLC_ENIP_KEYS))
  if (nlohmann_json_t.multicast) NLOHMANN_JSON_TO(multicast)
}

static void from_json(const Json& nlohmann_json_j, EnipConnection& nlohmann_json_t) {
  NLOHMANN_JSON_EXPAND(NLOHMANN_JSON_PASTE(NLOHMANN_JSON_FROM, VPLC_ENIP_KEYS))
  nlohmann_json_t.multicast = nlohmann_json_j.value("multicast", false);
}

NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(ProfinetRecord, index, data)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(ProfinetSubmodule, api, slot, subslot, module_id, submodule_id,
                                   inputs, outputs, records, input_numbers, output_numbers)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(ProfinetStation, name, vendor_id, device_id, instance,
                                   controller_mac, cycle, hold_factor, submodules)

#define VPLC_DEVICE_KEYS \
  coupler, address, unit, poll, reads, writes, setup, watchdog_register, watchdog_value

static void to_json(Json& nlohmann_json_j, const DeviceMap& nlohmann_json_t) {
  NLOHMANN_JSON_EXPAND(NLOHMANN_JSON_PASTE(NLOHMANN_JSON_TO, VPLC_DEVICE_KEYS))
  if (nlohmann_json_t.register_function != 0) NLOHMANN_JSON_TO(register_function)
  if (nlohmann_json_t.coil_function != 0) NLOHMANN_JSON_TO(coil_function)
  if (nlohmann_json_t.second_address.port != 0) NLOHMANN_JSON_TO(second_address)
  if (nlohmann_json_t.enip) NLOHMANN_JSON_TO(enip)
  if (nlohmann_json_t.profinet) NLOHMANN_JSON_TO(profinet)
}

static void from_json(const Json& nlohmann_json_j, DeviceMap& nlohmann_json_t) {
  NLOHMANN_JSON_EXPAND(NLOHMANN_JSON_PASTE(NLOHMANN_JSON_FROM, VPLC_DEVICE_KEYS))
  nlohmann_json_t.register_function = nlohmann_json_j.value("register_function", 0);
  nlohmann_json_t.coil_function = nlohmann_json_j.value("coil_function", 0);
  nlohmann_json_t.second_address = nlohmann_json_j.value("second_address", NamedAddress());
  if (nlohmann_json_j.contains("enip")) NLOHMANN_JSON_FROM(enip)
  if (nlohmann_json_j.contains("profinet")) NLOHMANN_JSON_FROM(profinet)
}

NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(IoMap, couplers, segments, devices, added, removed)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(CouplerSettings, watchdog, poll, substitute, hold_inputs)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(Settings, period, stop_on_standby_loss, couplers)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(SettingsHistory, first, present, former_period)

namespace deploy {
namespace {

bool is_sound(const CouplerMap& coupler) {
  const auto is_input = [&](std::uint16_t index) { return index / 8U < coupler.inputs.size; };
  return std::max(coupler.inputs.size, coupler.outputs.size) <= kMaxCouplerBytes &&
         std::max(coupler.inputs.offset, coupler.outputs.offset) <= UINT16_MAX + 1U &&
         coupler.safe_outputs.size() == coupler.outputs.size &&
         coupler.substitute.size() <= coupler.inputs.size &&
         coupler.latched_bits.size() <= kMaxLatchedBits &&
         std::ranges::all_of(coupler.latched_bits, is_input);
}

bool is_sound(const ProfinetStation& station, const CouplerMap& coupler) {
  std::size_t inputs = 0;
  std::size_t outputs = 0;
  for (const ProfinetSubmodule& each : station.submodules) {
    const auto lie_in = [](const std::vector<Region>& numbers, std::uint32_t size) {
      return std::ranges::all_of(numbers, [&](Region number) {
        return number.offset <= size && number.size <= size - number.offset;
      });
    };
    if (!lie_in(each.input_numbers, each.inputs) || !lie_in(each.output_numbers, each.outputs))
      return false;
    inputs += each.inputs;
    outputs += each.outputs;
  }
  return inputs == coupler.inputs.size && outputs == coupler.outputs.size &&
         station.cycle >= std::chrono::milliseconds(1) && station.cycle <= kLongestProfinetCycle &&
         station.name.size() <= kMaxProfinetNameBytes &&
         std::max(station.frame_bytes(true), station.frame_bytes(false)) <= kMaxProfinetFrameBytes;
}

std::size_t bytes_of(const std::vector<ModbusBlock>& blocks) {
  std::size_t bytes = 0;
  for (const ModbusBlock& block : blocks) bytes += block.bytes();
  return bytes;
}

bool has_sound_history(const IoMap& io) {
  if (!io.settings) return true;
  const auto& [first, present, former_period] = *io.settings;
  return std::min({first.period, present.period, former_period}) > Duration() &&
         first.couplers.size() == io.couplers.size() && present.couplers == coupler_settings_of(io);
}

/// As far as hosts and fields rely on it for the sizes of their buffers.
bool is_sound(const IoMap& io) {
  if (io.couplers.size() > kMaxCouplersPerController ||
      io.segments.size() > kMaxSegmentsPerController)
    return false;
  CouplerSet unplaced = io.all();
  if (io.is_direct() && io.couplers.size() <= kMaxDirectDevices) {
    for (const std::size_t number : Bits(io.all())) {
      if (io.device_of(number) != nullptr) unplaced &= ~only(number);
    }
  }
  for (const SegmentMap& segment : io.segments) {
    if (segment.couplers == 0 || (segment.couplers & ~unplaced) != 0 || !io.has_room(segment))
      return false;
    unplaced &= ~segment.couplers;
  }
  const auto fits = [&](const DeviceMap& device) {
    if (device.coupler >= io.couplers.size()) return false;
    if (const std::optional<EnipConnection>& enip = device.enip) {
      return enip->rpi > Duration() && enip->rpi <= io.couplers[device.coupler].watchdog &&
             enip->timeout_code <= kLastEnipTimeoutCode && enip->path.size() <= kMaxEnipPathBytes;
    }
    if (device.profinet) return is_sound(*device.profinet, io.couplers[device.coupler]);
    return bytes_of(device.reads) == io.couplers[device.coupler].inputs.size &&
           bytes_of(device.writes) == io.couplers[device.coupler].outputs.size;
  };
  return unplaced == 0 && (io.in_use() != 0 || (io.settings && io.couplers.empty())) &&
         has_sound_history(io) && ((io.added | io.removed) & ~io.all()) == 0 &&
         std::ranges::all_of(io.couplers, [](const CouplerMap& each) { return is_sound(each); }) &&
         std::ranges::all_of(io.devices, fits);
}

}  // namespace

Json json_of(const IoMap& io) {
  Json json = io;
  if (io.settings) json["settings"] = *io.settings;
  return json;
}

IoMap io_map_of(const Json& json) {
  IoMap io = json.get<IoMap>();
  if (json.contains("settings")) io.settings = json.at("settings").get<SettingsHistory>();
  if (!is_sound(io)) throw std::runtime_error("its map of couplers is damaged");
  return io;
}

}  // namespace deploy
}  // namespace vplc
