#include "host/lane_thread.hpp"

#include <algorithm>

#include "base/error.hpp"
#include "host/lane_heap.hpp"
#include "os/memory.hpp"
#include "record/write_batch.hpp"

namespace vplc::host {
namespace {

constexpr Duration kPublishEvery = std::chrono::milliseconds(10);
constexpr Duration kSweepEvery = std::chrono::milliseconds(100);
constexpr Duration kLongestSweep = std::chrono::seconds(1);
constexpr Duration kIdleBetweenLooks = std::chrono::microseconds(3);
/// A pass that takes longer than this part of a period is recorded as a stall.
constexpr int kStallsPerPeriod = 4;
/// Reads of the socket in one pass, so that a flood cannot keep scans from running.
constexpr int kMaxReads = 32;

}  // namespace

LaneThread::LaneThread(LaneSetup setup)
    : setup_(std::move(setup)), seats_(setup_.specs.size()), news_at_(seats_.size()) {
  if (setup_.record) recorder_.emplace(*setup_.record);
}

std::future<os::Shortfalls> LaneThread::start(const store::Flusher& flusher) {
  flusher_ = &flusher;
  std::promise<os::Shortfalls> promise;
  std::future<os::Shortfalls> future = promise.get_future();
  thread_ = std::thread([this, ready = std::move(promise)]() mutable {
    try {
      ready.set_value(prepare());
    } catch (...) {
      return ready.set_exception(std::current_exception());
    }
    run();
    watch_.reset();
  });
  return future;
}

void LaneThread::stop() {
  stopping_ = true;
  wakeup_.ring();
  if (thread_.joinable()) thread_.join();
}

os::Shortfalls LaneThread::prepare() {
  // On this thread, whose heap is its own, and before it has a priority that could delay others.
  const bool hurried = std::ranges::any_of(setup_.specs, is_hurried);
  const std::size_t heap_bytes = heap_for_copies(setup_.specs);
  std::size_t bytes_for_all = 0;
  for (const replica::Spec& spec : setup_.specs) bytes_for_all += heap_for_copy(spec);
  // The lane's own buffers are then in touched memory too.
  if (hurried) os::prefault(heap_bytes);
  setup_.config.spins = setup_.poll;
  lane_.emplace(setup_.config, static_cast<Platform&>(*this), recorder_ ? &*recorder_ : nullptr);
  watch_.emplace(network_, lane_->door());
  for (std::size_t seat = 0; seat < setup_.specs.size(); ++seat) {
    lane_->add(std::move(setup_.specs[seat]), setup_.slots[seat]->on_disk());
  }
  // A slow lane has time for the page faults of a new copy, and takes memory only as needed.
  if (setup_.config.fastest || setup_.poll || hurried) {
    buffer_.prefault();
    for (store::Slot* slot : setup_.slots) slot->prefault();
    os::prefault(heap_bytes);
  }
  map_heap(bytes_for_all);
  publish();
  // Starting up is no work for any scan.
  account_.settle(os::thread_cpu_time(), &replica::Work::waiting_ns);
  os::Shortfalls shortfalls = os::set_up_thread(setup_.thread);
  os::merge(shortfalls, network_.shortfalls());
  return shortfalls;
}

void LaneThread::run() {
  // At an ordinary priority, a yield could give the CPU to anything.
  const bool takes_turns = setup_.poll || os::runs_in_real_time();
  // Slower lanes are many to a CPU, and go round slowly enough.
  const Duration idle = setup_.config.fastest ? kIdleBetweenLooks : Duration();
  for (Instant publish_by, lane_due, turn_began; !stopping_;) {
    const std::uint64_t received = network_.counters().received;
    const std::uint64_t scans = lane_->counters().scans;
    note_progress();
    const Instant began = clock_.now();
    lane_->tell_of_stall(began);
    watch_->begin_pass(began, lane_->shortest_period());
    const Instant drained = drain();
    const bool mail = has_mail_ && has_mail_.exchange(false);
    if (mail) read_mail();
    const bool was_due = lane_due <= drained;
    lane_due = lane_->poll(drained);
    watch_->rest(drained, lane_->shortest_period());
    const Instant next = std::min(lane_due, network_.next_due());
    pass_due_.store(std::max(next, drained), std::memory_order_relaxed);
    // Publishing before a sleep that would pass the limit saves waking up for it.
    const bool publishes = (setup_.poll ? drained : std::max(next, drained)) >= publish_by;
    if (publishes) {
      publish();
      publish_by = drained + kPublishEvery;
    }
    if (mail || was_due || publishes || network_.counters().received != received) {
      book(&replica::Work::own_ns);
    }
    // A lane that sleeps can be interrupted by a faster one, so it settles each time.
    if (publishes || (!setup_.poll && next > drained)) settle_account();
    // Couplers' votes come within microseconds, and would wait for the round of another host on
    // this CPU. A witness's vote may have to come from that very host.
    if (setup_.poll && lane_->awaits_couplers(drained) &&
        drained - turn_began < lane_->shortest_period() / 10 * 3) {
      continue;
    }
    if (next <= drained) {
      // The lanes of several hosts may share a CPU, and none should wait for another's backlog.
      if (takes_turns) os::pass_turn();
    } else if (setup_.poll) {
      const bool worked =
          lane_->counters().scans != scans || network_.counters().received != received;
      os::pass_turn(worked ? Duration{} : idle);
    } else {
      wakeup_.wait(next, network_.descriptor());
      // A lane that slept is only late for what was due.
      seen_at_ = std::max(seen_at_, std::min(next, os::now()));
    }
    turn_began = clock_.now();
  }
}

Duration LaneThread::standstill() const {
  const Instant due = pass_due_;
  const Instant now = os::now();
  return std::max(now - std::min(due, now) - longest_pass_.load(), Duration());
}

void LaneThread::note_progress() {
  if (!setup_.record) return;
  const Instant now = clock_.now();
  const Instant last = std::exchange(seen_at_, now);
  account_.begin(now);
  if (last < now - lane_->shortest_period() / kStallsPerPeriod) {
    record::write_stall(*setup_.record, {last, now, setup_.config.address});
  }
}

void LaneThread::settle_account() {
  if (!setup_.record) return;
  account_.settle(os::thread_cpu_time(),
                  setup_.poll ? &replica::Work::waiting_ns : &replica::Work::kernel_ns);
}

void LaneThread::send(std::span<const wire::Datagram> datagrams) {
  book(&replica::Work::own_ns);
  network_.send(datagrams);
  book(&replica::Work::kernel_ns);
  account_.work().sent += std::ssize(datagrams);
  for (const wire::Datagram& datagram : datagrams) {
    account_.work().sent_bytes += std::ssize(datagram.bytes());
  }
}

Instant LaneThread::drain() {
  for (int reads = 0; reads < kMaxReads; ++reads) {
    const std::span<const net::Received> datagrams = network_.receive(buffer_);
    book(datagrams.empty() ? &replica::Work::waiting_ns : &replica::Work::kernel_ns);
    account_.work().received += std::ssize(datagrams);
    for (const net::Received& datagram : datagrams) {
      account_.work().received_bytes += std::ssize(datagram.bytes);
    }
    lane_->receive(datagrams);
    network_.vouch(lane_->counters().received[static_cast<std::size_t>(wire::Receipt::accepted)]);
    if (network_.drained()) break;
    book(&replica::Work::own_ns);
  }
  return network_.read_until();
}

void LaneThread::read_mail() {
  // Read first, so that no call which was queued before it finds its seat gone.
  Reseating* const change = reseating_;
  if (const replica::Presence wanted = wanted_presence_; wanted != presence_) {
    presence_ = wanted;
    lane_->set_presence(wanted);
  }
  for (const std::size_t end = queued_; dequeued_ != end; ++dequeued_) {
    const Queued& queued = queue_[dequeued_ % kMaxQueuedCalls];
    if (queued.call->kind == Call::Kind::offer &&
        !lane_->make_room(queued.controller, queued.call->offered.initial_image->size())) {
      queued.call->finish(replica::Outcome::busy);
      continue;
    }
    slot_of(queued.controller).take_offer(*queued.call);
    lane_->submit(queued.controller, *queued.call);
  }
  for (store::Slot* slot : setup_.slots) {
    if (const auto record = slot->take_start_saved()) {
      lane_->on_start_saved(slot->controller(), *record);
    }
    if (const auto saved = slot->take_saved()) lane_->on_saved(slot->controller(), *saved);
  }
  if (change != nullptr) apply(*change);
}

void LaneThread::publish() {
  const Instant now = clock_.now();
  longest_pass_ = lane_->shortest_period();
  stale_at_.resize(seats_.size());
  const Duration sweep = std::clamp(lane_->shortest_period(), kSweepEvery, kLongestSweep);
  for (std::size_t seat = 0; seat < seats_.size(); ++seat) {
    if (!lane_->take_stirred(seat) && now < stale_at_[seat]) continue;
    const replica::SeatStatus status = lane_->status(seat);
    const bool is_news = replica::is_news(seats_[seat].load(), status);
    seats_[seat].store(status);
    if (is_news) news_at_[seat] = os::now();
    // A copy that does nothing can still change, as when its primary has been silent for long.
    stale_at_[seat] = status.role >= replica::Role::learner ? now + sweep : kNever;
  }
  const bool vacated = presence_ != replica::Presence::serving && lane_->vacated();
  account_.work().scans = static_cast<std::int64_t>(lane_->counters().scans);
  report_.store({lane_->counters(), network_.counters(), presence_, vacated,
                 setup_.record ? std::optional(account_.work()) : std::nullopt});
}

store::Slot& LaneThread::slot_of(std::uint32_t controller) {
  const auto found = std::ranges::find(setup_.slots, controller, &store::Slot::controller);
  VPLC_INVARIANT(found != setup_.slots.end());
  return **found;
}

bool LaneThread::save(std::uint32_t controller, const replica::Checkpoint& checkpoint,
                      ByteView state) {
  store::Slot& slot = slot_of(controller);
  if (!slot.save(checkpoint, state, os::calendar_now())) return false;
  if (setup_.standing != nullptr) setup_.standing->hear_of(slot.stored_revision());
  if (checkpoint.urgent || checkpoint.final) flusher_->hurry();
  return true;
}

void LaneThread::save_start(std::uint32_t controller, const replica::StartRecord& record,
                            bool urgent) {
  slot_of(controller).save_start(record);
  if (urgent) flusher_->hurry();
}

std::optional<replica::Restored> LaneThread::restore(std::uint32_t controller) {
  return slot_of(controller).restore(os::calendar_now());
}

void LaneThread::submit(std::uint32_t controller, const std::shared_ptr<Call>& call) {
  const std::scoped_lock lock(submit_mutex_);
  // Calls are let go of here, so that the lane never frees another thread's memory.
  std::erase_if(calls_in_flight_, [](const auto& earlier) { return earlier->released(); });
  const std::size_t room = call->sampling    ? kRoomForSamples
                           : call->may_queue ? kRoomForWrites
                                             : kMaxQueuedCalls;
  if (queued_ - dequeued_ >= room) return call->finish(replica::Outcome::busy);
  calls_in_flight_.push_back(call);
  queue_[queued_ % kMaxQueuedCalls] = {controller, call.get()};
  ++queued_;
  has_mail_ = true;
  // A sample waits for the next scan, and the lane reads its mail before that.
  if (!call->sampling) wakeup_.ring();
}

void LaneThread::set_presence(replica::Presence presence) {
  wanted_presence_ = presence;
  notify();
}

void LaneThread::notify() {
  has_mail_ = true;
  wakeup_.ring();
}

void LaneThread::append_seats(std::vector<replica::SeatStatus>& seats, Instant since) const {
  if (since == Instant::min()) seats.reserve(seats.size() + seats_.size());
  for (std::size_t seat = 0; seat < seats_.size(); ++seat) {
    if (news_at_[seat].load() >= since) seats.push_back(seats_[seat].load());
  }
}

replica::SeatStatus LaneThread::seat(std::uint32_t controller) const {
  const auto found = std::ranges::find(setup_.slots, controller, &store::Slot::controller);
  return found != setup_.slots.end() ? seats_[found - setup_.slots.begin()].load()
                                     : replica::SeatStatus{};
}

}  // namespace vplc::host
