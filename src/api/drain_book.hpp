// Whether this host is drained, and the latest calls that said so or the opposite. Both outlast a
// restart, which is what a host is mostly drained for.
#pragma once

#include <deque>

#include "api/backend.hpp"
#include "os/chore.hpp"
#include "plant/plant.hpp"

namespace vplc::api {

/// Thread-safe. Calls are named by their fingerprints.
class DrainBook {
 public:
  explicit DrainBook(plant::Host host);

  [[nodiscard]] bool has(std::uint64_t call) const;
  /// What the latest call that has been entered asked for.
  [[nodiscard]] bool draining() const;
  /// Tells the backend, unless the call is a repeat, or one that was `asked` for later has
  /// overtaken it. Returns why it is not saved, or nothing.
  std::string enter(std::uint64_t call, Instant asked, bool draining, Backend& backend);

 private:
  void save();

  const plant::Host host_;
  mutable std::mutex mutex_;
  std::deque<std::uint64_t> calls_;
  Instant last_asked_ = Instant::min();
  bool draining_ = false;
  std::string trouble_;
  os::Chore saver_;
};

}  // namespace vplc::api
