// Real hosts and a real field in one process, on loopback.
#include "host/host.hpp"

#include <fmt/core.h>
#include <unistd.h>

#include <thread>

#include "eventually.hpp"
#include "field/field.hpp"
#include "host/event_log.hpp"
#include "host/format.hpp"
#include "lab/faults/faulty_transport.hpp"
#include "plant/keys/keys.hpp"
#include "plant/scratch.hpp"
#include "record/events.hpp"
#include "record/ring.hpp"
#include "store/folder_disk.hpp"
#include "store/log.hpp"
#include "wire/patch.hpp"

namespace vplc::host {
namespace {

using namespace std::chrono_literals;
using replica::Outcome;
using replica::Role;
using replica::RunState;
using testing::HasSubstr;

constexpr std::uint32_t kHosts = 3;

/// Tests that run side by side each have their own address, in a range that `generate` never picks.
plant::GenerateOptions small_plant() {
  const std::string ip = fmt::format("127.255.{}.{}", getpid() / 256 % 255, getpid() % 256);
  return {
      .hosts = kHosts, .controllers = "100ms=1", .host_addresses = {ip}, .field_addresses = {ip}};
}

class HostsWithNoField : public plant::Scratch {
 protected:
  void SetUp() override { start_all(); }

  void start(std::uint32_t index) {
    hosts_[index] = std::make_unique<Host>(
        plant_, index,
        Options{.record_folder = rings(index), .wrap_transport = faults::obeying(board(index))});
  }

  void start_all() {
    for (const plant::Host& host : plant_.hosts) {
      if (!exists(host.data_folder)) format_data_folder(plant_, host.name, host.data_folder);
    }
    for (std::uint32_t index = 0; index < kHosts; ++index) start(index);
  }

  /// Empty: that host does not record.
  [[nodiscard]] virtual std::filesystem::path rings(std::uint32_t /*index*/) const { return {}; }

  [[nodiscard]] std::filesystem::path board(std::uint32_t index) const {
    return folder_ / ("board" + std::to_string(index));
  }

  [[nodiscard]] std::optional<replica::SeatStatus> seat_on(std::uint32_t index) const {
    if (!hosts_[index]) return std::nullopt;
    return hosts_[index]->snapshot().seats.at(0);
  }

  /// The host that owns the controller with a standby in step, once there is one but `other_than`.
  std::uint32_t protected_primary(std::uint32_t other_than = kHosts) {
    std::uint32_t index = 0;
    EXPECT_TRUE(eventually([&] {
      index = (index + 1) % kHosts;
      const auto seat = seat_on(index);
      return index != other_than && seat && seat->role == Role::primary &&
             seat->state == RunState::protected_;
    }));
    return index;
  }

  /// Tries the hosts in turn, as a client does.
  std::shared_ptr<Call> call(const std::function<void(Call&, const st::Program&)>& fill) {
    std::shared_ptr<Call> attempt;
    std::uint32_t turn = 0;
    EXPECT_TRUE(eventually([&] {
      Host* const host = hosts_[turn++ % kHosts].get();
      if (host == nullptr) return false;
      attempt = std::make_shared<Call>();
      attempt->deadline = os::now() + 5s;
      fill(*attempt, *host->loaded(id_)->program);
      return host->submit_and_wait(id_, attempt) == Outcome::done;
    }));
    return attempt;
  }

  void write_target(const Bytes& value) {
    call([&](Call& write, const st::Program& program) {
      write.kind = Call::Kind::write;
      write.id = 1;
      wire::append_patch(write.bytes,
                         {.offset = program.find_tag("BatchTarget").region.offset, .bytes = value});
    });
  }

  Bytes read_target() {
    const auto fill = [](Call& read, const st::Program& program) {
      read.region = program.find_tag("BatchTarget").region;
      read.bytes.resize(read.region.size);
    };
    return call(fill)->bytes;
  }

  const Bytes target_{1, 2, 3, 0};
  plant::Plant plant_ = generated(small_plant());
  std::uint32_t id_ = plant_.controllers[0].id;
  std::array<std::unique_ptr<Host>, kHosts> hosts_;
};

class HostTest : public HostsWithNoField {
 protected:
  /// Waits for the controller to be on its first seat, which it leaves only for a fault or a stall.
  std::uint32_t primary_at_home() {
    const std::uint32_t home = plant_.controllers[0].seats.front();
    EXPECT_TRUE(eventually([&] { return protected_primary() == home; }));
    return home;
  }

  field::Field field_{plant_, 0, {}};
};

class RecordingHosts : public HostTest {
 protected:
  using Lanes = std::set<Address>;

  [[nodiscard]] std::filesystem::path rings(std::uint32_t index) const override {
    std::filesystem::path folder = folder_ / ("rings" + std::to_string(index));
    std::filesystem::create_directories(folder);
    return folder;
  }

  /// The standbys in the last change of them that this host has recorded.
  [[nodiscard]] Lanes named_by(std::uint32_t index) const {
    Lanes named;
    for (const auto& file : std::filesystem::directory_iterator(rings(index))) {
      if (file.path().extension() != record::kRingExtension) continue;
      const record::RingReader ring(file.path());
      for (std::uint64_t batch = 0; batch < ring.written(); ++batch) {
        wire::Reader reader(ring.bytes_of(batch));
        std::variant<record::Reached> event;
        if (ring.controller_of(batch) != id_ || !record::read_event(reader, event)) continue;
        const record::Reached& reached = std::get<0>(event);
        if (!replica::names_standbys(static_cast<replica::Milestone>(reached.milestone))) continue;
        named = {reached.standbys.begin(), reached.standbys.end()};
        named.erase(Address{});
      }
    }
    return named;
  }

  [[nodiscard]] Lanes lanes_up_besides(std::uint32_t primary) const {
    Lanes lanes;
    for (std::uint32_t index = 0; index < kHosts; ++index) {
      if (index != primary && hosts_[index])
        lanes.insert(plant::lane_address(plant_.hosts[index], plant_.controllers[0]));
    }
    return lanes;
  }

  bool primary_names_the_others() {
    return eventually([&] {
      const std::uint32_t primary = protected_primary();
      return named_by(primary) == lanes_up_besides(primary);
    });
  }
};

TEST_F(RecordingHosts, APrimaryNamesItsStandbysAsTheyChange) {
  EXPECT_TRUE(primary_names_the_others());
  hosts_[protected_primary()].reset();
  EXPECT_TRUE(primary_names_the_others());
}

TEST_F(HostTest, ACleanStopAndStartLosesNothing) {
  write_target(target_);
  const wire::Cycle before = seat_on(protected_primary())->cycle;
  for (const auto& host : hosts_) host->set_presence(replica::Presence::shutting_down);
  for (auto& host : hosts_) ASSERT_TRUE(eventually([&] { return host->vacated(); }));
  hosts_ = {};
  start_all();
  EXPECT_EQ(read_target(), target_);
  EXPECT_GT(seat_on(protected_primary())->cycle, before);
}

TEST_F(HostTest, ADiskIsInDoubtOnlyIfItsControllerMayHaveRunElsewhere) {
  write_target(target_);
  for (const auto& host : hosts_) host->set_presence(replica::Presence::shutting_down);
  for (auto& host : hosts_) ASSERT_TRUE(eventually([&] { return host->vacated(); }));
  hosts_ = {};
  const auto memory_after_running = [&](const plant::Plant& plant, std::uint32_t index) {
    { const Host host(plant, index, {}); }
    store::FolderDisk disk(plant.hosts[index].data_folder);
    const store::Log log(disk, 0, plant::read_plant_id(plant));
    const store::Entry* const entry = log.find(id_);
    return entry != nullptr ? entry->on_disk.start.memory : wire::Memory::lost;
  };
  plant::Plant without = plant_;
  without.controllers.clear();
  for (std::uint32_t index = 0; index < kHosts; ++index) {
    EXPECT_EQ(memory_after_running(without, index), wire::Memory::whole);
  }
  start_all();
  EXPECT_EQ(read_target(), target_);

  hosts_ = {};
  plant::Plant elsewhere = plant_;
  const std::uint32_t left = elsewhere.controllers[0].seats.back();
  elsewhere.controllers[0].seats.pop_back();
  EXPECT_EQ(memory_after_running(elsewhere, left), wire::Memory::partial);
}

TEST_F(HostTest, ASnapshotLeavesOutOnlyASeatWithNoNews) {
  Host& host = *hosts_[protected_primary()];
  // Scans are no news.
  ASSERT_TRUE(eventually([&] {
    const Instant since = os::now();
    const wire::Cycle cycle = host.seat(id_).cycle;
    return eventually([&] { return host.seat(id_).cycle > cycle + 1; }) &&
           host.snapshot(since).seats.empty();
  }));
  EXPECT_EQ(host.snapshot().seats.size(), 1U);

  const Instant before = os::now();
  host.set_presence(replica::Presence::draining);
  EXPECT_TRUE(eventually([&] {
    const auto seats = host.snapshot(before).seats;
    return !seats.empty() && seats[0].role == Role::vacant;
  }));
  EXPECT_TRUE(eventually([&] { return host.snapshot(os::now() - 200ms).seats.empty(); }));

  const Instant vacant = os::now();
  host.set_presence(replica::Presence::serving);
  EXPECT_TRUE(eventually([&] {
    const auto seats = host.snapshot(vacant).seats;
    return !seats.empty() && seats[0].role >= Role::standby;
  }));
}

TEST_F(HostTest, AConfirmedWriteSurvivesTheDeathOfEveryHost) {
  write_target(target_);
  hosts_ = {};
  start_all();
  call([](Call& restart, const st::Program&) { restart.kind = Call::Kind::restart; });
  EXPECT_EQ(read_target(), target_);
}

TEST_F(HostTest, AHostThatReturnsWithADamagedDiskRaisesAnAlarmAndServes) {
  write_target(target_);
  const std::uint32_t primary = primary_at_home();
  hosts_[primary].reset();
  protected_primary(primary);
  write_file(plant_.hosts[primary].data_folder / "retained.log", "not a log at all, but text");
  start(primary);
  EXPECT_TRUE(hosts_[primary]->snapshot().alarms.damaged);
  EXPECT_TRUE(eventually([&] { return seat_on(primary)->role == Role::primary; }));
  EXPECT_EQ(read_target(), target_);
}

// With no coupler answering, a run has no voter until a witness has joined.
TEST_F(HostsWithNoField, ARunSurvivesItsPrimaryAsSoonAsItIsProtected) {
  const std::uint32_t primary = protected_primary();
  hosts_[primary].reset();
  // The successor has a standby again, but no third host is left to be their witness.
  const auto has_succeeded = [&](std::uint32_t step) {
    const auto seat = seat_on((primary + step) % kHosts);
    return seat->role == Role::primary && seat->standby != wire::kNoSeat &&
           seat->state == RunState::degraded && seat->lacks_witness;
  };
  EXPECT_TRUE(eventually([&] { return has_succeeded(1) || has_succeeded(2); }));
}

TEST_F(HostTest, TheFaultBoardIsolatesAHost) {
  const std::uint32_t primary = protected_primary();
  faults::FaultBoard(board(primary)).set({faults::kCut, faults::kCut, faults::kCut, faults::kCut});
  EXPECT_NE(protected_primary(primary), primary);
}

TEST_F(HostTest, AnswersEveryCallOfManyThreads) {
  Host& host = *hosts_[protected_primary()];
  std::vector<std::shared_ptr<Call>> calls(2000);
  for (std::shared_ptr<Call>& each : calls) {
    each = std::make_shared<Call>();
    each->deadline = os::now() + 1s;
  }
  {
    const auto submit_from = [&](std::size_t first) {
      for (std::size_t i = first; i < calls.size(); i += 2) host.submit(id_ + (i == 0), calls[i]);
    };
    const std::jthread even(submit_from, 0);
    const std::jthread odd(submit_from, 1);
  }
  EXPECT_EQ(calls[0]->wait(), Outcome::not_primary);
  EXPECT_TRUE(eventually([&] { return std::ranges::all_of(calls, &Call::released); }));
}

TEST_F(HostTest, RefusesADataFolderThatIsInUse) {
  EXPECT_THAT([&] { Host second(plant_, 0, {}); },
              testing::ThrowsMessage<std::runtime_error>(HasSubstr("another process")));
}

TEST_F(HostTest, ASlowSeatIsInEveryLookUntilItsStatesHaveSettled) {
  const std::uint32_t primary = protected_primary();
  const Host& host = *hosts_[primary];
  plant::Plant slow = plant_;
  slow.controllers[0].period = 10min;
  EventLog log(slow, primary, host, [](const std::string& /*line*/) {});
  ASSERT_TRUE(eventually([&] { return host.snapshot(os::now() - 1s).seats.empty(); }));
  for (int look = 0; look < 3; ++look) EXPECT_EQ(log.update().seats.size(), 1U);
}

TEST_F(HostTest, LogsAChangeOfRole) {
  const std::uint32_t primary = primary_at_home();
  std::string logged;
  EventLog log(plant_, primary, *hosts_[primary], [&](const std::string& each) { logged += each; });
  const std::string line =
      "event=role controller=\"" + plant_.controllers[0].name + "\" role=owner";
  EXPECT_TRUE(eventually([&] {
    log.update();
    return logged.find(line) != std::string::npos;
  }));
}

}  // namespace
}  // namespace vplc::host
