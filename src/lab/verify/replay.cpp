#include "lab/verify/replay.hpp"

#include <fmt/core.h>

#include <algorithm>
#include <cstring>
#include <set>
#include <utility>

#include "base/bits.hpp"
#include "base/error.hpp"
#include "lab/verify/overrides.hpp"
#include "record/events.hpp"
#include "replica/calls/force.hpp"
#include "st/halt_mark.hpp"
#include "st/presses.hpp"
#include "wire/patch.hpp"

namespace vplc::verify {
namespace {

using wire::Cycle;
using wire::ScanId;

/// One controller's events. They point into `batches`.
struct History {
  History(const record::Recording& recording, std::uint32_t controller) {
    recording.read(controller, [this](const record::Batch& batch, std::uint32_t /*file*/) {
      const Bytes& bytes = batches.emplace_back(batch.bytes.begin(), batch.bytes.end());
      batch.source.role == record::Role::host ? add_host_event(bytes) : add_field_events(bytes);
    });
  }

  void add_host_event(ByteView bytes) {
    wire::Reader reader(bytes);
    record::HostEvent event;
    if (!record::read_event(reader, event)) return;
    if (const auto* start = std::get_if<record::Started>(&event)) starts[start->from] = *start;
    if (const auto* scan = std::get_if<record::Scanned>(&event)) {
      // A recorder that was killed and started again may have kept one twice.
      if (scans.try_emplace(scan->scan, *scan).first->second.began != scan->began) {
        throw InputError(
            fmt::format("the recording has two scans with cycle {} and one epoch, so it mixes "
                        "separate runs of the plant",
                        scan->scan.cycle));
      }
    }
    const auto* reached = std::get_if<record::Reached>(&event);
    if (reached != nullptr && reached->is(replica::Milestone::secured))
      released.insert({reached->epoch, reached->cycle});
  }

  void add_field_events(ByteView bytes) {
    record::FieldEvents events(bytes);
    for (record::FieldEvent event; events.next(event);) {
      const auto* frame = std::get_if<record::Applied>(&event);
      if (frame == nullptr) continue;
      frames.emplace(frame->scan, *frame);
      released.insert(frame->scan);
    }
  }

  /// The first scan from `cycle` on that was released, or else the last one of all.
  [[nodiscard]] ScanId applied_near(std::optional<Cycle> cycle) const {
    ScanId found;
    for (const ScanId scan : released) {
      if (!scans.contains(scan)) continue;
      found = scan;
      if (cycle && scan.cycle >= *cycle) break;
    }
    return found;
  }

  /// Says so if couplers applied scans after `last`, which is the last that a host recorded.
  [[nodiscard]] std::string unrecorded_after(ScanId last) const {
    const ScanId newest = *released.rbegin();
    if (newest == last) return {};
    return fmt::format(
        "The couplers went on to cycle {}, but the host that made those scans was not recorded",
        newest.cycle);
  }

  /// The scans from the start of its run up to `cycle` that `applied` builds on.
  [[nodiscard]] std::vector<const record::Scanned*> leading_to(ScanId applied, Cycle cycle) const {
    std::vector<const record::Scanned*> chain;
    for (ScanId id = applied; !starts.contains(id);) {
      const auto found = scans.find(id);
      if (found == scans.end() || found->second.previous.cycle >= id.cycle) {
        throw InputError(fmt::format(
            "the recording lacks cycle {}, and a replay needs every scan since the start",
            id.cycle));
      }
      if (id.cycle <= cycle) chain.push_back(&found->second);
      id = found->second.previous;
    }
    std::ranges::reverse(chain);
    return chain;
  }

  std::deque<Bytes> batches;
  /// By the scan that the run starts after.
  std::map<ScanId, record::Started> starts;
  std::map<ScanId, record::Scanned> scans;
  std::multimap<ScanId, record::Applied> frames;
  /// Applied by a coupler, or secure if there is none.
  std::set<ScanId> released;
};

/// False if the program faults and the recorded scan did not, or the other way round.
bool run_scan(const st::Program& program, const record::Scanned& scan, Bytes& image, Bytes& marks) {
  const ByteSpan inputs = ByteSpan(image).subspan(program.inputs().offset, program.inputs().size);
  if (scan.inputs.size() > inputs.size()) return false;
  std::fill(std::ranges::copy(scan.inputs, inputs.begin()).out, inputs.end(), 0);
  scan.for_each_write(
      [&](ByteView patches) { wire::apply_patches(patches, image, [](Region) {}); });
  wire::apply_patches(scan.linked, image, [](Region) {});
  replica::apply_forces(scan.forces, image, [](Region) {});
  const bool faults =
      scan.has_programs_work() && program.scan(image.data(), scan.time, marks.data());
  if (faults != scan.is_kept) return false;
  if (!scan.ran) st::pass_over_scan(image);
  replica::apply_forces(scan.forces, image, [](Region) {});
  return true;
}

/// `area` is the program's %Q. Outputs past its end are zero.
bool has_outputs_of(const record::Applied& frame, const IoMap& io, ByteView area) {
  wire::Reader applied(frame.outputs);
  for (const std::size_t index : Bits(frame.couplers & io.all())) {
    const Region place = io.couplers[index].outputs;
    std::size_t at = place.offset;
    for (const std::uint8_t byte : applied.raw(place.size)) {
      if (byte != (at < area.size() ? area[at] : 0)) return false;
      ++at;
    }
  }
  return true;
}

/// Couplers may have been added since. A start of release 0.4.0 does not say, so any wiring fits.
bool fits(const IoMap& io, const record::Started& start) {
  const std::size_t count = start.outputs.size() / sizeof(Region);
  for (std::size_t index = 0; index < std::min(count, io.couplers.size()); ++index) {
    const Region& place = io.couplers[index].outputs;
    if (std::memcmp(&start.outputs[index * sizeof place], &place, sizeof place) != 0) return false;
  }
  return true;
}

/// Those that the run can have had. One that lacks some of its couplers would check less.
std::vector<IoMap> wirings_of(const record::Started& start, std::vector<IoMap> wirings) {
  std::erase_if(wirings, [&](const IoMap& io) { return !fits(io, start); });
  if (wirings.empty()) {
    throw InputError(
        "the run began with a wiring that neither the description nor a revision has. Use the one "
        "that was running");
  }
  const auto is_short = [&](const IoMap& io) {
    return io.couplers.size() < start.outputs.size() / sizeof(Region);
  };
  if (!std::ranges::all_of(wirings, is_short)) std::erase_if(wirings, is_short);
  return wirings;
}

Replayed run_chain(const History& history, const Subject& subject,
                   std::span<const record::Scanned* const> chain, std::vector<IoMap> wirings) {
  const record::Started& start = history.starts.at(chain.front()->previous);
  wirings = wirings_of(start, std::move(wirings));
  wire::Digest running = start.edition.value != 0 ? start.edition : chain.front()->edition;
  const Edition* edition = subject.find_edition(running.value);
  if (edition == nullptr) {
    throw InputError(fmt::format("the run began with {}", kUnknownProgram));
  }
  Bytes image(start.image.begin(), start.image.end());
  Bytes marks;
  IoMap map = subject.controller->io;
  for (const record::Scanned* scan : chain) {
    if (const Settings* settings = settings_of(*subject.controller, *edition))
      put_settings(map, *settings);
    bool same = image.size() == edition->loaded.initial_image->size();
    if (same && std::exchange(running, scan->edition) != scan->edition) {
      const Edition* next = subject.find_edition(running.value);
      if (next == nullptr) {
        throw InputError(fmt::format("cycle {} changed to {}", scan->scan.cycle, kUnknownProgram));
      }
      image = carry_across(*edition, image, *next);
      edition = next;
    }
    const st::Program& program = edition->program();
    marks.resize(image.size() / st::kLineBytes + 1);
    if (same && scan->has_programs_work())
      empty_overridden_queues(program, map, map.driven_by(edition->loaded.rewired), *scan, image);
    same = same && run_scan(program, *scan, image, marks);
    for (auto [frame, end] = history.frames.equal_range(scan->scan); same && frame != end;
         ++frame) {
      const ByteView area =
          ByteView(image).subspan(program.outputs().offset, program.outputs().size);
      const record::Applied& applied = frame->second;
      std::erase_if(wirings, [&](const IoMap& io) { return !has_outputs_of(applied, io, area); });
      same = !wirings.empty();
    }
    if (same) continue;
    throw InputError(fmt::format(
        "this program does not give the recorded outputs in cycle {}. Use the one that was running",
        scan->scan.cycle));
  }
  return {chain.back()->scan, edition, std::move(image)};
}

}  // namespace

Replayed replay(const record::Recording& recording, const Subject& subject,
                std::optional<Cycle> cycle, std::span<const IoMap> later_wirings) {
  const plant::Controller& controller = *subject.controller;
  const History history(recording, controller.id);
  const ScanId applied = history.applied_near(cycle);
  if (!applied) {
    throw InputError(
        "the recording has no scan of " + controller.name +
        (controller.io.segments.empty() ? " that became secure" : " that a coupler applied"));
  }
  const Cycle wanted = cycle.value_or(applied.cycle);
  if (wanted > applied.cycle) {
    const std::string rest = history.unrecorded_after(applied);
    throw InputError(fmt::format("the recording ends at cycle {}{}{}", applied.cycle,
                                 rest.empty() ? "" : ". ", rest));
  }
  const std::vector<const record::Scanned*> chain = history.leading_to(applied, wanted);
  if (chain.empty()) {
    throw InputError(
        fmt::format("the recording has no cycle {}. The next that a coupler applied is {}", wanted,
                    applied.cycle));
  }

  std::vector<IoMap> wirings(later_wirings.begin(), later_wirings.end());
  wirings.push_back(controller.io);
  Replayed replayed = run_chain(history, subject, chain, std::move(wirings));
  replayed.later_run = !cycle && history.starts.rbegin()->first > applied;
  if (!cycle) replayed.unrecorded = history.unrecorded_after(applied);
  return replayed;
}

}  // namespace vplc::verify
