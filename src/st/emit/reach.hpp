// Which bits of a planned image some code may use. Bits count from the image's first.
#pragma once

#include "st/emit/image_plan.hpp"

namespace vplc::st {

using BitRange = std::pair<std::uint64_t, std::uint64_t>;

/// Nothing unless the place is the same in every scan and for every instance.
std::optional<BitRange> bits_of(const Expression& place, const ImagePlan& plan);

/// May have more than the code uses, but never less, unless a pointer leaves its variable.
class BitsInReach {
 public:
  BitsInReach(const Module& module, const ImagePlan& plan, const Expression& call);

  [[nodiscard]] bool has(std::uint64_t bit) const;
  [[nodiscard]] const auto& ranges() const { return ranges_; }

 private:
  void visit(const Expression& value);
  void visit(const Block& block);
  void visit(const Pou& pou);

  const ImagePlan& plan_;
  std::set<const Pou*> visited_;
  std::set<BitRange> ranges_;
  bool follows_pointers_ = false;
};

/// That bit of %I, and its copies in wired members and Logix tags.
std::vector<std::uint64_t> places_of_input(const Module& module, const ImagePlan& plan,
                                           std::uint32_t bit);

}  // namespace vplc::st
