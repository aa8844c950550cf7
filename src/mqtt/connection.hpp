// One MQTT 3.1.1 connection with a clean session. It never connects again by itself, since that
// would take the edge node from another host. Only connection.cpp includes libmosquitto.
#pragma once

#include <filesystem>
#include <memory>
#include <optional>
#include <vector>

#include "plant/scada.hpp"

struct mosquitto;

namespace vplc::mqtt {

struct Message {
  std::string topic;
  std::string payload;
  /// The broker had kept it from before the subscription.
  bool retained = false;
};

/// For one thread. Only looking up the broker's name may wait.
class Connection {
 public:
  struct Terms {
    std::string client_id;
    /// Each with QoS 1.
    std::vector<std::string> subscriptions;
    /// With QoS 1, and not retained.
    std::optional<Message> will;
  };

  Connection(const plant::Mqtt& broker, const std::filesystem::path& keys_folder, Terms terms);
  /// Closes the socket with no farewell, so that the broker publishes the will.
  ~Connection();

  /// Sends and receives what it can, after waiting that long at most for the first of it.
  std::vector<Message> pump(Duration wait = {});
  /// With QoS 0.
  void publish(const Message& message);
  /// Publishes the will itself, and disconnects. It waits a moment for the broker to take it.
  void take_leave();

  /// It is connected and subscribed.
  [[nodiscard]] bool ready() const { return ready_ && failure_.empty(); }
  [[nodiscard]] bool was_ready() const { return ready_; }
  /// The broker has yet to take some of what was published.
  [[nodiscard]] bool congested() const;
  /// Once this is not empty, the connection is over.
  [[nodiscard]] const std::string& failure() const { return failure_; }

 private:
  void open(const plant::Mqtt& broker, const std::filesystem::path& keys_folder);
  void set_callbacks();
  void note(int result);
  void fail(std::string cause);

  Terms terms_;
  Instant connect_by_;
  bool ready_ = false;
  bool acknowledged_ = false;
  int leave_id_ = -1;
  std::string failure_;
  std::vector<Message> inbox_;
  std::unique_ptr<mosquitto, void (*)(mosquitto*)> client_;
};

}  // namespace vplc::mqtt
