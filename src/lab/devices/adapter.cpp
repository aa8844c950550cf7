#include "lab/devices/adapter.hpp"

#include <arpa/inet.h>

#include <cstring>

#include "base/random.hpp"
#include "lab/devices/packing.hpp"

namespace vplc::devices {
namespace {

using std::chrono::microseconds;

enum Command : std::uint16_t {
  kListIdentity = 0x63,
  kRegister = 0x65,
  kUnregister = 0x66,
  kSendRrData = 0x6F
};
enum EncapsulationStatus : std::uint32_t { kNoSuchCommand = 1, kBadData = 3, kBadSession = 0x64 };
enum ItemType : std::uint16_t {
  kNullAddress = 0,
  kIdentity = 0x0C,
  kConnectedData = 0xB1,
  kUnconnectedData = 0xB2,
  kOutputSocket = 0x8000,
  kInputSocket = 0x8001,
  kSequencedAddress = 0x8002
};
enum Service : std::uint8_t { kForwardClose = 0x4E, kForwardOpen = 0x54, kIsResponse = 0x80 };
enum GeneralStatus : std::uint8_t { kConnectionFailure = 1, kNoSuchService = 8 };
enum ExtendedStatus : std::uint16_t {
  kDuplicateOpen = 0x0100,
  kNoSuchTransport = 0x0103,
  kOwnershipConflict = 0x0106,
  kNoSuchConnection = 0x0107,
  kBadParameter = 0x0108,
  kBadRpi = 0x0111,
  kBadOutputSize = 0x0127,
  kBadInputSize = 0x0128,
  kBadPath = 0x0315
};
enum IdentityStatus : std::uint16_t { kUnconnected = 0x30, kRunning = 0x60, kIdle = 0x70 };
enum ConnectionType : std::uint8_t { kMulticast = 1, kPointToPoint = 2 };

constexpr std::array<std::uint8_t, 4> kConnectionManager{0x20, 6, 0x24, 1};
constexpr std::uint16_t kIoPort = 2222;
constexpr std::uint8_t kClass1Cyclic = 1;
constexpr std::uint32_t kShortestRpiUs = 500;
constexpr Duration kFirstTimeout = std::chrono::seconds(10);
constexpr std::uint32_t kRunBit = 1;

struct [[gnu::packed]] Encapsulation {
  std::uint16_t command;
  std::uint16_t length;
  std::uint32_t session;
  std::uint32_t status;
  std::uint64_t context;
  std::uint32_t options;
};

struct [[gnu::packed]] ItemList {
  std::uint32_t interface;
  std::uint16_t timeout;
  std::uint16_t count;
};

struct [[gnu::packed]] Item {
  std::uint16_t type;
  std::uint16_t length;
};

/// In network byte order.
struct [[gnu::packed]] SocketAddress {
  std::uint16_t family;
  std::uint16_t port;
  std::uint32_t ip;
  std::uint64_t zero;
};

struct [[gnu::packed]] Identity {
  std::uint16_t version = 1;
  SocketAddress socket{};
  /// The project has no vendor number.
  std::uint16_t vendor = 0xFFFE;
  /// A communications adapter.
  std::uint16_t type = 12;
  std::uint16_t product = 1;
  std::array<std::uint8_t, 2> revision{1, 1};
  std::uint16_t status = 0;
  std::uint32_t serial = 0;
  std::array<char, 5> name{4, 'v', 'p', 'l', 'c'};
  /// Operational.
  std::uint8_t state = 3;
};

struct [[gnu::packed]] PacketHead {
  std::uint16_t items;
  Item address;
  std::uint32_t id;
  std::uint32_t number;
  Item data;
  std::uint16_t count;
};

struct [[gnu::packed]] Direction {
  std::uint32_t rpi_us;
  std::uint16_t parameters;

  [[nodiscard]] std::size_t size() const { return parameters & 0x1FF; }
  [[nodiscard]] int type() const { return parameters >> 13 & 3; }
};

SocketAddress socket_at(Address address) {
  return {htons(AF_INET), htons(address.port), htonl(address.ip), 0};
}

void append_socket(Bytes& bytes, ItemType type, Address address) {
  append(bytes, Item{type, sizeof(SocketAddress)}, socket_at(address));
}

void begin_response(Bytes& response, std::uint8_t service, std::uint8_t status = 0,
                    std::optional<std::uint16_t> extended = std::nullopt) {
  response = {static_cast<std::uint8_t>(service | kIsResponse), 0, status,
              static_cast<std::uint8_t>(extended ? 1 : 0)};
  if (extended) append(response, *extended);
}

/// Each of 1,024 hosts has 32 groups from 239.192.1.0 on.
std::uint32_t group_of(std::uint32_t ip) {
  return 0xEFC0'0100 + 32 * ((ip - 1) & 0x3FF);
}

}  // namespace

struct Adapter::Opening {
  struct [[gnu::packed]] Fields {
    std::uint32_t output_id;
    std::uint32_t input_id;
    Triad triad;
    std::uint8_t multiplier;
    std::array<std::uint8_t, 3> reserved;
    Direction outputs;
    Direction inputs;
    std::uint8_t transport;
    std::uint8_t path_words;
  };

  Fields fields;
  ByteView path;
};

Adapter::Adapter(Machine& machine, const DeviceMap& map, std::uint16_t io_port)
    : machine_(machine),
      map_(map),
      wiring_(machine.controller().io.couplers[map.coupler]),
      io_port_(io_port),
      interval_(map.poll) {}

std::size_t Adapter::output_size() const {
  return 2 + (map_.enip && map_.enip->has_output_header ? 4 : 0) + wiring_.outputs.size;
}

std::size_t Adapter::input_size() const {
  return 2 + (map_.enip && map_.enip->has_input_header ? 4 : 0) + wiring_.inputs.size;
}

std::optional<Address> Adapter::consumer() const {
  return connection_ ? std::optional(connection_->consumer) : std::nullopt;
}

std::size_t Adapter::size_of_request(ByteView received) const {
  const auto head = take<Encapsulation>(received);
  return head ? sizeof *head + head->length : 0;
}

bool Adapter::answer(Client& client, ByteView request, Instant /*arrived*/, Instant now,
                     Bytes& reply) {
  auto head = take<Encapsulation>(request);
  if (!head || head->command == kUnregister) return false;
  Bytes data;
  if (head->command == kRegister) {
    head->session = client.session = ++sessions_;
    data.assign(request.begin(), request.end());
  } else if (head->command == kListIdentity) {
    const IdentityStatus status = !connection_        ? kUnconnected
                                  : connection_->runs ? kRunning
                                                      : kIdle;
    append(data, std::uint16_t{1}, Item{kIdentity, sizeof(Identity)},
           Identity{.socket = socket_at(map_.address), .status = status, .serial = ip()});
  } else if (head->command != kSendRrData) {
    head->status = kNoSuchCommand;
  } else if (client.session == 0 || head->session != client.session) {
    head->status = kBadSession;
  } else if (!route(client, request, now, data)) {
    head->status = kBadData;
  }
  head->length = data.size();
  append(reply, *head);
  reply.insert(reply.end(), data.begin(), data.end());
  return true;
}

bool Adapter::route(const Client& client, ByteView items, Instant now, Bytes& reply) {
  ByteView message;
  Address originator{client.ip, kIoPort};
  if (!take<ItemList>(items)) return false;
  while (const auto item = take<Item>(items)) {
    if (item->length > items.size()) return false;
    ByteView content = items.first(item->length);
    items = items.subspan(item->length);
    if (item->type == kUnconnectedData) message = content;
    if (const auto socket = take<SocketAddress>(content); socket && item->type == kInputSocket)
      originator.port = ntohs(socket->port);
  }
  struct [[gnu::packed]] Request {
    std::uint8_t service;
    std::uint8_t path_words;
    std::array<std::uint8_t, 4> path;
    std::uint16_t patience;
  };
  const auto request = take<Request>(message);
  if (!request) return false;
  const std::uint32_t opened_before = connections_;
  Bytes response;
  if (request->path != kConnectionManager ||
      (request->service != kForwardOpen && request->service != kForwardClose)) {
    begin_response(response, request->service, kNoSuchService);
  } else if (request->service == kForwardOpen) {
    const auto fields = take<Opening::Fields>(message);
    if (!fields || message.size() != std::size_t{2} * fields->path_words) return false;
    open({*fields, message}, originator, now, response);
  } else {
    const auto triad = take<Triad>(message);
    if (!triad) return false;
    close(*triad, now, response);
  }
  const bool has_opened = connections_ != opened_before;
  const Address group = has_opened ? consumer().value_or(Address()) : Address();
  const auto count = static_cast<std::uint16_t>(is_multicast(group) ? 4 : has_opened ? 3 : 2);
  append(reply, ItemList{0, 0, count}, Item{kNullAddress, 0},
         Item{kUnconnectedData, static_cast<std::uint16_t>(response.size())});
  reply.insert(reply.end(), response.begin(), response.end());
  if (has_opened) append_socket(reply, kOutputSocket, {0, io_port_});
  if (is_multicast(group)) append_socket(reply, kInputSocket, group);
  return true;
}

std::uint16_t Adapter::objection_to(const Opening& asked) const {
  const Opening::Fields& fields = asked.fields;
  if (connection_) return connection_->triad == fields.triad ? kDuplicateOpen : kOwnershipConflict;
  if (fields.transport != kClass1Cyclic) return kNoSuchTransport;
  if (!map_.enip || !std::ranges::equal(asked.path, map_.enip->path)) return kBadPath;
  if (fields.multiplier > 7 || fields.outputs.type() != kPointToPoint ||
      (fields.inputs.type() != kPointToPoint && fields.inputs.type() != kMulticast)) {
    return kBadParameter;
  }
  if (fields.outputs.rpi_us < kShortestRpiUs || fields.inputs.rpi_us < kShortestRpiUs)
    return kBadRpi;
  if (fields.outputs.size() != output_size()) return kBadOutputSize;
  return fields.inputs.size() != input_size() ? kBadInputSize : 0;
}

void Adapter::open(const Opening& asked, Address originator, Instant now, Bytes& response) {
  const Opening::Fields& fields = asked.fields;
  if (const std::uint16_t objection = objection_to(asked)) {
    begin_response(response, kForwardOpen, kConnectionFailure, objection);
    return append(response, fields.triad, std::uint16_t{0});
  }
  // Whoever receives point to point chooses the id, and whoever sends to a group.
  const auto id =
      static_cast<std::uint32_t>(Random(std::uint64_t{ip()} << 32 | ++connections_).next());
  const bool to_group = fields.inputs.type() == kMulticast;
  const Duration timeout = microseconds(fields.outputs.rpi_us) * (4 << fields.multiplier);
  const Connection& made = connection_.emplace(
      Connection{.triad = fields.triad,
                 .owner = originator.ip,
                 .consumer = to_group ? Address{group_of(ip()), kIoPort} : originator,
                 .output_id = id,
                 .input_id = to_group ? ~id : fields.input_id,
                 .timeout = timeout,
                 .expiry = now + std::max(timeout, kFirstTimeout)});
  interval_ = microseconds(fields.inputs.rpi_us);
  begin_response(response, kForwardOpen);
  append(response, made.output_id, made.input_id, made.triad, std::uint32_t{fields.outputs.rpi_us},
         std::uint32_t{fields.inputs.rpi_us}, std::uint16_t{0});
}

void Adapter::close(const Triad& triad, Instant now, Bytes& response) {
  if (connection_ && connection_->triad == triad) {
    connection_.reset();
    machine_.fall_back(map_.coupler, coupler::SafeCause::program_halted, now);
    begin_response(response, kForwardClose);
  } else {
    begin_response(response, kForwardClose, kConnectionFailure, kNoSuchConnection);
  }
  append(response, triad, std::uint16_t{0});
}

void Adapter::watch(Instant heard_until) {
  if (!connection_ || heard_until <= connection_->expiry) return;
  machine_.fall_back(map_.coupler, coupler::SafeCause::watchdog, connection_->expiry);
  connection_.reset();
}

void Adapter::lose_power(Instant now) {
  connection_.reset();
  machine_.fall_back(map_.coupler, coupler::SafeCause::power_off, now);
}

void Adapter::consume(std::uint32_t sender, ByteView packet, Instant arrived) {
  watch(arrived);
  const auto head = take<PacketHead>(packet);
  if (!connection_ || !head || sender != connection_->owner || head->items != 2 ||
      head->address.type != kSequencedAddress || head->id != connection_->output_id ||
      head->data.type != kConnectedData || head->data.length != output_size() ||
      packet.size() + sizeof head->count != output_size()) {
    return;
  }
  const std::optional<std::uint32_t> last = connection_->output_number;
  if (last && static_cast<std::int32_t>(head->number - *last) <= 0) return;
  connection_->output_number = std::uint32_t{head->number};
  connection_->expiry = arrived + connection_->timeout;
  // The same count marks the same data, which only keeps the connection alive.
  if (std::exchange(connection_->output_count, std::uint16_t{head->count}) == head->count && last)
    return;
  const bool has_header = packet.size() > wiring_.outputs.size;
  connection_->runs = !has_header || (take<std::uint32_t>(packet).value_or(0) & kRunBit) != 0;
  if (!connection_->runs)
    return machine_.fall_back(map_.coupler, coupler::SafeCause::program_halted, arrived);
  machine_.apply(map_.coupler, 0, packet, arrived);
}

std::size_t Adapter::produce(ByteSpan packet, Instant now) {
  if (!connection_) return 0;
  const std::uint32_t number = ++connection_->input_number;
  const PacketHead head{2,
                        {kSequencedAddress, 8},
                        connection_->input_id,
                        number,
                        {kConnectedData, static_cast<std::uint16_t>(input_size())},
                        static_cast<std::uint16_t>(number)};
  std::memcpy(packet.data(), &head, sizeof head);
  // The inputs cover it if there is no header.
  std::memcpy(&packet[sizeof head], &kRunBit, sizeof kRunBit);
  const std::size_t size = sizeof head - sizeof head.count + input_size();
  machine_.sense(map_.coupler, 0, packet.first(size).last(wiring_.inputs.size), now);
  return size;
}

}  // namespace vplc::devices
