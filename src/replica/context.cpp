#include "replica/context.hpp"

#include "coupler/identities.hpp"
#include "st/input_differences.hpp"

namespace vplc::replica {
namespace {

/// Of a period, in each scan.
constexpr double kStepOfLead = 0.01;

Settings first_settings_of(const Spec& spec) {
  if (spec.io.settings) return spec.io.settings->first;
  return {spec.period, spec.stop_on_standby_loss, coupler_settings_of(spec.io)};
}

wire::Digest fingerprint_of(const Spec& spec) {
  const Settings first = first_settings_of(spec);
  std::uint64_t digest = 0;
  const auto mix = [&](auto... values) { ((digest = Random(digest + values).next()), ...); };
  const std::size_t founders = spec.past.founding != 0 ? spec.past.founders() : spec.seats.size();
  mix(first.period.count(), founders, spec.terms, spec.past.move);
  for (const SegmentMap& segment : spec.io.segments) {
    const int count = count_bits(segment.couplers & spec.io.original());
    if (count > 0) mix(count);
  }
  for (const std::size_t index : Bits(spec.io.original())) {
    const CouplerMap& coupler = spec.io.couplers[index];
    const CouplerSettings& settings = first.couplers[index];
    mix(coupler.inputs.offset, coupler.inputs.size, coupler.outputs.offset, coupler.outputs.size,
        coupler.status_offset.value_or(UINT32_MAX), settings.hold_inputs,
        settings.substitute.size());
    for (const std::uint8_t byte : settings.substitute) mix(byte);
    for (const std::uint8_t byte : identity_of(spec.io, index, spec.period).as_written) mix(byte);
  }
  return {digest};
}

Edition first_edition(const Spec& spec) {
  Edition edition = make_edition(spec.program, spec.initial_image, spec.rewired, spec.settings);
  edition.provenance.stopped_by = spec.stopped_by;
  return edition;
}

Timing timing_of(const Spec& spec) {
  return {spec.period, spec.suspicion, spec.lead, std::ssize(spec.io.segments)};
}

}  // namespace

Context::Context(Spec controller_spec, Services& lane_services)
    : spec(std::move(controller_spec)),
      timing(timing_of(spec)),
      fingerprint(fingerprint_of(spec)),
      editions(wired(first_edition(spec))),
      levels(lane_services.config.newest_level),
      services(lane_services),
      followed_(editions.newest().id),
      first_settings_(first_settings_of(spec)),
      settings_(editions.newest().settings) {
  levels.learn_of(spec.level);
  move_seats(spec.seats);
  follow_wiring();
  put_in_force();
}

void Context::follow_wiring() {
  wiring_.clear();
  wiring_.reserve(spec.io.couplers.size());
  numbering = numbering_of(spec.io, first_settings_.period);
  identities_.clear();
  for (const CouplerMap& coupler : spec.io.couplers) {
    identities_.push_back(identity_of(spec.io, wiring_.size(), first_settings_.period));
    wiring_.push_back({coupler.inputs, coupler.outputs, coupler.status_offset});
    outputs_end_ = std::max(outputs_end_, coupler.outputs.end());
  }
  for (const SegmentMap& segment : std::span(spec.io.segments).subspan(segment_channels_.size())) {
    if (segment.address.is_unresolved()) unresolved_posts_ |= bit(segment_channels_.size());
    segment_channels_.push_back(
        services.outbox.channel(segment.address, spec.id, spec.coupler_key, services.random));
  }
  if (!has_group()) return;
  for (std::size_t post = 0; post < spec.io.segments.size(); post += wire::kPostsPerGroup) {
    group_channels_[post / wire::kPostsPerGroup] = services.outbox.channel(
        wire::group_of(spec.id, spec.io, post), spec.id, spec.coupler_key, services.hail_random);
  }
}

wire::Answer Context::understood(wire::Answer answer) {
  if (answer.post >= wire::kFirstWitness) return answer;
  const CouplerSet couplers = voters_at(answer.post);
  const wire::CouplerMask mismatches = coupler::mismatches_of(
      answer, couplers, [this](std::size_t number) -> const auto& { return identities_[number]; });
  activity.single_key_couplers &= ~couplers;
  if (!answer.takes_old_key) activity.single_key_couplers |= couplers;
  activity.mismatched_couplers &= ~couplers;
  if (mismatches == 0) [[likely]]
    return answer;
  activity.mismatched_couplers |= unpack_bits(mismatches, couplers);
  answer.present &= bit(std::countr_zero(mismatches)) - 1;
  std::size_t bytes = 0;
  for (const std::size_t number : Bits(unpack_bits(answer.present, couplers))) {
    bytes += sizeof(Life) + 1 + wiring_[number].inputs.size;
  }
  answer.entries = answer.entries.first(std::min(bytes, answer.entries.size()));
  return answer;
}

Edition Context::wired(Edition edition) const {
  edition.couplers = spec.io.driven_by(edition.rewired);
  edition.posts = posts_of(edition.couplers);
  edition.inputs = edition.program->inputs();
  edition.outputs = edition.program->outputs();
  edition.has_slow_tasks = edition.program->has_slow_tasks();
  edition.assigns_inputs = st::InputDifferences(*edition.program).region().size != 0;
  return edition;
}

void Context::take_addresses(const IoMap& io) {
  for (const std::size_t post : Bits(unresolved_posts_ & (bit(io.segments.size()) - 1))) {
    if (io.segments[post].address.is_unresolved()) continue;
    const Address address = spec.io.segments[post].address = io.segments[post].address;
    unresolved_posts_ &= ~bit(post);
    segment_channels_[post] =
        services.outbox.channel(address, spec.id, spec.coupler_key, services.random);
  }
}

void Context::note_far_posts() {
  far_posts_ = 0;
  for (const std::size_t post : Bits(segment_posts())) {
    const std::uint32_t ip = spec.io.segments[post].address.ip;
    for (const SeatPlace& seat : spec.seats) {
      if (services.config.networks.seen_from(ip, seat.lane) != seat.lane) far_posts_ |= bit(post);
    }
  }
}

void Context::rebuff(SeatIndex seat, Instant time) {
  services.counters.other_protocol = {wire::kHostProtocol, time};
  if (address_of(seat).ip != 0) services.outbox.send_stranger(seat_channels_[seat]);
}

void Context::take_offer(const Request& offer) {
  levels.learn_of(offer.offered.provenance.level);
  if (offer.io) take_addresses(*offer.io);
  if (offer.io && offer.io->couplers.size() > spec.io.couplers.size()) {
    spec.io = *offer.io;
    first_settings_.couplers = coupler_settings_of(as_built(spec.io));
    follow_wiring();
    put_in_force();
  } else if (offer.io && offer.as_newest && spec.io.is_direct()) {
    for (std::size_t number = 0; number < offer.io->couplers.size(); ++number)
      spec.io.couplers[number].name = offer.io->couplers[number].name;
  }
  note_far_posts();
  if (const std::optional<Tuning>& tuning = offer.offered.provenance.tuning) {
    spec.standby_releases = tuning->standby_releases;
    spec.ship_whole_image = tuning->ship_whole_image;
    spec.suspicion = tuning->suspicion;
    wanted_lead_ = tuning->lead;
    timing = timing_of(spec);
  }
  // One that names other couplers is from before the controller was rebuilt, so no copy runs it.
  if ((offer.offered.rewired & ~spec.io.all()) != 0) return;
  editions.add(wired(offer.offered), offer.as_newest);
  if (offer.as_newest)
    self_stopping =
        (self_stopping & ~editions.newest().couplers) | offer.offered.provenance.self_stopping;
}

bool Context::follow(const Edition& edition, std::uint32_t former_period_us) {
  followed_ = edition.id;
  if (edition.settings == settings_ && former_period_us == former_period_us_) return false;
  settings_ = edition.settings;
  former_period_us_ = former_period_us;
  put_in_force();
  return true;
}

void Context::put_in_force() {
  const Settings& settings = settings_ ? *settings_ : first_settings_;
  audience_.retime(spec.period, settings.period);
  spec.period = settings.period;
  spec.stop_on_standby_loss = settings.stop_on_standby_loss;
  // The edition may be older than some of the couplers.
  put_settings(spec.io, first_settings_);
  put_settings(spec.io, settings);
  timing = timing_of(spec);
  if (!settings_ && !spec.io.settings) return;
  const Duration least = pace() * (spec.io.is_direct() ? kDirectWatchdogPeriods : kWatchdogPeriods);
  for (CouplerMap& coupler : spec.io.couplers) coupler.watchdog = std::max(coupler.watchdog, least);
}

void Context::step_lead() {
  spec.lead = std::clamp(wanted_lead_, spec.lead - kStepOfLead, spec.lead + kStepOfLead);
  timing = timing_of(spec);
}

void Context::move_seats(const std::vector<SeatPlace>& seats) {
  VPLC_INVARIANT(spec.seat < seats.size());
  spec.seats = seats;
  members.arrange(spec, membership_);
  note_far_posts();
  wanted_standbys_ = std::max<std::size_t>(std::ranges::count_if(seats, &SeatPlace::usual), 2) - 1;
  in_other_racks_ = 0;
  for (const SeatIndex seat : Bits(laid_out_seats())) {
    seat_channels_[seat] = channel_to(address_of(seat));
    if (seats[seat].rack != seats[spec.seat].rack) in_other_racks_ |= bit(seat);
  }
}

void Context::swap_past(Past& past) {
  std::swap(spec.past, past);
  members.arrange(spec, membership_);
}

void Context::take_membership(const wire::Membership& membership) {
  membership_ = membership;
  members.arrange(spec, membership_);
}

Outbox::ChannelIndex Context::channel_to(Address lane) {
  return services.outbox.channel(lane, wire::kHostKeyName, services.config.host_key,
                                 services.random);
}

void Context::note_late_answer(SeatIndex seat, Instant asked, Instant time) {
  // A lane that has stalled has a backlog, which says nothing about the network.
  const Instant stall_ended = std::max(services.recovery.last_stall().ended, back_at(seat));
  if (stall_ended < asked - timing.period * 2)
    services.crowding.note_late_answer(timing.period, time);
}

void Context::knock(SeatIndex seat, Instant time) {
  schedule::Paths& paths = services.paths;
  const Address lane = address_of(seat);
  if (lane.ip == 0 || (lane == paths.knocked && time < paths.knocked_at + timing.knock_retry))
    return;
  paths.knocked = lane;
  paths.knocked_at = time;
  services.platform.knock(lane);
}

std::uint64_t Context::posts_of(CouplerSet voters) const {
  std::uint64_t posts = witnesses_among(voters) << wire::kFirstWitness & witness_posts();
  for (const wire::PostIndex post : Bits(segment_posts())) {
    if ((voters & voters_at(post)) != 0) posts |= bit(post);
  }
  return posts;
}

void Context::note_takeover(Instant until) {
  services.taking_over_until = until;
  if (!spec.io.segments.empty()) services.awaits_couplers_until = until;
}

void Context::note(Milestone milestone, Epoch epoch, Cycle cycle, const Standbys& standbys) {
  ++services.counters.milestones[static_cast<std::size_t>(milestone)];
  if (milestone == Milestone::faulted) ++activity.faults;
  if (services.observer != nullptr) {
    services.observer->reached(spec.id, milestone, epoch, cycle, now(), standbys);
  }
}

}  // namespace vplc::replica
