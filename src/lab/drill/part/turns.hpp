// A rolling restart on several machines. Each takes its own hosts through their turns, and a turn
// comes when the host before has a new process and is back in service.
#pragma once

#include "lab/drill/rolling_restart.hpp"

namespace vplc::drill {

class Turns {
 public:
  /// `hosts` are this machine's, in rising order. The references must outlive it.
  Turns(const plant::Plant& plant, std::vector<std::uint32_t> hosts, Supervisor& supervisor,
        const client::Client& client, Instant start);

  /// Takes the next step if it can. Call it often.
  void advance();

  /// What has not been done. Ask at the end.
  [[nodiscard]] std::string complaint() const;

 private:
  [[nodiscard]] bool is_turn_of(std::uint32_t host);

  const plant::Plant& plant_;
  std::vector<std::uint32_t> waiting_;
  Supervisor& supervisor_;
  const client::Client& client_;
  Instant start_;
  Instant look_at_;
  /// By own host, the process that the one before it had at the start.
  std::map<std::uint32_t, std::int32_t> first_pids_;
  /// Only during a turn, so that the machines do not all ask every host for its status.
  std::optional<Watcher> watcher_;
  std::optional<RollingRestart> turn_;
};

}  // namespace vplc::drill
