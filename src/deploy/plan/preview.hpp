#pragma once

#include "deploy/revision/revision.hpp"
#include "st/carry_plan.hpp"

namespace vplc::deploy {

/// By controller, its program before and after.
using ProgramPairs = std::map<std::string, std::array<std::shared_ptr<const st::Program>, 2>>;

/// What going from one revision to another would do.
struct Preview {
  /// For people. Controllers with the same changes share a paragraph. Empty if nothing changes.
  std::string text;
  /// The retained values that are, or may be, dropped or narrowed.
  Losses losses;
  /// By controller.
  std::map<std::string, std::vector<st::RemovedStep>> removed_steps;
  ProgramPairs programs;
};

/// Compiles both sides of every change. Throws InputError if the new side does not compile.
/// The runs of the `rebuilt` controllers end, so those keep only what is retained. If the plant
/// `is_off`, no program changes while it runs.
Preview preview(const plant::Plant& earlier, const plant::Plant& plant, const Revision& from,
                const Revision& to, const std::vector<std::string>& rebuilt, bool is_off = false);

}  // namespace vplc::deploy
