// Up to 16 couplers behind one address. Each has its own arbiter, watchdog and safe values.
// A Segment owns no socket or clock, and is plain bytes that may be copied with memcpy.
#pragma once

#include "base/bits.hpp"
#include "coupler/arbiter.hpp"
#include "coupler/edge_latch.hpp"
#include "coupler/effect.hpp"
#include "coupler/lock_date.hpp"
#include "wire/group_messages.hpp"
#include "wire/reset_message.hpp"

namespace vplc::coupler {

/// What a segment is configured with.
struct Wiring {
  std::uint32_t controller = 0;
  wire::PostIndex post = 0;
  Duration period{};
  std::vector<CouplerMap> couplers;
  Address address;
  Key key{};
  /// By place, the coupler's number in its controller.
  std::array<std::uint8_t, kMaxCouplersPerSegment> numbers{};
  /// It is taken as well, while the key is being replaced.
  std::optional<Key> spare_key;
  /// For wire::Answer::identities.
  Bytes identities{};
  /// The multicast group that it listens to as well.
  std::optional<Address> group{};
  /// By place, the couplers that were built with a watchdog of more than two periods. A deploy may
  /// since have made the period half of that, which does not make it a default.
  wire::CouplerMask stated_watchdogs = 0;
};

Wiring wiring_of(std::uint32_t controller, Duration period, const IoMap& io, std::size_t segment,
                 const Key& key);

/// The datagram was sent to the segment's group, but for others. This does not check its tag.
bool is_for_others(const Wiring& wiring, ByteView datagram);

enum class SafeCause : std::uint8_t { watchdog, program_halted, power_off };

/// What the couplers drive and read. `coupler` counts from the segment's first.
class Terminals {
 public:
  virtual ~Terminals() = default;
  virtual void apply(std::size_t coupler, ByteView outputs, const wire::Frame& frame,
                     Instant arrived) = 0;
  /// The outputs take their safe values at `when`, which may be a little in the past.
  virtual void go_safe(std::size_t coupler, SafeCause cause, Instant when) = 0;
  virtual void sense(std::size_t coupler, ByteSpan inputs, Instant now) = 0;
  /// For a coupler that is not driven: whether its outputs have followed, as a device's may not.
  [[nodiscard]] virtual bool are_safe(std::size_t /*coupler*/) const { return true; }
  /// Its device is still another coupler's.
  [[nodiscard]] virtual bool only_reads(std::size_t /*coupler*/) const { return false; }
  /// The segment passes on each notice of the primary that it obeys.
  virtual void hear(const wire::Notice& /*notice*/, Instant /*arrived*/) {}
  /// Whether permits may be used yet. `was_told` says that a notice has come since they fell due.
  [[nodiscard]] virtual bool honour_permits(bool /*was_told*/) const { return true; }
};

/// Replies to one datagram. They are valid until the next call.
struct Replies {
  std::array<wire::Datagram, 2> datagrams;
  std::size_t count = 0;
  Effect effect = Effect::other;
  /// The sample that they carry, for recording. Its entries point into `entries`.
  wire::Answer answer;
  std::array<std::uint8_t, wire::kMaxPayloadBytes> entries;

  [[nodiscard]] bool have_sample() const { return count > 0 && effect != Effect::other; }
};

class Segment {
 public:
  /// All couplers are on, and safe. `seed` must differ from one start to the next.
  Segment(const Wiring& wiring, std::uint64_t seed);

  /// The same as assignment, but it reads only what `other` has ever used. If `other` changes
  /// meanwhile, the result is good for nothing but another call.
  void copy_from(const Segment& other);

  /// Handles one datagram that the kernel received at `arrived`.
  wire::Receipt receive(const Wiring& wiring, ByteView datagram, Instant arrived, Instant now,
                        Terminals& terminals, Replies& replies);

  /// Trips the couplers whose watchdog expired before `drained`, a time before which every
  /// datagram has been received. Returns when the next may expire.
  Instant check_watchdogs(const Wiring& wiring, Instant drained, Terminals& terminals);

  /// Call when a latched input may have changed between two samples.
  void notice_inputs(const Wiring& wiring, std::size_t coupler, ByteView inputs);
  /// Drops the queued edges if the program is stopped, or has not run for too long.
  void drop_stale_edges(const Wiring& wiring, std::size_t coupler, Instant now);

  /// One that is set to stay safe is locked and loses its permit, even if it was off already.
  void power_off(const Wiring& wiring, std::size_t coupler, Instant now, Terminals& terminals);
  /// The same for one that is taken away on purpose. It is locked only if it was being driven,
  /// and votes no more.
  void withdraw(const Wiring& wiring, std::size_t coupler, Instant now, Terminals& terminals);
  /// The coupler remembers only that it is locked, and is safe until a primary names its new life.
  /// One that stands for a device has kept its memory, so it `recalls_trip` for the program.
  void power_on(std::size_t coupler, bool recalls_trip = false);
  /// For a coupler that is not driven: it stays safe until `reset`.
  void lock(std::size_t coupler);
  /// Lets a coupler that is set to stay safe follow frames again. It does nothing while the coupler
  /// is off, no frames reach it or the program waits for inputs, since the machine would start
  /// whenever that ends.
  void reset(const Wiring& wiring, std::size_t coupler, Instant now);
  /// Locks it, but the next frame that says that the program is stopped resets it, if it is on
  /// then. It loses the permit to any other, and to `power_off`.
  void permit(std::size_t coupler);

  [[nodiscard]] bool has_permit(std::size_t coupler) const { return has_bit(permits_, coupler); }
  [[nodiscard]] bool is_safe(std::size_t coupler) const { return !couplers_[coupler].driving; }
  /// It is driven, and its watchdog has not expired by then.
  [[nodiscard]] bool is_driven_at(std::size_t coupler, Instant time) const {
    return couplers_[coupler].driving && time <= couplers_[coupler].expires;
  }
  [[nodiscard]] bool is_locked(std::size_t coupler) const { return couplers_[coupler].locked; }
  [[nodiscard]] bool is_powered(std::size_t coupler) const { return has_bit(powered_, coupler); }
  [[nodiscard]] wire::Cycle applied_cycle(std::size_t coupler) const {
    return couplers_[coupler].arbiter.applied().cycle;
  }
  /// A default watchdog follows the period that the primary has named, and none is shorter.
  [[nodiscard]] Duration watchdog(const Wiring& wiring, std::size_t coupler) const;

  // The steps of `receive`, for a witness, whose messages travel in its host's datagrams.

  /// False if the frame does not fit the wiring.
  bool take(const Wiring& wiring, const wire::Frame& frame, Instant arrived, Terminals& terminals);
  wire::Vote judge(const Wiring& wiring, const wire::Claim& claim, ByteSpan entries);
  wire::Answer sample(const Wiring& wiring, wire::Cycle asked, Instant now, Terminals& terminals,
                      ByteSpan entries);

 private:
  /// A status bit that stays set until a released scan has seen it.
  struct News {
    bool is_unseen = false;
    /// When a sample first showed it.
    Instant shown = kNever;

    void raise() { *this = {true}; }
    bool show(Instant sampled) {
      if (is_unseen) shown = std::min(shown, sampled);
      return is_unseen;
    }
    void confirm(Instant sampled) { is_unseen = is_unseen && sampled < shown; }
  };

  struct Latch {
    EdgeLatch edges;
    News loss;
    /// When its coupler last applied a frame of a running program, or else Instant().
    Instant ran_at;
  };

  struct Coupler {
    wire::Life life = 0;
    bool driving = false;
    bool locked = false;
    /// Of the last frame that it applied.
    wire::Halt halted = wire::kNotHalted;
    News trip;
    Instant expires;
    /// When it last applied a frame, or else first looked at its latched inputs.
    Instant followed_at;
    /// While the program waits for inputs: from when that locks it. Else Instant().
    Instant locks_at;
    /// When it last applied a frame, heard that the program is stopped, or was off and could have
    /// applied one. Else Instant().
    Instant touched_at;
    Arbiter arbiter;
    LockDate lock_date;
  };

  struct Question {
    wire::Cycle cycle = 0;
    std::uint32_t ticket = 0;
    Address asker;
    Address listener;

    bool operator==(const Question&) const = default;
  };

  [[nodiscard]] Duration period(const Wiring& wiring) const {
    return told_period_ == Duration() ? wiring.period : told_period_;
  }
  [[nodiscard]] wire::Cycle newest_applied() const;
  /// Outputs computed from old inputs are stale, however new their cycle is.
  [[nodiscard]] bool is_current(const Wiring& wiring, std::size_t index, const wire::Frame& frame,
                                Instant arrived) const;
  /// Each of these three is false if its message makes no sense.
  bool obey(const Wiring& wiring, const wire::Parcel& parcel, Instant arrived, Instant now,
            Terminals& terminals, Replies& replies);
  bool vote(const Wiring& wiring, const wire::Parcel& parcel, Instant arrived, Instant now,
            Terminals& terminals, Replies& replies);
  bool heed(const Wiring& wiring, const wire::Notice& notice, Instant arrived,
            Terminals& terminals);
  void release(const Wiring& wiring, const wire::Reset& order, Instant now);
  bool will_answer(const Wiring& wiring, const Question& question, Instant arrived, Instant now);
  wire::Life new_life();
  Coupler& use(std::size_t coupler);
  Latch& use_latch(std::size_t coupler);
  /// For each frame of a scan, before it is applied.
  void hear(const Wiring& wiring, const wire::Frame& frame, Instant arrived,
            const Terminals& terminals);
  void use_due_permits(const Wiring& wiring, Instant now, const Terminals& terminals);
  /// No frame has reached it for so long that the program may have been started, and be waiting.
  [[nodiscard]] bool is_out_of_touch(const Wiring& wiring, std::size_t index, Instant now) const;
  void expire(const Wiring& wiring, std::size_t index, Instant time, Terminals& terminals);
  void drive(const Wiring& wiring, std::size_t index, ByteView outputs, const wire::Frame& frame,
             Instant arrived, Terminals& terminals);
  /// Adds one datagram with all of them. False if they do not fit.
  template <typename... Messages>
  bool reply(const Wiring& wiring, Address to, Replies& replies, const Messages&... messages);

  /// One session for each recent destination, so that each sees unbroken sequence numbers.
  std::array<wire::Envelope, 4> sessions_{};
  wire::ReplayFilter replays_;
  std::uint64_t seed_;
  wire::Life clock_;
  wire::CouplerMask powered_ = 0;
  /// Those, and the ones that have lost power. Such a one is a voter that no frame reaches.
  wire::CouplerMask voting_ = 0;
  wire::CouplerMask permits_ = 0;
  /// Those of them that have had their frame, and whether no notice has come since.
  wire::CouplerMask due_permits_ = 0;
  bool awaits_notice_ = false;
  Instant last_sample_;
  Question last_question_;
  /// It is 0 until a notice has come or a coupler has been driven. From then on only a notice
  /// changes it, since a field may get a revision before the primary does.
  Duration told_period_{};
  /// The epoch and `scans_of_run` of the newest notice.
  wire::ScanId told_in_;
  /// Any other coupler or latch is as it was made.
  wire::CouplerMask used_ = 0;
  wire::CouplerMask used_latches_ = 0;
  std::array<Coupler, kMaxCouplersPerSegment> couplers_{};
  std::array<Latch, kMaxCouplersPerSegment> latches_{};
};

static_assert(std::is_trivially_copyable_v<Segment>);

}  // namespace vplc::coupler
