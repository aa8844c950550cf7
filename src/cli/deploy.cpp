#include <malloc.h>

#include "cli/session.hpp"
#include "deploy/rollout/transaction.hpp"
#include "os/thread.hpp"

namespace vplc::cli {
namespace {

/// That of a host's API.
constexpr int kBackgroundNice = 10;
/// The exit status for a revision that is recorded, and not in effect.
constexpr int kOnlyRecorded = 3;
/// Threads whose heaps grow page by page mostly wait for each other in the kernel.
constexpr int kHeapStepBytes = 32 << 20;

deploy::Options options;

int run() {
  // On a plant's own machine, this and its compilers must give way to the lanes.
  os::set_up_thread({.name = "vplc", .nice = kBackgroundNice});
  mallopt(M_TOP_PAD, kHeapStepBytes);
  return deploy::run_deploy(options) == deploy::Result::done ? kDone : kOnlyRecorded;
}

const Registration kDeploy({
    "deploy",
    "Show how the description and programs differ from what runs, and change to them without a "
    "stop",
    {
        plant_argument(options.plant_file),
        {"--dry-run", &options.dry_run, "Only show what would change, line by line"},
        {"--accept-loss", &options.accept_loss,
         "Go ahead even if retained values are dropped or narrowed"},
        {"--overwrite", &options.overwrite,
         "Go ahead even if that undoes changes which were deployed from another folder"},
        {"--stopped", &options.stopped,
         "Every host is stopped, so allow what a running plant cannot take"},
        {"--off", &options.fields_off,
         "This field is switched off, so its devices may go to another; may be repeated"},
        {"--keep-seats", &options.keep_seats, "Move no running controller to a host that is added"},
        {"--rebalance", &options.rebalance,
         "Give each host its share, and each stopped controller its period's thread"},
        {"--rollback", &options.rollback,
         "Go back to the revision before the newest, not to the files"},
        {"--undo", &options.undo,
         "With --rollback: go back even if the newest is itself a rollback"},
        {"--keep-revisions", &options.keep_revisions,
         "Afterwards, delete all but this many of the newest revisions"},
        {"--new-places", &options.new_places,
         "Number the couplers of each rebuilt controller in the description's order"},
        {"--sign", &options.sign,
         "Sign the stored revisions, if the newest is the same as the files"},
    },
    run,
});

}  // namespace
}  // namespace vplc::cli
