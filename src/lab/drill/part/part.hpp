// One machine's part of a drill on several machines. It runs and records the hosts and fields that
// have this machine's addresses, and strikes them as the schedule says. `vplc verify` judges.
#pragma once

#include "lab/drill/drill.hpp"

namespace vplc::drill {

struct PartOptions {
  /// When measuring begins, in seconds since 1970.
  std::uint64_t at = 0;
  /// Random stalls, each with a kill of another host of the same controller.
  std::uint32_t overlaps = 0;
  /// The machine of the clients. Empty: the first field's.
  std::string desk;
  std::uint32_t probe_port = 1999;
  /// Where the hosts keep their state meanwhile. Empty: in the recording's folder.
  std::string data_folder;
};

/// Goes on with a part that its folder shows to have been cut short. False if it did not go as
/// asked. `stop` is from os::catch_stop_signals. Throws InputError.
bool run_part(const plant::Plant& described, const Options& options, const PartOptions& part,
              const os::Descriptor& stop);

}  // namespace vplc::drill
