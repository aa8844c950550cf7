#include "api/seat/failures.hpp"

#include <fmt/core.h>

#include "api/expiry.hpp"
#include "api/seat/former_hosts.hpp"
#include "api/seat/off_couplers.hpp"
#include "base/bits.hpp"
#include "base/error.hpp"
#include "replica/calls/pressing.hpp"
#include "replica/start/evidence.hpp"

namespace vplc::api {
namespace {

using replica::Outcome;
using replica::Role;
using Kind = replica::Request::Kind;

const char* doubt_of_press(const replica::Request& request) {
  if (request.repeated) {
    return "has made this write before, but some task may have missed the press. Look at the "
           "machine, and press again with a new id";
  }
  if (replica::presses_only_stops(request)) {
    return "does not run its program now, or this button has been forced or removed. It keeps this "
           "stop for the program, but until its upgrade is committed perhaps not for good. Look at "
           "the machine, and press again";
  }
  return "was halted, or took a stop, during this press, so some tasks may have seen it and others "
         "not. The write's other values were made";
}

client::Reply overtaken(SeatVisit& visit, const replica::Request& request) {
  if (request.missed_write) {
    // The connection stays, since this answer shows that a repeat on it is the later one.
    return {.result = client::Result::refused,
            .message =
                "it may have been sent before another client wrote that value, or a panel has its "
                "turn to write it. Repeat it"};
  }
  if (request.panel && !request.panel->starts && !request.panel->retired) {
    return {.result = client::Result::refused,
            .message = "this press may have been sent before a stop. Repeat it"};
  }
  if (request.panel) {
    return {
        .result = client::Result::refused,
        .message =
            "this start may have been sent before a stop from any client, or a restart. The panel "
            "must connect anew to start",
        .overtaken = true};
  }
  if (request.intent.starts) {
    return {.result = client::Result::refused,
            .message =
                "A LATER STOP has overtaken this start, or may have, or the controller has "
                "faulted or been restarted since. Nothing was written. If it is still "
                "wanted, send it again with a new id",
            .overtaken = true};
  }
  return {.result = client::Result::refused,
          .message =
              fmt::format("A LATER STOP has overtaken this call, or may have, or the controller "
                          "has faulted or been restarted since. {} If it is to run, give a new {}",
                          describe_state(visit, request.scan.cycle), name_of(visit.call().verb)),
          .overtaken = true};
}

std::string_view run_in_the_way(const SeatVisit& visit) {
  const auto& halts = visit.seat().halts;
  if (halts.inputs || halts.link || halts.standby) {
    return "waits in the middle of a task's run, which must end first. End the wait, or use `vplc "
           "stop` to let it give up that run";
  }
  if (visit.may_never_rest()) {
    return "did not confirm the call in time, since a task's run must end first. Repeat the call. "
           "If the runs of its event tasks always overlap, use `vplc stop` first";
  }
  return "did not confirm the call in time, since a task's run must end first. Repeat the call";
}

client::Reply not_saved(SeatVisit& visit) {
  const plant::Controller& controller = visit.controller();
  client::Reply reply{
      .result = client::Result::unknown,
      .message = controller.name + " has taken the change, but a disk has not confirmed it"};
  if (std::ssize(controller.seats) < replica::kFewestSeatsToSpareOne) return reply;
  reply.message += ". If fewer than three of its hosts have a working disk, bring another back";
  // Such a stop may wait for as long as hosts are down, and its sender must hear of the outputs.
  reply.unsaved = visit.call().verb == client::Verb::stop && controller.restarts_unasked;
  return reply;
}

}  // namespace

client::Reply describe_failure(SeatVisit& visit, const replica::Request& request, Outcome outcome) {
  const client::Result unconfirmed =
      request.kind == Kind::read ? client::Result::unavailable : client::Result::unknown;
  const auto failure = [&](client::Result result, std::string_view why) {
    return client::Reply{.result = result,
                         .message = fmt::format("{} {}", visit.controller().name, why)};
  };
  client::Reply reply;
  switch (outcome) {
    case Outcome::done:
      return {.result = client::Result::done};
    case Outcome::not_primary:
      return failure(unconfirmed, "changed hosts or programs during the call");
    case Outcome::busy:
      return failure(client::Result::busy, "has too many calls waiting");
    case Outcome::timed_out:
      if (request.has_met_a_run) return failure(unconfirmed, run_in_the_way(visit));
      return failure(unconfirmed, "did not confirm the call in time");
    case Outcome::not_saved:
      return not_saved(visit);
    case Outcome::expired:
      return expired();
    case Outcome::passed:
      reply = failure(client::Result::unavailable, "took a later change of the same place first");
      reply.passed = true;
      break;
    case Outcome::forgotten:
      return forgotten(visit.controller().name);
    case Outcome::id_in_use:
      return failure(client::Result::bad_input,
                     "has made a change with this id, which differs from this one. Repeat that "
                     "word for word, or fetch a new id for a new change");
    case Outcome::overtaken:
      return overtaken(visit, request);
    case Outcome::faulted:
      visit.await_seat([&] { return visit.seat().cycle >= request.scan.cycle; });
      return failure(client::Result::refused, "is faulted, and only resume restarts it: " +
                                                  visit.program().describe(visit.seat().fault));
    case Outcome::step_active:
      VPLC_INVARIANT(request.change.has_value());
      return failure(client::Result::refused, request.change->active_step->objection());
    case Outcome::no_standby:
      // A block is not tried again, so that its stops can be made alone at once.
      return failure(request.panel && request.panel->stops ? client::Result::refused
                                                           : client::Result::unavailable,
                     "has no standby, and takes no write that only one disk would have. Bring "
                     "another of its hosts back");
    case Outcome::not_yet:
      return failure(client::Result::unavailable,
                     request.presses.empty()
                         ? "has that value already, and waits for a panel to repeat its write"
                         : "takes no press until its tasks have seen the last one end");
    case Outcome::not_running:
      if (request.change) {
        return failure(client::Result::refused,
                       "keeps a Stop press for a button that the new program lacks. Let it run, so "
                       "that it takes that stop. To give it up, force the button and release it");
      }
      return failure(
          client::Result::refused,
          "does not run its program now, so it takes no press. Press again once it runs");
    case Outcome::forced:
      return failure(client::Result::refused,
                     "has a force on the tag that this presses. Release that first");
    case Outcome::press_cut_short:
      reply = failure(client::Result::unknown, doubt_of_press(request));
      reply.unseen = true;
      break;
    case Outcome::running:
      return failure(client::Result::unavailable, "has a running copy, which did not answer");
    case Outcome::newer_elsewhere:
      reply = failure(client::Result::unavailable, "has a newer state on another host");
      reply.ask = request.seat;
      break;
    case Outcome::too_few_hosts:
      // With force, a host on the other side of a cut may yet do it.
      reply = failure(request.force ? client::Result::unavailable : client::Result::refused,
                      "cannot restart until most of its hosts are up. No answer from " +
                          hosts_at(visit, request.silent_seats));
      reply.settled = true;
      break;
    case Outcome::too_few_disks:
      reply = failure(client::Result::unavailable,
                      "cannot restart until most of its hosts' disks take writes. See the alarms "
                      "in `vplc status`");
      reply.settled = true;
      break;
    case Outcome::two_births:
      return failure(
          client::Result::refused,
          fmt::format("has a state on {} that does not descend from that on {}. One is "
                      "another plant's, or from before a rebuild, a move or a forced resume. Bring "
                      "back any host that is down. If most hosts know of a forced resume that gave "
                      "one up, `vplc resume --force` takes the other. Otherwise stop each host "
                      "with the wrong one, move its retained.log away, and start it again",
                      hosts_at(visit, bit(request.seat)),
                      hosts_at(visit, request.displaced_seats)));
    case Outcome::behind:
      return failure(client::Result::unavailable,
                     "has its newest state on a host that lacks the newest revision. See "
                     "`vplc status`");
    case Outcome::former_hosts:
      return failure(client::Result::refused,
                     objection_of_former_hosts(visit, request.force)
                         .value_or("has just been let go by its former hosts. Try again"));
    case Outcome::needs_consent:
      return failure(client::Result::refused,
                     "has stored values that its program would lose. `vplc status` says which. "
                     "Undo the edit, or give them up with `vplc deploy --accept-loss`");
    case Outcome::state_on_lost_disks:
      return failure(
          client::Result::refused,
          fmt::format("may have had confirmed writes on {}, whose data folders were empty or "
                      "damaged, or are older copies. Put the right ones back, or give the writes "
                      "up with `vplc resume --force`. "
                      "If the plant is new, stop its hosts and run `vplc format` for each",
                      hosts_at(visit, request.bad_disks)));
    case Outcome::silent_couplers:
      return failure(
          client::Result::refused,
          fmt::format(
              "may still be running on {}, and driving these couplers, which do not "
              "answer: {}. Bring them back, or switch them off and name each with `--force --off`",
              hosts_at(visit, request.silent_seats),
              couplers_at(visit.controller().io, request.silent_posts)));
    case Outcome::state_on_silent_host:
      if (std::popcount(request.silent_seats) == 1 && !visit.plant().trusts_disks &&
          std::ssize(visit.controller().seats) < replica::kFewestSeatsToSpareOne) {
        return failure(client::Result::refused,
                       fmt::format("needs {}. It may still be running there, or have a confirmed "
                                   "write that the others lack if one of their disks was put back "
                                   "to an older copy. Bring it back, or go on without it by `vplc "
                                   "resume --force`. For the next time, see `trust_disks`",
                                   hosts_at(visit, request.silent_seats)));
      }
      return failure(client::Result::refused,
                     fmt::format("needs {}. A host that does not answer may have a confirmed "
                                 "write that the others lack, or still be running it. Bring each "
                                 "back, or give up any such write with `vplc resume --force`",
                                 hosts_at(visit, request.silent_seats)));
  }
  return reply;
}

client::Reply no_seat(const plant::Controller& controller) {
  return {.message = controller.name + " has no seat on this host", .settled = true};
}

client::Reply elsewhere(const plant::Controller& controller, const replica::SeatStatus& seat) {
  if (seat.role == Role::lost || seat.role == Role::vacant) {
    return {.message = controller.name +
                       " is lost or cut off: no host that answers has a running copy. See `vplc "
                       "status` before `vplc resume`",
            .settled = true};
  }
  client::Reply reply{.message = controller.name + " has no primary that answers"};
  if (seat.primary != wire::kNoSeat) reply.ask = seat.primary;
  return reply;
}

std::string describe_state(SeatVisit& visit, wire::Cycle cycle) {
  visit.await_seat(
      [&] { return visit.seat().role != Role::primary || visit.seat().cycle >= cycle; });
  if (visit.seat().role != Role::primary) return "See `vplc status`.";
  const char* const state = visit.seat().halts.fault                 ? "faulted"
                            : visit.seat().halts.by_operator         ? "stopped"
                            : visit.seat().halts != replica::Halts() ? "waiting to run"
                                                                     : "running already";
  return fmt::format("{} is {}.", visit.controller().name, state);
}

std::string hosts_at(const SeatVisit& visit, std::uint64_t seats) {
  std::string names;
  for (const std::size_t seat : Bits(seats)) {
    if (const std::optional<std::uint32_t> host = visit.controller().host_at(seat)) {
      names += (names.empty() ? "" : ", ") + visit.plant().hosts[*host].name;
    }
  }
  return names.empty() ? "a seat that has no host" : names;
}

}  // namespace vplc::api
