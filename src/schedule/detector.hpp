// When a takeover fires. A copy waits for a record or an acknowledgement, and claims when all of
// these times have come:
//
//  1. The partner is late: `Timing::suspicion` has passed since it was expected.
//  2. Its lane has been silent for as long, or a grace has passed too. A lane that is heard is only
//     behind, but that says nothing of when it will be done. So the grace depends on this lane
//     alone: it is short while a takeover would be quick, and longer with a lag or after a stall
//     here.
//  3. This lane has had an echo from the field, and twice that round trip has passed again. If its
//     own link or the whole network is slow, the partner is not to blame, and a claim
//     would fence outputs that are on their way. With no echo it waits for `Timing::blind`.
//     If one host is the only voter, only a word from that counts, and it waits `Timing::voteless`.
//  4. This lane has heard some other host, in another rack if it has seats there, or the outputs
//  can
//     wait no longer. So a host or a rack that is cut from the others loses to its partners, which
//     can find new standbys. A primary that is sure of the cut leaves them `Timing::blind` more, in
//     case they are slow.
//  5. If this lane has stalled, `after_stall`. Hosts that stall together then find each other
//     again. If the partner's has too, and says that it is back, `Timing::backlog`.
//  6. The lane's lag has passed, if that is more than the suspicion. Callers put it in their terms.
//  7. If both its partners are silent, and neither is in its rack, they have had time to go on
//     without it: a standby waits until the next outputs are overdue, and a primary until they can
//     wait no longer. So a rack that is losing its links one by one loses to the other two.
//
// Nothing here bears on safety, and nothing here sends or reads a clock.
#pragma once

#include "base/address.hpp"
#include "schedule/timing.hpp"

namespace vplc::schedule {

/// What a lane knows of its own paths. All its controllers share it, so one test serves them all.
struct Paths {
  /// When it last heard any other host, and any in another rack.
  Instant host_heard = Instant::min();
  Instant other_rack_heard = Instant::min();
  /// When the newest answered test of the field was sent, and how long its answer took to arrive.
  Instant echo_sent = Instant::min();
  Duration echo_took{};
  Instant tested_at = Instant::min();
  /// The lane that it last knocked at, and when.
  Address knocked;
  Instant knocked_at = Instant::min();
};

/// One copy's wait for its partner.
class Detector {
 public:
  struct Terms {
    /// The times of rules 1, 2 and 4. The later two have no effect if they are not later.
    Instant late_at = kNever;
    Instant grace_ends = Instant::min();
    Instant utmost = Instant::min();
    /// Another copy is to claim first. So the partner's last word counts for this much longer too.
    Duration turn{};
  };
  struct Sight {
    Instant now;
    Instant partner_heard = Instant::min();
    /// There are hosts besides the partner that it could hear, or it is to lose a cut from that
    /// one.
    bool has_neighbours = false;
    /// It would hear some host even if its partners had all died, and one of them can take over.
    bool can_leave_it = false;
    /// The time of rule 5.
    Instant after_stall = Instant::min();
    /// How long ago `now` was. The word that it waits for may have come since.
    Duration unread_for{};
    /// Some of its neighbours are in another rack.
    bool has_other_racks = false;
    /// When the host that alone can vote was last heard. kNever if there is no such host.
    Instant voter_heard = kNever;
    /// The time of rule 7, if that applies.
    Instant partners_go_on_by = Instant::min();
  };
  struct Orders {
    bool test_field = false;
    bool test_hosts = false;
    /// Its first test of the field has had no answer.
    bool is_retest = false;
    bool claim = false;
    /// The partner has fallen silent. One that is only busy has time to say so.
    bool knock = false;
  };

  /// Begins a wait, in place of any other.
  void expect(const Timing& timing, const Terms& terms) {
    terms_ = terms;
    look_at_ = terms.late_at - timing.doubt;
    evidence_from_ = terms.late_at - timing.suspicion;
    excuses_end_ = kNever;
    knocks_ = 0;
    reread_ = looked_ = tested_ = false;
  }
  void rest() { terms_.late_at = look_at_ = kNever; }
  /// What the partner has to answer was slow to leave.
  void put_off(const Timing& timing, Instant late_at) {
    if (late_at > terms_.late_at) expect(timing, {late_at, terms_.grace_ends, terms_.utmost});
  }
  /// A knock has just left. The first has time to be answered, however late it is.
  void await_answer(const Timing& timing, Instant now) {
    if (knocks_ == 1) terms_.late_at = std::max(terms_.late_at, now + timing.knock_retry);
  }
  /// The partner cannot hear this copy, so its being heard means nothing.
  void refuse_grace() { terms_.grace_ends = Instant::min(); }
  /// The partner is known to be alive, so a lane that hears no host leaves it until then to claim.
  void defer_if_cut_off(Instant until) { terms_.utmost = std::max(terms_.utmost, until); }

  /// Call at `deadline`, after reading what has arrived.
  Orders look(const Timing& timing, const Sight& sight, Paths& paths);
  /// A voter has answered its test. Only the post that it tried first can be answering the first.
  void on_echo(Instant now, bool from_first_post, Paths& paths);

  [[nodiscard]] bool waiting() const { return terms_.late_at != kNever; }
  [[nodiscard]] bool hears_no_host(const Paths& paths) const {
    return waiting() && paths.host_heard < evidence_from_;
  }
  [[nodiscard]] bool testing() const { return test_sent_ != kNever; }
  [[nodiscard]] Instant late_at() const { return terms_.late_at; }
  [[nodiscard]] Instant deadline() const { return look_at_; }

 private:
  /// By rules 1 and 2.
  [[nodiscard]] Instant blamed_at(const Timing& timing, const Sight& sight) const;
  Orders weigh(const Timing& timing, const Sight& sight, Paths& paths);

  Terms terms_;
  Instant look_at_ = kNever;
  /// What the lane learnt of its paths before then says nothing about this wait.
  Instant evidence_from_;
  /// From then on, further stalls of its own do not prolong this wait.
  Instant excuses_end_ = kNever;
  /// Since the partner fell silent.
  int knocks_ = 0;
  Instant knock_again_at_;
  /// It has put its claim off once, to read what had arrived.
  bool reread_ = false;
  bool looked_ = false;
  /// A test outlives its wait, since a late echo says the most.
  bool tested_ = false;
  /// When its first test that is still unanswered was sent, its second and its last.
  Instant test_sent_ = kNever;
  Instant retest_sent_ = kNever;
  Instant tested_at_ = Instant::min();
};

}  // namespace vplc::schedule
