// Hosts choose their revisions while the archive is emptied, put back and pruned.
#include "deploy/agent/choice.hpp"

#include <fmt/core.h>
#include <gtest/gtest.h>

#include "base/random.hpp"
#include "deploy/revision/ancestry.hpp"

namespace vplc::deploy {
namespace {

using Step = Choice::Step;
using Shelf = std::map<std::uint64_t, Revision>;

struct Host {
  Revision own;
  bool runs = false;
  /// As in the file of LeftRevisions.
  std::set<std::string> left;
  /// The deploys that it has gone on from. A description stands for each.
  std::set<std::string> replaced;

  [[nodiscard]] std::set<std::string> left_apart_from_own() const {
    std::set<std::string> others = left;
    for (const std::string& identity : ancestors_after(own)) others.erase(identity);
    return others;
  }
};

class History {
 public:
  explicit History(std::uint64_t seed) : random_(seed) { deploy(); }

  void step() {
    Host& host = hosts_[random_.below(hosts_.size())];
    switch (random_.below(12)) {
      case 0:
      case 1:
        return deploy();
      case 2:
        return hold();
      case 3:
        return backups_.push_back(archive_);
      case 4:
        archive_ = backups_[random_.below(backups_.size())];
        return;
      case 5:
        if (archive_.size() > 2) archive_.erase(archive_.begin());
        return;
      case 6:
        host.runs = false;
        return;
      default:
        return look(host);
    }
  }

  /// What the manual says to do once the revisions are lost.
  void expect_a_stopped_deploy_to_reach_all() {
    for (Host& host : hosts_) host.runs = false;
    deploy();
    for (Host& host : hosts_) {
      look(host);
      EXPECT_EQ(identity_of(host.own), identity_of(newest()));
    }
  }

  std::map<Step, int> steps;

 private:
  [[nodiscard]] Revision newest() const {
    return archive_.empty() ? Revision() : archive_.rbegin()->second;
  }

  void record(Revision revision) {
    revision.number = newest().number + 1;
    revision.ancestors = ancestors_after(newest());
    revision.id = revision.time = fmt::format("{:06}", ++clock_);
    archive_[revision.number] = revision;
  }

  /// It is refused while a host that answers has a revision which the archive lacks.
  void deploy() {
    const std::vector<std::string> line = ancestors_after(newest());
    for (const Host& host : hosts_) {
      if (host.runs && std::ranges::count(line, identity_of(host.own)) == 0) return;
    }
    record({.description = fmt::format("deploy {}", clock_)});
  }

  /// As `vplc stop` does while hosts are down.
  void hold() {
    Revision revision = newest();
    if (revision.number == 0) return;
    if (revision.repeats == 0) revision.repeats = revision.number;
    record(revision);
  }

  void look(Host& host) {
    if (archive_.empty()) return;
    const Revision last = newest();
    const std::vector<std::string> line = ancestors_after(host.own);
    const auto has_left_it = [&](const Host& peer) {
      const std::set<std::string> left = peer.left_apart_from_own();
      return peer.runs && std::ranges::find_first_of(line, left) != line.end();
    };
    const auto namesake = archive_.find(host.own.number);
    const Step step =
        host.own.number == 0
            ? Step::keep
            : choose({.own = host.own,
                      .newest = last,
                      .namesake = namesake != archive_.end() ? &namesake->second : nullptr,
                      .left = host.left_apart_from_own(),
                      .runs = host.runs,
                      .is_replaced = std::ranges::any_of(hosts_, has_left_it)})
                  .step;
    ++steps[step];
    host.runs = true;
    if (step == Step::leave) host.left.insert(line.begin(), line.end());
    if (step != Step::leave && (step != Step::keep || last.number <= host.own.number)) return;
    if (last.description != host.own.description) host.replaced.insert(host.own.description);
    EXPECT_FALSE(host.replaced.contains(last.description)) << "back to " << last.description;
    host.own = last;
  }

  Random random_;
  Shelf archive_;
  /// The first is empty.
  std::vector<Shelf> backups_{{}};
  std::array<Host, 3> hosts_;
  int clock_ = 0;
};

TEST(Choice, NoHostGoesBackToADeployThatItHasReplacedAndANewOneReachesAll) {
  std::map<Step, int> steps;
  for (std::uint64_t seed = 1; seed <= 3000 && !HasFailure(); ++seed) {
    SCOPED_TRACE(seed);
    History history(seed);
    for (int count = 0; count < 80; ++count) history.step();
    history.expect_a_stopped_deploy_to_reach_all();
    for (const auto& [step, count] : history.steps) steps[step] += count;
  }
  for (const Step step : {Step::keep, Step::refuse, Step::await_peers, Step::leave})
    EXPECT_GT(steps[step], 100);
}

}  // namespace
}  // namespace vplc::deploy
