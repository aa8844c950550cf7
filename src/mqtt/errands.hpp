// The writes that commands ask for. Each may take seconds, so every controller that has some has a
// thread. Its commands are made in order, and one that is slow or lost holds up no other.
#pragma once

#include <condition_variable>
#include <deque>
#include <map>
#include <thread>

#include "mqtt/command.hpp"

namespace vplc::mqtt {

/// Thread-safe.
class Errands {
 public:
  /// Values. A command that finds fewer waiting is taken whole. Stops have as much room again.
  static constexpr std::size_t kMaxWaiting = 1000;
  /// A command that could not be begun by then is no longer what its sender wants.
  static constexpr Duration kMaxAge = std::chrono::seconds(10);

  struct Failure {
    stream::ExposedWrite write;
    std::string cause;
  };

  ~Errands() { cancel(); }

  /// A stop takes the place of the presses that wait. Throws InputError if there is no room for it.
  void add(std::vector<Errand> command, Instant taken_at);
  /// No command is begun after this time. Call it often, so that those that grow too old are
  /// refused.
  void allow_until(Instant time);
  /// Commands that have yet to reach a primary fail. Returns once those that have begun are over.
  void cancel();
  /// The same, and no command is ever begun again.
  void close();
  std::vector<Failure> take_failures();

 private:
  struct Waiting {
    Errand errand;
    Instant taken_at;
  };
  struct Queue {
    std::deque<Waiting> waiting;
    bool is_served = false;
    std::jthread worker;
  };

  /// How much of an errand has been written. An unknown outcome counts as a part.
  enum class Made : std::uint8_t { nothing, part, all };

  void work(Queue& queue);
  /// Settles what becomes of the rest of the command that `last` belongs to.
  void go_on(Queue& queue, const Errand& last, Made made);
  void drop_presses(Errand& errand, std::string cause);
  static Instant begin_by(const Queue& queue);
  /// `before` is the count of cancellations when its turn came. Call these without the lock.
  Made perform(const Errand& errand, Instant begin_by, std::uint64_t before);
  client::Reply make(const stream::ExposedWrite& write, Instant begin_by, std::uint64_t before);
  client::Reply attempt(const stream::ExposedWrite& write, const client::Caller::Wanted& wanted,
                        const client::Caller::Lease& lease);
  client::Reply make_and_end_pulses(const stream::ExposedWrite& write,
                                    const client::Caller::Lease& lease);
  [[nodiscard]] std::size_t values_waiting() const;

  std::mutex mutex_;
  std::condition_variable changed_;
  Instant allowed_until_ = Instant::min();
  bool is_closed_ = false;
  std::uint64_t cancellations_ = 0;
  std::vector<Failure> failures_;
  /// By controller.
  std::map<std::string, Queue> queues_;
};

}  // namespace vplc::mqtt
