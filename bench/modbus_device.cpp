// A Modbus TCP device, served by libmodbus: modbus_device IP PORT.
//
// It stands in for tests/e2e/modbus_device.py where speed matters. It has no watchdog, and prints
// only each change of its first two holding registers.
#include <fmt/core.h>
#include <modbus.h>

#include <array>
#include <cerrno>
#include <chrono>

#include "base/handle.hpp"

namespace {

constexpr int kBits = 16;
constexpr int kRegisters = 128;

void serve(modbus_t* context, modbus_mapping_t& tables) {
  std::array<std::uint8_t, MODBUS_TCP_MAX_ADU_LENGTH> request{};
  std::uint32_t shown = 0;
  for (int size = 0; (size = modbus_receive(context, request.data())) > 0;) {
    modbus_reply(context, request.data(), size, &tables);
    const std::uint32_t count =
        tables.tab_registers[0] | static_cast<std::uint32_t>(tables.tab_registers[1]) << 16;
    if (count == shown) continue;
    const std::chrono::duration<double> now = std::chrono::steady_clock::now().time_since_epoch();
    fmt::print("{{\"count\": {}, \"time\": {}}}\n", shown = count, now.count());
    std::fflush(stdout);
  }
}

}  // namespace

int main(int argc, char** argv) {
  if (argc != 3) {
    std::fputs("Usage: modbus_device IP PORT\n", stderr);
    return 2;
  }
  const vplc::Handle<modbus_t, modbus_free> context(modbus_new_tcp_pi(argv[1], argv[2]));
  const vplc::Handle<modbus_mapping_t, modbus_mapping_free> tables(
      modbus_mapping_new(kBits, kBits, kRegisters, kRegisters));
  int listener = context && tables ? modbus_tcp_pi_listen(context.get(), 1) : -1;
  while (listener >= 0 && modbus_tcp_pi_accept(context.get(), &listener) >= 0) {
    serve(context.get(), *tables);
    modbus_close(context.get());
  }
  std::fprintf(stderr, "modbus_device: %s\n", modbus_strerror(errno));
  return 1;
}
