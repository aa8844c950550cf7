#include "lab/sim/machine.hpp"

#include <fmt/core.h>

#include <algorithm>

#include "base/bits.hpp"
#include "coupler/identities.hpp"
#include "model/catalog.hpp"
#include "plant/keys/keys.hpp"
#include "plant/placement/costs.hpp"

namespace vplc::sim {
namespace {

constexpr Duration kReplyCost = std::chrono::microseconds(5);
constexpr std::uint64_t kLinkBitsPerSecond = 1'000'000'000;

/// Shared, since it is large and empty between events.
record::FieldBatch& batch() {
  thread_local record::FieldBatch shared;
  return shared;
}

}  // namespace

class Machine::Cabinet final : Socket, coupler::Terminals {
 public:
  Cabinet(Machine& machine, std::size_t index)
      : machine_(machine),
        timeline_(machine.around_.timeline),
        wiring_(wiring_for(index)),
        segment_(wiring_, machine.random_.next()),
        node_{fmt::format("{}/{}", machine.described_.name, index), kLinkBitsPerSecond} {
    machine.around_.network.bind(wiring_.address, node_, *this);
    if (wiring_.group) machine.around_.network.join(*wiring_.group, node_, *this);
    switch_off_the_unpowered();
  }

  /// Its new couplers are off.
  void rewire() { wiring_ = wiring_for(wiring_.post); }

  void set_power(std::size_t coupler, bool on) {
    const std::size_t place = place_of(coupler);
    while (!backlog_.empty()) take_oldest();
    if (on) {
      segment_.power_on(place);
    } else {
      segment_.power_off(wiring_, place, now(), *this);
    }
    batch().powered(coupler, on, now());
  }

  void replace() {
    segment_ = coupler::Segment(wiring_, machine_.random_.next());
    switch_off_the_unpowered();
  }

  void set_lag(Duration lag, Duration until) {
    lag_ = lag;
    lag_until_ = until;
  }

  void reset_trips(CouplerSet couplers) {
    for (std::size_t i = 0; i < wiring_.couplers.size(); ++i) {
      if (has_bit(couplers, wiring_.numbers[i])) resetting_ |= bit(i);
    }
    repeat_resets();
  }

  void notice_switch() {
    Bytes inputs(wiring_.couplers[0].inputs.size);
    sense(0, inputs, now());
    segment_.notice_inputs(wiring_, 0, inputs);
  }

 private:
  [[nodiscard]] Instant now() const { return Instant(timeline_.now()); }

  [[nodiscard]] coupler::Wiring wiring_for(std::size_t post) const {
    const plant::Controller& described = machine_.described_;
    coupler::Wiring wiring = coupler::wiring_of(described.id, described.period, machine_.io_, post,
                                                plant::derive_coupler_key(kHostKey, described.id));
    // Its couplers are then known by their identities, and take notices of the period.
    const auto& others = machine_.around_.setup.other_programs;
    if (std::ranges::any_of(others,
                            [](const plant::Loaded& each) { return each.settings != nullptr; }) &&
        !machine_.around_.setup.has_foreign_couplers) {
      wiring.identities = coupler::identities_of(
          first_couplers(described.io, machine_.io_.couplers.size()), post, described.period);
    }
    wiring.group = wire::group_of(described.id, described.io, post);
    return wiring;
  }

  [[nodiscard]] std::size_t place_of(std::size_t coupler) const {
    return machine_.io_.segments[wiring_.post].place_of(coupler);
  }

  void switch_off_the_unpowered() {
    for (std::size_t i = 0; i < wiring_.couplers.size(); ++i) {
      if (!has_bit(machine_.powered_, wiring_.numbers[i]))
        segment_.power_off(wiring_, i, now(), *this);
    }
  }

  /// A cabinet's link is never busy for long, so it takes a datagram as soon as it begins to come.
  void deliver(const Packet& packet) override {
    if (coupler::is_for_others(wiring_, packet.datagram.bytes())) return;
    if (Cpus& cpus = machine_.around_.cpus; cpus.serve_the_field()) {
      const plant::Controller& described = machine_.described_;
      const double load = plant::cpu_of_segment(described, machine_.io_.segments[wiring_.post]);
      backlog_.emplace_back(packet, now());
      return timeline_.at(cpus.work_in_field(timeline_.now(), scaled(described.period, load)),
                          [this] { take_oldest(); });
    }
    const bool lagging = timeline_.now() < lag_until_;
    if (!lagging && backlog_.empty()) return take(packet, now());
    backlog_.emplace_back(packet, now());
    timeline_.at(std::min(timeline_.now(), lag_until_) + lag_, [this] { take_oldest(); });
  }

  void repeat_resets() {
    for (const std::size_t i : Bits(resetting_)) {
      segment_.reset(wiring_, i, now());
      // One that has just come on locks again if its first frame is too long in coming.
      if (!segment_.is_locked(i) && segment_.applied_cycle(i) != 0) resetting_ &= ~bit(i);
    }
  }

  void take_oldest() {
    if (backlog_.empty()) return;
    const auto [packet, arrived] = backlog_.front();
    backlog_.pop_front();
    take(packet, arrived);
  }

  void take(const Packet& packet, Instant arrived) {
    coupler::Replies replies;
    const wire::Receipt receipt =
        segment_.receive(wiring_, packet.datagram.bytes(), arrived, now(), *this, replies);
    machine_.around_.auditor.require(
        receipt == wire::Receipt::accepted || receipt == wire::Receipt::replayed,
        "a segment could not read a datagram");
    ++machine_.effects_.at(static_cast<std::size_t>(replies.effect));
    repeat_resets();
    if (replies.have_sample()) batch().sampled(replies.answer);
    for (std::size_t i = 0; i < replies.count; ++i) {
      machine_.around_.network.send(node_, replies.datagrams[i],
                                    std::max(packet.arrived, timeline_.now()) + kReplyCost);
    }
    watch();
  }

  void watch() {
    const Instant drained = backlog_.empty() ? now() : backlog_.front().second;
    const Duration next = segment_.check_watchdogs(wiring_, drained, *this).time_since_epoch();
    machine_.record();
    if (next >= next_check_ || !backlog_.empty()) return;
    next_check_ = next;
    timeline_.at(next, [this] {
      next_check_ = kForever;
      watch();
    });
  }

  void drive(std::size_t coupler, ByteView outputs, Instant time) {
    machine_.model_->advance(machine_.state_, time.time_since_epoch(), machine_.outputs_);
    std::ranges::copy(outputs,
                      machine_.outputs_.begin() + wiring_.couplers[coupler].outputs.offset);
  }

  void apply(std::size_t coupler, ByteView outputs, const wire::Frame& frame,
             Instant arrived) override {
    drive(coupler, outputs, arrived);
    machine_.driving_ |= only(wiring_.numbers[coupler]);
    machine_.around_.auditor.applied(machine_.index_, frame.scan.cycle, frame.degraded);
    batch().applied(wiring_.numbers[coupler], outputs, frame, arrived);
    if (timeline_.trace && coupler == 0 && arrived - frame.sampled > 2 * wiring_.period) {
      timeline_.trace(timeline_.now(), fmt::format("!!! {} applies inputs {} old", node_.name,
                                                   format_duration(arrived - frame.sampled)));
    }
    if (wiring_.numbers[coupler] != 0) return;
    const Duration gap = arrived - std::exchange(machine_.last_output_, arrived);
    machine_.longest_gap_ = std::max(machine_.longest_gap_, gap);
  }

  void go_safe(std::size_t coupler, coupler::SafeCause cause, Instant when) override {
    drive(coupler, wiring_.couplers[coupler].safe_outputs, when);
    machine_.driving_ &= ~only(wiring_.numbers[coupler]);
    batch().went_safe(wiring_.numbers[coupler], cause, when);
    if (cause != coupler::SafeCause::watchdog) return;
    if (!has_bit(machine_.permanent_, wiring_.numbers[coupler])) return;
    ++machine_.trips_;
    if (timeline_.trace) {
      timeline_.trace(timeline_.now(), fmt::format("!!! {} coupler {} trips", node_.name, coupler));
    }
  }

  void sense(std::size_t coupler, ByteSpan inputs, Instant time) override {
    machine_.model_->advance(machine_.state_, time.time_since_epoch(), machine_.outputs_);
    machine_.model_->sense(machine_.state_, wiring_.numbers[coupler], inputs);
    if (wiring_.numbers[coupler] == 0 && machine_.switch_) inputs[0] = *machine_.switch_ ? 1 : 0;
  }

  void hear(const wire::Notice& notice, Instant arrived) override {
    machine_.told_.hear(notice, arrived, machine_.io_, notice.numbering);
  }

  Machine& machine_;
  Timeline& timeline_;
  coupler::Wiring wiring_;
  coupler::Segment segment_;
  /// Those whose reset has yet to count.
  wire::CouplerMask resetting_ = 0;
  Node node_;
  Duration next_check_ = kForever;
  Duration lag_{};
  Duration lag_until_{};
  /// With the time of arrival.
  std::deque<std::pair<Packet, Instant>> backlog_;
};

Machine::Machine(const Surroundings& surroundings, std::uint32_t controller, std::uint64_t seed)
    : around_(surroundings),
      index_(controller),
      described_(surroundings.setup.plant.controllers[controller]),
      io_(first_couplers(with_outputs_apart(described_.io), count_bits(described_.io.original()))),
      random_(seed),
      model_(model::make_model(described_.model.kind, described_.model.seed,
                               with_outputs_apart(described_.io), described_.period)),
      state_(model_->initial_state()),
      in_service_(io_.all()),
      powered_(in_service_),
      permanent_(in_service_),
      sink_(surroundings.auditor.checker(), {record::Role::field, described_.field, 1}) {
  for (const CouplerMap& map : described_.io.couplers) {
    outputs_.insert(outputs_.end(), map.safe_outputs.begin(), map.safe_outputs.end());
  }
  for (const plant::Loaded& other : surroundings.setup.other_programs) permanent_ &= ~other.rewired;
  for (std::size_t i = 0; i < io_.segments.size(); ++i) {
    cabinets_.push_back(std::make_unique<Cabinet>(*this, i));
  }
}

Machine::~Machine() = default;

void Machine::record() {
  if (!batch().empty()) batch().write(sink_, described_.id, ++batches_);
}

void Machine::set_power(std::size_t coupler, bool on) {
  switched_on_ = on ? switched_on_ | only(coupler) : switched_on_ & ~only(coupler);
  follow_switches();
}

void Machine::follow_switches() {
  for (const std::size_t coupler : Bits(powered_ ^ (switched_on_ & in_service_))) {
    powered_ ^= only(coupler);
    const bool on = has_bit(powered_, coupler);
    if (const Timeline& timeline = around_.timeline; timeline.trace) {
      timeline.trace(timeline.now(), fmt::format("*** {} coupler {} is {}", described_.name,
                                                 coupler, on ? "on" : "off"));
    }
    cabinets_[io_.segment_of(coupler)]->set_power(coupler, on);
    record();
  }
}

void Machine::rewire(std::size_t numbered, CouplerSet in_use, std::uint64_t revision) {
  revision_ = revision;
  io_ = first_couplers(with_outputs_apart(described_.io), numbered);
  io_.removed = io_.all() & ~in_use;
  for (const auto& cabinet : cabinets_) cabinet->rewire();
  while (cabinets_.size() < io_.segments.size()) {
    cabinets_.push_back(std::make_unique<Cabinet>(*this, cabinets_.size()));
  }
  in_service_ |= in_use;
  follow_switches();
}

void Machine::sweep() {
  const Instant now(around_.timeline.now());
  in_service_ &= ~(io_.removed & told_.dismissed(revision_, now) & ~driving_);
  if (told_.is_recent(now)) in_service_ |= io_.removed & told_.driven;
  follow_switches();
}

void Machine::reboot() {
  in_service_ = io_.in_use();
  told_ = {};
  for (const bool on : {false, true}) {
    for (std::size_t i = 0; i < coupler_count(); ++i) set_power(i, on);
  }
  for (const auto& cabinet : cabinets_) cabinet->replace();
}

void Machine::reset_trips(CouplerSet couplers) {
  for (const auto& cabinet : cabinets_) cabinet->reset_trips(couplers);
}

void Machine::set_lag(std::size_t segment, Duration lag, Duration length) {
  const Duration until = around_.timeline.now() + length;
  cabinets_[segment % cabinets_.size()]->set_lag(lag, until);
  prompt_at_ = std::max(prompt_at_, until + lag);
}

void Machine::set_switch(bool closed) {
  switch_ = closed;
  cabinets_.front()->notice_switch();
}

bool Machine::driven(CouplerSet couplers) const {
  return (driving_ & couplers) == (powered_ & couplers);
}

}  // namespace vplc::sim
