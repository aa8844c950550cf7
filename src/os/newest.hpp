#pragma once

#include <array>
#include <atomic>
#include <cstdint>

namespace vplc::os {

/// Passes the newest value from one thread to one other, and neither ever waits. Unlike a Seqlock,
/// it takes values that own memory, and a reader is not held up by a writer that stands still.
template <typename Value>
class Newest {
 public:
  void store(const Value& value) {
    draft(value);
    commit();
  }
  /// The two halves of `store`. The second waits until this CPU owns all that the first has
  /// written, so many values are quicker if all are drafted first.
  void draft(const Value& value) {
    prepare();
    slots_[written_] = value;
  }
  void commit() { written_ = spare_.exchange(written_ | kUnread) & ~kUnread; }

  /// Makes a `commit` or `refresh` quicker, if other work comes between.
  void prepare() const { __builtin_prefetch(&spare_, 1); }

  /// Moves on to the newest value. False if there is no new one.
  bool refresh() {
    if ((spare_ & kUnread) == 0) return false;
    read_ = spare_.exchange(read_) & ~kUnread;
    return true;
  }
  /// It stays as it is until the next `refresh`.
  [[nodiscard]] const Value& value() const { return slots_[read_]; }

 private:
  static constexpr std::uint8_t kUnread = 4;

  std::array<Value, 3> slots_{};
  std::uint8_t written_ = 0;
  std::atomic<std::uint8_t> spare_ = 1;
  std::uint8_t read_ = 2;
};

}  // namespace vplc::os
