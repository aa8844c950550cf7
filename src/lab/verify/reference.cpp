#include "lab/verify/reference.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <limits>
#include <set>
#include <utility>

#include "base/bits.hpp"
#include "lab/verify/overrides.hpp"
#include "lab/verify/turns.hpp"
#include "record/same_bytes.hpp"
#include "replica/calls/force.hpp"
#include "st/halt_mark.hpp"
#include "st/input_differences.hpp"
#include "st/presses.hpp"
#include "st/types/type.hpp"
#include "wire/patch.hpp"

namespace vplc::verify {
namespace {

static_assert(__STDCPP_DEFAULT_NEW_ALIGNMENT__ >= 16, "Program::scan needs an aligned image");

/// A coupler refuses a frame whose inputs are older than its watchdog time and a period, so one
/// segment can lag another by about that much. A field that is behind with a segment's socket adds
/// any amount, so the depth grows with the slowest segment's lag.
constexpr std::size_t kSpareDepth = 6;
constexpr std::size_t kMostDepth = 4096;
/// A disk's state is a second old at most. The rest is for a disk that is slow.
constexpr Duration kOldestSave = std::chrono::seconds(5);

ByteView part_of(ByteView image, Region region) {
  return image.subspan(region.offset, region.size);
}

}  // namespace

Reference::Reference(Case& which)
    : case_(which), inputs_(which), counts_(which), clients_(which), links_(which) {
  for (const CouplerMap& coupler : which.controller.io.couplers) {
    depth_ = std::max<std::size_t>(depth_, coupler.watchdog / which.period);
    wired_output_bytes_ = std::max(wired_output_bytes_, coupler.outputs.end());
  }
  depth_ = std::min(depth_ + kSpareDepth, kMostDepth);
  past_.resize(depth_);
  applied_.resize(std::max<std::size_t>(which.controller.io.segments.size(), 1));
}

const Edition* Reference::edition_of(wire::Digest edition, ScanId scan) {
  const Edition* known = case_.subject.find_edition(edition.value);
  if (known == nullptr && !std::exchange(other_edition_, true)) {
    case_.has_hole = true;
    case_.run.hole(fmt::format("{}: from {} on it ran {}", case_.controller.name, describe(scan),
                               kUnknownProgram));
  }
  return known;
}

void Reference::started(const record::Started& start) {
  Bytes image(start.image.begin(), start.image.end());
  if (start.edition.value == 0) {
    unnamed_starts_[start.from] = std::move(image);
  } else if (const Edition* edition = edition_of(start.edition, start.from)) {
    add_start(start.from, {edition, std::move(image)});
  }
}

void Reference::add_start(ScanId from, Start start) {
  if (start.image.size() == start.edition->loaded.initial_image->size()) {
    starts_[from] = std::move(start);
  } else {
    start_of_another_size_ = true;
  }
}

void Reference::scanned(const record::Scanned& scan, ByteView event, std::uint32_t host) {
  const Edition* edition = edition_of(scan.edition, scan.scan);
  if (edition == nullptr) return;
  if (auto start = unnamed_starts_.extract(scan.previous)) {
    add_start(scan.previous, {edition, std::move(start.mapped())});
  }
  Reported* kept = reported_.add(key_of(scan.scan));
  if (kept == nullptr) return;
  kept->host = host;
  kept->edition = edition;
  kept->event.assign(event.begin(), event.end());
  kept->scan = scan;
  for (ByteView* view : {&kept->scan.sampled, &kept->scan.inputs, &kept->scan.writes,
                         &kept->scan.forces, &kept->scan.linked}) {
    if (view->empty()) continue;
    *view = ByteView(kept->event).subspan(view->data() - event.data(), view->size());
  }
}

PastScan* Reference::reach(ScanId scan) {
  if (case_.controller.io.segments.empty()) applied_.front() = scan.cycle;
  if (PastScan* past = find_past(scan)) return past;
  const Link link = trace_back(scan, chain_);
  if (link == Link::forks || link == Link::missing) {
    lose_track(scan, link);
    return nullptr;
  }
  run_chain(link);
  return find_past(scan);
}

PastScan* Reference::compare(const record::Applied& frame) {
  PastScan* scan = reach(frame.scan);
  if (scan == nullptr) return nullptr;
  applied_[case_.controller.io.segment_of(*Bits(frame.couplers))] =
      std::max(frame.scan.cycle, run_from_);

  for (const std::size_t index : Bits(frame.couplers & ~scan->couplers)) {
    case_.found(Violation::wrong_output, "{} applied {}, whose program does not drive it",
                case_.coupler(index).name, describe(frame.scan));
  }
  wire::Reader outputs(frame.outputs);
  for (const std::size_t index : Bits(frame.couplers)) {
    const CouplerMap& coupler = case_.coupler(index);
    const ByteView applied = outputs.raw(coupler.outputs.size);
    const ByteView expected = part_of(scan->outputs, coupler.outputs);
    ++case_.counts.outputs_checked;
    if (record::same_bytes(applied, expected)) continue;
    case_.found(Violation::wrong_output, "{} applied {:02x} in {}, where the reference has {:02x}",
                coupler.name, fmt::join(applied, ""), describe(frame.scan),
                fmt::join(expected, ""));
  }
  return scan;
}

Cycle Reference::horizon() const {
  const Cycle present = head_.cycle - std::min<Cycle>(head_.cycle, depth_);
  if (of_earlier_runs_.empty() || head_.cycle >= run_from_ + kMostDepth) return present;
  return std::min(present, of_earlier_runs_.begin()->first.cycle);
}

PastScan* Reference::find_past(ScanId scan) {
  PastScan& past = past_[scan.cycle % depth_];
  if (scan && past.id == scan) return &past;
  const auto earlier = of_earlier_runs_.find(scan);
  return earlier != of_earlier_runs_.end() ? &earlier->second : nullptr;
}

Reference::Link Reference::trace_back(ScanId target, Chain& chain) const {
  chain.clear();
  for (ScanId scan = target;;) {
    const Reported* reported = reported_.find(key_of(scan));
    if (reported == nullptr) {
      return following_ && scan.cycle <= head_.cycle ? Link::forks : Link::missing;
    }
    chain.push_back(reported);
    const ScanId previous = reported->scan.previous;
    if (starts_.contains(previous)) return Link::to_start;
    if (previous.cycle + 1 != scan.cycle) return Link::forks;
    if (following_ && previous == head_) return Link::to_head;
    scan = previous;
  }
}

void Reference::run_chain(Link link) {
  const std::uint64_t scans_before = case_.counts.scans;
  if (link == Link::to_start) begin_runs(chain_.back()->scan.previous);
  for (auto scan = chain_.rbegin(); scan != chain_.rend(); ++scan) run_scan(**scan);
  const std::size_t removed = reported_.remove_below({head_.cycle + 1, Epoch::none});
  const std::size_t used = case_.counts.scans - scans_before;
  case_.counts.scans_discarded += removed - std::min(removed, used);
}

void Reference::lose_track(ScanId target, Link link) {
  if (link == Link::forks) {
    case_.found(Violation::split_history, "{} was applied, which does not follow from {}",
                describe(target), describe(head_));
  } else if (following_ || !ever_lost_) {
    case_.has_hole = true;
    case_.run.hole(
        fmt::format("{}: no host's record leads to {}", case_.controller.name, describe(target)));
  }
  if (following_ && target.cycle <= head_.cycle) return;
  following_ = false;
  ever_lost_ = true;
  inputs_.forget_old_samples();
  links_.interrupt();
  if (target.cycle > head_.cycle) ++case_.counts.scans;
  head_ = std::max(head_, target, [](ScanId a, ScanId b) { return a.cycle < b.cycle; });
  reported_.remove_below({head_.cycle + 1, Epoch::none});
}

void Reference::begin_runs(ScanId from) {
  while (starts_.contains(from)) {
    auto start = starts_.extract(starts_.begin());
    if (start.key() == from || start.key().epoch > head_.epoch) {
      begin_run(start.key(), std::move(start.mapped()));
    }
  }
}

void Reference::take_image(const Edition& edition, Bytes image, Cycle from) {
  case_.change_to(edition, from);
  image_ = std::move(image);
  marks_.resize(image_.size() / st::kLineBytes + 1);
}

void Reference::begin_run(ScanId from, Start start) {
  const bool initial = start.image == *start.edition->loaded.initial_image;
  if (following_) {
    judge_restart(from, start);
  } else if (!initial && from.cycle == 0) {
    case_.found(Violation::wrong_start, "the first run did not start from the initial values");
  }
  take_image(*start.edition, std::move(start.image), from.cycle + 1);
  case_.follow_settings();
  inputs_.run_began();
  links_.interrupt();
  counts_.began(image_, initial && runs_ == 0);
  keep_for_lagging_segments();
  head_ = from;
  run_from_ = from.cycle;
  std::ranges::fill(applied_, from.cycle);
  following_ = true;
  time_.reset();
  forces_.reset();
  ++runs_;
  note_savable();
}

void Reference::keep_for_lagging_segments() {
  const Cycle slowest = std::ranges::min(applied_);
  if (slowest > run_from_) of_earlier_runs_.clear();
  for (PastScan& past : past_) {
    if (!past.id || past.id.cycle < slowest) continue;
    const ScanId id = past.id;
    of_earlier_runs_[id] = std::exchange(past, {});
  }
  while (of_earlier_runs_.size() > kMostDepth) of_earlier_runs_.erase(of_earlier_runs_.begin());
}

void Reference::judge_restart(ScanId from, const Start& start) {
  // The stored state may be of a scan that no coupler applied. A run that continues a stopped one
  // names that scan's cycle. A resumed one jumps ahead, so any later scan with its values will do.
  Chain chain;
  const ScanId seen = clients_.newest_seen(from.epoch);
  if (seen.cycle > head_.cycle && trace_back(seen, chain) == Link::to_head) {
    for (; !chain.empty(); chain.pop_back()) run_scan(*chain.back());
  }
  const ScanId released = head_;
  chain = last_scans_before(from);
  const bool continues = from.cycle == (chain.empty() ? head_ : chain.front()->scan.scan).cycle;
  for (; !chain.empty(); chain.pop_back()) {
    if (!continues && first_retained_difference(start) == nullptr) break;
    run_scan(*chain.back());
  }
  const st::Tag* difference = first_retained_difference(start);
  if (difference == nullptr) return;
  if (case_.may_lose_state()) {
    ++case_.counts.rollbacks;
    clients_.rolled_back();
    if (!case_.may_lose_disks()) judge_rollback(start);
  } else if (continues) {
    case_.found(Violation::wrong_start, "a run continued from {}, but not with its value of {}",
                describe(head_), difference->name);
  } else {
    case_.found(Violation::lost_count, "a run started without the value of {} that {} released",
                difference->name, describe(released));
  }
}

void Reference::note_savable() {
  if (std::ssize(savable_) > kOldestSave / case_.period + 2) savable_.pop_front();
  savable_.push_back({head_.cycle, case_.edition, case_.edition->retained_digest(image_)});
}

void Reference::judge_rollback(const Start& start) {
  const std::uint64_t digest = start.edition->retained_digest(start.image);
  // What another program saved cannot be compared.
  const auto saved =
      std::ranges::find_if(savable_.rbegin(), savable_.rend(), [&](const Savable& state) {
        return state.edition != start.edition || state.digest == digest;
      });
  if (saved != savable_.rend()) return clients_.undone(saved->cycle, head_.cycle);
  case_.found(Violation::lost_count,
              "a run started from retained values that no scan had in the {} up to {}, so a disk "
              "lost what it had saved",
              format_duration(kOldestSave), describe(head_));
}

Reference::Chain Reference::last_scans_before(ScanId from) const {
  // The ends of all branches. The one of the highest epoch is tried first.
  std::set<ScanId> ends;
  for (const auto& [key, reported] : reported_.entries()) {
    if (key.first > from.cycle) break;
    if (key.first <= head_.cycle || key.second >= from.epoch) continue;
    ends.erase(reported.scan.previous);
    ends.insert(reported.scan.scan);
  }
  Chain chain;
  for (auto end = ends.rbegin(); end != ends.rend(); ++end) {
    if (trace_back(*end, chain) == Link::to_head) return chain;
  }
  return {};
}

const st::Tag* Reference::first_retained_difference(const Start& start) const {
  Bytes converted;
  const auto in_part = [](const st::Tag& tag) {
    return tag.retained && tag.type->holds_non_retain;
  };
  if (start.edition != case_.edition || std::ranges::any_of(start.edition->tags, in_part)) {
    converted = *start.edition->loaded.initial_image;
    st::carry_over(case_.edition->program().layout(), image_, start.edition->program().layout(),
                   converted, st::Carry::retained_only);
  }
  for (const st::Tag& tag : start.edition->tags) {
    if (!tag.retained) continue;
    const ByteView ours = part_of(converted.empty() ? image_ : converted, tag.region);
    const ByteView theirs = part_of(start.image, tag.region);
    if (tag.bit ? has_bit(ours[0] ^ theirs[0], *tag.bit) : !record::same_bytes(ours, theirs)) {
      return &tag;
    }
  }
  return nullptr;
}

/// The call that sets or releases a force is in its scan as a write of no values.
void Reference::judge_forces(const record::Scanned& scan) {
  if (forces_ && record::same_bytes(*forces_, scan.forces)) return;
  bool asked = false;
  scan.for_each_write([&](ByteView patches) { asked = asked || patches.empty(); });
  if (forces_ && !asked) {
    case_.found(Violation::lost_write, "the forces changed in {}, which no client asked for",
                describe(scan.scan));
  }
  forces_.emplace(scan.forces.begin(), scan.forces.end());
}

void Reference::run_scan(const Reported& reported) {
  make_way();
  const record::Scanned& scan = reported.scan;
  if (time_ && scan.time < *time_) {
    case_.found(Violation::wrong_time, "the scan time went back by {} in {}",
                format_duration(*time_ - scan.time), describe(scan.scan));
  }
  if (time_ && !(scan.ran && ran_)) {
    // This is nothing in a recording of release 0.3.0, whose time went on.
    const Duration passed = case_.period * (std::int64_t{scan.missed} + 1);
    paused_ += std::max(passed - (scan.time - *time_), Duration());
  }
  if (time_ && scan.ran && ran_ && scan.missed == 0 && scan.time - *time_ != case_.period &&
      (case_.edition->loaded.settings || reported.edition->loaded.settings)) {
    case_.found(Violation::wrong_time, "the scan time moved {} in {}, at a period of {}",
                format_duration(scan.time - *time_), describe(scan.scan),
                format_duration(case_.period));
  }
  time_ = scan.time;
  ran_ = scan.ran;

  const CouplerSet couplers_before = case_.couplers();
  if (reported.edition != case_.edition) {
    take_image(*reported.edition, carry_across(*case_.edition, image_, *reported.edition),
               scan.scan.cycle);
    counts_.began(image_, false);
    ++case_.counts.program_changes;
    if (case_.couplers() != couplers_before) ++case_.counts.coupler_changes;
  }
  const st::Program& program = case_.edition->program();
  const Region inputs = program.inputs();
  const ByteSpan area = ByteSpan(image_).subspan(inputs.offset, inputs.size);
  st::InputDifferences(program).put_back(image_);
  inputs_.unwire(couplers_before & ~case_.couplers(), area);
  // Links come after clients' writes, but may lead into the inputs that the scan reports.
  wire::apply_patches(scan.linked, image_, [](Region) {});
  inputs_.take(scan, area);
  scan.for_each_write([&](ByteView patches) {
    wire::apply_patches(patches, image_, [&](Region part) { counts_.written(part, image_); });
    clients_.entered(patches, scan.scan.cycle);
  });
  wire::apply_patches(scan.linked, image_, [&](Region part) { counts_.written(part, image_); });
  links_.took(scan, image_);
  judge_forces(scan);
  inputs_.note_differences(image_);
  replica::apply_forces(scan.forces, image_, [](Region) {});
  if (scan.has_programs_work())
    empty_overridden_queues(program, case_.io(), case_.couplers(), scan, image_);
  const st::Fault fault = scan.has_programs_work()
                              ? program.scan(image_.data(), scan.time, marks_.data())
                              : st::Fault{};
  if (!scan.ran) st::pass_over_scan(image_);
  if (fault && !scan.is_kept) {
    case_.found(Violation::wrong_output, "{} ran through, but the reference faults: {}",
                describe(scan.scan), program.describe(fault));
  } else if (!fault && scan.is_kept) {
    case_.found(Violation::wrong_output, "{} faulted, but the reference runs through",
                describe(scan.scan));
  }
  replica::apply_forces(scan.forces, image_, [](Region) {});
  inputs_.note_differences(image_);
  head_ = scan.scan;
  counts_.scanned(scan, image_, inputs_);
  clients_.scanned(head_, image_);
  links_.scanned(scan, image_);
  remember(reported);
  case_.follow_settings();
  note_savable();
  ++case_.counts.scans;
  ++case_.counts.scans_checked;
  case_.counts.missed_periods += scan.missed;
}

void Reference::deepen() {
  depth_ = std::min(2 * depth_, kMostDepth);
  std::vector<PastScan> deeper(depth_);
  for (PastScan& past : past_) {
    PastScan& place = deeper[past.id.cycle % depth_];
    if (past.id.cycle > place.id.cycle) place = std::move(past);
  }
  past_ = std::move(deeper);
}

void Reference::remember(const Reported& reported) {
  const record::Scanned& scan = reported.scan;
  if (depth_ < kMostDepth && scan.scan.cycle >= std::ranges::min(applied_) + depth_) deepen();
  PastScan& past = past_[scan.scan.cycle % depth_];
  past.id = scan.scan;
  past.host = reported.host;
  past.time = scan.time + paused_;
  past.due = scan.due - scan.missed * case_.period;
  past.began = scan.began;
  past.ended = scan.ended;
  past.ran = scan.ran;
  past.run = runs_;
  past.couplers = case_.couplers();
  past.left_flagged = past.left_unflagged = false;
  past.sampled.assign(inputs_.used().begin(), inputs_.used().end());
  // Outputs past the end of %Q are zero, whatever an earlier program had there.
  past.outputs.assign(wired_output_bytes_, 0);
  const Region area = case_.edition->program().outputs();
  std::copy_n(image_.data() + area.offset, std::min(area.size, wired_output_bytes_),
              past.outputs.data());
  if (listener_) listener_(past);
}

void Reference::finish(bool whole) {
  if (start_of_another_size_ && !other_edition_) {
    case_.found(Violation::wrong_start, "a run started from an image of another program");
  }
  const ScanId seen = clients_.newest_seen(Epoch{std::numeric_limits<std::uint64_t>::max()});
  if (whole && seen.cycle > head_.cycle) {
    const Link link = trace_back(seen, chain_);
    if (link == Link::to_head || link == Link::to_start) run_chain(link);
  }
  counts_.finish();
  clients_.finish(whole && following_ && !ever_lost_);
}

}  // namespace vplc::verify
