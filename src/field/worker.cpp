#include "field/worker.hpp"

#include <sys/epoll.h>
#include <sys/timerfd.h>

#include "net/twin_transport.hpp"
#include "net/xdp/transport.hpp"
#include "record/write_batch.hpp"

namespace vplc::field {
namespace {

constexpr int kEventsAtOnce = Surplus::kMostPorts;
/// A worker keeps this many ready ports to itself, since their state is in its cache.
constexpr std::size_t kOwnShare = 4;
/// With this many ports ready, a worker is behind.
constexpr std::size_t kBacklog = 16;
constexpr Duration kIdleBetweenLooks = std::chrono::microseconds(1);
/// However slow the plant, the workers look around as often as for this period.
constexpr Duration kSlowestPace = std::chrono::milliseconds(32);

void watch(const os::Descriptor& epoll, int descriptor, void* source) {
  epoll_event event{EPOLLIN, {source}};
  os::checked(epoll_ctl(epoll.get(), EPOLL_CTL_ADD, descriptor, &event), "epoll_ctl");
}

/// A timer that runs on by itself is cheaper than a timeout for each sleep, above all in a virtual
/// machine.
os::Descriptor start_ticking(const Pace& pace) {
  os::Descriptor timer(
      os::checked(timerfd_create(CLOCK_MONOTONIC, TFD_CLOEXEC | TFD_NONBLOCK), "timerfd_create"));
  const itimerspec setting{os::to_timespec(pace.tick), os::to_timespec(pace.tick + pace.offset)};
  os::checked(timerfd_settime(timer.get(), TFD_TIMER_ABSTIME, &setting, nullptr),
              "timerfd_settime");
  return timer;
}

}  // namespace

Pace::Pace(Duration period, std::size_t place, std::size_t crew_size, bool own_cpus)
    : patience(std::min(period, kSlowestPace) / 10),
      tick(own_cpus ? patience * std::max<Duration::rep>(crew_size - 1, 1)
                    : std::min(period, kSlowestPace)),
      offset(tick * place / crew_size),
      slow_answer(period / 4),
      longest_neglect(patience * 10),
      between_looks(period / 10),
      hurried_period(period * 2) {}

Worker::Worker(Pace pace, std::uint32_t ip, std::unique_ptr<Inlet> inlet, const Networks& networks)
    : pace_(pace),
      inlet_(std::move(inlet)),
      sender_(net::open_on(networks, {ip, 0},
                           [&](Address address) {
                             return net::xdp::join(
                                 net::UdpSocket(address, {.offload = false, .networks = networks}),
                                 inlet_ && address.ip == ip ? &inlet_->channel() : nullptr);
                           })),
      has_twins_(networks.are_two()) {}

void Worker::add_bank(Rigs& rigs, record::Sink* sink) {
  drafts_.try_emplace(&rigs, rigs, sink);
  sink_ = sink;
}

void Worker::adopt(const std::vector<Port*>& ports) {
  homes_.push_back(ports);
  ports_.insert(ports_.end(), ports.begin(), ports.end());
}

void Worker::run(const std::stop_token& stop, std::deque<Worker>& crew, bool spin) {
  std::size_t all_ports = 0;
  for (const Worker& other : crew) all_ports += other.ports_.size();
  sweep_.reserve(all_ports);
  swept_.reserve(all_ports);
  absent_.reserve(crew.size());
  const os::Descriptor epoll(os::checked(epoll_create1(EPOLL_CLOEXEC), "epoll_create1"));
  for (Port* port : ports_) watch(epoll, port->socket().descriptor(), port);
  // Started here, so that it fires on this thread's CPU and no other CPU's stall holds it up.
  const os::Descriptor timer = spin ? os::Descriptor() : start_ticking(pace_);
  if (!spin) watch(epoll, timer.get(), nullptr);
  if (!spin && inlet_) {
    for (const int each : inlet_->channel().descriptors()) watch(epoll, each, inlet_.get());
  }
  longest_absence_ = spin ? pace_.slow_answer : pace_.tick + pace_.patience;
  bool covering = false;
  for (Instant next_look, next_check; !stop.stop_requested();) {
    const Round round = serve_ready(epoll, timer, !spin && !covering && !amid_trips_);
    if (round.idle && !covering && !lend_a_hand(crew) && spin) os::pass_turn(kIdleBetweenLooks);
    const Instant now = beat();
    if (covering || round.ticked || now >= next_look) {
      // In a crew that sleeps, the absent may be well, and the present may not look for a while.
      const Share share = find_absent(crew);
      covering = !absent_.empty() && (cover(spin ? share : Share{}) || spin);
      next_look = now + pace_.between_looks;
    }
    // A check drains the ports whose watchdogs are near. In a backlog that would starve the rest.
    if (round.busy ? now < next_check + pace_.longest_neglect : now < next_check && !round.ticked) {
      continue;
    }
    amid_trips_ = false;
    if (check_watchdogs(*this)) counters_.watched_until = now;
    for (const Worker* absent : absent_) check_watchdogs(*absent);
    published_.store(counters_);
    if (!amid_trips_) next_check = beat() + pace_.patience;
  }
}

Worker::Round Worker::serve_ready(const os::Descriptor& epoll, const os::Descriptor& timer,
                                  bool wait) {
  std::array<epoll_event, kEventsAtOnce> events;
  const int ready = epoll_wait(epoll.get(), events.data(), kEventsAtOnce, wait ? -1 : 0);
  std::array<Port*, kEventsAtOnce> found;
  std::size_t count = 0;
  Round round;
  for (const epoll_event& event : std::span(events).first(std::max(ready, 0))) {
    std::uint64_t ticks = 0;
    if (event.data.ptr == nullptr) {
      round.ticked = read(timer.get(), &ticks, sizeof ticks) > 0;
    } else if (event.data.ptr != inlet_.get()) {
      found[count++] = static_cast<Port*>(event.data.ptr);
    }
  }
  const std::size_t work = count + serve_inlet(*this);
  round.busy = work >= kBacklog;
  round.idle = work == 0;
  const std::span ports = std::span(found).first(count);
  if (count > kOwnShare) {
    // None is left for a later round, or a backlog would starve it. See journal/storms.md.
    std::partition(ports.begin(), ports.end(), [&](const Port* port) {
      return port->spec().controller.period <= pace_.hurried_period;
    });
    surplus_.offer(ports.subspan(kOwnShare));
  }
  for (Port* port : ports.first(std::min(count, kOwnShare))) serve(*port);
  while (Port* port = surplus_.take()) serve(*port);
  return round;
}

bool Worker::lend_a_hand(std::deque<Worker>& crew) {
  bool lent = false;
  for (Worker& other : crew) {
    Port* const port = other.surplus_.take();
    if (port != nullptr) serve(*port);
    lent = lent || port != nullptr;
  }
  return lent;
}

Worker::Share Worker::find_absent(const std::deque<Worker>& crew) {
  const Instant now = beat();
  absent_.clear();
  Share share{.step = 0};
  for (const Worker& other : crew) {
    if (&other == this) share.first = share.step;
    // What held this worker up may have done the same to that one.
    if (&other != this && other.is_absent(now) && now > back_since_ + pace_.patience) {
      absent_.push_back(&other);
    } else {
      ++share.step;
    }
  }
  return share;
}

bool Worker::is_absent(Instant now) const {
  return heartbeat_.load(std::memory_order_relaxed) < now - pace_.patience;
}

Instant Worker::beat() {
  const Instant now = os::now();
  const Instant last = heartbeat_.load(std::memory_order_relaxed);
  if (last < now - longest_absence_) {
    if (sink_ != nullptr) record::write_stall(*sink_, {last, now, sender_->address()});
    back_since_ = now;
    ++counters_.thread_stalls;
    counters_.longest_thread_stall = std::max(counters_.longest_thread_stall, now - last);
  }
  heartbeat_.store(now, std::memory_order_relaxed);
  return now;
}

std::optional<Instant> Worker::serve(auto& source) {
  const Instant began = beat();
  if (!source.begin_turn(began, pace_.patience)) return std::nullopt;
  Arrival arrival;
  if (!source.receive(arrival, calendar_)) {
    source.end_turn(began);
    return kNever;
  }
  const std::optional<wire::Receipt> receipt = apply(arrival);
  source.end_turn(began);
  if (receipt) answer(*receipt, arrival);
  return arrival.arrived;
}

std::optional<wire::Receipt> Worker::apply(const Arrival& arrival) {
  const Port& port = *arrival.port;
  const ByteView datagram = ByteView(arrival.buffer).first(arrival.size);
  if (port.is_for_group() && coupler::is_for_others(port.spec().wirings[port.post()], datagram)) {
    return std::nullopt;
  }
  // Nearly all comes through the group. Then a look at the other ports is worth its cost only if
  // this has waited, or if a frame seems to be missing.
  if (!port.is_for_group() || arrival.taken - arrival.arrived > pace_.slow_answer ||
      port.watchdog_due() < arrival.arrived + pace_.slow_answer) {
    catch_up(arrival);
  }
  draft_ = &drafts_.at(port.owner.rigs);
  return draft_->receive(port.rig(), port.post(), datagram, arrival.arrived, arrival.taken);
}

void Worker::answer(wire::Receipt receipt, const Arrival& arrival) {
  if (has_twins_ && receipt == wire::Receipt::replayed) return;
  ++counters_.received.at(static_cast<std::size_t>(receipt));
  ++counters_.effects.at(static_cast<std::size_t>(draft_->effect()));
  sender_->send(draft_->replies());
  // A host's test of its paths comes from a port that no firewall lists.
  const coupler::Effect effect = draft_->effect();
  if (has_twins_ && (effect == coupler::Effect::probe || effect == coupler::Effect::other)) {
    for (const wire::Datagram& reply : draft_->replies()) arrival.port->reply(reply);
  }
  counters_.send_errors = sender_->counters().send_errors;
  note_wait(arrival.arrived);
}

void Worker::catch_up(const Arrival& arrival) {
  for (Port* other = &arrival.port->next(); other != arrival.port; other = &other->next()) {
    Arrival earlier;
    while (other->has_one_before(arrival.arrived, calendar_) &&
           other->receive(earlier, calendar_)) {
      beat();
      if (const auto receipt = apply(earlier)) answer(*receipt, earlier);
    }
  }
}

bool Worker::serve_until(auto& source, Instant time) {
  std::optional<Instant> arrived;
  do {
    arrived = serve(source);
  } while (arrived && *arrived < time);
  // A frame in another thread's hand may have come in time. Waiting changes no trip's time.
  return arrived && !source.in_use();
}

std::size_t Worker::serve_inlet(const Worker& owner) {
  std::size_t served = 0;
  while (owner.inlet_ && served < kBacklog && serve(*owner.inlet_).value_or(kNever) != kNever)
    ++served;
  return served;
}

void Worker::note_wait(Instant arrived) {
  const Instant now = os::now();
  counters_.longest_wait = std::max(counters_.longest_wait, now - arrived);
  // The backlog after one stall is not another.
  if (sink_ != nullptr && now - std::max(arrived, stall_recorded_until_) > pace_.slow_answer) {
    record::write_stall(*sink_, {arrived, now});
    stall_recorded_until_ = now;
  }
}

bool Worker::check_watchdogs(const Worker& owner) {
  const Instant drained = beat();
  bool is_whole = true;
  for (const std::vector<Port*>& ports : owner.homes_) {
    const Port& home = *ports.front();
    if (home.watchdog_due() > drained) continue;
    if (&owner != this && !owner.is_absent(os::now())) return false;
    if (owner.inlet_ && !serve_until(*owner.inlet_, drained)) return false;
    std::uint64_t posts = 0;
    std::uint64_t unread = 0;
    for (Port* port : ports) (serve_until(*port, drained) ? posts : unread) |= bit(port->post());
    for (const std::size_t post : Bits(posts & ~unread))
      drafts_.at(home.owner.rigs).check_watchdogs(home.rig(), post, drained);
    is_whole = is_whole && unread == 0;
    // After a stall all have expired, and the datagrams that end the trips must not wait for that.
    amid_trips_ = amid_trips_ || home.watchdog_due() > drained;
    if (amid_trips_) return false;
  }
  return is_whole;
}

bool Worker::cover(Share share) {
  sweep_.clear();
  swept_.clear();
  for (const Worker* absent : absent_) {
    for (std::size_t i = share.first; i < absent->ports_.size(); i += share.step) {
      swept_.push_back(absent->ports_[i]);
      sweep_.push_back({swept_.back()->socket().descriptor(), POLLIN});
    }
  }
  // A stalled thread may hold a lock of its epoll set. A poll with no timeout takes none.
  poll(sweep_.data(), sweep_.size(), 0);
  const std::uint64_t before = counters_.covered;
  for (const Worker* absent : absent_) counters_.covered += serve_inlet(*absent);
  for (std::size_t i = 0; i < sweep_.size(); ++i) {
    if (sweep_[i].revents == 0) continue;
    // Once one is back, this worker's own ports must wait no longer.
    const auto is_back = [now = os::now()](const Worker* other) { return !other->is_absent(now); };
    if (std::ranges::any_of(absent_, is_back)) break;
    if (serve(*swept_[i]).value_or(kNever) != kNever) ++counters_.covered;
  }
  return counters_.covered > before;
}

}  // namespace vplc::field
