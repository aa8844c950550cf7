#pragma once

#include "plant/plant.hpp"

namespace vplc::verify {

/// What the checker needs to know of one controller. It is worked out once, and may serve any
/// number of checkers.
struct Subject {
  /// Both must outlive the subject.
  const plant::Plant* plant = nullptr;
  const plant::Controller* controller = nullptr;
  /// Of the controller, in the plant.
  std::uint32_t index = 0;
  plant::Loaded loaded;
  std::vector<st::Tag> retained;
  /// The program's `Produced : DINT`, if it has one.
  std::optional<Region> produced;
  /// Whether `Produced` must follow the model's tally.
  bool counts_units = false;
  /// The parts of the image whose past values are kept, to check clients' reads.
  std::vector<Region> watched;
};

/// `programs` follows `plant.controllers`. A program need not have the watched tags.
std::vector<Subject> subjects_of(const plant::Plant& plant, std::span<const plant::Loaded> programs,
                                 const std::vector<std::string>& watched_tags = {"Produced",
                                                                                 "BatchTarget"});

/// Compiles the programs too.
std::vector<Subject> subjects_of(const plant::Plant& plant);

}  // namespace vplc::verify
