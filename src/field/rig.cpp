#include "field/rig.hpp"

#include <algorithm>
#include <bit>
#include <utility>

#include "base/bits.hpp"
#include "base/random.hpp"
#include "coupler/identities.hpp"
#include "model/catalog.hpp"

namespace vplc::field {
namespace {

constexpr std::uint32_t block_of(std::uint64_t head) {
  return static_cast<std::uint32_t>(head);
}

/// Room for the threads that deploys add.
constexpr std::size_t kSpareVersions = 16'384;

RigSpec make_spec(const plant::Controller& controller, const Key& key, bool multicast) {
  RigSpec spec{{.name = controller.name,
                .id = controller.id,
                .period = controller.period,
                .phase = controller.phase,
                .io = with_outputs_apart(controller.io)}};
  const IoMap& io = spec.controller.io;
  spec.numbering = numbering_of(controller.io, controller.period);
  for (std::size_t post = 0; post < io.segments.size(); ++post) {
    spec.wirings.push_back(coupler::wiring_of(controller.id, controller.period, io, post, key));
    spec.wirings.back().identities = coupler::identities_of(controller.io, post, controller.period);
    if (multicast && io.segments.size() > 1)
      spec.wirings.back().group = wire::group_of(controller.id, io, post);
  }
  spec.model = model::make_model(controller.model.kind, controller.model.seed, io,
                                 controller.first_period());
  spec.output_bytes = io.couplers.back().outputs.end();
  for (const DeviceMap& device : io.devices) {
    spec.device_couplers |= only(device.coupler);
    spec.bells[device.coupler] = std::make_shared<Bell>();
  }
  return spec;
}

}  // namespace

Rigs::Rigs(const plant::Plant& plant, std::uint32_t field, const std::vector<Key>& keys,
           std::uint64_t seed, Instant start)
    : start_(start), multicast_(plant.tuning.multicast), random_(seed) {
  for (std::uint32_t index = 0; index < plant.controllers.size(); ++index) {
    const plant::Controller& controller = plant.controllers[index];
    if (controller.field != field || controller.io.segments.empty()) continue;
    add_spec(make_spec(controller, keys[index], multicast_));
  }
  heads_ = std::vector<Head>(specs_.size());
  versions_.resize(specs_.size() + kSpareVersions);
  for (std::size_t rig = 0; rig < specs_.size(); ++rig) {
    const RigSpec& spec = specs_[rig];
    heads_[rig].spec = &spec;
    heads_[rig].value = add_version();
    Version& version = *versions_[rig];
    version.machine = spec.model->initial_state();
    furnish(version, spec, add_segments(spec, 0));
  }
}

const RigSpec& Rigs::add_spec(RigSpec spec) {
  most_output_bytes_ = std::max(most_output_bytes_, spec.output_bytes);
  most_readings_ = std::max<std::size_t>(most_readings_, width_of(spec.device_couplers));
  return specs_.emplace_back(std::move(spec));
}

std::uint32_t Rigs::add_version() {
  if (version_count_ == versions_.size()) {
    throw std::runtime_error("it has started too many threads, and must be restarted");
  }
  versions_[version_count_] = std::make_unique<Version>();
  versions_[version_count_]->make_room(most_output_bytes_, most_readings_);
  return version_count_++;
}

std::vector<coupler::Segment*> Rigs::add_segments(const RigSpec& spec, std::size_t first_post) {
  std::vector<coupler::Segment*> added;
  for (const coupler::Wiring& wiring : std::span(spec.wirings).subspan(first_post)) {
    // A later segment begins with no coupler on.
    added.push_back(
        &segments_.emplace_back(first_post == 0 ? wiring : coupler::Wiring{}, random_.next()));
  }
  return added;
}

void Rigs::furnish(Version& version, const RigSpec& spec,
                   std::span<coupler::Segment* const> added) {
  const CouplerSet known = version.spec != nullptr ? version.spec->controller.io.all() : 0;
  const IoMap& io = spec.controller.io;
  for (std::size_t post = io.segments.size() - added.size(); coupler::Segment * segment : added) {
    version.posts[post++] = {segment};
  }
  for (const std::size_t number : Bits(io.all() & ~known)) {
    const CouplerMap& map = io.couplers[number];
    std::ranges::copy(map.safe_outputs, version.outputs.begin() + map.outputs.offset);
    if (has_bit(spec.device_couplers, number)) version.readings[number] = {};
    const std::size_t post = io.segment_of(number);
    if (known != 0) version.posts[post].off |= bit(io.segments[post].place_of(number));
  }
  version.spec = &spec;
}

void Rigs::Version::make_room(std::size_t output_bytes, std::size_t reading_count) {
  if (output_bytes <= outputs.size() && reading_count <= readings.size()) return;
  auto& [old_outputs, old_readings] = outgrown.emplace_back(
      std::max(output_bytes, outputs.size()), std::max(reading_count, readings.size()));
  outputs.swap(old_outputs);
  readings.swap(old_readings);
}

Instant Rigs::watchdog_due(std::size_t rig) const {
  return versions_[block_of(heads_[rig].value.load(std::memory_order_acquire))]->watchdog_due;
}

Draft::Draft(Rigs& rigs, record::Sink* sink) : rigs_(rigs), sink_(sink) {
  if (rigs.spares_.empty()) {
    rigs.spares_.emplace_back(rigs.add_version(),
                              &rigs.segments_.emplace_back(coupler::Wiring{}, 0));
  }
  std::tie(block_, segment_) = rigs.spares_.back();
  rigs.spares_.pop_back();
  version_ = rigs.versions_[block_].get();
}

Draft::~Draft() {
  rigs_.spares_.emplace_back(block_, segment_);
}

// As with a sequence lock, the blocks may be reused while they are read. They are never freed, and
// nothing read from them is used until the head shows that they were still current.
bool Draft::copy(const Rigs::Head& head, std::uint64_t seen, std::size_t post) {
  const auto still_current = [&] {
    std::atomic_thread_fence(std::memory_order_acquire);
    return head.value.load(std::memory_order_relaxed) == seen;
  };
  const Rigs::Version& current = *rigs_.versions_[block_of(seen)];
  spec_ = current.spec;
  const std::uint8_t* const outputs = current.outputs.data();
  const Reading* const readings = current.readings.data();
  if (!still_current()) return false;
  version_->make_room(spec_->output_bytes, width_of(spec_->device_couplers));
  version_->spec = spec_;
  version_->number = current.number;
  version_->told = current.told;
  version_->knowledge = current.knowledge;
  version_->machine = current.machine;
  std::copy_n(outputs, spec_->output_bytes, version_->outputs.begin());
  std::copy_n(current.posts.begin(), spec_->wirings.size(), version_->posts.begin());
  for (const std::size_t i : Bits(spec_->device_couplers)) {
    version_->readings[i].take(readings[i], spec_->controller.io.couplers[i].inputs.size);
  }
  if (!still_current()) return false;
  segment_->copy_from(*version_->posts[post].segment);
  return still_current();
}

template <typename Work>
void Draft::publish(std::size_t rig, std::size_t post, const Work& work) {
  Rigs::Head& head = rigs_.heads_[rig];
  // A round fails only because another thread's has succeeded.
  for (;;) {
    std::uint64_t seen = head.value.load(std::memory_order_acquire);
    if (!copy(head, seen, post)) continue;
    wiring_ = &spec_->wirings[post];
    const coupler::Wiring& wiring = *wiring_;
    batch_.clear();
    driven_ = 0;
    const std::span posts(version_->posts.data(), spec_->wirings.size());
    if (!work(wiring, posts[post])) return;
    posts[post].watchdog_due = segment_->check_watchdogs(wiring, posts[post].time, *this);
    version_->watchdog_due = std::ranges::min(posts, {}, &Rigs::Post::watchdog_due).watchdog_due;
    coupler::Segment* const displaced = std::exchange(posts[post].segment, segment_);
    const std::uint64_t number = ++version_->number;
    if (!head.value.compare_exchange_strong(seen, number << 32 | block_)) continue;
    segment_ = displaced;
    block_ = block_of(seen);
    version_ = rigs_.versions_[block_].get();
    for (const std::size_t i : Bits(driven_ & spec_->device_couplers)) spec_->bells.at(i)->ring();
    if (sink_ != nullptr) batch_.write(*sink_, wiring.controller, number);
    return;
  }
}

wire::Receipt Draft::receive(std::size_t rig, std::size_t post, ByteView datagram, Instant arrived,
                             Instant now) {
  wire::Receipt receipt{};
  publish(rig, post, [&](const coupler::Wiring& wiring, Rigs::Post& state) {
    // A datagram that was overtaken takes effect no earlier than what overtook it.
    state.time = std::max(state.time, arrived);
    if (spec_->device_couplers != 0) follow_devices(wiring, state, now);
    receipt =
        segment_->receive(wiring, datagram, state.time, std::max(state.time, now), *this, replies_);
    if (replies_.have_sample()) batch_.sampled(replies_.answer);
    return receipt == wire::Receipt::accepted;
  });
  return receipt;
}

void Draft::check_watchdogs(std::size_t rig, std::size_t post, Instant drained) {
  publish(rig, post, [&](const coupler::Wiring& /*wiring*/, Rigs::Post& state) {
    state.time = std::max(state.time, drained);
    return state.watchdog_due <= drained;
  });
}

void Draft::operate(std::size_t rig, std::size_t post, wire::CouplerMask couplers, Switch position,
                    Instant now) {
  publish(rig, post, [&](const coupler::Wiring& wiring, Rigs::Post& state) {
    const Instant time = state.time = std::max(state.time, now);
    // The workers may be behind, and a watchdog that has expired must not seem to have held.
    segment_->check_watchdogs(wiring, time, *this);
    follow_devices(wiring, state, time);
    for (const std::size_t i : Bits(couplers)) {
      if (position == Switch::reset) {
        segment_->reset(wiring, i, time);
      } else if (position == Switch::lock) {
        if (segment_->is_safe(i)) segment_->lock(i);
      } else if (position == Switch::permit) {
        segment_->permit(i);
      } else if (has_bit(state.off, i) == (position == Switch::on)) {
        state.off ^= bit(i);
        if (position == Switch::off) segment_->power_off(wiring, i, time, *this);
        if (position == Switch::withdraw) segment_->withdraw(wiring, i, time, *this);
        if (has_bit(state.absent, i)) continue;
        if (position == Switch::on) segment_->power_on(i);
        batch_.powered(wiring.numbers[i], position == Switch::on, time);
      }
    }
    return true;
  });
}

void Draft::set_knowledge(std::size_t rig, Knowledge knowledge) {
  publish(rig, 0, [&](const coupler::Wiring& /*wiring*/, Rigs::Post& /*state*/) {
    return std::exchange(version_->knowledge, knowledge) != knowledge;
  });
}

void Draft::retire(std::size_t rig, Instant now) {
  publish(rig, 0, [&](const coupler::Wiring& /*wiring*/, Rigs::Post& /*state*/) {
    batch_.retired(now);
    return true;
  });
}

void Draft::rewire(std::size_t rig, const plant::Controller& controller) {
  const RigSpec& old = rigs_.spec(rig);
  RigSpec made = make_spec(controller, old.wirings.front().key, rigs_.multicast_);
  // A segment that was alone has no socket in the group.
  for (const coupler::Wiring& wiring : old.wirings) made.wirings[wiring.post].group = wiring.group;
  for (const auto& [coupler, bell] : old.bells) made.bells[coupler] = bell;
  for (coupler::Wiring& wiring : made.wirings) wiring.spare_key = old.wirings.front().spare_key;
  replace_spec(rig, std::move(made));
}

void Draft::rekey(std::size_t rig, const Key& key, const std::optional<Key>& spare) {
  const coupler::Wiring& present = rigs_.spec(rig).wirings.front();
  if (present.key == key ? present.spare_key == spare : present.key != spare) return;
  RigSpec made = rigs_.spec(rig);
  for (coupler::Wiring& wiring : made.wirings) {
    wiring.key = key;
    wiring.spare_key = spare;
  }
  replace_spec(rig, std::move(made));
}

void Draft::replace_spec(std::size_t rig, RigSpec made) {
  const RigSpec& old = rigs_.spec(rig);
  const RigSpec& spec = rigs_.add_spec(std::move(made));
  const std::vector<coupler::Segment*> added = rigs_.add_segments(spec, old.wirings.size());
  version_->make_room(spec.output_bytes, width_of(spec.device_couplers));
  publish(rig, 0, [&](const coupler::Wiring& /*wiring*/, Rigs::Post& /*state*/) {
    Rigs::furnish(*version_, spec, added);
    return true;
  });
  rigs_.heads_[rig].spec = &spec;
}

const coupler::Segment& Draft::look_at(std::size_t rig, std::size_t post) {
  publish(rig, post,
          [](const coupler::Wiring& /*wiring*/, Rigs::Post& /*state*/) { return false; });
  return *segment_;
}

Standing Draft::standing_of(std::size_t rig, std::size_t coupler) {
  const IoMap& io = rigs_.spec(rig).controller.io;
  const std::size_t post = io.segment_of(coupler);
  const std::size_t place = io.segments[post].place_of(coupler);
  const coupler::Segment& segment = look_at(rig, post);
  return {.present = segment.is_powered(place),
          .driven = !segment.is_safe(place),
          .locked = segment.is_locked(place),
          .has_permit = segment.has_permit(place),
          .applied = segment.applied_cycle(place)};
}

CouplerSet Draft::switched_off(std::size_t rig) {
  look_at(rig, 0);
  CouplerSet off = 0;
  for (std::size_t post = 0; const SegmentMap& segment : spec_->controller.io.segments)
    off |= unpack_bits(version_->posts[post++].off, segment.couplers);
  return off;
}

Told Draft::told(std::size_t rig) {
  look_at(rig, 0);
  return version_->told;
}

void Draft::hear(const wire::Notice& notice, Instant arrived) {
  version_->told.hear(notice, arrived, spec_->controller.io, spec_->numbering);
}

bool Draft::honour_permits(bool was_told) const {
  if (version_->told.at == Instant()) return !version_->knowledge.is_cut_off;
  return was_told && version_->told.revision <= version_->knowledge.revision;
}

// A device's thread is one more writer of the rig. So neither it nor a worker ever waits for the
// other, and it sees outputs only in the order in which they were published.
Duty Draft::tend(std::size_t rig, std::size_t coupler, const std::optional<Reading>& reading,
                 Instant now) {
  const IoMap& io = rigs_.spec(rig).controller.io;
  const std::size_t post = io.segment_of(coupler);
  const std::size_t here = io.segments[post].place_of(coupler);
  Duty duty;
  publish(rig, post, [&](const coupler::Wiring& wiring, Rigs::Post& state) {
    // The workers may be behind, and real outputs cannot go safe in hindsight.
    state.time = std::max(state.time, now);
    segment_->check_watchdogs(wiring, state.time, *this);
    follow_devices(wiring, state, now);
    if (reading && (reading->steady || !has_bit(state.absent, here))) {
      version_->readings[coupler] = *reading;
      follow_devices(wiring, state, now);
      // A failure has no inputs.
      if (reading->stale_at != Instant()) segment_->notice_inputs(wiring, here, reading->inputs);
      segment_->drop_stale_edges(wiring, here, state.time);
    }
    // One that has not been on yet may have lost its power too.
    if (reading && reading->stale_at == Instant())
      segment_->power_off(wiring, here, state.time, *this);
    const Region outputs = io.couplers[coupler].outputs;
    std::copy_n(version_->outputs.begin() + outputs.offset, outputs.size, duty.outputs.begin());
    // From now on the device may have these.
    if (!std::ranges::equal(std::span(duty.outputs).first(outputs.size),
                            io.couplers[coupler].safe_outputs)) {
      version_->readings[coupler].safe = false;
    }
    duty.is_driven = !segment_->is_safe(here);
    const Told& told = version_->told;
    duty.is_claimed =
        duty.is_driven || (told.is_recent(now) && has_bit(told.with_devices, coupler));
    duty.watchdog = segment_->watchdog(wiring, here);
    duty.poll = io.device_of(coupler)->poll;
    duty.absent = has_bit(state.absent, here);
    duty.absent_at = version_->readings[coupler].stale_at;
    duty.watchdog_due = segment_->check_watchdogs(wiring, state.time, *this);
    return true;
  });
  return duty;
}

void Draft::follow_devices(const coupler::Wiring& wiring, Rigs::Post& state, Instant now) {
  const CouplerSet couplers = spec_->controller.io.segments[wiring.post].couplers;
  for (const std::size_t i : Bits(pack_bits(spec_->device_couplers, couplers))) {
    const bool absent = version_->readings[wiring.numbers[i]].stale_at <= now;
    if (absent == has_bit(state.absent, i)) continue;
    state.absent ^= bit(i);
    if (has_bit(state.off, i)) continue;
    absent ? segment_->power_off(wiring, i, state.time, *this) : segment_->power_on(i, true);
    batch_.powered(wiring.numbers[i], !absent, state.time);
  }
}

void Draft::advance(Instant time) {
  model::State& machine = version_->machine;
  if (time - rigs_.start_ <= machine.time) return;
  const model::Tally before = machine.tally;
  spec_->model->advance(machine, time - rigs_.start_,
                        {version_->outputs.data(), spec_->output_bytes});
  if (machine.tally.produced != before.produced || machine.tally.damage != before.damage) {
    batch_.tallied(machine.tally, time);
  }
}

void Draft::drive(std::size_t coupler, ByteView outputs, Instant time) {
  advance(time);
  // The wiring's map is the one that is in cache.
  const Region region = wiring_->couplers[coupler].outputs;
  // With GCC 12, ranges::copy would move one byte at a time.
  std::copy_n(outputs.begin(), outputs.size(), version_->outputs.begin() + region.offset);
  driven_ |= only(wiring_->numbers[coupler]);
}

void Draft::apply(std::size_t coupler, ByteView outputs, const wire::Frame& frame,
                  Instant arrived) {
  drive(coupler, outputs, arrived);
  batch_.applied(wiring_->numbers[coupler], outputs, frame, arrived);
}

void Draft::go_safe(std::size_t coupler, coupler::SafeCause cause, Instant when) {
  drive(coupler, wiring_->couplers[coupler].safe_outputs, when);
  batch_.went_safe(wiring_->numbers[coupler], cause, when);
}

bool Draft::are_safe(std::size_t coupler) const {
  const std::size_t number = wiring_->numbers[coupler];
  return !has_bit(spec_->device_couplers, number) || version_->readings[number].safe;
}

bool Draft::only_reads(std::size_t coupler) const {
  const std::size_t number = wiring_->numbers[coupler];
  return has_bit(spec_->device_couplers, number) && version_->readings[number].only_reads;
}

void Draft::sense(std::size_t coupler, ByteSpan inputs, Instant now) {
  if (has_bit(spec_->device_couplers, wiring_->numbers[coupler])) {
    const Reading& reading = version_->readings[wiring_->numbers[coupler]];
    std::copy_n(reading.inputs.begin(), inputs.size(), inputs.begin());
    return;
  }
  advance(now);
  spec_->model->sense(version_->machine, wiring_->numbers[coupler], inputs);
}

}  // namespace vplc::field
