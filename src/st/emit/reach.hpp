// Which bits of a planned image some code may use. Bits count from the image's first.
#pragma once

#include "st/emit/image_plan.hpp"

namespace vplc::st {

using BitRange = std::pair<std::uint64_t, std::uint64_t>;

/// Nothing unless the place is the same in every scan and for every instance.
std::optional<BitRange> bits_of(const Expression& place, const ImagePlan& plan);

/// May have more than the code uses, but never less, unless it `uses_pointers`.
class BitsInReach {
 public:
  BitsInReach(const Module& module, const ImagePlan& plan, const Expression& call);
  BitsInReach(const Module& module, const ImagePlan& plan, const Block& code);

  [[nodiscard]] bool has(std::uint64_t bit) const;
  /// It may then use more than `ranges`: a member of an instance, or what lies beside a target.
  [[nodiscard]] bool uses_pointers() const { return uses_pointers_; }
  [[nodiscard]] const auto& ranges() const { return ranges_; }

 private:
  void visit(const Expression& value);
  void visit(const Block& block);
  void visit(const Pou& pou);
  void visit_callees(const Expression& value);
  void visit_targets_of_pointers(const Module& module);

  const ImagePlan& plan_;
  std::set<const Pou*> visited_;
  std::set<BitRange> ranges_;
  bool follows_pointers_ = false;
  bool uses_pointers_ = false;
};

/// That bit of %I, and its copies in wired members and Logix tags.
std::vector<std::uint64_t> places_of_input(const Module& module, const ImagePlan& plan,
                                           std::uint32_t bit);

}  // namespace vplc::st
