#include "store/slot.hpp"

#include <deque>
#include <future>
#include <ranges>

#include "base/random.hpp"
#include "eventually.hpp"
#include "plant/scratch.hpp"
#include "replica/start/save_times.hpp"
#include "st/wrapped_program.hpp"
#include "store/flusher.hpp"
#include "store/memory_disk.hpp"

namespace vplc::store {
namespace {

using namespace std::chrono_literals;
using replica::Checkpoint;
using replica::kLedgerBytes;
using wire::Epoch;

constexpr std::uint32_t kId = 5;
constexpr Checkpoint kCheckpoint{{Epoch{8}, 100}, Epoch{9}, true};

/// Each write waits at a gate that the test holds.
struct GatedDisk : MemoryDisk {
  std::error_code append(ByteView bytes) override {
    const std::scoped_lock lock(gate);
    return MemoryDisk::append(bytes);
  }
  std::error_code replace(const Pieces& pieces) override {
    const std::scoped_lock lock(gate);
    return MemoryDisk::replace(pieces);
  }
  std::mutex gate;
};

class SlotTest : public plant::Scratch {
 protected:
  SlotTest() { restart("Count : DINT; Old : INT;"); }

  /// As a host that starts with a program that has these retained variables.
  void restart(const std::string& retained, const Past& past = {}) {
    write_file(folder_ / "p.st", "PROGRAM P VAR RETAIN " + retained +
                                     " END_VAR VAR Scratch : DINT := 3; END_VAR"
                                     " Scratch := Count; END_PROGRAM");
    program_ = st::compile({folder_ / "p.st"}, {.cache_folder = folder_ / "cache"});
    const ByteView image = program_->initial_image();
    log_.emplace(disk_);
    slot_.emplace(kId, program_, std::make_shared<Bytes>(image.begin(), image.end()), *log_, 0,
                  nullptr, past);
  }

  /// A state in which every other byte is `fill`.
  Bytes state_with(std::int32_t count, std::uint8_t fill = 1) {
    Bytes state(kLedgerBytes + program_->initial_image().size(), fill);
    const st::Tag tag = program_->find_tag("Count");
    std::ranges::copy(program_->parse(tag, std::to_string(count)),
                      &state[kLedgerBytes + tag.region.offset]);
    return state;
  }

  std::string restored(std::string_view name) {
    const Bytes state = slot_->restore({}).value().state;
    const st::Tag tag = program_->find_tag(name);
    return program_->format(tag, {&state[kLedgerBytes + tag.region.offset], tag.region.size});
  }

  void flush() {
    slot_->collect(*log_);
    ASSERT_FALSE(log_->flush());
    ASSERT_TRUE(slot_->confirm());
  }

  GatedDisk disk_;
  std::shared_ptr<const st::Program> program_;
  std::optional<Log> log_;
  std::optional<Slot> slot_;
};

TEST_F(SlotTest, ConfirmsTheLatestSaveOnceAndOnlyAfterTheFlush) {
  EXPECT_FALSE(slot_->restore({}));
  ASSERT_TRUE(slot_->save({{Epoch{8}, 99}}, state_with(41), 10s));
  ASSERT_TRUE(slot_->save(kCheckpoint, state_with(42), 10s));
  slot_->save_start({Epoch{8}});
  EXPECT_EQ(restored("Count"), "42");
  EXPECT_FALSE(slot_->take_saved());
  EXPECT_FALSE(slot_->take_start_saved());
  flush();
  EXPECT_EQ(slot_->take_saved(), kCheckpoint);
  EXPECT_EQ(slot_->take_start_saved(), replica::StartRecord{Epoch{8}});
  EXPECT_FALSE(slot_->take_saved());
  EXPECT_FALSE(slot_->take_start_saved());
}

TEST_F(SlotTest, RestoresOnlyWhatIsRetainedAfterARestart) {
  ASSERT_TRUE(slot_->save(kCheckpoint, state_with(42), 10s));
  flush();
  restart("Count : DINT; Old : INT;");
  EXPECT_EQ(slot_->on_disk().checkpoint, kCheckpoint);
  EXPECT_EQ(restored("Count"), "42");
  EXPECT_EQ(restored("Scratch"), "3");
  EXPECT_EQ(slot_->restore(25s)->state[offsetof(replica::Ledger, time)], 1);
  EXPECT_EQ(slot_->restore(25s)->age, 15s);
  EXPECT_EQ(slot_->restore(5s)->age, -5s);
}

TEST_F(SlotTest, GivesNoLaterVariableTheValueOfOneThatARevisionHasDropped) {
  const std::string declared = "Count : DINT; Old : INT := 5; Timers : ARRAY[1..2] OF CTU;";
  restart(declared);
  Bytes state = state_with(42);
  const replica::Ledger ledger{.revision = 3};
  std::memcpy(state.data(), &ledger, sizeof ledger);
  ASSERT_TRUE(slot_->save(kCheckpoint, state, 10s));
  flush();
  restart(declared, {.dropped_in = {{"COUNT", 3}, {"OLD", 4}, {"TIMERS[].PV", 4}}});
  EXPECT_EQ(restored("Count"), "42");
  EXPECT_EQ(restored("Old"), "5");
  EXPECT_EQ(restored("Timers[2].PV"), "0");
  EXPECT_EQ(restored("Timers[2].CV"), "257");
  EXPECT_EQ(slot_->leave_to_start(), replica::StartLeave::given);
}

TEST_F(SlotTest, TheLogHasEveryRetainedByteOfTheLastSaveHoweverFewChangeBetweenSaves) {
  const std::string declared = "Count : DINT; Table : ARRAY[1..5000] OF BYTE;";
  restart(declared);
  const Region table = program_->find_tag("Table").region;
  Bytes state = state_with(0);
  Random random(1);
  wire::Birth birth = 0;
  for (wire::Cycle cycle = 1; cycle <= 400; ++cycle) {
    for (auto left = random.below(3); left > 0; --left)
      ++state[kLedgerBytes + table.offset + random.below(table.size)];
    if (random.below(40) == 0) slot_->save_start({.birth = ++birth});
    ASSERT_TRUE(slot_->save(
        {.scan = {Epoch{8}, cycle}, .final = random.below(20) == 0, .birth = birth}, state, 10s));
    if (random.below(3) == 0) continue;
    flush();
    if (random.below(20) == 0) restart(declared);
    ASSERT_TRUE(
        std::ranges::equal(ByteView(log_->find(kId)->image).subspan(table.offset, table.size),
                           ByteView(state).subspan(kLedgerBytes + table.offset, table.size)))
        << cycle;
  }
}

/// A program as releases up to 0.6.0 described it.
struct WithoutNotes : st::WrappedProgram {
  explicit WithoutNotes(const std::shared_ptr<const st::Program>& program)
      : WrappedProgram(program), text(program->layout()) {
    text.replace(text.find("\"notes\""), 7, "\"other\"");
  }
  [[nodiscard]] const std::string& layout() const override { return text; }
  std::string text;
};

TEST_F(SlotTest, GivesValuesThatWereStoredByNumberOnlyToTheProgramThatStoredThem) {
  const auto edition = [&](const std::string& names, const std::string& body) {
    write_file(folder_ / "p.st", "TYPE E : (" + names +
                                     "); END_TYPE PROGRAM P VAR RETAIN "
                                     "v : ARRAY[E#A..E#Z] OF INT; END_VAR " +
                                     body + " END_PROGRAM");
    const auto program = st::compile({folder_ / "p.st"}, {.cache_folder = folder_ / "cache"});
    const ByteView image = program->initial_image();
    return replica::make_edition(program, std::make_shared<Bytes>(image.begin(), image.end()));
  };
  const replica::Edition old = edition("A, B, C, Z", "v[B] := 1;");
  slot_.emplace(kId, std::make_shared<WithoutNotes>(old.program), old.initial_image, *log_);
  const replica::Ledger ledger{.edition = old.id, .revision = 3};
  Bytes state(kLedgerBytes + old.initial_image->size());
  std::memcpy(state.data(), &ledger, sizeof ledger);
  ASSERT_TRUE(slot_->save(kCheckpoint, state, {}));
  flush();
  const auto may_start = [&](const replica::Edition& next, std::uint64_t revision) {
    Slot slot(kId, next.program, next.initial_image, Log(disk_));
    struct : replica::Request {
      void finish(replica::Outcome /*outcome*/) noexcept override {}
    } offer;
    offer.kind = replica::Request::Kind::offer;
    offer.offered = next;
    offer.offered.provenance.revision = revision;
    offer.as_newest = true;
    slot.take_offer(offer);
    return slot.leave_to_start() == replica::StartLeave::given;
  };
  EXPECT_TRUE(may_start(old, 0));
  EXPECT_FALSE(may_start(edition("A, C, B, Z", "v[B] := 1;"), 0));
  EXPECT_FALSE(may_start(edition("A, C, B, Z", "v[B] := 1;"), 4));
  // As when a later release compiles the same revision to other code.
  EXPECT_TRUE(may_start(edition("A, B, C, Z", "v[B] := 2;"), 3));
}

TEST_F(SlotTest, WritesOnlyRetainedChangesUntilTheRunEnds) {
  restart(
      "Count : DINT; END_VAR VAR Trace : ARRAY[1..4000] OF DINT; END_VAR VAR RETAIN Last : SINT;");
  ASSERT_TRUE(slot_->save({{Epoch{8}, 1}}, state_with(41), {}));
  flush();
  const std::size_t before = disk_.file->size();
  Bytes state = state_with(42, 7);
  std::fill_n(state.begin(), kLedgerBytes, 1);
  ASSERT_TRUE(slot_->save({{Epoch{8}, 2}}, state, {}));
  flush();
  EXPECT_LT(disk_.file->size() - before, 100);
  MemoryDisk after_cut = disk_;
  ASSERT_TRUE(slot_->save(kCheckpoint, state, {}));
  flush();
  EXPECT_EQ(Log(disk_).find(kId)->image, Bytes(state.begin() + kLedgerBytes, state.end()));
  disk_.file = after_cut.file;
  restart("Last : SINT; Count : DINT;");
  EXPECT_EQ(restored("Count"), "42");
  EXPECT_EQ(restored("Last"), "7");
}

TEST(SaveTimes, AllCopiesSaveOnceInEachRoundAndInItsLastBeat) {
  Random random(1);
  for (const Duration period : {2ms, 7ms, 20ms, 50ms, 73ms, 100ms}) {
    const Duration phase(random.below(replica::kDiskRound.count()));
    Instant now(1h);
    std::optional<Instant> last_round;
    for (int saves = 0; saves < 200; ++saves) {
      const Instant next = replica::next_save(now, phase, period, 75'000, random);
      for (now += period; now + period <= next;) now += period;
      const Instant round = replica::next_step(now, replica::kDiskRound, phase);
      ASSERT_EQ(replica::next_step(now, replica::kDiskBeat, phase), round);
      ASSERT_EQ(last_round.value_or(round - replica::kDiskRound), round - replica::kDiskRound);
      last_round = round;
    }
  }
}

TEST_F(SlotTest, AStateOfAnEarlierProgramGivesWayToTheNextSave) {
  restart("Table : ARRAY[1..99] OF INT; Count : DINT;");
  ASSERT_TRUE(slot_->save(kCheckpoint, state_with(42), 10s));
  flush();
  restart("Count : DINT; Old : INT;");
  slot_->prefault();
  EXPECT_EQ(restored("Count"), "42");
  EXPECT_EQ(restored("Scratch"), "3");
  ASSERT_TRUE(slot_->save(kCheckpoint, state_with(43), 11s));
  EXPECT_EQ(restored("Count"), "43");
  EXPECT_EQ(restored("Scratch"), "3");
  flush();
  EXPECT_EQ(log_->find(kId)->layout, program_->layout());
}

TEST_F(SlotTest, CarriesValuesIntoAChangedProgram) {
  ASSERT_TRUE(slot_->save(kCheckpoint, state_with(42), 10s));
  flush();
  restart("Added : LINT := 7; Table : ARRAY[1..99] OF INT; Count : DINT;");
  EXPECT_EQ(restored("Count"), "42");
  EXPECT_EQ(restored("Added"), "7");
  EXPECT_THAT(slot_->losses(), testing::ElementsAre(testing::HasSubstr("Old")));
}

TEST_F(SlotTest, AStuckDiskHoldsUpNoSaveAndRaisesAnAlarm) {
  std::optional<Flusher> flusher;
  {
    const std::scoped_lock stuck(disk_.gate);
    flusher.emplace(*log_, std::vector{&*slot_}, [] {});
    ASSERT_TRUE(eventually([&] { return flusher->alarms().slow; }));
    ASSERT_TRUE(eventually([&] { return slot_->save(kCheckpoint, state_with(42), {}); }));
    EXPECT_FALSE(slot_->take_saved());
  }
  EXPECT_TRUE(eventually([&] { return slot_->take_saved() == kCheckpoint; }));
  EXPECT_TRUE(eventually([&] { return flusher->alarms() == Alarms{}; }));
}

TEST_F(SlotTest, ASlowDiskFailsOnlyOnceItHasHungForTenSeconds) {
  std::optional<Flusher> flusher;
  const Instant before = os::now();
  {
    const std::scoped_lock stuck(disk_.gate);
    flusher.emplace(*log_, std::vector{&*slot_}, [] {});
    ASSERT_TRUE(eventually([&] { return flusher->alarms().slow; }));
    EXPECT_FALSE(flusher->fails(before + 10s));
    EXPECT_TRUE(flusher->fails(os::now() + 9s));
  }
  EXPECT_TRUE(eventually([&] { return !flusher->fails(os::now() + 1h); }));
}

TEST_F(SlotTest, TheWaitForAFlushGivesTheErrorOfTheLastState) {
  disk_.capacity = 100;
  const Flusher flusher(*log_, {&*slot_}, [] {});
  ASSERT_TRUE(eventually([&] { return slot_->save(kCheckpoint, state_with(42), {}); }));
  EXPECT_TRUE(flusher.await_flush());
}

struct SlowDisk : MemoryDisk {
  std::error_code append(ByteView bytes) override {
    os::sleep_until(os::now() + delay.load());
    return MemoryDisk::append(bytes);
  }
  std::atomic<Duration> delay{300ms};
};

TEST_F(SlotTest, WritesThatStaySlowRaiseTheAlarmAndThenCountAsAFailure) {
  SlowDisk disk;
  Log log(disk);
  const Flusher flusher(log, {&*slot_}, [] {});
  const auto while_saving = [&](const auto& condition) {
    return eventually([&] { return slot_->save(kCheckpoint, state_with(42), {}) && condition(); });
  };
  EXPECT_TRUE(while_saving([&] { return flusher.alarms().slow; }));
  disk.delay = 1100ms;
  EXPECT_TRUE(while_saving([&] { return flusher.fails(os::now() + 8s); }));
}

TEST_F(SlotTest, AFullDiskConfirmsNothingUntilSpaceReturns) {
  disk_.capacity = 100;
  ASSERT_TRUE(slot_->save(kCheckpoint, state_with(42), {}));
  const Flusher flusher(*log_, {&*slot_}, [] {});
  ASSERT_TRUE(eventually([&] { return flusher.alarms().full; }));
  EXPECT_FALSE(slot_->take_saved());
  {
    const std::scoped_lock lock(disk_.gate);
    disk_.capacity = SIZE_MAX;
  }
  EXPECT_TRUE(eventually([&] { return slot_->take_saved() == kCheckpoint; }));
  EXPECT_FALSE(flusher.alarms().full);
}

/// More whole states wait for the writer than go in one frame.
class ManySlotsTest : public SlotTest {
 protected:
  struct MeasuredDisk : MemoryDisk {
    std::error_code append(ByteView bytes) override {
      longest = std::max(longest, bytes.size());
      return MemoryDisk::append(bytes);
    }
    std::size_t longest = 0;
  };
  static constexpr std::uint32_t kSlots = 40;

  void SetUp() override {
    restart("Count : DINT; Table : ARRAY[1..25000] OF DINT;");
    const ByteView initial = program_->initial_image();
    const auto image = std::make_shared<Bytes>(initial.begin(), initial.end());
    log_.emplace(shared_disk_);
    ASSERT_FALSE(log_->flush());
    for (std::uint32_t id = 0; id < kSlots; ++id) {
      all_.push_back(&slots_.emplace_back(id, program_, image, *log_));
      ASSERT_TRUE(all_.back()->save(kCheckpoint, state_with(42, id), {}));
    }
  }

  void flush() {
    const Flusher flusher(*log_, all_, [] {});
  }

  /// How many states a host would find in the file. Each must be as it was saved.
  std::uint32_t states_in(ByteView file) {
    MemoryDisk disk;
    disk.file.emplace(file.begin(), file.end());
    const Log reread(disk);
    std::uint32_t found = 0;
    for (std::uint32_t id = 0; id < kSlots; ++id) {
      const Entry* const entry = reread.find(id);
      if (entry == nullptr) continue;
      const Bytes state = state_with(42, id);
      EXPECT_TRUE(std::ranges::equal(entry->image, ByteView(state).subspan(kLedgerBytes))) << id;
      ++found;
    }
    return found;
  }

  MeasuredDisk shared_disk_;
  std::deque<Slot> slots_;
  std::vector<Slot*> all_;
};

TEST_F(ManySlotsTest, WholeStatesGoInSeveralWritesAndAreAllConfirmed) {
  flush();
  EXPECT_GT(shared_disk_.longest, program_->initial_image().size());
  EXPECT_LT(shared_disk_.longest, 1 << 20);
  EXPECT_EQ(states_in(*shared_disk_.file), kSlots);
  for (Slot& slot : slots_) EXPECT_EQ(slot.take_saved(), kCheckpoint);
}

TEST_F(ManySlotsTest, APowerCutAmongTheWritesLosesOnlyTheFrameThatItTears) {
  flush();
  const ByteView file = *shared_disk_.file;
  const std::size_t state_bytes = log_->find(0)->image.size() + log_->find(0)->ledger_record.size();
  for (std::size_t cut = state_bytes; cut < file.size(); cut += state_bytes) {
    const std::size_t kept = states_in(file.first(cut)) * state_bytes;
    EXPECT_LE(kept, cut);
    EXPECT_GT(kept + shared_disk_.longest + state_bytes, cut);
  }
}

TEST_F(ManySlotsTest, ADiskThatFillsAmongTheWritesConfirmsNothingAndForgetsNothing) {
  shared_disk_.capacity = 2 << 20;
  flush();
  EXPECT_GT(states_in(*shared_disk_.file), 0);
  for (Slot& slot : slots_) EXPECT_EQ(slot.take_saved(), std::nullopt);
  shared_disk_.capacity = 8 << 20;
  flush();
  EXPECT_EQ(states_in(*shared_disk_.file), kSlots);
  for (Slot& slot : slots_) EXPECT_EQ(slot.take_saved(), kCheckpoint);
}

TEST_F(SlotTest, ASaveThatRacesTheWriterIsNeverStoredInPart) {
  restart("Count : DINT; Table : ARRAY[1..200] OF DINT;");
  const Region table = program_->find_tag("Table").region;
  constexpr wire::Cycle kLast = 20'000;
  std::future<void> lane = std::async(std::launch::async, [&] {
    for (wire::Cycle cycle = 1; cycle <= kLast; ++cycle) {
      const Bytes state(kLedgerBytes + program_->initial_image().size(), cycle % 256);
      while (!slot_->save({{Epoch{8}, cycle}}, state, {})) std::this_thread::yield();
    }
  });
  std::size_t mixed = 0;
  for (wire::Cycle cycle = 0; cycle != kLast; std::this_thread::yield()) {
    slot_->collect(*log_);
    EXPECT_FALSE(log_->flush());
    if (const Entry* const entry = log_->find(kId)) {
      cycle = entry->on_disk.checkpoint.scan.cycle;
      const ByteView stored = ByteView(entry->image).subspan(table.offset, table.size);
      mixed += stored.size() - std::ranges::count(stored, cycle % 256);
    }
  }
  EXPECT_EQ(mixed, 0);
}

}  // namespace
}  // namespace vplc::store
