// A host's part in publishing the exposed tags with Sparkplug B. See docs/mqtt.md.
#pragma once

#include <mutex>
#include <thread>

#include "mqtt/errands.hpp"
#include "stream/description.hpp"

namespace vplc::mqtt {

/// Serves for as long as it lives, whenever the plant has an [mqtt] table. Thread-safe.
class Publisher {
 public:
  /// Takes a line for the host's log, as pairs of key=value. It must be thread-safe.
  using Log = std::function<void(const std::string& pairs)>;

  Publisher(stream::DescriptionSource source, std::string host, Log log);

  /// Returns once the commands that it has begun are over, and serves no more.
  void end();

  /// Empty if there is none.
  [[nodiscard]] std::string alarm() const;

 private:
  class Term;

  void run(const std::stop_token& stop);
  void set_alarm(const std::string& text);

  stream::DescriptionSource source_;
  std::string host_;
  Log log_;
  mutable std::mutex mutex_;
  std::string alarm_;
  Errands errands_;
  std::jthread thread_;
};

}  // namespace vplc::mqtt
