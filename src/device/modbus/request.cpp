#include "device/modbus/request.hpp"

#include <fmt/core.h>
#include <modbus.h>

#include <algorithm>
#include <array>

namespace vplc::modbus {
namespace {

/// By ModbusTable.
constexpr std::array<std::string_view, 4> kTableNames{"coils", "holding registers",
                                                      "discrete inputs", "input registers"};
constexpr std::array<std::uint8_t, 4> kReadFunctions{
    MODBUS_FC_READ_COILS, MODBUS_FC_READ_HOLDING_REGISTERS, MODBUS_FC_READ_DISCRETE_INPUTS,
    MODBUS_FC_READ_INPUT_REGISTERS};
constexpr std::uint8_t kExceptionFlag = 0x80;
constexpr std::uint16_t kCoilOn = 0xFF00;
/// The answer to a write repeats its function, its address, and its value or count.
constexpr std::size_t kEchoBytes = 5;

bool is_read(const Request& request) {
  return request.data.front() <= MODBUS_FC_READ_INPUT_REGISTERS;
}

/// Empty if that is the answer of a device that has carried it out.
std::string fault_in(const Request& request, ByteView answer) {
  const auto& [block, data] = request;
  if (is_exception(answer) && answer[0] == (data[0] | kExceptionFlag)) {
    const int code = answer[1];
    return code > 0 && code < MODBUS_EXCEPTION_MAX ? modbus_strerror(MODBUS_ENOBASE + code)
                                                   : fmt::format("exception {}", code);
  }
  if (!is_read(request)) {
    const bool repeats = std::ranges::equal(answer, ByteView(data).first(kEchoBytes));
    return repeats ? "" : "the answer does not repeat the request";
  }
  const bool fits =
      answer.size() == 2 + block.bytes() && answer[0] == data[0] && answer[1] == block.bytes();
  return fits ? "" : "the answer does not fit the request";
}

/// From the wire's order to the program's, or back. Bits past the block's last become 0.
void reorder(const ModbusBlock& block, ByteSpan bytes) {
  if (block.holds_bits()) {
    if (block.count % 8 != 0) bytes.back() &= (1U << block.count % 8U) - 1;
    return;
  }
  const auto reverse_each = [&](std::size_t from, std::size_t to, std::size_t size) {
    for (; from + size <= to; from += size) std::ranges::reverse(bytes.subspan(from, size));
  };
  if (!block.swaps_bytes) reverse_each(0, bytes.size(), 2);
  const std::size_t value_bytes = 2 * std::size_t{block.value_words};
  if (block.word_order != WordOrder::high_first || value_bytes == 0) return;
  const std::size_t whole = bytes.size() - bytes.size() % value_bytes;
  reverse_each(0, whole, value_bytes);
  reverse_each(0, whole, 2);
}

Request begin(const ModbusBlock& block, std::uint8_t function, std::uint16_t count_or_value) {
  Request request{block, {function}};
  put_word(request.data, block.first);
  put_word(request.data, count_or_value);
  return request;
}

/// `values` are in the wire's order, as below.
Request write_whole(const ModbusBlock& block, ByteView values) {
  Request request = begin(
      block,
      block.holds_bits() ? MODBUS_FC_WRITE_MULTIPLE_COILS : MODBUS_FC_WRITE_MULTIPLE_REGISTERS,
      block.count);
  request.data.push_back(static_cast<std::uint8_t>(values.size()));
  request.data.insert(request.data.end(), values.begin(), values.end());
  return request;
}

Request write_one(const ModbusBlock& block, ByteView values, std::size_t at) {
  const ModbusBlock one{block.table, static_cast<std::uint16_t>(block.first + at), 1};
  if (!block.holds_bits())
    return begin(one, MODBUS_FC_WRITE_SINGLE_REGISTER, word_at(values, 2 * at));
  const bool on = (values[at / 8] >> at % 8 & 1U) != 0;
  return begin(one, MODBUS_FC_WRITE_SINGLE_COIL, on ? kCoilOn : 0);
}

}  // namespace

std::uint16_t word_at(ByteView bytes, std::size_t at) {
  return bytes[at] << 8U | bytes[at + 1];
}

void put_word(Bytes& bytes, std::uint16_t word) {
  bytes.push_back(word >> 8U);
  bytes.push_back(word & 0xFFU);
}

std::optional<std::size_t> frame_size(ByteView stream) {
  if (stream.size() < kHeaderBytes) return 0;
  const std::size_t size = kHeaderBytes + word_at(stream, 4);
  if (size < kHeaderBytes + 2 || size > MODBUS_TCP_MAX_ADU_LENGTH || word_at(stream, 2) != 0)
    return std::nullopt;
  return size <= stream.size() ? size : 0;
}

std::size_t answer_size(ByteView frame) {
  const ByteView data = frame.subspan(kHeaderBytes + 1);
  if (data[0] > MODBUS_FC_READ_INPUT_REGISTERS) return kHeaderBytes + 1 + kEchoBytes;
  const std::size_t count = word_at(data, 3);
  const bool reads_bits = data[0] <= MODBUS_FC_READ_DISCRETE_INPUTS;
  return kHeaderBytes + 3 + (reads_bits ? (count + 7) / 8 : 2 * count);
}

bool is_exception(ByteView answer) {
  return answer.size() == 2 && (answer[0] & kExceptionFlag) != 0;
}

bool is_from_gateway(ByteView answer) {
  return is_exception(answer) && (answer[1] == MODBUS_EXCEPTION_GATEWAY_PATH ||
                                  answer[1] == MODBUS_EXCEPTION_GATEWAY_TARGET);
}

Outcome Request::judge(Outcome outcome) const {
  if (outcome.kind == Outcome::done) {
    outcome.cause = fault_in(*this, outcome.answer);
    if (!outcome.cause.empty())
      outcome.kind = is_from_gateway(outcome.answer) ? Outcome::unanswered : Outcome::refused;
  }
  if (outcome.kind == Outcome::refused || outcome.kind == Outcome::unanswered) {
    outcome.cause = fmt::format("cannot {} {} {} to {}: {}", is_read(*this) ? "read" : "write",
                                kTableNames.at(static_cast<std::size_t>(block.table)), block.first,
                                block.first + block.count - 1, outcome.cause);
  }
  return outcome;
}

void Request::take_inputs(ByteView answer, ByteSpan inputs) const {
  std::ranges::copy(answer.subspan(2), inputs.begin());
  reorder(block, inputs.first(block.bytes()));
}

Request read_request(const ModbusBlock& block) {
  return begin(block, kReadFunctions.at(static_cast<std::size_t>(block.table)), block.count);
}

Request write_request(const DeviceMap& device, ModbusSetting setting) {
  const ModbusBlock block{ModbusTable::holding_registers, setting.address, 1};
  Bytes value;
  put_word(value, setting.value);
  return device.register_function == MODBUS_FC_WRITE_MULTIPLE_REGISTERS
             ? write_whole(block, value)
             : write_one(block, value, 0);
}

std::vector<Request> write_requests(const DeviceMap& device, ByteView outputs) {
  std::vector<Request> requests;
  for (const ModbusBlock& block : device.writes) {
    Bytes values(outputs.begin(), outputs.begin() + block.bytes());
    outputs = outputs.subspan(block.bytes());
    reorder(block, values);
    if (block.holds_bits() ? device.coil_function == MODBUS_FC_WRITE_SINGLE_COIL
                           : device.register_function == MODBUS_FC_WRITE_SINGLE_REGISTER) {
      for (std::size_t at = 0; at < block.count; ++at)
        requests.push_back(write_one(block, values, at));
    } else {
      requests.push_back(write_whole(block, values));
    }
  }
  return requests;
}

}  // namespace vplc::modbus
