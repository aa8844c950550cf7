#include "gateway/modbus/make_safe.hpp"

#include <utility>

namespace vplc::modbus {

SafeAttempt make_safe(const ModbusDevice& device, ByteView safe,
                      const std::function<std::unique_ptr<Client>()>& make_client) {
  SafeAttempt attempt;
  std::unique_ptr<Client> client;
  // Gives the cause of a failure, and leaves a client only if it can still be used.
  const auto perform = [&](const auto& request) -> std::string {
    try {
      request();
      return "";
    } catch (const Failure& failure) {
      attempt.answered = attempt.answered || failure.answered;
      if (!failure.answered) client.reset();
      return failure.what();
    }
  };
  bool set_up = device.setup.empty();
  for (const ModbusBlock& block : device.writes) {
    const auto connect = [&] { return client ? "" : perform([&] { client = make_client(); }); };
    std::string failure = connect();
    if (client && !std::exchange(set_up, true)) {
      if (perform([&] { client->set_up(); }).empty()) attempt.answered = true;
      failure = connect();
    }
    const bool connected = client != nullptr;
    if (connected) failure = perform([&] { client->write(block, safe.first(block.bytes())); });
    attempt.answered = attempt.answered || failure.empty();
    if (attempt.failure.empty()) attempt.failure = failure;
    if (!connected) break;
    safe = safe.subspan(block.bytes());
  }
  return attempt;
}

}  // namespace vplc::modbus
