// What is asked of a device, and what counts as its answer.
//
// In bytes, a register has its low byte first, as %IW and %QW do. Bits fill each byte from bit 0.
#pragma once

#include "base/device_map.hpp"
#include "device/modbus/outcome.hpp"

namespace vplc::modbus {

/// On the wire, the high byte comes first.
std::uint16_t word_at(ByteView bytes, std::size_t at);
void put_word(Bytes& bytes, std::uint16_t word);

/// A frame begins with its transaction's number, the protocol's, and the length of the rest, which
/// is the unit, a function code and its data.
inline constexpr std::size_t kHeaderBytes = 6;
/// Of the first frame, or 0 until that is whole. Nothing if it is not Modbus TCP.
std::optional<std::size_t> frame_size(ByteView stream);
/// Of the frame with which a device says that it has carried out the request in that one.
std::size_t answer_size(ByteView frame);

bool is_exception(ByteView answer);
/// Whether it is one of the two exceptions with which a gateway says that it cannot reach the
/// device.
bool is_from_gateway(ByteView answer);

struct Request {
  /// What it reads or writes.
  ModbusBlock block;
  /// The function code and its data.
  Bytes data;

  /// Of what the line gave. It stays `done` only if the device has carried the request out.
  [[nodiscard]] Outcome judge(Outcome outcome) const;
  /// Of a read whose answer has been judged.
  void take_inputs(ByteView answer, ByteSpan inputs) const;
};

Request read_request(const ModbusBlock& block);
Request write_request(const DeviceMap& device, ModbusSetting setting);
/// One for each block, or for each coil or register if the device takes only those.
std::vector<Request> write_requests(const DeviceMap& device, ByteView outputs);

}  // namespace vplc::modbus
