#include "device/profinet/cyclic.hpp"

#include <algorithm>

namespace vplc::profinet {
namespace {

constexpr U16 kLeastData = 40;
constexpr std::size_t kHeaderBytes = 20;
constexpr std::size_t kTrailerBytes = 4;
constexpr U8 kGood = 0x80;
constexpr U8 kBadByController = 0x60;

// A frame's status.
constexpr U8 kPrimary = 1;
constexpr U8 kValid = 4;
constexpr U8 kRunning = 0x10;
constexpr U8 kNoProblem = 0x20;

void turn_round(const std::vector<Region>& numbers, U8* data) {
  for (const Region number : numbers) std::reverse(data + number.offset, data + number.end());
}

}  // namespace

Layout::Layout(const ProfinetStation& station, bool of_inputs) {
  for (const ProfinetSubmodule& each : station.submodules) {
    if (of_inputs ? each.provides() : each.outputs > 0) {
      data.push_back({&each, size, of_inputs ? each.inputs : each.outputs});
      size += data.back().size + 1;
    }
    if (of_inputs ? each.outputs > 0 : each.provides()) receipts.push_back({&each, size++});
  }
  size = std::max(size, kLeastData);
}

std::optional<Inputs> read_inputs(ByteView content, const Layout& layout) {
  if (content.size() != layout.size + kTrailerBytes || content.back() != 0) return std::nullopt;
  Reader trailer{content.subspan(layout.size)};
  Inputs inputs{content, trailer.u16()};
  const U8 status = trailer.u8();
  inputs.is_valid = (~status & (kPrimary | kValid | kRunning)) == 0;
  inputs.has_problem = (status & kNoProblem) == 0;
  for (const auto& [submodule, offset, size] : layout.data) {
    if (inputs.bad_provider == nullptr && size > 0 && (content[offset + size] & kGood) == 0)
      inputs.bad_provider = submodule;
  }
  for (const Place& place : layout.receipts) {
    if (inputs.bad_consumer == nullptr && (content[place.offset] & kGood) == 0)
      inputs.bad_consumer = place.submodule;
  }
  return inputs;
}

void copy_inputs(const Inputs& inputs, const Layout& layout, Bytes& to) {
  to.clear();
  for (const Place& place : layout.data) {
    put(to, inputs.content.subspan(place.offset, place.size));
    turn_round(place.submodule->input_numbers, to.data() + to.size() - place.size);
  }
}

Bytes blank_outputs(std::uint64_t to, std::uint64_t from, U16 id, const Layout& layout) {
  Bytes frame = joined(Mac{to}, Mac{from}, kVlanTag, kHighPriority, kEtherType, id,
                       Bytes(layout.size + kTrailerBytes));
  for (const Place& place : layout.receipts) frame[kHeaderBytes + place.offset] = kGood;
  return frame;
}

void write_outputs(Bytes& frame, const Layout& layout, U16 counter, const Bytes* outputs) {
  std::size_t taken = 0;
  for (const Place& place : layout.data) {
    U8* const data = &frame[kHeaderBytes + place.offset];
    if (outputs != nullptr) {
      copy_bytes(ByteView(*outputs).subspan(taken, place.size), data);
      turn_round(place.submodule->output_numbers, data);
    } else {
      std::fill_n(data, place.size, 0);
    }
    data[place.size] = outputs != nullptr ? kGood : kBadByController;
    taken += place.size;
  }
  frame.resize(kHeaderBytes + layout.size);
  const U8 status = kPrimary | kValid | kNoProblem | (outputs != nullptr ? kRunning : 0);
  append(frame, counter, status, U8{0});
}

}  // namespace vplc::profinet
