#pragma once

#include "replica/context.hpp"
#include "replica/start/tenure.hpp"
#include "replica/state/image.hpp"

namespace vplc::replica {

/// The newest answer from each post: inputs for the next scan, and which voters are alive.
class Samples {
 public:
  /// The seats of a primary's first and second standby, or kNoSeat.
  using StandbySeats = std::array<SeatIndex, 2>;

  Samples(Context& context, Tenure& tenure) : context_(context), tenure_(tenure) {}

  /// Makes room for every coupler of the seat.
  void reserve();

  /// Keeps the answer if it is well-formed, and the newest. The rest is the copy's own. True if
  /// it brings a life that the roster lacks.
  bool on_answer(const wire::Answer& heard, const Image& image, Cycle cycle, Instant arrived);

  /// A seat that is not willing is on a host that may soon be switched off.
  void on_report(const wire::Report& report) { witnesses_[report.seat].leaving = !report.willing; }

  /// Forgets who has been silent, as a copy that was not asking must.
  void forgive();

  /// Counts another scan in which the posts could have answered, and looks for a witness while
  /// none of those `couplers` does. `steady` is the roster, if that stays, has only witnesses, and
  /// they needed no repeat.
  void count_scan(CouplerSet couplers, Cycle cycle, std::uint32_t missed, Instant now,
                  const Roster* steady);

  /// Asks the witnesses to answer for this cycle, unless they have just been asked. While all is
  /// calm, it leaves out its own seat and those that `answer_frames`.
  void probe_witnesses(Cycle cycle, Instant now, std::uint64_t answer_frames = 0);

  /// The segments that have said that they applied this cycle.
  [[nodiscard]] std::uint64_t posts_at(Cycle cycle) const;

  /// The segments that answered the last scan or the one before, but not since `time`.
  [[nodiscard]] std::uint64_t posts_older_than(Instant time) const;

  /// The couplers that have answered for this cycle.
  [[nodiscard]] CouplerSet heard_at(Cycle cycle) const;
  /// Those whose inputs `take` would refresh.
  [[nodiscard]] CouplerSet with_news(const Ledger& ledger, Cycle cycle, Instant now) const;

  /// The voters that have answered for this cycle with the life that the roster has for them.
  [[nodiscard]] CouplerSet voters_heard_at(Cycle cycle, const Roster& roster) const;
  /// Some coupler has answered for this cycle with the life that the roster has for it.
  [[nodiscard]] bool member_heard_at(Cycle cycle, const Roster& roster) const;
  /// One of its witnesses has answered with another life, and so could not vote.
  [[nodiscard]] bool has_restarted_witness(Cycle cycle, const Roster& roster) const;
  /// So many of its couplers have that the others could elect nobody.
  [[nodiscard]] bool has_restarted_couplers(Cycle cycle, const Roster& roster) const;

  /// The ledger's roster with the silent dropped and the trusted admitted, for the scan after
  /// `cycle`. It is to have only those `couplers`. `copies` has the seats of learners too.
  [[nodiscard]] Roster propose(const Image& image, CouplerSet couplers, Cycle cycle,
                               const StandbySeats& standbys, std::uint64_t copies) const;

  /// The couplers that said that their outputs were safe, for this cycle or the one before.
  [[nodiscard]] CouplerSet safe_at(Cycle cycle) const;

  /// Those that said for this cycle that they are not locked, or else that they are driven.
  [[nodiscard]] CouplerSet released_at(Cycle cycle) const;

  struct Taken {
    CouplerSet refreshed = 0;
    CouplerSet valid = 0;
    /// Those that say kStatusLostEdges, which they repeat until the program has seen it.
    CouplerSet lossy = 0;
  };
  /// Writes the unused samples of the edition's admitted couplers into %I, with their status bytes.
  /// Halts the program while a coupler that it cannot do without is silent. Inputs age by the
  /// periods that were `missed` too.
  Taken take(Image& image, Cycle cycle, std::uint32_t missed, Instant now) const;
  /// Whether `take` would end the validity of some coupler's inputs.
  [[nodiscard]] bool would_lapse(const Image& image, Cycle cycle, std::uint32_t missed,
                                 Instant now) const;
  /// Ledger::valid_for counts periods. So when the settings change, it is worked out again from how
  /// old each coupler's inputs were.
  using Ages = std::array<Duration, kMaxCouplersPerController>;
  [[nodiscard]] Ages ages(const Image& image) const;
  void recount(Image& image, const Ages& ages) const;
  /// These two are st::InputDifferences' `put_back`, and its `note` for the edition's couplers.
  void put_back(Image& image) const;
  void note_differences(Image& image) const;
  /// The couplers of both editions of which `next` reads inputs that an image of `running` lacks.
  [[nodiscard]] CouplerSet read_further(const Edition& running, const Edition& next) const;
  /// Makes the inputs and status bytes of these couplers 0, as those of no coupler are.
  void unwire(Image& image, CouplerSet couplers) const;

  void outline(Outline& lines) const;

 private:
  struct Sample {
    Life clock = 0;
    Instant sampled;
    Instant arrived = Instant::min();
    Cycle asked = 0;
    Cycle applied = 0;
    /// An answer with another clock has come since, and was passed over.
    bool is_contested = false;
    std::uint32_t silent_scans = 0;
    /// The same in periods, and an answer that was too old by the next scan does not count.
    std::uint32_t unfed_periods = 0;
    /// By their numbers in the controller. `lives` has theirs, in that order.
    CouplerSet present = 0;
    std::array<Life, kMaxCouplersPerSegment> lives{};
    Bytes entries;
  };
  struct Witness {
    Life life = 0;
    std::uint16_t unanswered = 0;
    bool leaving = false;
    Cycle asked = 0;
  };

  /// The couplers that answered with the life that the roster has for them.
  [[nodiscard]] CouplerSet members_at(wire::PostIndex post, const Roster& roster) const;
  /// Those with such a status, in answers to that cycle or a later one.
  [[nodiscard]] CouplerSet saying(bool (*is_wanted)(std::uint8_t), Cycle since) const;
  [[nodiscard]] bool is_recent(const Sample& sample, Cycle cycle, Instant now) const;
  /// Adds the couplers that say kStatusLostEdges to `losses`.
  [[nodiscard]] CouplerSet take_sample(Image& image, const Edition& edition, wire::PostIndex post,
                                       CouplerSet& losses) const;
  [[nodiscard]] bool has_left(const Roster& roster, std::size_t coupler,
                              std::uint32_t missed) const;
  [[nodiscard]] bool has_news(const Ledger& ledger, wire::PostIndex post, Cycle cycle,
                              Instant now) const;
  [[nodiscard]] std::int64_t periods_per_step(std::size_t coupler) const;
  /// Its Ledger::valid_for after another scan with no sample.
  [[nodiscard]] std::uint16_t aged(const Image& image, std::size_t coupler,
                                   std::uint32_t missed) const;
  void age(Image& image, std::size_t coupler, std::uint32_t missed) const;
  void keep_a_majority(Roster& roster, CouplerSet heard, Cycle cycle,
                       const StandbySeats& standbys) const;
  [[nodiscard]] std::uint64_t witness_seats() const;
  [[nodiscard]] std::uint64_t answering_witnesses(Cycle cycle) const;
  /// One that has answered for this cycle, or kNoSeat.
  [[nodiscard]] SeatIndex witness_at_hand(Cycle cycle, const StandbySeats& standbys) const;
  [[nodiscard]] SeatIndex best_witness(const StandbySeats& standbys) const;

  Context& context_;
  Tenure& tenure_;
  std::vector<Sample> segments_;
  /// For each coupler, for how many steps a sample stays valid.
  std::vector<std::uint16_t> validity_;
  /// The couplers that are CouplerMap::is_vital.
  CouplerSet vital_ = 0;
  CouplerSet needed_to_start_ = 0;
  std::array<Witness, kMaxSeats> witnesses_{};
  Instant next_witness_probe_ = Instant::min();
  /// Rounds of probes since a witness last missed anything, or the roster changed.
  std::uint32_t calm_rounds_ = 0;
  /// Rounds of probes that late couplers have caused lately.
  std::uint32_t late_probes_ = 0;
};

}  // namespace vplc::replica
