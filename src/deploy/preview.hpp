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

/// What every host of a plant should be running.
class Shapes {
 public:
  /// `plant` must outlive it.
  explicit Shapes(const plant::Plant& plant);

  /// Says how the plant differs from what the host runs, if it does.
  [[nodiscard]] std::optional<std::string> change_from(std::uint32_t host,
                                                       const Holdings& holdings) const;

 private:
  const plant::Plant& plant_;
  /// By controller.
  std::vector<plant::Build> shapes_;
  /// By host, the controllers that have a seat there.
  std::vector<std::vector<std::uint32_t>> seated_;
};

}  // namespace vplc::deploy
