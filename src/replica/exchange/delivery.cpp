#include "replica/exchange/delivery.hpp"

#include "replica/exchange/pieces.hpp"

namespace vplc::replica {
namespace {

/// One clock may gain on another by one part in this many.
constexpr std::int64_t kLeastTicksPerGain = 50;
/// Between two scans. Each scan brings a try of its own.
constexpr std::uint32_t kMostRetries = 2;
/// A datagram with no more blocks passes any port.
constexpr std::size_t kShortBlocksBytes = 400;

}  // namespace

std::optional<Delivery> Delivery::of(const wire::Want& want, Context& context) {
  Delivery delivery(context);
  std::uint64_t size = 0;
  for (wire::Reader list(want.list); list.more();) {
    wire::Wanted wanted;
    list(wanted);
    if (!list.ok() || size + 1 + wanted.size > wire::kMostBundleBytes) return std::nullopt;
    delivery.items_.push_back(
        {wanted.key.value,
         {static_cast<std::uint32_t>(size + 1), static_cast<std::uint32_t>(wanted.size)}});
    size += 1 + wanted.size;
  }
  if (size == 0) return std::nullopt;
  delivery.receiver_ = want.receiver;
  delivery.list_.assign(want.list.begin(), want.list.end());
  delivery.stream_ = context.services.draw();
  delivery.bundle_.resize(size);
  delivery.changed_in_.resize(wire::blocks_in(size), 1);
  delivery.changed_at_.resize(wire::blocks_in(size));
  delivery.blocks_.reserve(wire::blocks_in(size));
  return delivery;
}

bool Delivery::serves(const wire::Want& want) const {
  return want.list.empty() ? want.ticket == ticket_ : std::ranges::equal(want.list, list_);
}

void Delivery::on_want(const wire::Want& want, Instant arrived) {
  const Duration lead = want.asked - arrived;
  if (std::exchange(ticket_, want.ticket) != want.ticket || heard_at_ == Instant::min()) {
    channel_ = context_->channel_to(want.lane);
    lane_ = want.lane;
    relay_ = wire::kNoSeat;
    clock_lead_ = lead;
  } else {
    // A message that was held up must not make the values look older than they are.
    clock_lead_ = std::max(lead, clock_lead_ - (arrived - heard_at_) / kLeastTicksPerGain);
  }
  epoch_ = want.epoch;
  heard_at_ = arrived;
  quiet_ = want.quiet;
  // Only an acknowledgement that comes straight shows that the path works both ways.
  const bool went_unheard = arrived - 2 * context_->timing.period - quiet_ < sent_at_;
  if (want.list.empty() || (want.relay != wire::kNoSeat && went_unheard)) relay_ = want.relay;
  // A seat of 0.7.0 that passed values on would drop the note of what is kept.
  const bool holds_other = !want.list.empty() && context_->level() >= Level::k0_8 &&
                           (held_ != want.held || held_cycle_ != want.held_cycle);
  if (holds_other) std::tie(held_, held_cycle_) = std::tie(want.held, want.held_cycle);
  if (version_ == 0) return;

  const std::uint64_t had = want.stream == stream_ ? std::min(want.version, version_) : 0;
  if (std::exchange(from_, had) != had || (had == 0 && holds_other)) {
    // The receiver must not mix the fragments of two choices of blocks.
    if (had == 0 && kept_.is_check_of_result()) ++version_;
    begin_transfer();
    if (from_ == version_) unsent_.reset();
  } else if (awaits_receiver() && !want.missing.empty()) {
    for (std::size_t each = 0; each < std::min(fragments_, 8 * want.missing.size()); ++each) {
      if (has_bit(want.missing[each / 8], each % 8)) unsent_.set(each);
    }
    unsent_.set(fragments_ - 1);
    retries_ = 0;
  }
  if (want.urgency != wire::Urgency::routine) unsent_.set(fragments_ - 1);
  if (want.urgency == wire::Urgency::unanswered) owes_sign_ = context_->level() >= Level::k0_9;
}

void Delivery::offer(const Image& image, ByteView rehearsed, bool captured,
                     const wire::Origin& origin, Instant now) {
  if (origin.scan == origin_.scan) return;
  // A transfer from before another copy's term would be turned away.
  const bool same_term = origin.scan.epoch == origin_.scan.epoch;
  if (same_term && awaits_receiver()) {
    unsent_.set(fragments_ - 1);
    retries_ = 0;
    return poll(now);
  }
  const bool follows_last = captured && same_term && origin.scan.cycle == origin_.scan.cycle + 1 &&
                            std::max(origin.halt, origin_.halt) < wire::Origin::kRehearsed;
  origin_.scan = origin.scan;
  const bool changed = refresh(image, rehearsed, follows_last);
  if (!same_term && changed_at_.size() > wire::kBlocksPerFragment) date_blocks(image);
  const std::uint64_t halt = origin.halt | (differs_ ? wire::Origin::kDiffers : 0);
  const bool is_news =
      changed || !same_term || halt != origin_.halt || origin.period_us != origin_.period_us;
  origin_ = origin;
  origin_.halt = halt;
  if (changed || !same_term) begin_transfer();
  if (is_news || origin.began - quiet_ >= told_) {
    told_ = origin.began;
    unsent_.set(fragments_ - 1);
  }
  poll(now);
}

bool Delivery::refresh(const Image& image, ByteView rehearsed, bool follows_last) {
  const ByteView real = image.state().subspan(kLedgerBytes);
  const ByteView variables = rehearsed.empty() ? real : rehearsed;
  differs_ = false;
  const bool same_places =
      std::exchange(edition_, image.ledger().edition) == image.ledger().edition;
  const st::Links* links = context_->program_of(image.ledger()).links();
  stirred_ = version_ == 0;
  for (const Item& item : items_) {
    const st::Outlet* outlet = outlet_of(item, links);
    wire::Supply supply = wire::Supply::none;
    if (outlet != nullptr)
      supply = outlet->is_unsent(variables) ? wire::Supply::unsent : wire::Supply::value;
    put(item.region.offset - 1, {reinterpret_cast<const std::uint8_t*>(&supply), 1});
    if (supply == wire::Supply::none) continue;
    const Region region = outlet->end.region;
    if (!rehearsed.empty() &&
        std::memcmp(&rehearsed[region.offset], &real[region.offset], region.size) != 0)
      differs_ = true;
    const auto compare = [&](Region part) {
      put(item.region.offset + part.offset - region.offset,
          variables.subspan(part.offset, part.size));
    };
    if (outlet->end.mask != 0xff) {
      const std::uint8_t bit = (variables[region.offset] & outlet->end.mask) != 0;
      put(item.region.offset, {&bit, 1});
    } else if (follows_last && same_places) {
      image.for_each_captured(region, compare);
    } else {
      compare(region);
    }
  }
  if (stirred_) ++version_;
  return stirred_;
}

const st::Outlet* Delivery::outlet_of(const Item& item, const st::Links* links) {
  const st::Outlet* outlet = links != nullptr ? links->find_outlet(item.key) : nullptr;
  return outlet != nullptr && outlet->end.region.size == item.region.size ? outlet : nullptr;
}

void Delivery::date_blocks(const Image& image) {
  std::ranges::fill(changed_at_, 0);
  const st::Links* links = context_->program_of(image.ledger()).links();
  for (const Item& item : items_) {
    const st::Outlet* outlet = outlet_of(item, links);
    for (std::uint32_t at = item.region.offset; outlet != nullptr && at < item.region.end();) {
      const std::size_t block = at / wire::kBlockBytes;
      const auto end = std::min<std::uint32_t>((block + 1) * wire::kBlockBytes, item.region.end());
      const Region part{outlet->end.region.offset + at - item.region.offset, end - at};
      changed_at_[block] = std::max(changed_at_[block], image.last_change(part));
      at = end;
    }
  }
}

void Delivery::put(std::uint32_t offset, ByteView bytes) {
  while (!bytes.empty()) {
    const std::size_t size = std::min(bytes.size(), wire::kBlockBytes - offset % wire::kBlockBytes);
    if (std::memcmp(&bundle_[offset], bytes.data(), size) != 0) {
      std::memcpy(&bundle_[offset], bytes.data(), size);
      changed_in_[offset / wire::kBlockBytes] = version_ + 1;
      changed_at_[offset / wire::kBlockBytes] = origin_.scan.cycle;
      stirred_ = true;
    }
    offset += size;
    bytes = bytes.subspan(size);
  }
}

void Delivery::begin_transfer() {
  blocks_.clear();
  kept_ = {};
  for (std::size_t block = 0; block < changed_in_.size(); ++block) {
    if (changed_in_[block] > from_) blocks_.push_back(block);
  }
  if (from_ == 0 && held_ != wire::Pieces()) leave_out_what_is_held();
  fragments_ = (std::max<std::size_t>(blocks_.size(), 1) - 1) / wire::kBlocksPerFragment + 1;
  unsent_.reset();
  for (std::size_t fragment = 0; fragment < fragments_; ++fragment) unsent_.set(fragment);
  retry_at_ = kNever;
  retries_ = 0;
}

void Delivery::leave_out_what_is_held() {
  wire::Pieces own;
  digest_pieces(bundle_, kAllPieces, own);
  kept_ = shared_pieces(own, held_);
  const auto is_kept = [&](std::size_t at) { return has_bit(kept_.pieces, piece_of(at, bundle_)); };
  const auto is_unchanged = [&](std::size_t at) { return changed_at_[at] <= held_cycle_; };
  // Digests show what is the same after any history, and cycles show it block by block. A piece
  // that differs must have changed, though, or the cycles are those of another program or run.
  std::uint16_t explained = kept_.pieces;
  for (const std::size_t block : blocks_) {
    if (!is_unchanged(block)) explained |= bit(piece_of(block, bundle_));
  }
  if (held_cycle_ != 0 && explained == kAllPieces &&
      std::ranges::count_if(blocks_, is_unchanged) > std::ranges::count_if(blocks_, is_kept)) {
    kept_ = {.sum = keep(own, kAllPieces).sum};
    std::erase_if(blocks_, is_unchanged);
  } else {
    std::erase_if(blocks_, is_kept);
  }
}

void Delivery::poll(Instant now) {
  if (now >= retry_at_) {
    retry_at_ = kNever;
    ++retries_;
    unsent_.set(fragments_ - 1);
  }
  if (unsent_.none()) return;
  schedule::Pacer& pacer = context_->services.record_pacer;
  for (std::size_t fragment = 0; fragment < fragments_; ++fragment) {
    if (!unsent_[fragment]) continue;
    // Outputs wait for records, so those go first.
    const std::size_t bytes = wire::kMostBlocksBytes * (relay_ != wire::kNoSeat ? 2 : 1);
    if (fragments_ > 1 && !pacer.take(bytes, now, true)) return;
    unsent_.reset(fragment);
    sent_at_ = now;
    send(fragment);
  }
  // The last fragment makes the receiver say which it lacks.
  const bool again = awaits_receiver() && retries_ < kMostRetries;
  retry_at_ = again ? now + context_->timing.record_retry : kNever;
}

Instant Delivery::deadline() const {
  if (unsent_.none()) return retry_at_;
  return fragments_ > 1 ? context_->services.record_pacer.ready_at(true) : Instant::min();
}

void Delivery::send_sign() {
  // In a datagram of its own.
  Outbox& outbox = context_->services.outbox;
  outbox.flush();
  outbox.post(channel_, receiver_, wire::Values{.sender = context_->spec.id, .ticket = ticket_});
  outbox.flush();
}

void Delivery::send(std::size_t fragment) {
  std::array<std::uint8_t, wire::kMostBlocksBytes> buffer;
  wire::Writer blocks(buffer);
  const auto rest = std::span(blocks_).subspan(fragment * wire::kBlocksPerFragment);
  for (const std::uint16_t block : rest.first(std::min(rest.size(), wire::kBlocksPerFragment))) {
    blocks(block);
    blocks.raw(wire::block_of(bundle_, block));
  }
  wire::Values values{.sender = context_->spec.id,
                      .senders_seat = context_->spec.seat,
                      .ticket = ticket_,
                      .stream = stream_,
                      .from = from_,
                      .version = version_,
                      .origin = origin_,
                      .fragment = static_cast<std::uint16_t>(fragment),
                      .fragments = static_cast<std::uint16_t>(fragments_),
                      .blocks = blocks.written(),
                      .kept = kept_};
  values.origin.began += clock_lead_;
  values.origin.pack();
  context_->services.outbox.post(channel_, receiver_, values);
  const bool is_last = fragment + 1 == fragments_;
  if (is_last && std::exchange(owes_sign_, false) && values.blocks.size() > kShortBlocksBytes)
    send_sign();
  if (relay_ == wire::kNoSeat) return;
  values.onward = {receiver_, lane_};
  context_->to_seat(relay_, values);
}

}  // namespace vplc::replica
