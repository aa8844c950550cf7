#include "st/carry_plan.hpp"

#include <xxhash.h>

#include <algorithm>
#include <utility>

#include "st/drives.hpp"
#include "st/halt_mark.hpp"
#include "st/input_differences.hpp"
#include "st/links.hpp"
#include "st/lost_scans.hpp"
#include "st/syntax/source.hpp"
#include "st/task_runs.hpp"

namespace vplc::st {
namespace {

template <typename Use>
void for_each_element(std::span<const Repeat> repeats, Region from, Region to, const Use& use) {
  if (repeats.empty()) return use(from, to);
  for (std::uint32_t at = 0; at < repeats[0].count; ++at) {
    for_each_element(repeats.subspan(1), from, to, use);
    from.offset += repeats[0].old_stride;
    to.offset += repeats[0].new_stride;
  }
}

/// Calls `use` with each part of `source` that a usable copy has: its offset there, and its bytes.
void for_each_undone(std::span<const RunCopy> copies, ByteView image, Region source,
                     const auto& use) {
  for (const RunCopy& copy : copies) {
    if (image[copy.offset] != RunCopy::usable) continue;
    std::uint32_t at = copy.offset + 1;
    for (const Region& variable : copy.variables) {
      const std::uint32_t first = std::max(source.offset, variable.offset);
      const std::uint32_t end = std::min(source.end(), variable.end());
      if (first < end)
        use(first - source.offset, image.subspan(at + (first - variable.offset), end - first));
      at += variable.size;
    }
  }
}

}  // namespace

CarryPlan::Step* CarryPlan::open_copy() {
  if (steps_.size() <= closed_steps_) return nullptr;
  return steps_.back().is_single_copy() && steps_.back().rank == rank_ ? &steps_.back() : nullptr;
}

void CarryPlan::copy(Region from, std::uint32_t to) {
  Step* const last = open_copy();
  if (last != nullptr && last->mask == UINT8_MAX && last->from.end() == from.offset &&
      last->to.end() == to) {
    last->to.size = last->from.size += from.size;
  } else {
    steps_.push_back({.from = from, .to = {to, from.size}, .rank = rank_});
  }
}

void CarryPlan::copy_bits(std::uint32_t from, std::uint32_t to, std::uint8_t mask) {
  if (const Step* last = open_copy();
      last != nullptr && last->from == Region{from, 1} && last->to.offset == to) {
    mask |= last->mask;
    steps_.pop_back();
  }
  if (mask == UINT8_MAX) return copy({from, 1}, to);
  steps_.push_back({.from = {from, 1}, .to = {to, 1}, .rank = rank_, .mask = mask});
}

void CarryPlan::clear(Region to) {
  convert({}, to, [](ByteView, ByteSpan bytes) {
    std::ranges::fill(bytes, 0);
    return true;
  });
}

void CarryPlan::repeat(Repeat repeat, const std::function<void()>& plan_first) {
  const std::size_t outer = std::exchange(closed_steps_, steps_.size());
  const std::size_t counts = counts_.size();
  plan_first();
  for (Step& count : std::span(counts_).subspan(counts))
    count.repeats.insert(count.repeats.begin(), repeat);
  const std::span<Step> added = std::span(steps_).subspan(std::exchange(closed_steps_, outer));
  if (added.size() == 1 && added[0].is_single_copy() && added[0].mask == UINT8_MAX &&
      added[0].from.size == repeat.old_stride && repeat.new_stride == repeat.old_stride) {
    const Step first = added[0];
    steps_.pop_back();
    return copy({first.from.offset, first.from.size * repeat.count}, first.to.offset);
  }
  for (Step& step : added) {
    if (step.to.size != 0) step.repeats.insert(step.repeats.begin(), repeat);
  }
}

void CarryPlan::convert(Region from, Region to, Conversion conversion, std::string loss) {
  steps_.push_back({from, to, std::move(conversion), std::move(loss), rank_});
}

void CarryPlan::replace(const Piece& old) {
  std::vector<Step> added;
  for (const Step& step : steps_) {
    for_each_element(step.repeats, step.from, step.to, [&](Region from, Region to) {
      const std::uint32_t first = std::max(from.offset, old.offset);
      const std::uint32_t end = std::min<std::size_t>(from.end(), old.offset + old.bytes.size());
      if (first >= end || (step.conversion && end - first != from.size)) return;
      const Bytes value(&old.bytes[first - old.offset], old.bytes.data() + (end - old.offset));
      const auto give = [value, convert = step.conversion, mask = old.mask & step.mask](
                            ByteView real, ByteSpan now) {
        const auto mixed = [&](std::uint8_t other, std::size_t at) -> std::uint8_t {
          return (other & ~mask) | (value[at] & mask);
        };
        if (convert)
          return value.size() == 1 ? convert(std::array{mixed(real[0], 0)}, now)
                                   : convert(value, now);
        for (std::size_t at = 0; at < now.size(); ++at) now[at] = mixed(now[at], at);
        return true;
      };
      added.push_back(
          {from, step.conversion ? to : Region{to.offset + (first - from.offset), end - first},
           give, "", UINT32_MAX});
    });
  }
  std::ranges::move(added, std::back_inserter(steps_));
}

void CarryPlan::end_variables() {
  std::ranges::stable_sort(steps_, {}, &Step::rank);
  steps_before_mirrors_ = steps_.size();
}

void CarryPlan::mirror(const Twin& twin, Bytes bits) {
  if (std::ranges::any_of(bits, std::identity())) mirrors_.push_back({twin, std::move(bits)});
}

void CarryPlan::lose(const std::string& loss) {
  if (warned_.contains(loss)) return;
  warn(loss);
  const auto never = [](ByteView, ByteSpan) { return false; };
  convert({}, {}, never, loss);
}

void CarryPlan::drop(const std::string& name, const std::string& loss) {
  dropped_.insert(upper(name));
  lose(loss);
}

void CarryPlan::warn(const std::string& risk) {
  if (warned_.insert(risk).second) risks_.push_back(risk);
}

void CarryPlan::warn_if_negative(Region count, const std::string& risk) {
  warn(risk);
  counts_.push_back({.from = count});
  risks_of_counts_.insert(risk);
}

void CarryPlan::warn_if_edited(const std::string& risk) {
  warn(risk);
  risks_of_edits_.insert(risk);
}

bool CarryPlan::endangers(ByteView old_image, bool is_unedited) const {
  bool is_negative = false;
  for (const Step& count : counts_) {
    for_each_element(count.repeats, count.from, {}, [&](Region from, Region /*to*/) {
      is_negative = is_negative || old_image[from.end() - 1] > INT8_MAX;
    });
  }
  const std::size_t excused = risks_of_counts_.size() + (is_unedited ? risks_of_edits_.size() : 0);
  return risks_.size() > excused || is_negative;
}

std::string RemovedStep::objection() const {
  if (keeps_on) {
    return "has an action on (by " + tag +
           ") that the new program lacks, and its variable would stay TRUE. Wait until that has "
           "ended, or first deploy the action with the qualifier R. To leave it TRUE, stop the "
           "controller and add --accept-loss";
  }
  if (is_action) {
    return "has stored an action (" + tag +
           ") that the new program lacks or never resets. Wait until it is reset, or keep it and "
           "the name of its step. To drop it, first stop the controller";
  }
  return "is in the step " + tag +
         ", which the new program lacks. Wait until it has left that step, or keep the step" +
         (with_all_others ? ". To remove the whole chart, first stop the controller" : "");
}

std::string RemovedStep::loss() const {
  return "an action that the new program lacks is on (by " + tag +
         "), so its variable stays TRUE until the program or a write resets it";
}

void CarryPlan::give_up_steps(const std::function<bool(const std::string& loss)>& is_accepted) {
  for (RemovedStep& step : removed_steps_)
    step.is_given_up = step.keeps_on && is_accepted(step.loss());
}

const RemovedStep* CarryPlan::step_in_the_way(ByteView old_image, bool is_stopped,
                                              bool is_faulted) const {
  const auto is_set = [&](const auto& mark) { return old_image[mark.second] != 0; };
  for (const RemovedStep& step : removed_steps_) {
    if (step.must_rest(is_stopped, is_faulted) && std::ranges::any_of(step.marks, is_set))
      return &step;
  }
  return nullptr;
}

void CarryPlan::apply(ByteView old_image, ByteSpan new_image,
                      std::vector<std::string>* losses) const {
  std::span<const RunCopy> copies = run_copies_;
  if (!copies.empty() && !undoes_live_runs_ && has_run_flag(old_image, kMidRun)) copies = {};
  const auto take = [&](const Step& step) {
    for_each_element(step.repeats, step.from, step.to, [&](Region source, Region target) {
      ByteView from = old_image.subspan(source.offset, source.size);
      // Only a plain copy can take in several variables.
      for_each_undone(copies, old_image, source, [&](std::uint32_t /*offset*/, ByteView before) {
        if (before.size() == from.size()) from = before;
      });
      const ByteSpan to = new_image.subspan(target.offset, target.size);
      if (step.mask != UINT8_MAX) {
        to[0] = (to[0] & ~step.mask) | (from[0] & step.mask);
      } else if (!step.conversion) {
        copy_bytes(from, to.data());
        for_each_undone(copies, old_image, source, [&](std::uint32_t offset, ByteView before) {
          copy_bytes(before, &to[offset]);
        });
      } else if (!step.conversion(from, to) && losses != nullptr && !step.loss.empty() &&
                 std::ranges::find(*losses, step.loss) == losses->end()) {
        losses->push_back(step.loss);
      }
    });
  };
  std::ranges::for_each(std::span(steps_).first(steps_before_mirrors_), take);
  for (const auto& [twin, bits] : mirrors_) {
    for (std::size_t at = 0; at < bits.size(); ++at) {
      std::uint8_t value = new_image[twin.member.offset + at];
      if (twin.bit && value != 0) value = 0xff;
      std::uint8_t& byte = new_image[twin.address + at];
      byte = (byte & ~bits[at]) | (value & bits[at]);
    }
  }
  std::ranges::for_each(std::span(steps_).subspan(steps_before_mirrors_), take);
  for (const Twin& twin : refreshed_) refresh_member(twin, new_image);
}

std::optional<std::uint32_t> CarryPlan::follow_bit(std::uint32_t bit) const {
  std::optional<std::uint32_t> as_bool;
  std::optional<std::uint32_t> in_byte;
  // A BOOL that had this bit is gone, and whatever has the bit now is another variable.
  bool is_left = false;
  for (const Step& step : steps_) {
    std::uint64_t span = step.from.size;
    for (const Repeat& each : step.repeats) span += std::uint64_t{each.count} * each.old_stride;
    const bool takes_it = step.moved_bit ? step.moved_bit->first == bit % 8
                                         : !step.conversion && (step.mask & bit_mask(bit % 8)) != 0;
    if (!takes_it || bit / 8 - step.from.offset >= span) continue;
    if (step.to.size == 0) {
      is_left = true;
      continue;
    }
    const std::uint32_t place = step.moved_bit ? step.moved_bit->second : bit % 8;
    auto& found = step.moved_bit || step.mask != UINT8_MAX ? as_bool : in_byte;
    for_each_element(step.repeats, step.from, step.to, [&](Region from, Region to) {
      const std::uint32_t within = bit / 8 - from.offset;
      if (within < from.size) found = 8 * (to.offset + within) + place;
    });
  }
  if (as_bool || is_left || !in_byte) return as_bool;
  // Another BOOL may have moved to that bit of the wider variable.
  bool is_taken = false;
  for (const Step& step : steps_) {
    const std::uint8_t mask = step.moved_bit ? bit_mask(step.moved_bit->second) : step.mask;
    if (mask != bit_mask(*in_byte % 8)) continue;
    for_each_element(step.repeats, step.from, step.to, [&](Region /*from*/, Region to) {
      is_taken = is_taken || *in_byte / 8 - to.offset < to.size;
    });
  }
  return is_taken ? std::nullopt : in_byte;
}

Bytes CarryPlan::bits_set(std::size_t image_bytes) const {
  Bytes bits(image_bytes);
  for (const Step& step : steps_) {
    for_each_element(step.repeats, step.from, step.to, [&](Region /*from*/, Region to) {
      for (std::uint32_t at = to.offset; at < to.end(); ++at) bits[at] |= step.mask;
    });
  }
  for (const Mirror& mirror : mirrors_) {
    for (std::size_t at = 0; at < mirror.bits.size(); ++at)
      bits[mirror.twin.address + at] |= mirror.bits[at];
  }
  return bits;
}

std::vector<Region> CarryPlan::sources() const {
  std::vector<bool> is_read;
  const auto note = [&](Region from, Region /*to*/) {
    if (is_read.size() < from.end()) is_read.resize(from.end());
    std::fill_n(is_read.begin() + from.offset, from.size, true);
  };
  for (const RunCopy& copy : run_copies_) note(copy.region(), {});
  for (const Step& count : counts_) for_each_element(count.repeats, count.from, {}, note);
  for (const Step& step : steps_) for_each_element(step.repeats, step.from, step.to, note);
  std::vector<Region> joined;
  for (std::uint32_t at = 0; at < is_read.size(); ++at) {
    if (!is_read[at]) continue;
    if (joined.empty() || joined.back().end() != at) joined.push_back({at, 0});
    ++joined.back().size;
  }
  return joined;
}

WarmRestarts::~WarmRestarts() {
  for (const Known* known = first_; known != nullptr;) delete std::exchange(known, known->next);
}

const CarryPlan& WarmRestarts::from(const std::string& layout, std::size_t image_bytes) {
  const std::uint64_t key = XXH3_64bits_withSeed(layout.data(), layout.size(), image_bytes);
  for (const Known* known = first_; known != nullptr; known = known->next) {
    if (known->key == key) return known->plan;
  }
  CarryPlan plan =
      CarryPlan::between(layout, image_bytes, program_.layout(), program_.initial_image().size(),
                         Carry::retained_only, program_.initial_image());
  auto* const added = new Known{key, std::move(plan), first_};
  while (!first_.compare_exchange_weak(added->next, added)) {
  }
  return added->plan;
}

const CarryPlan& warm_restart(const Program& from, const Program& to) {
  return to.warm_restart(from.layout(), from.initial_image().size());
}

CarryPlan plan_online_change(const Program& from, const Program& to) {
  CarryPlan plan =
      CarryPlan::between(from.layout(), from.initial_image().size(), to.layout(),
                         to.initial_image().size(), Carry::everything, to.initial_image());
  plan.copy(kLostScans, kLostScans.offset);
  plan.copy_bits(kHaltMarkAt, kHaltMarkAt, kHaltMark);
  const Region inputs{to.inputs().offset, std::min(from.inputs().size, to.inputs().size)};
  plan.copy({from.inputs().offset, inputs.size}, inputs.offset);
  // An input that has moved there must not show its old sensor.
  plan.clear({inputs.end(), to.inputs().size - inputs.size});
  if (const Region differences = InputDifferences(from).region(); differences.size != 0) {
    plan.convert({differences.offset, inputs.size}, inputs, [](ByteView old, ByteSpan now) {
      mix_into(now, old);
      return true;
    });
  }
  carry_events(from, to, plan);
  stop_left_drives(from, to, plan);
  if (from.links() == nullptr) return plan;
  end_links(*from.links(), to, plan);
  if (to.links() != nullptr) carry_links(from, to, plan);
  return plan;
}

std::vector<std::string> carry_over(const std::string& old_layout, ByteView old_image,
                                    const std::string& new_layout, ByteSpan new_image,
                                    Carry carry) {
  std::vector<std::string> losses;
  CarryPlan::between(old_layout, old_image.size(), new_layout, new_image.size(), carry)
      .apply(old_image, new_image, &losses);
  return losses;
}

}  // namespace vplc::st
