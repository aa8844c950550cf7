#include "lab/devices/modbus_unit.hpp"

namespace vplc::devices {
namespace {

/// The transaction, the protocol and the length. The unit and the function follow.
constexpr std::size_t kHeadBytes = 6;
constexpr std::size_t kFunctionAt = kHeadBytes + 1;

enum Function : std::uint8_t {
  kReadHolding = 3,
  kReadInput = 4,
  kWriteOne = 6,
  kWriteMany = 16,
  kIsException = 0x80
};
enum Exception : std::uint8_t { kNone, kNoSuchFunction, kNoSuchAddress, kBadValue };

std::uint16_t word_at(ByteView bytes, std::size_t at) {
  return static_cast<std::uint16_t>(bytes[at] << 8U | bytes[at + 1]);
}

/// A register's high byte comes first on the wire, and last in a program's image.
void swap_pairs(ByteSpan bytes) {
  for (std::size_t at = 0; at + 1 < bytes.size(); at += 2) std::swap(bytes[at], bytes[at + 1]);
}

std::optional<std::uint32_t> offset_of(const ModbusBlock& wanted,
                                       const std::vector<ModbusBlock>& blocks) {
  std::uint32_t offset = 0;
  for (const ModbusBlock& block : blocks) {
    if (block == wanted) return offset;
    offset += block.bytes();
  }
  return std::nullopt;
}

}  // namespace

ModbusUnit::ModbusUnit(Machine& machine, const DeviceMap& map)
    : machine_(machine),
      map_(map),
      own_watchdog_(machine.controller().own_watchdog_of(map.coupler)) {}

std::string_view ModbusUnit::unsupported_in(const DeviceMap& map) {
  if (map.second_address.port != 0) return "a second address";
  if (map.register_function == kWriteOne) return "register_function = 6";
  for (const auto* blocks : {&map.reads, &map.writes}) {
    for (const ModbusBlock& block : *blocks) {
      if (block.holds_bits()) return "coils or discrete inputs";
      if (block.reversed_words() != 0 || block.swaps_bytes)
        return "another order of words or bytes";
    }
  }
  return {};
}

std::size_t ModbusUnit::size_of_request(ByteView received) const {
  return received.size() < kHeadBytes ? 0 : kHeadBytes + word_at(received, kHeadBytes - 2);
}

bool ModbusUnit::answer(Client& /*client*/, ByteView request, Instant arrived, Instant now,
                        Bytes& reply) {
  if (request.size() <= kFunctionAt || word_at(request, 2) != 0) return false;
  watch(arrived);
  const std::size_t begin = reply.size();
  reply.insert(reply.end(), request.begin(), request.begin() + kFunctionAt + 1);
  if (const std::uint8_t exception = serve(request.subspan(kFunctionAt), arrived, now, reply)) {
    reply.back() |= kIsException;
    reply.push_back(exception);
  }
  const std::size_t length = reply.size() - begin - kHeadBytes;
  reply[begin + kHeadBytes - 2] = length >> 8;
  reply[begin + kHeadBytes - 1] = length;
  return true;
}

std::uint8_t ModbusUnit::serve(ByteView request, Instant arrived, Instant now, Bytes& reply) {
  constexpr std::size_t kShortBytes = 5;
  const std::uint8_t function = request[0];
  const bool reads = function == kReadHolding || function == kReadInput;
  if (!reads && function != kWriteOne && function != kWriteMany) return kNoSuchFunction;
  if (request.size() < kShortBytes) return kBadValue;
  const std::uint16_t first = word_at(request, 1);
  const std::uint16_t count = word_at(request, 3);
  const std::size_t value_bytes = function == kWriteMany ? std::size_t{2} * count : 2;
  if (request.size() != kShortBytes + (function == kWriteMany ? 1 + value_bytes : 0) ||
      (function == kWriteMany && request[kShortBytes] != value_bytes)) {
    return kBadValue;
  }
  if (reads) {
    const ModbusTable table =
        function == kReadInput ? ModbusTable::input_registers : ModbusTable::holding_registers;
    return read({table, first, count}, now, reply) ? kNone : kNoSuchAddress;
  }
  if (!write(first, request.last(value_bytes), arrived)) return kNoSuchAddress;
  reply.insert(reply.end(), request.begin() + 1, request.begin() + kShortBytes);
  return kNone;
}

bool ModbusUnit::read(const ModbusBlock& block, Instant now, Bytes& reply) {
  const std::optional<std::uint32_t> offset = offset_of(block, map_.reads);
  if (!offset) return false;
  reply.push_back(block.bytes());
  reply.resize(reply.size() + block.bytes());
  const ByteSpan inputs = ByteSpan(reply).last(block.bytes());
  machine_.sense(map_.coupler, *offset, inputs, now);
  swap_pairs(inputs);
  return true;
}

bool ModbusUnit::write(std::uint16_t first, ByteView values, Instant arrived) {
  const auto count = static_cast<std::uint16_t>(values.size() / 2);
  const std::optional<std::uint32_t> offset =
      offset_of({ModbusTable::holding_registers, first, count}, map_.writes);
  const bool feeds =
      map_.watchdog_register ? count == 1 && first == map_.watchdog_register : offset.has_value();
  // Outputs that come on must go off again, even if no feed follows them.
  if (own_watchdog_ > Duration() && (feeds || (offset && expiry_ == kNever)))
    expiry_ = arrived + own_watchdog_;
  if (!offset) {
    return feeds ||
           (count == 1 && std::ranges::count(map_.setup, first, &ModbusSetting::address) > 0);
  }
  outputs_.assign(values.begin(), values.end());
  swap_pairs(outputs_);
  machine_.apply(map_.coupler, *offset, outputs_, arrived);
  return true;
}

void ModbusUnit::lose_power(Instant now) {
  expiry_ = kNever;
  machine_.fall_back(map_.coupler, coupler::SafeCause::power_off, now);
}

void ModbusUnit::watch(Instant heard_until) {
  if (heard_until <= expiry_) return;
  machine_.fall_back(map_.coupler, coupler::SafeCause::watchdog, std::exchange(expiry_, kNever));
}

}  // namespace vplc::devices
