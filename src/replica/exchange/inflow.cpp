#include "replica/exchange/inflow.hpp"

#include "net/wire/patch.hpp"

namespace vplc::replica {
namespace {

using st::InletState;

/// A sender that is only late must not halt others. A coupler gets as long.
constexpr Duration kPatienceWithSilence = 20ms;
constexpr std::size_t kMostPatchHeaderBytes = 16;

std::size_t room_for_patches(std::size_t bytes) {
  return bytes + (bytes / wire::kBlockBytes + 1) * kMostPatchHeaderBytes;
}

}  // namespace

void Inflow::follow(const Edition& edition) {
  edition_ = edition.id;
  program_ = edition.program;
  const st::Links* links = program_->links();
  feeds_ = links != nullptr ? std::span(links->feeds) : std::span<const st::Feed>();
  std::vector<Intake> earlier = std::exchange(intakes_, {});
  std::size_t room = 0;
  for (const st::Feed& feed : feeds_) {
    const auto kept = std::ranges::find(earlier, feed.sender, &Intake::sender);
    const bool stays = kept != earlier.end() && kept->fits(feed);
    intakes_.push_back(stays ? std::move(*kept) : Intake(context_, feed));
    room += room_for_patches(sizeof(FeedNote));
    for (const st::Inlet& inlet : feed.inlets) {
      room += room_for_patches(inlet.end.region.size) + 2 * room_for_patches(1);
      if (!inlet.is_large()) room += room_for_patches(inlet.end.region.size);
    }
  }
  if (context_.services.observer != nullptr) patch_room_.resize(room);
  doubts_are_whole_ = false;
}

void Inflow::find_senders() {
  for (Intake& intake : intakes_) intake.find_sender();
}

bool Inflow::on_values(const wire::Values& values, Epoch epoch, Instant arrived) {
  const auto intake = std::ranges::find(intakes_, values.sender, &Intake::sender);
  return intake == intakes_.end() || intake->on_values(values, epoch, arrived);
}

void Inflow::poll(Epoch epoch, Instant now) {
  for (Intake& intake : intakes_) intake.poll(epoch, now);
}

Instant Inflow::deadline(Epoch epoch) const {
  Instant first = kNever;
  for (const Intake& intake : intakes_) first = std::min(first, intake.deadline(epoch));
  return first;
}

void Inflow::note_overwritten(const Image& image, bool captured) {
  doubts_are_whole_ = captured;
  for (std::size_t index = 0; captured && index < feeds_.size(); ++index) {
    std::uint32_t offset = 0;
    for (const st::Inlet& inlet : feeds_[index].inlets) {
      const Region place = inlet.end.region;
      if (inlet.is_large()) {
        image.for_each_captured(place, [&](Region part) {
          intakes_[index].doubt({offset + 1 + part.offset - place.offset, part.size}, 1);
        });
      }
      offset += 1 + place.size;
    }
  }
}

void Inflow::take(Image& image, ScanInput& input) {
  const Ledger& ledger = image.ledger();
  if (ledger.edition != edition_) follow(context_.edition_of(ledger));
  patches_ = wire::Writer(patch_room_);
  silent_feeds_ = halt_ = 0;
  for (std::size_t index = 0; index < feeds_.size(); ++index) take_feed(image, input, index);
  doubts_are_whole_ = false;
  input.linked = patches_.written();
  image.set(ledger.stopped, with_flag(ledger.stopped, kStoppedForLinks, halt_ != 0));
}

bool Inflow::advance(FeedNote& note, const Intake& intake, const ScanInput& input,
                     Duration period) {
  const Duration missed = period * std::int64_t{input.missed};
  if (note.scan) note.age += missed + period;
  const wire::Origin& origin = intake.origin();
  if (!origin.scan || !may_succeed(origin, note.scan, note.run_began, note.age)) return false;
  const Duration age = input.due + missed - origin.began;
  note = {origin.scan, origin.run_began, origin.halt,
          origin.scan == note.scan ? std::min(age, note.age) : age};
  return true;
}

void Inflow::take_feed(Image& image, const ScanInput& input, std::size_t index) {
  const st::Feed& feed = feeds_[index];
  Intake& intake = intakes_[index];
  const Ledger& ledger = image.ledger();
  FeedNote note = FeedNote::in(image.program(), feed);
  const bool has_bundle = advance(note, intake, input, context_.timing.period);
  put(image, {{feed.note_at, sizeof note}},
      {reinterpret_cast<const std::uint8_t*>(&note), sizeof note});
  // A halt that has been all round a ring has no cause but itself.
  const bool runs = note.halt == 0 || (feed.ring != 0 && note.halt >= feed.ring);

  std::uint32_t offset = 0;
  std::uint8_t valid = 1;
  for (const st::Inlet& inlet : feed.inlets) {
    const Region part{offset + 1, inlet.end.region.size};
    offset = part.end();
    if (!doubts_are_whole_ || !input.writes.empty()) intake.doubt(part, 1);
    const bool fresh = note.age <= inlet.watchdog;
    const auto last_state = static_cast<InletState>(image.program()[inlet.state_at]);
    InletState state = last_state;
    if (has_bundle) {
      state = intake.bundle()[part.offset - 1] != 0 ? InletState::current : InletState::unheard;
    }
    if (state == InletState::current && !(fresh && runs)) state = InletState::behind;
    put(image, {{inlet.state_at, 1}}, {reinterpret_cast<const std::uint8_t*>(&state), 1});

    const bool is_valid = state == InletState::current && note.halt == 0;
    const bool is_kept = !inlet.is_large() && state != InletState::unheard;
    if (!is_valid && !inlet.substitute.empty()) {
      put(image, inlet.end, inlet.substitute);
    } else if (state == InletState::current && has_bundle) {
      copy_value(image, inlet, intake, part);
    } else if (is_kept && last_state != InletState::unheard) {
      put(image, inlet.end, image.program().subspan(inlet.kept_at, part.size));
    }
    if (is_kept) keep(image, inlet);
    if (!is_valid) intake.doubt(part, 2);
    if (!is_valid) silent_feeds_ |= bit(index);
    if (inlet.valid) {
      valid &= is_valid ? 1 : 0;
      const bool is_shared = &inlet != &feed.inlets.back() && (&inlet + 1)->valid == inlet.valid;
      if (!is_shared) put(image, *inlet.valid, {&valid, 1});
      if (!is_shared) valid = 1;
    }

    if (!inlet.vital || state == InletState::current) continue;
    // A link that a deploy is adding or removing halts nobody.
    const bool halts = state == InletState::unheard
                           ? ledger.unrun != 0
                           : !runs || (ledger.stopped & kStoppedForLinks) != 0 ||
                                 note.age > inlet.watchdog + kPatienceWithSilence;
    const bool passes_on = feed.ring != 0 && fresh && state == InletState::behind;
    const std::uint64_t halt = passes_on ? note.halt + 1 : 1;
    if (halts) halt_ = halt_ == 0 ? halt : std::min(halt_, halt);
  }
  if (has_bundle) intake.count_scan();
}

void Inflow::copy_value(Image& image, const st::Inlet& inlet, Intake& intake, Region part) {
  if (!inlet.is_large())
    return void(put(image, inlet.end, intake.bundle().subspan(part.offset, part.size)));
  intake.for_each_doubt(part, [&](Region piece) {
    const Region place{inlet.end.region.offset + piece.offset - part.offset, piece.size};
    // If the program puts the old value back, the scan shows no change.
    if (put(image, {place}, intake.bundle().subspan(piece.offset, piece.size)))
      intake.doubt(piece, 2);
  });
}

void Inflow::keep(Image& image, const st::Inlet& inlet) {
  const Region place = inlet.end.region;
  const ByteView value = image.program().subspan(place.offset, place.size);
  const std::uint8_t own_bit = value[0] & inlet.end.mask;
  put(image, {{inlet.kept_at, place.size}}, inlet.end.mask == 0xff ? value : ByteView(&own_bit, 1));
}

bool Inflow::put(Image& image, st::LinkEnd end, ByteView value) {
  const ByteSpan target = image.program().subspan(end.region.offset, end.region.size);
  std::uint8_t with_bit = 0;
  if (end.mask != 0xff) {
    with_bit = with_flag(target[0], end.mask, value[0] != 0);
    value = {&with_bit, 1};
  }
  const auto differs = [&](std::size_t at) {
    return std::memcmp(&target[at], &value[at], std::min(wire::kBlockBytes, value.size() - at)) !=
           0;
  };
  bool wrote = false;
  for (std::size_t at = 0; at < value.size(); at += wire::kBlockBytes) {
    const std::size_t first = at;
    while (at < value.size() && differs(at)) at += wire::kBlockBytes;
    if (at == first) continue;
    const ByteView run = value.subspan(first, std::min(at, value.size()) - first);
    const Region region{static_cast<std::uint32_t>(end.region.offset + first),
                        static_cast<std::uint32_t>(run.size())};
    copy_bytes(run, &target[first]);
    image.mark(region);
    if (!patch_room_.empty()) patches_(wire::Patch{region.offset, end.mask, run});
    wrote = true;
  }
  return wrote;
}

}  // namespace vplc::replica
