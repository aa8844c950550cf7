#pragma once

#include "deploy/revision.hpp"

namespace vplc::deploy {

/// What going from one revision to another would do.
struct Preview {
  /// For people. Controllers with the same changes share a paragraph. Empty if nothing changes.
  std::string text;
  /// A retained value is, or may be, dropped or narrowed.
  bool loses = false;
  /// The controllers whose sources differ.
  std::vector<std::uint32_t> changed;
};

/// Compiles both sides of every change. Throws InputError if the new side does not compile.
Preview preview(const plant::Plant& plant, const Revision& from, const Revision& to);

}  // namespace vplc::deploy
