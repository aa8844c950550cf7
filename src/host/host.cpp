#include "host/host.hpp"

#include <fmt/core.h>

#include <algorithm>
#include <deque>
#include <random>

#include "host/drain_mark.hpp"
#include "host/lane_thread.hpp"
#include "host/spec.hpp"
#include "host/threads.hpp"
#include "plant/keys.hpp"
#include "record/ring.hpp"
#include "store/folder_disk.hpp"

namespace vplc::host {
namespace {

std::optional<wire::SeatIndex> seat_on(const plant::Controller& controller, std::uint32_t host) {
  const auto found = std::ranges::find(controller.seats, host);
  if (found == controller.seats.end()) return std::nullopt;
  return static_cast<wire::SeatIndex>(found - controller.seats.begin());
}

/// Hosts that share a disk and a load would otherwise all rewrite their logs together.
std::size_t random_slack_bytes() {
  constexpr std::size_t kLeast = 4 << 20;
  return kLeast + std::random_device{}() % kLeast;
}

template <std::size_t kSize>
void add(std::array<std::uint64_t, kSize>& sum, const std::array<std::uint64_t, kSize>& part) {
  std::ranges::transform(sum, part, sum.begin(), std::plus{});
}

void add(Snapshot& sum, const LaneReport& lane) {
  sum.counters.scans += lane.counters.scans;
  sum.counters.degraded_scans += lane.counters.degraded_scans;
  sum.counters.missed_periods += lane.counters.missed_periods;
  sum.counters.datagrams_sent += lane.counters.datagrams_sent;
  sum.counters.replication_bytes += lane.counters.replication_bytes;
  add(sum.counters.received, lane.counters.received);
  add(sum.counters.milestones, lane.counters.milestones);
  sum.sockets.sent += lane.socket.sent;
  sum.sockets.received += lane.socket.received;
  sum.sockets.send_errors += lane.socket.send_errors;
  sum.sockets.overflows += lane.socket.overflows;
}

/// All of a lane's controllers may start at once, and each start reports a whole image.
std::size_t ring_bytes(const LaneSetup& lane) {
  std::size_t images = 0;
  for (const controller::Spec& spec : lane.specs) images += spec.initial_image->size();
  const std::size_t usual = record::kLaneRingBytes / (lane.config.fastest ? 1 : 4);
  return std::max(usual, images + record::kLaneRingBytes / 8);
}

}  // namespace

struct Host::Parts {
  struct Seated {
    plant::Loaded loaded;
    std::uint32_t lane;
    /// Those offered since, by edition. Guarded by `offers_mutex`.
    std::map<std::uint64_t, plant::Loaded> offered;
  };

  explicit Parts(const plant::Host& host)
      : disk(host.data_folder), log(disk, random_slack_bytes()) {}
  ~Parts() {
    // Lanes and the flusher call each other, so both stop before either is destroyed.
    for (auto& [number, lane] : lanes) lane.stop();
    flusher.reset();
  }

  /// Gives every controller that has a seat here a slot, and sorts them into lanes.
  std::map<std::uint32_t, LaneSetup> take_seats(const plant::Plant& plant, std::uint32_t host_index,
                                                const Key& host_key);
  void start();

  store::FolderDisk disk;
  store::Log log;
  std::deque<store::Slot> slots;
  std::optional<os::FaultBoard> fault_board;
  std::map<std::uint32_t, Seated> seated;
  std::map<std::uint32_t, LaneThread> lanes;
  std::optional<store::Flusher> flusher;
  os::Shortfalls shortfalls;
  std::vector<std::string> retained_losses;
  std::mutex offers_mutex;
  std::mutex presence_mutex;
  std::atomic<controller::Presence> presence = controller::Presence::serving;
};

std::map<std::uint32_t, LaneSetup> Host::Parts::take_seats(const plant::Plant& plant,
                                                           std::uint32_t host_index,
                                                           const Key& host_key) {
  std::vector<std::uint32_t> indexes;
  for (std::uint32_t index = 0; index < plant.controllers.size(); ++index) {
    if (seat_on(plant.controllers[index], host_index)) indexes.push_back(index);
  }
  const std::vector<plant::Loaded> programs = plant::load_programs(plant, indexes);
  const plant::Host& host = plant.hosts[host_index];
  std::map<std::uint32_t, LaneSetup> setups;
  for (std::size_t i = 0; i < indexes.size(); ++i) {
    const plant::Controller& controller = plant.controllers[indexes[i]];
    const plant::Loaded& loaded = programs[i];
    const std::uint32_t lane = plant::lane_of(host, controller);
    seated.emplace(controller.id, Seated{loaded, lane});
    store::Slot& slot =
        slots.emplace_back(controller.id, loaded.program, loaded.initial_image, log);
    for (const std::string& loss : slot.losses()) {
      retained_losses.push_back(fmt::format("{}: {}", controller.name, loss));
    }
    LaneSetup& setup = setups[lane];
    setup.config.address = plant::lane_address(host, controller);
    setup.specs.push_back(
        make_spec(plant, indexes[i], *seat_on(controller, host_index), loaded, host_key));
    setup.slots.push_back(&slot);
  }
  return setups;
}

void Host::Parts::start() {
  os::merge(shortfalls, os::lock_memory());
  std::vector<store::Slot*> all_slots;
  for (store::Slot& slot : slots) all_slots.push_back(&slot);
  flusher.emplace(log, std::move(all_slots), [this] {
    for (auto& [number, lane] : lanes) lane.notify();
  });
  std::vector<std::future<os::Shortfalls>> started;
  started.reserve(lanes.size());
  for (auto& [number, lane] : lanes) started.push_back(lane.start(*flusher));
  for (std::future<os::Shortfalls>& lane : started) os::merge(shortfalls, lane.get());
}

Host::Host(const plant::Plant& plant, std::uint32_t host_index, const Options& options) {
  const plant::Host& host = plant.hosts[host_index];
  const Key host_key = plant::read_host_key(plant);
  parts_ = std::make_unique<Parts>(host);
  if (!options.fault_board.empty()) parts_->fault_board.emplace(options.fault_board);
  const bool realtime = !options.cpus.empty() || !crowded(plant, host_index);
  if (!realtime) {
    parts_->shortfalls = {"real-time priority: many hosts share this machine, so give --cpus"};
  }
  std::random_device entropy;
  for (auto& [lane, setup] : parts_->take_seats(plant, host_index, host_key)) {
    setup.config.host_key = host_key;
    setup.config.seed = std::uniform_int_distribution<std::uint64_t>{}(entropy);
    setup.config.link_bits_per_second = host.link_bits_per_second;
    setup.config.fastest = lane % plant::kPeriodClasses == 0;
    setup.config.share_datagrams = plant.tuning.share_datagrams;
    setup.thread = lane_thread_setup(lane, host.cores, options);
    if (!realtime) setup.thread.realtime_priority = 0;
    setup.socket.offload = plant.tuning.offload;
    setup.socket.send_apart = true;
    setup.poll = spins(lane, options);
    if (parts_->fault_board) setup.fault_board = &*parts_->fault_board;
    if (!options.record_folder.empty()) {
      setup.record = std::make_unique<record::RingWriter>(
          options.record_folder,
          record::Source{record::Role::host, host_index, record::process_life()},
          ring_bytes(setup));
    }
    parts_->lanes.try_emplace(lane, std::move(setup));
  }
  if (exists(drain_mark(host))) set_presence(controller::Presence::draining);
  parts_->start();
}

Host::~Host() = default;

Snapshot Host::snapshot() const {
  Snapshot snapshot{.alarms = parts_->flusher->alarms(), .disk_error = parts_->flusher->error()};
  for (const auto& [number, lane] : parts_->lanes) {
    lane.append_seats(snapshot.seats);
    add(snapshot, lane.report());
  }
  return snapshot;
}

const plant::Loaded* Host::loaded(std::uint32_t controller) const {
  const auto found = parts_->seated.find(controller);
  if (found == parts_->seated.end()) return nullptr;
  const Parts::Seated& seated = found->second;
  const std::scoped_lock lock(parts_->offers_mutex);
  if (seated.offered.empty()) return &seated.loaded;
  std::vector<controller::SeatStatus> seats;
  parts_->lanes.at(seated.lane).append_seats(seats);
  const auto seat = std::ranges::find(seats, controller, &controller::SeatStatus::controller);
  const auto offered = seated.offered.find(seat->edition);
  return offered != seated.offered.end() ? &offered->second : &seated.loaded;
}

void Host::offer(std::uint32_t controller, const plant::Loaded& loaded, bool as_newest) {
  const auto call = std::make_shared<Call>();
  call->kind = Call::Kind::offer;
  call->as_newest = as_newest;
  call->offered = controller::make_edition(loaded.program, loaded.initial_image);
  {
    const std::scoped_lock lock(parts_->offers_mutex);
    parts_->seated.at(controller).offered.try_emplace(call->offered.id, loaded);
  }
  call->deadline = os::now() + std::chrono::seconds(5);
  if (submit_and_wait(controller, call) == controller::Outcome::done) return;
  throw std::runtime_error("a lane was too busy to take a program");
}

const std::vector<std::string>& Host::retained_losses() const {
  return parts_->retained_losses;
}

const os::Shortfalls& Host::shortfalls() const {
  return parts_->shortfalls;
}

void Host::submit(std::uint32_t controller, const std::shared_ptr<Call>& call) {
  const auto found = parts_->seated.find(controller);
  if (found == parts_->seated.end()) return call->finish(controller::Outcome::not_owner);
  parts_->lanes.at(found->second.lane).submit(controller, call);
}

void Host::set_presence(controller::Presence presence) {
  const std::scoped_lock lock(parts_->presence_mutex);
  if (parts_->presence == controller::Presence::shutting_down) return;
  parts_->presence = presence;
  for (auto& [number, lane] : parts_->lanes) lane.set_presence(presence);
}

controller::Presence Host::presence() const {
  return parts_->presence;
}

bool Host::vacated() const {
  return std::ranges::all_of(parts_->lanes, [&](const auto& numbered) {
    const LaneReport report = numbered.second.report();
    return report.presence == presence() && report.vacated;
  });
}

}  // namespace vplc::host
