#include "api/program/scans.hpp"

#include <mutex>

#include "base/error.hpp"
#include "capture/budget.hpp"
#include "capture/probe.hpp"
#include "capture/recorder.hpp"
#include "listing/changes.hpp"
#include "replica/state/ledger.hpp"
#include "st/links.hpp"
#include "st/presses.hpp"

namespace vplc::api {
namespace {

using replica::kLedgerBytes;

replica::Ledger ledger_of(ByteView state) {
  replica::Ledger ledger;
  std::memcpy(&ledger, state.data(), sizeof ledger);
  capture::require(ledger.force_count <= ledger.forces.size());
  return ledger;
}

}  // namespace

FilmedScans::FilmedScans(const capture::Film& film, const st::Program& program,
                         std::uint64_t edition)
    : film_(film), program_(program), edition_(edition) {
  if (film.ledger_bytes != kLedgerBytes)
    throw InputError("another release saved this capture, so it can only be plotted");
}

listing::Scan FilmedScans::at(capture::Cycle cycle) {
  const std::size_t size = program_.initial_image().size();
  before_.clear();
  after_.clear();
  capture::State state = film_.before;
  for (const auto& strip : film_.strips) {
    strip->for_each([&](const capture::Frame& frame) {
      if (frame.cycle > std::min(cycle, film_.label.last)) return;
      if (frame.cycle == cycle && strip->edition != edition_)
        throw InputError("this scan ran another version of the program, so it can only be plotted");
      state.play(frame);
      if (frame.cycle + 1 < cycle || strip->edition != edition_) return;
      const ByteView bytes = state.read(0, kLedgerBytes + size);
      (frame.cycle == cycle ? after_ : before_).assign(bytes.begin(), bytes.end());
      time_ = frame.time;
    });
  }
  if (after_.empty()) throw capture::NotHere("has not recorded that scan");
  const replica::Ledger ledger = ledger_of(after_);
  const ByteSpan after = ByteSpan(after_).subspan(kLedgerBytes);
  st::show_presses(after, {0, static_cast<std::uint32_t>(size)}, after);
  listing::Scan scan{.after = after, .ran = !ledger.halted(), .time = ledger.time};
  // A press is a write before each scan that it lasts.
  if (!before_.empty() && !st::Presses(ByteView(before_).subspan(kLedgerBytes)).is_held() &&
      !st::Presses::any_in(after)) {
    const replica::Ledger earlier = ledger_of(before_);
    if (earlier.write_count == ledger.write_count && earlier.run_began == ledger.run_began)
      scan.before = ByteView(before_).subspan(kLedgerBytes);
  }
  for (const replica::Force& force : ledger.active_forces()) {
    capture::require(std::size_t{force.offset} + force.size <= size);
    scan.forced.push_back({{force.offset, force.size}, force.mask});
  }
  if (program_.links() == nullptr) return scan;
  for (const st::Feed& feed : program_.links()->feeds) {
    for (const st::Inlet& inlet : feed.inlets) {
      for (const st::LinkEnd& end : {inlet.end, inlet.valid.value_or(inlet.end)})
        scan.given.push_back({end.region, end.mask});
    }
  }
  return scan;
}

const capture::Strip& strip_of(const capture::Film& film, capture::Cycle cycle) {
  capture::require(!film.strips.empty());
  const capture::Strip* chosen = film.strips[0].get();
  for (const auto& strip : film.strips) {
    strip->for_each([&](const capture::Frame& frame) {
      if (frame.cycle <= cycle) chosen = strip.get();
    });
  }
  return *chosen;
}

listing::Json changes_in(const capture::Film& film, capture::Cycle cycle) {
  const capture::Strip& chosen = strip_of(film, cycle);
  std::uint32_t size = 0;
  for (const st::Tag& tag : chosen.names->all()) size = std::max(size, tag.region.end());
  const listing::Names names(chosen.names->all());
  capture::Probe image({0, static_cast<std::uint32_t>(st::align_up(size, st::kLineBytes))},
                       *chosen.names, film.ledger_bytes);
  const auto play = [&](const listing::ScanVisitor& visit) {
    capture::State state = film.before;
    for (const auto& strip : film.strips) {
      strip->for_each([&](const capture::Frame& frame) {
        state.play(frame);
        if (strip->edition == chosen.edition && frame.cycle >= film.label.first &&
            frame.cycle <= film.label.last)
          visit(frame.cycle, image.read(state));
      });
    }
  };
  // Each can take 50 MB.
  static std::mutex one_at_a_time;
  const std::scoped_lock lock(one_at_a_time);
  const capture::Tidying tidying;
  return listing::rarest_changes(names, play, cycle);
}

}  // namespace vplc::api
