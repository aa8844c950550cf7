#include "device/enip/messages.hpp"

#include <fmt/core.h>

#include <array>

#include "device/enip/refusal.hpp"

namespace vplc::enip {
namespace {

using U8 = std::uint8_t;
using U16 = std::uint16_t;
using U32 = std::uint32_t;
using Microseconds = std::chrono::microseconds;

constexpr std::size_t kHeaderBytes = 24;
constexpr std::size_t kLongestReply = 1024;
constexpr U16 kListIdentity = 0x63;
constexpr U16 kRegisterSession = 0x65;
constexpr U16 kSendRrData = 0x6F;
constexpr U16 kIdentityItem = 0x0C;
constexpr U16 kConnectedItem = 0xB1;
constexpr U16 kUnconnectedItem = 0xB2;
constexpr U16 kOutputAddressItem = 0x8000;
constexpr U16 kInputAddressItem = 0x8001;
constexpr U16 kSequencedItem = 0x8002;
constexpr U8 kForwardOpen = 0x54;
constexpr U8 kForwardClose = 0x4E;
constexpr U8 kReplyBit = 0x80;
constexpr std::array<U8, 5> kConnectionManager{2, 0x20, 6, 0x24, 1};
/// Two ticks of 1,024 ms.
constexpr std::array<U8, 2> kPatience{10, 2};
constexpr U16 kScheduledPointToPoint = 0x4800;
constexpr U16 kScheduledMulticast = 0x2800;
constexpr U8 kCyclicClass1 = 1;
constexpr U16 kDuplicate = 0x0100;
constexpr U16 kOwnershipConflict = 0x0106;
/// The project has no vendor number.
constexpr U16 kVendor = 0xFFFE;
constexpr U32 kOriginator = 0x7670'6C63;

void put(Bytes& bytes, std::unsigned_integral auto number) {
  for (std::size_t byte = 0; byte < sizeof number; ++byte) bytes.push_back(number >> 8 * byte);
}

void put(Bytes& bytes, ByteView more) {
  bytes.insert(bytes.end(), more.begin(), more.end());
}

Bytes joined(const auto&... parts) {
  Bytes bytes;
  (put(bytes, parts), ...);
  return bytes;
}

/// Past the end it gives zeros, and is no longer sound.
struct Reader {
  ByteView take(std::size_t count) {
    is_sound = is_sound && count <= rest.size();
    const ByteView taken = rest.first(is_sound ? count : 0);
    rest = rest.subspan(taken.size());
    return taken;
  }
  template <typename Number>
  Number next() {
    U32 number = 0;
    for (int shift = 0; const U32 byte : take(sizeof(Number))) number |= byte << 8 * shift++;
    return number;
  }
  template <typename... Numbers>
  void expect(Numbers... numbers) {
    is_sound = ((next<Numbers>() == numbers) && ...) && is_sound;
  }

  ByteView rest;
  bool is_sound = true;
};

Bytes encapsulated(U16 command, U32 session, const Bytes& data) {
  return joined(command, static_cast<U16>(data.size()), session, std::array<U8, 16>{}, data);
}

Bytes request(U32 session, U8 service, const Bytes& data) {
  const Bytes message = joined(service, kConnectionManager, kPatience, data);
  return encapsulated(kSendRrData, session,
                      joined(U32{0}, U16{0}, U16{2}, U32{0}, kUnconnectedItem,
                             static_cast<U16>(message.size()), message));
}

/// With the count, and any header.
U16 size_of(std::size_t bytes, bool has_header) {
  return sizeof(U16) + (has_header ? sizeof(U32) : 0) + bytes;
}

U16 parameters(std::size_t bytes, bool has_header, bool multicast = false) {
  return (multicast ? kScheduledMulticast : kScheduledPointToPoint) | size_of(bytes, has_header);
}

/// The logical segments that follow any key, and come before any configuration.
ByteView assemblies_in(ByteView path) {
  constexpr U8 kKey = 0x34;
  constexpr std::size_t kKeyBytes = 10;
  if (path.size() >= kKeyBytes && path[0] == kKey) path = path.subspan(kKeyBytes);
  std::size_t end = 0;
  while (end < path.size() && path[end] >> 5 == 1) end += 2 + 2 * (path[end] & 3);
  return path.first(std::min(end, path.size()));
}

Reply read_response(Reader message, U32 session, U16 serial) {
  const U8 service = message.next<U8>() ^ kReplyBit;
  message.take(1);
  const U8 status = message.next<U8>();
  Reader words{message.take(sizeof(U16) * message.next<U8>())};
  if (!message.is_sound) return {Reply::malformed};
  // Whatever it says, the next Forward_Open shows how things stand.
  if (service == kForwardClose) return {Reply::closed, session};
  if (service != kForwardOpen) return {Reply::malformed};
  if (status != 0) {
    const Refusal refusal{status, words.next<U16>(), words.next<U16>()};
    return {Reply::refused,
            session,
            {},
            describe(refusal),
            status == 1 && refusal.extended == kDuplicate,
            status == 1 && refusal.extended == kOwnershipConflict};
  }
  Grant grant{message.next<U32>(), message.next<U32>()};
  message.expect(serial, kVendor, kOriginator);
  grant.output_interval = Microseconds(message.next<U32>());
  grant.input_interval = Microseconds(message.next<U32>());
  return {message.is_sound ? Reply::opened : Reply::malformed, session, grant};
}

}  // namespace

Bytes register_session() {
  return encapsulated(kRegisterSession, 0, joined(U16{1}, U16{0}));
}

Bytes forward_open(U32 session, const Terms& terms, U16 serial, U32 input_id) {
  const auto rpi = static_cast<U32>(terms.rpi / Microseconds(1));
  return request(session, kForwardOpen,
                 joined(U32{0}, input_id, serial, kVendor, kOriginator, U32{terms.timeout_code},
                        rpi, parameters(terms.output_bytes, terms.has_output_header), rpi,
                        parameters(terms.input_bytes, terms.has_input_header, terms.multicast),
                        kCyclicClass1, static_cast<U8>(terms.path.size() / 2), terms.path));
}

Bytes forward_close(U32 session, const Terms& terms, U16 serial) {
  const ByteView path = assemblies_in(terms.path);
  return request(session, kForwardClose,
                 joined(serial, kVendor, kOriginator, static_cast<U16>(path.size() / 2), path));
}

Reply read_reply(ByteView bytes, U16 serial) {
  if (bytes.size() < kHeaderBytes) return {};
  Reader header{bytes};
  const U16 command = header.next<U16>();
  const std::size_t size = kHeaderBytes + header.next<U16>();
  if ((command != kRegisterSession && command != kSendRrData) || size > kLongestReply ||
      size < bytes.size()) {
    return {Reply::malformed};
  }
  if (size > bytes.size()) return {};
  const U32 session = header.next<U32>();
  if (const U32 status = header.next<U32>()) {
    return {Reply::refused,
            session,
            {},
            fmt::format("it gives no session, and may have too many (status {:#06x})", status)};
  }
  if (command == kRegisterSession) return {Reply::registered, session};
  Reader body{bytes.subspan(kHeaderBytes)};
  // The interface, a timeout and the number of items. Socket addresses may follow these two.
  body.take(sizeof(U32) + 2 * sizeof(U16));
  body.expect(U32{0}, kUnconnectedItem);
  Reply reply = read_response({body.take(body.next<U16>())}, session, serial);
  while (body.is_sound && !body.rest.empty()) {
    const U16 type = body.next<U16>();
    const ByteView item = body.take(body.next<U16>());
    if (item.size() < 8) continue;
    // The family, the port and the address come first, with their high bytes first.
    const auto port = static_cast<U16>(item[2] << 8U | item[3]);
    if (type == kOutputAddressItem && port != 0) reply.grant.output_port = port;
    if (type != kInputAddressItem) continue;
    reply.grant.inputs_to = {0, port};
    for (const U8 byte : item.subspan(4, 4))
      reply.grant.inputs_to.ip = reply.grant.inputs_to.ip << 8U | byte;
  }
  return reply;
}

Bytes list_identity() {
  return encapsulated(kListIdentity, 0, {});
}

Identity read_identity(ByteView bytes) {
  if (bytes.size() < kHeaderBytes) return Identity::incomplete;
  Reader header{bytes};
  header.expect(kListIdentity);
  const std::size_t size = kHeaderBytes + header.next<U16>();
  if (!header.is_sound || size > kLongestReply || size < bytes.size()) return Identity::malformed;
  if (size > bytes.size()) return Identity::incomplete;
  Reader body{bytes.subspan(kHeaderBytes)};
  // The number of items. This one comes first.
  body.take(sizeof(U16));
  body.expect(kIdentityItem);
  // Its length, a version, a socket address, the vendor, type, product and revision.
  constexpr std::size_t kBeforeStatus = 28;
  body.take(kBeforeStatus);
  constexpr U16 kExtendedStatus = 0xF0;
  constexpr U16 kRuns = 0x60;
  const bool runs = (body.next<U16>() & kExtendedStatus) == kRuns;
  if (!body.is_sound) return Identity::malformed;
  return runs ? Identity::runs : Identity::does_not_run;
}

void write_outputs(Bytes& packet, const Terms& terms, U32 id, U32 number, bool runs,
                   ByteView outputs) {
  packet.clear();
  const auto add = [&](const auto&... parts) { (put(packet, parts), ...); };
  add(U16{2}, kSequencedItem, U16{8}, id, number, kConnectedItem,
      size_of(outputs.size(), terms.has_output_header), static_cast<U16>(number));
  if (terms.has_output_header) add(runs ? 1U : 0U);
  add(outputs);
}

std::optional<Inputs> read_inputs(ByteView packet, const Terms& terms) {
  Reader reader{packet};
  reader.expect(U16{2}, kSequencedItem, U16{8});
  Inputs inputs{reader.next<U32>(), reader.next<U32>()};
  reader.expect(kConnectedItem, size_of(terms.input_bytes, terms.has_input_header));
  // The count only says whether the data has changed.
  reader.take(sizeof(U16));
  inputs.is_idle = terms.has_input_header && reader.next<U32>() % 2 == 0;
  inputs.data = reader.take(terms.input_bytes);
  return reader.is_sound && reader.rest.empty() ? std::optional(inputs) : std::nullopt;
}

}  // namespace vplc::enip
