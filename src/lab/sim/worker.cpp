#include "lab/sim/worker.hpp"

#include <algorithm>
#include <utility>

#include "host/spec.hpp"
#include "lab/sim/describe.hpp"
#include "lab/sim/stock_port.hpp"
#include "lab/sim/timed_program.hpp"
#include "record/lane_recorder.hpp"
#include "record/write_batch.hpp"
#include "replica/start/save_times.hpp"

namespace vplc::sim {
namespace {

using namespace std::chrono_literals;

// Costs on an ordinary server.
constexpr Duration kClockCost = 30ns;
constexpr Duration kPassCost = 1us;
constexpr Duration kReceiveCost = 1us;
constexpr Duration kSendCost = 4us;
/// For a datagram that follows another to the same address, and shares its system call.
constexpr Duration kOffloadedSendCost = 1us;
// What a virtual machine adds, whose lanes share CPUs and caches, and deliver their own datagrams.
constexpr Duration kSharedSendCost = 2us;
constexpr Duration kSharedMessageCost = 2us;
constexpr Duration kSharedScanCost = 6us;
/// Of a lane that spins.
constexpr int kIdlePassesPerPeriod = 16;
constexpr std::size_t kSocketDatagrams = 2048;

thread_local bool lane_is_running = false;

/// Marks a stretch of the lane's code, or of the simulator's when the lane calls back.
class Running {
 public:
  explicit Running(bool lane) : before_(std::exchange(lane_is_running, lane)) {}
  Running(const Running&) = delete;
  ~Running() { lane_is_running = before_; }

 private:
  bool before_;
};

}  // namespace

bool inside_lane() {
  return lane_is_running;
}

class Worker::Pending final : public replica::Request {
 public:
  Pending(Worker& worker, Call call) : worker_(worker), call_(std::move(call)) {
    call_.prepare(*this);
    if (starts || command == replica::RunCommand::start || command == replica::RunCommand::run)
      auditor().start_sent(call_.controller);
  }

  void finish(replica::Outcome outcome) noexcept override {
    const Running simulator(false);
    worker_.affect([this, outcome] {
      if (outcome == replica::Outcome::done) tell_auditor();
      call_.answered(outcome, *this);
      worker_.pending_.remove_if([this](const Pending& each) { return &each == this; });
    });
  }

 private:
  Auditor& auditor() { return worker_.host_.around_.auditor; }

  void tell_auditor() {
    if (kind == Kind::write && command == replica::RunCommand::stop && copies >= 2)
      auditor().confirmed_stop(call_.controller, scan.cycle);
    if (kind == Kind::restart && !begins_stopped())
      auditor().resumed_to_run(call_.controller, scan.cycle);
  }

  Worker& worker_;
  Call call_;
};

Worker::Worker(Host& host, const plant::Controller& controller)
    : host_(host), timeline_(host.around_.timeline) {
  const plant::Plant& plant = host.around_.setup.plant;
  const plant::Host& described = plant.hosts[host.index_];
  config_ = {.address = plant::lane_address(described, controller),
             .host_key = kHostKey,
             .link_bits_per_second = described.link_bits_per_second,
             .fastest = controller.period_class == 0,
             .share_datagrams = plant.tuning.share_datagrams};
  cpu_ = host.around_.cpus.of_lane(host.index_, plant::lane_of(described, controller));
  config_.networks = plant.networks;
  config_.spins = cpu_ != nullptr;
  host.around_.network.bind(config_.address, host.node_, *this);
}

Worker::~Worker() = default;

void Worker::start() {
  time_ = pass_began_ = timeline_.now();
  sink_.emplace(host_.around_.auditor.checker(),
                record::Source{record::Role::host, host_.index_, host_.incarnation_ + 1});
  config_.seed = host_.random_.next();
  config_.newest_level = host_.newest_level_;
  if (host_.around_.setup.new_tape) config_.tape = host_.around_.setup.new_tape();
  lane_ = std::make_unique<replica::Lane>(config_, static_cast<Platform&>(*this),
                                          static_cast<Observer*>(this));
  seats_.clear();
  take_seats(*host_.layout_);
  wake_at(time_);
  if (host_.revisions_) offer(*host_.revisions_);
}

void Worker::reseat() {
  post([this, layout = host_.layout_](replica::Lane& /*lane*/) { take_seats(*layout); });
}

void Worker::take_seats(const plant::Plant& layout) {
  const Setup& setup = host_.around_.setup;
  for (const std::uint32_t index : controllers_) {
    const plant::Controller& described = layout.controllers[index];
    const std::optional<wire::SeatIndex> seat = described.seat_of(host_.index_);
    const auto held = std::ranges::find(seats_, index, &decltype(seats_)::value_type::first);
    Past past = layout.past_of(described);
    if (held != seats_.end() && held->second == seat) {
      lane_->swap_past(described.id, past);
      lane_->move_seats(described.id, host::seat_places(layout, described));
      continue;
    }
    if (held != seats_.end()) {
      lane_->remove(described.id);
      host_.disk_.close(described.id);
      seats_.erase(held);
    }
    if (!seat) continue;
    seats_.emplace_back(index, *seat);
    const plant::Loaded& loaded =
        host_.revisions_ ? host_.revisions_->newest : setup.programs[index];
    replica::Spec spec = host::make_spec(layout, index, *seat, loaded, kHostKey);
    spec.program = std::make_shared<TimedProgram>(spec.program, described.scan_cost, time_);
    spec.io = first_couplers(described.io, host_.revisions_ ? host_.revisions_->couplers
                                                            : count_bits(described.io.original()));
    if (host_.revisions_) spec.stopped_by = host_.revisions_->stopped_by;
    spec.first_cycle = setup.first_cycle;
    host_.disk_.take_seat(described.id, past, *seat);
    lane_->add(std::move(spec), host_.disk_.open(described.id, loaded));
    host_.standing_->hear_of(host_.disk_.slot(described.id).stored_revision());
  }
  if (host_.layout_revision_.number != 0) offer(host_.layout_revision_);
}

void Worker::end() {
  lane_.reset();
  next_pass_ = kForever;
  inbox_.clear();
  posted_.clear();
  pending_.clear();
}

void Worker::post(std::function<void(replica::Lane&)> action) {
  posted_.push_back(std::move(action));
  wake_at(timeline_.now());
}

void Worker::submit(Call call) {
  const std::uint32_t id = host_.around_.setup.plant.controllers[call.controller].id;
  const Instant deadline = host_.clock_.read(timeline_.now() + call.patience);
  const std::uint32_t index = call.controller;
  Pending& request = pending_.emplace_back(*this, std::move(call));
  request.deadline = deadline;
  post([this, id, index, &request](replica::Lane& lane) {
    // A later layout may have taken the seat away meanwhile.
    const bool is_seated =
        std::ranges::count(seats_, index, &decltype(seats_)::value_type::first) > 0;
    if (is_seated && request.kind == replica::Request::Kind::offer)
      host_.disk_.slot(id).take_offer(request);
    lane.submit(id, request);
  });
}

void Worker::offer(const Revisions& revisions) {
  for (const auto& [index, seat] : seats_) {
    for (const plant::Loaded* loaded : {&revisions.newest, &revisions.previous}) {
      offer(index, *loaded, revisions.couplers, loaded == &revisions.newest,
            {.revision = revisions.number, .stopped_by = revisions.stopped_by});
    }
  }
}

void Worker::offer(const LayoutRevision& revision) {
  const Setup& setup = host_.around_.setup;
  for (const auto& [index, seat] : seats_) {
    const plant::Controller& described = setup.plant.controllers[index];
    const auto among = [&](const auto& marks) {
      return marks.contains(described.name) ? marks.at(described.name) : 0;
    };
    offer(index, setup.programs[index], count_bits(described.io.original()), true,
          {.revision = revision.number,
           .left_in_epoch = among(revision.left_in_epoch),
           .stopped_by = among(revision.holds),
           .reseated_in = among(revision.reseated_in),
           .level = revision.level});
  }
}

void Worker::offer(std::uint32_t controller, const plant::Loaded& loaded, std::size_t couplers,
                   bool as_newest, const replica::Provenance& provenance) {
  const plant::Controller& described = host_.around_.setup.plant.controllers[controller];
  const auto prepare = [&](replica::Request& request) {
    request.kind = replica::Request::Kind::offer;
    request.as_newest = as_newest;
    request.offered = replica::make_edition(
        std::make_shared<TimedProgram>(loaded.program, described.scan_cost, time_),
        loaded.initial_image, loaded.rewired, loaded.settings);
    request.offered.provenance = provenance;
    request.io = std::make_shared<IoMap>(first_couplers(described.io, couplers));
  };
  submit({controller, prepare, 1s, [](replica::Outcome, const replica::Request&) {}});
}

replica::SeatStatus Worker::status(std::uint32_t controller) const {
  const auto found = std::ranges::find(seats_, controller, &decltype(seats_)::value_type::first);
  return found == seats_.end() ? replica::SeatStatus{} : lane_->status(found - seats_.begin());
}

void Worker::deliver(const Packet& packet) {
  if (!lane_ || inbox_.size() == kSocketDatagrams) return;
  inbox_.push_back(packet);
  if (inbox_.size() == 1) wake_at(packet.arrived);
}

void Worker::wake_at(Duration time) {
  if (time == kForever) return;
  const Duration most_delay = host_.around_.setup.wake_delay + host_.sluggishness_;
  time = time > time_ ? time + between(host_.random_, {}, most_delay) : time_;
  time = std::max({time, timeline_.now(), host_.frozen_until_});
  if (time >= next_pass_) return;
  next_pass_ = time;
  timeline_.at(time, [this] {
    if (timeline_.now() == next_pass_) pass();
  });
}

void Worker::pass() {
  next_pass_ = kForever;
  if (timeline_.now() < host_.frozen_until_) return wake_at(host_.frozen_until_);
  const bool has_turn =
      std::exchange(keeps_cpu_, false) && cpu_->finish(timeline_.now(), {}) == timeline_.now();
  if (cpu_ != nullptr && !has_turn && cpu_->free_at(timeline_.now()) > timeline_.now()) {
    time_ = cpu_->free_at(timeline_.now());
    return wake_at(time_);
  }
  time_ = stretched_until_ = timeline_.now();
  if (!has_turn) turn_began_ = time_;
  report_stall();
  const Instant drained = now();
  Instant next;
  {
    const Running lane(true);
    lane_->tell_of_stall(drained);
    for (; !inbox_.empty() && inbox_.front().arrived <= time_; inbox_.pop_front()) {
      time_ += kReceiveCost;
      if (cpu_ != nullptr)
        time_ += kSharedMessageCost * std::ssize(parcels_of(inbox_.front().datagram));
      lane_->receive(inbox_.front().datagram.bytes(), host_.clock_.read(inbox_.front().arrived));
    }
    // Taking a seat may post an offer.
    for (const auto& action : std::exchange(posted_, {})) action(*lane_);
    next = lane_->poll(drained);
    if (config_.spins && !seats_.empty())
      next = std::min(next, drained + lane_->shortest_period() / kIdlePassesPerPeriod);
  }
  time_ += kPassCost;
  stretch_work();
  // As a real lane does while it waits for votes.
  keeps_cpu_ = cpu_ != nullptr && lane_->is_taking_over(drained) &&
               pass_began_ - turn_began_ < lane_->shortest_period() / 10 * 3;
  if (keeps_cpu_) {
    cpu_->occupy_until(time_ + 2 * kClockCost);
    return wake_at(time_);
  }
  // A lane that waits for the CPU goes before this one's next pass.
  if (cpu_ != nullptr) cpu_->occupy_until(std::exchange(time_, time_ + kClockCost));
  wake_at(std::min(host_.clock_.when(next), inbox_.empty() ? kForever : inbox_.front().arrived));
}

/// As a lane in a drill does. One that sleeps cannot tell a stall from a rest.
void Worker::report_stall() {
  const Duration last = std::exchange(pass_began_, time_);
  if (!config_.spins || seats_.empty() || time_ - last <= lane_->shortest_period() / 4) return;
  record::write_stall(*sink_, {Instant(last), Instant(time_), config_.address});
}

void Worker::affect(std::function<void()> action) {
  timeline_.at(time_, [this, incarnation = host_.incarnation_, action = std::move(action)] {
    if (incarnation == host_.incarnation_) action();
  });
}

void Worker::stretch_work() {
  time_ += duration_cast<Duration>((time_ - stretched_until_) * (host_.slowdown_ - 1));
  if (cpu_ != nullptr) time_ = cpu_->finish(stretched_until_, time_ - stretched_until_);
  stretched_until_ = time_;
}

Instant Worker::now() {
  time_ += kClockCost;
  stretch_work();
  return host_.clock_.read(time_);
}

void Worker::program_begins(replica::Overrun& overrun) {
  if (cpu_ != nullptr) time_ += kSharedScanCost;
  stretch_work();
  overrun_ = &overrun;
  program_began_ = time_;
}

/// The program has spent its time at once, so this goes through that time again.
void Worker::program_ended() {
  // A CPU that is taken away announces nothing meanwhile.
  const Duration work = duration_cast<Duration>((time_ - program_began_) * host_.slowdown_);
  stretch_work();
  if (time_ > program_began_ + work + kClockCost) return;
  for (Duration left = time_ - program_began_;;) {
    const Duration until =
        std::max(host_.clock_.when(overrun_->due()) - (time_ - left), Duration());
    if (until >= left) return;
    left -= until;
    stretched_until_ = time_ -= left;
    overrun_->announce(now());
    stretched_until_ = time_ += left;
  }
}

void Worker::count_toward_strike() {
  if (!host_.strike_ || host_.strike_->datagrams-- > 0) return;
  const Duration length = host_.strike_->length;
  host_.strike_.reset();
  if (length == kForever) return affect([this] { host_.crash(); });
  affect([this, length] { host_.freeze(length); });
  time_ += length;
}

void Worker::send(std::span<const wire::Datagram> datagrams) {
  const Running simulator(false);
  const bool offload = host_.around_.setup.plant.tuning.offload;
  Address previous;
  for (const wire::Datagram& datagram : datagrams) {
    count_toward_strike();
    time_ += (offload && datagram.destination == previous ? kOffloadedSendCost : kSendCost) *
             (config_.networks.are_two() ? 2 : 1);
    if (cpu_ != nullptr) time_ += kSharedSendCost;
    stretch_work();
    previous = datagram.destination;
    host_.around_.network.send(host_.node_, datagram, time_);
  }
}

bool Worker::save(std::uint32_t controller, const replica::Checkpoint& checkpoint, ByteView state) {
  const Running simulator(false);
  affect([this] { host_.disk_.flush_soon(); });
  store::Slot& slot = host_.disk_.slot(controller);
  if (!slot.save(checkpoint, state, calendar())) return false;
  host_.standing_->hear_of(slot.stored_revision());
  return true;
}

void Worker::save_start(std::uint32_t controller, const replica::StartRecord& record, bool urgent) {
  const Running simulator(false);
  timeline_.at(urgent ? time_ : time_ + replica::kDiskBeat,
               [&host = host_, incarnation = host_.incarnation_] {
                 if (incarnation == host.incarnation_) host.disk_.flush_soon();
               });
  host_.disk_.slot(controller).save_start(record);
}

std::optional<replica::Restored> Worker::restore(std::uint32_t controller) {
  const Running simulator(false);
  return host_.disk_.slot(controller).restore(calendar());
}

std::unique_ptr<replica::DevicePort> Worker::open_devices(const replica::Spec& spec) {
  return open_stock(host_.around_, host_, host_.index_, spec.id,
                    [this](std::function<void()> action) { affect(std::move(action)); });
}

void Worker::take_confirmations() {
  post([this](replica::Lane& lane) {
    for (const auto& [index, seat] : seats_) {
      const std::uint32_t id = host_.around_.setup.plant.controllers[index].id;
      store::Slot& slot = host_.disk_.slot(id);
      if (const auto record = slot.take_start_saved()) lane.on_start_saved(id, *record);
      if (const auto checkpoint = slot.take_saved()) lane.on_saved(id, *checkpoint);
    }
  });
}

Instant Worker::true_time(Instant reading) const {
  return Instant(host_.clock_.when(reading));
}

void Worker::started(std::uint32_t controller, wire::ScanId from, std::uint64_t edition,
                     ByteView image, const IoMap& io) {
  const Running simulator(false);
  record::LaneRecorder(*sink_).started(controller, from, edition, image, io);
  for (const auto& seat : seats_) {
    const std::uint32_t index = seat.first;
    if (host_.around_.setup.plant.controllers[index].id != controller) continue;
    const replica::SeatStatus begun = status(index);
    host_.around_.auditor.began(index, begun.restored);
    if (begun.unattended) {
      affect([=, this] { host_.around_.auditor.restarted(index, begun.restored, from.cycle); });
    }
  }
}

void Worker::scanned(const replica::ScanInput& input) {
  const Running simulator(false);
  replica::ScanInput seen = input;
  for (Instant* time : {&seen.due, &seen.began, &seen.ended}) *time = true_time(*time);
  if (const auto& falsify = host_.around_.setup.falsify) falsify(seen);
  record::LaneRecorder(*sink_).scanned(seen);
  host_.around_.auditor.scanned(seen);
}

void Worker::reached(std::uint32_t controller, replica::Milestone milestone, wire::Epoch epoch,
                     wire::Cycle cycle, Instant time, const replica::Standbys& standbys) {
  const Running simulator(false);
  record::LaneRecorder(*sink_).reached(controller, milestone, epoch, cycle, true_time(time),
                                       standbys);
  if (milestone < replica::Milestone::claimed) return;
  affect([=, this] {
    host_.around_.auditor.reached(host_.index_, controller, milestone, {epoch, cycle});
  });
}

}  // namespace vplc::sim
