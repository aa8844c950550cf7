// The steps of `vplc deploy` that involve the hosts.
#pragma once

#include <set>
#include <thread>

#include "client/client.hpp"
#include "deploy/revision/revision.hpp"
#include "st/carry_plan.hpp"

namespace vplc::deploy {

struct OnlineChange;

/// What a host of `local` that answers was started from: empty if it goes by a revision's
/// description, and nothing if none answers. The `expected` text is not fetched.
std::optional<std::string> running_description(const plant::Plant& local,
                                               plant::Access access = plant::Access::operate,
                                               const std::string& expected = {});

class Rollout {
 public:
  /// Asks the hosts what they run. `plant` must outlive it.
  explicit Rollout(const plant::Plant& plant, plant::Access access = plant::Access::operate);
  /// For a changed description. Its hosts that answered `earlier` still count as up.
  Rollout(const plant::Plant& plant, const Rollout& earlier);

  /// Looks again, a few times, while some controller is between two primaries, or has an unaware
  /// host or unsaved writes.
  [[nodiscard]] const client::PlantStatus& settled_status();
  /// As of the last look.
  [[nodiscard]] const client::PlantStatus& status() const { return status_; }
  /// Renews the status. It waits long only for a host that has never been silent.
  void survey();
  /// Throws if a host runs another plant, unless it has yet to catch up with `newest`.
  void require_agreement(const Revision& newest) const;
  /// By host, what those that answer have said.
  [[nodiscard]] const std::map<std::uint32_t, Holdings>& holdings() const { return holdings_; }

  /// `newest`, with the programs that hosts started from files. Leaves out removed controllers.
  /// Throws if a host is past it, since a number must never stand for two revisions.
  [[nodiscard]] Revision running(const Revision& newest) const {
    return running(newest, newest.stopped_by);
  }
  [[nodiscard]] Revision running(const Revision& newest,
                                 const decltype(Revision::stopped_by)& stopped_by) const;
  /// Throws if a host that answers would not find a revision that is put in this machine's folder.
  /// One that has `newest` may have it from a copy, which is enough only if nothing `changes`.
  void require_shared_folder(std::uint64_t newest, bool changes);
  /// Throws if the controller has a force that cannot outlive this change of its program.
  void require_forces_kept(const std::string& controller, const OnlineChange& change) const;
  /// Those of these steps that the controller is in, with `is_given_up` set where consent would do.
  /// This only spares the plant a revision that cannot take effect yet: the scan of the change
  /// decides.
  [[nodiscard]] std::vector<st::RemovedStep> steps_in_the_way(
      const std::string& controller, std::span<const st::RemovedStep> steps) const;
  /// Has every host that is up compile the revision, and then changes each running controller that
  /// has another program. Returns how many that were. Throws, after trying all, if any failed.
  /// A host that is down or falls silent is left out, and catches up when it is back. But no
  /// program changes if a controller was lost with it.
  std::size_t finish(std::uint64_t revision);
  /// Every host has said that it has that revision, and no copy of an older program.
  [[nodiscard]] bool is_at(std::uint64_t revision) const;
  /// The controllers that may run a program from before that revision, as far as hosts answer.
  [[nodiscard]] std::set<std::uint32_t> behind(std::uint64_t revision) const;
  /// Gives every host that is up the revision's seats, and changes no program. A host takes the
  /// seats before it compiles, so one that cannot compile the revision is no obstacle.
  void announce(std::uint64_t revision);
  /// By name, the controllers that are not proven to go by the revision, each with the reason.
  /// Proof is a copy that runs it, or else that every host has it or does not run. The hosts in
  /// `added` can have had no other. This is as of the last `finish`, if any, and may take some
  /// seconds.
  [[nodiscard]] std::map<std::string, std::string> unproven(
      std::uint64_t revision, const std::vector<std::string>& added) const;
  /// If half of these hosts or more are silent, why one of them may still go by an older revision.
  [[nodiscard]] std::string doubt_of(const std::vector<std::string>& hosts,
                                     std::uint64_t revision) const;
  /// Some host that answers has a copy of it, or takes it to be running.
  [[nodiscard]] bool may_run(std::uint32_t controller) const {
    return !unseen(false).contains(controller);
  }
  /// The controllers for which that is false.
  [[nodiscard]] std::set<std::uint32_t> at_rest() const { return unseen(false); }
  [[nodiscard]] const plant::Plant& plant() const { return plant_; }
  /// Its primary has yet to change to the newest revision's.
  [[nodiscard]] bool runs_an_older_program(std::uint32_t controller) const;
  /// By name, the controllers that wait for consent to lose retained values, with those values.
  [[nodiscard]] std::map<std::string, std::vector<std::string>> unaccepted_losses() const;
  /// The names of the hosts that do not answer.
  [[nodiscard]] std::vector<std::string> absent() const;

 private:
  /// A seat that may hold a copy of a controller of which no running copy was seen.
  struct UnseenSeat {
    std::uint32_t controller = 0;
    std::uint32_t host = 0;
    /// Otherwise its host has reported a copy that is stuck.
    bool is_silent = false;
  };

  /// Until the result ends, the hosts leave the changing of controllers to this command.
  [[nodiscard]] std::jthread attend() const;
  void count_in_those_that_answer();
  /// It has a primary that has that revision.
  [[nodiscard]] bool has_run_since(std::uint32_t controller, std::uint64_t revision) const;
  [[nodiscard]] bool has_gone(std::uint32_t host) const;
  /// The controllers of which some host has said that its copy runs an older program.
  [[nodiscard]] std::set<std::uint32_t> outdated() const;
  /// Those whose primary has the newest program, although another copy may lag behind.
  [[nodiscard]] std::set<std::uint32_t> changed_already() const;
  /// Those of which no host has said that it has a copy, and that either run or do not.
  [[nodiscard]] std::set<std::uint32_t> unseen(bool running) const;
  /// Asks the host whether it has the revision, and no copy of an older program.
  [[nodiscard]] bool confirms(std::uint32_t host, std::uint64_t revision) const;
  void note_out_of_reach();
  [[nodiscard]] client::Reply prepare(std::uint32_t host, std::uint64_t revision,
                                      const client::PlantStatus& seen) const;
  /// Makes a call to a controller's primary, which may be on a host that healing has just added.
  [[nodiscard]] client::Reply call_primary(
      std::uint32_t controller,
      const std::function<client::Reply(const client::Client&)>& call) const;
  [[nodiscard]] client::Reply change_one(std::uint32_t controller, const client::PlantStatus& seen,
                                         std::uint64_t revision) const;

  // These three return a line for each failure.
  /// Renews the holdings of each host that has answered so far, and drops those that fall silent.
  std::string ask_hosts(std::optional<std::uint64_t> to_prepare = std::nullopt);
  /// The hosts that have fallen silent and taken a controller with them.
  [[nodiscard]] std::string losses() const;
  /// Returns the failures, and takes out those `controllers` that turn out not to run.
  std::string change(std::set<std::uint32_t>& controllers, std::uint64_t revision);

  const plant::Plant& plant_;
  const plant::Access access_;
  const client::Client client_;
  client::PlantStatus status_;
  /// By host, for those that answer.
  std::map<std::uint32_t, Holdings> holdings_;
  /// The hosts that answered at first, and later did not.
  std::set<std::uint32_t> silent_;
  /// The controllers that had one when the deploy began.
  std::set<std::string> had_primary_;
  std::vector<UnseenSeat> out_of_reach_;
};

}  // namespace vplc::deploy
