#include "api/seat/run_state.hpp"

#include <fmt/ranges.h>

#include <cmath>

#include "api/expiry.hpp"
#include "api/seat/controls.hpp"
#include "api/seat/failures.hpp"
#include "api/seat/former_hosts.hpp"
#include "api/seat/off_couplers.hpp"
#include "api/warm_restart.hpp"
#include "st/kept_scan.hpp"
#include "st/links.hpp"
#include "st/prescan.hpp"
#include "wire/patch.hpp"

namespace vplc::api {
namespace {

using replica::Role;
using replica::RunCommand;
using Kind = replica::Request::Kind;

std::string describe_restart(const replica::Request& request) {
  if (!request.scan) {
    return "No host that is up has a saved state. All retained values are lost, and it starts "
           "from its initial values.";
  }
  const wire::Cycle restored = request.scan.cycle;
  const std::string loss =
      request.last_applied > restored
          ? fmt::format(
                "Couplers had applied cycle {}. The changes of every scan after {} are lost.",
                request.last_applied, restored)
          : "No coupler reports a later cycle. If there were later scans, their changes are lost.";
  const std::string age =
      request.age < Duration()
          ? "of unknown age: this host's clock is behind the time of its saving"
          : fmt::format("saved {:.1f} s ago by its host's clock", to_ms(request.age) / 1000);
  return fmt::format("Restored cycle {}, {}. {}", restored, age, loss);
}

std::string describe_doubt(const replica::Request& request) {
  using replica::StopDoubt;
  std::string forces = request.lost_forces == 0
                           ? ""
                           : fmt::format(" Forces that are GONE: {}.", request.lost_forces);
  if (!request.begins_stopped()) return forces;
  return forces +
         fmt::format(
             " It is STOPPED, since {}. Check its values, and then give `vplc start`.",
             request.doubt == StopDoubt::none           ? "a force may have held an output off"
             : request.doubt == StopDoubt::missing_disk ? "a missing disk may have had a stop"
             : request.doubt == StopDoubt::one_disk
                 ? "one disk may have been its last, and no other can show that it got no stop"
                 : "it ran on for seconds after the newest saved state, and may have got a stop");
}

std::string describe_repeat(SeatVisit& visit) {
  return fmt::format("{} {}", kRepeat, describe_state(visit, visit.entered()));
}

/// Of those `couplers` that the program drives.
std::string names_where(SeatVisit& visit, CouplerSet couplers,
                        const std::function<bool(const CouplerMap&)>& wanted) {
  const IoMap& io = visit.controller().io;
  std::vector<std::string> names;
  for (const std::size_t number : Bits(couplers & io.driven_by(visit.loaded().rewired))) {
    if (wanted(io.couplers[number])) names.push_back(io.couplers[number].name);
  }
  return fmt::to_string(fmt::join(names, ", "));
}

std::string describe_stop(SeatVisit& visit) {
  const replica::SeatStatus& seat = visit.seat();
  const IoMap& io = visit.controller().io;
  const bool sends_safe =
      seat.role == Role::primary && seat.cycle >= visit.entered() && !is_running(seat.state);
  CouplerSet adapters = 0;
  bool has_enip = false;
  Duration timeout{};
  for (const DeviceMap& device : io.devices) {
    if (!sends_safe || !device.is_cyclic() ||
        !has_bit(seat.valid_couplers & ~seat.safe_couplers, device.coupler))
      continue;
    adapters |= only(device.coupler);
    has_enip = has_enip || device.enip;
    if (device.enip) timeout = std::max(timeout, device.enip->timeout());
    if (device.profinet) timeout = std::max(timeout, device.profinet->timeout());
  }
  const auto has_outputs = [](const CouplerMap& each) { return each.outputs.size > 0; };
  const std::string unknown = names_where(visit, ~seat.safe_couplers & ~adapters, has_outputs);
  const std::string pending = names_where(visit, adapters, has_outputs);
  if (unknown.empty() && pending.empty() && !seat.owes_removed)
    return "Stopped. Its outputs are at their safe values.";
  std::string text = "Stopped, but OUTPUTS MAY STILL BE ON.";
  if (seat.owes_removed)
    text += " A device that a deploy has removed has not taken its safe values.";
  if (!pending.empty()) {
    text += fmt::format(
        " These {} are being sent their safe values, but {} acknowledges none: {}. "
        "They count as safe once they have outlived their connection's timeout, which takes {:.0f} "
        "s{}. Repeat the stop then.",
        has_enip ? "adapters" : "stations", has_enip ? "EtherNet/IP" : "PROFINET", pending,
        std::ceil(to_ms(timeout * 5 / 4) / 1000),
        has_enip ? ", or at least 13 s on a new connection" : "");
  }
  if (!unknown.empty()) text += " These couplers have not confirmed their safe values: " + unknown;
  return text;
}

std::string advice_on_stop(const SeatVisit& visit) {
  return visit.seat().halts.by_operator ? " Only `vplc start` ends its stop." : "";
}

const char* state_after_fault(const st::Program& program, ByteView image) {
  if (st::keeps_faulted_scan(program, image)) return "as the fault routine left them";
  return st::may_keep_faulted_scans(program)
             ? "as a fault routine left them, or if none ran, as before the scan that faulted"
             : "as before the scan that faulted";
}

client::Reply clear_fault(SeatVisit& visit) {
  Bytes image;
  if (client::Reply reply = visit.fetch_image(image); !reply.done()) return reply;
  const std::string fault = visit.program().describe(visit.seat().fault);
  const client::Reply reply =
      visit.change(warm_restart_patches(visit.loaded(), image), RunCommand::run);
  if (visit.repeated()) return saying(reply, describe_repeat(visit));
  return saying(
      reply, fmt::format("Restarted after the fault at {}. Retained variables are {}. "
                         "All others have their initial values.{}",
                         fault, state_after_fault(visit.program(), image), advice_on_stop(visit)));
}

/// Logix runs its prescan on entering Run mode, so that no sealed-in coil starts a motor unasked.
/// For any other program, this is empty.
Bytes prescan_patches(const st::Program& program) {
  Bytes patches;
  for (const st::Tag& tag : program.tags()) {
    if (tag.name == st::kPrescanned)
      wire::append_patch(patches, {.offset = tag.region.offset, .bytes = Bytes{0}});
  }
  return patches;
}

std::string describe_displaced(SeatVisit& visit, const replica::Request& request) {
  if (request.displaced_seats == 0) return "";
  return fmt::format(
      " The states on {} go back to another start from initial "
      "values, and are set aside in their data folders.",
      hosts_at(visit, request.displaced_seats));
}

/// A restart starts no stopped program, and clears no fault. Its id is entered all the same, or
/// its repeat could be taken for a new `resume`.
client::Reply not_lost(SeatVisit& visit) {
  const auto request = visit.new_request(Kind::write);
  client::Reply reply = visit.submit(request, [&] { return visit.perform(request); });
  if (!reply.done()) return reply;
  reply.not_lost = !request->began_run;
  if (visit.repeated()) return saying(std::move(reply), describe_repeat(visit));
  const std::string state = describe_state(visit, visit.entered());
  return saying(std::move(reply),
                "It is not lost, so nothing was changed. " + state + advice_on_stop(visit));
}

}  // namespace

client::Reply start_or_resume(SeatVisit& visit) {
  if (client::Reply reply = visit.refresh_seat(); !reply.done()) return reply;
  const replica::SeatStatus before = visit.seat();
  if (visit.call().verb == client::Verb::resume && before.halts.need_operator())
    return before.halts.fault ? clear_fault(visit) : not_lost(visit);
  const Bytes prescan = before.halts.by_operator ? prescan_patches(visit.program()) : Bytes();
  Bytes patches = prescan;
  // A retained button keeps the value of a force that the restart has dropped.
  if (before.halts.by_operator && before.unrun) release_buttons(visit, patches);
  // Even with nothing to do: an earlier attempt is not done until it is saved, and a later one
  // must be known for a repeat. But this one must not undo a stop that comes meanwhile.
  const client::Reply reply =
      visit.change(patches, before.halts.need_operator() ? RunCommand::start : RunCommand::none);
  if (visit.repeated()) return saying(reply, describe_repeat(visit));
  if (before.lacks_inputs && before.silent_feeds != 0) {
    return saying(
        reply, fmt::format("Not running yet. It waits for inputs, and has no valid links from {}",
                           fmt::join(st::senders_of(visit.program(), before.silent_feeds), ", ")));
  }
  if (before.lacks_inputs) {
    std::string awaited = names_where(visit, ~before.valid_couplers, &CouplerMap::is_vital);
    // One that holds its inputs is also awaited after a deploy that reads more of them.
    if (before.unrun || awaited.empty())
      awaited = names_where(visit, ~before.valid_couplers, &CouplerMap::is_needed_to_start);
    return saying(reply,
                  "Not running yet. It will run by itself once these couplers answer: " + awaited);
  }
  if (before.halts.standby) return saying(reply, "Not running yet. It waits for a standby.");
  if (!before.halts.by_operator)
    return saying(reply, visit.controller().name + " is running already.");
  if (!prescan.empty())
    return saying(reply, "Started with a prescan and a first scan, as Logix enters Run mode.");
  return saying(reply, before.unrun
                           ? "Started. It was restarted while it was stopped, so only its "
                             "retained variables are as before. All others, and timers that "
                             "are not retained, have their initial values."
                           : "Started where it had stopped. Nothing is lost.");
}

/// It reads nothing first, so that it enters the very next scan.
client::Reply stop(SeatVisit& visit) {
  client::Reply reply = visit.change({}, RunCommand::stop);
  if (!reply.done() && !reply.unsaved) return reply;
  const auto is_undone = [&] {
    return visit.seat().role == Role::primary && visit.seat().cycle >= visit.entered() &&
           !visit.seat().halts.by_operator;
  };
  visit.await_seat([&] {
    return visit.seat().role != Role::primary || is_undone() ||
           (visit.seat().cycle >= visit.entered() && !is_running(visit.seat().state) &&
            (visit.seat().valid_couplers & ~visit.seat().safe_couplers) == 0);
  });
  if (is_undone()) {
    reply.unsaved = false;
    return saying(std::move(reply), fmt::format("{} {} HAS BEEN STARTED SINCE.",
                                                visit.repeated() ? kRepeat : "The stop was made.",
                                                visit.controller().name));
  }
  reply.message = describe_stop(visit);
  if (reply.unsaved) {
    reply.message += reply.message.ends_with('.') ? " " : ". ";
    reply.message +=
        "FEWER THAN THREE DISKS have this stop, so a restart after a power cut may miss it. Bring "
        "another of its hosts back, or mend its disk, and repeat the stop.";
    return reply;
  }
  if (reply.copies == 0) {
    reply.message += reply.message.ends_with('.') ? " " : ". ";
    reply.message +=
        "NO DISK has this stop, so the machine may run again after a power cut. Free or mend the "
        "disks of its hosts, and repeat the stop.";
    reply.result = client::Result::unknown;
    reply.unsaved = true;
    return reply;
  }
  const bool has_spare = visit.controller().seats.size() > 2;
  if (has_spare && reply.copies == 1 && visit.await_seat([&] {
        return visit.seat().members != 0 || visit.seat().role != Role::primary;
      })) {
    // It was alone only for a moment. A repeat is confirmed by the disks that it has now.
    client::Reply again = visit.change({}, RunCommand::stop);
    if (!again.done())
      return {.result = client::Result::unknown, .message = std::move(again.message)};
    reply.copies = again.copies;
    reply.lacks_receipt = again.lacks_receipt;
  }
  return visit.confirm_on_two_disks(std::move(reply), "stop",
                                    "is put back to an older copy, a resume can run the machine");
}

client::Reply restart(SeatVisit& visit) {
  if (visit.seat().role == Role::primary) return not_lost(visit);
  const bool force = visit.call().verb == client::Verb::force_restart;
  const bool let_go = visit.seat().ran_since_move || !objection_of_former_hosts(visit, force);
  const auto request = visit.new_request(Kind::restart);
  request->force = force;
  request->starts = visit.call().starts;
  request->former_hosts_let_go = let_go;
  release_buttons(visit, request->bytes);
  if (request->force) request->off_posts = posts_named(visit.controller().io, visit.call().value);
  request->deadline += kSeatPatience;  // Most of its hosts' disks must sync, however slowly.
  return visit.submit(request, [&] {
    client::Reply reply = visit.perform(request);
    if (!reply.done()) return reply;
    if (visit.repeated()) {
      return saying(std::move(reply), fmt::format("{} {} has been lost again since.", kRepeat,
                                                  visit.controller().name));
    }
    // Or the caller's next call could still be told that it is lost.
    visit.await_seat([&] { return visit.seat().role == Role::primary; });
    reply.age = request->age;
    reply.bad_disks = request->bad_disks;
    return saying(std::move(reply), describe_restart(*request) +
                                        describe_displaced(visit, *request) +
                                        describe_doubt(*request));
  });
}

}  // namespace vplc::api
