#include "deploy/plan/seating.hpp"

#include <algorithm>

#include "base/bits.hpp"

namespace vplc::deploy {
namespace {

using Names = std::vector<std::string>;

bool has(const Names& names, const std::string& name) {
  return std::ranges::count(names, name) > 0;
}

std::uint64_t seats_where(const Placement& placement, const auto& test) {
  std::uint64_t seats = 0;
  for (std::size_t seat = 0; seat < placement.seats.size(); ++seat)
    seats |= test(placement.seats[seat]) ? bit(seat) : 0;
  return seats;
}

std::uint64_t hosted_in(const Placement& placement) {
  return seats_where(placement, std::not_fn(&std::string::empty));
}

Names others_than(const Placement& placement, const Names& hosts) {
  Names others = placement.preferred();
  std::erase_if(others, std::bind_front(has, hosts));
  return others;
}

/// A number that has never been used comes first, so that few hosts ever share one.
bool give_a_number(const std::string& host, Placement& placement) {
  const std::uint64_t free = placement.uncounted & ~hosted_in(placement);
  if (placement.seats.size() == kMaxSeats && free == 0) return false;
  const std::size_t seat =
      placement.seats.size() < kMaxSeats ? placement.seats.size() : *Bits(free);
  placement.seats.resize(std::max(placement.seats.size(), seat + 1));
  placement.seats[seat] = host;
  placement.uncounted |= bit(seat);
  return true;
}

}  // namespace

Placement step_towards(const Placement& now, const Names& hosts,
                       std::optional<std::uint8_t> members) {
  Placement next = now;
  if (members) {
    next.uncounted = (bit(now.seats.size()) - 1) & ~std::uint64_t{*members};
    for (const std::size_t seat : Bits(std::uint64_t{now.closed} & next.uncounted)) {
      if (!has(hosts, now.seats[seat])) next.seats[seat].clear();
    }
  }
  std::size_t unplaced = 0;
  for (const std::string& host : hosts) {
    if (!has(next.seats, host) && !give_a_number(host, next)) ++unplaced;
  }
  Names order = hosts;
  std::ranges::copy(others_than(now, hosts), std::back_inserter(order));
  next.prefer(order);
  // As many stay as are still waiting for a number, but one at least has to make room.
  Names leaving = others_than(next, hosts);
  if (!leaving.empty())
    leaving.erase(leaving.begin(),
                  leaving.begin() + std::min<std::ptrdiff_t>(unplaced, std::ssize(leaving) - 1));
  next.closed = seats_where(next, std::bind_front(has, leaving));
  const bool has_counted_hole = (bit(next.seats.size()) - 1) != (hosted_in(next) | next.uncounted);
  if (now.founding == 0 && (next.seats != now.seats || next.closed != 0 || has_counted_hole))
    next.founding = plant::Plant::founding_of(now.seats);
  return next;
}

Placement arrived_at(Placement now, const Names& hosts) {
  now = step_towards(now, hosts, std::nullopt);
  while (now.closed != 0)
    now = step_towards(now, hosts, hosted_in(now) & ~std::uint64_t{now.closed});
  return now;
}

std::optional<std::uint8_t> members_in(const client::ControllerStatus& status) {
  if (status.counted_seats == 0 || status.seats_changing) return std::nullopt;
  return status.counted_seats;
}

SeatChanges::SeatChanges(const plant::Plant& plant, const client::PlantStatus& status,
                         Placements now, const Placements& wanted)
    : now_(std::move(now)) {
  std::set<std::string> in_service;
  for (std::size_t host = 0; host < plant.hosts.size(); ++host) {
    if (status.hosts[host] && !status.hosts[host]->draining)
      in_service.insert(plant.hosts[host].name);
  }
  for (const plant::Controller& controller : plant.controllers) {
    const Placement& old = now_.at(controller.name);
    const auto next = wanted.find(controller.name);
    if (next == wanted.end() || next->second.seats == old.seats) continue;
    Way& way = ways_[controller.name] = {old.preferred(), next->second.preferred()};
    std::ranges::copy_if(way.to, std::back_inserter(way.by), [&](const std::string& host) {
      return has(way.from, host) || in_service.contains(host);
    });
  }
}

bool SeatChanges::advance(const plant::Plant& plant, const client::PlantStatus& status) {
  bool has_news = false;
  for (std::size_t index = 0; index < plant.controllers.size(); ++index) {
    const auto found = ways_.find(plant.controllers[index].name);
    if (found == ways_.end()) continue;
    auto& [name, way] = *found;
    Placement& now = now_.at(name);
    way.members = members_in(status.controllers[index]);
    if (way.by.empty() || others_than(now, way.to).empty()) continue;
    Placement next = step_towards(now, way.by, way.members);
    // Seats that are only to be freed can wait for the last revision.
    if (next.founding == now.founding && (next.closed & ~now.closed) == 0 &&
        others_than(next, now.seats).empty())
      continue;
    now = std::move(next);
    way.members.reset();
    has_news = true;
  }
  return has_news;
}

std::map<std::string, Names> SeatChanges::awaited() const {
  std::map<std::string, Names> hosts;
  for (const auto& [name, way] : ways_) {
    Names left = others_than(step_towards(now_.at(name), way.to, way.members), way.to);
    if (!left.empty()) hosts[name] = std::move(left);
  }
  return hosts;
}

void SeatChanges::finish(Placements& wanted) const {
  for (const auto& [name, way] : ways_) {
    const Placement last = step_towards(now_.at(name), way.to, way.members);
    Placement& placement = wanted.at(name);
    placement = {last.seats, placement.pinned, placement.period_class, placement.phase_ns,
                 last.order, last.closed,      last.uncounted,         last.founding};
  }
}

SeatChanges::Placements SeatChanges::given_up() const {
  Placements placements = now_;
  for (const auto& [name, way] : ways_) {
    // Newcomers may be members by now, and do no harm.
    Placement& placement = placements.at(name);
    Names hosts = way.from;
    std::erase_if(hosts, [&](const std::string& host) { return !has(placement.seats, host); });
    std::ranges::copy(others_than(placement, way.from), std::back_inserter(hosts));
    placement = step_towards(placement, hosts, std::nullopt);
  }
  return placements;
}

}  // namespace vplc::deploy
