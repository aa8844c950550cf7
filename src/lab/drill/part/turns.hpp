// A rolling restart on several machines. The hosts share the first four fifths of the duration, and each one's
// own machine takes it through its turn.
#pragma once

#include "lab/drill/rolling_restart.hpp"

namespace vplc::drill {

class Turns {
 public:
  /// `hosts` are this machine's, in rising order. The references must outlive it.
  Turns(const plant::Plant& plant, std::vector<std::uint32_t> hosts, Supervisor& supervisor,
        const client::Client& client, Instant start, Duration duration);

  /// Takes the next step if it can. Call it often.
  void advance();

  /// What has not been done. Ask at the end.
  [[nodiscard]] std::string complaint() const;

 private:
  const plant::Plant& plant_;
  std::vector<std::uint32_t> waiting_;
  Supervisor& supervisor_;
  const client::Client& client_;
  Instant start_;
  Duration share_;
  /// Only during a turn, so that the machines do not all ask every host for its status.
  std::optional<Watcher> watcher_;
  std::optional<RollingRestart> turn_;
};

}  // namespace vplc::drill
