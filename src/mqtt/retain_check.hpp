// MQTT 3.1.1 clears the retain flag for whoever has subscribed already. But it sends what it keeps
// to whoever subscribes again. So commands wait here until the broker has been asked for that.
#pragma once

#include <map>

#include "mqtt/connection.hpp"

namespace vplc::mqtt {

class RetainCheck {
 public:
  static constexpr std::size_t kMostCommands = 1000;
  static constexpr std::size_t kMostBytes = 16U << 20;

  struct Held {
    Message message;
    Instant came_at;
  };

  /// Throws InputError if too many wait.
  void hold(Message command, Instant now);
  /// True if the broker is to be asked now. Its answer is for the commands that have come so far.
  bool begin();
  [[nodiscard]] bool under_way() const { return asked_for_ != 0; }
  void hear_kept(const Message& message) { kept_[message.topic] = message.payload; }
  /// Once the answer is whole. Gives the commands in order, with `retained` set on each that the
  /// broker keeps, or may have kept until a later one took its place.
  std::vector<Held> finish();

 private:
  std::vector<Held> held_;
  std::size_t bytes_ = 0;
  /// So many of the first.
  std::ptrdiff_t asked_for_ = 0;
  /// Payloads by topic.
  std::map<std::string, std::string> kept_;
};

}  // namespace vplc::mqtt
