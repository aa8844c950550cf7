// The slow tasks that a press must wait for, and whether they have seen it.
//
// Code sees the buttons through a view. View 0 is the image's first line, and is for all code that
// has no other. From rules 0.9 on, slow tasks have their own: see emit/task_views.hpp.
#pragma once

#include "st/program.hpp"

namespace vplc::st {

/// A bit for each view.
using Views = std::uint8_t;
inline constexpr std::uint32_t kViews = 8;
inline constexpr Views kAllViews = UINT8_MAX;

class ButtonReaders {
 public:
  using Bits = std::pair<std::uint64_t, std::uint64_t>;

  /// A program of a slow task.
  struct Reader {
    /// Its interval in scans.
    std::uint32_t every = 1;
    std::uint32_t view = 0;
    /// The offset of its TaskRecord, if it can run in slices.
    std::optional<std::uint32_t> record;
    /// Those of the image that it may use.
    std::vector<Bits> bits;
  };

  /// `lines` has one for each view from 1 on.
  explicit ButtonReaders(Region lines = {}) : lines_(lines) {}
  void add(Reader reader);

  [[nodiscard]] std::uint32_t view_count() const { return 1 + lines_.size / kLineBytes; }
  /// Of a view other than 0.
  [[nodiscard]] Region line_of(std::uint32_t view) const {
    return {lines_.offset + (view - 1) * kLineBytes, kLineBytes};
  }
  /// Those through which some code may use the bit.
  [[nodiscard]] Views views_of(std::uint32_t bit) const;

  // These are of the tasks that may use the bit through one of the `views`.

  /// In scans, and at least 1.
  [[nodiscard]] std::uint32_t longest_interval(std::uint32_t bit, Views views) const;
  /// Whether any was due in the last `scans`, and has had no whole run in them. Only a task in
  /// slices can be so late.
  [[nodiscard]] bool is_any_late(std::uint32_t bit, Views views, std::uint32_t scans,
                                 ByteView image) const;
  /// Whether each has had a whole run in the last `scans`.
  [[nodiscard]] bool have_all_run(std::uint32_t bit, Views views, std::uint32_t scans,
                                  ByteView image) const {
    return scans >= longest_interval(bit, views) && !is_any_late(bit, views, scans, image);
  }

 private:
  Region lines_;
  /// The bits of each are in order, and apart from each other.
  std::vector<Reader> readers_;
};

/// Those with an interval of up to kLongestPress. The program owns them.
const ButtonReaders& button_readers_of(const Program& program);

}  // namespace vplc::st
