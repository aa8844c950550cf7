#pragma once

#include "lab/verify/edition.hpp"
#include "lab/verify/lineage.hpp"

namespace vplc::verify {

struct LinkBoard;

/// Ends a sentence about a program that a recording names by an id that no source gives.
inline constexpr std::string_view kUnknownProgram =
    "a program that neither the description nor a revision has. If an earlier release made the "
    "recording, this one may give that program another meaning, so use that release";

/// What the checker needs to know of one controller. It is worked out once, and may serve any
/// number of checkers.
struct Subject {
  /// Makes known a program that the controller may run. Call it before any checker is made. One
  /// that drives couplers which the plant lacks stays unknown.
  void add_edition(const plant::Loaded& loaded);
  /// Null if it is not known. 0 stands for the description's.
  [[nodiscard]] const Edition* find_edition(std::uint64_t id) const;
  /// The host of the seat with that lane.
  [[nodiscard]] std::optional<std::uint32_t> host_at(Address lane) const;

  /// Both must outlive the subject.
  const plant::Plant* plant = nullptr;
  const plant::Controller* controller = nullptr;
  /// Of the controller, in the plant.
  std::uint32_t index = 0;
  /// The variables whose past values are kept, to check clients' reads.
  std::vector<std::string> watched_tags;
  /// The description's comes first.
  std::vector<Edition> editions;
  /// See Lineage.
  bool added = false;
  bool rebuilt = false;
  /// Those that it had once it was rebuilt. Only a replay follows it there.
  CouplerSet later_couplers = 0;
  bool removed = false;
  /// All subjects of a plant share it. With links, a subject therefore serves only one run. Null
  /// for one that serves no checker.
  std::shared_ptr<LinkBoard> link_board;
};

/// `programs` follows `plant.controllers`. A program need not have the watched tags.
std::vector<Subject> subjects_of(const plant::Plant& plant, std::span<const plant::Loaded> programs,
                                 const std::vector<std::string>& watched_tags = {"Produced",
                                                                                 "BatchTarget"});

/// Throws InputError, which says that a refusal is no fault of the recorded run.
std::vector<plant::Loaded> recorded_programs(const plant::Plant& plant,
                                             const std::vector<std::uint32_t>& indexes);

/// Compiles the programs too, with a stand-in for any that is refused.
std::vector<Subject> subjects_of(const plant::Plant& plant);
/// The same. `lineage` must outlive them.
std::vector<Subject> subjects_of(const Lineage& lineage);
/// The same, where each controller that has a program in `changed` may be changed to it. Its
/// first program may also drive any set of couplers, and have any settings, that the lineage has
/// for it.
std::vector<Subject> changing_subjects_of(const Lineage& lineage,
                                          std::span<const plant::Loaded> changed);

}  // namespace vplc::verify
