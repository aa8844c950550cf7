#include "deploy/rollout/repeat.hpp"

#include "deploy/archive/in_force.hpp"
#include "deploy/folder/base.hpp"
#include "deploy/rollout/shipping.hpp"
#include "deploy/rollout/transaction.hpp"

namespace vplc::deploy {

Revision repeat_of(const Proposal& found) {
  const Revision& newest = found.newest;
  Revision next = found.runs_unrecorded() ? found.running : newest;
  if (!found.runs_unrecorded() && next.repeats == 0) next.repeats = newest.number;
  if (found.is_lowered &&
      number_in_force(*found.archive, found.archive->get(newest.number, Share{})) != newest.number)
    next.passed_over = newest.number;
  next.origin = origin_of(found.own.plant);
  next.stopped_by = found.running.stopped_by;
  if (next.rollback_goal != 0 && next.rollback_goal == newest.number) ++next.rollback_goal;
  return next;
}

std::uint64_t record_repeat(const Proposal& found, const Revision& next, const std::string& user) {
  Rollout& hosts = *found.rollout;
  hosts.require_shared_folder(found.newest.number, true);
  // Hosts load only the two newest revisions, so none may be left behind on the one before.
  const auto lags = [](const auto& each) { return !each.second.outdated.empty(); };
  if (std::ranges::any_of(hosts.holdings(), lags)) hosts.finish(found.newest.number);
  const Revision recorded = record_after(found.newest, next, *found.archive, user);
  if (found.newest.description.empty() && !found.own.is_rehearsal)
    note_first_base(found.own.plant, found.before, recorded);
  carry_code_over(found.before, *found.archive, recorded.number);
  return recorded.number;
}

void undo_lowering(const OwnDescription& own) {
  const Proposal found(own);
  Revision next = repeat_of(found);
  if (!leaves_old_fields_behind(next)) return;
  next.repeats = 0;
  record_repeat(found, next, kUserOfHosts);
}

}  // namespace vplc::deploy
