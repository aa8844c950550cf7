#pragma once

#include "replica/context.hpp"
#include "replica/state/image.hpp"

namespace vplc::replica {

/// Sends the frames of the scan that the image holds, and sends them again until they are answered.
class Releaser {
 public:
  struct Terms {
    Epoch epoch{};
    SeatIndex heir = wire::kNoSeat;
    bool degraded = false;
    Address listener;
    /// The roster's members that may be given outputs.
    CouplerSet voters = kAllCouplers;
    /// Posts that have the scan already. They are asked only if no newer one follows soon.
    std::uint64_t served = 0;
    /// As in schedule::Timetable.
    Instant last_frames = Instant::min();
  };

  Releaser(Context& context, Image& image) : context_(context), image_(image) {}

  /// The image holds a new scan, or the copy has a new role. Nothing is sent until told.
  void begin(ScanId scan);
  void release(const Terms& terms, Instant now);
  /// Sends them once, at `at`. The answers go to the primary, so any repeat is up to it.
  void pass_on(const Terms& terms, Instant at, Instant now);
  /// Sends at once what it is holding.
  void hurry(Instant now) { pass_on(terms_, now, now); }
  /// The other copy sends the frames. They are sent from here if no answer has come by `by`,
  /// less `sooner`. Further repeats count from `by`, as the field may only have become slower.
  void watch(const Terms& terms, Instant by, SeatIndex sender = wire::kNoSeat,
             Duration sooner = {});
  void on_answer(const wire::Answer& answer);
  void poll(Instant now);
  /// The next scan is about to replace a late one, and its own frames may be too late to make up
  /// for a loss. So a first repeat goes now, if half of the wait for it has passed.
  void give_last_chance(Instant now);
  /// To every post that has not applied the scan, however silent it has been.
  void repeat_now();

  [[nodiscard]] Instant deadline() const { return std::min(repeat_at(), pass_on_at_); }
  [[nodiscard]] bool holding() const { return pass_on_at_ != kNever; }
  [[nodiscard]] bool will_repeat() const { return retry_at_ != kNever; }
  [[nodiscard]] std::uint32_t retries() const { return retries_; }
  /// Posts that have answered a frame of this scan, and the couplers in those answers.
  [[nodiscard]] std::uint64_t heard() const { return heard_; }
  [[nodiscard]] std::uint32_t couplers_heard() const { return couplers_heard_; }
  [[nodiscard]] std::uint64_t applied() const { return applied_; }
  /// Every post that answers, and has outputs in this scan, has applied it.
  [[nodiscard]] bool settled() const { return watching_ && (pending() & owed_) == 0; }
  /// Each of those has at least answered. One whose couplers are not the roster's never applies it.
  [[nodiscard]] bool answered() const { return watching_ && (pending() & owed_ & ~heard_) == 0; }
  /// Every post that answers has applied it, whoever sent the frames.
  [[nodiscard]] bool delivered() const { return applied_ != 0 && pending() == 0; }
  /// Posts that answered lately, but not for this scan.
  [[nodiscard]] std::uint64_t newly_silent() const { return posts() & ~heard_ & lively(); }

 private:
  void follow_edition();
  void note_needless_repeat(wire::PostIndex post);
  [[nodiscard]] bool has_voter(const wire::Answer& answer) const;
  [[nodiscard]] std::uint64_t posts() const;
  [[nodiscard]] std::uint64_t lively() const { return heard_ | heard_last_ | heard_earlier_; }
  [[nodiscard]] std::uint64_t pending() const { return posts() & ~applied_ & lively(); }
  /// Nothing suggests that the member has sent the frames at all.
  [[nodiscard]] bool sender_is_silent() const;
  [[nodiscard]] Instant repeat_at() const { return will_repeat() ? retry_at_ - sooner_ : kNever; }
  void halt_removed();
  /// With `halting`, the frame is for those couplers only, and sends them safe.
  void send(wire::PostIndex post, bool repeat, CouplerSet halting = 0);
  /// Sends in as few datagrams as multicast allows.
  void send_together(std::uint64_t posts);
  /// Segments that shared a frame, and of which none has answered, are all late or have all missed
  /// it. So only two get the first repeat, and the rest once one of those says that it was needed.
  std::uint64_t hold_back(std::uint64_t posts);
  void repeat_held_back(bool are_needed);
  /// What all frames of the scan have in common.
  [[nodiscard]] wire::Frame common_frame() const;
  /// Fills in the rest, with the outputs of those `couplers` in `room`.
  void address_to(wire::PostIndex post, CouplerSet couplers, wire::Frame& frame,
                  ByteSpan room) const;

  Context& context_;
  Image& image_;
  ScanId scan_;
  /// Its edition, the couplers that this drives, their posts, and by post their places.
  std::uint64_t edition_ = 0;
  CouplerSet couplers_ = 0;
  std::uint64_t segments_ = 0;
  std::array<wire::CouplerMask, wire::kFirstWitness> places_{};
  /// Voters that the edition before drove, and that have yet to be sent safe.
  CouplerSet removed_ = 0;
  Terms terms_;
  /// The terms are for this scan, and its answers come here.
  bool watching_ = false;
  /// The member that was to send the frames, if any.
  SeatIndex sender_ = wire::kNoSeat;
  /// Posts that they give outputs to.
  std::uint64_t owed_ = 0;
  std::uint64_t applied_ = 0;
  std::uint64_t heard_ = 0;
  std::uint64_t heard_last_ = 0;
  std::uint64_t heard_earlier_ = 0;
  std::uint64_t held_back_ = 0;
  /// A post has answered this cycle only after a repeat that it did not need. If it is late, a
  /// second answer follows. If its first answer was lost, none does.
  struct Doubt {
    Cycle cycle = 0;
    wire::PostIndex post = 0;
    bool is_noted = false;
  };
  std::optional<Doubt> doubt_;
  /// Posts that got this scan, and the one before, only by a repeat.
  std::uint64_t needy_ = 0;
  std::uint64_t needy_last_ = 0;
  std::uint32_t couplers_heard_ = 0;
  std::uint32_t retries_ = 0;
  /// A stall of this lane has delayed a repeat of this scan. A second one does not.
  bool was_put_off_ = false;
  Instant retry_at_ = kNever;
  Duration sooner_{};
  Instant pass_on_at_ = kNever;
};

}  // namespace vplc::replica
