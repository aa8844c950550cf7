// One host's place in one controller. It passes each message to the part that it concerns, and
// carries out the changes of role that those parts ask for.
#pragma once

#include <variant>

#include "replica/devices/devices.hpp"
#include "replica/exchange/exchange.hpp"
#include "replica/io/witness.hpp"
#include "replica/roles/candidate.hpp"
#include "replica/roles/follower.hpp"
#include "replica/roles/primary.hpp"
#include "replica/roles/resignation.hpp"
#include "replica/start/recall.hpp"
#include "replica/start/starter.hpp"

namespace vplc::replica {

class Seat {
 public:
  Seat(Spec spec, const OnDisk& on_disk, Services& services);

  /// False if the message is malformed, or of a kind that its sender has no right to send.
  bool receive(const wire::Parcel& parcel, bool from_field, Instant arrived);
  /// If `poll` would scan, how long that may take.
  [[nodiscard]] std::optional<Duration> scan_due(Instant drained) const;
  /// When that scan was to begin, had it waited for nothing.
  [[nodiscard]] Instant planned_start() const { return copy_->due; }
  /// It has a copy while all is well.
  [[nodiscard]] bool is_usual() const { return context_.spec.seats[context_.spec.seat].usual; }
  [[nodiscard]] Duration period() const { return context_.timing.period; }
  void poll(Instant drained);
  /// Must follow `poll` before anything else does. Sends the record, if that was a scan.
  void dispatch(Instant now);
  void submit(Request& request);
  /// Takes the memory that an offer of so large an image needs. False if there is too little.
  [[nodiscard]] bool make_room(std::size_t program_bytes);
  void on_saved(const Checkpoint& checkpoint);
  void on_start_saved(const StartRecord& record) { storage_.on_start_saved(record); }
  void set_coupler_key(const Key& key) { context_.spec.coupler_key = key; }
  void move_seats(const std::vector<SeatPlace>& seats);
  void swap_past(Past& past);
  void move_senders(const Senders& senders);
  /// A copy on a host that departs gives up to its primary, as if that had asked.
  void resign_if_departing();

  [[nodiscard]] Instant deadline() const;
  [[nodiscard]] SeatStatus status() const;
  /// The controller does not depend on this host.
  [[nodiscard]] bool vacated() const;
  void outline(Outline& lines) const;
  [[nodiscard]] const Key& coupler_key() const { return context_.spec.coupler_key; }
  [[nodiscard]] ByteSpan memory() { return copy_ ? copy_->image.program() : ByteSpan(); }

 private:
  template <typename Message>
  bool handle(ByteView body, bool from_field, Instant arrived);
  [[nodiscard]] bool is_other_seat(SeatIndex seat) const;
  [[nodiscard]] bool is_post(wire::PostIndex post, wire::CouplerMask present, bool in_field) const;
  [[nodiscard]] bool live() const;
  [[nodiscard]] bool is_primary() const { return std::holds_alternative<Primary>(role_); }
  /// That of a live copy, or else the newest.
  [[nodiscard]] std::uint64_t running_edition() const;
  void provide_exchange();
  template <typename Message>
  bool pass_to_exchange(ByteView body, Instant arrived);
  /// When to drop a copy that no primary speaks to.
  [[nodiscard]] Instant idle_until(const Follower& follower) const;

  /// When a follower that was part of a run must find out whether that run goes on.
  [[nodiscard]] Instant orphaned_at(const Follower& follower) const;
  /// Drops a copy of an earlier run than that of the epoch.
  void give_way_to(Epoch epoch);
  /// Records a later run too. Only for one that is known to be no rival.
  void hear_of(Epoch epoch, const wire::Pedigree& pedigree);
  /// True if the epoch is of another run than the latest that this seat knows of. The seat of a
  /// lower one is told so. That of a higher one is asked for its pedigree.
  bool turns_away(Epoch epoch);
  /// Takes up newer members than it knows, from a sender of that birth and pedigree.
  void hear_of_members(const wire::Membership& membership, const wire::Survey::Descent& sender);
  /// A run of that birth goes by `theirs`, which may be none. The members of an earlier birth, as
  /// on a disk from before a rebuild, must not make this seat take that run's for outsiders.
  void follow_later_birth(wire::Birth birth, const wire::Membership& theirs);
  /// Makes a change after which other seats may count.
  void recount(const auto& change);
  /// The controller may be lost. Only the seat with the newest state restarts it, so each must
  /// look.
  void consider_restart();
  [[nodiscard]] bool is_busy_for(SeatIndex asker) const;
  [[nodiscard]] bool agrees_to(const wire::Survey& survey) const;
  void report_to(const wire::Survey& survey);

  void on(const wire::Frame& frame, Instant arrived);
  void on(const wire::Claim& claim, Instant arrived);
  void on(const wire::Answer& answer, Instant arrived);
  void on(const wire::Vote& vote, Instant arrived);
  void on(const wire::Sync& sync, Instant arrived);
  void on(const wire::Ack& ack, Instant arrived);
  void on(const wire::Word& word, Instant arrived);
  void on(const wire::Dismiss& dismiss, Instant arrived);
  void on(const wire::Dismissed& dismissed, Instant arrived);
  void on(const wire::Survey& survey, Instant arrived);
  void on(const wire::Report& report, Instant arrived);
  void on(const wire::DeviceWord& word, Instant arrived);
  void on(const wire::Saved& saved, Instant /*arrived*/) { storage_.keep_receipt(saved); }
  void on(const wire::Kept& kept, Instant arrived);
  void on(const wire::Paths& paths, Instant arrived);

  void take(Turn turn);
  void launch(const Launch& launch);
  /// False if there is no memory for it. To the other seats, that is a host which is away.
  bool make_copy();
  void drop_copy();

  Context context_;
  Storage storage_;
  Witness witness_;
  Starter starter_;
  std::unique_ptr<Exchange> exchange_;
  std::unique_ptr<Devices> devices_;
  std::unique_ptr<Copy> copy_;
  std::variant<std::monostate, Follower, Candidate, Primary> role_;
  Resignation resignation_;
  /// Other seats may have stopped their surveys on this copy's word that the controller runs.
  bool in_run_ = false;
  /// When its starter last had a turn.
  Instant surveyed_at_ = Instant::min();
  /// When it last had no memory for a copy.
  Instant lacked_memory_at_ = Instant::min();
  /// The seats whose last report was of a live copy with another fingerprint.
  std::uint64_t built_otherwise_ = 0;
  /// See SeatStatus::started.
  Epoch started_{};
  Cycle restored_ = 0;
  std::uint32_t lost_scans_ = 0;
  bool unattended_ = false;
  Recall recall_;
};

}  // namespace vplc::replica
