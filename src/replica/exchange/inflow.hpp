#pragma once

#include "replica/exchange/feed_note.hpp"
#include "replica/exchange/inlet_value.hpp"
#include "replica/exchange/intake.hpp"

namespace vplc::replica {

/// The links that lead to a controller, as one of its seats has them. Only a primary asks for
/// values.
class Inflow {
 public:
  explicit Inflow(Context& context) : context_(context) { follow(context.editions.newest()); }

  void find_senders();
  bool on_values(const wire::Values& values, Epoch epoch, Instant arrived);
  void on_whereabouts(const wire::Whereabouts& answer);
  void poll(const Image& image, Epoch epoch, Instant now);
  [[nodiscard]] Instant deadline(Epoch epoch) const;

  /// Asks for the bundles of `next` that add a vital link, or replace one that is valid. True once
  /// they have come, so that a change to it halts no scan and leaves each link valid.
  bool prepare(const Image& image, const Edition& next, Instant now);

  /// Call once the image has the scan's edition. See InletValue::recall.
  void recall(Image& image, bool follows);
  /// Writes the newest values and their validity into the image, and tells `input` what it wrote.
  /// Halts the program while a link that it cannot do without is silent.
  void take(Image& image, ScanInput& input);
  /// Records how the scan has overwritten linked variables. No program can see that record, so a
  /// replay may apply it with the rest, before the program.
  void note_differences(Image& image, ScanInput& input);
  /// See Intake::is_starved.
  [[nodiscard]] bool is_starved() const {
    return std::ranges::any_of(intakes_, &Intake::is_starved);
  }
  [[nodiscard]] bool needs_full_packets() const {
    return std::ranges::any_of(intakes_, &Intake::is_large);
  }
  /// In the last scan, a bit for each feed that had a link which was not valid.
  [[nodiscard]] std::uint64_t silent_feeds() const { return silent_feeds_; }
  /// If links halted the last scan, its wire::Origin::halt.
  [[nodiscard]] std::uint64_t halt() const { return halt_; }
  /// The last scan's rehearsal did not end. Its values count as old, so the round begins again.
  void void_rehearsal() { halt_ = wire::Origin::kRehearsed; }
  /// Enough for rehearsals to go twice round its ring.
  [[nodiscard]] Duration time_for_rehearsals() const;

 private:
  void follow(const Edition& edition);
  /// It starts from the values that one of the `others` has of that sender.
  [[nodiscard]] Intake intake_for(const st::Feed& feed, const std::vector<Intake>& others) const;
  /// A copy that takes over has the values that the last primary was sent, though no bundle.
  void guess_bundles(const Image& image);
  void halt_at(std::uint64_t halt) { halt_ = halt_ == 0 ? halt : std::min(halt_, halt); }
  /// Moves the note on to this scan. True if the intake's bundle is that of the note.
  static bool advance(FeedNote& note, const Intake& intake, const ScanInput& input,
                      Duration period);
  void take_feed(Image& image, const ScanInput& input, std::size_t index,
                 std::span<InletValue> values);

  Context& context_;
  std::uint64_t edition_ = 0;
  Epoch polled_in_{};
  /// Keeps the feeds alive when the seat gives the edition up.
  std::shared_ptr<const st::Program> program_;
  std::span<const st::Feed> feeds_;
  /// One for each feed.
  std::vector<Intake> intakes_;
  /// For the edition that `prepare` was last given.
  std::vector<Intake> coming_;
  std::uint64_t coming_edition_ = 0;
  /// As the last scan left them. A client's write, such as a fault's resume, may clear the image's.
  std::vector<FeedNote> notes_;
  /// One for each inlet, feed after feed.
  std::vector<InletValue> values_;
  Patcher patcher_;
  std::uint64_t silent_feeds_ = 0;
  std::uint64_t halt_ = 0;
};

}  // namespace vplc::replica
