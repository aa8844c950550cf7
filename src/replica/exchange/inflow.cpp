#include "replica/exchange/inflow.hpp"

namespace vplc::replica {
namespace {

using st::InletState;

/// A sender that is only late must not halt others. A coupler gets as long.
constexpr Duration kPatienceWithSilence = 20ms;
/// A controller knows only its own senders' periods, and others in its ring may be slower.
constexpr Duration kLeastTimeForRehearsals = 2s;

void give_news(InletValue& value, Image& image, const Intake& intake, Region part) {
  const auto give = [&](Region piece) {
    value.give(image, piece.offset - part.offset,
               intake.bundle().subspan(piece.offset, piece.size));
  };
  value.tracks_bundle ? intake.for_each_change(part, give) : give(part);
}

/// A receiver does not wait for a sender's first message, which may never come. Meanwhile it has
/// what the description states for the time before a first value, or else keeps the value it has.
InletState state_after(wire::Supply supply, const st::Inlet& inlet, InletState before) {
  const bool keeps_own = inlet.is_needed_to_start() || before == InletState::current;
  const bool is_served =
      supply == wire::Supply::value || (supply == wire::Supply::unsent && keeps_own);
  return is_served ? InletState::current : InletState::unheard;
}

std::span<const st::Feed> feeds_of(const st::Program& program) {
  const st::Links* links = program.links();
  return links != nullptr ? std::span(links->feeds) : std::span<const st::Feed>();
}

bool gains_a_vital_link(const st::Feed* old, const st::Feed& feed) {
  return std::ranges::any_of(feed.inlets, [&](const st::Inlet& inlet) {
    return inlet.vital &&
           (old == nullptr || std::ranges::none_of(old->inlets, [&](const auto& own) {
              return own.key == inlet.key && own.own_key == inlet.own_key;
            }));
  });
}

bool keeps_a_valid_link(const st::Feed& old, const st::Feed& feed, ByteView variables) {
  return std::ranges::any_of(old.inlets, [&](const st::Inlet& own) {
    return static_cast<InletState>(variables[own.state_at]) == InletState::current &&
           std::ranges::count(feed.inlets, own.key, &st::Inlet::key) > 0;
  });
}

/// Whether a scan that has that `note` would find the bundle fresh, with all of its vital links.
bool serves(const Intake& intake, const st::Feed& feed, FeedNote note, const Context& context,
            Instant now) {
  const wire::Origin& origin = intake.origin();
  if (!origin.scan || origin.halt != 0 || !may_succeed(origin, note.scan, note.run_began, note.age))
    return false;
  note.period_us = origin.period_us;
  std::size_t offset = 0;
  return std::ranges::all_of(feed.inlets, [&](const st::Inlet& inlet) {
    const bool is_there = intake.bundle()[offset] != 0;
    offset += 1 + inlet.end.region.size;
    return (is_there || !inlet.vital) &&
           now - origin.began <= note.watchdog(inlet, feed, context.pace());
  });
}

auto fitting(std::vector<Intake>& intakes, const st::Feed& feed) {
  return std::ranges::find_if(intakes, [&](const Intake& each) { return each.fits(feed); });
}

}  // namespace

bool Inflow::prepare(const Image& image, const Edition& next, Instant now) {
  if (std::exchange(coming_edition_, next.id) != next.id) coming_.clear();
  const std::span running = feeds_of(context_.program_of(image.ledger()));
  const ByteView variables = image.state().subspan(kLedgerBytes);
  bool is_ready = true;
  for (const st::Feed& feed : feeds_of(*next.program)) {
    const auto found = std::ranges::find(running, feed.sender, &st::Feed::sender);
    const st::Feed* const old = found != running.end() ? &*found : nullptr;
    auto intake = fitting(intakes_, feed);
    const bool is_new = intake == intakes_.end();
    if (!gains_a_vital_link(old, feed) &&
        !(is_new && old != nullptr && keeps_a_valid_link(*old, feed, variables)))
      continue;
    if (is_new) {
      intake = fitting(coming_, feed);
      if (intake == coming_.end()) intake = coming_.insert(intake, intake_for(feed, intakes_));
    }
    const FeedNote note = old != nullptr ? FeedNote::in(variables, *old) : FeedNote();
    is_ready &= serves(*intake, feed, note, context_, now);
  }
  return is_ready;
}

Intake Inflow::intake_for(const st::Feed& feed, const std::vector<Intake>& others) const {
  Intake intake(context_, feed);
  const auto other = std::ranges::find(others, feed.sender, &Intake::sender);
  if (other != others.end() && intake.is_large()) intake.guess_from(*other);
  return intake;
}

void Inflow::follow(const Edition& edition) {
  edition_ = edition.id;
  program_ = edition.program;
  feeds_ = feeds_of(*program_);
  std::vector<Intake> earlier = std::exchange(intakes_, {});
  std::ranges::move(coming_, std::back_inserter(earlier));
  coming_.clear();
  values_.clear();
  notes_.resize(feeds_.size());
  std::size_t room = 0;
  for (const st::Feed& feed : feeds_) {
    const auto kept = fitting(earlier, feed);
    intakes_.push_back(kept != earlier.end() ? std::move(*kept) : intake_for(feed, earlier));
    room += Patcher::room_for(sizeof(FeedNote));
    for (const st::Inlet& inlet : feed.inlets) {
      values_.emplace_back(inlet);
      // The variable and its difference, and its state and flag.
      room += 2 * (Patcher::room_for(inlet.end.region.size) + Patcher::room_for(1));
    }
  }
  if (context_.services.observer != nullptr) patcher_.reserve(room);
}

void Inflow::find_senders() {
  for (Intake& intake : intakes_) intake.find_sender();
  for (Intake& intake : coming_) intake.find_sender();
}

bool Inflow::on_values(const wire::Values& values, Epoch epoch, Instant arrived) {
  const auto takes = [&](std::vector<Intake>& intakes) {
    const auto intake = std::ranges::find(intakes, values.sender, &Intake::sender);
    return intake == intakes.end() || intake->on_values(values, epoch, arrived);
  };
  return takes(intakes_) && takes(coming_);
}

void Inflow::on_whereabouts(const wire::Whereabouts& answer) {
  for (std::vector<Intake>* intakes : {&intakes_, &coming_}) {
    const auto intake = std::ranges::find(*intakes, answer.sender, &Intake::sender);
    if (intake != intakes->end()) intake->on_whereabouts(answer);
  }
}

void Inflow::guess_bundles(const Image& image) {
  // A standby takes no part in links, so it has not followed the deploys since it last owned them.
  if (image.ledger().edition != edition_) follow(context_.edition_of(image.ledger()));
  std::span rest(values_);
  for (std::size_t index = 0; index < feeds_.size(); ++index) {
    const st::Feed& feed = feeds_[index];
    const std::span values = std::exchange(rest, rest.subspan(feed.inlets.size()));
    Intake& intake = intakes_[index];
    const FeedNote note = FeedNote::in(image.state().subspan(kLedgerBytes), feed);
    if (!intake.is_large() || !note.scan ||
        may_succeed(intake.origin(), note.scan, note.run_began, note.age))
      continue;
    intake.guess(note.scan.cycle, [&](ByteSpan bundle) {
      for (std::size_t at = 0; at < feed.inlets.size(); ++at) {
        bundle[0] = 1;
        values[at].read(image.state().subspan(kLedgerBytes), &bundle[1]);
        values[at].tracks_bundle = false;
        bundle = bundle.subspan(1 + feed.inlets[at].end.region.size);
      }
    });
  }
}

void Inflow::poll(const Image& image, Epoch epoch, Instant now) {
  if (std::exchange(polled_in_, epoch) != epoch) guess_bundles(image);
  for (Intake& intake : intakes_) intake.poll(epoch, now);
  for (Intake& intake : coming_) intake.poll(epoch, now);
}

Instant Inflow::deadline(Epoch epoch) const {
  Instant first = kNever;
  for (const Intake& intake : intakes_) first = std::min(first, intake.deadline(epoch));
  for (const Intake& intake : coming_) first = std::min(first, intake.deadline(epoch));
  return first;
}

Duration Inflow::time_for_rehearsals() const {
  Duration longest = kLeastTimeForRehearsals;
  for (std::size_t index = 0; index < feeds_.size(); ++index) {
    const std::int64_t ring = feeds_[index].ring;
    const Duration hop = 2 * feeds_[index].period + context_.timing.period;
    longest = std::max(longest, 2 * ring * hop);
  }
  return longest;
}

void Inflow::recall(Image& image, bool follows) {
  const bool same_edition = image.ledger().edition == edition_;
  if (!same_edition) follow(context_.edition_of(image.ledger()));
  if (!coming_.empty() && coming_edition_ != context_.editions.newest().id) coming_.clear();
  for (InletValue& value : values_) value.recall(image, follows && same_edition);
  for (std::size_t index = 0; index < feeds_.size(); ++index) {
    notes_[index] = FeedNote::in(image.program(), feeds_[index]);
  }
}

void Inflow::take(Image& image, ScanInput& input) {
  const Ledger& ledger = image.ledger();
  patcher_.begin_scan();
  silent_feeds_ = halt_ = 0;
  std::span values(values_);
  for (std::size_t index = 0; index < feeds_.size(); ++index) {
    take_feed(image, input, index, values);
    values = values.subspan(feeds_[index].inlets.size());
  }
  image.set(ledger.stopped, with_flag(ledger.stopped, kStoppedForLinks, halt_ != 0));
}

void Inflow::note_differences(Image& image, ScanInput& input) {
  for (InletValue& value : values_) value.note_difference(image, patcher_);
  input.linked = patcher_.written();
}

bool Inflow::advance(FeedNote& note, const Intake& intake, const ScanInput& input,
                     Duration period) {
  const Duration missed = period * std::int64_t{input.missed};
  if (note.scan) note.age += missed + period;
  const wire::Origin& origin = intake.origin();
  if (!origin.scan || !may_succeed(origin, note.scan, note.run_began, note.age)) return false;
  const Duration age = input.due + missed - origin.began;
  note = {origin.scan, origin.run_began, static_cast<std::uint32_t>(origin.halt), origin.period_us,
          origin.scan == note.scan ? std::min(age, note.age) : age};
  return true;
}

void Inflow::take_feed(Image& image, const ScanInput& input, std::size_t index,
                       std::span<InletValue> values) {
  const st::Feed& feed = feeds_[index];
  Intake& intake = intakes_[index];
  const Ledger& ledger = image.ledger();
  FeedNote note = notes_[index];
  const bool has_bundle = advance(note, intake, input, context_.timing.period);
  patcher_.put(image, {{feed.note_at, sizeof note}},
               {reinterpret_cast<const std::uint8_t*>(&note), sizeof note});
  // A halt that has been all round a ring has no cause but itself. The ring's values are old, so
  // each controller rehearses, and none runs until the rehearsals have been all round it too.
  const std::uint32_t ring = feed.ring;
  const bool has_no_cause = ring != 0 && note.halt >= ring;
  const std::uint64_t rehearsals =
      std::max(note.halt & ~wire::Origin::kDiffers, wire::Origin::kRehearsed);
  // One whose senders would send what they last sent goes first, if there is one.
  const bool waits = (ledger.stopped & kStoppedForLinks) != 0;
  const bool is_halted = ledger.halted();
  const std::uint64_t rounds = waits && (note.halt & wire::Origin::kDiffers) != 0 ? 3 : 1;

  std::uint32_t offset = 0;
  std::uint8_t valid = 1;
  for (const st::Inlet& inlet : feed.inlets) {
    const Region part{offset + 1, inlet.end.region.size};
    offset = part.end();
    InletValue& value = values[&inlet - feed.inlets.data()];
    const InletState before = value.recalled_state();
    // A program neither starts nor goes on from a halt without a value to hold. In a ring, though,
    // a wait would end only by rehearsals, whose values no scan has had.
    const bool has_none = ledger.unrun != 0 || (before == InletState::unheard && is_halted);
    const bool is_needed =
        inlet.vital || (has_none && inlet.is_needed_to_start() && intake.ring() == 0);
    const bool runs = note.halt == 0 || (is_needed && has_no_cause);
    const Duration watchdog = note.watchdog(inlet, feed, context_.pace());
    const bool fresh = note.age <= watchdog;
    const auto supply = static_cast<wire::Supply>(intake.bundle()[part.offset - 1]);
    InletState state = has_bundle ? state_after(supply, inlet, before) : before;
    if (state == InletState::current && !(fresh && runs)) state = InletState::behind;
    // Only a value ends the time before the first, and nothing brings that time back.
    if (!inlet.vital && state != InletState::current)
      state = before == InletState::unheard ? before : InletState::behind;
    patcher_.put(image, {{inlet.state_at, 1}}, {reinterpret_cast<const std::uint8_t*>(&state), 1});

    const bool is_valid = state == InletState::current && note.halt == 0;
    const Bytes& stated = inlet.stated_for(state);
    const bool is_replaced = !is_valid && !stated.empty();
    const bool has_news =
        !is_replaced && state == InletState::current && has_bundle && supply == wire::Supply::value;
    if (is_replaced) value.give(image, 0, stated);
    if (has_news) give_news(value, image, intake, part);
    value.tracks_bundle = has_news;
    value.write(image, patcher_);
    if (!is_valid) silent_feeds_ |= bit(index);
    if (inlet.valid) {
      valid &= is_valid ? 1 : 0;
      const bool is_shared = &inlet != &feed.inlets.back() && (&inlet + 1)->valid == inlet.valid;
      if (!is_shared) patcher_.put(image, *inlet.valid, {&valid, 1});
      if (!is_shared) valid = 1;
    }

    if (!is_needed) continue;
    if (state == InletState::current) {
      if (has_no_cause && rehearsals < wire::Origin::kRehearsed + rounds * ring)
        halt_at(rehearsals + 1);
      continue;
    }
    const bool halts = state == InletState::unheard || note.halt != 0 || waits ||
                       ledger.unrun != 0 || note.age > watchdog + kPatienceWithSilence;
    const bool passes_on = ring != 0 && fresh && state == InletState::behind;
    if (halts) halt_at(passes_on ? note.halt + 1 : 1);
  }
  intake.forget_changes();
}

}  // namespace vplc::replica
