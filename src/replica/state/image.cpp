#include "replica/state/image.hpp"

#define XXH_INLINE_ALL
#include <xxhash.h>

#include <utility>

#include "base/bits.hpp"
#include "base/error.hpp"
#include "base/make_room.hpp"
#include "replica/state/delta.hpp"

namespace vplc::replica {
namespace {

constexpr std::size_t kSpotCheckLines = 2;
/// These lines are in no cache, and the wait for many neighbours is hardly longer than for one.
constexpr std::uint32_t kSpotChecksAtOnce = 16;
/// An edit that adds a few variables then takes no new memory, whose page faults would stall a
/// lane.
constexpr std::size_t kSpareLines = 32;

std::uint64_t hash_of(const Line& line, std::size_t index) {
  return XXH3_64bits_withSeed(line.bytes.data(), sizeof line, index);
}

}  // namespace

Image::Image(std::size_t program_bytes) {
  reserve(program_bytes);
  set(ledger().program_bytes, program_bytes);
  const std::size_t line = offsetof(Ledger, program_bytes) / sizeof(Line);
  rehash(line);
  settled_checksum_ = checksum_;
  shadow_[line] = working_[line];
}

std::size_t Image::lines_with(std::size_t program_bytes) const {
  const std::size_t needed = (kLedgerBytes + program_bytes) / sizeof(Line);
  return needed <= working_.size() ? working_.size() : needed + kSpareLines;
}

void Image::reserve(std::size_t program_bytes) {
  const std::size_t lines = lines_with(program_bytes);
  if (lines == working_.size()) return;
  const std::size_t mark_lines = lines / sizeof(Line) + 1;
  // All memory is taken before anything changes.
  make_room(working_, lines);
  make_room(shadow_, lines);
  make_room(notes_, lines);
  make_room(marks_, mark_lines);
  make_room(unsettled_, lines);
  std::uint64_t added = 0;
  notes_.resize(lines);
  for (std::size_t i = working_.size(); i < lines; ++i) added += notes_[i].hash = hash_of({}, i);
  for (std::uint64_t* sum : {&checksum_, &settled_checksum_, &blank_checksum_}) *sum += added;
  working_.resize(lines);
  shadow_.resize(lines);
  marks_.resize(mark_lines);
}

void Image::change_program(const Edition& edition, const st::CarryPlan& plan) {
  const Bytes& initial = *edition.initial_image;
  VPLC_INVARIANT(initial.size() <= room());
  const ByteView before(bytes_of(shadow_) + kLedgerBytes, program().size());
  std::ranges::fill(program(), 0);
  set(ledger().edition, edition.id);
  set(ledger().program_bytes, initial.size());
  copy_bytes(initial, program().data());
  plan.apply(before, program(), nullptr);
  mark_state(kLedgerBytes, std::max(before.size(), initial.size()));
}

std::uint64_t Image::sum_of(const std::vector<Line>& lines) {
  std::uint64_t sum = 0;
  for (std::size_t i = 0; i < lines.size(); ++i) sum += hash_of(lines[i], i);
  return sum;
}

void Image::rehash(std::size_t index) {
  const std::uint64_t hash = hash_of(working_[index], index);
  checksum_ += hash - std::exchange(notes_[index].hash, hash);
  if (index - zero_lines_.offset < zero_lines_.size) zero_lines_ = {};
}

void Image::rehash_all() {
  checksum_ = 0;
  for (std::size_t i = 0; i < working_.size(); ++i) {
    checksum_ += notes_[i].hash = hash_of(working_[i], i);
  }
  zero_lines_ = {};
}

ByteView Image::without_final_zeros(Region in_program) {
  const std::size_t begin = kLedgerBytes + in_program.offset;
  const std::size_t end = begin + in_program.size;
  const ByteView all(bytes() + begin, in_program.size);
  const auto are_zero = [](const std::uint8_t* start, std::size_t count) {
    return count == 0 || (*start == 0 && std::memcmp(start, start + 1, count - 1) == 0);
  };
  // Its first and last lines may have other variables too.
  const auto first = static_cast<std::uint32_t>(begin / sizeof(Line) + 1);
  const auto last = static_cast<std::uint32_t>(end / sizeof(Line));
  if (last <= first || !are_zero(bytes() + last * sizeof(Line), end % sizeof(Line))) return all;
  if (zero_lines_.end() != last || zero_lines_.offset < first ||
      !are_zero(marks() + zero_lines_.offset, zero_lines_.size)) {
    zero_lines_ = {last, 0};
  }
  while (zero_lines_.offset > first && marks()[zero_lines_.offset - 1] == 0 &&
         working_[zero_lines_.offset - 1] == Line{}) {
    zero_lines_ = {zero_lines_.offset - 1, zero_lines_.size + 1};
  }
  return all.first(zero_lines_.offset * sizeof(Line) - begin);
}

void Image::load(ByteView state) {
  VPLC_INVARIANT(state.size() == size());
  const std::size_t program_bytes = ledger().program_bytes;
  copy_bytes(state, state_span().data());
  set(ledger().program_bytes, program_bytes);
  shadow_ = working_;
  unsettled_.clear();
  rehash_all();
  settled_checksum_ = checksum_;
}

void Image::settle() {
  for (const std::uint32_t index : unsettled_) shadow_[index] = working_[index];
  unsettled_.clear();
  settled_checksum_ = checksum_;
}

void Image::undo() {
  working_ = shadow_;
  zero_lines_ = {};
  undo_captured();
}

void Image::undo_captured() {
  for (const std::uint32_t index : unsettled_) {
    working_[index] = shadow_[index];
    rehash(index);
  }
  unsettled_.clear();
  checksum_ = settled_checksum_;
}

ByteView Image::capture(Cycle cycle, ByteSpan buffer) {
  captures_ = true;
  recent_count_ = 0;
  return with_codec([&](auto codec) {
    DeltaWriter delta(buffer, codec);
    for (std::size_t group = 0; group < marks_.size(); ++group) {
      const std::uint64_t marked = codec.compare(marks_[group], {});
      if (marked == 0) continue;
      marks_[group] = {};
      for (const std::size_t place : Bits(marked)) {
        const std::size_t i = group * sizeof(Line) + place;
        note_recent(i);
        const std::uint64_t changed = codec.compare(shadow_[i], working_[i]);
        if (changed == 0) continue;
        delta.difference(i, changed, working_[i]);
        rehash(i);
        notes_[i].changed_at = cycle;
        unsettled_.push_back(i);
      }
    }
    return delta.written();
  });
}

/// Most controllers have only zeros in these lines, so a whole image leaves those out.
constexpr std::size_t kFirstDeviceLine =
    (offsetof(Ledger, devices) + sizeof(Line) - 1) / sizeof(Line);
constexpr std::size_t kLedgerLines = kLedgerBytes / sizeof(Line);

ByteView Image::encode_since(std::optional<Cycle> cycle, ByteSpan buffer) const {
  DeltaWriter delta(buffer, WordCodec<PlainWords>{});
  const std::size_t lines = cycle ? working_.size() : lines_in_use();
  for (std::size_t i = 0; i < lines; ++i) {
    if (!cycle && i >= kFirstDeviceLine && i < kLedgerLines && working_[i] == Line()) continue;
    if (!cycle || notes_[i].changed_at > *cycle) delta.whole(i, working_[i]);
  }
  return delta.written();
}

bool Image::apply(ByteView delta, Cycle cycle, wire::Digest expected, bool whole) {
  captures_ = false;
  recent_count_ = 0;
  settle();
  for (std::size_t i = kFirstDeviceLine; whole && i < kLedgerLines; ++i) {
    shadow_[i] = working_[i] = {};
    notes_[i].changed_at = cycle;
  }
  const bool is_complete = with_codec([&](auto codec) {
    return read_delta(delta, working_.size(), codec, [&](std::size_t index, const auto& decode) {
      Line& line = working_[index];
      Line& shadow = shadow_[index];
      // Damage must spoil the checksum even if the delta happens to overwrite it.
      if (codec.compare(line, shadow) != 0) [[unlikely]] {
        notes_[index].hash = hash_of(line, index);
      }
      decode(line);
      if (!whole) rehash(index);
      shadow = line;
      notes_[index].changed_at = cycle;
      note_recent(index);
    });
  });
  if (whole) {
    for (std::size_t i = lines_in_use(); i < working_.size(); ++i) {
      shadow_[i] = working_[i] = {};
    }
    rehash_all();
  }
  settled_checksum_ = checksum_;
  return is_complete && checksum().value == expected.value;
}

bool Image::spot_check() {
  if (checks_ahead_-- > 0) return true;
  const std::size_t first = next_spot_ < working_.size() ? next_spot_ : 0;
  const std::size_t count = std::min(kSpotCheckLines * kSpotChecksAtOnce, working_.size() - first);
  next_spot_ = first + count;
  checks_ahead_ = (count - 1) / kSpotCheckLines;
  prefetch(&working_[first], count * sizeof(Line));
  prefetch(&shadow_[first], count * sizeof(Line));
  prefetch(&notes_[first], count * sizeof(Note));
  for (std::size_t i = first; i < first + count; ++i) {
    if (notes_[i].hash != hash_of(working_[i], i)) return false;
  }
  return std::memcmp(&working_[first], &shadow_[first], count * sizeof(Line)) == 0;
}

bool Image::matches_shadow(Region in_program) const {
  const std::size_t offset = kLedgerBytes + in_program.offset;
  return std::memcmp(bytes_of(working_) + offset, bytes_of(shadow_) + offset, in_program.size) == 0;
}

bool Image::repair() {
  if (intact()) {
    shadow_ = working_;
  } else if (sum_of(shadow_) == checksum_) {
    working_ = shadow_;
  } else {
    return false;
  }
  rehash_all();
  return true;
}

}  // namespace vplc::replica
