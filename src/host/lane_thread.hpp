// Runs one replica::Lane on a real thread, socket and clock. Once started, this thread takes no
// lock and touches no file. Other threads reach it through atomics, and see it through seqlocks.
#pragma once

#include <future>
#include <mutex>
#include <thread>

#include "host/call.hpp"
#include "host/devices/threads.hpp"
#include "host/scan_watch.hpp"
#include "host/standing.hpp"
#include "host/work_account.hpp"
#include "net/udp_socket.hpp"
#include "os/quick_clock.hpp"
#include "os/seqlock.hpp"
#include "os/time_zone.hpp"
#include "record/lane_recorder.hpp"
#include "replica/lane.hpp"
#include "store/flusher.hpp"

namespace vplc::host {

struct LaneSetup {
  replica::LaneConfig config;
  os::ThreadSetup thread;
  std::unique_ptr<net::Transport> transport;
  /// Spin instead of sleeping.
  bool poll = false;
  /// One of each for every seat, in the same order.
  std::vector<replica::Spec> specs;
  std::vector<store::Slot*> slots;
  /// These two may be null.
  std::unique_ptr<record::Sink> record;
  Standing* standing = nullptr;
  os::ThreadSetup device_thread;
};

/// What a lane last published, apart from its seats.
struct LaneReport {
  replica::Counters counters;
  net::SocketCounters socket;
  replica::Presence presence = replica::Presence::serving;
  /// Never while it is serving.
  bool vacated = false;
  /// Only a lane that records keeps this account.
  std::optional<replica::Work> work;
};

/// Whether the seat must not be dropped. For `is_evicted`, see Reseating.
inline bool is_needed(const replica::SeatStatus& seat, bool is_evicted) {
  return seat.in_service && (!is_evicted || seat.role == replica::Role::primary);
}

/// A change to a running lane's seats, made in this order.
struct Reseating {
  /// A seat that is in service stays.
  std::vector<std::uint32_t> removed;
  /// Those of them whose controllers go on without this host. Only a primary's stays.
  std::set<std::uint32_t> evicted;
  std::vector<std::pair<std::uint32_t, std::vector<replica::SeatPlace>>> moved;
  std::vector<std::pair<std::uint32_t, replica::Senders>> senders;
  std::vector<std::pair<std::uint32_t, Past>> pasts;
  std::vector<std::pair<replica::Spec, store::Slot*>> added;
  /// Null: the keys stay.
  const replica::KeyRing* keys = nullptr;
};

class LaneThread final : private replica::Platform {
 public:
  explicit LaneThread(LaneSetup setup);
  ~LaneThread() override { stop(); }

  /// The result is ready once the lane is serving. `flusher` must last until `stop`.
  std::future<os::Shortfalls> start(const store::Flusher& flusher);
  void stop();
  /// Waits until the lane has made the change, between two scans. No other thread may be in
  /// `submit`, `append_seats` or `seat` meanwhile. Gives the controllers that it has removed.
  std::vector<std::uint32_t> reseat(Reseating change);

  // The rest is safe from any thread.
  void submit(std::uint32_t controller, const std::shared_ptr<Call>& call);
  void set_presence(replica::Presence presence);
  /// Makes the lane look at its slots, calls and presence.
  void notify();
  [[nodiscard]] LaneReport report() const { return report_.load(); }
  /// How far it is behind, less a period. What it has published is that much out of date.
  [[nodiscard]] Duration standstill() const;
  /// `since` is as for Host::snapshot.
  void append_seats(std::vector<replica::SeatStatus>& seats, Instant since) const;
  [[nodiscard]] replica::SeatStatus seat(std::uint32_t controller) const;

 private:
  static constexpr std::size_t kMaxQueuedCalls = 768;
  /// Samples, and writes that may queue, are taken only while fewer calls than this wait.
  static constexpr std::size_t kRoomForSamples = 128;
  static constexpr std::size_t kRoomForWrites = 512;

  struct Queued {
    std::uint32_t controller = 0;
    Call* call = nullptr;
  };

  Instant now() override { return clock_.now(); }
  Duration calendar() override { return os::calendar_now(); }
  Duration time_zone_offset() override { return os::time_zone_offset(); }
  void send(std::span<const wire::Datagram> datagrams) override;
  void program_begins(replica::Overrun& overrun) override {
    book(&replica::Work::own_ns);
    watch_->begin(overrun);
  }
  void knock(Address lane) override { send(std::array{lane_->door().knock_at(lane)}); }
  void program_ended() override {
    watch_->end();
    book(&replica::Work::program_ns);
  }
  bool save(std::uint32_t controller, const replica::Checkpoint& checkpoint,
            ByteView state) override;
  void save_start(std::uint32_t controller, const replica::StartRecord& record,
                  bool urgent) override;
  std::optional<replica::Restored> restore(std::uint32_t controller) override;
  replica::StartLeave leave_to_start(std::uint32_t controller) override {
    return slot_of(controller).leave_to_start();
  }
  Duration disk_phase() override { return flusher_->phase(); }
  bool disk_fails() override { return flusher_->fails(now()); }
  bool is_behind(std::uint32_t /*controller*/) override {
    return setup_.standing != nullptr && setup_.standing->missed() != 0;
  }
  std::unique_ptr<replica::DevicePort> open_devices(const replica::Spec& spec) override {
    return devices_.open(spec);
  }
  store::Slot& slot_of(std::uint32_t controller);

  os::Shortfalls prepare();
  void run();
  /// Tells the recorder if the last pass was long ago.
  void note_progress();
  void book(WorkAccount::Part part) {
    if (setup_.record) account_.book(part, clock_.now());
  }
  void settle_account();
  /// Gives the lane its datagrams. Returns a time before which none is still unread.
  Instant drain();
  void read_mail();
  void publish();
  void apply(Reseating& change);

  LaneSetup setup_;
  net::Transport& network_ = *setup_.transport;
  net::ReceiveBuffer buffer_;
  os::QuickClock clock_;
  os::Wakeup wakeup_;
  const store::Flusher* flusher_ = nullptr;

  /// Only submitting threads take this.
  std::mutex submit_mutex_;
  std::vector<std::shared_ptr<Call>> calls_in_flight_;
  std::array<Queued, kMaxQueuedCalls> queue_;
  std::atomic<std::size_t> queued_ = 0;
  std::atomic<std::size_t> dequeued_ = 0;

  std::atomic<bool> has_mail_ = false;
  std::atomic<Reseating*> reseating_ = nullptr;
  std::atomic<bool> stopping_ = false;
  std::atomic<replica::Presence> wanted_presence_ = replica::Presence::serving;
  replica::Presence presence_ = replica::Presence::serving;

  std::optional<ScanWatch> watch_;
  Instant seen_at_ = kNever;
  /// When its next pass is due, and how long a scan may make that.
  std::atomic<Instant> pass_due_ = kNever;
  std::atomic<Duration> longest_pass_{};
  WorkAccount account_;
  os::Seqlock<LaneReport> report_;
  std::vector<os::Seqlock<replica::SeatStatus>> seats_;
  /// By when each was last published with news.
  std::vector<std::atomic<Instant>> news_at_;
  /// When each is to be published again, even if it has done nothing.
  std::vector<Instant> stale_at_;

  std::optional<record::LaneRecorder> recorder_;
  DeviceThreads devices_{setup_.device_thread, is_loopback(setup_.config.address)};
  std::optional<replica::Lane> lane_;
  std::thread thread_;
};

}  // namespace vplc::host
