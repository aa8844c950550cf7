#include "capture/probe.hpp"

#include "replica/calls/shown_forces.hpp"
#include "replica/state/ledger.hpp"
#include "st/presses.hpp"

namespace vplc::capture {
namespace {

using replica::Force;
using replica::Ledger;

constexpr Region kForceCount{offsetof(Ledger, force_count), sizeof(Ledger::force_count)};
constexpr Region kForces{offsetof(Ledger, forces), sizeof(Ledger::forces)};

std::vector<Force> forces_in(State& state) {
  std::vector<Force> forces(state.read(kForceCount.offset, kForceCount.size)[0]);
  require(forces.size() <= replica::kMaxForces);
  copy_bytes(state.read(kForces.offset, forces.size() * sizeof(Force)),
             reinterpret_cast<std::uint8_t*>(forces.data()));
  return forces;
}

}  // namespace

Probe::Probe(Region region, const Names& names, std::uint32_t ledger_bytes)
    : region_(region), ledger_bytes_(ledger_bytes) {
  std::ranges::copy_if(names.twins(), std::back_inserter(twins_), [&](const st::Twin& twin) {
    return twin.member.offset < region.end() && region.offset < twin.member.end();
  });
}

ByteView Probe::read(State& state) {
  const bool has_presses = st::Presses::any_in(state.read(ledger_bytes_, st::kLineBytes));
  const ByteView own = state.read(ledger_bytes_ + region_.offset, region_.size);
  if (twins_.empty() && !has_presses) return own;
  value_.assign(own.begin(), own.end());
  st::show_presses(state.read(ledger_bytes_, st::kLineBytes), region_, value_);
  if (twins_.empty()) return value_;
  for (const st::Twin& twin : twins_) {
    if (!twin.is_input) continue;
    const ByteView input = state.read(ledger_bytes_ + twin.address, twin.member.size);
    st::show_in_members({twin.address, UINT8_MAX, {input.begin(), input.end()}},
                        {.region = region_, .twins = {&twin, 1}}, value_);
  }
  replica::show_forces(forces_in(state), {.region = region_, .twins = twins_}, value_);
  return value_;
}

std::vector<Region> Probe::sources() const {
  std::vector<Region> all{{ledger_bytes_ + region_.offset, region_.size}};
  for (const Region place : st::Presses::kPlaces)
    all.push_back({ledger_bytes_ + place.offset, place.size});
  for (const st::Twin& twin : twins_)
    all.push_back({ledger_bytes_ + twin.address, twin.member.size});
  if (!twins_.empty()) all.insert(all.end(), {kForceCount, kForces});
  return all;
}

}  // namespace vplc::capture
