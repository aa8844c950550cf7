#include "deploy/folder/pull.hpp"

#include "cli/command.hpp"

namespace vplc::cli {
namespace {

deploy::PullOptions options;

int run() {
  deploy::pull(options);
  return kDone;
}

const Registration kPull({
    "pull",
    "Bring the description and programs up to what was last deployed, and keep your own edits",
    {
        plant_argument(options.plant_file),
        {"--dry-run", &options.dry_run, "Only show what would change"},
        {"--keep", &options.kept,
         "Leave this file as it is, since you have settled it; may be repeated"},
    },
    run,
});

}  // namespace
}  // namespace vplc::cli
