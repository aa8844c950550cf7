// The one machine of a drill that plays the operator: it watches the whole plant, and resumes what
// is lost once its hosts are back.
#pragma once

#include <mutex>
#include <thread>

#include "client/client.hpp"

namespace vplc::drill {

class Desk {
 public:
  /// `on_running` is called on another thread when every controller has a primary, and had not at
  /// the look before. The references must outlive it.
  Desk(const plant::Plant& plant, const client::Client& client, std::function<void()> on_running);

  /// As of the last look. Empty before the first.
  [[nodiscard]] client::PlantStatus status() const;
  /// Every controller has been seen with all its standbys.
  [[nodiscard]] bool was_protected() const;
  /// How many have no primary now, and had none at the look before.
  [[nodiscard]] std::size_t not_running() const;

 private:
  void look();

  const plant::Plant& plant_;
  const client::Client& client_;
  std::function<void()> on_running_;
  mutable std::mutex mutex_;
  client::PlantStatus status_;
  std::vector<bool> was_protected_;
  /// By controller, the looks in a row at which it had no primary.
  std::vector<std::size_t> looks_without_;
  bool running_ = false;
  std::jthread thread_;
};

}  // namespace vplc::drill
