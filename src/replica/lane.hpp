// The controllers that one thread of a host takes part in, behind one UDP port. This is the whole
// interface of the protocol to a host or a simulator. Drive it like this:
//
//   drained = now;  receive(...) every waiting datagram;  next = poll(drained);  sleep until next
//
// Reading the socket first means that a lane that wakes from a stall blames nobody for it.
#pragma once

#include <memory>
#include <utility>

#include "base/networks.hpp"
#include "net/transport.hpp"
#include "replica/calls/request.hpp"
#include "replica/key_ring.hpp"
#include "replica/outline.hpp"
#include "replica/platform.hpp"
#include "replica/status.hpp"
#include "wire/knock.hpp"

namespace vplc::replica {

class Mailbox;
class Tape;

struct LaneConfig {
  Address address;
  Key host_key{};
  /// Must differ from one start to the next.
  std::uint64_t seed = 0;
  std::uint64_t link_bits_per_second = 10'000'000'000;
  /// The host's fastest lanes may use more of the link for large records than the others.
  bool fastest = true;
  bool share_datagrams = true;
  /// It is polled without a pause, so it can tell of a stall in which nothing was due.
  bool spins = false;
  Networks networks{};
  /// Takes every scan that its copies hold. May be null.
  Tape* tape = nullptr;
  /// So many hosts share what the link has for filling copies. Records keep their pace, since
  /// outputs wait for them.
  std::size_t link_sharers = 1;
  /// A lower one makes a simulated lane act as one of an earlier release.
  Level newest_level = kNewestLevel;
  /// May be null.
  Mailbox* mailbox = nullptr;
};

enum class Presence : std::uint8_t {
  serving,
  /// Hands its copies to other hosts where it can, and takes no more.
  draining,
  /// The same, and ends each run that no other host can take.
  shutting_down,
  /// The same, in its last moments. It leaves no copy behind that others would have to vote out,
  /// since their voters may be stopping too.
  departing,
};

constexpr bool is_stopping(Presence presence) {
  return presence >= Presence::shutting_down;
}

class Seat;
struct Services;

class Lane {
 public:
  /// `observer` may be null.
  Lane(const LaneConfig& config, Platform& platform, Observer* observer);
  ~Lane();

  void add(Spec spec, const OnDisk& on_disk);
  /// To the other seats this is like the death of the host.
  void remove(std::uint32_t controller);
  void move_seats(std::uint32_t controller, const std::vector<SeatPlace>& seats);
  /// It must be of the same move.
  void swap_past(std::uint32_t controller, Past& past);
  void move_senders(std::uint32_t controller, const Senders& senders);

  /// Call before each pass. If the lane has stood still, its partners learn at once that it runs
  /// again. They would otherwise claim while it works off its backlog.
  void tell_of_stall(Instant now);
  /// `arrived` is when the kernel received the datagram. Replies wait for `poll`.
  void receive(ByteView datagram, Instant arrived) {
    const net::Received only{datagram, {}, arrived};
    receive({&only, 1});
  }
  /// The same for each in turn, but quicker.
  void receive(std::span<const net::Received> datagrams);

  /// Does what is due at `drained`, but at most one schedule::Round of scans, and sends everything
  /// queued. Returns when to call again, which may be at once.
  Instant poll(Instant drained);

  /// See Seat::make_room.
  [[nodiscard]] bool make_room(std::uint32_t controller, std::size_t program_bytes);

  // Call `poll` after any of these.
  void submit(std::uint32_t controller, Request& request);
  void on_saved(std::uint32_t controller, const Checkpoint& checkpoint);
  void on_start_saved(std::uint32_t controller, const StartRecord& record);
  void set_presence(Presence presence);
  /// `ring` must last until the next such call.
  void rekey(const KeyRing& ring);

  [[nodiscard]] wire::Door& door() { return door_; }
  /// Of its seats.
  [[nodiscard]] Duration shortest_period() const { return shortest_period_; }
  /// Votes are on their way, or a new primary has its first scan to make.
  [[nodiscard]] bool is_taking_over(Instant now) const;
  /// The same, and the votes are those of couplers.
  [[nodiscard]] bool awaits_couplers(Instant now) const;
  /// No controller depends on this lane any more.
  [[nodiscard]] bool vacated() const;
  /// In the order of `add`.
  [[nodiscard]] SeatStatus status(std::size_t index) const;
  /// Whether the seat has done anything since this was last asked.
  bool take_stirred(std::size_t index) { return std::exchange(stirred_[index], 0) != 0; }
  [[nodiscard]] const Counters& counters() const;
  /// The bytes of a copy's program image, for tests that damage them. Empty if there is no copy.
  [[nodiscard]] ByteSpan memory_of(std::uint32_t controller);

 private:
  struct Entry {
    std::uint32_t controller;
    std::uint32_t index;
  };

  struct Due {
    /// If its turn is a scan, how long that may take.
    std::optional<Duration> scan;
    Instant since;
    std::uint32_t index;
  };

  /// What a seat touched when it was last asked.
  struct Habit {
    std::uint32_t turns_left = 0;
    Duration period{};
    Outline lines;
  };

  /// Asks the processor for what the seats will need to take these messages.
  void expect(ByteView payload) const;
  /// By when the lane should have begun its next pass.
  [[nodiscard]] Instant expected_pass() const;
  void count_seats();
  void note_lateness(Instant now);
  void run_due(Instant drained);
  /// Gives as many seats their turn as one round has room for, and then sends for them all.
  void run_round(std::span<const Due> due, Instant drained);
  /// Call whenever a seat has done anything.
  void note_turn(std::size_t index);
  /// Messages for one seat in a row, such as the answers to a scan, count as one turn.
  void turn_to(const Entry* entry);
  Instant earliest();
  [[nodiscard]] const Entry* find(std::uint32_t controller) const;
  void open_together(std::span<const net::Received> datagrams);
  /// The payload of an authentic datagram.
  wire::Receipt deliver(ByteView payload, const wire::Envelope& envelope, Instant arrived);
  /// Calls `action` on the controller's seat, if there is one, and notes its next deadline.
  bool with_seat(std::uint32_t controller, auto&& action);

  std::unique_ptr<Services> services_;
  wire::Door door_;
  std::vector<std::unique_ptr<Seat>> seats_;
  std::vector<Instant> deadlines_;
  std::vector<Habit> habits_;
  /// The first of them, if it is known.
  std::optional<Instant> earliest_;
  std::vector<Due> due_;
  std::vector<std::uint8_t> stirred_;
  std::vector<Entry> by_controller_;
  /// Within `receive`, the seat that got the last message.
  const Entry* receiver_ = nullptr;
  std::vector<wire::ReplayFilter> replays_;
  /// Null unless a key is being replaced.
  const KeyRing* spare_keys_ = nullptr;
  Duration shortest_period_ = Duration::max();
  /// Since when a timer or a datagram has been waiting for the next `poll`.
  Instant wanted_at_ = kNever;
  /// When the last `poll` ended, if its scans took no longer than usual.
  Instant busy_until_ = kNever;
  /// When `tell_of_stall` was last called.
  Instant looked_at_ = Instant::min();
  /// What a scan of the last pass was planned to take, if that is more than a round allows.
  Duration longest_scan_{};
};

}  // namespace vplc::replica
