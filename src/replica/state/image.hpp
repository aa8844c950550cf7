// A copy's memory: the ledger, then the program's image. It is held twice. Scans change
// the working image, and the shadow keeps what was there before, which serves to find the changes,
// to undo them, and to repair damage to either. There is room for the largest of the seat's
// programs. What the present one leaves over is zero, and does not count in the checksum.
#pragma once

#include "replica/calls/write_dates.hpp"
#include "replica/outline.hpp"
#include "replica/state/flagged.hpp"
#include "replica/state/ledger.hpp"
#include "replica/state/line.hpp"

namespace vplc::replica {

class Image {
 public:
  explicit Image(std::size_t program_bytes);

  /// The ledger and the program.
  [[nodiscard]] ByteView state() const { return {bytes_of(working_), size()}; }
  [[nodiscard]] ByteSpan program() { return state_span().subspan(kLedgerBytes); }
  /// As the last settled scan left it.
  [[nodiscard]] ByteView settled_program() const {
    return {bytes_of(shadow_) + kLedgerBytes, room()};
  }
  [[nodiscard]] const Ledger& ledger() const {
    return *reinterpret_cast<const Ledger*>(bytes_of(working_));
  }
  [[nodiscard]] const Roster& roster() const { return ledger().roster; }
  [[nodiscard]] const std::uint16_t& valid_for(std::size_t coupler) const {
    return ledger().valid_for[coupler];
  }
  [[nodiscard]] const CouplerSet& unheard() const { return ledger().unheard; }
  /// Whether the state belongs to that edition, or would after `undo`.
  [[nodiscard]] bool needs(std::uint64_t edition) const {
    return ledger().edition == edition ||
           reinterpret_cast<const Ledger*>(bytes_of(shadow_))->edition == edition;
  }
  /// Calls `use` with each part of those bytes that is in a line which the last capture found
  /// changed. Only until the image is settled.
  void for_each_captured(Region in_program, auto&& use) const {
    const std::size_t first = kLedgerBytes + in_program.offset;
    const std::size_t end = first + in_program.size;
    auto line = std::ranges::lower_bound(unsettled_, first / sizeof(Line));
    for (; line != unsettled_.end() && *line * sizeof(Line) < end; ++line) {
      const std::size_t from = std::max(first, *line * sizeof(Line));
      use(Region{static_cast<std::uint32_t>(from - kLedgerBytes),
                 static_cast<std::uint32_t>(std::min(end, (*line + 1) * sizeof(Line)) - from)});
    }
  }
  /// Those bytes have not changed after this cycle.
  [[nodiscard]] Cycle last_change(Region in_program) const {
    Cycle last = 0;
    for (std::size_t line = (kLedgerBytes + in_program.offset) / sizeof(Line);
         line * sizeof(Line) < kLedgerBytes + in_program.end(); ++line)
      last = std::max(last, notes_[line].changed_at);
    return last;
  }
  [[nodiscard]] wire::Digest checksum() const { return {checksum_ - blank_checksum_}; }
  [[nodiscard]] std::size_t most_delta_bytes() const { return working_.size() * kMostBytesPerLine; }

  // Whatever changes the working image must mark it.

  /// `field` is a part of `ledger()`.
  template <typename Field>
  void set(const Field& field, const std::type_identity_t<Field>& value) {
    if (field == value) return;
    const auto offset = reinterpret_cast<const std::uint8_t*>(&field) - bytes_of(working_);
    std::memcpy(bytes() + offset, &value, sizeof value);
    mark_state(offset, sizeof value);
  }
  void set_roster(const Roster& next) { set(roster(), next); }
  void set_unheard(const CouplerSet& couplers) { set(unheard(), couplers); }
  void mark(Region in_program) { mark_state(kLedgerBytes + in_program.offset, in_program.size); }
  [[nodiscard]] std::uint8_t* program_marks() { return marks() + kLedgerBytes / sizeof(Line); }
  /// Calls `use` with each part of those bytes that is in a line which may have changed since the
  /// last capture.
  void for_each_marked(Region in_program, auto&& use) {
    for_each_flagged<sizeof(Line)>(program_marks(), in_program, use);
  }
  /// That part of the program, less some or all of the zeros at its end. Programs often declare a
  /// far larger %I area than is wired, so this remembers which lines it need not read again.
  [[nodiscard]] ByteView without_final_zeros(Region in_program);
  /// This copy's own notes on the ledger. They are no part of the state.
  [[nodiscard]] WriteDates& write_dates() { return write_dates_; }

  /// Makes room for a program of this size. The state stays as it is, also if this throws.
  void reserve(std::size_t program_bytes);
  /// What `most_delta_bytes` would be after that.
  [[nodiscard]] std::size_t most_delta_bytes_with(std::size_t program_bytes) const {
    return lines_with(program_bytes) * kMostBytesPerLine;
  }
  /// Turns a settled image into one of another edition, as a change that can be undone.
  void change_program(const Edition& edition, const st::CarryPlan& plan);
  /// Replaces everything.
  void load(ByteView state);
  /// Makes the last captured changes permanent. Call before the next are made.
  void settle();
  /// Goes back to the last settled state.
  void undo();
  /// The same, and quicker, if every change since then has been captured.
  void undo_captured();
  /// Encodes the marked changes, as those of `cycle`.
  ByteView capture(Cycle cycle, ByteSpan buffer);
  /// Encodes the lines that changed after `cycle`, or all lines.
  [[nodiscard]] ByteView encode_since(std::optional<Cycle> cycle, ByteSpan buffer) const;
  /// Applies and settles another copy's changes. False if the result is not the expected one,
  /// which leaves the image useless.
  bool apply(ByteView delta, Cycle cycle, wire::Digest expected, bool whole);

  /// Compares the next lines with their shadow and their hash, two for each call but in batches.
  /// Only for a settled image.
  [[nodiscard]] bool spot_check();
  [[nodiscard]] bool matches_shadow(Region in_program) const;
  /// Checks every line against the checksum.
  [[nodiscard]] bool intact() const { return sum_of(working_) == checksum_; }
  /// Restores a settled image from whichever half is intact. False if neither is.
  bool repair();

  /// For a controller with so many segments and couplers. It expects the next scan to change the
  /// lines that the last one did.
  void outline(Outline& lines, std::size_t segments, std::size_t couplers) const;
  void outline_part(Footprint& lines, Region in_program) const;

 private:
  /// One for each line.
  struct Note {
    /// It did not change later.
    Cycle changed_at = 0;
    /// Its share of `checksum_`.
    std::uint64_t hash = 0;
  };

  /// Takes a changed line into the checksum.
  void rehash(std::size_t index);
  /// The same for all, after a change that may have been anywhere.
  void rehash_all();
  static const std::uint8_t* bytes_of(const std::vector<Line>& lines) {
    return reinterpret_cast<const std::uint8_t*>(lines.data());
  }
  [[nodiscard]] std::size_t lines_with(std::size_t program_bytes) const;
  [[nodiscard]] std::size_t lines_in_use() const { return size() / sizeof(Line); }
  [[nodiscard]] std::size_t room() const { return working_.size() * sizeof(Line) - kLedgerBytes; }
  /// A damaged ledger may name any size.
  [[nodiscard]] std::size_t size() const {
    return kLedgerBytes + std::min<std::size_t>(ledger().program_bytes, room());
  }
  std::uint8_t* bytes() { return reinterpret_cast<std::uint8_t*>(working_.data()); }
  ByteSpan state_span() { return {bytes(), size()}; }
  std::uint8_t* marks() { return reinterpret_cast<std::uint8_t*>(marks_.data()); }
  void mark_state(std::size_t offset, std::size_t count) {
    if (count == 0) return;
    const std::size_t first = offset / sizeof(Line);
    const std::size_t last = (offset + count - 1) / sizeof(Line);
    marks()[first] = marks()[last] = 1;
    if (last > first + 1) std::memset(marks() + first, 1, last - first);
  }
  void note_recent(std::size_t index) {
    if (recent_count_ < recent_.size()) recent_[recent_count_++] = index;
  }
  static std::uint64_t sum_of(const std::vector<Line>& lines);

  std::vector<Line> working_;
  std::vector<Line> shadow_;
  /// A byte for each line, padded to whole lines.
  std::vector<Line> marks_;
  std::vector<Note> notes_;
  /// Lines in which the working image and the shadow differ.
  std::vector<std::uint32_t> unsettled_;
  /// The sum of the lines' hashes, so a scan pays only for the lines that it changes.
  std::uint64_t checksum_ = 0;
  std::uint64_t settled_checksum_ = 0;
  /// The same sum, if every line were zero.
  std::uint64_t blank_checksum_ = 0;
  /// These lines were zero, and none has changed since, unless it is marked.
  Region zero_lines_;
  std::size_t next_spot_ = 0;
  /// Calls of `spot_check` that its last batch of lines still covers.
  std::uint32_t checks_ahead_ = 0;
  /// The last change was its own, and not applied.
  bool captures_ = false;
  /// The first lines that the last change touched. Only a hint, so the largest numbers may wrap.
  std::uint16_t recent_count_ = 0;
  std::array<std::uint16_t, 56> recent_{};
  WriteDates write_dates_;
};

}  // namespace vplc::replica
