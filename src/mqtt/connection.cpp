#include "mqtt/connection.hpp"

#include <mosquitto.h>
#include <poll.h>

#include <algorithm>
#include <span>
#include <utility>

#include "os/clock.hpp"
#include "plant/keys.hpp"

namespace vplc::mqtt {
namespace {

namespace fs = std::filesystem;
using namespace std::chrono_literals;

/// The least that the library takes.
constexpr int kKeepAliveSeconds = 5;
constexpr Duration kConnectTimeout = 5s;
constexpr Duration kLeaveTimeout = 500ms;
constexpr int kMostPacketsAtOnce = 1000;
constexpr int kRefusedSubscription = 0x80;

mosquitto* new_client(const std::string& id, void* owner) {
  static const int started = mosquitto_lib_init();
  mosquitto* const client =
      started == MOSQ_ERR_SUCCESS ? mosquitto_new(id.c_str(), true, owner) : nullptr;
  if (client == nullptr) throw std::runtime_error("libmosquitto did not start");
  return client;
}

std::string without_full_stop(std::string text) {
  if (text.ends_with('.')) text.pop_back();
  return text;
}

}  // namespace

Connection::Connection(const plant::Mqtt& broker, const fs::path& keys_folder, Terms terms)
    : terms_(std::move(terms)),
      connect_by_(os::now() + kConnectTimeout),
      client_(new_client(terms_.client_id, this), mosquitto_destroy) {
  set_callbacks();
  try {
    open(broker, keys_folder);
  } catch (const std::runtime_error& error) {
    fail(error.what());
  }
}

Connection::~Connection() = default;

void Connection::open(const plant::Mqtt& broker, const fs::path& keys_folder) {
  mosquitto* const client = client_.get();
  note(mosquitto_int_option(client, MOSQ_OPT_PROTOCOL_VERSION, MQTT_PROTOCOL_V311));
  note(mosquitto_int_option(client, MOSQ_OPT_TCP_NODELAY, 1));
  if (!broker.user.empty()) {
    const fs::path file = keys_folder / "mqtt.password";
    if (!fs::exists(file)) return fail(file.string() + " is missing");
    const std::string text = plant::read_secret(file);
    const std::string password = text.substr(0, text.find_first_of("\r\n"));
    note(mosquitto_username_pw_set(client, broker.user.c_str(), password.c_str()));
  }
  if (broker.tls) {
    const fs::path authority = keys_folder / "mqtt-ca.crt";
    const fs::path certificate = keys_folder / "mqtt.crt";
    const fs::path key = keys_folder / "mqtt.key";
    const bool own_authority = fs::exists(authority);
    const bool identified = fs::exists(certificate);
    if (identified) plant::check_secret(key);
    note(mosquitto_tls_set(
        client, own_authority ? authority.c_str() : nullptr,
        own_authority ? nullptr : "/etc/ssl/certs", identified ? certificate.c_str() : nullptr,
        identified ? key.c_str() : nullptr, [](char*, int, int, void*) { return 0; }));
  }
  if (const auto& will = terms_.will) {
    note(mosquitto_will_set(client, will->topic.c_str(), static_cast<int>(will->payload.size()),
                            will->payload.data(), 1, false));
  }
  if (!failure_.empty()) return;
  note(mosquitto_connect_async(client, broker.machine.c_str(), broker.port, kKeepAliveSeconds));
}

void Connection::set_callbacks() {
  mosquitto_connect_callback_set(client_.get(), [](mosquitto* client, void* owner, int result) {
    auto& self = *static_cast<Connection*>(owner);
    if (result != 0) return self.fail(without_full_stop(mosquitto_connack_string(result)));
    std::vector<char*> topics;
    for (std::string& topic : self.terms_.subscriptions) topics.push_back(topic.data());
    self.note(mosquitto_subscribe_multiple(client, nullptr, static_cast<int>(topics.size()),
                                           topics.data(), 1, 0, nullptr));
  });
  mosquitto_subscribe_callback_set(
      client_.get(), [](mosquitto* /*client*/, void* owner, int /*id*/, int count, const int* qos) {
        auto& self = *static_cast<Connection*>(owner);
        for (int at = 0;
             at < std::min<std::ptrdiff_t>(count, std::ssize(self.terms_.subscriptions)); ++at) {
          if (qos[at] != kRefusedSubscription) continue;
          self.fail("it refuses a subscription to " + self.terms_.subscriptions[at]);
        }
        self.ready_ = self.failure_.empty();
      });
  mosquitto_publish_callback_set(client_.get(), [](mosquitto* /*client*/, void* owner, int id) {
    auto& self = *static_cast<Connection*>(owner);
    self.acknowledged_ |= id == self.leave_id_;
  });
  mosquitto_message_callback_set(client_.get(), [](mosquitto* /*client*/, void* owner,
                                                   const mosquitto_message* message) {
    const std::string_view payload(static_cast<const char*>(message->payload), message->payloadlen);
    static_cast<Connection*>(owner)->inbox_.push_back(
        {message->topic, std::string(payload), message->retain});
  });
}

void Connection::note(int result) {
  if (result == MOSQ_ERR_TLS) {
    fail(
        "TLS failed. Its certificate must have that name, and be from mqtt-ca.crt if there is one");
  }
  if (result != MOSQ_ERR_SUCCESS) fail(without_full_stop(mosquitto_strerror(result)));
}

void Connection::fail(std::string cause) {
  if (failure_.empty()) failure_ = std::move(cause);
}

std::vector<Message> Connection::pump(Duration wait) {
  mosquitto* const client = client_.get();
  // Not mosquitto_loop, whose select() cannot take a descriptor above 1,023.
  for (int turn = 0; turn < kMostPacketsAtOnce && failure_.empty(); ++turn) {
    pollfd socket{mosquitto_socket(client),
                  static_cast<short>(POLLIN | (congested() ? POLLOUT : 0))};
    if (socket.fd < 0) fail("the connection was lost");
    if (socket.fd < 0 || poll(&socket, 1, turn == 0 ? static_cast<int>(wait / 1ms) : 0) <= 0) break;
    // TLS may hold packets that it has read already, so reading goes on while there are results.
    for (std::size_t had = SIZE_MAX; failure_.empty() && had != inbox_.size();) {
      had = inbox_.size();
      note(mosquitto_loop_read(client, 1));
    }
    if (failure_.empty() && (socket.revents & POLLOUT) != 0) note(mosquitto_loop_write(client, 1));
  }
  if (failure_.empty()) note(mosquitto_loop_misc(client));
  if (!ready_ && os::now() > connect_by_) fail("no answer");
  return std::exchange(inbox_, {});
}

void Connection::publish(const Message& message) {
  if (!ready()) return;
  note(mosquitto_publish(client_.get(), nullptr, message.topic.c_str(),
                         static_cast<int>(message.payload.size()), message.payload.data(), 0,
                         message.retained));
}

void Connection::take_leave() {
  if (!ready() || !terms_.will) return;
  const Message& will = *terms_.will;
  note(mosquitto_publish(client_.get(), &leave_id_, will.topic.c_str(),
                         static_cast<int>(will.payload.size()), will.payload.data(), 1, false));
  const Instant deadline = os::now() + kLeaveTimeout;
  while (ready() && !acknowledged_ && os::now() < deadline) pump(10ms);
  if (ready() && acknowledged_) mosquitto_disconnect(client_.get());
}

bool Connection::congested() const {
  return mosquitto_want_write(client_.get());
}

}  // namespace vplc::mqtt
