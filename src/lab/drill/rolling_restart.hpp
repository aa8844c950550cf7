#pragma once

#include "lab/drill/supervisor.hpp"
#include "lab/drill/watcher.hpp"

namespace vplc::drill {

/// Takes each host in turn through what docs/operations.md prescribes for a patch: drain, stop,
/// start, undo. The checker is told nothing, so nothing is excused. Use it from the supervisor's
/// thread.
class RollingRestart {
 public:
  /// The references must outlive it. The times that it prints count from `start`. With
  /// `only`, other machines restart the other hosts.
  RollingRestart(const plant::Plant& plant, Supervisor& supervisor, const client::Client& client,
                 const Watcher& watcher, Instant start, std::optional<std::uint32_t> only = {});

  /// Takes the next step if it can. Call it often.
  void advance();

  [[nodiscard]] bool finished() const { return host_ == end_ || !complaint_.empty(); }
  /// Why it gave up, if it did.
  [[nodiscard]] const std::string& complaint() const { return complaint_; }
  [[nodiscard]] std::uint32_t hosts_restarted() const { return host_; }
  [[nodiscard]] Duration longest_drain() const { return longest_drain_; }

 private:
  enum class Step : std::uint8_t { settle, drain, stop, start, undo, scan };

  /// Does what ends the present step, if the plant is ready for it.
  bool finish_step();
  bool succeeded(const client::Reply& reply);

  const plant::Plant& plant_;
  Supervisor& supervisor_;
  const client::Client& client_;
  const Watcher& watcher_;
  Instant start_;
  std::uint32_t host_;
  std::uint32_t end_;
  Step step_ = Step::settle;
  Instant step_began_;
  /// The first status that showed the present host with its primaries again.
  client::PlantStatus returned_;
  Duration longest_drain_{};
  std::string complaint_;
};

}  // namespace vplc::drill
