#pragma once

#include <poll.h>

#include <stop_token>

#include "field/counters.hpp"
#include "field/port.hpp"
#include "field/rig.hpp"
#include "field/surplus.hpp"
#include "os/seqlock.hpp"

namespace vplc::field {

/// The times that one worker goes by, all from the field's shortest period.
struct Pace {
  /// For the worker at `place` in a crew of `crew_size`. A crew that has no CPUs of its own wakes
  /// seldom, since it takes that time from the hosts.
  Pace(Duration period, std::size_t place, std::size_t crew_size, bool own_cpus);

  /// A worker that has not been seen for this long is asleep or stalled. Either way, the others
  /// look at its sockets.
  Duration patience;
  /// An idle worker wakes this often, and this long after each multiple of it. Waking is dear, so
  /// the workers take turns at it.
  Duration tick;
  Duration offset;
  /// An answer that takes longer is recorded as a stall of the field.
  Duration slow_answer;
  /// How long a worker with a backlog puts off its look at the watchdogs.
  Duration longest_neglect;
  /// Apart from its ticks. A look at a sleeping worker's ports costs as much as many frames.
  Duration between_looks;
  /// In a backlog, controllers with up to this period come first.
  Duration hurried_period;
};

/// One thread of the field. It serves its own rigs, and those of any worker that has stalled or
/// fallen behind.
class Worker {
 public:
  /// `inlet` may be null. Its answers leave from `ip`, and from its twin.
  Worker(Pace pace, std::uint32_t ip, std::unique_ptr<Inlet> inlet = nullptr,
         const Networks& networks = {});

  /// Call these two before any worker runs. Each worker needs every bank of its crew. `sink` may be
  /// null.
  void add_bank(Rigs& rigs, record::Sink* sink);
  /// `ports` are one rig's.
  void adopt(const std::vector<Port*>& ports);

  /// `crew` may include this worker. If it is to `spin`, it never sleeps.
  void run(const std::stop_token& stop, std::deque<Worker>& crew, bool spin);

  /// Safe in any thread.
  [[nodiscard]] Counters counters() const { return published_.load(); }

 private:
  /// Which of an absent worker's ports to serve. Racing for them all costs more than serving them.
  struct Share {
    std::size_t first = 0;
    std::size_t step = 1;
  };

  struct Round {
    /// More ports may be waiting.
    bool busy = false;
    bool idle = false;
    bool ticked = false;
  };

  /// Reads the clock, and shows the others that this worker is running.
  Instant beat();
  [[nodiscard]] bool is_absent(Instant now) const;
  /// The arrival time of the datagram that it served, or kNever if there was none. Nothing if it
  /// is another thread's turn.
  std::optional<Instant> serve(auto& source);
  /// Nothing if it is for other segments of the group.
  std::optional<wire::Receipt> apply(const Arrival& arrival);
  void answer(wire::Receipt receipt, const Arrival& arrival);
  /// Serves what reached its segment earlier, by another port.
  void catch_up(const Arrival& arrival);
  /// Whether all that arrived before `time` has then been handled.
  bool serve_until(auto& source, Instant time);
  /// Serves the start of what waits at `owner`'s inlet, and says how many that were.
  std::size_t serve_inlet(const Worker& owner);
  Round serve_ready(const os::Descriptor& epoll, const os::Descriptor& timer, bool wait);
  /// Serves one port of each worker that has a surplus. Whether any had.
  bool lend_a_hand(std::deque<Worker>& crew);
  void note_wait(Instant arrived);
  /// False if some are left for later.
  bool check_watchdogs(const Worker& owner);
  /// Notes the workers that have not been seen lately, and divides their ports among the rest.
  Share find_absent(const std::deque<Worker>& crew);
  /// Whether there was anything to serve.
  bool cover(Share share);

  /// For stalls.
  record::Sink* sink_ = nullptr;
  Pace pace_;
  std::unique_ptr<Inlet> inlet_;
  /// Its own, so that no other CPU ever touches it.
  std::unique_ptr<net::Transport> sender_;
  /// Every datagram comes twice, so a repeat is not counted.
  bool has_twins_;
  /// By rig.
  std::vector<std::vector<Port*>> homes_;
  std::vector<Port*> ports_;

  alignas(64) std::atomic<Instant> heartbeat_ = kNever;
  alignas(64) Surplus surplus_;
  alignas(64) std::map<const Rigs*, Draft> drafts_;
  /// That of the last datagram.
  Draft* draft_ = nullptr;
  os::CalendarOffset calendar_;
  std::vector<const Worker*> absent_;
  std::vector<pollfd> sweep_;
  std::vector<Port*> swept_;
  /// Any longer between two beats is a stall of this thread.
  Duration longest_absence_{};
  /// Its last look at the watchdogs stopped after one controller.
  bool amid_trips_ = false;
  /// When its last stall ended.
  Instant back_since_;
  Instant stall_recorded_until_;
  Counters counters_;
  os::Seqlock<Counters> published_;
};

}  // namespace vplc::field
