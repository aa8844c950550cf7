#include "replica/calls/run_steering.hpp"

#include <utility>

#include "st/links.hpp"
#include "st/presses.hpp"
#include "wire/patch.hpp"

namespace vplc::replica {
namespace {

/// Well within the time that a call or a shutdown has.
constexpr Duration kLongestWait = std::chrono::seconds(1);

template <typename Value>
void put(Image& image, wire::Writer& patches, std::uint32_t offset, Value value,
         std::uint8_t mask = UINT8_MAX) {
  const auto bytes = std::bit_cast<std::array<std::uint8_t, sizeof value>>(value);
  const std::size_t start = patches.written().size();
  const wire::Patch patch{offset, mask, bytes};
  patches(patch);
  wire::apply_patches(patches.written().subspan(start), image.program(),
                      [&](Region part) { image.mark(part); });
}

/// In scans, how long the longest of the runs under way is likely to be in all.
std::uint64_t longest_run(std::span<const st::SlicedTask> tasks, ByteView image) {
  const auto unholdable = std::ranges::count(tasks, false, &st::SlicedTask::can_be_held);
  std::uint64_t longest = 0;
  for (const st::SlicedTask& task : tasks) {
    const st::TaskRecord run = st::record_at(image, task.record);
    if (run.slices == 0) continue;
    // Such runs may follow or overlap each other for ever.
    if (!task.can_be_held && (unholdable > 1 || run.is_owed != 0)) return UINT64_MAX;
    longest = std::max<std::uint64_t>({longest, run.slices, run.slices_of_last_run});
  }
  return longest;
}

/// Whether the copy has other bits than those of the patch.
bool would_undo(const st::RunCopy& copy, ByteView image, const wire::Patch& patch) {
  std::uint32_t saved_at = copy.offset + 1;
  for (const Region& variable : copy.variables) {
    const auto end = std::min<std::size_t>(variable.end(), patch.offset + patch.bytes.size());
    for (std::size_t at = std::max(variable.offset, patch.offset); at < end; ++at) {
      const std::uint8_t saved = image[saved_at + (at - variable.offset)];
      if (((saved ^ patch.bytes[at - patch.offset]) & patch.mask) != 0) return true;
    }
    saved_at += variable.size;
  }
  return false;
}

/// Whether the copy lacks a value that a force has set, or that a link may have passed on.
bool is_outdated(const st::RunCopy& copy, Image& image, const st::Links* links) {
  const ByteView variables = image.program();
  const auto is_forced = [&](const Force& force) {
    return would_undo(copy, variables,
                      {force.offset, force.mask, ByteView(force.value).first(force.size)});
  };
  const auto is_sent = [&](const st::Outlet& outlet) {
    const auto [offset, size] = outlet.end.region;
    return would_undo(copy, variables, {offset, outlet.end.mask, variables.subspan(offset, size)});
  };
  return std::ranges::any_of(image.ledger().active_forces(), is_forced) ||
         (links != nullptr && std::ranges::any_of(links->outlets, is_sent));
}

}  // namespace

bool has_run_to_end(Image& image) {
  const Ledger& ledger = image.ledger();
  return (!ledger.halted() || ledger.awaits_inputs()) &&
         st::has_run_flag(image.program(), st::kMidRun);
}

bool writes_variable_of(const st::RunCopy& copy, ByteView patches) {
  return wire::any_patch(patches, [&](const wire::Patch& patch) {
    return copy.overlaps({patch.offset, static_cast<std::uint32_t>(patch.bytes.size())});
  });
}

void RunSteering::await_rest(const Edition& running, Duration period, bool is_ending) {
  is_ending_ = is_ending;
  if (std::exchange(edition_, running.id) != running.id) exemption_count_ = 0;
  tasks_ = st::sliced_tasks_of(*running.program);
  longest_wait_ = static_cast<std::uint32_t>(kLongestWait / period);
}

ByteView RunSteering::steer(Image& image, std::optional<std::uint32_t> late_mark) {
  const bool is_mid_run = st::has_run_flag(image.program(), st::kMidRun);
  if (!is_mid_run && !late_mark && tasks_.empty() && !has_held_) return {};
  const bool has_rested = std::exchange(has_held_, false) && !is_mid_run && !is_ending_;
  const Ledger& ledger = image.ledger();
  wire::Writer patches(patches_);
  // A run that went on after its fault would only meet that again.
  if (is_mid_run && ledger.fault())
    put(image, patches, st::kRunFlagsAt, std::uint8_t{0}, st::kMidRun);
  if (edition_ == ledger.edition) {
    end_exemptions(image, patches);
    // A task that is held would miss a press.
    if (!tasks_.empty() && !has_rested && !ledger.halted() && !st::Presses::any_in(image.program()))
      wind_down(image, patches);
  } else {
    exemption_count_ = 0;
  }
  tasks_ = {};
  if (late_mark) put(image, patches, *late_mark, std::uint8_t{1}, 1);
  return patches.written();
}

ByteView RunSteering::spoil_copies(Image& image, const st::Program& program,
                                   std::span<const ByteView> writes) {
  wire::Writer patches(spoiling_patches_);
  for (const st::RunCopy& copy : st::run_copies_of(program)) {
    const auto is_pressed = [&](const Press& press) {
      return copy.overlaps({press.button.offset(), 1});
    };
    const auto is_written = [&](ByteView write) { return writes_variable_of(copy, write); };
    if (std::ranges::any_of(image.ledger().presses.all(), is_pressed)) {
      put(image, patches, copy.offset, st::RunCopy::barred);
    } else if (image.program()[copy.offset] == st::RunCopy::usable &&
               (std::ranges::any_of(writes, is_written) ||
                is_outdated(copy, image, program.links()))) {
      put(image, patches, copy.offset, st::RunCopy::unusable);
    }
  }
  return patches.written();
}

/// Tasks are held from the slowest down: a task begins no run once each run under way is no longer
/// than its own interval or its own run. So it waits only for tasks that are as quick as itself.
void RunSteering::wind_down(Image& image, wire::Writer& patches) {
  has_held_ = true;
  const std::uint64_t longest = longest_run(tasks_, image.program());
  for (const st::SlicedTask& task : tasks_.first(std::min(tasks_.size(), kMostSteered))) {
    const st::TaskRecord run = st::record_at(image.program(), task.record);
    const std::uint32_t usual = run.slices_of_last_run;
    const std::uint64_t pace = std::max<std::uint64_t>(usual, task.every);
    if (run.slices != 0) {
      // A task that knows of no earlier run does not spread this one over its interval.
      if (run.most_done != 0 && pace > run.slices + std::uint64_t{longest_wait_})
        put(image, patches, task.record + offsetof(st::TaskRecord, most_done), std::int64_t{0});
    } else if (usual > 1 && pace < longest) {
      const std::uint32_t offset = task.record + offsetof(st::TaskRecord, slices_of_last_run);
      exemptions_[exemption_count_++] = {offset, usual};
      put(image, patches, offset, std::uint32_t{1});
    }
  }
  put(image, patches, st::kRunFlagsAt, st::kWindDown, st::kWindDown);
}

void RunSteering::end_exemptions(Image& image, wire::Writer& patches) {
  for (const auto& [offset, slices] : std::span(exemptions_).first(exemption_count_))
    put(image, patches, offset, slices);
  exemption_count_ = 0;
}

}  // namespace vplc::replica
