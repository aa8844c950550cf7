#include <fmt/core.h>
#include <gmock/gmock.h>
#include <gtest/gtest-spi.h>

#include "history/calls.hpp"
#include "history/captures.hpp"
#include "history/copier.hpp"
#include "history/reading.hpp"
#include "history/seat_watch.hpp"
#include "st/runtime/temporary_folder.hpp"
#include "wire/memo.hpp"

namespace vplc::history {
namespace {

using namespace std::chrono_literals;
using replica::Role;
using replica::RunState;
using testing::ElementsAre;

std::string lines_of(History& history) {
  return history.log().newest(SIZE_MAX, {});
}

std::vector<std::string> told(const std::vector<Event>& events) {
  std::vector<std::string> texts;
  for (const Event& event : events) {
    if (event.kind != "host_started") texts.push_back(event.kind + ": " + event.message);
  }
  return texts;
}

class HistoryTest : public testing::Test {
 protected:
  HistoryTest() {
    plant_.hosts = {host("a"), host("b"), host("c")};
    plant::Controller& filler = plant_.controllers.emplace_back();
    filler.name = "filler";
    filler.period = 10ms;
    filler.seats = {0, 1, 2};
    for (int number = 0; number < 15; ++number) {
      filler.io.couplers.push_back({.name = fmt::format("io{}", number)});
    }
    seat_.valid_couplers = filler.io.all();
  }

  plant::Host host(const std::string& name) {
    plant::Host made;
    made.name = name;
    made.data_folder = folder_.path() / name;
    return made;
  }

  /// Looks every 50 ms.
  void look(History& history, SeatWatch& watch, Duration length = 1s) {
    const plant::Controller& controller = plant_.controllers.front();
    for (const Instant end = now_ + length; now_ < end; now_ += 50ms) {
      watch.update(history,
                   {plant_, controller, seat_, start_ + duration_cast<Time>(now_ - Instant()), now_,
                    controller.io.all(), [] { return Event{.message = "oops"}; }, silent_links_});
    }
  }

  std::vector<Event> events() { return events_in(lines_of(a_) + lines_of(b_), {}); }

  st::TemporaryFolder folder_;
  plant::Plant plant_;
  History a_{host("a")};
  History b_{host("b")};
  SeatWatch on_a_;
  SeatWatch on_b_;
  replica::SeatStatus seat_{.role = Role::primary, .state = RunState::protected_, .standby = 1};
  Time start_ = time_now();
  Instant now_;
  std::vector<std::string> silent_links_;
};

using KnownBugHistory = HistoryTest;

// So the writes to a disk that all hosts share grow with the square of their number.
TEST_F(KnownBugHistory, AStormCostsAHostNoMoreInALargerPlant) {
  const auto bytes_on_one_of = [&](std::uint32_t hosts) {
    std::deque<History> all;
    for (std::uint32_t index = 0; index < hosts; ++index)
      all.emplace_back(host(fmt::format("{}-{}", hosts, index))).record({{.kind = "trip"}});
    for (std::uint32_t turn = 0; turn < hosts * hosts; ++turn) {
      for (const std::uint32_t source : sources_of(turn % hosts, hosts, [](auto) { return true; }))
        all[turn % hosts].log().add(all[source].feed({.keeps = true}).lines);
    }
    return lines_of(all.front()).size();
  };
  const std::size_t small = bytes_on_one_of(9);
  const std::size_t large = bytes_on_one_of(27);
  EXPECT_NONFATAL_FAILURE(EXPECT_LE(large, small * 5 / 4), "large");
}

TEST_F(HistoryTest, ATroubleThatOutlastsATakeoverIsToldOnce) {
  for (const bool news_has_spread : {false, true}) {
    seat_.valid_couplers ^= only(3);
    seat_.fault = {st::FaultKind::division_by_zero, 1};
    seat_.state = RunState::faulted;
    look(a_, on_a_);
    if (news_has_spread) b_.log().add(lines_of(a_));
    look(b_, on_b_);
  }
  EXPECT_THAT(told(events()), testing::UnorderedElementsAre(
                                  "fault: oops", "couplers_silent: coupler io3 went silent",
                                  "couplers_back: coupler io3 answered again"));
}

TEST_F(HistoryTest, TheSameFaultAfterAResumeIsANewEvent) {
  for (int round = 0; round < 2; ++round) {
    seat_.fault = {st::FaultKind::division_by_zero, 1};
    look(a_, on_a_, 50ms);
    seat_.fault = {};
    look(a_, on_a_, 50ms);
  }
  EXPECT_THAT(told(events()), ElementsAre("fault: oops", "fault: oops"));
}

TEST_F(HistoryTest, AFaultIsToldEachTimeThatItHappensAndNotAtADeploy) {
  seat_.fault = {st::FaultKind::division_by_zero, 1};
  for (int round = 0; round < 2; ++round) {
    ++seat_.activity.faults;
    look(a_, on_a_);
  }
  EXPECT_THAT(told(events()), ElementsAre("fault: oops", "fault: oops"));
  ++seat_.edition;
  seat_.fault.site = UINT32_MAX;
  look(a_, on_a_);
  EXPECT_EQ(told(events()).size(), 2);
}

TEST_F(HistoryTest, AHaltForWantOfAStandbyIsToldWithItsCause) {
  for (const bool alone : {true, false}) {
    seat_.halts.standby = alone;
    seat_.standby = alone ? wire::kNoSeat : 1;
    seat_.state = alone ? RunState::stopped : RunState::protected_;
    look(a_, on_a_);
  }
  EXPECT_THAT(told(events()),
              ElementsAre("waiting: is halted until it has a standby", "degraded: has no standby",
                          "running: runs again", "protected: has a standby again"));
}

TEST_F(HistoryTest, APrimaryThatOthersGaveUpSaysThatItRuns) {
  look(a_, on_a_);
  b_.record({{.kind = "lost", .controller = "filler", .message = "is gone", .time = start_ + 1s},
             run_topic(plant_.controllers.front()),
             "lost"});
  a_.log().add(lines_of(b_));
  look(a_, on_a_, 3s);
  EXPECT_THAT(told(events()), ElementsAre("lost: is gone", "running: has a primary again"));
}

TEST_F(HistoryTest, ALossThatArrivesAfterALaterStateIsAnswered) {
  seat_.state = RunState::stopped;
  look(a_, on_a_, 3s);
  const plant::Controller& filler = plant_.controllers.front();
  b_.record({{.kind = "lost", .controller = "filler", .message = "is gone", .time = start_ + 1s},
             run_topic(filler),
             "lost"});
  b_.record({{.time = start_ + 1s}, loss_topic(filler), "lost"});
  seat_.state = RunState::protected_;
  look(a_, on_a_);
  a_.log().add(lines_of(b_));
  look(a_, on_a_, 10s);
  EXPECT_THAT(told(events()), ElementsAre("lost: is gone", "running: has a primary again"));
}

TEST_F(HistoryTest, APrimaryReplacesEachWordOfADeposedOne) {
  const replica::SeatStatus sound = seat_;
  look(a_, on_a_, 3s);
  seat_.may_be_deposed = seat_.lacks_inputs = true;
  seat_.members = 0b10;
  seat_.standby = wire::kNoSeat;
  seat_.state = RunState::stopped;
  seat_.valid_couplers ^= only(0);
  silent_links_ = {"capper"};
  look(b_, on_b_);
  const replica::SeatStatus deposed = std::exchange(seat_, sound);
  silent_links_.clear();
  a_.log().add(lines_of(b_));
  look(a_, on_a_, 3s);
  // The deposed one does not answer back.
  seat_ = deposed;
  silent_links_ = {"capper"};
  b_.log().add(lines_of(a_));
  look(b_, on_b_, 3s);
  std::vector<std::string> kinds;
  for (const Event& event : events()) {
    if (event.kind != "host_started") kinds.push_back(event.host + ' ' + event.kind);
  }
  EXPECT_THAT(kinds, ElementsAre("b couplers_silent", "b links_silent", "b waiting", "b degraded",
                                 "a couplers_back", "a links_back", "a running", "a protected"));
}

TEST_F(HistoryTest, AFaultThatOnlyADeposedPrimaryHadIsTakenBack) {
  look(a_, on_a_, 3s);
  b_.record({{.kind = "fault", .controller = "filler", .message = "oops", .time = start_ + 1s},
             run_topic(plant_.controllers.front()),
             "faulted"});
  a_.log().add(lines_of(b_));
  look(a_, on_a_, 5s);
  EXPECT_THAT(told(events()),
              ElementsAre("fault: oops", "running: has not faulted on its present primary"));
}

TEST_F(HistoryTest, AStoredFaultIsNotToldAgainAtAStart) {
  seat_.fault = {st::FaultKind::division_by_zero, 1};
  seat_.state = RunState::faulted;
  seat_.started = wire::Epoch{8};
  seat_.restored = 100;
  look(a_, on_a_, 5s);
  EXPECT_THAT(told(events()), ElementsAre("started: started from saved values",
                                          "waiting: is still faulted, and waits for a resume"));
}

TEST_F(HistoryTest, ALossThatIsToldJustAfterAStartIsEnded) {
  seat_.state = RunState::starting;
  seat_.started = wire::Epoch{8};
  look(a_, on_a_, 100ms);
  seat_.state = RunState::protected_;
  look(a_, on_a_);
  b_.record({{.kind = "lost", .controller = "filler", .message = "is gone", .time = start_ + 56ms},
             run_topic(plant_.controllers.front()),
             "lost"});
  a_.log().add(lines_of(b_));
  look(a_, on_a_, 3s);
  EXPECT_THAT(told(events()), ElementsAre("started: started from initial values", "lost: is gone",
                                          "running: has a primary again"));
}

TEST_F(HistoryTest, AnEventKeepsItsTimeAfterOneFromAClockThatWasAhead) {
  a_.record({{.kind = "waiting", .time = start_ + 24h}, "run/filler", "waiting"});
  b_.log().add(lines_of(a_));
  b_.record({{.kind = "running", .time = start_}, "run/filler", "running"});
  EXPECT_EQ(events().back().kind, "running");
  EXPECT_EQ(events().back().time, start_);
}

TEST_F(HistoryTest, AControllersEventsAreNotCrowdedOutByThoseOfALongerName) {
  a_.record({{.kind = "stop", .controller = "tank", .time = start_}});
  for (int number = 1; number < 5000; ++number) {
    a_.record({{.kind = "force",
                .controller = "tank2",
                .message = std::string(200, 'x'),
                .time = start_ + Time(number)}});
  }
  EXPECT_THAT(told(events_in(a_.log().newest(10, {}, "tank"), {}, "tank")), ElementsAre("stop: "));
}

TEST_F(HistoryTest, TellsOfCouplersAndStandbysOnlyWhatLasts) {
  look(a_, on_a_);
  for (const Duration length : {Duration(100ms), Duration(2s)}) {
    seat_.state = RunState::degraded;
    seat_.activity.locked_couplers = only(1) | only(2);
    look(a_, on_a_, length);
    seat_.state = RunState::protected_;
    seat_.activity.locked_couplers = 0;
    look(a_, on_a_);
  }
  EXPECT_THAT(
      told(events()),
      ElementsAre("degraded: has no standby", "couplers_locked: couplers io1, io2 locked safe",
                  "protected: has a standby again",
                  "couplers_unlocked: couplers io1, io2 took outputs again"));
}

TEST_F(HistoryTest, TellsWhileAllCopiesShareARack) {
  plant_.hosts[0].rack = plant_.hosts[2].rack = "north";
  plant_.hosts[1].rack = "south";
  for (const wire::SeatIndex standby : {1, 2, 1}) {
    seat_.standby = standby;
    look(a_, on_a_);
  }
  EXPECT_THAT(told(events()), ElementsAre("stops_with_rack: would stop with rack north",
                                          "outlives_rack: would outlive any rack again"));
}

TEST_F(HistoryTest, APrimaryThatIsCutOffDoesNotCallTheControllerDegraded) {
  look(a_, on_a_);
  seat_.state = RunState::degraded;
  seat_.may_be_deposed = true;
  look(a_, on_a_, 2s);
  EXPECT_THAT(told(events()), ElementsAre());
}

TEST_F(HistoryTest, ASilentLinkIsToldByItsSender) {
  look(a_, on_a_);
  silent_links_ = {"capper"};
  look(a_, on_a_);
  silent_links_.clear();
  look(a_, on_a_);
  EXPECT_THAT(told(events()), ElementsAre("links_silent: has no valid values from capper",
                                          "links_back: has valid links again"));
}

TEST_F(HistoryTest, AStormIsTwoRowsAndLosesNoName) {
  plant::Controller& controller = plant_.controllers.front();
  seat_.activity.takeovers.add(1);
  for (int number = 0; number < 1000; ++number) {
    controller.name = fmt::format("machine{}", number);
    for (std::size_t coupler = 0; number == 400 && coupler < 15; ++coupler) {
      seat_.activity.note_trip(coupler);
    }
    SeatWatch watch;
    now_ = Instant(1ms * number);
    look(a_, watch, 50ms);
  }
  EXPECT_EQ(told(events()).size(), 1600);
  const std::vector<Event> rows = grouped(events());
  EXPECT_THAT(told(rows),
              ElementsAre("takeover: taken over from b", "trip: 9000 couplers tripped"));
  EXPECT_EQ(rows.back().total, 600);
}

TEST(GroupedEvents, CountHowOftenItHappenedAndNotTheSumOverControllers) {
  std::vector<Event> events;
  for (const char* name : {"a", "b", "c", "d", "a"}) {
    events.push_back({.kind = "trip", .controller = name, .repeats = 9});
  }
  const std::vector<Event> rows = grouped(events);
  ASSERT_EQ(rows.size(), 1);
  EXPECT_EQ(rows.front().repeats, 19);
}

TEST(GroupedEvents, NameTheFirstCaptureOfEachController) {
  std::vector<Event> events{{.kind = "trip", .controller = "b"}};
  for (const std::string id : {"d-4", "a-1", "c-3", "a-9"})
    events.push_back({.kind = "trip", .controller = id.substr(0, 1), .capture = id});
  const std::vector<Event> rows = grouped(events);
  ASSERT_EQ(rows.size(), 1);
  EXPECT_THAT(encode(rows.front()), testing::HasSubstr(R"("captures":["a-1","c-3","d-4"])"));
}

TEST(GroupedEvents, SpeakInThePlural) {
  std::vector<Event> events;
  for (const char* name : {"a", "b", "c", "d"}) {
    events.push_back(
        {.kind = "host_up", .host = name, .message = "answers again, and has not restarted"});
  }
  EXPECT_THAT(told(grouped(events)), ElementsAre("host_up: answer again, and have not restarted"));
}

TEST_F(HistoryTest, AnAlarmWhoseTextKeepsChangingTakesFewEventsAndEndsOnItsLast) {
  for (int round = 0; round < 1000; ++round) {
    a_.record({{.kind = "alarm", .message = std::to_string(round)}}, "alarm/mqtt");
  }
  a_.close("stopped");
  EXPECT_LT(events().size(), 30);
  EXPECT_THAT(told(events()), testing::Contains(testing::StartsWith("alarm: 999")));
}

TEST_F(HistoryTest, WhatKeepsHappeningIsFoldedAndStillCounted) {
  for (int round = 0; round < 1000; ++round) {
    seat_.activity.note_trip(0);
    seat_.valid_couplers ^= only(0);
    look(a_, on_a_, 400ms);
    record_denial(a_, plant_, {"GET", fmt::format("/v1/{}", round), "", "somewhere", "no token"});
  }
  a_.close("stopped");
  std::map<std::string, std::uint64_t> counts;
  std::string last_of_couplers;
  for (const Event& event : events()) {
    const bool of_couplers = event.kind.starts_with("couplers_");
    counts[of_couplers ? "couplers" : event.kind] += 1 + event.repeats;
    if (of_couplers) last_of_couplers = event.kind;
  }
  EXPECT_LT(events().size(), 70);
  for (const char* kind : {"trip", "couplers", "refused"}) EXPECT_EQ(counts[kind], 1000) << kind;
  EXPECT_EQ(last_of_couplers, "couplers_back");
}

TEST_F(HistoryTest, AControllersOwnHistoryHasEachFault) {
  for (int round = 0; round < 3; ++round) {
    a_.record({{.kind = "fault", .controller = "filler"}, "run/filler", "faulted"});
    a_.record({.topic = "run/filler", .state = "running"});
  }
  EXPECT_EQ(events_in(a_.log().newest(10, {}, "filler"), {}, "filler").size(), 3);
}

TEST_F(HistoryTest, FoldedEventsAreCountedUnderTheirOwnKind) {
  for (const std::uint64_t rounds : {11, 12, 14}) {
    const std::string name = std::to_string(rounds);
    const auto enter = [&](const char* state) {
      a_.record({{.kind = state, .controller = name}, "run/" + name, state});
    };
    for (std::uint64_t round = 0; round < rounds; ++round) {
      enter("waiting");
      enter("running");
    }
    enter("waiting");
    enter("fault");
    enter("");
    std::map<std::string, std::uint64_t> counts;
    for (const Event& event : events_in(lines_of(a_), {}, name))
      counts[event.kind] += 1 + event.repeats;
    EXPECT_EQ(counts,
              (decltype(counts){{"fault", 1}, {"running", rounds}, {"waiting", rounds + 1}}));
  }
}

TEST_F(HistoryTest, EachCaptureThatAnOperatorKeepsIsOneEventAndIsOnDisk) {
  for (int number = 0; number < 30; ++number) {
    for (History* each : {&a_, &b_}) record_kept(*each, "filler", std::to_string(number), "ann");
  }
  const Log on_disk(folder_of(host("a")));
  EXPECT_EQ(told(events_in(on_disk.newest(SIZE_MAX, {}), {})).size(), 30);
  EXPECT_EQ(told(events()).size(), 30);
}

TEST_F(HistoryTest, AHostThatDiedWithItsWatchersIsToldByAnother) {
  a_.log().add(lines_of(b_));
  for (const char* name : {"b", "c", "b"}) a_.record_unseen_host_down(name, time_now());
  EXPECT_THAT(told(events()), ElementsAre("host_down: is down, or out of reach of a"));
}

TEST_F(HistoryTest, ALongAnswerIsKeptWhole) {
  const std::string answer(600, 'x');
  record_call(a_, plant_, {.verb = client::Verb::resume}, {client::Result::done, answer});
  EXPECT_THAT(told(events()), ElementsAre("resume: " + answer));
}

TEST_F(HistoryTest, ACommandWaitsForAHostThatIsUpThoughItHasNotAskedLately) {
  const Instant began = Instant::clock::now();
  const client::Reply reply =
      record_call(a_, plant_, {.verb = client::Verb::stop},
                  {.result = client::Result::done, .message = "Stopped.", .copies = 2});
  EXPECT_GE(Instant::clock::now() - began, 3s);
  EXPECT_THAT(reply.message, testing::StartsWith("Stopped. Only a has this in its history"));
}

TEST_F(HistoryTest, ACommandThatAnotherHostHasFetchedIsAnsweredPlainly) {
  const std::jthread keeper([&](const std::stop_token& stop) {
    for (Cursor cursor; !stop.stop_requested(); std::this_thread::sleep_for(1ms))
      cursor = a_.feed({.after = cursor, .keeps = true}).next;
  });
  const client::Reply done{.result = client::Result::done, .message = "Stopped.", .copies = 2};
  EXPECT_EQ(record_call(a_, plant_, {.verb = client::Verb::stop}, done).message, done.message);
}

TEST_F(HistoryTest, ACommandIsPostedUntilASecondDiskHasItAndALongOneIsLaterReplaced) {
  plant_.level = Level::k0_9;
  int posts = 0;
  a_.set_post([&](const Dispatch& dispatch) {
    EXPECT_LE(dispatch.line.size(), wire::Memo::kMostLineBytes);
    if (++posts < 3) return true;
    b_.log().add(dispatch.line);
    a_.note_receipt(dispatch.id);
    return true;
  });
  const client::Reply done{
      .result = client::Result::done, .message = std::string(2000, '\1'), .copies = 2};
  EXPECT_EQ(record_call(a_, plant_, {.verb = client::Verb::stop}, done).message, done.message);
  EXPECT_EQ(posts, 3);
  EXPECT_THAT(told(events_in(lines_of(b_), {})), ElementsAre(testing::EndsWith("\1...")));
  b_.log().add(lines_of(a_));
  EXPECT_THAT(told(events_in(lines_of(b_), {})), ElementsAre("stop: " + done.message));
}

TEST_F(HistoryTest, AnEventThatAReaderWasShownOutlivesItsHost) {
  a_.record({{.kind = "handover", .message = "handed over"}});
  ASSERT_THAT(a_.feed({}).lines, testing::HasSubstr("handed over"));
  EXPECT_THAT(Log(folder_of(host("a"))).newest(SIZE_MAX, {}), testing::HasSubstr("handed over"));
}

TEST_F(HistoryTest, AStartIsNotHeldBackAfterManyFaults) {
  for (std::uint64_t count = 0; count <= Repeats::kUnfolded; ++count) {
    ++seat_.activity.faults;
    look(a_, on_a_, 100ms);
  }
  seat_.started = wire::Epoch{8};
  look(a_, on_a_, 50ms);
  EXPECT_THAT(told(events()), testing::Contains("started: started from initial values"));
}

TEST(Repeats, ANoteThatComesAloneIsNotHeldBack) {
  Repeats repeats;
  for (Instant now; now < Instant(10min); now += Repeats::kPause)
    ASSERT_TRUE(repeats.passes("handover", {}, now));
}

TEST(Repeats, ANightOfTripsTakesFewEvents) {
  Repeats repeats;
  std::uint64_t events = 0;
  std::uint64_t counted = 0;
  Instant now;
  const auto count_due = [&] {
    for (const Note& note : repeats.take_due(now)) ++events, counted += 1 + note.event.repeats;
  };
  for (; now < Instant(12h); now += 1s, count_due()) {
    if (repeats.passes("trips", {}, now)) ++events, ++counted;
  }
  now += Repeats::kPause;
  count_due();
  EXPECT_EQ(counted, 12 * 3600);
  EXPECT_LT(events, 110);
}

TEST_F(HistoryTest, ADeathThatTwoHostsSeeIsToldOnce) {
  for (const bool up : {false, true, false}) {
    for (History* watcher : {&a_, &b_}) watcher->record_host("c", 5, up, start_ += 1s);
  }
  EXPECT_THAT(told(events()), ElementsAre("host_down: is down, or out of reach of a",
                                          "host_up: answers again, and has not restarted",
                                          "host_down: is down, or out of reach of a"));
}

TEST_F(HistoryTest, ADeathThatIsNoticedLateIsToldBeforeTheRestart) {
  a_.record_host("c", 5, false, start_ - 9s);
  a_.record_host("c", 5, true, start_ - 8s);
  History restarted(host("c"));
  a_.log().add(lines_of(restarted));
  a_.record_host("c", 5, false, time_now() + 1s);
  std::vector<std::string> kinds;
  for (const Event& event : events()) {
    if (event.host == "c") kinds.push_back(event.kind);
  }
  EXPECT_THAT(kinds, ElementsAre("host_down", "host_up", "host_down", "host_started"));
}

TEST_F(HistoryTest, AHostTellsOfItsOwnDeathOnlyIfNobodyHas) {
  for (const bool stops : {true, false, true}) {
    History life(host("c"));
    life.set_caught_up();
    stops ? life.close("stopped") : life.tidy();
  }
  History last(host("c"));
  EXPECT_THAT(
      told(events_in(lines_of(last), {})),
      testing::UnorderedElementsAre("host_stopped: stopped", "host_stopped: stopped",
                                    testing::StartsWith("host_down: ended without a stop")));
}

TEST_F(HistoryTest, AHostWithAnEmptyDiskDatesItsDeathByWhatOthersKept) {
  const std::string kept = lines_of(*std::make_unique<History>(host("c")));
  std::filesystem::remove_all(host("c").data_folder);
  History next(host("c"));
  next.log().add(kept);
  next.set_caught_up();
  const std::vector<Event> all = events_in(lines_of(next), {});
  EXPECT_THAT(told(all), ElementsAre(testing::StartsWith("host_down: ended without a stop")));
  for (const Event& event : all) EXPECT_GE(event.time, start_) << event.kind;
}

TEST_F(HistoryTest, ACallThatIsRepeatedAtAnotherHostIsToldOnce) {
  client::Call call{
      .verb = client::Verb::stop, .id = "1", .user = "root from here", .holder = "ann"};
  const client::Reply done{.result = client::Result::done, .message = "Stopped."};
  for (History* history : {&a_, &a_, &b_}) record_call(*history, plant_, call, done);
  call.verb = client::Verb::write;
  record_call(a_, plant_, call, done);
  EXPECT_THAT(told(events()), ElementsAre("stop: Stopped."));
  EXPECT_THAT(events(), testing::Contains(testing::Field(&Event::user, "ann (root from here)")));
}

class Attempts : public HistoryTest {
 protected:
  const client::Reply unknown_{.result = client::Result::unknown, .message = "it moved"};
  const client::Reply done_{.result = client::Result::done, .message = "Done."};
};

TEST_F(Attempts, OneInDoubtIsNotToldOnceAnotherIsDone) {
  using enum client::Verb;
  std::size_t calls = 0;
  for (const auto verb : {stop, start, resume, restart, force_restart, force, release, release_all,
                          restore, restore_partial, deploy}) {
    for (const bool doubt_comes_first : {true, false}) {
      const client::Call call{.verb = verb, .value = "2", .id = std::to_string(++calls)};
      record_call(a_, plant_, call, doubt_comes_first ? unknown_ : done_);
      record_call(calls % 3 == 0 ? a_ : b_, plant_, call, doubt_comes_first ? done_ : unknown_);
    }
  }
  EXPECT_THAT(told(events()), testing::SizeIs(calls));
  EXPECT_THAT(told(events()), testing::Each(testing::Not(testing::HasSubstr("may or may not"))));
}

TEST_F(Attempts, ThoseInDoubtAreToldOnceWhileNoneIsDone) {
  client::Call call{.verb = client::Verb::stop, .id = "1"};
  for (History* history : {&a_, &b_}) record_call(*history, plant_, call, unknown_);
  call.id = "2";
  record_call(a_, plant_, call, done_);
  EXPECT_THAT(told(events()), testing::UnorderedElementsAre(
                                  "stop: may or may not have been done: it moved", "stop: Done."));
}

TEST_F(Attempts, OneThatSpellsItsTagInAnotherWayIsNotToldAgain) {
  for (const char* tag : {"Lamp", "main.lamp"}) {
    record_call(a_, plant_, {.verb = client::Verb::force, .tags = {tag}, .id = "1"}, done_);
  }
  EXPECT_THAT(told(events_in(lines_of(a_), {})), testing::SizeIs(1));
}

TEST_F(Attempts, OneInDoubtStaysIfItsRepeatCameMuchLater) {
  const client::Call call{.verb = client::Verb::stop, .id = "1"};
  record_call(a_, plant_, call, unknown_);
  record_call(b_, plant_, call, done_);
  std::string lines = lines_of(a_);
  parse_lines(lines_of(b_), [&](Entry entry) {
    entry.time += 2 * kOverlap;
    lines += line_of(entry);
  });
  EXPECT_THAT(told(events_in(lines, {})),
              ElementsAre("stop: may or may not have been done: it moved", "stop: Done."));
}

TEST_F(Attempts, HostsThatBothRecordedOneComeToTellTheSame) {
  const client::Call call{.verb = client::Verb::stop, .id = "1"};
  for (History* history : {&b_, &a_}) record_call(*history, plant_, call, done_);
  a_.log().add(lines_of(b_));
  b_.log().add(lines_of(a_));
  const auto view = [](History& history) {
    std::vector<std::string> texts;
    for (const Event& event : events_in(lines_of(history), {})) texts.push_back(encode(event));
    return texts;
  };
  EXPECT_EQ(view(a_), view(b_));
  EXPECT_THAT(told(events()), ElementsAre("stop: Done."));
  // Or they would pass it round for ever.
  const Position end = a_.log().end();
  a_.log().add(lines_of(b_));
  EXPECT_EQ(a_.log().end(), end);
}

TEST_F(Attempts, AHostWhoseClockIsBehindDoesNotReplaceOneThatItHas) {
  const client::Call call{.verb = client::Verb::stop, .id = "1"};
  record_call(b_, plant_, call, done_);
  parse_lines(lines_of(b_), [&](Entry entry) {
    entry.time += 1h;
    a_.log().add(line_of(entry));
  });
  record_call(a_, plant_, call, {.result = client::Result::done, .message = "A repeat."});
  EXPECT_THAT(told(events_in(lines_of(a_), {})), ElementsAre("stop: Done."));
}

TEST(Sources, NewsReachesEveryLiveHostWhicheverAreDown) {
  constexpr std::uint32_t kMostHosts = 10;
  for (std::uint32_t hosts = 1; hosts <= kMostHosts; ++hosts) {
    for (std::uint32_t live = 1; live < 1U << hosts; ++live) {
      const auto is_live = [&](std::uint32_t host) { return (live >> host & 1) != 0; };
      std::uint32_t told = live & -live;
      for (std::uint32_t step = 0; step < hosts * hosts; ++step) {
        const std::uint32_t host = step % hosts;
        for (const std::uint32_t source : sources_of(host, hosts, is_live)) {
          if (is_live(host) && (told >> source & 1) != 0) told |= 1U << host;
        }
      }
      ASSERT_EQ(told, live) << hosts;
    }
  }
  EXPECT_EQ(sources_of(0, 300, [](std::uint32_t) { return true; }).size(), 2);
}

TEST(Events, AFractionIsNoWholeNumber) {
  EXPECT_TRUE(decode(R"({"event":"fault","cycle":1,"total":2})"));
  EXPECT_FALSE(decode(R"({"event":"fault","cycle":1e80})"));
  EXPECT_FALSE(decode(R"({"event":"fault","total":-1.5})"));
}

}  // namespace
}  // namespace vplc::history
