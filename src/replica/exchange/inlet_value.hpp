#pragma once

#include "replica/exchange/patcher.hpp"

namespace vplc::replica {

/// What a link last gave a variable, whatever has been put there since. It keeps this invariant:
///  - After every scan, that value is the variable XOR its st::Inlet::difference_at.
/// So any copy can take over, and only a variable that is overwritten costs more to replicate.
/// Each scan reads what it needs of the value from the image, which the checksum covers.
class InletValue {
 public:
  explicit InletValue(const st::Inlet& inlet);

  /// Call before anything else changes the variable. Unless this scan `follows` the last that it
  /// saw, it reads the value from the image.
  void recall(Image& image, bool follows);
  /// The link gives these bytes, from `offset` in the value on.
  void give(Image& image, std::uint32_t offset, ByteView bytes);
  /// Makes the variable equal to the value.
  void write(Image& image, Patcher& patcher);
  /// Call once the program and the forces are done.
  void note_difference(Image& image, Patcher& patcher);

  /// Writes the value that a scan has left in that image.
  void read(ByteView image, std::uint8_t* value) const {
    mix(image, end_.region, &image[difference_at_], value);
  }
  /// As the last scan left it.
  [[nodiscard]] st::InletState recalled_state() const { return state_; }

  /// It has been given every change of the sender's bundle.
  bool tracks_bundle = false;

 private:
  /// Makes `value_` hold this piece of the variable's value, unless it already does in this scan.
  void load(const Image& image, Region piece);
  /// XORs a piece of the variable with as many bytes of `other`.
  void mix(ByteView image, Region piece, const std::uint8_t* other, std::uint8_t* result) const;

  st::LinkEnd end_;
  std::uint32_t difference_at_;
  std::uint32_t state_at_;
  st::InletState state_ = st::InletState::unheard;
  Bytes value_;
  /// For each block of it, the number of the last scan that loaded it.
  std::vector<std::uint64_t> loaded_in_;
  std::uint64_t scans_ = 0;
  /// The pieces of the variable that the last scan left with another value.
  std::vector<Region> overwritten_;
};

}  // namespace vplc::replica
