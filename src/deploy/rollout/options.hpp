#pragma once

#include <cstdint>
#include <string>
#include <vector>

namespace vplc::deploy {

/// The command line of `vplc deploy`.
struct Options {
  std::string plant_file;
  bool rollback = false;
  bool undo = false;
  bool dry_run = false;
  bool accept_loss = false;
  bool overwrite = false;
  bool stopped = false;
  bool rebalance = false;
  bool keep_seats = false;
  bool new_places = false;
  bool sign = false;
  std::vector<std::string> fields_off;
  /// With 0, all are kept.
  std::uint64_t keep_revisions = 0;
};

}  // namespace vplc::deploy
