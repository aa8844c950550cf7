// How `vplc host` ends: it waits for its turn, gives up its copies, and says what went wrong.
#pragma once

#include "api/departure.hpp"
#include "client/client.hpp"
#include "deploy/agent/installer.hpp"
#include "host/host.hpp"
#include "os/descriptor.hpp"

namespace vplc::cli {

/// Decides when a host stops serving.
class StopGate {
 public:
  /// `signals` is from os::catch_stop_signals. After the first, the host waits for its turn for at
  /// most `patience`. All must outlive this.
  StopGate(const os::Descriptor& signals, Duration patience, const deploy::Installer& installer,
           std::string host_name, api::Departure& departure);

  /// Waits up to that long.
  bool opens_within(Duration wait);
  /// Thread-safe. Empty unless the host is waiting for its turn.
  [[nodiscard]] std::string alarm() const;

 private:
  bool has_turn();
  void tell(const std::string& obstacle);

  const os::Descriptor& signals_;
  Duration patience_;
  const deploy::Installer& installer_;
  std::string host_name_;
  api::Departure& departure_;
  Instant give_up_at_ = kNever;
  Instant look_at_;
  mutable std::mutex mutex_;
  std::string obstacle_;
};

/// Returns whether every copy was handed over, given up or ended in time.
bool vacate(host::Host& host);
/// Several threads write to the data folder as they end, and a disk that hangs would hold each.
/// The process then ends with what `status` gives.
void limit_time_to_exit(const std::string& host_name, std::function<int()> status);
/// The hosts that its copies last knew as their primaries.
std::vector<std::string> heirs_of(host::Host& host, const plant::Plant& plant);
/// A sentence for each thing that the stop has left undone, given its last flush's error.
std::vector<std::string> troubles_of_stop(host::Host& host, const plant::Plant& plant,
                                          const std::string& host_name, std::error_code disk_error);

}  // namespace vplc::cli
