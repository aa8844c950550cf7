#include "deploy/rollout/hold_count.hpp"

#include <algorithm>
#include <nlohmann/json.hpp>

#include "replica/state/members.hpp"

namespace vplc::deploy {
namespace {

using Json = nlohmann::json;

/// An empty seat has no disk, and is left out.
std::set<wire::HostId> hosts_in(const wire::Members& members, std::uint64_t places) {
  std::set<wire::HostId> hosts;
  for (const std::size_t place : Bits(places)) hosts.insert(members.hosts[place]);
  hosts.erase(0);
  return hosts;
}

}  // namespace

SeatView view_of_layout(const plant::Plant& plant, const plant::Controller& controller) {
  SeatView view;
  wire::Members& members = view.membership.members;
  for (const std::uint32_t host : controller.seats) {
    const std::size_t seat = controller.seat_of(host).value_or(0);
    view.laid_out.insert(members.hosts[seat] = plant::controller_id(plant.hosts[host].name));
    if (!has_bit(controller.uncounted_seats, seat)) members.seats |= bit(seat);
  }
  return view;
}

std::string encode(const SeatView& view) {
  const wire::Membership& known = view.membership;
  return Json{{"birth", known.birth},         {"epoch", known.since.epoch},
              {"cycle", known.since.cycle},   {"hosts", known.members.hosts},
              {"seats", known.members.seats}, {"former", known.members.former},
              {"laid_out", view.laid_out}}
      .dump();
}

std::optional<SeatView> decode_seat_view(std::string_view text) try {
  const Json json = Json::parse(text);
  SeatView view;
  wire::Membership& known = view.membership;
  json.at("birth").get_to(known.birth);
  json.at("epoch").get_to(known.since.epoch);
  json.at("cycle").get_to(known.since.cycle);
  json.at("hosts").get_to(known.members.hosts);
  json.at("seats").get_to(known.members.seats);
  json.at("former").get_to(known.members.former);
  json.at("laid_out").get_to(view.laid_out);
  return view;
} catch (const Json::exception&) {
  return std::nullopt;
}

HoldCount::HoldCount(const plant::Plant& plant, const plant::Controller& controller)
    : seats_(controller.seats.begin(), controller.seats.end()) {
  for (std::uint32_t host = 0; host < plant.hosts.size(); ++host)
    indexes_[plant::controller_id(plant.hosts[host].name)] = host;
}

void HoldCount::take(const SeatView& view) {
  laid_out_.insert(view.laid_out.begin(), view.laid_out.end());
  if (newest_.follows(view.membership)) return;
  if (view.membership.follows(newest_)) sets_.clear();
  newest_ = view.membership;
  const wire::Members& members = newest_.members;
  sets_.insert(hosts_in(members, members.seats));
  if (members.is_joint()) sets_.insert(hosts_in(members, members.former));
}

std::set<wire::HostId> HoldCount::members() const {
  std::set<wire::HostId> all;
  for (const std::set<wire::HostId>& set : sets_) all.insert(set.begin(), set.end());
  return all;
}

std::set<std::uint32_t> HoldCount::hosts_to_ask() const {
  std::set<std::uint32_t> hosts = seats_;
  for (const wire::HostId member : members()) {
    if (indexes_.contains(member)) hosts.insert(indexes_.at(member));
  }
  return hosts;
}

bool HoldCount::lacks_a_member() const {
  return std::ranges::any_of(members(), [&](wire::HostId member) {
    return laid_out_.contains(member) && !indexes_.contains(member);
  });
}

std::ptrdiff_t HoldCount::count_of(const std::set<wire::HostId>& set,
                                   const std::set<std::uint32_t>& among) const {
  return std::ranges::count_if(set, [&](wire::HostId host) {
    return indexes_.contains(host) && among.contains(indexes_.at(host));
  });
}

bool HoldCount::are_all(const std::set<std::uint32_t>& hosts) const {
  return count_of(members(), hosts) == std::ssize(members());
}

bool HoldCount::are_enough(const std::set<std::uint32_t>& saved) const {
  const auto is_covered = [&](const std::set<wire::HostId>& set) {
    // As at a start, so few members may have successors that only those know of.
    return 2 * count_of(set, saved) > std::ssize(set) &&
           (replica::Members::outlasts_a_disk(static_cast<int>(set.size())) ||
            std::ranges::includes(saved, seats_));
  };
  return !sets_.empty() && std::ranges::all_of(sets_, is_covered);
}

}  // namespace vplc::deploy
