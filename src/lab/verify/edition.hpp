#pragma once

#include "plant/plant.hpp"

namespace vplc::verify {

/// One of the programs that a controller may run, as the checks see it.
struct Edition {
  Edition(plant::Loaded program_and_values, const std::vector<std::string>& watched_tags);

  [[nodiscard]] const st::Program& program() const { return *loaded.program; }
  /// In any letter case. Null if there is none.
  [[nodiscard]] const st::Tag* tag_named(const std::string& name) const;
  /// The first variable that covers this byte of the image, or null.
  [[nodiscard]] const st::Tag* tag_at(std::uint32_t offset) const;
  /// The same for two images whose retained values are. Variables that are retained only in part
  /// are left out.
  [[nodiscard]] std::uint64_t retained_digest(ByteView image) const;

  plant::Loaded loaded;
  /// That of the replica::Edition.
  std::uint64_t id = 0;
  std::vector<st::Tag> tags;
  /// The program's retained `Produced : DINT`, if it has one.
  std::optional<Region> produced;
  /// The place of each watched tag. Its size is 0 if the program lacks it.
  std::vector<Region> watched;

 private:
  std::vector<Region> retained_bytes_;
  /// The offset of each byte with a retained bit, and that bit.
  std::vector<std::pair<std::uint32_t, std::uint32_t>> retained_bits_;
};

/// Those that the controller has with that edition. Null if they have never been other than its
/// own.
const Settings* settings_of(const plant::Controller& controller, const Edition& edition);

/// The image of `to` that an online change makes of `image`.
Bytes carry_across(const Edition& from, ByteView image, const Edition& to);

}  // namespace vplc::verify
