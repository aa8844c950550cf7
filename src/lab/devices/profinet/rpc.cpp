#include "lab/devices/profinet/rpc.hpp"

namespace vplc::devices::profinet {
namespace {

enum Type : std::uint8_t {
  kRequest = 0,
  kPing = 1,
  kResponse = 2,
  kNoCall = 5,
  kReject = 6,
  kFragmentAck = 9
};
enum Flag : std::uint8_t { kLast = 2, kFragment = 4, kNoAck = 8, kIdempotent = 0x20 };
enum Rejection : std::uint32_t {
  kNoSuchOperation = 0x1C01'0002,
  kNoSuchInterface = 0x1C01'0003,
  kProtocolError = 0x1C01'000B
};

constexpr std::uint8_t kLowByteFirst = 0x10;
constexpr std::size_t kMostCallers = 8;
constexpr std::uint16_t kMostFragments = 64;
constexpr std::uint32_t kRoomForAnswer = 1340;
constexpr Uuid kDevice{0xDEA0'0001, 0x6C97, 0x11D1, {0x82, 0x71, 0, 0xA0, 0x24, 0x42, 0xDF, 0x7D}};
constexpr Uuid kController{0xDEA0'0002, kDevice.second, kDevice.third, kDevice.rest};

/// Before the blocks. An answer has its status in the place of `room`.
struct Arguments {
  Big32 room;
  Big32 length;
  Big32 most;
  Big32 offset;
  Big32 count;

  void turn_round() {
    for (Big32* each : {&room, &length, &most, &offset, &count}) each->turn_round();
  }
};

/// Leaves just the blocks in `body`.
std::optional<Arguments> take_arguments(ByteView& body, bool is_turned) {
  auto arguments = take<Arguments>(body);
  if (arguments && is_turned) arguments->turn_round();
  if (!arguments || arguments->length != body.size() || arguments->count != body.size() ||
      arguments->most < body.size() || arguments->offset != 0) {
    return std::nullopt;
  }
  return arguments;
}

}  // namespace

struct Rpc::Head {
  std::uint8_t version = 4;
  std::uint8_t type = kRequest;
  std::uint8_t flags = 0;
  std::uint8_t more_flags = 0;
  std::array<std::uint8_t, 4> representation{};
  Uuid object{};
  Uuid interface {};
  Uuid activity{};
  Big32 boot_time{};
  Big32 interface_version = 1;
  Big32 number{};
  Big16 operation{};
  Big16 interface_hint = 0xFFFF;
  Big16 activity_hint = 0xFFFF;
  Big16 length{};
  Big16 fragment{};
  Big16 authentication{};

  [[nodiscard]] bool is_turned() const { return (representation[0] & kLowByteFirst) != 0; }
  /// From the wire's order of bytes to this structure's, or back.
  void turn() {
    if (!is_turned()) return;
    for (Uuid* each : {&object, &interface, &activity}) each->turn_round();
    for (Big32* each : {&boot_time, &interface_version, &number}) each->turn_round();
    for (Big16* each : {&operation, &interface_hint, &activity_hint, &length, &fragment})
      each->turn_round();
  }
  /// A datagram of the same call.
  [[nodiscard]] Bytes with(Type new_type, std::uint8_t new_flags, const Bytes& body) const {
    Head head = *this;
    head.type = new_type;
    head.flags = new_flags;
    head.length = body.size();
    if (new_type != kFragmentAck) head.fragment = 0;
    head.turn();
    return packed(head, body);
  }
  [[nodiscard]] Bytes rejection(Rejection reason) const {
    Big32 code = reason;
    if (is_turned()) code.turn_round();
    return with(kReject, 0, packed(code));
  }
  [[nodiscard]] Bytes body(std::uint32_t first, std::uint32_t most, ByteView blocks) const {
    Arguments arguments{first, blocks.size(), most, 0, blocks.size()};
    if (is_turned()) arguments.turn_round();
    return packed(arguments, blocks);
  }
};

Uuid object_of(std::uint16_t vendor, std::uint16_t device, std::uint16_t instance) {
  const std::array<Big16, 4> rest{0x8271, instance, device, vendor};
  return {0xDEA0'0000, kDevice.second, kDevice.third,
          std::bit_cast<std::array<std::uint8_t, 8>>(rest)};
}

Uuid Rpc::own_activity() const {
  return {ip_, calls_, 0x4000, {0x80, 'v', 'p', 'l', 'c', 0, 0, 0}};
}

void Rpc::call(std::uint32_t controller, const Uuid& object, std::uint32_t number,
               ByteView blocks) {
  calls_ = number;
  // Real stations differ in their order of bytes, and so do these.
  const Head head{.representation = {ip_ % 2 == 0 ? kLowByteFirst : std::uint8_t{0}},
                  .object = object,
                  .interface = kController,
                  .activity = own_activity(),
                  .operation = kControl};
  outbox_.datagrams.push_back(
      {ip_,
       {controller, kRpcPort},
       head.with(kRequest, kIdempotent, head.body(kRoomForAnswer, kRoomForAnswer, blocks))});
}

std::optional<Result> Rpc::hear(Address from, ByteView datagram, const Serve& serve) {
  auto head = take<Head>(datagram);
  if (!head || head->version != 4) return std::nullopt;
  head->turn();
  if (head->length > datagram.size()) return std::nullopt;
  ByteView body = datagram.first(head->length);
  if (head->type == kRequest || head->type == kPing) on_request(from, *head, body, serve);
  if (head->type != kResponse || head->activity != own_activity() || head->number != 0)
    return std::nullopt;
  const auto arguments = take_arguments(body, head->is_turned());
  if (!arguments) return std::nullopt;
  return Result{std::bit_cast<Status>(arguments->room), {body.begin(), body.end()}};
}

Rpc::Caller* Rpc::caller_of(const Head& head) {
  const auto known = std::ranges::find(callers_, head.activity, &Caller::activity);
  if (known != callers_.end()) {
    if (head.number < known->number) return nullptr;
    if (head.number > known->number) *known = {head.activity, head.number};
    return &*known;
  }
  if (callers_.size() == kMostCallers) callers_.erase(callers_.begin());
  return &callers_.emplace_back(Caller{head.activity, head.number});
}

void Rpc::on_request(Address from, const Head& head, ByteView body, const Serve& serve) {
  const auto reply = [&](Bytes bytes) {
    outbox_.datagrams.push_back({ip_, from, std::move(bytes)});
  };
  if (head.object != object_ || head.interface != kDevice || head.interface_version != 1)
    return reply(head.rejection(kNoSuchInterface));
  if (head.operation > kReadImplicit) return reply(head.rejection(kNoSuchOperation));
  Caller* const caller = caller_of(head);
  if (caller == nullptr || head.fragment >= kMostFragments) return;
  if (!caller->answer.empty()) return reply(caller->answer);
  if (head.type == kPing) return reply(head.with(kNoCall, 0, {}));
  caller->fragments[head.fragment].assign(body.begin(), body.end());
  if ((head.flags & kFragment) == 0 || (head.flags & kLast) != 0) {
    caller->last_fragment = head.fragment;
  } else if ((head.flags & kNoAck) == 0) {
    reply(head.with(kFragmentAck, 0, {}));
  }
  if (caller->last_fragment != caller->fragments.size() - 1 ||
      caller->last_fragment != caller->fragments.rbegin()->first) {
    return;
  }
  Bytes whole;
  for (const auto& [number, fragment] : std::exchange(caller->fragments, {}))
    append(whole, fragment);
  ByteView blocks = whole;
  const auto arguments = take_arguments(blocks, head.is_turned());
  if (!arguments) return reply(head.rejection(kProtocolError));
  const Result result = serve(static_cast<Operation>(std::uint16_t{head.operation}), blocks);
  caller->answer =
      head.with(kResponse, kLast | kNoAck,
                head.body(std::bit_cast<Big32>(result.status), arguments->room, result.blocks));
  reply(caller->answer);
}

}  // namespace vplc::devices::profinet
