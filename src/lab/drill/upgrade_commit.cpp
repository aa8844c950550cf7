#include "lab/drill/upgrade_commit.hpp"

#include <fmt/core.h>

#include "deploy/archive/archive.hpp"
#include "deploy/rollout/commit.hpp"
#include "lab/drill/supervisor.hpp"
#include "os/clock.hpp"

namespace vplc::drill {

UpgradeCommit::UpgradeCommit(const plant::Plant& plant,
                             const std::filesystem::path& revisions_folder, Instant start)
    : plant_(deploy::with_archive(plant, revisions_folder)), start_(start) {}

void UpgradeCommit::advance() try {
  if (finished_) return;
  if (!is_switched_.valid()) {
    is_switched_ = std::async(std::launch::async, [this] {
      return deploy::commit_upgrade(
                 {.text = plant::read_text(plant_.file), .plant = plant_, .is_rehearsal = true})
          .progress.is_switched();
    });
  }
  if (is_switched_.wait_for(Duration()) != std::future_status::ready) return;
  finished_ = true;
  if (!is_switched_.get()) throw std::runtime_error("some host or controller did not switch");
  say(os::now() - start_, fmt::format("Every controller is at level {}", name_of(kNewestLevel)));
} catch (const std::runtime_error& error) {
  complaint_ = fmt::format("the commit of the upgrade failed: {}", error.what());
}

}  // namespace vplc::drill
