// One MQTT 5 connection with a clean session. It never connects again by itself, since that would
// take the edge node from another host. Only connection.cpp includes libmosquitto.
#pragma once

#include <filesystem>
#include <future>
#include <memory>
#include <optional>
#include <vector>

#include "base/networks.hpp"
#include "mqtt/arrivals.hpp"
#include "plant/description/scada.hpp"

struct mosquitto;

namespace vplc::mqtt {

struct Message {
  std::string topic;
  std::string payload;
  /// Its sender asked the broker to keep it.
  bool retained = false;
  /// Of one that was received: it had not reached this machine by then.
  Instant came_after{};
};

/// For one thread.
class Connection {
 public:
  /// The library takes no shorter keep-alive.
  static constexpr Duration kLeastPatience = std::chrono::seconds(5);

  struct Terms {
    std::string client_id;
    /// Each with QoS 1.
    std::vector<std::string> subscriptions;
    /// With QoS 1, and not retained.
    std::optional<Message> will;
    /// False: `retained` is only for a message from before the subscription.
    bool as_published = false;
    /// Further subscriptions, which the broker may refuse.
    std::vector<std::string> optional_subscriptions;
    /// How long the handshake may take, and the keep-alive.
    Duration patience = kLeastPatience;
    /// If the broker is in one of these, it is reached by the other.
    Networks detour{};
    /// The keep-alive, if that is to be longer than `patience`.
    Duration keep_alive{};
  };

  Connection(plant::Mqtt broker, std::filesystem::path keys_folder, Terms terms);
  /// Closes the socket with no farewell, so that the broker publishes the will.
  ~Connection();

  /// Sends and receives what it can, after waiting that long at most for the first of it.
  std::vector<Message> pump(Duration wait = {});
  /// With QoS 0.
  void publish(const Message& message);
  /// Has `confirmed` catch up as soon as it can.
  void hurry() { probe_at_ = {}; }
  /// Publishes the will itself, and disconnects. It waits a moment for the broker to take it.
  void take_leave();
  /// While this is set, `confirmed` moves on even with no will.
  void doubt(bool is_doubted) { is_doubted_ = is_doubted; }

  /// It is connected and subscribed.
  [[nodiscard]] bool ready() const { return ready_ && failure_.empty(); }
  [[nodiscard]] bool was_ready() const { return ready_; }
  /// What the next connection should be given, to go by the time that this handshake took.
  [[nodiscard]] Duration patience_needed() const;
  /// Roughly, by the handshake.
  [[nodiscard]] Duration round_trip() const { return handshake_ / 2; }
  /// The broker is behind with what was published, so more would only grow old on the way.
  [[nodiscard]] bool congested() const;
  /// The broker's machine does not acknowledge what is sent to it.
  [[nodiscard]] bool stalled() const;
  /// How many messages have been published, and how many of them the broker is known to have read.
  [[nodiscard]] std::uint64_t published() const { return published_; }
  [[nodiscard]] std::uint64_t confirmed() const { return confirmed_; }
  /// Once this is not empty, the connection is over.
  [[nodiscard]] const std::string& failure() const { return failure_; }

 private:
  /// A question that the broker answers once it has read all that came before.
  struct Probe {
    Instant sent;
    std::uint64_t published = 0;
    int id = 0;
  };

  void await_name(Duration wait);
  void open();
  void connect();
  void exchange(Duration wait);
  void probe();
  void hear_echo(int id);
  void set_callbacks();
  void note(int result);
  void fail(std::string cause);

  plant::Mqtt broker_;
  std::filesystem::path keys_folder_;
  Terms terms_;
  Instant began_;
  Duration handshake_{};
  /// Gives the machine to connect to. Throws if the broker's name has no address.
  std::future<std::string> look_up_;
  bool accepted_ = false;
  std::uint64_t published_ = 0;
  std::uint64_t confirmed_ = 0;
  std::optional<Probe> probe_;
  Instant probe_at_;
  /// The last probe was answered late.
  bool slow_ = false;
  bool is_doubted_ = false;
  bool ready_ = false;
  bool acknowledged_ = false;
  int leave_id_ = -1;
  std::string failure_;
  Arrivals arrivals_;
  std::vector<Message> inbox_;
  std::unique_ptr<mosquitto, void (*)(mosquitto*)> client_;
};

}  // namespace vplc::mqtt
