#include "gateway/modbus/client.hpp"

#include <fmt/core.h>
#include <modbus.h>
#include <sys/socket.h>

#include <algorithm>
#include <array>
#include <bit>
#include <cerrno>
#include <cstring>
#include <optional>
#include <span>

#include "base/handle.hpp"
#include "gateway/modbus/gateway.hpp"

namespace vplc::modbus {
namespace {

static_assert(std::endian::native == std::endian::little);

using Bits = std::array<std::uint8_t, MODBUS_MAX_READ_BITS>;
using Registers = std::array<std::uint16_t, MODBUS_MAX_READ_REGISTERS>;

constexpr std::array<std::string_view, 4> kTableNames{"coils", "holding registers",
                                                      "discrete inputs", "input registers"};

/// It does not own its socket.
using Context = Handle<modbus_t, modbus_free>;

Context make_context(Address address, Duration timeout) {
  Context context(modbus_new_tcp(format_ip(address.ip).c_str(), address.port));
  if (context == nullptr) throw std::bad_alloc();
  const auto microseconds = std::chrono::duration_cast<std::chrono::microseconds>(timeout).count();
  modbus_set_response_timeout(context.get(), microseconds / std::micro::den,
                              microseconds % std::micro::den);
  // So that the response timeout covers the whole answer.
  modbus_set_byte_timeout(context.get(), 0, 0);
  return context;
}

void check(int result, std::string_view verb, const ModbusBlock& block) {
  if (result >= 0) return;
  const char* const cause = modbus_strerror(errno);
  // The two codes above these come from a gateway that cannot reach the device.
  const bool answered = errno >= EMBXILFUN && errno < EMBXGPATH;
  throw Failure(fmt::format("cannot {} {} {} to {}: {}", verb,
                            kTableNames.at(static_cast<std::size_t>(block.table)), block.first,
                            block.first + block.count - 1, cause),
                answered);
}

/// From the device's order to the program's, or back.
void reorder(const ModbusBlock& block, Registers& registers) {
  const std::span used = std::span(registers).first(block.count);
  if (block.swaps_bytes) {
    for (std::uint16_t& word : used) word = std::rotl(word, 8);
  }
  const std::size_t words = block.value_words;
  if (block.word_order != WordOrder::high_first || words == 0) return;
  for (std::size_t at = 0; at + words <= used.size(); at += words) {
    std::ranges::reverse(used.subspan(at, words));
  }
}

/// Goes on past one that is refused, so that the others can still be made safe.
void write_singly(const ModbusBlock& block, const auto& write_one) {
  std::optional<Failure> refusal;
  for (int at = 0; at < block.count; ++at) {
    const auto address = static_cast<std::uint16_t>(block.first + at);
    try {
      check(write_one(address, at), "write", {block.table, address, 1});
    } catch (const Failure& failure) {
      if (!failure.answered) throw;
      if (!refusal) refusal = failure;
    }
  }
  if (refusal) throw Failure(*refusal);
}

void write_block(modbus_t* context, const ModbusDevice& device, const ModbusBlock& block,
                 ByteView bytes) {
  if (block.holds_bits()) {
    Bits bits;
    modbus_set_bits_from_bytes(bits.data(), 0, block.count, bytes.data());
    if (device.coil_function == MODBUS_FC_WRITE_SINGLE_COIL) {
      return write_singly(
          block, [&](int address, int at) { return modbus_write_bit(context, address, bits[at]); });
    }
    check(modbus_write_bits(context, block.first, block.count, bits.data()), "write", block);
  } else {
    Registers registers;
    std::memcpy(registers.data(), bytes.data(), bytes.size());
    reorder(block, registers);
    if (device.register_function == MODBUS_FC_WRITE_SINGLE_REGISTER) {
      return write_singly(block, [&](int address, int at) {
        return modbus_write_register(context, address, registers[at]);
      });
    }
    check(modbus_write_registers(context, block.first, block.count, registers.data()), "write",
          block);
  }
}

void read_block(modbus_t* context, const ModbusBlock& block, ByteSpan bytes) {
  if (block.holds_bits()) {
    const auto read = block.table == ModbusTable::coils ? modbus_read_bits : modbus_read_input_bits;
    Bits bits{};
    check(read(context, block.first, block.count, bits.data()), "read", block);
    for (int i = 0; i < std::ssize(bytes); ++i) {
      bytes[i] = modbus_get_byte_from_bits(bits.data(), 8 * i, 8);
    }
  } else {
    const auto read = block.table == ModbusTable::holding_registers ? modbus_read_registers
                                                                    : modbus_read_input_registers;
    Registers registers;
    check(read(context, block.first, block.count, registers.data()), "read", block);
    reorder(block, registers);
    std::memcpy(bytes.data(), registers.data(), bytes.size());
  }
}

}  // namespace

os::Descriptor connect_to(Address address, Duration timeout) {
  const Context context = make_context(address, timeout);
  if (modbus_connect(context.get()) != 0) {
    // This is how libmodbus reports a connection that timed out.
    const int error = errno == EINPROGRESS ? ETIMEDOUT : errno;
    throw Failure(fmt::format("cannot connect: {}", modbus_strerror(error)), false);
  }
  os::Descriptor socket(modbus_get_socket(context.get()));
  // Otherwise the kernel would go on trying to deliver old outputs, and they could arrive after
  // those of the next connection.
  const linger discard{1, 0};
  setsockopt(socket.get(), SOL_SOCKET, SO_LINGER, &discard, sizeof discard);
  return socket;
}

struct Client::Connection {
  Context context;
  os::Descriptor socket;
};

Client::Client(const ModbusDevice& device, Duration timeout, Gateway* gateway, Duration patience)
    : device_(device), connection_(std::make_unique<Connection>()) {
  connection_->context = make_context(device.address, timeout);
  connection_->socket =
      gateway != nullptr ? gateway->open(timeout, patience) : connect_to(device.address, timeout);
  modbus_set_socket(connection_->context.get(), connection_->socket.get());
  modbus_set_slave(connection_->context.get(), device.unit);
}

Client::~Client() = default;

void Client::set_up() {
  for (const ModbusSetting setting : device_.setup) {
    try {
      set(setting);
    } catch (const Failure& failure) {
      // Some couplers refuse a watchdog time while the watchdog runs, even the one that they have.
      if (!failure.answered || !holds(setting)) throw;
    }
  }
}

bool Client::holds(ModbusSetting setting) {
  std::array<std::uint8_t, 2> bytes{};
  try {
    read_block(connection_->context.get(), {ModbusTable::holding_registers, setting.address, 1},
               bytes);
  } catch (const Failure& failure) {
    if (!failure.answered) throw;
    return false;
  }
  return std::bit_cast<std::uint16_t>(bytes) == setting.value;
}

void Client::write(const ModbusBlock& block, ByteView bytes) {
  write_block(connection_->context.get(), device_, block, bytes);
}

void Client::write(ByteView outputs) {
  for (const ModbusBlock& block : device_.writes) {
    write(block, outputs.first(block.bytes()));
    outputs = outputs.subspan(block.bytes());
  }
}

void Client::feed_watchdog() {
  if (!device_.watchdog_register) return;
  feeds_ = feeds_ % UINT16_MAX + 1;
  set({*device_.watchdog_register, device_.watchdog_value.value_or(feeds_)});
}

void Client::read(ByteSpan inputs) {
  for (const ModbusBlock& block : device_.reads) {
    read_block(connection_->context.get(), block, inputs.first(block.bytes()));
    inputs = inputs.subspan(block.bytes());
  }
}

void Client::set(ModbusSetting setting) {
  modbus_t* const context = connection_->context.get();
  check(device_.register_function == MODBUS_FC_WRITE_MULTIPLE_REGISTERS
            ? modbus_write_registers(context, setting.address, 1, &setting.value)
            : modbus_write_register(context, setting.address, setting.value),
        "write", {ModbusTable::holding_registers, setting.address, 1});
}

}  // namespace vplc::modbus
