#include "deploy/rollout/transaction.hpp"

#include <fmt/format.h>

#include <random>

#include "base/utc.hpp"
#include "deploy/agent/started_since.hpp"
#include "deploy/archive/etcd_gateway.hpp"
#include "deploy/archive/watch.hpp"
#include "deploy/folder/news.hpp"
#include "deploy/heal/inquiry.hpp"
#include "deploy/plan/device_moves.hpp"
#include "deploy/plan/dropped_values.hpp"
#include "deploy/plan/lost_seats.hpp"
#include "deploy/plan/new_settings.hpp"
#include "deploy/revision/ancestry.hpp"
#include "deploy/revision/last_change.hpp"
#include "deploy/rollout/field_call.hpp"
#include "deploy/rollout/fresh_faults.hpp"
#include "deploy/rollout/given_up.hpp"
#include "deploy/rollout/review.hpp"
#include "deploy/rollout/seat_changes.hpp"
#include "deploy/rollout/shipping.hpp"
#include "deploy/rollout/stopped_seats.hpp"
#include "deploy/rollout/summary.hpp"
#include "deploy/rollout/unfinished.hpp"
#include "os/clock.hpp"

namespace vplc::deploy {
namespace {

/// For a second standby to leave its closed seat.
constexpr Duration kTimeToVacate = std::chrono::seconds(10);
constexpr Duration kLookEvery = std::chrono::milliseconds(100);

std::runtime_error overtaken_by(std::uint64_t number) {
  return std::runtime_error(fmt::format(
      "another deploy has recorded revision {} meanwhile, so this one changed nothing", number));
}

void require_signatures(Archive& archive) {
  try {
    archive.require_signatures();
  } catch (const std::runtime_error& error) {
    fmt::print(stderr, "warning: hosts still take revisions that are not signed: {}\n",
               error.what());
  }
}

/// The newest is taken as it was compared with the files. Older ones cannot be checked.
void sign_all(Archive& archive, const Revision& newest, bool differs, bool dry_run) {
  if (differs)
    throw std::runtime_error("nothing was signed, since the files differ from the newest revision");
  for (std::uint64_t number = archive.oldest(); number > 0 && number <= newest.number; ++number) {
    if (!archive.has(number)) continue;
    const Revision revision = number == newest.number ? newest : archive.get(number);
    if (!dry_run) archive.sign(revision);
    fmt::print("{} revision {}, by {} at {}\n", dry_run ? "Would sign" : "Signed", number,
               revision.user, revision.time);
  }
}

void require_nothing_undone(const Proposal& proposal) try {
  require_nothing_undone(proposal.past(), proposal.wanted, proposal.options.overwrite);
} catch (const std::runtime_error&) {
  // The refusal advises a pull, which reads the archive.
  if (proposal.recovery && !proposal.options.dry_run)
    proposal.recovery->put_back(*proposal.archive);
  throw;
}

/// Carries out a proposal that has passed its review.
class Transaction {
 public:
  Transaction(Proposal& proposal, bool changes)
      : proposal_(proposal),
        options_(proposal.options),
        local_(proposal.own.plant),
        archive_(*proposal.archive),
        rollout_(*proposal.rollout),
        changes_(changes),
        shipment_(archive_),
        fields_(proposal.before, options_.fields_off),
        outcome_{.revision = proposal.newest.number} {}

  Result run() try {
    rollout_.require_shared_folder(outcome_.revision, changes_);
    if (proposal_.recovery) proposal_.recovery->put_back(archive_);
    proposal_.running.origin = proposal_.wanted.origin = origin_of(local_);
    ship_code();
    const client::PlantStatus earlier = rollout_.settled_status();
    const std::set<std::string> unchanged = names_unchanged();
    settle_base();
    changed_at_ = os::now();
    prepare_keys();
    if (changes_) {
      make_change();
    } else {
      move_base();
      gather_proof(rollout_);
    }
    keep_deployed(proposal_.own);
    // For the commands that follow, if etcd goes down.
    if (!local_.etcd.empty()) std::ignore = newest_known(local_, Share{});
    summarize(proposal_, outcome_);
    // Even if this changed none: hosts may have done so while it waited for a silent one.
    if (!options_.stopped)
      require_no_fresh_faults(proposal_.before, earlier, proposal_.after, unchanged, changed_at_);
    if (options_.keep_revisions > 0)
      delete_old_revisions(std::max(options_.keep_revisions, needed_for_rollback()));
    require_all_moved(outcome_.unmoved);
    await_first_standbys(proposal_);
    return outcome_.unproven.empty() ? Result::done : Result::only_recorded;
  } catch (const ArchiveDown& error) {
    // A full etcd still deletes, and nothing else can make room.
    if (options_.keep_revisions > 0 &&
        std::string_view(error.what()).find(kEtcdIsFull) != std::string_view::npos)
      delete_old_revisions(options_.keep_revisions);
    throw;
  }

  /// Whether it has recorded nothing, while others have, and none of those was a deploy. A stop,
  /// the commit of an upgrade and the hosts themselves record revisions that change no program.
  [[nodiscard]] bool is_only_behind() const try {
    const std::uint64_t newest = archive_.newest();
    if (last_recorded_.number > 0 || proposal_.recovery || newest <= proposal_.newest.number)
      return false;
    for (std::uint64_t number = proposal_.newest.number + 1; number <= newest; ++number) {
      const Revision other = archive_.get(number, Share{});
      if (other.repeats == 0 && other.user != kUserOfHosts) return false;
    }
    return true;
  } catch (const std::runtime_error&) {
    return false;
  }

 private:
  void delete_old_revisions(std::uint64_t kept) {
    fmt::print("Old revisions deleted: {}\n", archive_.keep_only(kept));
  }

  /// How many of the newest revisions. A rollback passes over those that change nothing, such as
  /// holds.
  [[nodiscard]] std::uint64_t needed_for_rollback() const try {
    std::uint64_t first = newest().number;
    const Revision last = last_change(newest(), [&](std::uint64_t number) {
      first = std::min(first, number);
      return archive_.get(number);
    });
    return last.number > 1 ? newest().number - first + 1 : 0;
  } catch (const ArchiveDown&) {
    throw;
  } catch (const std::runtime_error&) {
    return 0;  // It could not be made as it is.
  }

  /// This is done with no changes too, for a host that could not get its code the last time.
  void ship_code() {
    Shipment::Programs before;
    Shipment::Programs after;
    for (const auto& [name, pair] : proposal_.programs) {
      before[name] = pair[0];
      after[name] = pair[1];
    }
    shipment_.add(proposal_.before, proposal_.running, std::move(before));
    base_lacks_code_ = outcome_.revision > 0 && shipment_.needs_a_revision();
    shipment_.add(proposal_.after, proposal_.wanted, std::move(after));
    if (const std::string& failure = shipment_.failure(); !failure.empty()) {
      fmt::print(stderr, "warning: hosts need gcc for code that was not stored: {}\n", failure);
    }
  }

  [[nodiscard]] std::set<std::string> names_unchanged() const {
    std::set<std::string> names;
    for (const auto& [name, sources] : proposal_.running.controllers) {
      const auto next = proposal_.wanted.controllers.find(name);
      if (next != proposal_.wanted.controllers.end() && next->second == sources) names.insert(name);
    }
    for (const std::uint32_t index : rollout_.behind(outcome_.revision))
      names.erase(proposal_.before.controllers[index].name);
    return names;
  }

  /// Records and finishes the revision that this deploy builds on.
  void settle_base() {
    Revision& running = proposal_.running;
    if (changes_) running.rollback_goal = proposal_.rollback_goal;
    // What runs now must be a revision, to go back to and for hosts that restart meanwhile.
    const bool needs_revision = proposal_.runs_unrecorded() || proposal_.is_lowered ||
                                proposal_.newest.passed_over != 0 ||
                                (!options_.rollback && base_lacks_code_);
    if (needs_revision && !running.controllers.empty()) {
      record(running);
      if (proposal_.newest.description.empty())
        note_first_base(local_, proposal_.before, last_recorded_);
    }
    // Hosts load only the two newest revisions, so none may be left behind on the one before.
    if (rollout_.is_at(outcome_.revision) && changes_) return;
    if (outcome_.revision > 0 && !(options_.rollback && changes_) && !awaits_only_consent())
      finish_base();
  }

  /// A change that lacks consent cannot be finished without the next revision.
  [[nodiscard]] bool awaits_only_consent() const {
    const auto waiting = rollout_.unaccepted_losses();
    return options_.accept_loss && !waiting.empty() &&
           std::ranges::none_of(proposal_.before.all_controllers(), [&](std::uint32_t index) {
             return rollout_.runs_an_older_program(index) &&
                    !waiting.contains(proposal_.before.controllers[index].name);
           });
  }

  /// Only a failure of the revision that was asked for may advise a rollback.
  std::size_t finish_own(Rollout& rollout) const try {
    return rollout.finish(outcome_.revision);
  } catch (const Unfinished& error) {
    throw error.as_own();
  }

  void finish_base() try {
    outcome_.changed = changes_ ? rollout_.finish(outcome_.revision) : finish_own(rollout_);
  } catch (const std::runtime_error&) {
    // Once another deploy has replaced it, the usual advice to roll back would undo that one.
    if (const std::uint64_t newest = archive_.newest(); newest > outcome_.revision)
      throw overtaken_by(newest);
    if (options_.accept_loss) rollout_.announce(outcome_.revision);
    // With no changes, no revision follows that could give the consent.
    if (!changes_ || !awaits_only_consent()) throw;
  }

  void prepare_keys() {
    if (plant::has_host_key(proposal_.after)) plant::create_keys(proposal_.after);
    require_signatures(archive_);
  }

  [[nodiscard]] const Revision& newest() const {
    return last_recorded_.number > 0 ? last_recorded_ : proposal_.newest;
  }

  void record(Revision revision) {
    // With no host to ask, it cannot know whether the seats are still those of the revision.
    const Revision& last = last_recorded_.number > 0 ? last_recorded_ : proposal_.running;
    note_new_seats(last.placements, rollout_.holdings().empty() ? 0 : newest().number + 1,
                   revision.placements);
    revision.passed_over = 0;
    last_recorded_ = record_after(newest(), std::move(revision), archive_);
    outcome_.revision = last_recorded_.number;
  }

  /// A rollback must not fail for the sake of the folder, nor any deploy that is recorded.
  static void or_warn(const std::function<void()>& note) try {
    note();
  } catch (const std::runtime_error& error) {
    fmt::print(stderr, "warning: the next deploy may take this one for another's: {}\n",
               error.what());
  }

  [[nodiscard]] std::optional<Base> base_after(const Revision& revision) {
    if (!files_) files_ = snapshot_of(proposal_.after, revision).files;
    Snapshot wanted = snapshot_without_files(revision);
    wanted.files = *files_;
    if (!options_.rollback) return Base{std::move(wanted)};
    return base_after_rollback(proposal_.past(), snapshot_of(proposal_.before, proposal_.running),
                               std::move(wanted));
  }

  void move_base() {
    if (!newest().description.empty()) or_warn([&] { note_base(local_, base_after(newest())); });
  }

  /// The files count as deployed from here on, even if the rollout fails.
  void record_wanted() {
    or_warn([&] {
      if (const auto base = base_after(proposal_.wanted)) note_attempt(local_, *base);
    });
    record(proposal_.wanted);
    move_base();
  }

  void make_change() {
    // Compiling has taken a while, in which somebody may have started or forced a controller.
    rollout_.survey();
    const client::PlantStatus status = rollout_.settled_status();
    require_safety(proposal_, proposal_.balanced(), status, true);
    require_forces_kept(proposal_);
    proposal_.wanted.given_up = give_up_devices(proposal_);
    release_devices();
    if (!proposal_.change.changes_seats_live) vacate_seats();
    carry_out(proposal_.rebalancing.moves, proposal_.wanted.placements, proposal_.after);
    require_no_news(proposal_.before, proposal_.amendments, proposal_.wanted.placements);
    if (proposal_.change.changes_seats_live && !options_.stopped) {
      outcome_.unmoved = change_seats(proposal_, status, [&](Revision step) -> const Revision& {
        record(std::move(step));
        return last_recorded_;
      });
    }
    annotate_wanted(status);
    record_wanted();
    try {
      put_into_effect(status);
    } catch (const Recorded&) {
      throw;
    } catch (const std::runtime_error& error) {
      throw Unfinished(outcome_.revision, fmt::format("\n  {}", error.what())).as_own();
    }
  }

  /// `status` is from before the record.
  void put_into_effect(const client::PlantStatus& status) {
    if (!proposal_.places.empty() || proposal_.recovery) forget_places(local_);
    std::error_code read_only;
    if (proposal_.recovery) std::filesystem::remove(backup_copy_beside(local_.file), read_only);
    shipment_.discard_the_rest();
    roll_out();
    count_changed(status);
    await_fields();
    warn_of_unconfirmed_settings();
    changed_at_ = os::now();
    plant::remove_other_keys(proposal_.after,
                             [&] { return archive_.newest() == outcome_.revision; });
  }

  /// A device goes to a field only once its last one has let go of it. If the running plant still
  /// uses it there, a revision of its own asks for that. A field that is off gets one too, since
  /// it may be about to start.
  void release_devices() {
    Revision& running = proposal_.running;
    const DevicesByField earlier = proposal_.newest.released;
    DevicesByField& released = proposal_.wanted.released;
    released =
        released_between(proposal_.before, proposal_.after, fields_.unconfirmed(newest(), earlier));
    const DevicesByField passing = used_anywhere(released, proposal_.after);
    fields_.require(newest(), passing);
    running.released = earlier;
    for (auto& [field, names] : used_there(passing, proposal_.before))
      running.released[field].merge(names);
    if (running.released != earlier) {
      record(running);
      try {
        if (!options_.stopped) give_to_hosts();
        fields_.require(last_recorded_, passing);
      } catch (const std::runtime_error&) {
        running.released = earlier;
        record(running);
        throw;
      }
    }
    for (const auto& [field, names] : passing) {
      for (const std::string& name : names) released[field].erase(name);
    }
    // A field that is off stays listed, since it may start before the hosts have this revision.
    std::erase_if(released, [](const auto& each) { return each.second.empty(); });
  }

  /// A `stay_safe` coupler that is rebuilt would be locked by a start that comes before it is back.
  void await_fields() const {
    std::set<std::string> fields;
    for (const std::string& name : proposal_.change.rebuilt) {
      const plant::Plant& after = proposal_.after;
      const plant::Controller& controller = after.controllers[after.controller_index(name)];
      if (!controller.io.is_direct() &&
          std::ranges::any_of(controller.io.couplers, &CouplerMap::stay_safe))
        fields.insert(after.fields[controller.field].name);
    }
    if (!options_.stopped && !fields.empty()) std::ignore = fields_.await(last_recorded_, fields);
  }

  /// A field gets a coupler's `watchdog` and `poll` from the revision, and not from the hosts.
  void warn_of_unconfirmed_settings() const {
    const plant::Plant& before = proposal_.before;
    std::set<std::string> fields;
    for (const plant::Controller& next : proposal_.after.controllers) {
      if (next.io.settings && !next.io.segments.empty() &&
          changes_a_coupler(before.controllers[before.controller_index(next.name)].io, next.io))
        fields.insert(proposal_.after.fields[next.field].name);
    }
    if (options_.stopped || fields.empty()) return;
    for (const std::string& field : fields_.await(last_recorded_, fields)) {
      fmt::print(stderr,
                 "warning: the field '{}' has not confirmed this revision, so its couplers may "
                 "keep their old `watchdog`. If they are another maker's, set it there\n",
                 field);
    }
  }

  /// This is for a revision that only prepares the change.
  void give_to_hosts() {
    if (options_.rollback) {
      // It must not first finish the programs that it is to undo.
      rollout_.announce(outcome_.revision);
    } else {
      rollout_.finish(outcome_.revision);
    }
  }

  /// At Level::k0_7, a seat may get another host only once no primary would give it a copy, so a
  /// revision of its own closes those seats first. A failure then cancels moves, or the whole
  /// deploy if it removes a host.
  void vacate_seats() {
    const Reshaping& change = proposal_.change;
    std::map<std::string, Placement> placements = proposal_.running.placements;
    if (options_.stopped || !close_seats(change, proposal_.rebalancing.moves, placements)) return;
    Revision closing = proposal_.running;
    closing.placements = std::move(placements);
    record(closing);
    try {
      const client::PlantStatus status = await_vacancy();
      confirm(proposal_.rebalancing, proposal_.before, status);
      require_safety(proposal_, proposal_.after, status, true);
    } catch (const std::runtime_error& error) {
      proposal_.rebalancing = {.held_back = true};
      if (change.removed_hosts.empty() && change.removed.empty() && change.rebuilt.empty()) return;
      close_seats({}, {}, closing.placements);
      closing.released = proposal_.newest.released;
      record(closing);
      throw std::runtime_error(fmt::format(
          "seats could not be vacated, so the plant stays as it was: {}", error.what()));
    }
  }

  /// Gives the hosts the revision that closes seats, and returns the status once those are empty.
  client::PlantStatus await_vacancy() {
    const plant::Plant& before = proposal_.before;
    give_to_hosts();
    client::PlantStatus status = Rollout(before).settled_status();
    const Instant give_up = os::now() + kTimeToVacate;
    while (is_vacating(proposal_.rebalancing, before, status) && os::now() < give_up) {
      std::this_thread::sleep_for(kLookEvery);
      status = Rollout(before).settled_status();
    }
    // A host that was left out may be back without this revision, so it still counts as down.
    for (const std::string& host : rollout_.absent()) {
      if (std::ranges::count(proposal_.change.removed_hosts, host) > 0) continue;
      status.hosts[before.host_index(host)].reset();
    }
    return status;
  }

  /// Adds to the wanted revision what depends on its number, or on the revisions before it.
  void annotate_wanted(const client::PlantStatus& status) {
    Revision& wanted = proposal_.wanted;
    const std::uint64_t number = outcome_.revision + 1;
    if (options_.rollback) wanted.rollback_goal = number;
    wanted.number = number;
    mark_changes({proposal_.change, proposal_.before, proposal_.after, status, options_.stopped},
                 proposal_.running, wanted);
    std::optional<Revision> goal;
    if (options_.rollback) goal = archive_.get(proposal_.rollback_goal);
    note_dropped_values(proposal_.before, status, proposal_.programs, goal, wanted);
  }

  void roll_out() {
    Rollout next(proposal_.after, rollout_);
    finish(next);
    // A host that was not stopped after all has its old address and seats.
    gather_proof(options_.stopped ? rollout_ : next);
  }

  void gather_proof(const Rollout& rollout) {
    outcome_.absent = rollout.absent();
    outcome_.unproven = rollout.unproven(outcome_.revision, proposal_.change.added_hosts);
    for (const std::string& name : proposal_.change.relocated) {
      for (const std::string& host : outcome_.absent) {
        if (newest().moves.at(name).left.contains(host))
          outcome_.unproven.try_emplace(name, host + " does not answer, and may still have a copy");
      }
    }
    changes_ ? doubt_removals() : doubt_last_removals();
    if (local_.etcd.empty() || newest().description.empty()) return;
    outcome_.unproven.merge(deliver_to_stopped(proposal_, rollout, newest(), outcome_.unproven));
  }

  /// The new plant has no seats for these, so the old one's count, also on hosts that leave.
  void doubt_removals() {
    const Reshaping& change = proposal_.change;
    if (options_.stopped || change.removed.empty()) return;
    for (const auto& doubt : rollout_.unproven(outcome_.revision, {})) {
      if (std::ranges::count(change.removed, doubt.first) > 0) outcome_.unproven.insert(doubt);
    }
  }

  /// For the repeat of a deploy that has removed a controller, which may have been started since.
  void doubt_last_removals() try {
    const Revision& last = proposal_.newest;
    if (outcome_.absent.empty() || last.left_in_epoch.empty() || archive_.oldest() >= last.number)
      return;
    const Revision earlier = archive_.get(last.number - 1);
    for (const auto& [name, sources] : earlier.controllers) {
      if (proposal_.after.has_controller(plant::controller_id(name)) ||
          !last.placements.contains(name))
        continue;
      const std::string doubt = rollout_.doubt_of(last.placements.at(name).seats, last.number);
      if (!doubt.empty()) outcome_.unproven.emplace(name, doubt);
    }
  } catch (const ArchiveDown&) {
    throw;
  } catch (const std::exception& error) {
    // An older revision may be damaged or not signed, and must not keep this one from being
    // finished.
    fmt::print(stderr, "warning: removals of controllers are not confirmed: {}\n", error.what());
  }

  /// The usual advice to roll back would undo the other deploy.
  void require_not_replaced() const try {
    if (const std::uint64_t newest = archive_.newest(); newest > outcome_.revision) {
      throw Recorded(
          fmt::format("revision {} is recorded, but another command has replaced it by revision "
                      "{}. See `vplc revisions`",
                      outcome_.revision, newest));
    }
  } catch (const ArchiveDown&) {
    // The first failure is the one to report.
  }

  /// Hosts may have changed some by themselves, while this waited for a silent one.
  void count_changed(const client::PlantStatus& earlier) {
    const auto is_changed = [&](std::uint32_t index) {
      const std::string& name = proposal_.before.controllers[index].name;
      const auto& from = proposal_.running.controllers;
      const auto& to = proposal_.wanted.controllers;
      return earlier.controllers[index].primary && from.contains(name) && to.contains(name) &&
             from.at(name) != to.at(name) && !outcome_.unproven.contains(name) &&
             !rollout_.runs_an_older_program(index) &&
             std::ranges::count(proposal_.change.rebuilt, name) == 0;
    };
    outcome_.changed = std::max<std::size_t>(
        outcome_.changed, std::ranges::count_if(proposal_.before.all_controllers(), is_changed));
  }

  void finish(Rollout& next) try {
    outcome_.changed = finish_own(next);
  } catch (const std::runtime_error& error) {
    require_not_replaced();
    if (dynamic_cast<const Recorded*>(&error) == nullptr) throw;
    // A host cannot say why a change has timed out.
    const auto gains = [&](const plant::Controller& each) {
      const auto programs = proposal_.programs.find(each.name);
      return proposal_.change.new_couplers.contains(each.name) ||
             (programs != proposal_.programs.end() &&
              programs->second[1]->inputs().size > programs->second[0]->inputs().size);
    };
    const auto leaves_a_drive = [](const auto& each) {
      return !st::plan_online_change(*each.second[0], *each.second[1]).left_drives().empty();
    };
    if (std::ranges::any_of(proposal_.programs, leaves_a_drive)) {
      throw Recorded(fmt::format(
          "{}\nA controller keeps its old program until the drive of each axis that moves or goes "
          "has ended its quick stop",
          error.what()));
    }
    if (std::ranges::none_of(proposal_.before.controllers, gains)) throw;
    throw Recorded(fmt::format(
        "{}\nA controller keeps its old program until each new coupler answers that "
        "has inputs, and neither `status_at` nor `substitute`, and each of which it is to read "
        "further inputs. See the log of its field",
        error.what()));
  }

  Proposal& proposal_;
  const Options& options_;
  const plant::Plant& local_;
  Archive& archive_;
  Rollout& rollout_;
  const bool changes_;
  Shipment shipment_;
  bool base_lacks_code_ = false;
  const FieldCall fields_;
  Outcome outcome_;
  Revision last_recorded_;
  /// Those of the wanted revision, which are the same once it is recorded.
  std::optional<decltype(Snapshot::files)> files_;
  Instant changed_at_;
};

}  // namespace

Revision record_after(const Revision& newest, Revision revision, Archive& archive,
                      const std::string& user) {
  revision.number = newest.number + 1;
  name_holds(newest, revision);
  if (newest.number > 0) revision.level = std::max(revision.level, newest.level);
  revision.rebuilt_in = newest.rebuilt_in;
  revision.id = fmt::format("{:08x}", std::random_device()());
  revision.ancestors = ancestors_after(newest);
  revision.user = user.empty() ? client::login_name() : user;
  revision.time = format_utc_seconds(os::calendar_now());
  try {
    if (!archive.put(revision)) throw overtaken_by(revision.number);
  } catch (const ArchiveDown& error) {
    // The request may be on its way still, or only its answer was lost.
    throw ArchiveDown(
        fmt::format("{}. Revision {} may be recorded all the same, and then takes effect. Repeat "
                    "this once etcd serves",
                    error.what(), revision.number));
  }
  return revision;
}

Result run_deploy(const Options& options) {
  // The command ends here, and taking a large plant apart would be a sixth of its time.
  static Proposal* volatile kept = nullptr;
  static Transaction* volatile kept_transaction = nullptr;
  for (;;) {
    kept = new Proposal(options);
    Proposal& proposal = *kept;
    const std::unique_ptr<PendingDeploy> pending = std::move(proposal.pending);
    if (!options.rollback && !options.sign) require_nothing_undone(proposal);
    const bool changes = review(proposal);
    if (options.sign) sign_all(*proposal.archive, proposal.newest, changes, options.dry_run);
    if (options.dry_run) {
      say_if_held_back(proposal.rebalancing);
      return Result::done;
    }
    kept_transaction = new Transaction(proposal, changes);
    try {
      return kept_transaction->run();
    } catch (const std::runtime_error&) {
      if (!kept_transaction->is_only_behind()) throw;
    }
    fmt::print("A revision that changes no program was recorded meanwhile, so this begins anew.\n");
    delete kept_transaction;
    delete kept;
  }
}

}  // namespace vplc::deploy
