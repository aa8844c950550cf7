#include "deploy/rollout/pending_deploy.hpp"

#include <fmt/core.h>

#include <fstream>

#include "base/file.hpp"
#include "deploy/folder/base.hpp"

namespace vplc::deploy {
namespace {

namespace fs = std::filesystem;

fs::path note_of(const plant::Plant& local) {
  return in_cache(local, "pending");
}

}  // namespace

PendingDeploy::PendingDeploy(const plant::Plant& local, std::uint64_t newest)
    : note_(note_of(local)) {
  try {
    fs::create_directories(local.cache_folder);
    replace_file(note_, std::to_string(newest));
  } catch (const std::system_error&) {
    // The cache may be read-only.
  }
}

PendingDeploy::~PendingDeploy() {
  std::error_code read_only;
  fs::remove(note_, read_only);
}

void require_no_pending_deploy(const plant::Plant& local, std::uint64_t last_change,
                               bool is_dry_run) {
  std::uint64_t built_on = 0;
  if (!(std::ifstream(note_of(local)) >> built_on) || built_on < last_change) return;
  // A note that cannot be deleted must not refuse every rollback.
  std::error_code read_only;
  if (!is_dry_run && !fs::remove(note_of(local), read_only)) return;
  throw std::runtime_error(fmt::format(
      "nothing was changed. The last deploy from this folder was interrupted before it recorded "
      "its change, so there is nothing of it to roll back. To undo revision {}, which came before "
      "it, run this again",
      last_change));
}

}  // namespace vplc::deploy
