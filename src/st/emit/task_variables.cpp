#include "st/emit/task_variables.hpp"

#include <numeric>
#include <utility>

#include "st/emit/reach.hpp"
#include "st/image/variables.hpp"
#include "st/prescan.hpp"

namespace vplc::st {
namespace {

/// A run begins with a copy of the first, and each slice reads the second twice. Each takes up to
/// about 10 µs.
constexpr std::uint64_t kMostKeptBytes = 256 << 10;
constexpr std::uint64_t kMostSharedBytes = 64 << 10;

/// For each byte of the image up to the scratch space, whether that code may use it.
std::vector<bool> bytes_in(const BitsInReach& reach, const ImagePlan& plan) {
  std::vector<bool> bytes(plan.scratch);
  for (const auto& [first, end] : reach.ranges()) {
    for (std::uint64_t at = first / 8; at < std::min<std::uint64_t>((end + 7) / 8, bytes.size());
         ++at)
      bytes[at] = true;
  }
  return bytes;
}

bool has_any(const std::vector<bool>& bytes, Region region) {
  return std::any_of(bytes.begin() + region.offset, bytes.begin() + region.end(), std::identity());
}

void add(std::vector<Region>& regions, Region region) {
  if (!regions.empty() && regions.back().end() == region.offset) {
    regions.back().size += region.size;
  } else if (region.size != 0) {
    regions.push_back(region);
  }
}

std::uint64_t size_of_all(std::span<const Region> regions) {
  return std::transform_reduce(regions.begin(), regions.end(), std::uint64_t{0}, std::plus(),
                               [](const Region& each) { return each.size; });
}

}  // namespace

TaskVariables variables_of(const LongTask& task, const Module& module, const ImagePlan& plan) {
  if (module.globals.find(kPrescanned) != nullptr) return {};
  Block own_code;
  Block other_code;
  for (Statement statement : module.scan.body) {
    // The test of whether the task is due stays with the rest, since every scan makes it.
    if (statement.task == &task)
      std::ranges::move(std::exchange(statement.branches[0].body, {}),
                        std::back_inserter(own_code));
    // Only the call of the start code returns.
    if (!statement.returns) other_code.push_back(std::move(statement));
  }
  const BitsInReach own_reach(module, plan, own_code);
  const BitsInReach other_reach(module, plan, other_code);
  if (own_reach.uses_pointers() || other_reach.uses_pointers()) return {};
  const std::vector<bool> own = bytes_in(own_reach, plan);
  const std::vector<bool> others = bytes_in(other_reach, plan);

  TaskVariables found;
  const auto sort_in = [&](const Variable& variable, const Tag& owner) {
    const Tag tag = make_tag(variable, owner, {});
    if (tag.constant || !has_any(own, tag.region)) return;
    if (has_any(others, tag.region)) return add(found.shared, tag.region);
    if ((tag.retained || variable.type->holds_retained) &&
        (may_be_assigned(variable) || variable.assigned_as_member))
      add(found.kept, tag.region);
  };
  for (const Variable& variable : module.globals) {
    if (variable.storage == Storage::global) sort_in(variable, {});
  }
  for (const Variable& instance : module.instances) {
    const Tag owner = make_tag(instance, {}, {});
    for (const Variable& variable : *instance.type->fields) {
      if (variable.storage == Storage::member) sort_in(variable, owner);
    }
  }
  // The variables of %M may overlap, so all count as shared.
  for (std::uint32_t at = plan.memory.offset; at < plan.memory.end(); ++at) {
    if (own[at]) add(found.shared, {at, 1});
  }
  if (size_of_all(found.kept) > kMostKeptBytes || size_of_all(found.shared) > kMostSharedBytes)
    return {};
  return found;
}

}  // namespace vplc::st
