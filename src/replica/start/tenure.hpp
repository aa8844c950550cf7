// A primary's proof that no resume has replaced its run. A resume needs a majority of the seats to
// record it. So none had begun when the primary asked, if the seats that then knew of none leave no
// majority over, and they are current. It keeps these invariants:
//  - A coupler's life is trusted only if it was seen before such a proof, or in one answer with a
//    member. It therefore remembers every later run that has spoken to it.
//  - A scan is vouched for only by such a proof, or by a trusted life. A write is so only by the
//    proof, since an operator may have been wrong to declare couplers off.
//  - A resume beside a silent seat fences every segment, and then has the seats agree once more. So
//    a seat has forgotten no resume if a trusted life obeys this run after that seat came up.
#pragma once

#include "replica/start/census.hpp"
#include "replica/start/storage.hpp"

namespace vplc::replica {

class Tenure {
 public:
  Tenure(Context& context, Storage& storage) : context_(context), storage_(storage) {}

  /// A coupler has answered with a life that is not in the roster.
  void meet_stranger() { met_at_ = context_.now(); }
  /// Seeks the proof for every life that has been met.
  void vet_strangers(const Ledger& ledger) { prove(met_at_, ledger); }
  /// Whether a life that has been met may join the roster. If not, it seeks the proof.
  bool trusts(std::size_t coupler, Life life, const Ledger& ledger);
  /// The roster is about to lose this member, which may come back without a proof.
  void remember(std::size_t coupler, Life life) { former_[coupler] = life; }
  [[nodiscard]] bool remembers(std::size_t coupler, Life life) const {
    return life != 0 && former_[coupler] == life;
  }
  /// Whether the seats vouch for this scan, which `copies` of them hold. Those are this seat and
  /// some of `members`. If not, it asks them.
  bool vouches_for(ScanId scan, std::size_t copies, std::uint64_t members, const Ledger& ledger);
  /// The seats have vouched for the writes up to this cycle. If there are later ones, it asks them.
  Cycle vouched_writes(ScanId scan, std::size_t copies, std::uint64_t members,
                       const Ledger& ledger);

  /// Whether a trusted life has answered for a scan that began after this question first came.
  /// `held` is the latest scan.
  bool was_obeyed_since(const wire::Survey& question, Cycle held);
  [[nodiscard]] bool awaits_obedience() const { return obeyed_ <= last_asked_in_; }
  /// A trusted life has answered for that cycle.
  void note_obeyed(Cycle cycle);

  /// Whether another seat would say that the run from `start` may have scanned, or there are too
  /// few hosts to wait for that. If not, it tells them. See spec/unrun.
  bool has_warned(Epoch start, const Ledger& ledger);

  /// Only for a report that knows of no later run.
  void on_report(const wire::Report& report);
  void poll(Instant drained);
  [[nodiscard]] Instant deadline() const { return ask_again_at_; }

 private:
  struct Writes {
    ScanId scan;
    std::uint64_t count = 0;
    Instant seen_at;
  };

  struct Question {
    std::uint32_t ticket = 0;
    Cycle asked_in = 0;
  };

  /// Whether the copies that hold the scan are proof enough.
  bool copies_vouch(ScanId scan, std::size_t copies, std::uint64_t members);
  [[nodiscard]] bool leaves_no_majority(std::uint64_t seats) const;
  /// Those of `seats` that are known to have forgotten no resume.
  [[nodiscard]] std::uint64_t current_among(std::uint64_t seats) const;
  /// Whether there is a proof from that time on. If not, it seeks one.
  bool prove(Instant since, const Ledger& ledger);
  void begin_round();
  void ask(Instant now);

  Context& context_;
  Storage& storage_;
  std::array<Life, kMaxCouplersPerController> former_{};
  Instant met_at_ = Instant::min();
  /// The scan that clients last waited for, and since when.
  ScanId scan_;
  Instant scan_at_;
  std::array<Question, kMaxSeats> questions_{};
  Cycle last_asked_in_ = 0;
  Cycle obeyed_ = 0;
  Writes vouched_;
  Writes awaited_;
  Instant proven_at_ = Instant::min();
  Instant wanted_at_ = Instant::min();
  Instant asked_at_;
  Instant ask_again_at_ = kNever;
  std::uint64_t edition_ = 0;
  std::uint32_t ticket_ = 0;
  std::uint64_t answered_ = 0;
  /// The seats whose last report said that they are current.
  std::uint64_t current_ = 0;
  Epoch current_in_{};
  /// The latest start that another seat has reported while it was not idle.
  Epoch warned_of_{};
};

}  // namespace vplc::replica
