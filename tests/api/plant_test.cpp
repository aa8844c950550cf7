// The API in front of real hosts and a real field, all in this process and on wall-clock time.

#include <thread>

#include "api/failed_disks.hpp"
#include "api/flood.hpp"
#include "api/named_ids.hpp"
#include "api/server.hpp"
#include "api/small_plant.hpp"
#include "base/parallel.hpp"
#include "client/caller.hpp"
#include "client/client.hpp"
#include "client/credentials.hpp"
#include "eventually.hpp"
#include "field/field.hpp"
#include "host/host.hpp"

namespace vplc::api {
namespace {

using namespace std::chrono_literals;
using testing::ElementsAre;
using testing::HasSubstr;

class RunningPlant : public SmallPlant {
 protected:
  struct Machine {
    Machine(const plant::Plant& plant, std::uint32_t index)
        : host(plant, index, {}), server(plant, index, backend_of(plant, host)) {}

    host::Host host;
    Server server;
  };

  void SetUp() override {
    for (std::uint32_t host = 0; host < 3; ++host) start(host);
    // If a host starts late, the others begin without it.
    ASSERT_TRUE(eventually([&] {
      return becomes(client::State::protected_) && seen_.primary == 0 && seen_.standbys.size() == 2;
    }));
  }

  void start(std::uint32_t host) { machines_[host].emplace(plant_, host); }
  void kill(std::uint32_t host) { machines_[host].reset(); }

  static bool eventually(const std::function<bool()>& holds) {
    const Instant deadline = Instant::clock::now() + kPatient;
    while (!holds()) {
      if (Instant::clock::now() > deadline) return false;
      std::this_thread::sleep_for(20ms);
    }
    return true;
  }

  bool becomes(client::State state) {
    return eventually(
        [&] { return (seen_ = client_.status().controllers[kMixer]).state == state; });
  }

  client::Reply write(const std::string& tag, const std::string& value,
                      const std::string& name = {}) {
    return client_.write(kMixer, tag, value, name.empty() ? "" : id_(name), kPatient);
  }

  std::vector<std::string> read(const std::vector<std::string>& tags) {
    return client_.read(kMixer, tags, kPatient).values;
  }

  field::Field field_{plant_, 0, {}};
  std::array<std::optional<Machine>, 3> machines_;
  client::Client client_{plant_, plant::Access::operate};
  NamedIds id_{plant_};
  client::ControllerStatus seen_;
};

TEST_F(RunningPlant, AWriteRepeatedAcrossATakeoverCountsOnce) {
  ASSERT_TRUE(write("Order", "5", "first").done());
  ASSERT_TRUE(becomes(client::State::protected_));
  kill(*seen_.primary);
  ASSERT_TRUE(write("Order", "5", "first").done());
  ASSERT_TRUE(write("Order", "5", "second").done());
  EXPECT_THAT(read({"Delivered"}), ElementsAre("10"));
}

TEST_F(RunningPlant, AFloodOfWritesIsAnsweredTrulyThroughATakeover) {
  Flood flood(plant_, 2, 400);
  kill(0);
  const std::vector<client::Reply> replies = flood.replies();
  std::istringstream recipe(read({"Recipe"}).at(0));
  for (std::size_t number = 1; number <= replies.size(); ++number) {
    char sign = 0;
    std::size_t value = 0;
    recipe >> sign >> value;
    const client::Reply& reply = replies[number - 1];
    if (reply.result == client::Result::unknown) continue;
    EXPECT_EQ(value, reply.done() ? number : 0) << reply.message;
  }
}

TEST_F(RunningPlant, AScanTakesSixtyFourOfTheWritesThatQueueAndTheRestFollowInOrder) {
  std::vector<std::shared_ptr<host::Call>> calls(replica::kMostQueuedWrites);
  ASSERT_TRUE(eventually([&] {
    if (!becomes(client::State::protected_)) return false;
    for (auto& call : calls) {
      static std::uint64_t ids = 0;
      call = std::make_shared<host::Call>();
      call->kind = host::Call::Kind::write;
      call->may_queue = true;
      call->id = ++ids;
      call->deadline = Instant::clock::now() + kPatient;
      machines_[*seen_.primary]->host.submit(plant_.controllers[kMixer].id, call);
    }
    return std::ranges::all_of(calls,
                               [](auto& call) { return call->wait() == replica::Outcome::done; });
  }));
  for (std::size_t at = 64; at < calls.size(); ++at) {
    EXPECT_GE(calls[at]->scan.cycle, calls[at - 1]->scan.cycle);
    EXPECT_GT(calls[at]->scan.cycle, calls[at - 64]->scan.cycle);
  }
}

TEST_F(RunningPlant, AWriteNeedsTwoDisksAndSaysHowManyHoldIt) {
  kill(2);
  kill(1);
  ASSERT_TRUE(becomes(client::State::degraded));
  const client::Reply stop = client_.stop(kMixer, kPatient);
  EXPECT_EQ(stop.result, client::Result::unknown);
  EXPECT_TRUE(stop.unsaved);
  ASSERT_TRUE(becomes(client::State::stopped));
  EXPECT_EQ(client_.start(kMixer, kPatient).copies, 1);
  const std::vector<std::string> before = read({"Recipe[1]"});
  const client::Reply refusal = client_.write(kMixer, "Recipe[1]", "55", {}, 4s);
  EXPECT_EQ(refusal.result, client::Result::unavailable);
  EXPECT_THAT(refusal.message, HasSubstr("has no standby"));
  EXPECT_EQ(read({"Recipe[1]"}), before);
  start(1);
  const client::Reply reply = write("Recipe", "[16384(77)]");
  ASSERT_TRUE(reply.done()) << reply.message;
  EXPECT_EQ(reply.copies, 2);
  EXPECT_THAT(read({"Recipe[1]", "Recipe[16384]"}), ElementsAre("77", "77"));
}

TEST_F(RunningPlant, AStoppedControllerStandsStillAndGoesOn) {
  ASSERT_TRUE(client_.stop(kMixer, kPatient).done());
  EXPECT_TRUE(becomes(client::State::stopped));
  const std::vector<std::string> scans = read({"Scans"});
  EXPECT_EQ(read({"Scans"}), scans);
  EXPECT_TRUE(client_.start(kMixer, kPatient).done());
  EXPECT_NE(read({"Scans"}), scans);
  EXPECT_THAT(client_.resume(kMixer, kPatient).message, HasSubstr("running already"));
}

TEST_F(RunningPlant, ResumingAFaultedControllerKeepsOnlyRetainedValues) {
  ASSERT_TRUE(write("Target", "99").done());
  ASSERT_TRUE(client_.stop(kMixer, kPatient).done());
  ASSERT_TRUE(write("Divisor", "0").done());
  static_cast<void>(client_.start(kMixer, kPatient));
  ASSERT_TRUE(becomes(client::State::faulted));
  EXPECT_THAT(seen_.fault, HasSubstr("mixer.st:17"));
  EXPECT_EQ(client_.start(kMixer, kPatient).result, client::Result::refused);
  ASSERT_TRUE(write("Delivered", "5").done());
  EXPECT_THAT(client_.resume(kMixer, kPatient).message, HasSubstr("Restarted after the fault"));
  EXPECT_TRUE(becomes(client::State::protected_));
  EXPECT_THAT(read({"Target", "Divisor", "Delivered"}), ElementsAre("99", "1", "5"));
}

TEST_F(RunningPlant, NoResumeEndsAStop) {
  ASSERT_TRUE(write("Divisor", "0").done());
  ASSERT_TRUE(becomes(client::State::faulted));
  ASSERT_TRUE(client_.stop(kMixer, kPatient).done());
  for (const char* did : {"Restarted after the fault", "nothing was changed"}) {
    const client::Reply reply = client_.resume(kMixer, kPatient);
    EXPECT_THAT(reply.message, HasSubstr(did));
    ASSERT_THAT(reply.message, HasSubstr("Only `vplc start` ends its stop"));
    const std::vector<std::string> scans = read({"Scans"});
    EXPECT_EQ(read({"Scans"}), scans);
  }
  EXPECT_THAT(client_.start(kMixer, kPatient).message, HasSubstr("Started"));
}

TEST_F(RunningPlant, ALostControllerResumesWithItsConfirmedWrites) {
  ASSERT_TRUE(write("Target", "99").done());
  for (std::uint32_t host = 0; host < 3; ++host) kill(host);
  for (std::uint32_t host = 0; host < 3; ++host) start(host);
  ASSERT_TRUE(becomes(client::State::lost));
  EXPECT_THAT(client_.read(kMixer, {"Target"}, 2s).message, HasSubstr("is lost"));
  const client::Reply reply = client_.resume(kMixer, kPatient);
  ASSERT_TRUE(reply.done()) << reply.message;
  EXPECT_THAT(reply.message, HasSubstr(fmt::format("Restored cycle {},", reply.scan.cycle)));
  EXPECT_THAT(read({"Target"}), ElementsAre("99"));
}

TEST_F(RunningPlant, AStateOfUnknownAgeMayBeOlderThanAnyEmptyDisk) {
  const client::Credentials credentials = client::credentials_of(plant_, plant::Access::read_only);
  const auto names_empty_disk = [&](Duration age) {
    return describe_failed_disks(plant_, credentials, plant_.controllers[kMixer], age)
               .find("with an empty disk") != std::string::npos;
  };
  EXPECT_FALSE(names_empty_disk(-1h));
  kill(2);
  std::filesystem::remove(plant_.hosts[2].data_folder / "retained.log");
  start(2);
  ASSERT_TRUE(eventually([&] {
    const replica::SeatStatus seat = machines_[2]->host.seat(plant_.controllers[kMixer].id);
    return seat.role == replica::Role::standby && !seat.has_lost_memory;
  }));
  EXPECT_TRUE(eventually([&] { return names_empty_disk(-1h); }));
  EXPECT_FALSE(names_empty_disk(0s));
}

TEST_F(RunningPlant, ARestartNeitherStartsAStoppedProgramNorClearsAFault) {
  ASSERT_TRUE(client_.stop(kMixer, kPatient).done());
  ASSERT_TRUE(write("Divisor", "0").done());
  for (const char* state : {"mixer is stopped", "mixer is faulted"}) {
    for (const client::Reply& reply :
         {client_.resume(kMixer, kPatient, {.only_if_lost = true}),
          client_.resume(kMixer, kPatient, {.only_if_lost = true, .force = true})}) {
      EXPECT_TRUE(reply.not_lost);
      EXPECT_THAT(reply.message, HasSubstr(state));
    }
    static_cast<void>(client_.start(kMixer, kPatient));
    ASSERT_TRUE(becomes(client::State::faulted));
  }
}

TEST_F(RunningPlant, TheRepeatOfARestartSaysWhetherItHadResumed) {
  client::Caller caller(plant_, plant::Access::operate);
  const auto finds_nothing_to_do = [&](const client::Call& call) {
    client::Reply reply;
    EXPECT_TRUE(eventually([&] { return (reply = caller.call(call, kPatient)).done(); }));
    return reply.not_lost;
  };
  const client::Call needless{.verb = client::Verb::restart, .id = id_("needless")};
  EXPECT_TRUE(finds_nothing_to_do(needless));
  EXPECT_TRUE(finds_nothing_to_do(needless));
  for (std::uint32_t host = 0; host < 3; ++host) kill(host);
  for (std::uint32_t host = 0; host < 3; ++host) start(host);
  ASSERT_TRUE(becomes(client::State::lost));
  const client::Call needed{.verb = client::Verb::restart, .id = id_("needed")};
  EXPECT_FALSE(finds_nothing_to_do(needed));
  EXPECT_FALSE(finds_nothing_to_do(needed));
  EXPECT_TRUE(finds_nothing_to_do(needless));
}

TEST_F(RunningPlant, ARepeatedResumeLeavesAStoppedControllerStopped) {
  ASSERT_TRUE(client_.stop(kMixer, kPatient).done());
  for (std::uint32_t host = 0; host < 3; ++host) kill(host);
  for (std::uint32_t host = 0; host < 3; ++host) start(host);
  ASSERT_TRUE(becomes(client::State::lost));
  client::Caller caller(plant_, plant::Access::operate);
  const client::Call resume{.verb = client::Verb::resume, .id = id_("same")};
  ASSERT_TRUE(eventually([&] { return caller.call(resume, kPatient).done(); }));
  ASSERT_TRUE(becomes(client::State::stopped));
  EXPECT_THAT(caller.call(resume, kPatient).message, HasSubstr("mixer is stopped"));
  EXPECT_THAT(read({"Scans"}), ElementsAre("0"));
}

TEST_F(RunningPlant, ARepeatSaysWhatHasBecomeOfItsChange) {
  client::Caller caller(plant_, plant::Access::operate);
  const auto call = [&](client::Verb verb, const std::vector<std::string>& tags = {}) {
    const client::Reply reply = caller.call({.verb = verb,
                                             .tags = tags,
                                             .value = tags.empty() ? "" : "5",
                                             .id = id_(std::string(name_of(verb)))},
                                            kPatient);
    EXPECT_TRUE(reply.done()) << reply.message;
    return reply.message;
  };
  EXPECT_THAT(call(client::Verb::stop), HasSubstr("Stopped"));
  EXPECT_THAT(call(client::Verb::stop), HasSubstr("Stopped"));
  EXPECT_THAT(call(client::Verb::start), HasSubstr("Started"));
  EXPECT_THAT(call(client::Verb::stop), HasSubstr("HAS BEEN STARTED SINCE"));
  ASSERT_TRUE(client_.stop(kMixer, kPatient).done());
  EXPECT_THAT(call(client::Verb::start), HasSubstr("mixer is stopped"));

  EXPECT_THAT(call(client::Verb::force, {"Target"}), HasSubstr("is forced to 5"));
  EXPECT_THAT(call(client::Verb::force, {"Target"}), HasSubstr("is forced to 5"));
  ASSERT_TRUE(client_.release_all(kMixer).done());
  EXPECT_THAT(call(client::Verb::force, {"Target"}), HasSubstr("undone since"));
}

TEST_F(RunningPlant, AStartOrResumeThatALaterStopHasOvertakenLeavesItStopped) {
  client::Caller caller(plant_, plant::Access::operate);
  const auto overtake = [&](client::Verb verb) {
    const client::Call slow{.verb = verb, .asked = Instant::clock::now()};
    const client::Call held{.verb = verb, .id = client_.id(kMixer, kPatient).id};
    ASSERT_TRUE(client_.stop(kMixer, kPatient).done());
    const client::Call repeat{.verb = verb, .id = caller.call(slow, kPatient).id};
    for (const client::Call& call : {slow, held, repeat}) {
      const client::Reply reply = caller.call(call, kPatient);
      EXPECT_EQ(reply.result, client::Result::refused);
      EXPECT_THAT(reply.message, HasSubstr("STOP has overtaken this call"));
    }
  };
  overtake(client::Verb::start);
  ASSERT_TRUE(becomes(client::State::stopped));
  ASSERT_THAT(client_.start(kMixer, kPatient).message, HasSubstr("Started"));
  ASSERT_TRUE(write("Divisor", "0").done());
  ASSERT_TRUE(becomes(client::State::faulted));
  overtake(client::Verb::resume);
  EXPECT_THAT(read({"Divisor"}), ElementsAre("0"));
  EXPECT_TRUE(becomes(client::State::faulted));
}

TEST_F(RunningPlant, AStartFromBeforeATakeoverEndsNoStopThatCameAfterIt) {
  client::Caller caller(plant_, plant::Access::operate);
  ASSERT_TRUE(client_.stop(kMixer, kPatient).done());
  const client::Call earlier{.verb = client::Verb::start, .id = id_("earlier")};
  ASSERT_TRUE(client_.stop(kMixer, kPatient).done());
  ASSERT_TRUE(becomes(client::State::stopped));
  kill(*seen_.primary);
  EXPECT_THAT(caller.call(earlier, kPatient).message, HasSubstr("mixer is stopped"));
  EXPECT_THAT(client_.start(kMixer, kPatient).message, HasSubstr("Started"));
}

TEST_F(RunningPlant, AStartFromBeforeATakeoverWorksIfNothingCameAfterIt) {
  client::Caller caller(plant_, plant::Access::operate);
  ASSERT_TRUE(client_.stop(kMixer, kPatient).done());
  const client::Call call{.verb = client::Verb::start, .id = id_("start")};
  ASSERT_TRUE(becomes(client::State::stopped));
  kill(*seen_.primary);
  EXPECT_THAT(caller.call(call, kPatient).message, HasSubstr("Started"));
}

TEST_F(RunningPlant, AStartThatReachedNoPrimaryBeforeATakeoverEndsNoLaterStop) {
  client::Caller caller(plant_, plant::Access::operate);
  client::Call earlier{.verb = client::Verb::start};
  earlier.asked = Instant::clock::now();
  ASSERT_TRUE(client_.stop(kMixer, kPatient).done());
  ASSERT_TRUE(becomes(client::State::stopped));
  kill(*seen_.primary);
  const client::Reply reply = caller.call(earlier, kPatient);
  EXPECT_EQ(reply.result, client::Result::refused);
  EXPECT_THAT(reply.message, HasSubstr("mixer is stopped"));
}

class ForgetfulPlant : public RunningPlant {
 protected:
  void turn_the_ring() {
    const auto write_other = [&](std::size_t /*number*/) {
      EXPECT_TRUE(eventually([&] { return write("Target", "1").done(); }));
    };
    in_parallel(replica::kRememberedWrites + 10, write_other, 12);
  }

  void await_all_at_home() {
    ASSERT_TRUE(eventually([&] {
      return becomes(client::State::protected_) && seen_.primary == 0 && seen_.standbys.size() == 2;
    }));
  }

  void black_out() {
    for (std::uint32_t host = 0; host < 3; ++host) kill(host);
    for (std::uint32_t host = 0; host < 3; ++host) start(host);
    ASSERT_TRUE(becomes(client::State::lost));
  }

  client::Reply resume(const std::string& name) {
    client::Caller caller(plant_, plant::Access::operate);
    client::Reply reply;
    EXPECT_TRUE(eventually([&] {
      reply = caller.call({.verb = client::Verb::resume, .id = id_(name)}, kPatient);
      return reply.done() || reply.forgotten;
    }));
    return reply;
  }

  /// Of an order of 5 with the id "mine".
  void expect_repeat_to_change_nothing() {
    const client::Reply repeat = write("Order", "5", "mine");
    EXPECT_TRUE(repeat.done() || repeat.forgotten) << repeat.message;
    EXPECT_TRUE(write("Order", "7", "new").done());
    EXPECT_THAT(read({"Delivered"}), ElementsAre("12"));
  }
};

TEST_F(ForgetfulPlant, AnOldIdIsNotMadeAgainAfterAStartFromDisk) {
  ASSERT_TRUE(write("Order", "5", "mine").done());
  turn_the_ring();
  black_out();
  ASSERT_TRUE(resume("first").done());
  expect_repeat_to_change_nothing();
}

TEST_F(ForgetfulPlant, AnOldResumeDoesNotRestartAControllerThatIsLostAgain) {
  black_out();
  ASSERT_TRUE(resume("first").done());
  await_all_at_home();
  turn_the_ring();
  black_out();
  EXPECT_TRUE(resume("first").forgotten);
  EXPECT_TRUE(becomes(client::State::lost));
  EXPECT_TRUE(resume("second").done());
}

TEST_F(ForgetfulPlant, AnOldIdIsNotMadeAgainOnceEveryDiskThatHadItIsReplaced) {
  ASSERT_TRUE(write("Order", "5", "mine").done());
  turn_the_ring();
  for (std::uint32_t host = 0; host < 3; ++host) {
    kill(host);
    std::filesystem::remove(plant_.hosts[host].data_folder / "retained.log");
    ASSERT_TRUE(eventually([&] { return write("Target", "1").done(); }));
    start(host);
    await_all_at_home();
  }
  expect_repeat_to_change_nothing();
}

TEST_F(ForgetfulPlant, TheRepeatOfAWriteThatAForcedResumeUndidIsMade) {
  turn_the_ring();
  kill(1);
  ASSERT_TRUE(eventually([&] { return write("Order", "5", "mine").done(); }));
  turn_the_ring();
  kill(0);
  kill(2);
  std::filesystem::remove(plant_.hosts[2].data_folder / "retained.log");
  start(1);
  start(2);
  ASSERT_TRUE(becomes(client::State::lost));
  ASSERT_TRUE(eventually([&] {
    return client_.resume(kMixer, kPatient, {.only_if_lost = true, .force = true}).done();
  }));
  start(0);
  ASSERT_TRUE(becomes(client::State::stopped));
  ASSERT_TRUE(eventually([&] { return client_.start(kMixer, kPatient).done(); }));
  await_all_at_home();
  ASSERT_THAT(read({"Delivered"}), ElementsAre("0"));
  const client::Reply repeat = write("Order", "5", "mine");
  ASSERT_TRUE(repeat.done()) << repeat.message;
  EXPECT_THAT(read({"Delivered"}), ElementsAre("5"));
}

TEST_F(ForgetfulPlant, AnOldStopDoesNotStopTheControllerAgain) {
  client::Caller caller(plant_, plant::Access::operate);
  const auto stop = [&] {
    return caller.call({.verb = client::Verb::stop, .id = id_("mine")}, kPatient);
  };
  ASSERT_TRUE(stop().done());
  ASSERT_TRUE(eventually([&] { return client_.start(kMixer, kPatient).done(); }));
  turn_the_ring();
  black_out();
  ASSERT_TRUE(resume("first").done());
  await_all_at_home();
  const client::Reply repeat = stop();
  ASSERT_TRUE(repeat.done() || repeat.forgotten) << repeat.message;
  const std::string scans = read({"Scans"}).at(0);
  const bool stands_still = read({"Scans"}).at(0) == scans;
  EXPECT_FALSE(stands_still);
}

TEST_F(RunningPlant, ARepeatMayAddOrDropTheNameOfTheProgram) {
  for (const char* tag : {"Mixer.Order", "Order", "order"})
    ASSERT_TRUE(write(tag, "5", "a").done());
  for (const char* tag : {"order", "Mixer.Order"}) ASSERT_TRUE(write(tag, "7", "b").done());
  EXPECT_THAT(read({"Delivered"}), ElementsAre("12"));
}

TEST_F(RunningPlant, ARepeatIsKnownWhicheverOfTheTwoSpellsItsTagAsTheProgramDoes) {
  for (const char* tag : {"order", "Order", "ORDER"}) ASSERT_TRUE(write(tag, "5", "one").done());
  for (const char* tag : {"Order", "order", "ORDER"}) ASSERT_TRUE(write(tag, "7", "two").done());
  EXPECT_THAT(read({"Delivered"}), ElementsAre("12"));
}

TEST_F(RunningPlant, AnIdIsForOneChange) {
  ASSERT_TRUE(write("Order", "5", "mine").done());
  for (const client::Reply& reply :
       {write("Order", "6", "mine"), write("Delivered", "5", "mine")}) {
    EXPECT_EQ(reply.result, client::Result::bad_input);
    EXPECT_THAT(reply.message, HasSubstr("fetch a new id"));
  }
  EXPECT_THAT(read({"Delivered"}), ElementsAre("5"));
}

TEST_F(RunningPlant, ADrainedHostHoldsNoCopyUntilItIsBackInService) {
  ASSERT_TRUE(client_.drain(0, kPatient).done());
  ASSERT_TRUE(eventually([&] { return client_.report(0, kPatient)->vacated; }));
  ASSERT_TRUE(becomes(client::State::protected_));
  EXPECT_NE(seen_.primary, 0);
  EXPECT_NE(seen_.standby(), 0);
  // The primary's report may be a moment older than the drained host's.
  EXPECT_TRUE(eventually([&] {
    return becomes(client::State::protected_) && std::ranges::count(seen_.members, 0) == 0;
  }));
  ASSERT_TRUE(client_.undrain(0, kPatient).done());
  EXPECT_TRUE(
      eventually([&] { return becomes(client::State::protected_) && seen_.standbys.size() == 2; }));
}

}  // namespace
}  // namespace vplc::api
