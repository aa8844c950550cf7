#include "st/emit/units.hpp"

#include <fmt/core.h>

namespace vplc::st {
namespace {

/// About half a second of work for the C compiler.
constexpr std::size_t kUnitBytes = 48U << 10;
/// A function this small, with all that it calls, is copied into each unit that uses it, where
/// it can be inlined.
constexpr std::size_t kCopiedBytes = 3U << 10;

class Divider {
 public:
  explicit Divider(const std::vector<CFunction>& functions) : functions_(functions) {
    for (const CFunction& function : functions) {
      std::size_t size = function.body.size();
      for (const std::size_t callee : function.callees) size += sizes_[callee];
      const bool never_inlined = function.heading.starts_with("APART");
      sizes_.push_back(never_inlined ? kCopiedBytes + 1 : std::min(size, kCopiedBytes + 1));
    }
  }

  std::vector<std::string> divide() {
    std::vector<std::string> units(1);
    for (std::size_t index = 0; index < functions_.size(); ++index) {
      if (is_copied(index) && index + 1 < functions_.size()) continue;
      if (units.back().size() > kUnitBytes) {
        units.emplace_back();
        known_.clear();
      }
      define(index, units.back());
    }
    return units;
  }

 private:
  [[nodiscard]] bool is_copied(std::size_t index) const { return sizes_[index] <= kCopiedBytes; }

  void define(std::size_t index, std::string& unit) {
    const CFunction& function = functions_[index];
    known_.insert(index);
    for (const std::size_t callee : function.callees) {
      if (known_.contains(callee)) continue;
      if (is_copied(callee)) {
        define(callee, unit);
      } else {
        unit += fmt::format("{};\n", functions_[callee].heading);
      }
    }
    unit += fmt::format("{}{} {{\n{}}}\n", is_copied(index) ? "static " : "", function.heading,
                        function.body);
  }

  const std::vector<CFunction>& functions_;
  std::vector<std::size_t> sizes_;
  std::set<std::size_t> known_;
};

}  // namespace

std::vector<std::string> divide_into_units(const std::vector<CFunction>& functions) {
  std::string whole;
  for (const CFunction& function : functions) {
    whole += fmt::format("{}{} {{\n{}}}\n", function.is_declared ? "" : "static ", function.heading,
                         function.body);
    if (whole.size() > kUnitBytes) return Divider(functions).divide();
  }
  return {whole};
}

}  // namespace vplc::st
