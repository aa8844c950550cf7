#pragma once

#include "lab/verify/case.hpp"
#include "lab/verify/recycling_map.hpp"
#include "lab/verify/sent_inputs.hpp"

namespace vplc::verify {

/// Whether its stock devices are simulated, and keep a record on the hosts' clock.
bool has_devices_word(const Case& which);

/// Checks each input image that a host reports against what the couplers really sent.
class InputCheck {
 public:
  explicit InputCheck(Case& which);

  void sent(const record::Sampled& sample, std::uint64_t field_life);
  void sent(const record::DeviceSent& sample, std::uint64_t field_life);
  void run_began();
  /// For when the history cannot be followed, and so uses up no sample.
  void forget_old_samples();
  /// Judges the next scan of the history. `area` is the %I area that the scan before it left, and
  /// becomes the one that this scan used.
  void take(const record::Scanned& scan, ByteSpan area);
  /// These couplers are removed, so their inputs and status bytes become 0.
  void unwire(CouplerSet couplers, ByteSpan area) const;
  /// st::InputDifferences::note for the couplers in use.
  void note_differences(ByteSpan image) const;

  /// For each segment or stock device, when it took the newest sample that the history has used.
  [[nodiscard]] std::span<const Instant> used() const { return used_; }
  /// The life of the field process behind the first segment's.
  [[nodiscard]] std::uint64_t field_life() const { return field_life_; }

 private:
  struct Sample {
    std::uint64_t field_life = 0;
    wire::CouplerMask present = 0;
    Bytes entries;
  };

  /// A program must not go on running without a vital coupler.
  void judge_silence(const record::Scanned& scan);
  /// False if the segment sent no such sample.
  bool put_refreshed(const record::Scanned& scan, std::size_t segment, ByteSpan area);
  /// Judges each simulated device's part of the reported image. Status bytes are the host's own.
  void judge_devices(const record::Scanned& scan, ByteSpan area);

  Case& case_;
  /// By segment.
  std::vector<RecyclingMap<Instant, Sample>> samples_;
  /// By device, if they are simulated.
  std::vector<SentInputs> of_devices_;
  std::vector<Instant> used_;
  std::uint64_t field_life_ = 0;
  Bytes reported_;
  /// By coupler, the scans since one took its inputs.
  std::array<std::int64_t, kMaxCouplersPerController> unrefreshed_{};
  /// The couplers that have given inputs since they were added, and those that were ever not in
  /// use.
  CouplerSet heard_ = 0;
  CouplerSet gone_ = 0;
};

}  // namespace vplc::verify
