#include "replica/exchange/intake.hpp"

namespace vplc::replica {
namespace {

/// Every seat of the sender then knows of the receiver, whichever takes over.
constexpr Duration kAskEvery = 1s;
/// A small change is sent again with each scan, until the clocks are next compared.
constexpr int kPeriodsPerAcknowledgement = 32;
constexpr std::size_t kMostBytesToRepeat = 256;
/// A sender that stays silent is asked with up to 4 KB a second.
constexpr Duration kTimePerByteAsked = 250us;
constexpr std::size_t kBytesOfWant = 48;
/// Mere losses never hold a transfer up for so long, since each repeat brings what is missing.
constexpr Duration kLeastPatienceWithTransfer = 500ms;

Bytes list_of(const st::Feed& feed) {
  Bytes list(wire::kMaxPayloadBytes);
  wire::Writer writer(list);
  for (const st::Inlet& inlet : feed.inlets)
    writer(wire::Wanted{{inlet.key}, inlet.end.region.size});
  list.resize(writer.written().size());
  return list;
}

/// Calls `use` with the key of each variable of a list, and its part of the bundle.
void for_each_wanted(ByteView list, auto&& use) {
  std::uint32_t offset = 0;
  for (wire::Reader reader(list); reader.more();) {
    wire::Wanted wanted;
    reader(wanted);
    const Region part{offset, static_cast<std::uint32_t>(1 + wanted.size)};
    use(wanted.key, part);
    offset = part.end();
  }
}

}  // namespace

wire::Whereabouts whereabouts_of(const Context& context, std::uint32_t sender) {
  wire::Whereabouts known{.seat = context.spec.seat, .sender = sender};
  const auto found = context.spec.senders.find(sender);
  if (found != context.spec.senders.end())
    std::ranges::copy(found->second.lanes, known.lanes.begin());
  return known;
}

bool may_succeed(const wire::Origin& next, ScanId scan, Duration run_began, Duration age) {
  return next.scan >= scan || (next.run_began > run_began && age > kAskEvery);
}

Intake::Intake(Context& context, const st::Feed& feed)
    : context_(&context),
      sender_(feed.sender),
      period_(feed.period),
      list_(list_of(feed)),
      ticket_(context.services.draw()) {
  std::size_t size = 0;
  for (const st::Inlet& inlet : feed.inlets) size += 1 + inlet.end.region.size;
  bundle_.resize(size);
  changed_.resize(wire::blocks_in(size));
  if (changed_.size() > wire::kBlocksPerFragment) {
    fragments_.resize((changed_.size() / wire::kBlocksPerFragment + 1) * wire::kMostBlocksBytes);
  }
  find_sender();
}

bool Intake::fits(const st::Feed& feed) const {
  wire::Reader list(list_);
  for (const st::Inlet& inlet : feed.inlets) {
    wire::Wanted wanted;
    list(wanted);
    list.require(wanted.key.value == inlet.key);
  }
  return feed.sender == sender_ && list.complete();
}

Duration Intake::quiet() const {
  const Duration own = context_->timing.period;
  return own > 4 * period_ ? own / 4 : Duration();
}

void Intake::find_sender() {
  const auto found = context_->spec.senders.find(sender_);
  if (found == context_->spec.senders.end()) return;
  ring_ = found->second.ring;
  channels_ = channels_to(found->second.lanes);
  other_channels_ = {};
  compared_at_ = Instant::min();
  asked_in_ = Epoch::none;
}

Intake::Channels Intake::channels_to(std::span<const Address> lanes) const {
  Channels channels;
  for (std::size_t seat = 0; seat < lanes.size(); ++seat) {
    if (lanes[seat].ip != 0) channels[seat] = context_->channel_to(lanes[seat]);
  }
  return channels;
}

void Intake::on_whereabouts(const wire::Whereabouts& answer) {
  const Channels channels = channels_to(answer.lanes);
  if (std::exchange(other_channels_, channels) != channels) asked_in_ = Epoch::none;
}

void Intake::post(SeatIndex senders_seat, const wire::Want& message) {
  const auto own = channels_[senders_seat];
  const auto other = other_channels_[senders_seat];
  if (own) context_->services.outbox.post(*own, sender_, message);
  if (other && other != own) context_->services.outbox.post(*other, sender_, message);
}

void Intake::forget(Cycle cycle) {
  origin_ = {};
  guessed_ = cycle;
  stream_ = 0;
  version_ = 0;
  transfer_ = {};
  outdated_pieces_ = kAllPieces;
}

void Intake::guess_from(const Intake& other) {
  guess(0, [&](ByteSpan bundle) {
    for_each_wanted(list_, [&](wire::Digest key, Region part) {
      for_each_wanted(other.list_, [&](wire::Digest others_key, Region from) {
        if (key == others_key && part.size == from.size)
          copy_bytes(other.bundle().subspan(from.offset, from.size), &bundle[part.offset]);
      });
    });
  });
}

Duration Intake::patience_with_transfer() const {
  return std::max(kLeastPatienceWithTransfer, 2 * period_);
}

void Intake::note_heard_in_vain(Instant arrived) {
  const bool goes_on = arrived - patience_with_transfer() < std::exchange(in_vain_until_, arrived);
  in_vain_since_ = goes_on ? std::min(in_vain_since_, arrived) : arrived;
}

bool Intake::is_starved() const {
  const Duration patience = patience_with_transfer();
  return in_vain_until_ > context_->now() - patience && in_vain_since_ < in_vain_until_ - patience;
}

bool Intake::for_each_block(ByteView blocks, auto&& use) {
  for (wire::Reader reader(blocks); reader.more();) {
    std::uint16_t block = 0;
    reader(block);
    if (block >= changed_.size()) return false;
    const ByteView bytes = reader.raw(wire::block_of(bundle_, block).size());
    if (!reader.ok()) return false;
    use(block, bytes);
  }
  return true;
}

void Intake::apply(ByteView blocks) {
  for_each_block(blocks, [&](std::size_t block, ByteView bytes) {
    copy_bytes(bytes, wire::block_of(bundle_, block).data());
    changed_[block] = 1;
    any_changes_ = true;
    outdated_pieces_ |= bit(piece_of(block, bundle_));
  });
}

const wire::Pieces& Intake::pieces() {
  digest_pieces(bundle_, std::exchange(outdated_pieces_, 0), pieces_);
  return pieces_;
}

bool Intake::on_values(const wire::Values& values, Epoch epoch, Instant arrived) {
  if (values.ticket != ticket_) return true;
  if (values.is_only_a_sign()) {
    // Values that it has turned away did arrive.
    if (values_came_at_ < arrived - patience_with_transfer() / 2) note_heard_in_vain(arrived);
    return true;
  }
  values_came_at_ = arrived;
  const std::size_t room = std::max<std::size_t>(fragments_.size() / wire::kMostBlocksBytes, 1);
  if (values.fragment >= values.fragments ||
      values.fragments > std::min(room, wire::kMostLinkFragments) ||
      values.senders_seat >= kMaxSeats || values.blocks.size() > wire::kMostBlocksBytes ||
      !for_each_block(values.blocks, [](std::size_t, ByteView) {})) {
    return false;
  }
  const bool same_stream = values.stream == stream_;
  if (!may_succeed(values.origin, origin_.scan, origin_.run_began, arrived - origin_.began) ||
      (same_stream && values.version < version_)) {
    return true;
  }
  if (!values.relayed) heard_straight_at_ = arrived;
  if (!values.relayed || heard_straight_at_ < arrived - 2 * period_ - quiet()) {
    source_ = values.senders_seat;
  }
  const bool is_last = values.fragment + 1 == values.fragments;
  if (!same_stream || values.version > version_) {
    // Once values are overdue it asks again, and says what it holds now.
    if (values.kept.pieces != 0 && keep(pieces(), values.kept.pieces) != values.kept) return true;
    const bool needs_check = values.kept.is_check_of_result();
    if (needs_check && held_cycle() == 0) return true;
    const bool follows = values.from <= (same_stream ? version_ : 0);
    if (!follows || (values.fragments > 1 && !gather(values, arrived))) {
      if (is_last) acknowledge(epoch);
      // The sender is alive, and itself sees to what is missing.
      if (follows) tried_at_ = std::max(tried_at_, arrived);
      if (follows) tries_ = 0;
      return true;
    }
    if (values.fragments == 1) apply(values.blocks);
    if (needs_check && keep(pieces(), kAllPieces).sum != values.kept.sum) {
      // It did not hold what the sender had in that cycle. It asks again at once, naming none.
      forget(0);
      asked_in_ = Epoch::none;
      return true;
    }
    stream_ = values.stream;
    version_ = values.version;
    transfer_.fragments = 0;
  } else if (!is_last) {
    return true;
  }
  const Instant known = values.origin.scan == origin_.scan ? origin_.began : Instant::min();
  origin_ = values.origin;
  in_vain_since_ = kNever;
  origin_.unpack();
  if (origin_.period_us != 0) period_ = std::chrono::microseconds(origin_.period_us);
  origin_.began = std::max(known, std::min(origin_.began, arrived));
  if (arrived < overdue_at()) tries_ = 0;
  const Duration routine = kPeriodsPerAcknowledgement * std::max(period_, quiet());
  if (values.fragments > 1 || values.blocks.size() > kMostBytesToRepeat || !same_stream ||
      arrived - routine >= acknowledged_at_) {
    acknowledge(epoch);
  }
  return true;
}

bool Intake::gather(const wire::Values& values, Instant arrived) {
  Transfer& transfer = transfer_;
  if (std::tuple(transfer.stream, transfer.from, transfer.version, transfer.fragments,
                 transfer.kept) !=
      std::tuple(values.stream, values.from, values.version, values.fragments, values.kept)) {
    transfer = {values.stream, values.from, values.version, values.fragments, values.kept};
    transfer.missing.fill(0xff);
  }
  const auto place_of = [&](std::size_t fragment) {
    return &fragments_[fragment * wire::kMostBlocksBytes];
  };
  std::uint8_t& missing = transfer.missing[values.fragment / 8];
  if (!has_bit(missing, values.fragment % 8)) {
    note_heard_in_vain(arrived);
    return false;
  }
  in_vain_since_ = kNever;
  missing &= ~bit(values.fragment % 8);
  copy_bytes(values.blocks, place_of(values.fragment));
  transfer.sizes[values.fragment] = values.blocks.size();
  if (++transfer.arrived < transfer.fragments) return false;
  for (std::size_t each = 0; each < transfer.fragments; ++each) {
    apply({place_of(each), transfer.sizes[each]});
  }
  return true;
}

wire::Want Intake::want(Epoch epoch) const {
  return {.receiver = context_->spec.id,
          .epoch = epoch,
          .ticket = ticket_,
          .lane = context_->address(),
          .asked = context_->now(),
          .quiet = quiet(),
          .stream = stream_,
          .version = version_,
          .missing = ByteView(transfer_.missing).first((transfer_.fragments + 7) / 8)};
}

void Intake::acknowledge(Epoch epoch) {
  const wire::Want message = want(epoch);
  acknowledged_at_ = message.asked;
  post(source_, message);
}

Instant Intake::overdue_at() const {
  return origin_.scan ? origin_.began + period_ * 7 / 4 + quiet() : Instant::min();
}

std::int64_t Intake::seats() const {
  return std::ranges::count_if(channels_, [](auto each) { return each.has_value(); });
}

/// Nothing else shows that the way to a sender is open again. So a lane with effort to spare goes
/// on asking, with no more datagrams than the link would have, and few bytes.
Duration Intake::longest_pause() const {
  if (!context_->services.spare_effort.is_whole()) return kAskEvery / 4;
  const std::size_t bytes = kBytesOfWant + list_.size() + (is_large() ? sizeof pieces_ : 0);
  const Duration for_bytes = kTimePerByteAsked * static_cast<std::int64_t>(bytes);
  return std::min(std::max<std::int64_t>(seats(), 1) * std::max(period_, for_bytes), kAskEvery / 4);
}

Instant Intake::deadline(Epoch epoch) const {
  if (epoch != asked_in_) return Instant::min();
  // The longer a sender has been silent, the more seldom it is asked.
  const Duration silence = tried_at_ - std::max(overdue_at(), asking_since_);
  const Duration pause = std::max(period_ / 3, std::min(silence / 4, longest_pause()));
  return std::min(asked_at_ + kAskEvery, std::max(overdue_at(), tried_at_ + pause));
}

void Intake::poll(Epoch epoch, Instant now) {
  if (now < deadline(epoch)) return;
  const bool is_first = std::exchange(asked_in_, epoch) != epoch;
  if (is_first) {
    asking_since_ = now;
    tries_ = 0;
  }
  tried_at_ = now;
  const bool is_owed = tries_ < 2 || now - asked_at_ >= std::min(kAskEvery, 2 * period_);
  schedule::SpareEffort& effort = context_->services.spare_effort;
  // A sender that has long been silent must leave the lane enough for drains and handovers.
  const bool is_gone = now - kAskEvery >= std::max(overdue_at(), asking_since_);
  if (!is_owed && ((is_gone && !effort.is_whole()) || !effort.spend(seats()))) return;
  asked_at_ = now;
  wire::Want message = want(epoch);
  if (is_first || now >= overdue_at()) {
    message.urgency = ++tries_ > 1 ? wire::Urgency::unanswered : wire::Urgency::overdue;
  }
  message.list = list_;
  if (is_large()) {
    message.held = pieces();
    message.held_cycle = held_cycle();
  }
  for (SeatIndex seat = 0; seat < kMaxSeats; ++seat) post(seat, message);
  if (message.urgency != wire::Urgency::unanswered || now - kAskEvery < compared_at_) return;
  compared_at_ = now;
  for (const SeatIndex seat : Bits(context_->other_seats()))
    context_->to_seat(seat, whereabouts_of(*context_, sender_));
}

}  // namespace vplc::replica
