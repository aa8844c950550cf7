// `vplc pull` brings a folder's files up to the newest revision, and keeps what was edited in them.
#pragma once

#include <string>
#include <vector>

namespace vplc::deploy {

struct PullOptions {
  std::string plant_file;
  bool dry_run = false;
  /// Files that stay as they are, and count as having all the news.
  std::vector<std::string> kept;
};

/// Prints what it does. Throws std::runtime_error if any file is left for the user to settle.
void pull(const PullOptions& options);

}  // namespace vplc::deploy
