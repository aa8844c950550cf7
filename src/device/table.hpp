// The cyclic connections of one thread. Those that share a way in and out are read with one call,
// and sent to with one.
#pragma once

#include <functional>
#include <vector>

#include "device/frames.hpp"

namespace vplc::device {

/// A driver's end of a connection.
class Row {
 public:
  virtual ~Row() = default;

  /// The frame came after `after`. False if it is none of this connection's.
  virtual bool on_frame(const Frame& frame, Instant after, Instant now) = 0;
  /// The frame that it had posted has left, by then.
  virtual void on_sent(Instant ended) = 0;
};

/// The rows of one Frames.
class Table {
 public:
  /// Frames are told apart by this part of their peer.
  using Key = std::uint32_t (*)(std::uint64_t peer);
  /// For a frame that no row takes. False if that is nothing to it either.
  using Strays = std::function<bool(const Frame& frame, Instant now)>;

  Table(std::unique_ptr<Frames> frames, Key key, Strays strays, Instant now)
      : frames_(std::move(frames)), key_(key), strays_(std::move(strays)), emptied_at_(now) {}

  void add(std::uint32_t key, Row& row);
  void remove(const Row& row);
  [[nodiscard]] Frames& frames() const { return *frames_; }
  /// Hands out what has come, unless it has since `now`. Returns how many frames nothing took.
  std::uint64_t read(Instant now);
  /// Throws away what has come.
  void discard(Instant now);

 private:
  struct Entry {
    std::uint32_t key;
    Row* row;
  };

  std::unique_ptr<Frames> frames_;
  Key key_;
  Strays strays_;
  /// In the order of their keys.
  std::vector<Entry> rows_;
  /// Whatever waits came after this.
  Instant emptied_at_;
  Instant read_at_ = Instant::min();
};

/// What the rows of all tables are about to send.
class Outbox {
 public:
  /// The frame's bytes must stay as they are until the next `flush`.
  void post(Row& row, Frames& frames, const Frame& frame, Instant deadline) {
    posts_.push_back({&row, &frames, deadline});
    batch_.push_back(frame);
  }
  void withdraw(const Row& row);
  void flush();

 private:
  struct Post {
    Row* row;
    Frames* frames;
    Instant deadline;
  };

  std::vector<Post> posts_;
  std::vector<Frame> batch_;
};

}  // namespace vplc::device
