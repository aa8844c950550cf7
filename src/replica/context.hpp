#pragma once

#include "base/coupler_identity.hpp"
#include "replica/edition.hpp"
#include "replica/io/audience.hpp"
#include "replica/levels.hpp"
#include "replica/services.hpp"
#include "replica/state/ledger.hpp"
#include "replica/state/members.hpp"
#include "schedule/timetable.hpp"

namespace vplc::replica {

/// What every scan needs of a CouplerMap. A controller's all fit a few cache lines.
struct Wiring {
  Region inputs;
  Region outputs;
  std::optional<std::uint32_t> status_offset;
};

using namespace std::chrono_literals;
using schedule::Timing;

class Devices;
class Exchange;

/// One seat's fixed surroundings: its controller's description, and the ways out of the lane.
class Context {
 public:
  Context(Spec controller_spec, Services& lane_services);

  [[nodiscard]] Instant now() const { return services.platform.now(); }
  /// What to add to a wait that ends in a repeat or a claim.
  [[nodiscard]] Duration lag() const { return lag_within(timing.most_lag); }
  [[nodiscard]] Duration lag_within(Duration room) const {
    return std::max(std::min(services.recovery.lag(), room), services.recovery.overload());
  }
  /// What was `asked` of that seat has had no answer in time.
  void note_late_answer(SeatIndex seat, Instant asked, Instant time);
  /// As schedule::Crowding::may_ask.
  bool may_ask(int questions, Instant time, schedule::Need need = schedule::Need::other) {
    return services.crowding.may_ask(need, questions, timing.period, time);
  }
  [[nodiscard]] bool recovers(Instant time) const { return services.recovery.is_on(time); }
  [[nodiscard]] Instant after_stall(Instant last_call) const {
    return schedule::after_stall(timing, services.recovery.last_stall(), last_call);
  }
  [[nodiscard]] Instant frames_after_stall(Instant last_frames) const {
    return schedule::frames_after_stall(timing, services.recovery.last_stall(), last_frames);
  }
  [[nodiscard]] Address address_of(SeatIndex seat) const {
    return seat < spec.seats.size() ? spec.seats[seat].lane : Address();
  }
  [[nodiscard]] Address address() const { return address_of(spec.seat); }
  /// Every number of the layout, whether or not its host is a member.
  [[nodiscard]] std::uint64_t laid_out_seats() const { return bit(spec.seats.size()) - 1; }
  /// The members. This seat may be none, and the layout may lack some.
  [[nodiscard]] std::uint64_t all_seats() const { return members.all(); }
  [[nodiscard]] std::uint64_t other_seats() const { return all_seats() & ~bit(spec.seat); }
  /// It hands on the copy that it has, as in a drain, and neither takes nor is given another.
  [[nodiscard]] bool is_closed(SeatIndex seat) const { return !has_bit(members.open(), seat); }
  [[nodiscard]] bool closed() const { return is_closed(spec.seat); }
  /// Whether the layout gives that seat to the sender. Release 0.7.0 names no host.
  [[nodiscard]] bool is_at(SeatIndex seat, const wire::Seating& sender) const {
    return seat < spec.seats.size() && (sender.host == 0 || sender.host == spec.seats[seat].host);
  }
  [[nodiscard]] bool is_member(SeatIndex seat) const { return has_bit(members.present(), seat); }
  /// The newest that it knows of, if that is of its layout.
  [[nodiscard]] wire::Membership membership() const {
    return members.are_known() ? membership_ : wire::Membership();
  }
  /// The plant's, as far as this host knows. A rule that all copies must take up in the same scan
  /// goes by Ledger::level instead.
  [[nodiscard]] Level level() const { return levels.known(); }
  /// How many standbys a primary should have.
  [[nodiscard]] std::size_t wanted_standbys() const { return wanted_standbys_; }
  /// This seat would take a copy, and keep the one that it has.
  [[nodiscard]] bool serving() const {
    return services.presence == Presence::serving && !closed() && !only_witnesses();
  }
  [[nodiscard]] bool only_witnesses() const { return spec.seats[spec.seat].witness; }
  [[nodiscard]] bool departing() const { return services.presence == Presence::departing; }

  // A post is where voters are reached: a segment, or a witness. See wire::PostIndex.

  [[nodiscard]] std::uint64_t segment_posts() const { return bit(spec.io.segments.size()) - 1; }
  [[nodiscard]] std::uint64_t witness_posts() const {
    return laid_out_seats() << wire::kFirstWitness;
  }
  [[nodiscard]] CouplerSet voters_at(wire::PostIndex post) const {
    return post >= wire::kFirstWitness ? only(kFirstWitnessVoter + post - wire::kFirstWitness)
                                       : spec.io.segments[post].couplers;
  }
  [[nodiscard]] const Wiring& wiring_of(std::size_t coupler) const { return wiring_[coupler]; }
  [[nodiscard]] const CouplerIdentity& identity(std::size_t coupler) const {
    return identities_[coupler];
  }
  [[nodiscard]] std::uint64_t posts_of(CouplerSet voters) const;
  /// The part of a program's image that frames are made from.
  [[nodiscard]] Region wired_outputs(const Ledger& ledger) const {
    const Region area = edition_of(ledger).outputs;
    return {area.offset, std::min(area.size, outputs_end_)};
  }

  template <typename Message>
  void to_seat(SeatIndex seat, Message message) {
    if constexpr (requires { message.ability; })
      message.ability = static_cast<wire::Ability>(levels.newest());
    if constexpr (requires { message.seating; })
      message.seating = {spec.seats[spec.seat].host, members.layout(), membership()};
    // An empty seat has no address. That of a host whose name has none is only a port.
    if (address_of(seat).ip == 0) return;
    // Where no scan runs without a standby, the outputs wait for surveys and fills too.
    services.outbox.post(seat_channels_[seat], spec.id, message, spec.stop_on_standby_loss);
  }

  template <typename Message>
  void to_posts(std::uint64_t posts, const Message& message) {
    for (const wire::PostIndex post : Bits(posts & ~unresolved_posts_)) {
      if (post >= wire::kFirstWitness) {
        to_seat(post - wire::kFirstWitness, message);
      } else if (has_bit(far_posts_, post)) {
        services.outbox.post(segment_channels_[post], spec.id, readdressed(message, post));
      } else {
        services.outbox.post(segment_channels_[post], spec.id, message);
      }
    }
  }

  /// The posts that multicast reaches.
  [[nodiscard]] std::uint64_t audience() const { return audience_.reached() & ~far_posts_; }
  /// Sends each group the message with its own of the `posts`.
  template <typename Message>
  void to_groups(Message message) {
    for (std::uint64_t left = message.posts; left != 0; left &= ~message.posts) {
      message.posts = wire::first_group_among(left);
      services.outbox.post(group_channels_[std::countr_zero(left) / wire::kPostsPerGroup], spec.id,
                           message);
    }
  }
  /// As `to_posts`, but through the group where it can. No repeat may rely on that.
  void claim_at(std::uint64_t posts, const wire::Claim& claim);
  /// Call for each scan that the seat holds.
  void test_multicast(Cycle cycle, std::uint64_t driven_posts) {
    if (audience_.is_due(cycle)) hail(cycle, driven_posts);
  }
  /// What was sent to these through the group seems lost. All seats test it before they use it
  /// again.
  void doubt_multicast(std::uint64_t posts);
  /// These are false if it makes no sense.
  bool on_doubt(ByteView body);
  bool on_here(ByteView body);

  /// Finds or makes the channel to a lane of any host.
  Outbox::ChannelIndex channel_to(Address lane);

  /// Asks for an answer, and gives no outputs.
  void probe(std::uint64_t posts, Cycle cycle) {
    to_posts(posts, wire::Frame{.scan = {.cycle = cycle}, .primary = address()});
  }

  /// Raises the alarm of another release, here and at that seat.
  void rebuff(SeatIndex seat, Instant time);

  /// Asks that seat's lane to speak up if it is inside a long scan, of any controller.
  void knock(SeatIndex seat, Instant time);

  void note_heard(SeatIndex seat, Instant arrived) {
    services.outbox.note_heard(seat_channels_[seat], arrived);
    note_host_heard(seat, arrived);
  }
  void note_host_heard(SeatIndex seat, Instant arrived) {
    services.outbox.note_answer(seat_channels_[seat]);
    services.paths.host_heard = arrived;
    if (has_bit(in_other_racks_, seat)) services.paths.other_rack_heard = arrived;
  }
  [[nodiscard]] std::uint64_t in_other_racks() const { return in_other_racks_; }
  [[nodiscard]] Instant heard_from(SeatIndex seat) const {
    return services.outbox.heard_at(seat_channels_[seat]);
  }

  [[nodiscard]] Instant back_at(SeatIndex seat) const {
    return services.outbox.back_at(seat_channels_[seat]);
  }

  /// What a copy's state belongs to. Only a damaged ledger names none of the seat's editions.
  [[nodiscard]] const Edition& edition_of(const Ledger& ledger) const {
    const Edition* edition = editions.find(ledger.edition);
    return edition != nullptr ? *edition : editions.newest();
  }
  [[nodiscard]] const st::Program& program_of(const Ledger& ledger) const {
    return *edition_of(ledger).program;
  }

  /// The answer up to the first coupler that its segment takes for another than this host does.
  /// That one and those after it count as absent, so they are neither read nor driven.
  wire::Answer understood(wire::Answer answer);

  /// Takes up another edition, and any new couplers or addresses that come with it.
  void take_offer(const Request& offer);
  /// Whether the settings in force are those of that state.
  [[nodiscard]] bool follows(const Ledger& ledger) const {
    return ledger.edition == followed_ && ledger.former_period_us == former_period_us_;
  }
  /// Puts those of an edition in force. False if that changes none.
  bool follow(const Edition& edition, std::uint32_t former_period_us = 0);
  [[nodiscard]] const Settings& settings_of(const Edition& edition) const {
    return edition.settings ? *edition.settings : first_settings_;
  }
  /// What watchdogs and leases allow for: the period, or a longer one that it has just had.
  [[nodiscard]] Duration pace() const {
    return std::max<Duration>(
        spec.period, std::chrono::microseconds(former_period_us_ & ~Ledger::kLongLeasesEnded));
  }
  /// The longest period by which a copy may still have a lease.
  [[nodiscard]] Duration pace_of_leases() const {
    return (former_period_us_ & Ledger::kLongLeasesEnded) != 0 ? spec.period : pace();
  }
  /// Call for each scan that the seat holds. A new lead comes by steps, so that no output is late.
  void approach_lead() {
    if (spec.lead != wanted_lead_) [[unlikely]]
      step_lead();
  }
  /// Takes up another layout, in which this seat has the same number.
  void move_seats(const std::vector<SeatPlace>& seats);
  void swap_past(Past& past);
  /// Only for Storage, which has it on disk.
  void take_membership(const wire::Membership& membership);

  void note(Milestone milestone, Epoch epoch, Cycle cycle, const Standbys& standbys = {});
  /// Until then this seat awaits votes, or has its first scan to make.
  void note_takeover(Instant until);
  void outline(Outline& lines, bool owns) const;

  /// Only `take_offer`, `follow`, `approach_lead` and `move_seats` change these two.
  Spec spec;
  Timing timing;
  /// Covers what two copies must agree on besides the edition: the first settings and wiring.
  const wire::Digest fingerprint;
  Editions editions;
  Levels levels;
  Members members;
  Services& services;
  Activity activity;
  /// The seat's. Null unless the controller has links, or no segments.
  Exchange* exchange = nullptr;
  /// The seat's. Null unless the map is direct.
  Devices* devices = nullptr;

  /// For wire::Notice::numbering.
  std::uint32_t numbering = 0;

  /// Provenance::self_stopping, as it was when each device was last in use.
  CouplerSet self_stopping = 0;

 private:
  [[nodiscard]] Edition wired(Edition edition) const;
  void follow_wiring();
  void put_in_force();
  void step_lead();
  void note_far_posts();
  [[nodiscard]] bool has_group() const { return spec.multicast && spec.io.segments.size() > 1; }
  void hail(Cycle cycle, std::uint64_t driven_posts);
  /// With the addresses that are to get its replies in the network of that segment.
  template <typename Message>
  [[nodiscard]] Message readdressed(Message message, wire::PostIndex post) const {
    const auto move = [&](Address& address) {
      address = services.config.networks.seen_from(spec.io.segments[post].address.ip, address);
    };
    if constexpr (std::is_same_v<Message, wire::Frame>) {
      move(message.primary);
      move(message.listener);
    } else if constexpr (std::is_same_v<Message, wire::Claim>) {
      move(message.candidate);
    }
    return message;
  }
  void take_addresses(const IoMap& io);

  std::uint64_t followed_ = 0;
  std::uint32_t former_period_us_ = 0;
  double wanted_lead_ = spec.lead;
  std::size_t wanted_standbys_ = 0;
  std::uint64_t in_other_racks_ = 0;
  std::array<Outbox::ChannelIndex, kMaxSeats> seat_channels_{};
  std::vector<Outbox::ChannelIndex> segment_channels_;
  /// The segments whose names have no address.
  std::uint64_t unresolved_posts_ = 0;
  /// The segments that are described in another network than some seat is.
  std::uint64_t far_posts_ = 0;
  std::vector<Wiring> wiring_;
  std::vector<CouplerIdentity> identities_;
  std::uint32_t outputs_end_ = 0;
  std::array<Outbox::ChannelIndex, wire::kMostGroups> group_channels_{};
  Audience audience_;
  wire::Membership membership_;
  Settings first_settings_;
  /// Those of the `followed_` edition, unless they are the first.
  std::shared_ptr<const Settings> settings_;
};

}  // namespace vplc::replica
