// The writes that commands ask for. Each may take seconds, so every controller that has some has
// threads of its own, and one that is slow or lost holds up no other.
//
// A controller's commands are made one at a time, in order. A stop keeps its place for a moment.
// Then it is sent beside the write that is under way, and what still waits ahead of it is dropped,
// since any of that could undo it. Only declared setpoints go on waiting.
#pragma once

#include <condition_variable>
#include <future>
#include <list>
#include <map>

#include "mqtt/command.hpp"
#include "mqtt/own_stops.hpp"

namespace vplc::mqtt {

/// Thread-safe.
class Errands {
 public:
  /// Values. A command that finds fewer waiting is taken whole. Stops have as much room again.
  static constexpr std::size_t kMaxWaiting = 1000;
  /// A command that could not be begun by then is no longer what its sender wants, unless it stops.
  static constexpr Duration kMaxAge = std::chrono::seconds(10);
  /// For the commands ahead of it.
  static constexpr Duration kLongestWaitOfStop = std::chrono::milliseconds(250);

  struct Failure {
    stream::ExposedWrite write;
    std::string cause;
  };
  using Write = std::function<client::Reply(
      const stream::ExposedWrite&, const client::Caller::Wanted&, const client::Caller::Lease&)>;

  explicit Errands(Write write = stream::write_exposed) : write_(std::move(write)) {}
  ~Errands() { cancel(); }

  /// A stop takes the place of the presses that wait. Throws InputError if there is no room for it.
  /// It may have been `unread` for so long, as in a stall of this host.
  void add(std::vector<Errand> command, Instant taken_at, Duration unread = {});
  /// No command is begun after this time. Call it often, so that those that grow too old are
  /// refused.
  void allow_until(Instant time);
  /// Commands that have yet to reach a primary fail. Returns once those that have begun are over.
  void cancel();
  /// The same, and no command is ever begun again.
  void close();
  std::vector<Failure> take_failures();

 private:
  struct Job {
    Errand errand;
    Instant taken_at;
    /// No attempt at it is begun after this time.
    Instant begin_by;
    bool is_begun = false;
    /// The same for its presses alone.
    Instant press_by = kNever;
    Duration unread{};

    [[nodiscard]] Instant came_after() const { return taken_at - unread; }
  };
  using Jobs = std::list<Job>;
  struct Queue {
    /// Each stays until it is over.
    Jobs jobs;
    OwnStops stops;
    /// How many of the `workers` have not ended.
    std::size_t serving = 0;
    std::vector<std::future<void>> workers;
  };

  /// How much of an errand has been written. An unknown outcome counts as a part.
  enum class Made : std::uint8_t { nothing, part, all };

  void work(Queue& queue);
  /// The job to begin or to refuse now, or else the end, and then `until` is when to look again.
  Jobs::iterator next_job(Queue& queue, Instant& until);
  /// Leaves only stops and setpoints ahead of that one, besides the write that is under way.
  void clear_way_for(Jobs::iterator stop, Queue& queue);
  /// Settles what becomes of the rest of the command that `last` belongs to.
  void go_on(Queue& queue, Jobs::iterator last, Made made);
  void drop_presses(Errand& errand, std::string cause);
  /// `before` is the count of cancellations when its turn came. Call these without the lock.
  Made perform(const Job& job, Queue& queue, std::optional<std::uint32_t> own_stop,
               std::uint64_t before);
  /// `begin_by` is called with the lock.
  client::Reply attempt(const stream::ExposedWrite& write, const std::function<Instant()>& begin_by,
                        std::uint64_t before);
  [[nodiscard]] std::size_t values_waiting() const;

  const Write write_;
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
