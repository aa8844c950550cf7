#include "st/image/scan_count.hpp"

#include <fmt/format.h>

#include <numeric>

#include "st/check/module.hpp"

namespace vplc::st {
namespace {

using Rhythms = decltype(Module::rhythms);

/// From that count, until the task is due.
std::uint64_t scans_to_wait(const Rhythms::mapped_type& rhythm, std::uint64_t count) {
  const auto [every, phase] = rhythm;
  return (phase + every - count % every) % every;
}

std::uint64_t best_count(const Rhythms& before, const Rhythms& after, std::uint64_t count) {
  const auto allowance = [&](const Rhythms::value_type& task) {
    const auto old = before.find(task.first);
    if (old == before.end()) return task.second.first;
    const std::uint64_t every = old->second.first;
    return scans_to_wait(old->second, count) + std::max(every, task.second.first) - every;
  };
  const auto lateness = [&](std::uint64_t tried) {
    std::int64_t most = 0;
    for (const auto& task : after)
      most = std::max<std::int64_t>(most, scans_to_wait(task.second, tried) - allowance(task));
    return most;
  };
  std::uint64_t best = count;
  for (const auto& task : after) {
    // This gives the task its turn just in time.
    const std::uint64_t wait = scans_to_wait(task.second, count);
    const std::uint64_t shift = wait - std::min(wait, allowance(task));
    const auto is_disturbed = [&](const Rhythms::value_type& other) {
      const auto old = before.find(other.first);
      return old != before.end() && other.second != task.second &&
             old->second.first == other.second.first && shift % other.second.first != 0;
    };
    if (std::ranges::none_of(after, is_disturbed) && lateness(count + shift) < lateness(best))
      best = count + shift;
  }
  return best;
}

/// The most scans from the last run in one rhythm to the first in another, if the count stays.
std::uint64_t longest_gap(const Rhythms::mapped_type& before, const Rhythms::mapped_type& after) {
  const std::uint64_t common = std::gcd(before.first, after.first);
  const std::uint64_t offset = (after.second + common - before.second % common) % common;
  return before.first + after.first - common + offset;
}

/// The count can be moved for the sake of one rhythm, but not of several.
void warn_of_gaps(const Rhythms& before, const Rhythms& after, CarryPlan& plan) {
  std::set<std::pair<Rhythms::mapped_type, Rhythms::mapped_type>> changes;
  for (const auto& [name, rhythm] : after) {
    if (before.contains(name)) changes.emplace(before.at(name), rhythm);
  }
  if (changes.size() < 2) return;
  for (const auto& [name, rhythm] : after) {
    if (!before.contains(name)) continue;
    const std::uint64_t gap = longest_gap(before.at(name), rhythm);
    if (gap <= std::max(before.at(name).first, rhythm.first)) continue;
    plan.warn(
        fmt::format("the task of {} may once wait up to {} periods between two runs", name, gap));
  }
}

Rhythms in_nanoseconds(Rhythms rhythms, std::uint64_t period) {
  for (auto& task : rhythms)
    task.second = {task.second.first * period, task.second.second * period};
  return rhythms;
}

/// With another period, the count goes by the time that it stands for. A task's phase is some
/// scans, so that time is put back by as much as any task would come earlier, and none is skipped.
/// The rhythms are `in_nanoseconds`.
void carry_by_time(const Rhythms& before, std::uint64_t old_period, const Rhythms& after,
                   std::uint64_t period, CarryPlan& plan) {
  std::uint64_t lag = 0;
  for (const auto& [name, rhythm] : after) {
    if (before.contains(name) && before.at(name).second > rhythm.second)
      lag = std::max(lag, before.at(name).second - rhythm.second);
  }
  for (const auto& [name, rhythm] : after) {
    if (!before.contains(name)) continue;
    const std::uint64_t gap = longest_gap(before.at(name), {rhythm.first, rhythm.second + lag});
    if (gap <= std::max(before.at(name).first, rhythm.first)) continue;
    plan.warn(fmt::format("the task of {} may once wait up to {} between two runs", name,
                          format_duration(Duration(gap))));
  }
  plan.convert(kScanCount, kScanCount, [=](ByteView old, ByteSpan now) {
    const Type& type = elementary("ULINT");
    const std::uint64_t time = static_cast<std::uint64_t>(load(type, old).integer) * old_period;
    store(type, {(time - std::min(time, lag) + period - 1) / period}, now);
    return true;
  });
}

}  // namespace

void carry_scan_count(const nlohmann::json& from, const nlohmann::json& to, CarryPlan& plan) {
  const Rhythms before = from.value("/declared/rhythms"_json_pointer, Rhythms());
  const Rhythms after = to.value("/declared/rhythms"_json_pointer, Rhythms());
  const std::uint64_t old_period = from.value("/declared/period_ns"_json_pointer, std::uint64_t{});
  const std::uint64_t period = to.value("/declared/period_ns"_json_pointer, std::uint64_t{});
  if (old_period != 0 && period != 0 && old_period != period) {
    return carry_by_time(in_nanoseconds(before, old_period), old_period,
                         in_nanoseconds(after, period), period, plan);
  }
  if (before == after) return plan.copy(kScanCount, kScanCount.offset);
  warn_of_gaps(before, after, plan);
  plan.convert(kScanCount, kScanCount, [=](ByteView old, ByteSpan now) {
    const Type& type = elementary("ULINT");
    store(type, {best_count(before, after, load(type, old).integer)}, now);
    return true;
  });
}

}  // namespace vplc::st
