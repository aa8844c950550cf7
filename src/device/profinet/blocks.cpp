#include "device/profinet/blocks.hpp"

#include <fmt/core.h>

#include <map>
#include <span>

#include "device/profinet/cyclic.hpp"

namespace vplc::profinet {
namespace {

using namespace std::chrono_literals;

// Types of blocks.
constexpr U16 kWrite = 0x0008;
constexpr U16 kRead = 0x0009;
constexpr U16 kRelation = 0x0101;
constexpr U16 kStream = 0x0102;
constexpr U16 kAlarms = 0x0103;
constexpr U16 kExpected = 0x0104;
constexpr U16 kParametersEnd = 0x0110;
constexpr U16 kReady = 0x0112;
constexpr U16 kDifference = 0x8104;
constexpr U16 kAnswer = 0x8000;

constexpr U16 kInputs = 1;
constexpr U16 kOutputs = 2;
constexpr U16 kAllDiagnoses = 0xF80C;
constexpr U16 kConnectionTrigger = 0xFBFF;

Bytes relation_block(const ProfinetStation& station, const Offer& offer) {
  /// Active, and with its parameters from the controller.
  constexpr U32 kProperties = 0x11;
  constexpr U32 kAdvancedStartUp = 1U << 30U;
  /// In tenths of a second: how long the station waits for the next call of a start-up.
  constexpr U16 kPatience = 100;
  const std::string name = fmt::format("vplc-{:012x}", station.controller_mac);
  // The project has no vendor number.
  return block(kRelation,
               joined(U16{1}, offer.id, offer.session, Mac{station.controller_mac},
                      object_of(0, 0, 1), kProperties | (offer.is_legacy ? 0 : kAdvancedStartUp),
                      kPatience, kEtherType, size_of(name), Bytes(name.begin(), name.end())));
}

Bytes places_of(const Layout& layout) {
  constexpr std::size_t kBytesEach = 6;
  std::map<U32, std::array<Bytes, 2>> by_api;
  for (const std::size_t kind : {0, 1}) {
    for (const auto& [each, offset, size] : kind == 0 ? layout.data : layout.receipts)
      append(by_api[each->api][kind], each->slot, each->subslot, offset);
  }
  Bytes bytes = joined(size_of(by_api));
  for (const auto& [api, lists] : by_api) {
    put(bytes, api);
    for (const Bytes& list : lists) append(bytes, static_cast<U16>(list.size() / kBytesEach), list);
  }
  return bytes;
}

Bytes stream_block(const ProfinetStation& station, const Offer& offer, U16 direction) {
  constexpr U16 kMillisecond = 1ms / kTick;
  constexpr U16 kStationChooses = 0xFFFF;
  constexpr U32 kAnyTime = 0xFFFF'FFFF;
  const Layout layout(station, direction == kInputs);
  const auto cycles = static_cast<U16>(station.cycle / 1ms);
  const auto phase = static_cast<U16>(offer.session % cycles + 1);
  return block(kStream, joined(direction, direction, kEtherType, U32{offer.is_legacy ? 1U : 2U},
                               layout.size, direction == kInputs ? offer.input_id : kStationChooses,
                               kMillisecond, cycles, phase, U16{0}, kAnyTime, station.hold_factor,
                               station.hold_factor, kHighPriority, Mac(), places_of(layout)));
}

/// They are all of one slot and API.
Bytes expected_block(std::span<const ProfinetSubmodule> module) {
  /// One byte for each of the two statuses.
  constexpr U16 kStatusSizes = 0x0101;
  Bytes bytes =
      joined(U16{1}, module[0].api, module[0].slot, module[0].module_id, U16{0}, size_of(module));
  for (const ProfinetSubmodule& each : module) {
    const U16 kind = (each.inputs > 0 ? kInputs : 0) | (each.outputs > 0 ? kOutputs : 0);
    append(bytes, each.subslot, each.submodule_id, kind);
    if (each.provides()) append(bytes, kInputs, each.inputs, kStatusSizes);
    if (each.outputs > 0) append(bytes, kOutputs, each.outputs, kStatusSizes);
  }
  return block(kExpected, bytes);
}

Bytes alarms_block(const ProfinetStation& station, const Offer& offer) {
  constexpr U16 kRetries = 5;
  constexpr U16 kLongestAlarm = 200;
  // An alarm's retries must outlast a takeover.
  const auto tenths = static_cast<U16>(station.timeout() / (100ms * kRetries) + 1);
  return block(kAlarms, joined(U16{1}, kEtherType, U32{0}, tenths, kRetries, offer.input_id,
                               kLongestAlarm, kHighPriority, kLowPriority));
}

Bytes control_block(U16 type, const Offer& offer, U16 command) {
  return block(type, joined(U16{0}, offer.id, offer.session, U16{0}, command, U16{0}));
}

Bytes read_block(U16 number, const Uuid& connection, U16 index) {
  constexpr U32 kHeaderBytes = 64;
  return block(kRead, joined(number, connection, U32{0}, U16{0}, U16{0}, U16{0}, index,
                             kMostAnswerBytes - kHeaderBytes, Bytes(24)));
}

/// Empty for one that will do, as a substitute does.
std::string fault_of(U16 state, U32 id) {
  constexpr U16 kHasFields = 0x8000;
  const bool has_fields = (state & kHasFields) != 0;
  const unsigned identity = state >> 11U & 0xFU;
  const unsigned owner = state >> 7U & 0xFU;
  if (has_fields ? identity == 3 : state == 0) return "has no submodule";
  if (has_fields ? identity == 2 : state == 1)
    return fmt::format("has another submodule, with the id {:#x}", id);
  const bool is_locked = has_fields ? owner == 3 || owner == 4 : state == 2;
  return is_locked ? "belongs to another controller" : "";
}

std::string difference_of_module(Reader& reader) {
  const U16 slot = reader.u16();
  const U32 module_id = reader.u32();
  const U16 state = reader.u16();
  if (state == 0) return fmt::format("slot {} is empty", slot);
  if (state == 1)
    return fmt::format("slot {} has another module, with the id {:#x}", slot, module_id);
  for (int left = reader.u16(); left > 0; --left) {
    const U16 subslot = reader.u16();
    const U32 id = reader.u32();
    if (const std::string fault = fault_of(reader.u16(), id); !fault.empty())
      return name_place(slot, subslot) + ' ' + fault;
  }
  return "";
}

}  // namespace

Bytes block(U16 type, const Bytes& content) {
  constexpr U16 kVersion = 0x0100;
  return joined(type, static_cast<U16>(content.size() + 2), kVersion, content);
}

std::vector<Block> blocks_in(ByteView bytes) {
  std::vector<Block> blocks;
  for (Reader reader{bytes}; !reader.rest.empty();) {
    const U16 type = reader.u16();
    const ByteView content = reader.take(reader.u16());
    if (content.size() >= 2) blocks.push_back({type, content[1], content.subspan(2)});
  }
  return blocks;
}

std::string name_place(U16 slot, U16 subslot) {
  constexpr U16 kFirstOfInterfaces = 0x8000;
  if (subslot <= 1) return fmt::format("slot {}", slot);
  return subslot < kFirstOfInterfaces ? fmt::format("slot {} subslot {}", slot, subslot)
                                      : fmt::format("slot {} subslot {:#x}", slot, subslot);
}

Bytes connect_request(const ProfinetStation& station, const Offer& offer) {
  Bytes bytes = joined(relation_block(station, offer), stream_block(station, offer, kInputs),
                       stream_block(station, offer, kOutputs));
  std::map<std::pair<U32, U16>, std::vector<ProfinetSubmodule>> modules;
  for (const ProfinetSubmodule& each : station.submodules)
    modules[{each.api, each.slot}].push_back(each);
  for (const auto& [place, module] : modules) put(bytes, expected_block(module));
  put(bytes, alarms_block(station, offer));
  return bytes;
}

std::optional<Grant> read_grant(ByteView blocks, const Offer& offer) {
  constexpr U16 kFirstCyclicId = 0x8000;
  constexpr U16 kLastCyclicId = 0xFBFF;
  Grant grant{.difference = difference_in(blocks)};
  bool is_ours = false;
  bool has_alarms = false;
  for (const auto& [type, version, content] : blocks_in(blocks)) {
    Reader reader{content};
    const U16 kind = reader.u16();
    if (type == (kRelation | kAnswer)) {
      is_ours = std::ranges::equal(reader.take(sizeof(Uuid)), offer.id);
      reader.u16();
      grant.station = reader.mac();
    } else if (type == (kStream | kAnswer) && kind == kOutputs) {
      reader.u16();
      grant.output_id = reader.u16();
    } else if (type == (kAlarms | kAnswer)) {
      grant.alarm_end = reader.u16();
      has_alarms = reader.is_sound;
    }
  }
  const bool has_outputs = grant.output_id >= kFirstCyclicId && grant.output_id <= kLastCyclicId;
  return is_ours && has_alarms && has_outputs ? std::optional(grant) : std::nullopt;
}

std::string difference_in(ByteView blocks) {
  for (const auto& [type, version, content] : blocks_in(blocks)) {
    if (type != kDifference) continue;
    Reader reader{content};
    std::string difference;
    for (int apis = reader.u16(); apis > 0 && reader.is_sound && difference.empty(); --apis) {
      reader.u32();
      for (int left = reader.u16(); left > 0 && difference.empty(); --left)
        difference = difference_of_module(reader);
    }
    if (!reader.is_sound) return "its list of them is malformed";
    if (!difference.empty()) return difference;
  }
  return "";
}

Bytes write_request(const Offer& offer, U16 number, const ProfinetSubmodule& submodule,
                    const ProfinetRecord& record) {
  return joined(
      block(kWrite, joined(number, offer.id, submodule.api, submodule.slot, submodule.subslot,
                           U16{0}, record.index, U32{size_of(record.data)}, Bytes(24))),
      record.data);
}

Bytes end_of_parameters(const Offer& offer) {
  return control_block(kParametersEnd, offer, 1);
}

bool says_ready(ByteView blocks, const Offer& offer) {
  return std::ranges::any_of(blocks_in(blocks), [&](const Block& each) {
    Reader reader{each.content};
    reader.u16();
    return each.type == kReady && std::ranges::equal(reader.take(sizeof(Uuid)), offer.id);
  });
}

Bytes ready_answer(const Offer& offer) {
  constexpr U16 kDone = 8;
  return control_block(kReady | kAnswer, offer, kDone);
}

Bytes diagnoses_request() {
  return read_block(0, Uuid(), kAllDiagnoses);
}

Bytes reminder_request(const Offer& offer, U16 number) {
  return read_block(number, offer.id, kConnectionTrigger);
}

bool faults_start_up(U32 status) {
  const U16 cause = status;
  return cause == 0x0109 || cause == 0x0207 || cause == 0x0209;
}

std::string explain_refusal(U32 status) {
  // The two highest bytes name the call and the list of causes.
  static const std::map<U32, std::string_view> kCauses{
      {0x80'A100, "it does not take the record"},
      {0x80'B000, "it has no record with that index"},
      {0x80'B100, "the record has the wrong length"},
      {0x80'B200, "it has no such slot"},
      {0x80'B600, "the record may not be written"},
      {0x80'B700, "a value is out of range"},
      {0x80'B800, "a value is not valid"},
      {0x81'020A, "it does not take a send clock of 1 ms"},
      {0x81'020B, "it does not take this 'cycle'"},
      {0x81'020F, "it does not take this timeout: change 'watchdog' or 'cycle'"},
      {0x81'0210, "it does not take this timeout: change 'watchdog' or 'cycle'"},
      {0x81'4004, "it has no connection left. Another controller may have it"},
      {0x81'4006, "it is busy with another connection"}};
  constexpr U32 kOfModules = 0x8103;
  const auto cause = kCauses.find(status & 0xFF'FFFFU);
  std::string_view text = cause != kCauses.end() ? cause->second : "see its manual";
  if ((status >> 8U & 0xFFFFU) == kOfModules) text = "it takes no such slots, modules or sizes";
  return fmt::format("{} (status {:#010x})", text, status);
}

}  // namespace vplc::profinet
