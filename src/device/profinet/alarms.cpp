#include "device/profinet/alarms.hpp"

#include <fmt/format.h>

#include <map>

#include "device/profinet/blocks.hpp"

namespace vplc::profinet {
namespace {

using Kind = Alarm::Kind;

constexpr U16 kUrgentFrame = 0xFC01;
constexpr U16 kPlainFrame = 0xFE01;
// The version, and the type.
constexpr U8 kData = 0x11;
constexpr U8 kReceipt = 0x13;
constexpr U8 kError = 0x14;
constexpr U8 kWindow = 1;
constexpr U8 kWantsReceipt = 0x10;
/// Numbers go on from this one with 0xFFFF, and then from 0 to 0x7FFF and round.
constexpr U16 kNoneYet = 0xFFFE;

constexpr std::size_t kMostNamed = 3;

Bytes frame_of(const AlarmPath& path, bool is_urgent, U8 type, U16 number, U16 heard,
               const Bytes& content = {}) {
  const U8 flags = kWindow | (type == kData ? kWantsReceipt : 0);
  return padded(joined(Mac{path.station}, Mac{path.controller}, kVlanTag,
                       is_urgent ? kHighPriority : kLowPriority, kEtherType,
                       is_urgent ? kUrgentFrame : kPlainFrame, path.station_end,
                       path.controller_end, type, flags, number, heard, size_of(content), content));
}

std::string name_error(U16 error) {
  static const std::map<U16, std::string_view> kErrors{{0x01, "short circuit"},
                                                       {0x02, "undervoltage"},
                                                       {0x03, "overvoltage"},
                                                       {0x04, "overload"},
                                                       {0x05, "overtemperature"},
                                                       {0x06, "wire break"},
                                                       {0x07, "upper limit exceeded"},
                                                       {0x08, "lower limit exceeded"},
                                                       {0x09, "error"},
                                                       {0x0F, "parameter missing"},
                                                       {0x10, "wrong parameter"},
                                                       {0x11, "power supply fault"},
                                                       {0x12, "blown fuse"},
                                                       {0x14, "ground fault"},
                                                       {0x17, "threshold warning"},
                                                       {0x18, "output disabled"},
                                                       {0x1A, "external fault"},
                                                       {0x8000, "no data transmission"},
                                                       {0x8001, "neighbour mismatch"}};
  const auto found = kErrors.find(error);
  return found != kErrors.end() ? std::string(found->second) : fmt::format("error {:#06x}", error);
}

/// `reader` is at the number that says what kind of entries follow.
void add_channels(std::vector<std::string>& texts, const std::string& place, Reader reader) {
  constexpr U16 kWholeSubmodule = 0x8000;
  constexpr U16 kMaintenance = 0x0600;
  // The bytes of each entry that follow its error.
  static const std::map<U16, std::size_t> kTails{{0x8000, 0}, {0x8002, 6}, {0x8003, 10}};
  const U16 format = reader.u16();
  const auto tail = kTails.find(format);
  if (tail == kTails.end())
    return texts.push_back(fmt::format("{}: its maker's diagnosis {:#06x}", place, format));
  while (!reader.rest.empty()) {
    const U16 channel = reader.u16();
    const U16 properties = reader.u16();
    const U16 error = reader.u16();
    reader.take(tail->second);
    if (!reader.is_sound) return;
    texts.push_back(fmt::format(
        "{}{}: {}{}", place, channel < kWholeSubmodule ? fmt::format(" channel {}", channel) : "",
        name_error(error), (properties & kMaintenance) != 0 ? " (maintenance)" : ""));
  }
}

std::pair<Kind, std::string> name_alarm(U16 type) {
  static const std::map<U16, std::pair<Kind, std::string_view>> kAlarms{
      {0x01, {Kind::diagnosis, "a diagnosis"}},
      {0x02, {Kind::other, "a process alarm"}},
      {0x03, {Kind::modules, "a pulled module"}},
      {0x04, {Kind::modules, "a plugged module"}},
      {0x05, {Kind::other, "a new status"}},
      {0x06, {Kind::other, "new parameters"}},
      {0x08, {Kind::modules, "a module taken by a supervisor"}},
      {0x09, {Kind::modules, "a released module"}},
      {0x0A, {Kind::modules, "a wrong module"}},
      {0x0B, {Kind::other, "a module that works again"}},
      {0x0C, {Kind::diagnosis, "the end of a diagnosis"}},
      {0x0E, {Kind::diagnosis, "a change at a port"}},
      {0x1F, {Kind::modules, "a pulled module"}}};
  const auto found = kAlarms.find(type);
  if (found == kAlarms.end()) return {Kind::diagnosis, fmt::format("an alarm of type {:#x}", type)};
  return {found->second.first, std::string(found->second.second)};
}

}  // namespace

std::optional<Alarm> read_alarm(const Envelope& frame, const AlarmPath& path) {
  constexpr std::size_t kMostBytesShown = 16;
  constexpr U16 kAnswer = 0x8000;
  if (frame.id != kUrgentFrame && frame.id != kPlainFrame) return std::nullopt;
  Reader head{frame.content};
  if (head.u16() != path.controller_end || head.u16() != path.station_end) return std::nullopt;
  const U8 type = head.u8();
  head.u8();
  const U16 number = head.u16();
  const U16 heard = head.u16();
  const ByteView content = head.take(head.u16());
  if (!head.is_sound) return std::nullopt;
  const bool is_urgent = frame.id == kUrgentFrame;
  if (type == kReceipt)
    return Alarm{.kind = Kind::receipt, .is_urgent = is_urgent, .number = heard};
  if (type == kError) {
    constexpr U16 kTimedOut = 0xFD05;
    const U32 status = Reader{content}.u32();
    return Alarm{
        Kind::end, is_urgent,
        fmt::format("it has ended the connection{} (status {:#010x})",
                    static_cast<U16>(status) == kTimedOut ? ", as no outputs came" : "", status)};
  }
  const std::vector<Block> blocks = blocks_in(content);
  if (type != kData || blocks.empty()) return std::nullopt;
  Reader reader{blocks[0].content};
  const U16 alarm_type = reader.u16();
  const U32 api = reader.u32();
  const U16 slot = reader.u16();
  const U16 subslot = reader.u16();
  reader.take(8);
  const U16 specifier = reader.u16();
  if (!reader.is_sound) return std::nullopt;
  auto [kind, text] = name_alarm(alarm_type);
  text += " in " + name_place(slot, subslot);
  if (kind != Kind::modules && !reader.rest.empty()) {
    const ByteView shown = reader.rest.first(std::min(reader.rest.size(), kMostBytesShown));
    text += fmt::format(" ({:02x})", fmt::join(shown, " "));
  }
  const U16 next = heard == kNoneYet ? heard + 1 : (heard + 1) & 0x7FFF;
  const Bytes answer =
      block(blocks[0].type | kAnswer, joined(alarm_type, api, slot, subslot, specifier, U32{0}));
  return Alarm{kind, is_urgent, std::move(text),
               frame_of(path, is_urgent, kData, next, number, answer), next};
}

Bytes abort_frame(const AlarmPath& path) {
  constexpr U32 kConnectionRemoved = 0xCF81'FD11;
  return frame_of(path, false, kError, kNoneYet, kNoneYet, joined(kConnectionRemoved));
}

std::string describe_diagnoses(ByteView blocks) {
  constexpr U16 kDiagnosis = 0x0010;
  std::vector<std::string> texts;
  for (const Block& each : blocks_in(blocks)) {
    if (each.type != kDiagnosis) continue;
    Reader reader{each.content};
    if (each.minor_version > 0) reader.u32();
    const U16 slot = reader.u16();
    const U16 subslot = reader.u16();
    reader.take(4);
    if (reader.is_sound) add_channels(texts, name_place(slot, subslot), reader);
  }
  if (const std::size_t count = texts.size(); count > kMostNamed) {
    texts.resize(kMostNamed);
    texts.push_back(fmt::format("and {} more", count - kMostNamed));
  }
  return fmt::to_string(fmt::join(texts, ", "));
}

}  // namespace vplc::profinet
