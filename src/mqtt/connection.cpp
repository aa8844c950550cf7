#include "mqtt/connection.hpp"

#include <mosquitto.h>
#include <mqtt_protocol.h>
#include <netdb.h>
#include <netinet/tcp.h>
#include <poll.h>

#include <algorithm>
#include <span>
#include <thread>
#include <utility>

#include "os/clock.hpp"
#include "os/descriptor.hpp"
#include "plant/keys/keys.hpp"

namespace vplc::mqtt {
namespace {

namespace fs = std::filesystem;
using namespace std::chrono_literals;

constexpr Duration kMostPatience = 20s;
constexpr Duration kLeaveTimeout = 500ms;
constexpr int kMostPacketsAtOnce = 1000;
/// This code and all above it.
constexpr int kRefusedSubscription = 0x80;
/// So often the broker is asked whether it keeps up, and so long it may take to answer.
constexpr Duration kProbeEvery = 250ms;
/// The library may ask to write all through a handshake, and must not be let spin.
constexpr int kMostTurnsOfHandshake = 10;
constexpr Duration kHandshakePause = 5ms;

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

std::string refusal_of(int reason) {
  if (reason == MQTT_RC_UNSUPPORTED_PROTOCOL_VERSION) return "it does not speak MQTT 5";
  if (reason == MQTT_RC_NOT_AUTHORIZED) return "the user is not authorised";
  return std::string("it refuses the connection: ") + mosquitto_reason_string(reason);
}

/// The library tries only a name's first address. This gives a later one if only that takes
/// connections, and otherwise nothing.
std::string other_address(const addrinfo* first) {
  constexpr timeval kPatience{.tv_sec = 1};
  for (const addrinfo* each = first; each != nullptr && first->ai_next != nullptr;
       each = each->ai_next) {
    const int opened = socket(each->ai_family, SOCK_STREAM | SOCK_CLOEXEC, 0);
    if (opened < 0) continue;
    const os::Descriptor probe(opened);
    setsockopt(probe.get(), SOL_SOCKET, SO_SNDTIMEO, &kPatience, sizeof kPatience);
    if (connect(probe.get(), each->ai_addr, each->ai_addrlen) != 0) continue;
    std::array<char, NI_MAXHOST> text{};
    if (each != first)
      getnameinfo(each->ai_addr, each->ai_addrlen, text.data(), text.size(), nullptr, 0,
                  NI_NUMERICHOST);
    return text.data();
  }
  return "";
}

/// A silent name server holds up a look-up for many seconds, and nothing can end that. So it has a
/// thread that nobody waits for, and the library is given only a name that has just been found.
std::future<std::string> look_up(std::string name, std::uint16_t port, const Networks& detour) {
  std::packaged_task<std::string()> task([name = std::move(name), port, detour] {
    const addrinfo wanted{.ai_socktype = SOCK_STREAM};
    addrinfo* found = nullptr;
    const int error = getaddrinfo(name.c_str(), std::to_string(port).c_str(), &wanted, &found);
    if (error != 0)
      throw std::runtime_error(std::string("its name has no address: ") + gai_strerror(error));
    std::optional<Address> twin;
    for (const addrinfo* each = found; each != nullptr && !twin; each = each->ai_next) {
      if (each->ai_family != AF_INET) continue;
      twin = detour.twin(
          {ntohl(reinterpret_cast<const sockaddr_in*>(each->ai_addr)->sin_addr.s_addr)});
    }
    const std::string address = twin ? format_ip(twin->ip) : other_address(found);
    freeaddrinfo(found);
    return address.empty() ? name : address;
  });
  std::future<std::string> result = task.get_future();
  std::thread(std::move(task)).detach();
  return result;
}

}  // namespace

Connection::Connection(plant::Mqtt broker, fs::path keys_folder, Terms terms)
    : broker_(std::move(broker)),
      keys_folder_(std::move(keys_folder)),
      terms_(std::move(terms)),
      began_(os::now()),
      look_up_(look_up(broker_.machine, broker_.port, terms_.detour)),
      client_(nullptr, mosquitto_destroy) {}

Connection::~Connection() = default;

void Connection::await_name(Duration wait) {
  if (look_up_.wait_for(wait) == std::future_status::ready && failure_.empty()) open();
}

void Connection::open() {
  try {
    broker_.machine = look_up_.get();
    client_.reset(new_client(terms_.client_id, this));
    set_callbacks();
    connect();
  } catch (const std::runtime_error& error) {
    fail(error.what());
  }
}

void Connection::connect() {
  const plant::Mqtt& broker = broker_;
  const fs::path& keys_folder = keys_folder_;
  mosquitto* const client = client_.get();
  note(mosquitto_int_option(client, MOSQ_OPT_PROTOCOL_VERSION, MQTT_PROTOCOL_V5));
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
  note(
      mosquitto_connect_async(client, broker.machine.c_str(), broker.port,
                              static_cast<int>(std::max(terms_.patience, terms_.keep_alive) / 1s)));
  // So that `stalled` can tell, even when there is nothing to publish.
  const int one = 1;
  setsockopt(mosquitto_socket(client), SOL_SOCKET, SO_KEEPALIVE, &one, sizeof one);
  for (const int seconds : {TCP_KEEPIDLE, TCP_KEEPINTVL}) {
    setsockopt(mosquitto_socket(client), IPPROTO_TCP, seconds, &one, sizeof one);
  }
}

void Connection::set_callbacks() {
  mosquitto_connect_callback_set(client_.get(), [](mosquitto* client, void* owner, int result) {
    auto& self = *static_cast<Connection*>(owner);
    if (result != 0) return self.fail(refusal_of(result));
    self.accepted_ = true;
    std::vector<char*> topics;
    for (std::string& topic : self.terms_.subscriptions) topics.push_back(topic.data());
    for (std::string& topic : self.terms_.optional_subscriptions) topics.push_back(topic.data());
    self.note(mosquitto_subscribe_multiple(
        client, nullptr, static_cast<int>(topics.size()), topics.data(), 1,
        self.terms_.as_published ? MQTT_SUB_OPT_RETAIN_AS_PUBLISHED : 0, nullptr));
  });
  mosquitto_subscribe_callback_set(
      client_.get(), [](mosquitto* /*client*/, void* owner, int /*id*/, int count, const int* qos) {
        auto& self = *static_cast<Connection*>(owner);
        for (int at = 0;
             at < std::min<std::ptrdiff_t>(count, std::ssize(self.terms_.subscriptions)); ++at) {
          if (qos[at] < kRefusedSubscription) continue;
          self.fail("it refuses a subscription to " + self.terms_.subscriptions[at]);
        }
        self.ready_ = self.failure_.empty();
      });
  mosquitto_unsubscribe_callback_set(client_.get(), [](mosquitto* /*client*/, void* owner, int id) {
    static_cast<Connection*>(owner)->hear_echo(id);
  });
  mosquitto_publish_callback_set(client_.get(), [](mosquitto* /*client*/, void* owner, int id) {
    auto& self = *static_cast<Connection*>(owner);
    self.acknowledged_ |= id == self.leave_id_;
  });
  mosquitto_message_callback_set(client_.get(), [](mosquitto* client, void* owner,
                                                   const mosquitto_message* message) {
    const std::string_view payload(static_cast<const char*>(message->payload), message->payloadlen);
    auto& self = *static_cast<Connection*>(owner);
    self.inbox_.push_back({message->topic, std::string(payload), message->retain,
                           self.arrivals_.earliest(mosquitto_socket(client))});
  });
}

void Connection::note(int result) {
  if (result == MOSQ_ERR_TLS) {
    fail(
        "TLS failed. Its certificate must have that name, and be from mqtt-ca.crt if there is one");
  }
  if (result == MOSQ_ERR_OVERSIZE_PACKET) fail("a message is larger than it takes");
  if (result == MOSQ_ERR_CONN_LOST && !accepted_) {
    fail("it closes the connection, as a broker may that does not speak MQTT 5");
  }
  if (result == MOSQ_ERR_KEEPALIVE) fail("it has stopped answering");
  if (result != MOSQ_ERR_SUCCESS) fail(without_full_stop(mosquitto_strerror(result)));
}

void Connection::fail(std::string cause) {
  if (failure_.empty()) failure_ = std::move(cause);
}

std::vector<Message> Connection::pump(Duration wait) {
  if (look_up_.valid()) await_name(wait);
  if (client_) exchange(wait);
  if (!ready_) {
    handshake_ = os::now() - began_;
    if (handshake_ > terms_.patience) fail(client_ ? "no answer" : "no name server answers");
  }
  return std::exchange(inbox_, {});
}

void Connection::exchange(Duration wait) {
  mosquitto* const client = client_.get();
  probe();
  // Not mosquitto_loop, whose select() cannot take a descriptor above 1,023.
  for (int turn = 0; turn < kMostPacketsAtOnce && failure_.empty(); ++turn) {
    if (!ready_ && turn == kMostTurnsOfHandshake)
      return os::sleep_until(os::now() + kHandshakePause);
    pollfd socket{mosquitto_socket(client),
                  static_cast<short>(POLLIN | (mosquitto_want_write(client) ? POLLOUT : 0))};
    if (socket.fd < 0) fail("the connection was lost");
    if (socket.fd < 0) break;
    arrivals_.look(socket.fd);
    if (poll(&socket, 1, turn == 0 ? static_cast<int>(wait / 1ms) : 0) <= 0) break;
    // TLS may hold packets that it has read already, so reading goes on while there are results.
    for (std::size_t had = SIZE_MAX; failure_.empty() && had != inbox_.size();) {
      had = inbox_.size();
      note(mosquitto_loop_read(client, 1));
    }
    if (failure_.empty() && (socket.revents & POLLOUT) != 0) note(mosquitto_loop_write(client, 1));
    // With TLS, the library takes a dead socket for a handshake that is still under way.
    if (!accepted_ && (socket.revents & POLLHUP) != 0) fail("it refuses or closes the connection");
  }
  if (failure_.empty()) note(mosquitto_loop_misc(client));
}

/// Sparkplug's data has QoS 0, and so no answer.
void Connection::probe() {
  if (!ready() || !(terms_.will || is_doubted_) || probe_ || confirmed_ == published_ ||
      os::now() < probe_at_)
    return;
  int id = 0;
  // A broker must answer even when it is told to end a subscription that does not exist.
  const std::string& topic = terms_.will ? terms_.will->topic : terms_.client_id;
  note(mosquitto_unsubscribe(client_.get(), &id, topic.c_str()));
  probe_ = {os::now(), published_, id};
  probe_at_ = os::now() + kProbeEvery;
}

void Connection::hear_echo(int id) {
  if (!probe_ || id != probe_->id) return;
  confirmed_ = probe_->published;
  slow_ = os::now() > probe_->sent + kProbeEvery;
  probe_.reset();
}

Duration Connection::patience_needed() const {
  return std::clamp(2 * handshake_, kLeastPatience, kMostPatience);
}

void Connection::publish(const Message& message) {
  if (!ready()) return;
  ++published_;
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
  if (!ready() || !acknowledged_) return;
  // Sparkplug demands this reason, although the broker then publishes the death once more.
  mosquitto_disconnect_v5(client_.get(), MQTT_RC_DISCONNECT_WITH_WILL_MSG, nullptr);
}

bool Connection::congested() const {
  if (!ready()) return false;
  return mosquitto_want_write(client_.get()) ||
         (probe_ && (slow_ || os::now() > probe_->sent + kProbeEvery));
}

bool Connection::stalled() const {
  constexpr std::uint32_t kLateKeepAliveMs = 1300;
  tcp_info info{};
  socklen_t size = sizeof info;
  if (!ready() ||
      getsockopt(mosquitto_socket(client_.get()), IPPROTO_TCP, TCP_INFO, &info, &size) != 0)
    return false;
  return info.tcpi_retransmits > 0 ||
         (info.tcpi_probes > 0 && info.tcpi_last_ack_recv > kLateKeepAliveMs);
}

}  // namespace vplc::mqtt
