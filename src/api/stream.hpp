// The body of an answer that goes on after its handler has returned. It holds no thread.
#pragma once

#include <functional>
#include <mutex>
#include <span>
#include <string>

namespace vplc::api {

/// Thread-safe. It locks and allocates, so it is not for a lane.
class Stream {
 public:
  /// Never waits. False if the stream is no longer open. A client that is already more than
  /// client::kMaxStreamBacklog behind is cut off.
  bool send(std::string_view bytes);
  /// What has not been handed to the socket yet.
  [[nodiscard]] std::size_t backlog() const;
  /// False once the client has gone, or after `finish`.
  [[nodiscard]] bool open() const;
  /// Ends the answer in good order, after what was sent.
  void finish();

  // The rest is for the listener.

  enum class State : std::uint8_t { open, finished, broken };
  struct Taken {
    std::size_t bytes = 0;
    State state = State::open;
  };

  /// `first` goes before all that was sent. `wake` is called when there is news after a `take` that
  /// gave nothing, and when the stream breaks.
  void attach(std::string_view first, std::function<void()> wake);
  Taken take(std::span<char> into);
  [[nodiscard]] bool broken() const;
  void cut();

 private:
  /// Releases the lock first, since the thread that wakes may take this one's CPU.
  void wake_if(bool needed, std::unique_lock<std::mutex>& lock);

  mutable std::mutex mutex_;
  std::string bytes_;
  /// Of `bytes_`.
  std::size_t taken_ = 0;
  State state_ = State::open;
  bool starved_ = false;
  std::function<void()> wake_;
};

}  // namespace vplc::api
