#include "lab/devices/profinet/terms.hpp"

#include <map>

namespace vplc::devices::profinet {
namespace {

enum BlockType : std::uint16_t {
  kRelation = 0x101,
  kFrames = 0x102,
  kAlarms = 0x103,
  kExpected = 0x104
};
enum Cause : std::uint8_t {
  kBadRelation = 1,
  kBadFrames = 2,
  kBadExpected = 3,
  kBadAlarms = 4,
  kBadCall = 0x40
};
/// A refusal numbers a block's fields from its type on.
enum Field : std::uint8_t {
  kLength = 1,
  kSlot = 6,
  kSubslot = 10,
  kDataLength = 14,
  kDataCount = 21,
  kDataSlot = 22,
  kDataOffset = 24
};
enum CallFault : std::uint8_t {
  kBadLength = 0,
  kUnknownBlock = 1,
  kFramesMissing = 2,
  kWrongCount = 3
};
enum Direction : std::uint8_t { kInputs = 1, kOutputs = 2 };

constexpr std::uint32_t kAdvancedStart = 1U << 30;

struct Refusal {
  Cause cause;
  std::uint8_t detail;
};

void require(bool condition, Cause cause, std::uint8_t detail) {
  if (!condition) throw Refusal{cause, detail};
}

template <typename Value>
Value need(ByteView& bytes, Cause cause) {
  const auto value = take<Value>(bytes);
  if (!value) throw Refusal{cause, kLength};
  return *value;
}

RelationTerms read_relation(ByteView bytes) {
  const auto terms = need<RelationTerms>(bytes, kBadRelation);
  const auto check = [](bool is_right, int field) { require(is_right, kBadRelation, field); };
  check(terms.type == 1, 4);
  check(terms.uuid != Uuid(), 5);
  check((terms.controller[0] & 1) == 0, 7);
  check(terms.object.first == 0xDEA0'0000, 8);
  // It is active, and the controller gives the parameters.
  check((terms.properties & 0x117) == 0x11, 9);
  check(terms.timeout >= 1 && terms.timeout <= 1000, 10);
  check(terms.name_length >= 1 && terms.name_length <= kMaxProfinetNameBytes, 12);
  check(terms.name_length == bytes.size(), kLength);
  return terms;
}

AlarmTerms read_alarms(ByteView bytes) {
  const auto terms = need<AlarmTerms>(bytes, kBadAlarms);
  const auto check = [](bool is_right, int field) { require(is_right, kBadAlarms, field); };
  check(bytes.empty(), kLength);
  check(terms.type == 1, 4);
  check(terms.ether_type == kEtherType, 5);
  check(terms.properties <= 1, 6);
  check(terms.timeout >= 1 && terms.timeout <= 100, 7);
  check(terms.retries >= 3 && terms.retries <= 15, 8);
  check(terms.most_bytes >= 200 && terms.most_bytes <= 1432, 10);
  check(terms.high_tag == 0xC000, 11);
  check(terms.low_tag == 0xA000, 12);
  return terms;
}

void check_frames(const FrameTerms& terms, bool is_advanced) {
  const auto check = [](bool is_right, int field) { require(is_right, kBadFrames, field); };
  check(terms.type == kInputs || terms.type == kOutputs, 4);
  check(terms.ether_type == kEtherType, 6);
  check(terms.properties == 2 || (terms.properties == 1 && !is_advanced), 7);
  check(terms.length >= 40 && terms.length <= kMaxProfinetFrameBytes, 8);
  check(
      terms.type == kOutputs || (terms.properties == 2 ? terms.id >= 0x8000 && terms.id <= 0xBBFF
                                                       : terms.id >= 0xC000 && terms.id <= 0xF7FF),
      9);
  check(terms.clock == 32, 10);
  check(std::has_single_bit<unsigned>(terms.reduction) && terms.reduction <= 512, 11);
  check(terms.phase >= 1 && terms.phase <= terms.reduction, 12);
  check(terms.hold_factor >= 3 && terms.hold_time() <= kLongestProfinetTimeout, 16);
  check(terms.tag == 0xC000, 17);
}

Expected* find(std::vector<Expected>& all, const Place& place) {
  const auto found =
      std::ranges::find(all, place, [](const Expected& each) { return place_of(each.asked); });
  return found == all.end() ? nullptr : &*found;
}

void read_data(ByteView& bytes, Direction direction, std::uint16_t& size) {
  struct Description {
    Big16 direction;
    Big16 length;
    std::array<std::uint8_t, 2> status_lengths;
  };
  const auto data = need<Description>(bytes, kBadExpected);
  require(data.direction == direction, kBadExpected, kDataLength - 1);
  require(data.status_lengths[0] == 1 && data.status_lengths[1] == 1, kBadExpected,
          kDataLength + 1);
  size = data.length;
}

void read_expected(ByteView bytes, std::vector<Expected>& all) {
  struct Module {
    Big32 api;
    Big16 slot;
    Big32 id;
    Big16 properties;
    Big16 submodules;
  };
  struct Submodule {
    Big16 subslot;
    Big32 id;
    Big16 properties;
  };
  for (int modules = need<Big16>(bytes, kBadExpected); modules > 0; --modules) {
    const auto module = need<Module>(bytes, kBadExpected);
    require(module.slot < 0x8000 && module.submodules > 0, kBadExpected, kSlot);
    for (int left = module.submodules; left > 0; --left) {
      const auto submodule = need<Submodule>(bytes, kBadExpected);
      ProfinetSubmodule asked{module.api, module.slot, submodule.subslot, module.id, submodule.id};
      require(asked.subslot != 0 && find(all, place_of(asked)) == nullptr, kBadExpected, kSubslot);
      const int type = submodule.properties & 3;
      if (type != kOutputs) read_data(bytes, kInputs, asked.inputs);
      if ((type & kOutputs) != 0) read_data(bytes, kOutputs, asked.outputs);
      require(type == (asked.inputs > 0 ? kInputs : 0) + (asked.outputs > 0 ? kOutputs : 0),
              kBadExpected, kDataLength);
      all.push_back({asked});
    }
  }
  require(bytes.empty(), kBadExpected, kLength);
}

/// Each submodule must have just the places that its data needs, inside the frame and apart.
void read_offsets(ByteView bytes, const FrameTerms& frame, std::vector<Expected>& all) {
  struct Entry {
    Big16 slot;
    Big16 subslot;
    Big16 offset;
  };
  const bool is_inputs = frame.type == kInputs;
  const auto offsets_of = [&](Expected & each) -> auto& {
    return is_inputs ? each.in_inputs : each.in_outputs;
  };
  std::vector<bool> is_taken(frame.length);
  const auto read_entry = [&](std::uint32_t api, bool is_data) {
    const auto entry = need<Entry>(bytes, kBadFrames);
    Expected* const each = find(all, {api, entry.slot, entry.subslot});
    if (each == nullptr) throw Refusal{kBadFrames, kDataSlot};
    std::optional<std::size_t>& offset =
        is_data ? offsets_of(*each).data : offsets_of(*each).receipt;
    require(!std::exchange(offset, std::size_t{entry.offset}), kBadFrames, kDataSlot);
    const std::size_t size = 1 + (!is_data    ? 0
                                  : is_inputs ? each->asked.inputs
                                              : each->asked.outputs);
    for (std::size_t at = entry.offset; at < entry.offset + size; ++at) {
      require(at < is_taken.size() && !is_taken[at], kBadFrames, kDataOffset);
      is_taken[at] = true;
    }
  };
  for (int apis = need<Big16>(bytes, kBadFrames); apis > 0; --apis) {
    const std::uint32_t api = need<Big32>(bytes, kBadFrames);
    for (const bool is_data : {true, false}) {
      for (int left = need<Big16>(bytes, kBadFrames); left > 0; --left) read_entry(api, is_data);
    }
  }
  require(bytes.empty(), kBadFrames, kLength);
  for (Expected& each : all) {
    const bool has_outputs = each.asked.outputs > 0;
    const bool has_inputs = each.asked.inputs > 0 || !has_outputs;
    require(offsets_of(each).data.has_value() == (is_inputs ? has_inputs : has_outputs) &&
                offsets_of(each).receipt.has_value() == (is_inputs ? has_outputs : has_inputs),
            kBadFrames, kDataCount);
  }
}

void match(Expected& expected, std::span<const ProfinetSubmodule> own) {
  const ProfinetSubmodule& asked = expected.asked;
  const auto there = std::ranges::find(own, place_of(asked), place_of);
  if (there == own.end() || there->module_id != asked.module_id ||
      there->submodule_id != asked.submodule_id)
    return;
  require(there->inputs == asked.inputs && there->outputs == asked.outputs, kBadExpected,
          kDataLength);
  expected.own = there - own.begin();
}

Terms read_all(ByteView bytes, std::span<const ProfinetSubmodule> own) {
  std::map<std::uint16_t, std::vector<ByteView>> blocks;
  while (!bytes.empty()) {
    const std::optional<Block> each = take_block(bytes);
    if (!each) throw Refusal{kBadCall, kBadLength};
    require(blocks.empty() ? each->type == kRelation
                           : each->type > kRelation && each->type <= kExpected,
            kBadCall, kUnknownBlock);
    blocks[each->type].push_back(each->content);
  }
  require(blocks[kFrames].size() == 2, kBadCall, kFramesMissing);
  require(blocks[kAlarms].size() == 1 && !blocks[kExpected].empty(), kBadCall, kWrongCount);
  Terms terms{.relation = read_relation(blocks[kRelation][0]),
              .alarms = read_alarms(blocks[kAlarms][0])};
  for (const ByteView each : blocks[kExpected]) read_expected(each, terms.submodules);
  for (ByteView each : blocks[kFrames]) {
    const auto frame = need<FrameTerms>(each, kBadFrames);
    check_frames(frame, (terms.relation.properties & kAdvancedStart) != 0);
    read_offsets(each, frame, terms.submodules);
    (frame.type == kInputs ? terms.inputs : terms.outputs) = frame;
  }
  require(terms.inputs.type == kInputs && terms.outputs.type == kOutputs, kBadCall, kFramesMissing);
  require(terms.inputs.reference != terms.outputs.reference, kBadFrames, 5);
  for (Expected& each : terms.submodules) match(each, own);
  return terms;
}

/// A module's entry in a ModuleDiffBlock.
Bytes difference(const std::vector<const Expected*>& missed, std::span<const ProfinetSubmodule> own,
                 const ProfinetSubmodule* pulled) {
  enum ModuleState : std::uint8_t { kNoModule, kWrongModule, kProperModule };
  enum SubmoduleState : std::uint16_t { kWrongSubmodule = 0x9000, kNoSubmodule = 0x9800 };
  const ProfinetSubmodule& first = missed.front()->asked;
  const auto module = std::ranges::find_if(own, [&](const ProfinetSubmodule& each) {
    return each.slot == first.slot && &each != pulled;
  });
  if (module == own.end()) return packed(Big16(first.slot), Big32(), Big16(kNoModule), Big16());
  Bytes entry = packed(Big16(first.slot), Big32(module->module_id),
                       Big16(module->module_id == first.module_id ? kProperModule : kWrongModule),
                       Big16(missed.size()));
  for (const Expected* each : missed) {
    const auto there = std::ranges::find(own, place_of(each->asked), place_of);
    const bool is_empty = there == own.end() || &*there == pulled;
    append(entry, Big16(each->asked.subslot), Big32(is_empty ? 0 : there->submodule_id),
           Big16(is_empty ? kNoSubmodule : kWrongSubmodule));
  }
  return entry;
}

}  // namespace

std::variant<Terms, Status> read_terms(ByteView blocks, std::span<const ProfinetSubmodule> own) {
  try {
    return read_all(blocks, own);
  } catch (const Refusal& refusal) {
    return Status{0xDB, 0x81, refusal.cause, refusal.detail};
  }
}

Bytes differences(const Terms& terms, std::span<const ProfinetSubmodule> own,
                  const ProfinetSubmodule* pulled) {
  std::map<std::uint32_t, std::map<std::uint16_t, std::vector<const Expected*>>> missed;
  for (const Expected& each : terms.submodules) {
    if (!each.own || &own[*each.own] == pulled)
      missed[each.asked.api][each.asked.slot].push_back(&each);
  }
  if (missed.empty()) return {};
  Bytes apis;
  for (const auto& [api, slots] : missed) {
    append(apis, Big32(api), Big16(slots.size()));
    for (const auto& [slot, submodules] : slots) append(apis, difference(submodules, own, pulled));
  }
  return block(0x8104, Big16(missed.size()), apis);
}

}  // namespace vplc::devices::profinet
