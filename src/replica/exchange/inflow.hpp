#pragma once

#include "replica/exchange/feed_note.hpp"
#include "replica/exchange/intake.hpp"
#include "replica/state/image.hpp"

namespace vplc::replica {

/// The links that lead to a controller, as one of its seats has them. Only an owner asks for
/// values.
class Inflow {
 public:
  explicit Inflow(Context& context) : context_(context) { follow(context.editions.newest()); }

  void find_senders();
  bool on_values(const wire::Values& values, Epoch epoch, Instant arrived);
  void poll(Epoch epoch, Instant now);
  [[nodiscard]] Instant deadline(Epoch epoch) const;

  /// If `captured`, the image knows what the last scan that was taken changed.
  void note_overwritten(const Image& image, bool captured);
  /// Writes the newest values and their validity into the image, and tells `input` what it wrote.
  /// Halts the program while a link that it cannot do without is silent.
  void take(Image& image, ScanInput& input);
  /// In the last scan, a bit for each feed that had a link which was not valid.
  [[nodiscard]] std::uint64_t silent_feeds() const { return silent_feeds_; }
  /// If links halted the last scan, its wire::Origin::halt.
  [[nodiscard]] std::uint64_t halt() const { return halt_; }

 private:
  void follow(const Edition& edition);
  /// Moves the note on to this scan. True if the intake's bundle is that of the note.
  static bool advance(FeedNote& note, const Intake& intake, const ScanInput& input,
                      Duration period);
  void take_feed(Image& image, const ScanInput& input, std::size_t index);
  void copy_value(Image& image, const st::Inlet& inlet, Intake& intake, Region part);
  void keep(Image& image, const st::Inlet& inlet);
  /// False if the variable had that value already.
  bool put(Image& image, st::LinkEnd end, ByteView value);

  Context& context_;
  std::uint64_t edition_ = 0;
  /// Keeps the feeds alive when the seat gives the edition up.
  std::shared_ptr<const st::Program> program_;
  std::span<const st::Feed> feeds_;
  /// One for each feed.
  std::vector<Intake> intakes_;
  /// The intakes know of everything that has changed the variables since they were last written.
  bool doubts_are_whole_ = false;
  Bytes patch_room_;
  wire::Writer patches_{{}};
  std::uint64_t silent_feeds_ = 0;
  std::uint64_t halt_ = 0;
};

}  // namespace vplc::replica
