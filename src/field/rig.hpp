// The state of the field, kept so that any thread may stall at any instruction and hold up no
// other.
//
// A rig is one controller's couplers and the machine behind them. Its state is a version that
// nobody changes. A thread copies the part that it needs into its own draft, works on that, and
// publishes the draft by compare-and-swap. The blocks that this displaces become its next draft, so
// nothing is freed, or allocated unless a rig has grown. If another thread published first, the
// work is done again.
#pragma once

#include <atomic>
#include <deque>
#include <list>
#include <map>

#include "base/random.hpp"
#include "coupler/segment.hpp"
#include "field/bell.hpp"
#include "field/told.hpp"
#include "model/model.hpp"
#include "plant/plant.hpp"
#include "record/field_batch.hpp"

namespace vplc::field {

/// What an operator can do to a coupler, up to `last`. Only the field itself locks one that is not
/// driven, permits it as Segment::permit does, or withdraws it, which unlike `off` locks none that
/// is halted.
enum class Switch : std::uint8_t { off, on, reset, last = reset, lock, permit, withdraw };

/// What only a deploy or a new key changes about a rig, by giving it another.
struct RigSpec {
  /// Its map has the outputs apart.
  plant::Controller controller;
  std::vector<coupler::Wiring> wirings;
  std::shared_ptr<model::Model> model;
  std::size_t output_bytes = 0;
  /// As wire::Notice::numbering.
  std::uint32_t numbering = 0;
  /// A bit for each coupler that has a real device, and by coupler the bell of that device's
  /// keeper.
  CouplerSet device_couplers = 0;
  std::map<std::size_t, std::shared_ptr<Bell>> bells;
};

/// The inputs of a real device.
struct Reading {
  /// From then on its coupler is absent: silent, and with safe outputs.
  Instant stale_at;
  /// Only such a reading brings an absent coupler back.
  bool steady = false;
  std::array<std::uint8_t, kMaxCouplerBytes> inputs{};
  /// The device has accepted the safe values, and has been sent no others since.
  bool safe = false;
  /// Another coupler still writes to the device.
  bool only_reads = false;

  /// As an assignment, but only of the inputs that the device has.
  void take(const Reading& other, std::size_t input_bytes) {
    stale_at = other.stale_at;
    steady = other.steady;
    safe = other.safe;
    only_reads = other.only_reads;
    std::copy_n(other.inputs.begin(), input_bytes, inputs.begin());
  }
};

/// What a real device is to do.
struct Duty {
  std::array<std::uint8_t, kMaxCouplerBytes> outputs{};
  bool absent = false;
  /// It is absent from then on, unless another reading comes. Its own watchdog expires no sooner.
  Instant absent_at;
  /// As Segment::watchdog.
  Duration watchdog{};
  Duration poll{};
  /// The outputs may go safe then.
  Instant watchdog_due = kNever;
  /// The outputs are the program's, even if they equal the safe values.
  bool is_driven = false;
  /// A primary has lately said that it uses the device here.
  bool is_claimed = false;
};

/// How one coupler stands with its controller.
struct Standing {
  bool present = false;
  bool driven = false;
  bool locked = false;
  bool has_permit = false;
  /// The last cycle that it has applied since it came on.
  wire::Cycle applied = 0;

  [[nodiscard]] bool has_followed() const { return present && applied != 0; }
  /// If it leaves service now: it is halted, and needs no reset.
  [[nodiscard]] bool earns_permit() const { return !driven && (!locked || has_permit); }
};

class Rigs {
 public:
  /// The rigs of one field. `keys` is by controller. The machines' time begins at `start`.
  Rigs(const plant::Plant& plant, std::uint32_t field, const std::vector<Key>& keys,
       std::uint64_t seed, Instant start);

  [[nodiscard]] std::size_t size() const { return heads_.size(); }
  /// The newest. Every spec lasts as long as the rigs do.
  [[nodiscard]] const RigSpec& spec(std::size_t rig) const { return *heads_[rig].spec; }

  /// When a watchdog of the rig may next expire. Only a hint, if a draft is being published.
  [[nodiscard]] Instant watchdog_due(std::size_t rig) const;

 private:
  friend class Draft;

  struct Post {
    coupler::Segment* segment = nullptr;
    /// Of the segment's latest event.
    Instant time;
    Instant watchdog_due = kNever;
    wire::CouplerMask off = 0;
    wire::CouplerMask absent = 0;
  };

  struct alignas(64) Version {
    /// Counts the rig's versions with no holes, and so orders its recorded batches.
    std::uint64_t number = 0;
    Instant watchdog_due = kNever;
    const RigSpec* spec = nullptr;
    Told told;
    Knowledge knowledge;
    model::State machine;
    Bytes outputs;
    std::array<Post, kMaxSegmentsPerController> posts;
    /// By coupler, as far as the field's last with a device.
    std::vector<Reading> readings;
    /// Buffers that became too small. A thread that is behind may still be reading one.
    std::list<std::pair<Bytes, std::vector<Reading>>> outgrown;

    void make_room(std::size_t output_bytes, std::size_t reading_count);
  };

  /// The low half names a block of `versions_`. The high half counts, so that a block which comes
  /// back to the same rig is not mistaken for its former self.
  struct alignas(64) Head {
    std::atomic<std::uint64_t> value;
    std::atomic<const RigSpec*> spec;
  };

  const RigSpec& add_spec(RigSpec spec);
  std::uint32_t add_version();
  /// Fills in the couplers and segments that the spec has and the version lacks.
  static void furnish(Version& version, const RigSpec& spec,
                      std::span<coupler::Segment* const> added);
  std::vector<coupler::Segment*> add_segments(const RigSpec& spec, std::size_t first_post);

  Instant start_;
  bool multicast_;
  std::size_t most_output_bytes_ = 0;
  std::size_t most_readings_ = 0;
  Random random_;
  std::deque<RigSpec> specs_;
  std::vector<Head> heads_;
  /// Its size is fixed, so that blocks can be added while threads use others.
  std::vector<std::unique_ptr<Version>> versions_;
  std::uint32_t version_count_ = 0;
  std::deque<coupler::Segment> segments_;
  /// What drafts that have ended held, for the next ones.
  std::vector<std::pair<std::uint32_t, coupler::Segment*>> spares_;
};

/// One thread's working copy. Only one thread may make and end drafts, and `rewire`. `post` is a
/// segment's place in its controller.
class Draft final : private coupler::Terminals {
 public:
  /// `sink` may be null. It gets a batch for each version that this draft publishes.
  Draft(Rigs& rigs, record::Sink* sink);
  ~Draft() override;
  Draft(const Draft&) = delete;
  Draft& operator=(const Draft&) = delete;

  wire::Receipt receive(std::size_t rig, std::size_t post, ByteView datagram, Instant arrived,
                        Instant now);
  /// What the last `receive` has to send.
  [[nodiscard]] std::span<const wire::Datagram> replies() const {
    return {replies_.datagrams.data(), replies_.count};
  }
  [[nodiscard]] coupler::Effect effect() const { return replies_.effect; }

  /// Every datagram that reached the segment before `drained` must have been received.
  void check_watchdogs(std::size_t rig, std::size_t post, Instant drained);

  /// `couplers` counts from the segment's first.
  void operate(std::size_t rig, std::size_t post, wire::CouplerMask couplers, Switch position,
               Instant now);

  /// A permit waits for a notice that names no later revision. It does not if none has ever come
  /// and the field is not cut off.
  void set_knowledge(std::size_t rig, Knowledge knowledge);
  /// Records that its couplers, which are off, will not come on again.
  void retire(std::size_t rig, Instant now);
  /// Gives the rig a map that extends its own. The couplers that are new to it are off.
  void rewire(std::size_t rig, const plant::Controller& controller);
  /// Does nothing unless the rig's key is one of the two, as in each step of a replacement.
  void rekey(std::size_t rig, const Key& key, const std::optional<Key>& spare);
  /// Valid until the next call.
  const coupler::Segment& look_at(std::size_t rig, std::size_t post);
  /// These two count couplers from the controller's first.
  Standing standing_of(std::size_t rig, std::size_t coupler);
  CouplerSet switched_off(std::size_t rig);
  Told told(std::size_t rig);

  /// For the keeper of the device behind `coupler`, which counts from the controller's first. An
  /// empty Reading says that a request has failed.
  Duty tend(std::size_t rig, std::size_t coupler, const std::optional<Reading>& reading,
            Instant now);

 private:
  /// `work` is given the wiring and the segment's Post, and returns whether it did anything.
  template <typename Work>
  void publish(std::size_t rig, std::size_t post, const Work& work);
  void replace_spec(std::size_t rig, RigSpec made);
  [[nodiscard]] bool copy(const Rigs::Head& head, std::uint64_t seen, std::size_t post);
  /// Makes the couplers absent whose readings are stale, and no others.
  void follow_devices(const coupler::Wiring& wiring, Rigs::Post& state, Instant now);
  void advance(Instant time);
  /// `coupler` counts from the segment's first, as below.
  void drive(std::size_t coupler, ByteView outputs, Instant time);

  void apply(std::size_t coupler, ByteView outputs, const wire::Frame& frame,
             Instant arrived) override;
  void go_safe(std::size_t coupler, coupler::SafeCause cause, Instant when) override;
  void sense(std::size_t coupler, ByteSpan inputs, Instant now) override;
  [[nodiscard]] bool are_safe(std::size_t coupler) const override;
  [[nodiscard]] bool only_reads(std::size_t coupler) const override;
  void hear(const wire::Notice& notice, Instant arrived) override;
  [[nodiscard]] bool honour_permits(bool was_told) const override;

  Rigs& rigs_;
  record::Sink* sink_;
  std::uint32_t block_ = 0;
  Rigs::Version* version_ = nullptr;
  coupler::Segment* segment_ = nullptr;
  const RigSpec* spec_ = nullptr;
  const coupler::Wiring* wiring_ = nullptr;
  /// The couplers whose outputs this draft has set.
  CouplerSet driven_ = 0;
  record::FieldBatch batch_;
  coupler::Replies replies_;
};

}  // namespace vplc::field
