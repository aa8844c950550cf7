#pragma once

#include "verify/case.hpp"
#include "verify/recycling_map.hpp"

namespace vplc::verify {

/// Checks each input image that a host reports against what the couplers really sent.
class InputCheck {
 public:
  explicit InputCheck(Case& which);

  void sent(const record::Sampled& sample, std::uint64_t field_life);
  /// A run starts with this %I area.
  void restart(ByteView inputs);
  /// Judges the next scan of the history, and returns its whole %I area.
  ByteView take(const record::Scanned& scan);

  /// For each segment, when it took the newest sample that the history has used.
  [[nodiscard]] std::span<const Instant> used() const { return used_; }
  /// The life of the field process behind the first segment's.
  [[nodiscard]] std::uint64_t field_life() const { return field_life_; }

 private:
  struct Sample {
    std::uint64_t field_life = 0;
    wire::CouplerMask present = 0;
    Bytes entries;
  };

  void expect_refreshed(const record::Scanned& scan, std::size_t segment);
  void expect_silent(const record::Scanned& scan, std::size_t coupler);
  void expect(std::uint32_t offset, ByteView bytes);

  Case& case_;
  /// By segment.
  std::vector<RecyclingMap<Instant, Sample>> samples_;
  std::vector<Instant> used_;
  std::uint64_t field_life_ = 0;
  /// The %I area as the couplers' record implies it, and as the host reported it.
  Bytes expected_;
  Bytes reported_;
};

}  // namespace vplc::verify
