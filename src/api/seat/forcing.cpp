#include "api/seat/forcing.hpp"

#include <fmt/core.h>

#include <algorithm>

#include "api/expiry.hpp"
#include "api/forces.hpp"
#include "api/seat/controls.hpp"

namespace vplc::api {
namespace {

using replica::ForceCommand;
using Kind = replica::Request::Kind;

bool still_holds(ForceCommand command, const replica::Force& force,
                 const std::vector<replica::Force>& forces) {
  if (command == ForceCommand::release_all) return forces.empty();
  const auto found = std::ranges::find_if(
      forces, [&](const replica::Force& each) { return each.has_place_of(force); });
  if (found == forces.end()) return command == ForceCommand::release;
  return command == ForceCommand::set && found->value == force.value;
}

client::Reply change_forces(SeatVisit& visit, ForceCommand command, const replica::Force& force,
                            std::string success, std::string refusal) {
  const auto request = visit.new_request(Kind::write);
  request->force_command = command;
  request->force_entry = force;
  // A released variable keeps its value, but a button must not stay on.
  if (command != ForceCommand::set) release_buttons(visit, request->bytes);
  client::Reply reply = visit.submit(request, [&] {
    client::Reply made = visit.perform(request);
    if (!made.done() || !request->force_refused) return made;
    return client::Reply{.result = client::Result::refused, .message = std::move(refusal)};
  });
  if (visit.repeated()) {
    std::vector<replica::Force> forces;
    if (!fetch_forces(visit, forces).done()) return saying(reply, kRepeat);
    if (!still_holds(command, force, forces))
      return saying(reply, fmt::format("{} It has been undone since.", kRepeat));
  }
  if (command != ForceCommand::set || !reply.done() || reply.copies != 0)
    return saying(reply, std::move(success));
  // Only a stored force makes the controller come back stopped.
  reply.message = success +
                  ". NO DISK has this force, so the machine may run without it after a power cut. "
                  "Free or mend the disks of its hosts, and repeat the force.";
  reply.result = client::Result::unknown;
  reply.unsaved = true;
  return reply;
}

}  // namespace

client::Reply fetch_forces(SeatVisit& visit, std::vector<replica::Force>& forces) {
  const auto request = visit.new_request(Kind::read);
  request->forces.resize(replica::kMaxForces);
  client::Reply reply = visit.perform(request);
  if (reply.done()) forces = std::move(request->forces);
  return reply;
}

client::Reply list_forces(SeatVisit& visit) {
  std::vector<replica::Force> forces;
  client::Reply reply = fetch_forces(visit, forces);
  for (const replica::Force& force : forces) add_force(visit.program(), force, reply);
  return reply;
}

client::Reply force_or_release(SeatVisit& visit) {
  const st::Tag tag = visit.program().find_tag(visit.call().tags.front());
  if (visit.call().verb == client::Verb::release) {
    return change_forces(visit, ForceCommand::release, force_on(tag), tag.name + " is released",
                         tag.name + " is not forced");
  }
  const replica::Force force = force_on(visit.program(), tag, visit.call().value);
  return change_forces(visit, ForceCommand::set, force,
                       fmt::format("{} is forced to {}", tag.name,
                                   visit.program().format(st::at_address(tag), force.value)),
                       fmt::format("{} has {} forces, which is the limit. Release one first",
                                   visit.controller().name, replica::kMaxForces));
}

client::Reply release_all(SeatVisit& visit) {
  return change_forces(visit, ForceCommand::release_all, {}, "Nothing is forced any more", "");
}

}  // namespace vplc::api
