#include <utility>

#include "capture/taped_case.hpp"
#include "capture/track.hpp"
#include "history/captures.hpp"
#include "history/reading.hpp"

namespace vplc::capture {
namespace {

using plant::refuses;
using testing::ElementsAre;

class RecorderTest : public ProgramCase {
 protected:
  RecorderTest() {
    line_.run(compile("Jam : BOOL; Level : REAL; Bulk : ARRAY[1..100000] OF BYTE;"));
  }

  Table read(const Query& query) { return recorder_->read("line", query); }
  void watch(const std::string& text) {
    history::record_conditions(history_, "line", conditions_in(text), "", "");
    recorder_->catch_up();
  }
  void pulse() {
    line_.set("Jam", "TRUE");
    line_.scan();
    line_.set("Jam", "FALSE");
  }
  std::vector<std::string> saved() {
    std::vector<std::string> ids;
    for (const Label& label : recorder_->list("line").saved) ids.push_back(label.id());
    std::ranges::sort(ids, {}, [](const std::string& id) { return cycle_in_id(id, "line"); });
    return ids;
  }
  /// "NAME+CYCLE-CYCLE" for each BOOL that has risen and fallen.
  static std::string edges_in(const Listing& listing) {
    std::string text;
    for (const auto& [name, edges] : listing.signals) {
      text += name;
      for (const Edge& edge : edges)
        text += fmt::format("{}{}", edge.value ? '+' : '-', edge.cycle);
    }
    return text;
  }
  Listing list() { return decode_listing(encode(recorder_->list("line"))); }
  void run_for_a_minute() {
    for (int second = 0; second < 60; ++second) {
      line_.scan(100);
      recorder_->catch_up();
    }
  }
  void go_on_in_new_epoch(Cycle cycle) {
    line_.next.scan = {wire::epoch_above(line_.next.scan.epoch, 1), cycle};
    line_.next.whole = true;
  }
  void restart() {
    recorder_.reset();
    recorder_ = std::make_unique<Recorder>(host_, Hooks{});
  }

  plant::Host host_{.name = "host1", .data_folder = folder_};
  history::History history_{host_};
  std::unique_ptr<Recorder> recorder_ =
      std::make_unique<Recorder>(host_, history::capture_hooks(history_));
  TapedController line_{*recorder_, "line", 10ms};
};

TEST_F(RecorderTest, TellsWhenItsNewestScanIsOld) {
  const Instant ahead = std::exchange(line_.next.at, os::now() - 20s);
  line_.scan(5);
  EXPECT_GE(decode_table(encode(read({})), {}).age, 10s);
  EXPECT_FALSE(list().is_current);
  line_.next.at = ahead;
  line_.scan(5);
  EXPECT_EQ(read({}).age, 0s);
  EXPECT_TRUE(list().is_current);
}

TEST_F(RecorderTest, HasTheLastTenSecondsHoweverLongItHasRun) {
  for (int second = 0; second < 60; ++second) {
    line_.set("Level", fmt::to_string(second));
    line_.scan(100);
    recorder_->catch_up();
  }
  pulse();
  line_.scan(2);
  EXPECT_EQ(cycles_in(read({})), "5003-6002");
  const Table table = read({.tags = {"jam", "Level"}, .last = 2s});
  EXPECT_EQ(changes_in(table), "5803:FALSE 6001:TRUE 6002:FALSE");
  EXPECT_EQ(changes_in(table, 1), "5803:58.0 5901:59.0");
  EXPECT_EQ(changes_in(read({.tags = {"Level"}, .cycle = 5003})), "5003:50.0");
  EXPECT_EQ(cycles_in(read({.cycle = 6003})), "");
}

TEST_F(RecorderTest, APulseIsKnownLongAfterItsScansAndItsProgramHaveGone) {
  line_.scan(5);
  pulse();
  line_.scan(2);
  EXPECT_EQ(edges_in(list()), "Jam+6-7");
  run_for_a_minute();
  line_.run(compile("Added : BOOL := TRUE; Eyes : ARRAY[1..2] OF R_TRIG; Jam : BOOL;"));
  line_.scan();
  line_.set("Eyes[2].CLK", "TRUE");
  run_for_a_minute();
  EXPECT_EQ(edges_in(merge(list(), list())), "Eyes[2].CLK+6010Jam+6-7");
  EXPECT_THAT(saved(), ElementsAre());
}

TEST_F(RecorderTest, NoChangeIsKnownOfAnUndoneScanOrPutInAScanAfterAGap) {
  line_.scan(5);
  pulse();
  EXPECT_EQ(edges_in(list()), "");
  go_on_in_new_epoch(6);
  line_.scan(5);
  line_.set("Jam", "TRUE");
  go_on_in_new_epoch(20);
  pulse();
  run_for_a_minute();
  EXPECT_EQ(edges_in(list()), "Jam-21");
  const Listing other{.signals = {{"Jam", {{15, {}, true}, {21, {}, false}}}}};
  EXPECT_EQ(edges_in(merge(other, list())), "Jam+15-21");
}

TEST_F(RecorderTest, AHostThatKnowsOnlyAnEarlierRunHasNoSayInTheList) {
  line_.scan(5);
  const Listing stale{.released = 900, .birth = {7}, .time = 1h, .signals = {{"Jam", {{3}}}}};
  EXPECT_EQ(merge(stale, list()).released, 4U);
  EXPECT_EQ(edges_in(merge(list(), stale)), "");
}

TEST_F(RecorderTest, InputsAndPlainVariablesAreFollowedHoweverManyBoolsThereAre) {
  line_.run(compile("Many : ARRAY[1..99999] OF BOOL; Jam AT %IX9.3 : BOOL; Stop : BOOL;"));
  line_.scan(5);
  line_.set("Stop", "TRUE");
  for (int count = 0; count < 3; ++count) {
    pulse();
    line_.scan(2);
  }
  EXPECT_EQ(edges_in(merge(list(), list())), "Jam+9-10+12-13Stop+6");
  EXPECT_FALSE(list().has_all_signals);
}

TEST_F(RecorderTest, NeitherShowsNorActsOnAScanThatIsUndone) {
  watch("Jam");
  line_.scan(5);
  pulse();
  line_.next.follows_secure = false;
  line_.scan(3);
  EXPECT_EQ(cycles_in(read({})), "1-5");
  go_on_in_new_epoch(8);
  line_.next.follows_secure = true;
  line_.scan(300);
  EXPECT_EQ(changes_in(read({{"Jam"}})), "1:FALSE");
  EXPECT_EQ(read({}).missing(), 2U);
  EXPECT_THAT(saved(), ElementsAre());
}

TEST_F(RecorderTest, AConditionOfAnUndoneScanCountsWhenTheNewPrimaryMeetsItToo) {
  watch("Jam");
  line_.scan(5);
  pulse();
  go_on_in_new_epoch(6);
  pulse();
  line_.scan(300);
  EXPECT_THAT(saved(), ElementsAre("line-6"));
}

TEST_F(RecorderTest, ASavedCaptureNeedsNeitherOfItsPrograms) {
  line_.set("Level", "7");
  line_.scan(900);
  line_.run(compile("Added : INT := 3; Level : DINT := 8;"));
  line_.next.faulted_in = 901;
  line_.scan(100);
  EXPECT_EQ(recorder_->link("line", Cause::fault, 0), "line-901");
  EXPECT_THROW(read({.saved = 901}), NotYet);
  line_.scan(200);
  restart();
  const Table table = read({.tags = {"Level", "Added", "Jam", "Levl"}, .saved = 901});
  EXPECT_EQ(cycles_in(table), "102-1101");
  EXPECT_EQ(changes_in(table), "102:7.0 901:8");
  EXPECT_EQ(changes_in(table, 1), "102: 901:3");
  EXPECT_EQ(changes_in(table, 2), "102:FALSE 901:");
  EXPECT_EQ(table.columns[1].problem + table.columns[2].problem, "");
  EXPECT_THAT(table.columns[3].problem, testing::HasSubstr("did you mean"));
  EXPECT_THROW(read({.saved = 5000}), NotHere);
}

TEST_F(RecorderTest, AHostThatStopsKeepsWhatItHasOfACapture) {
  line_.scan(50);
  EXPECT_EQ(recorder_->link("line", Cause::trip, 49), "line-51");
  line_.next.tripped_in = 51;
  line_.scan(10);
  restart();
  EXPECT_EQ(cycles_in(read({.saved = 51})), "1-59");
}

TEST_F(RecorderTest, ThePrimaryThatToldOfATripKeepsItsCaptureThoughItIsDeposed) {
  line_.scan(50);
  EXPECT_EQ(recorder_->link("line", Cause::trip, 49), "line-51");
  go_on_in_new_epoch(50);
  line_.scan(300);
  EXPECT_THAT(saved(), ElementsAre("line-51"));
}

TEST_F(RecorderTest, ANewCopyKeepsNothingForAnOldTrip) {
  line_.next.scan.cycle = 1000;
  line_.next.tripped_in = 700;
  line_.scan(300);
  EXPECT_THAT(saved(), ElementsAre());
}

TEST_F(RecorderTest, EndlessTripsAreRationedAndLeaveRoomForAFault) {
  for (int trip = 0; trip < 30; ++trip, line_.next.at += 3s) {
    line_.next.tripped_in = line_.next.scan.cycle;
    line_.scan(300);
    recorder_->catch_up();
  }
  EXPECT_EQ(std::ssize(saved()), Track::kCapturesAtOnce + 1);
  EXPECT_EQ(recorder_->link("line", Cause::trip, 0), "");
  line_.next.faulted_in = 9001;
  line_.scan(300);
  EXPECT_EQ(saved().back(), "line-9001");
}

TEST_F(RecorderTest, EachKindOfConditionFiresAsItTurnsTrue) {
  const std::vector<std::pair<std::string, Cycle>> cases{
      {"Level>1", 2},   {"Level >= 1", 1}, {"Level = 2.0", 2}, {"Level <> 0", 1},
      {"Level < 0", 4}, {"Level <= 0", 3}, {"not Jam", 3},     {"Bulk[7].1", 2}};
  for (const auto& [text, offset] : cases) {
    line_.set("Level", "0");
    line_.scan();
    watch(text);
    const Cycle before = line_.next.scan.cycle - 1;
    for (const int level : {1, 2, 0, -1}) {
      line_.set("Level", fmt::to_string(level));
      line_.set("Jam", level > 0 ? "1" : "0");
      line_.set("Bulk[7]", fmt::to_string(std::max(level, 0)));
      line_.scan();
    }
    line_.scan(300);
    ASSERT_FALSE(saved().empty()) << text;
    EXPECT_EQ(saved().back(), fmt::format("line-{}", before + offset)) << text;
  }
}

TEST_F(RecorderTest, EachConditionWithinACaptureIsToldOnceAndNamedInIt) {
  line_.scan(10);
  watch("Jam; Level > 1; Level > 2");
  for (int round = 0; round < 2; ++round) {
    pulse();
    line_.scan(20);
    line_.set("Level", "3");
    line_.scan();
    line_.set("Level", "0");
  }
  line_.scan(300);
  const std::vector<Label> kept = recorder_->list("line").saved;
  ASSERT_EQ(kept.size(), 1U);
  EXPECT_EQ(kept.front().detail, "Jam; Level > 1; Level > 2");
  std::vector<std::string> met;
  for (const history::Event& event : history::events_in(history_.log().newest(100, {}), {})) {
    if (event.kind == "capture") met.push_back(event.message + " in " + event.capture);
  }
  EXPECT_THAT(met, testing::UnorderedElementsAre("met the condition Jam in line-11",
                                                 "met the condition Level > 1 in line-11",
                                                 "met the condition Level > 2 in line-11"));
}

TEST_F(RecorderTest, ALongerPeriodLeavesAnOpenCaptureItsScansAndItsTime) {
  line_.scan(1000);
  line_.next.faulted_in = 1001;
  line_.scan(101);
  recorder_->catch_up();
  recorder_->add_seat({.name = "line", .id = line_.next.controller, .period = 1s});
  recorder_->catch_up();
  line_.scan(2);
  ASSERT_THAT(saved(), ElementsAre("line-1001"));
  EXPECT_EQ(cycles_in(read({.saved = 1001})), "202-1102");
}

TEST_F(RecorderTest, AConditionComparesWideTextByItsCharacters) {
  line_.run(compile("Name : WSTRING;"));
  line_.scan();
  watch(R"(Name > "$00FF")");
  line_.set("Name", R"("$00FE$FFFF")");
  line_.scan();
  const Cycle cycle = line_.next.scan.cycle;
  line_.set("Name", R"("$0100")");
  line_.scan(300);
  ASSERT_EQ(saved().size(), 1);
  EXPECT_EQ(saved().back(), fmt::format("line-{}", cycle));
}

TEST_F(RecorderTest, ABadConditionIsRefusedWithItsCause) {
  const auto check = [&](const char* text) {
    return [this, text] { recorder_->check_condition("line", text); };
  };
  EXPECT_THAT(check("Level"), refuses("Level is no BOOL"));
  EXPECT_THAT(check("Level == 1"), refuses("== is no comparison"));
  EXPECT_THAT(check("Level != 1"), refuses("Write a condition as"));
  EXPECT_THAT(check("Jam AND Jam"), refuses("Write a condition as"));
  EXPECT_THAT(check("Bulk = 1"), refuses("not a single value"));
  EXPECT_THAT(check("Level > "), refuses("Level"));
  watch("Gone");
  EXPECT_THAT(recorder_->list("line").problems, ElementsAre(testing::HasSubstr("not watched")));
}

TEST_F(RecorderTest, ConditionsOutliveTheHistorysOldestFile) {
  line_.scan();
  watch("Jam");
  for (int megabytes = 0; megabytes < 40; ++megabytes)
    history_.record({{.kind = "alarm", .message = std::string(1U << 20, 'x')}});
  recorder_->catch_up();
  EXPECT_EQ(history::capture_hooks(history_).conditions("line"), "Jam");
}

TEST_F(RecorderTest, ALargeReadWaitsUntilOtherAnswersAreSentButASmallOneDoesNot) {
  for (int cycle = 1; cycle <= 4; ++cycle) {
    line_.fill("Bulk", 100 + cycle);
    line_.scan();
    recorder_->catch_up();
  }
  const auto rows_of = [&](const char* tag) {
    return recorder_->read("line", {{tag}}, recorder_->claim().get()).rows.size();
  };
  std::shared_ptr<Claim> unsent = recorder_->claim();
  unsent->resize(Budget{}.most - (1U << 20));
  EXPECT_THROW(rows_of("Bulk"), NotYet);
  EXPECT_EQ(rows_of("Jam"), 3U);
  unsent.reset();
  EXPECT_EQ(rows_of("Bulk"), 3U);
}

TEST_F(RecorderTest, AFullTapeCostsScansButNoWrongValue) {
  for (int cycle = 1; cycle <= 400; ++cycle) {
    line_.fill("Bulk", cycle % 256);
    line_.set("Level", fmt::to_string(cycle / 7));
    line_.scan();
    if (cycle > 390) recorder_->catch_up();
  }
  const Table table = read({{"Bulk[99999]", "Level"}});
  ASSERT_EQ(table.rows.back().cycle, 399U);
  for (std::size_t row = 0; row < table.rows.size(); ++row) {
    EXPECT_EQ(table.columns[0].at(row), fmt::to_string(table.rows[row].cycle % 256));
    EXPECT_EQ(table.columns[1].at(row), fmt::format("{}.0", table.rows[row].cycle / 7));
  }
}

TEST_F(RecorderTest, BusyControllersGetAShorterSpanAndStillShowWhatLedToATrip) {
  std::deque<TapedController> busy;
  for (const char* name : {"a", "b", "c", "d"})
    busy.emplace_back(*recorder_, name, 10ms).run(programs_[0]);
  for (int cycle = 1; cycle <= 500; ++cycle) {
    if (cycle == 250) busy[0].next.tripped_in = cycle;
    for (TapedController& each : busy) {
      each.fill("Bulk", cycle % 256);
      each.scan();
    }
    line_.scan();
    recorder_->catch_up();
  }
  std::size_t scans = 0;
  for (const char* name : {"a", "b", "c", "d"}) {
    EXPECT_TRUE(recorder_->read(name, {}).label.shortened);
    EXPECT_FALSE(recorder_->read(name, {.last = 500ms}).label.shortened);
    scans += recorder_->read(name, {}).rows.size();
  }
  EXPECT_LE(scans * 100'000, kMostHostBytes);
  EXPECT_EQ(cycles_in(read({})), "1-499");
  EXPECT_FALSE(read({}).label.shortened);
  const Table trip = recorder_->read("a", {.saved = 250});
  EXPECT_TRUE(trip.label.shortened);
  EXPECT_LT(trip.rows.front().cycle, 180U);
  EXPECT_GT(trip.rows.back().cycle, 260U);
}

TEST_F(RecorderTest, AnUndoneScanLeavesNoTraceAndTakesNoWholeState) {
  watch("Jam");
  line_.scan(5);
  line_.set("Jam", "TRUE");
  line_.scan();
  line_.next.scan = {wire::epoch_above(line_.next.scan.epoch, 1), 6};
  line_.next.undoes = true;
  line_.set("Level", "2");
  line_.scan();
  line_.next.undoes = false;
  run_for_a_minute();
  EXPECT_THAT(saved(), ElementsAre());
  EXPECT_EQ(edges_in(list()), "");
  EXPECT_EQ(changes_in(read({.tags = {"Jam"}, .cycle = 6005})), "6005:FALSE");
  EXPECT_EQ(changes_in(read({.tags = {"Level"}, .cycle = 6005})), "6005:2.0");
}

TEST_F(RecorderTest, KnowsAProgramThatIsDeployedAgain) {
  const auto withdrawn = [&] { return programs_.begin() + 1; };
  recorder_->learn(line_.next.controller, line_.next.edition + 1, compile("Again : INT := 4;"));
  line_.run(compile("Again : INT := 4;"));
  programs_.erase(withdrawn());
  line_.scan(3);
  EXPECT_EQ(changes_in(read({.tags = {"Again"}})), "1:4");
}

TEST_F(RecorderTest, AConditionThatTurnedTrueInAGapIsNotMetAfterIt) {
  watch("Jam");
  line_.scan(5);
  line_.set("Jam", "TRUE");
  go_on_in_new_epoch(600);
  run_for_a_minute();
  EXPECT_THAT(saved(), ElementsAre());
}

TEST_F(RecorderTest, AConditionPastTheRateIsToldWithoutACapture) {
  watch("Jam; Level >= 80");
  line_.scan(5);
  for (int count = 0; count < Track::kCapturesAtOnce; ++count) {
    pulse();
    line_.scan(250);
    recorder_->catch_up();
  }
  line_.set("Level", "99");
  line_.scan(250);
  recorder_->catch_up();
  const std::string events = history_.log().newest(100, {}, "line");
  EXPECT_THAT(events, testing::HasSubstr("met the condition Level >= 80"));
  EXPECT_THAT(events, testing::HasSubstr("line-2265"));
  EXPECT_THAT(events, testing::Not(testing::HasSubstr("line-2516")));
  EXPECT_EQ(saved().size(), Track::kCapturesAtOnce);
}

TEST_F(RecorderTest, ConditionsThatAReturningHostRecordsAgainStayRemoved) {
  const std::string topic = "conditions/line";
  history::History away({.name = "away", .data_folder = folder_ / "away"});
  const Hooks hooks = history::capture_hooks(away);
  history::record_conditions(away, "line", {"Jam"}, "", "");
  ASSERT_EQ(hooks.conditions("line"), "Jam");
  watch("Jam");
  watch("");
  for (int count = 0; !away.log().topic(topic).state.empty(); ++count) {
    ASSERT_LT(count, 100'000);
    away.record({.topic = "filler", .state = fmt::format("{:x<2000}", count)});
    if (count % 100 == 0) away.save();
  }
  ASSERT_EQ(hooks.conditions("line"), "Jam");
  EXPECT_EQ(history::capture_hooks(away).conditions("line"), "Jam");
  history_.record({.topic = topic, .state = away.log().topic(topic).state});
  EXPECT_THAT(list().conditions, ElementsAre());
  away.record({.topic = topic, .state = history_.log().topic(topic).state});
  EXPECT_EQ(hooks.conditions("line"), "");
}

TEST_F(RecorderTest, ACaptureThatBeginsAfterItsCauseSaysSo) {
  line_.next.scan.cycle = 82;
  line_.next.faulted_in = 65;
  run_for_a_minute();
  const Query query{.tags = {"Jam"}, .saved = 65};
  EXPECT_THAT(read(query).warnings(query), ElementsAre(testing::HasSubstr("lacks scan 65")));
  const Query whole{.tags = {"Jam"}, .saved = cycle_in_id(recorder_->keep("line", 0, ""), "line")};
  EXPECT_THAT(read(whole).warnings(whole), ElementsAre());
}

TEST_F(RecorderTest, AFailureCostsOnlyTheScansBeforeTheNextWholeOne) {
  std::atomic<bool> fails = false;
  Hooks hooks;
  hooks.conditions = [&](const std::string&) -> std::string {
    if (fails.exchange(false)) throw std::bad_alloc();
    return "";
  };
  Recorder recorder(host_, hooks);
  TapedController other(recorder, "other", 10ms);
  other.run(programs_.front());
  other.set("Jam", "TRUE");
  other.scan(5);
  recorder.catch_up();
  fails = true;
  recorder.catch_up();
  other.scan(5);
  other.next.whole = true;
  other.scan(5);
  EXPECT_EQ(changes_in(recorder.read("other", {.tags = {"Jam"}})), "11:TRUE");
}

TEST_F(RecorderTest, RecordsWithNoBoolKeepNoneFromBeingFollowed) {
  line_.run(compile("Log : ARRAY[1..20000] OF Entry; Belt : Drive;",
                    "TYPE Entry : STRUCT Count : INT; END_STRUCT; "
                    "Drive : STRUCT Jam : BOOL; END_STRUCT; END_TYPE"));
  line_.scan(2);
  line_.set("Belt.Jam", "TRUE");
  line_.scan(3);
  EXPECT_EQ(edges_in(list()), "Belt.Jam+3");
}

}  // namespace
}  // namespace vplc::capture
