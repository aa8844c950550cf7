#include "gateway/modbus/make_safe.hpp"

#include <utility>

namespace vplc::modbus {

SafeAttempt make_safe(const ModbusDevice& device, ByteView safe,
                      const std::function<std::unique_ptr<Client>()>& make_client) {
  SafeAttempt attempt;
  std::unique_ptr<Client> client;
  // Gives the cause of a failure, and leaves a client only if it can still be used.
  const auto perform = [&](const auto& step) -> std::string {
    std::optional<Failure> failure;
    try {
      step();
    } catch (const Failure& caught) {
      failure = caught;
    }
    attempt.answered = attempt.answered || (client && client->was_answered());
    if (failure && !failure->answered) client.reset();
    return failure ? failure->what() : "";
  };
  const auto connect = [&] { return client ? "" : perform([&] { client = make_client(); }); };
  bool set_up = device.setup.empty();
  for (const Request& request : write_requests(device, safe)) {
    std::string failure = connect();
    if (client && !std::exchange(set_up, true)) {
      perform([&] { client->set_up(); });
      failure = connect();
    }
    const bool connected = client != nullptr;
    if (connected) failure = perform([&] { client->perform(request); });
    if (attempt.failure.empty()) attempt.failure = failure;
    if (!connected) break;
  }
  return attempt;
}

}  // namespace vplc::modbus
