#include "capture/edges.hpp"

#include "base/bits.hpp"
#include "base/footprint.hpp"
#include "capture/replay.hpp"
#include "listing/names.hpp"
#include "replica/state/ledger.hpp"

namespace vplc::capture {
namespace {

/// Bounds the search through arrays of structures whose BOOLs are hidden.
constexpr std::size_t kMostLookedAt = 8 * Edges::kMostFollowed;
/// A strip is in no cache by the time that it is played.
constexpr std::size_t kBytesFetchedAhead = 2048;

bool has_flags(const st::Type& type, std::map<const st::Type*, bool>& known) {
  if (type.is(st::Kind::array)) return has_flags(*type.element, known);
  if (type.fields == nullptr) return type.is(st::Kind::boolean);
  const auto [entry, is_new] = known.try_emplace(&type);
  if (is_new) {
    entry->second = std::ranges::any_of(
        *type.fields, [&](const st::Variable& member) { return has_flags(*member.type, known); });
  }
  return entry->second;
}

struct Flags {
  /// By offset.
  std::vector<st::Tag> tags;
  bool are_all = true;
};

Flags flags_of(const Names& names) {
  Flags flags;
  std::map<const st::Type*, bool> known;
  for (const bool located : {true, false}) {
    std::deque<st::Tag> queue;
    std::size_t room = kMostLookedAt;
    const auto offer = [&](const st::Tag& tag) {
      if (tag.constant || !has_flags(*tag.type, known) || listing::is_hidden(tag.name)) return;
      if (room == 0 || flags.tags.size() == Edges::kMostFollowed) {
        flags.are_all = false;
        return;
      }
      --room;
      tag.type->is(st::Kind::boolean) ? flags.tags.push_back(tag) : queue.push_back(tag);
    };
    for (const st::Tag& tag : names.all()) {
      if ((tag.located != nullptr) == located) offer(tag);
    }
    for (; !queue.empty() && flags.are_all; queue.pop_front())
      std::ranges::for_each(listing::parts_of(queue.front(), kMostLookedAt + 1), offer);
  }
  // Forces, and inputs that no scan has taken, are only at a wired member's address.
  for (st::Tag& tag : flags.tags) {
    tag.twins = names.twins();
    tag = st::at_address(tag);
  }
  std::ranges::stable_sort(flags.tags, {}, [](const st::Tag& tag) { return tag.region.offset; });
  return flags;
}

}  // namespace

void Edges::play(const Strip& strip, Cycle released, State& state) {
  if (!names_ || strip.edition != edition_) follow(strip);
  const ByteView all = bytes_in(strip.frames);
  prefetch(all.data(), std::min(all.size(), kBytesFetchedAhead));
  // The lines with BOOLs that a frame has changed. It names no line twice, so they fit. A look at
  // each as it is decoded is slower (journal/flight-recorder.md).
  std::array<std::uint32_t, kMostFollowed> changed;
  replica::with_codec([&](auto codec) {
    const std::span<const std::uint16_t> firsts = firsts_;
    strip.for_each([&](const Frame& frame) {
      const std::size_t left = all.data() + all.size() - frame.bytes.data();
      if (left > kBytesFetchedAhead) {
        prefetch(frame.bytes.data() + kBytesFetchedAhead,
                 std::min(frame.bytes.size(), kBytesFetchedAhead));
      }
      const bool counts = cycle_ != 0 && frame.cycle == cycle_ + 1 && frame.cycle <= released;
      const Frame* const scan = counts ? &frame : nullptr;
      cycle_ = frame.cycle <= released ? frame.cycle : 0;
      std::uint32_t* end = changed.data();
      state.play_with(codec, frame, left - frame.bytes.size(), [&](std::size_t line) {
        if (line + 1 < firsts.size() && firsts[line] != firsts[line + 1]) *end++ = line;
      });
      const bool presses = follow_presses(state.bytes());
      for (const std::uint32_t line : std::span(changed.data(), end))
        look(firsts[line], firsts[line + 1], state.bytes(), scan);
      if (has_moved_ || frame.whole || presses) look(0, words_.size(), state.bytes(), scan);
      has_moved_ = false;
    });
  });
}

bool Edges::follow_presses(ByteView state) {
  if (state.size() < replica::kLedgerBytes + st::kLineBytes) return false;
  const ByteView image = state.subspan(replica::kLedgerBytes);
  if (pressed_.empty() && !st::Presses::any_in(image)) return false;
  const bool had_any = !std::exchange(pressed_, st::Presses(image).shown()).empty();
  return had_any || !pressed_.empty();
}

void Edges::look(std::size_t first, std::size_t end, ByteView state, const Frame* scan) {
  for (Word& word : std::span(words_).subspan(first, end - first)) {
    std::uint64_t value = word.offset < state.size() ? replica::word_at(&state[word.offset]) : 0;
    for (const st::Button button : pressed_) {
      const std::uint32_t at = 8 * (replica::kLedgerBytes - word.offset) + button.bit;
      if (at < 64) value = button.value != 0 ? value | bit(at) : value & ~bit(at);
    }
    if (((std::exchange(word.value, value) ^ value) & word.mask) != 0 || has_moved_)
      spread(word, scan);
  }
}

void Edges::spread(const Word& word, const Frame* scan) {
  for (Bit& bit : std::span(bits_).subspan(word.first, word.count)) {
    const bool is_set = (word.value >> 8 * (bit.offset - word.offset) & bit.mask) != 0;
    const std::uint8_t old = std::exchange(bit.value, is_set ? 1 : 0);
    if (scan != nullptr && old != kUnseen && old != bit.value)
      note(bit, {scan->cycle, scan->time, is_set});
  }
}

void Edges::add(Bit bit) {
  const std::uint32_t start = bit.offset / sizeof(std::uint64_t) * sizeof(std::uint64_t);
  if (words_.empty() || words_.back().offset != start) {
    firsts_.resize(start / st::kLineBytes + 1, words_.size());
    words_.push_back({start, static_cast<std::uint16_t>(bits_.size())});
  }
  ++words_.back().count;
  words_.back().mask |= std::uint64_t{bit.mask} << 8 * (bit.offset - start);
  bits_.push_back(bit);
}

void Edges::note(Bit& bit, const Edge& edge) {
  if (bit.slot == 0) {
    recent_.emplace_back();
    bit.slot = recent_.size();
  }
  Recent& recent = recent_[bit.slot - 1];
  std::shift_left(recent.begin(), recent.end(), 1);
  recent.back() = edge;
}

void Edges::follow(const Strip& strip) {
  std::map<std::string, Bit> former;
  for (std::size_t at = 0; const st::Tag& tag : (names_ ? flags_of(*names_) : Flags()).tags)
    former[tag.name] = bits_[at++];
  const std::vector<Recent> recent = std::exchange(recent_, {});
  const Flags flags = flags_of(*strip.names);
  edition_ = strip.edition;
  names_ = strip.names;
  follows_all_ = flags.are_all;
  has_moved_ = true;
  bits_.clear();
  words_.clear();
  firsts_.clear();
  for (const st::Tag& tag : flags.tags) {
    const Bit& old = former[tag.name];
    Bit bit{replica::kLedgerBytes + tag.region.offset, st::bit_mask(tag.bit), old.value};
    if (old.slot != 0) {
      recent_.push_back(recent[old.slot - 1]);
      bit.slot = recent_.size();
    }
    add(bit);
  }
  firsts_.push_back(words_.size());
}

std::vector<Signal> Edges::signals() const {
  std::vector<Signal> all;
  if (recent_.empty()) return all;
  for (std::size_t at = 0; const st::Tag& tag : flags_of(*names_).tags) {
    const Bit& bit = bits_[at++];
    if (bit.slot == 0) continue;
    all.push_back({tag.name});
    std::ranges::copy_if(recent_[bit.slot - 1], std::back_inserter(all.back().edges),
                         [](const Edge& edge) { return edge.cycle != 0; });
  }
  return all;
}

}  // namespace vplc::capture
