// The writes that commands ask for. Each may take seconds, so every controller that has some has a
// thread. Its commands are made in order, and one that is slow or lost holds up no other.
#pragma once

#include <condition_variable>
#include <deque>
#include <map>
#include <span>
#include <thread>

#include "stream/write.hpp"

namespace vplc::mqtt {

/// Thread-safe.
class Errands {
 public:
  /// Values. A command that finds fewer waiting is taken whole.
  static constexpr std::size_t kMaxWaiting = 1000;
  /// A command that could not be begun by then is no longer what its sender wants.
  static constexpr Duration kMaxAge = std::chrono::seconds(10);

  struct Failure {
    stream::ExposedWrite write;
    std::string cause;
  };

  ~Errands() { cancel(); }

  /// The parts of one command, at least one and all for one controller. Once one is refused, so
  /// are the rest, but pulses that have begun are ended. Throws InputError if there is no room for
  /// it.
  void add(std::vector<stream::ExposedWrite> writes, Instant taken_at);
  /// No command is begun after this time. Call it often, so that those that grow too old are
  /// refused.
  void allow_until(Instant time);
  /// Commands that have yet to reach a primary fail. Returns once those that have begun are over.
  void cancel();
  /// The same, and no command is ever begun again.
  void close();
  std::vector<Failure> take_failures();

 private:
  struct Errand {
    std::vector<stream::ExposedWrite> writes;
    Instant taken_at;
  };
  struct Queue {
    std::deque<Errand> waiting;
    bool is_served = false;
    std::jthread worker;
  };

  void work(Queue& queue);
  /// `before` is the count of cancellations when its turn came. Call it without the lock.
  void perform(const Errand& errand, std::uint64_t before);
  /// Waits until slow tasks have seen the last part of a pulse. Call these three without the lock.
  void await_tasks(const std::string& controller, bool has_begun);
  [[nodiscard]] bool may_be_replaced(std::uint64_t before);
  void fail(std::span<const stream::ExposedWrite> writes, const std::string& cause);
  [[nodiscard]] std::size_t values_waiting() const;

  std::mutex mutex_;
  std::condition_variable changed_;
  Instant allowed_until_ = Instant::min();
  Instant last_allowed_;
  bool is_closed_ = false;
  std::uint64_t cancellations_ = 0;
  Instant cancelled_at_;
  std::vector<Failure> failures_;
  /// By controller.
  std::map<std::string, Instant> seen_by_;
  std::map<std::string, Queue> queues_;
};

}  // namespace vplc::mqtt
