#include "replica/exchange/intake.hpp"

namespace vplc::replica {
namespace {

/// Every seat of the sender then knows of the receiver, whichever takes over.
constexpr Duration kAskEvery = 1s;
/// A small change is sent again with each scan, until the clocks are next compared.
constexpr int kPeriodsPerAcknowledgement = 32;
constexpr std::size_t kMostBytesToRepeat = 256;

Bytes list_of(const st::Feed& feed) {
  Bytes list(wire::kMaxPayloadBytes);
  wire::Writer writer(list);
  for (const st::Inlet& inlet : feed.inlets)
    writer(wire::Wanted{{inlet.key}, inlet.end.region.size});
  list.resize(writer.written().size());
  return list;
}

}  // namespace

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
  const std::vector<Address>& lanes = found->second.lanes;
  ring_ = found->second.ring;
  channels_ = {};
  for (std::size_t seat = 0; seat < lanes.size(); ++seat) {
    if (lanes[seat].ip != 0) channels_[seat] = context_->channel_to(lanes[seat]);
  }
  asked_in_ = Epoch::none;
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
    const bool follows = values.from <= (same_stream ? version_ : 0);
    if (!follows || (values.fragments > 1 && !gather(values))) {
      if (is_last) acknowledge(epoch);
      // The sender is alive, and itself sees to what is missing.
      if (follows) tried_at_ = std::max(tried_at_, arrived);
      if (follows) tries_ = 0;
      return true;
    }
    if (values.fragments == 1) apply(values.blocks);
    stream_ = values.stream;
    version_ = values.version;
    transfer_.fragments = 0;
  } else if (!is_last) {
    return true;
  }
  const Instant known = values.origin.scan == origin_.scan ? origin_.began : Instant::min();
  origin_ = values.origin;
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

bool Intake::gather(const wire::Values& values) {
  Transfer& transfer = transfer_;
  if (std::tuple(transfer.stream, transfer.from, transfer.version, transfer.fragments,
                 transfer.kept) != std::tuple(values.stream, values.from, values.version,
                                              values.fragments, values.kept.pieces)) {
    transfer = {values.stream, values.from, values.version, values.fragments, values.kept.pieces};
    transfer.missing.fill(0xff);
  }
  const auto place_of = [&](std::size_t fragment) {
    return &fragments_[fragment * wire::kMostBlocksBytes];
  };
  std::uint8_t& missing = transfer.missing[values.fragment / 8];
  if (!has_bit(missing, values.fragment % 8)) return false;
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
  if (const auto channel = channels_[source_]) {
    context_->services.outbox.post(*channel, sender_, message);
  }
}

Instant Intake::overdue_at() const {
  return origin_.scan ? origin_.began + period_ * 7 / 4 + quiet() : Instant::min();
}

Instant Intake::deadline(Epoch epoch) const {
  if (epoch != asked_in_) return Instant::min();
  // The longer a sender has been silent, the more seldom it is asked.
  const Duration silence = tried_at_ - std::max(overdue_at(), asking_since_);
  const Duration pause = std::max(period_ / 3, std::min(silence / 4, kAskEvery / 4));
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
  const auto seats = std::ranges::count_if(channels_, [](auto each) { return each.has_value(); });
  const bool is_owed = tries_ < 2 || now - asked_at_ >= std::min(kAskEvery, 2 * period_);
  schedule::SpareEffort& effort = context_->services.spare_effort;
  // A sender that has long been silent must leave the lane enough for drains and handovers.
  const bool is_gone = now - kAskEvery >= std::max(overdue_at(), asking_since_);
  if (!is_owed && ((is_gone && !effort.is_whole()) || !effort.spend(seats))) return;
  asked_at_ = now;
  wire::Want message = want(epoch);
  if (is_first || now >= overdue_at()) {
    message.urgency = ++tries_ > 1 ? wire::Urgency::unanswered : wire::Urgency::overdue;
  }
  message.list = list_;
  if (is_large()) message.held = pieces();
  for (const auto& channel : channels_) {
    if (channel) context_->services.outbox.post(*channel, sender_, message);
  }
}

}  // namespace vplc::replica
