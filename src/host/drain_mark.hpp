// A host that was drained stays so through its restarts, as a patch may need several. An empty file
// in its data folder says so.
#pragma once

#include "os/synced_file.hpp"
#include "plant/plant.hpp"

namespace vplc::host {

inline std::filesystem::path drain_mark(const plant::Host& host) {
  return host.data_folder / "drained";
}

/// Throws std::system_error.
inline void set_drain_mark(const plant::Host& host, bool drained) {
  if (drained) {
    os::append_to_file(drain_mark(host), "");
  } else {
    std::filesystem::remove(drain_mark(host));
  }
  os::sync_folder(host.data_folder);
}

}  // namespace vplc::host
