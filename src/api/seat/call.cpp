#include "api/seat/call.hpp"

#include "api/online_change.hpp"
#include "api/seat/failures.hpp"
#include "api/seat/forcing.hpp"
#include "api/seat/reset.hpp"
#include "api/seat/run_state.hpp"
#include "api/seat/values.hpp"
#include "client/change_id.hpp"
#include "client/limits.hpp"
#include "os/clock.hpp"

namespace vplc::api {
namespace {

using client::Verb;
using replica::Role;

client::Reply change_program(SeatVisit& visit) {
  const std::uint64_t revision = revision_of(visit.call());
  if (client::Reply reply = visit.refresh_seat(); !reply.done()) return reply;
  const auto request = visit.new_request(replica::Request::Kind::write);
  if (visit.seat().forces > 0) {
    if (client::Reply reply = fetch_forces(visit, request->forces); !reply.done()) return reply;
  }
  return visit.submit(request, [&] {
    // A controller's program shows whether it has been changed, however long ago.
    request->anchor.reset();
    client::Reply reply =
        plan_change(visit.backend(), visit.controller(), revision, visit.loaded(), *request);
    if (!reply.done()) return reply;
    request->deadline =
        visit.deadline() + client::kPeriodsToRewire * visit.controller().longest_period();
    reply = visit.perform(request);
    // Or the caller's next call could still look for its tags in the old program.
    if (reply.done()) visit.await_seat([&] { return visit.seat().cycle >= reply.scan.cycle; });
    return reply;
  });
}

client::Reply answer(SeatVisit& visit) {
  const client::Call& call = visit.call();
  const replica::SeatStatus& seat = visit.seat();
  if (is_restart(call.verb)) return restart(visit);
  // Only the primary knows for sure which program the names are to be found in.
  if (seat.role != Role::primary) {
    const bool has_none =
        seat.role == Role::lost || (seat.role == Role::starting && !seat.several_editions);
    if (call.verb != Verb::tags || !has_none) return elsewhere(visit.controller(), seat);
  }
  switch (call.verb) {
    case Verb::deploy:
      return change_program(visit);
    case Verb::tags:
      return list_tags(visit);
    case Verb::read:
      return read_tags(visit);
    case Verb::write:
    case Verb::write_several:
      return write_tags(visit);
    case Verb::backup:
      return back_up(visit);
    case Verb::restore:
    case Verb::restore_partial:
      return restore(visit);
    case Verb::forces:
      return list_forces(visit);
    case Verb::force:
    case Verb::release:
      return force_or_release(visit);
    case Verb::release_all:
      return release_all(visit);
    case Verb::reset:
      return reset_locks(visit);
    case Verb::stop:
      return stop(visit);
    default:
      return start_or_resume(visit);
  }
}

}  // namespace

client::Reply call_seat(Backend& backend, AuditLog& audit, const plant::Plant& plant,
                        const client::Call& call) {
  const plant::Controller& controller = plant.controllers[call.subject];
  const std::shared_ptr<const plant::Loaded> loaded = backend.loaded(controller.id);
  if (loaded == nullptr) return no_seat(controller);
  SeatVisit visit(backend, audit, plant, *loaded, call);
  return answer(visit);
}

client::Reply offer_id_of_seat(const Backend& backend, const plant::Plant& plant,
                               const client::Call& question) {
  const plant::Controller& controller = plant.controllers[question.subject];
  if (backend.loaded(controller.id) == nullptr) return no_seat(controller);
  const replica::SeatStatus seat = backend.seat(controller.id);
  client::Reply offer{.result = client::Result::done};
  if (seat.role != Role::primary) {
    offer = elsewhere(controller, seat);
    offer.scan = seat.anchored_in;
  } else {
    const Instant now = os::now();
    offer.marked_for = now - std::min(seat.stop_marked_by, now);
    if (seat.halts.need_operator()) offer.stopped_for = offer.marked_for;
  }
  offer.id = client::make_id(plant, question, seat.anchor, seat.stop_mark);
  tell_time(offer);
  return offer;
}

}  // namespace vplc::api
