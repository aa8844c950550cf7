// A plant keeps one line of revisions, whatever becomes of the archive.
#include "deploy/rollout/recovery.hpp"

#include <fmt/core.h>
#include <gmock/gmock.h>

#include "base/file.hpp"
#include "base/random.hpp"
#include "deploy/agent/replacement.hpp"
#include "deploy/archive/in_force.hpp"
#include "deploy/archive/watch.hpp"
#include "deploy/revision/ancestry.hpp"
#include "deploy/revision/layout.hpp"
#include "st/runtime/temporary_folder.hpp"

namespace vplc::deploy {
namespace {

namespace fs = std::filesystem;
using testing::HasSubstr;
using testing::Optional;

constexpr std::string_view kDescription = R"(name = "mill"
etcd = ["http://127.0.0.1:1"]
[[host]]
name = "a"
address = "127.0.0.1:4101"
[[host]]
name = "b"
address = "127.0.0.1:4110"
[[host]]
name = "c"
address = "127.0.0.1:4120"
[[controller]]
name = "press"
program = "p.st"
period = "50ms"
)";

Revision after(const Revision& last, Revision next, int clock) {
  next.number = last.number + 1;
  next.ancestors = ancestors_after(last);
  next.id = next.time = fmt::format("{:06}", clock);
  return next;
}

/// All that a deploy which built on it would pass on.
std::string content_of(Revision revision) {
  revision.number = revision.repeats = 0;
  revision.id = revision.time = "";
  revision.ancestors.clear();
  return encode(revision);
}

/// One machine, and the revisions that its plant has had.
class Machine {
 public:
  explicit Machine(std::uint64_t seed)
      : local(
            plant::load_text(folder_.path() / "plant.toml", kDescription, plant::every_controller)),
        random(seed) {
    Revision first{.rules = Level::k0_8, .level = Level::k0_8};
    first.description = kDescription;
    first.placements["press"] = placement_of(local, local.controllers.front());
    line.push_back(after({}, first, ++clock));
  }

  /// A deploy, which leaves one of the marks that later starts go by.
  void go_on() {
    Revision next = line.back();
    const std::uint64_t number = next.number + 1;
    const std::string name = random.below(2) == 0 ? "press" : "removed";
    Placement& placement =
        next.placements.try_emplace(name, next.placements["press"]).first->second;
    switch (random.below(8)) {
      case 0:
        next.moves[name] = {.move = number, .moved_in = number, .kept = {{"a", 0}}};
        break;
      case 1:
        placement.founding = 0x103;
        placement.seated_in = number;
        break;
      case 2:
        next.stopped_by[name] = number;
        next.holds[name] = UINT64_MAX - number;
        break;
      case 3:
        next.reseated_in[name] = next.left_in_epoch[name] = number;
        break;
      case 4:
        next.moves[name].restarts_since = number;
        break;
      case 5:
        next.remains[number] = {.hosts = {"b"}};
        break;
      case 6:
        next.level = kNewestLevel;
        break;
      default:
        next.rules = next.level;
    }
    line.push_back(after(line.back(), next, ++clock));
  }

  void keep_on(std::size_t host, const Revision& revision) const {
    keep_in(local.hosts[host].data_folder / "revisions" / fmt::format("{}.json", revision.number),
            revision);
  }

  static void keep_in(const fs::path& file, const Revision& revision) {
    create_directories(file.parent_path());
    write_file(file, encode(revision));
  }

 private:
  st::TemporaryFolder folder_;

 public:
  plant::Plant local;
  Random random;
  std::vector<Revision> line;
  int clock = 0;
};

TEST(Recovery, ItBuildsOnWhatADeployWithNoLossWouldHave) {
  for (std::uint64_t seed = 1; seed <= 300 && !HasFailure(); ++seed) {
    SCOPED_TRACE(seed);
    Machine machine(seed);
    Random& random = machine.random;
    for (std::uint64_t count = 1 + random.below(12); count > 0; --count) machine.go_on();
    const Revision& newest = machine.line.back();
    const auto any_older = [&] { return machine.line[random.below(machine.line.size() - 1)]; };
    const std::size_t foremost = random.below(3);
    for (std::size_t host = 0; host < 3; ++host)
      machine.keep_on(host, host == foremost ? newest : any_older());
    EXPECT_FALSE(find_recovery(machine.local, newest));

    // The archive is emptied or put back, and `vplc stop` may then record holds in it.
    Revision archived = random.below(2) == 0 ? Revision() : any_older();
    Revision expected = newest;
    for (std::uint64_t stops = archived.number > 0 ? random.below(4) : 0; stops > 0; --stops) {
      Revision hold = archived;
      if (hold.repeats == 0) hold.repeats = archived.number;
      hold.stopped_by["press"] = archived.number + 1;
      expected.holds["press"] = hold.holds["press"] = UINT32_MAX + stops;
      archived = after(archived, hold, ++machine.clock);
      expected.stopped_by["press"] = std::max(newest.number, archived.number);
    }
    const std::optional<Recovery> found = find_recovery(machine.local, archived);
    ASSERT_TRUE(found);
    EXPECT_EQ(content_of(found->base), content_of(expected));
    EXPECT_EQ(found->base.number, std::max(newest.number, archived.number));
    const Revision next = after(found->base, found->base, ++machine.clock);
    EXPECT_EQ(is_of_another_line(next, newest), archived.number >= newest.number);
    EXPECT_EQ(lost_by_replacing(newest, next, machine.local, {}), std::nullopt);
  }
}

TEST(Recovery, ADeskGoesOnFromItsCacheAndABackupKeepsTheNumbersTheLevelAndTheRules) {
  Machine machine(1);
  for (int count = 0; count < 5; ++count) machine.go_on();
  Revision newest = machine.line.back();
  newest.level = kNewestLevel;
  newest.rules = Level::k0_8;
  EXPECT_FALSE(find_recovery(machine.local, {}));
  Machine::keep_in(cache_file_of(machine.local), newest);
  EXPECT_EQ(content_of(find_recovery(machine.local, {}).value().base), content_of(newest));

  remove(cache_file_of(machine.local));
  Machine::keep_in(backup_copy_beside(machine.local.file), newest);
  const Revision base = find_recovery(machine.local, {}).value().base;
  EXPECT_EQ(ancestors_after(base), ancestors_after(newest));
  EXPECT_EQ(std::tuple(base.number, base.level, base.rules, base.rebuilt_in),
            std::tuple(6, kNewestLevel, Level::k0_8, 7));
  EXPECT_TRUE(base.placements.empty() && base.moves.empty());
}

TEST(Recovery, AHostOfALineThatThePlantHasLeftIsNeitherBuiltOnNorAhead) {
  Machine machine(2);
  for (int count = 0; count < 4; ++count) machine.go_on();
  const Revision& old = machine.line.back();
  machine.keep_on(0, old);
  const Revision anew = after({}, machine.line.front(), ++machine.clock);
  EXPECT_FALSE(find_recovery(machine.local, anew));
  // Once the operator has deleted that revision, the cache must not bring it back.
  Machine::keep_in(cache_file_of(machine.local), anew);
  EXPECT_EQ(find_recovery(machine.local, {}).value().copy.id, old.id);
  EXPECT_TRUE(is_later(anew, old));
  EXPECT_FALSE(is_later(old, anew));
  // Along a line, a clock that is wrong does not count.
  const Revision next = after(old, old, 0);
  EXPECT_TRUE(is_later(next, old));
  EXPECT_FALSE(is_later(old, next));
  EXPECT_FALSE(is_later(old, old));
}

TEST(Recovery, ADateThatAnotherClockRefutesGivesWayToMostHosts) {
  const Revision ahead{.number = 2, .id = "old", .time = "2031-01-01T00:00:00Z"};
  const Revision anew{.number = 1, .id = "new", .time = "2030-06-01T00:00:00Z"};
  const auto is_ahead_first = [&](const char* stored_at, std::size_t hosts, int year = 2032) {
    const Duration now = std::chrono::years(year - 1970);
    const Contender one{ahead, stored_at, std::chrono::years(70), hosts};
    const Contender other{anew, anew.time, now, 3};
    EXPECT_NE(prevails(one, other), prevails(other, one));
    return prevails(one, other);
  };
  EXPECT_FALSE(is_ahead_first("2030-01-01T00:00:00Z", 1));
  EXPECT_FALSE(is_ahead_first("2031-01-01T00:00:00Z", 1, 2030)) << "its host's clock is ahead too";
  EXPECT_TRUE(is_ahead_first("2030-07-01T00:00:00Z", 1)) << "all clocks have it later";
  EXPECT_TRUE(is_ahead_first("1970-01-01T00:00:00Z", 4)) << "the host's clock may be the wrong one";
  const Revision next = after(ahead, ahead, 0);
  EXPECT_TRUE(prevails({.head = next, .hosts = 1}, {.head = ahead, .hosts = 9}));
}

TEST(Recovery, AHostTakesNoRevisionThatHasForgottenWhatItsOwnKnows) {
  const Machine machine(3);
  const Revision& plain = machine.line.front();
  const auto objection = [&](const std::function<void(Revision&)>& mark) {
    Revision own = plain;
    mark(own);
    return lost_by_replacing(own, plain, machine.local, {});
  };
  EXPECT_EQ(objection([](Revision&) {}), std::nullopt);
  EXPECT_THAT(objection([](Revision& own) { own.moves["press"].move = 5; }),
              Optional(HasSubstr("how press came to its hosts")));
  EXPECT_THAT(objection([](Revision& own) { own.placements["press"].founding = 0x102; }),
              Optional(HasSubstr("how press came to its hosts")));
  EXPECT_THAT(objection([](Revision& own) { own.level = kNewestLevel; }),
              Optional(HasSubstr("it has level 0.8")));
}

TEST(InForce, NoNumberOfRevisionsByAnEarlierReleaseLowersTheLevel) {
  const st::TemporaryFolder folder;
  const std::unique_ptr<Archive> archive = folder_archive(folder.path());
  Revision last;
  const auto record = [&](Level level, std::uint64_t repeats = 0) {
    last = after(last, {.level = level, .repeats = repeats}, 1 + static_cast<int>(last.number));
    EXPECT_TRUE(archive->put(last));
    return number_in_force(*archive, last);
  };
  EXPECT_EQ(record(Level::k0_8), 1);
  EXPECT_EQ(record(Level::k0_8), 2);
  EXPECT_EQ(record(kNewestLevel, 2), 3);
  const Revision commit = last;
  for (int count = 0; count < 20; ++count) EXPECT_EQ(record(Level::k0_8, 2), 3);
  EXPECT_EQ(record(Level::k0_8), 3);
  for (int count = 0; count < 20; ++count) record(Level::k0_8);
  EXPECT_EQ(number_in_force(*archive, last, commit), 3);
  EXPECT_EQ(record(kNewestLevel), 45);
}

TEST(Losses, AnyNumberOfThemComesBackForAnyNumberOfControllers) {
  for (int controllers = 1; controllers <= 3; ++controllers) {
    for (int sentences = 0; sentences <= 3; ++sentences) {
      Revision revision{.number = 1, .losses_shown = Losses()};
      for (int name = 0; name < controllers; ++name) {
        std::set<std::string>& losses = (*revision.losses_shown)[fmt::format("k{}", name)];
        for (int each = 0; each < sentences; ++each)
          losses.insert(fmt::format("V{} is gone", each));
      }
      EXPECT_EQ(decode_revision(encode(revision)).losses_shown, revision.losses_shown);
    }
  }
}

TEST(Losses, TwoOfTwoControllersAreReadAsRelease080StoredThem) {
  for (const char* const first : {"A", "z"}) {
    const Revision old = decode_revision(fmt::format(
        R"({{"accepts_loss":true,"controllers":{{}},"format":1,"number":9,"texts":[],"time":"",)"
        R"("user":"","losses_shown":[{{"{} is gone":"zz is gone","k0":"k1"}}]}})",
        first));
    const std::set<std::string> both{fmt::format("{} is gone", first), "zz is gone"};
    EXPECT_EQ(old.losses_shown, (Losses{{"k0", both}, {"k1", both}}));
  }
}

TEST(Archive, ItRecordsNoRevisionThatCouldNotBeReadAgain) {
  const st::TemporaryFolder folder;
  const std::unique_ptr<Archive> archive = folder_archive(folder.path());
  Revision revision{.number = 1};
  revision.controllers["press"].files = {{"p.st", "no such digest"}};
  EXPECT_THAT([&] { std::ignore = archive->put(revision); },
              testing::ThrowsMessage<std::runtime_error>(HasSubstr("was not recorded")));
  EXPECT_EQ(archive->newest(), 0);
}

}  // namespace
}  // namespace vplc::deploy
