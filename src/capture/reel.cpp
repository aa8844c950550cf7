#include "capture/reel.hpp"

#include <utility>

#include "base/footprint.hpp"
#include "replica/state/ledger.hpp"

namespace vplc::capture {
namespace {

/// Most strips are of one size, so each new one takes the memory of one that has gone.
constexpr std::size_t kStripBytes = 32U << 10;
constexpr std::size_t kBytesFetchedAhead = 1024;

}  // namespace

bool Reel::make_way(const replica::TapedScan& scan, const Frame& whole) {
  const Cycle before = newest();
  std::uint64_t birth = 0;
  std::memcpy(&birth, &whole.bytes[offsetof(replica::Ledger, birth)], sizeof birth);
  if (birth != birth_) *this = {};
  birth_ = birth;
  // One epoch computes one unbroken run of scans.
  const Cycle sure = scan.scan.epoch == newest_.epoch ? newest() : released_;
  drop_after(std::min(sure, whole.cycle - 1));
  return newest() != before;
}

bool Reel::undo() {
  if (strips_.empty()) return false;
  drop_after(newest() - 1);
  return true;
}

void Reel::add(const replica::TapedScan& scan, const Frame& frame,
               const std::shared_ptr<const Names>& names) {
  const std::size_t size = Frame::kMostHeadBytes + frame.bytes.size();
  // A film may have the strip that `drop_after` has left last.
  const Strip* const open =
      strips_.empty() || frame.whole || scan.undoes ? nullptr : strips_.back().strip.get();
  if (open == nullptr || open->edition != scan.edition ||
      open->frames.capacity() - open->frames.size() < size) {
    Strip strip{scan.edition, names};
    // Large frames would leave much of a usual strip empty.
    strip.frames.reserve(size > kStripBytes / 8 && size < kStripBytes
                             ? 8 * kStripBytes
                             : std::max(size, kStripBytes));
    begin_strip(std::move(strip), frame.cycle, frame.cycle);
  }
  std::array<std::uint8_t, Frame::kMostHeadBytes> room{};
  wire::Writer head(room);
  head(frame.cycle, frame.time, frame.whole, frame.bytes.size());
  std::string& frames = strips_.back().strip->frames;
  frames.append(text_in(head.written())).append(text_in(frame.bytes));
  prefetch(frames.data() + frames.size(), std::min(size, kBytesFetchedAhead));
  strips_.back().last = frame.cycle;
  newest_ = scan.scan;
  if (scan.follows_secure) released_ = frame.cycle - 1;
}

void Reel::begin_strip(Strip strip, Cycle first, Cycle last) {
  strips_.push_back({std::make_shared<Strip>(std::move(strip)), first, last});
  bytes_ += strips_.back().strip->frames.capacity();
}

void Reel::drop_after(Cycle kept) {
  released_ = std::min(released_, kept);
  newest_.cycle = kept;
  while (!strips_.empty() && strips_.back().last > kept) {
    const Held dropped = std::move(strips_.back());
    strips_.pop_back();
    bytes_ -= dropped.strip->frames.capacity();
    if (dropped.first > kept) continue;
    const std::string& frames = dropped.strip->frames;
    Frame last;
    dropped.strip->for_each([&](const Frame& frame) { last = frame.cycle <= kept ? frame : last; });
    const std::size_t size = last.bytes.data() + last.bytes.size() - bytes_in(frames).data();
    begin_strip({dropped.strip->edition, dropped.strip->names, frames.substr(0, size)},
                dropped.first, last.cycle);
  }
}

void Reel::drop_oldest() {
  edges_.play(*strips_.front().strip, released_, before_);
  bytes_ -= strips_.front().strip->frames.capacity();
  strips_.pop_front();
}

void Reel::trim(Cycle span) {
  while (!strips_.empty() && strips_.front().last + span <= released_) drop_oldest();
}

void Reel::drop_all() {
  while (!strips_.empty()) drop_oldest();
}

void Reel::shorten() {
  given_up_ = strips_.front().last;
  drop_oldest();
}

Film Reel::cut(Label label) const {
  label.birth = {birth_};
  label.shortened = label.shortened || has_given_up(label.first);
  label.first = std::max(label.first, first());
  label.last = std::min(label.last, released_);
  Film film{std::move(label), replica::kLedgerBytes, before_};
  for (const Held& held : strips_) {
    if (held.first > film.label.last) break;
    film.strips.push_back(&held == &strips_.back() ? std::make_shared<Strip>(*held.strip)
                                                   : held.strip);
  }
  return film;
}

State Reel::newest_state() const {
  State state = before_;
  for (const Held& held : strips_) state.play(*held.strip);
  return state;
}

}  // namespace vplc::capture
