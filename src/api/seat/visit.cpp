#include "api/seat/visit.hpp"

#include <fmt/core.h>

#include <thread>

#include "api/expiry.hpp"
#include "api/seat/calendar_steps.hpp"
#include "api/seat/failures.hpp"
#include "base/number.hpp"
#include "client/change_id.hpp"
#include "host/spec.hpp"
#include "os/clock.hpp"
#include "st/syntax/source.hpp"
#include "st/task_runs.hpp"
#include "wire/patch.hpp"

namespace vplc::api {
namespace {

using namespace std::chrono_literals;
using replica::Role;
using replica::RunCommand;
using Kind = replica::Request::Kind;

/// With `[1,2]` for `[1][2]`, and bit `.3` for `.03`.
std::string plain(std::string tag) {
  for (std::size_t at = 0; (at = tag.find("][", at)) != std::string::npos;) {
    tag.erase(at, 1)[at] = ',';
  }
  if (const std::size_t dot = tag.rfind('.'); dot != std::string::npos) {
    if (const auto bit = parse_number<std::uint64_t>(tag.substr(dot + 1))) {
      tag.replace(dot + 1, std::string::npos, std::to_string(*bit));
    }
  }
  return tag;
}

/// Spans all that the request writes.
Region place_of(const replica::Request& request) {
  if (request.force_command != replica::ForceCommand::none) return replica::kPlaceOfForces;
  if (request.command != RunCommand::none) return {};
  std::uint32_t first = UINT32_MAX;
  std::uint32_t end = 0;
  for (wire::Reader reader(request.bytes); reader.more();) {
    wire::Patch patch;
    reader(patch);
    first = std::min(first, patch.offset);
    end = std::max(end, patch.offset + static_cast<std::uint32_t>(patch.bytes.size()));
  }
  return first < end ? Region{first, end - first} : Region{};
}

CalendarSteps calendar_steps;

/// In this order, a pause between the two readings can only make a caller's time earlier.
std::pair<Instant, Duration> read_clocks() {
  const Instant now = os::now();
  const Duration calendar = os::calendar_now();
  calendar_steps.note(now, calendar, os::now());
  return {now, calendar};
}

}  // namespace

void tell_time(client::Reply& offer) {
  offer.clock = read_clocks().second;
  offer.ticket = os::now();
}

SeatVisit::SeatVisit(Backend& backend, AuditLog& audit, const plant::Plant& plant,
                     const plant::Loaded& loaded, const client::Call& call)
    : backend_(backend),
      audit_(audit),
      plant_(plant),
      controller_(plant.controllers[call.subject]),
      loaded_(loaded),
      call_(call),
      seat_(backend.seat(controller_.id)) {}

client::Reply SeatVisit::refresh_seat() {
  Bytes nothing;
  client::Reply reply = fetch({}, nothing);
  if (!reply.done()) return reply;
  const bool fresh = await_seat([&] { return seat_.cycle >= reply.scan.cycle; });
  return fresh && seat_.role == Role::primary ? reply : elsewhere(controller_, seat_);
}

bool SeatVisit::await_seat(const std::function<bool()>& wanted) {
  for (const Instant deadline = os::now() + kSeatPatience; os::now() < deadline;) {
    seat_ = backend_.seat(controller_.id);
    if (wanted()) return true;
    std::this_thread::sleep_for(2ms);
  }
  return false;
}

bool SeatVisit::shows_stop_of(const replica::Request& request) const {
  if (!request.intent.stops) return true;
  const replica::SeatStatus seat = backend_.seat(controller_.id);
  // A later stop's time says nothing of this one's.
  const bool is_old =
      seat.stop_marked_by + kDoubtOfArrival <= os::now() ||
      period() * static_cast<std::int64_t>(seat.cycle - request.scan.cycle) > kDoubtOfArrival;
  return seat.role != Role::primary || (seat.cycle >= request.scan.cycle && is_old);
}

void SeatVisit::place_stop_of(const replica::Request& request, client::Reply& reply) const {
  if (!request.intent.stops || !reply.done()) return;
  if (request.made_mark != replica::kNoStopMark)
    reply.stop = {request.made_mark, request.replaced_mark, os::now() - request.replaced_by};
}

bool SeatVisit::may_never_rest() const {
  return !std::ranges::all_of(st::sliced_tasks_of(program()), &st::SlicedTask::can_be_held);
}

client::Reply SeatVisit::fetch(Region region, Bytes& memory, SameScan* scan) {
  if (seat_.role != Role::primary) return elsewhere(controller_, seat_);
  Request request;
  const auto read = [&](bool between_runs) {
    request = new_request(Kind::read);
    request->region = region;
    request->between_runs = between_runs;
    request->bytes.resize(region.size);
    if (scan != nullptr) request->forces.resize(replica::kMaxForces);
    return backend_.perform(controller_.id, request);
  };
  replica::Outcome outcome = read(region.size != 0);
  if (outcome == replica::Outcome::timed_out && request->has_met_a_run && may_never_rest())
    outcome = read(false);
  client::Reply reply = reply_to(*request, outcome);
  if (!reply.done()) return reply;
  memory = std::move(request->bytes);
  if (scan != nullptr) *scan = {std::move(request->forces), request->time};
  return reply;
}

client::Reply SeatVisit::fetch_image(Bytes& image, SameScan* scan) {
  return fetch({0, static_cast<std::uint32_t>(loaded_.initial_image->size())}, image, scan);
}

client::Reply SeatVisit::change(Bytes patches, RunCommand command) {
  const auto request = new_request(Kind::write);
  request->bytes = std::move(patches);
  request->command = command;
  return submit(request, [&] { return perform(request); });
}

std::shared_ptr<host::Call> SeatVisit::new_request(Kind kind) const {
  auto request = std::make_shared<host::Call>();
  request->kind = kind;
  request->edition = host::edition_of(loaded_).id;
  request->deadline = deadline();
  return request;
}

Instant SeatVisit::deadline() const {
  return os::now() + kSeatPatience + 2 * std::max(period(), controller_.period);
}

client::Reply SeatVisit::submit(const Request& request,
                                const std::function<client::Reply()>& make) {
  label(*request);
  if (is_expired(call_)) return expired();
  // The audit log's disk may have taken long.
  return audit_.record(call_, [&] { return is_expired(call_) ? expired() : make(); });
}

client::Reply SeatVisit::perform(const Request& request) {
  return reply_to(*request, backend_.perform(controller_.id, request));
}

client::Reply SeatVisit::confirm_on_two_disks(client::Reply reply, std::string_view change,
                                              std::string_view risk) const {
  if (!reply.done() || reply.copies > 1 || controller_.seats.size() == 1) return reply;
  if (!reply.message.empty()) reply.message += reply.message.ends_with('.') ? " " : ". ";
  reply.message += fmt::format(
      "ONLY ONE DISK has this {0}. If that disk {1}. Bring another of its hosts back, and repeat "
      "the {0}.",
      change, risk);
  reply.result = client::Result::unknown;
  reply.unsaved = true;
  return reply;
}

void SeatVisit::label(replica::Request& request) const {
  // A repeat may spell its tag in another way.
  request.id = client::fingerprint(
      call_,
      call_.tags.empty() ? "" : plain(st::upper(program().find_tag(call_.tags.front()).name)));
  const client::ChangeId id = client::id_of(plant_, call_);
  // Many writes must not use up a stop's id on its way. To stop twice in one call is the safe
  // mistake.
  if (!call_.has_fresh_id || !is_stop(call_)) request.anchor = id.anchor;
  request.stop_mark = id.stop_mark;
  request.needs_no_standby = call_.needs_no_standby;
  request.place = place_of(request);
  if (request.place.size != 0) request.ticket = call_.ticket;
  const auto [now, calendar] = read_clocks();
  if (call_.expires) {
    request.enter_by =
        now + period() +
        (std::clamp<Duration>(*call_.expires, Duration(), calendar + 24h) - calendar);
  }
  // The caller then compares the clocks again, and repeats it.
  if (call_.ticket && calendar_steps.was_set_back_since(call_.ticket->drawn))
    request.enter_by = Instant::min();
  if (request.panel) {
    for (Instant* time : {&request.panel->opened, &request.panel->heard, &request.panel->arrived}) {
      *time = now + std::min(time->time_since_epoch() - calendar, Duration());
    }
  }
}

client::Reply SeatVisit::reply_to(const replica::Request& request, replica::Outcome outcome) {
  if (outcome != replica::Outcome::done) return describe_failure(*this, request, outcome);
  if (request.kind != Kind::read) {
    repeated_ = request.repeated;
    entered_ = request.scan.cycle;
  }
  client::Reply reply{
      .result = client::Result::done,
      .scan = request.repeated && !request.change ? request.first_entered : request.scan,
      .copies = request.copies,
      .lacks_receipt = request.lacks_receipt};
  if (!is_write(call_.verb)) return reply;
  return confirm_on_two_disks(std::move(reply), "write");
}

client::Reply saying(client::Reply reply, std::string message) {
  if (reply.done()) reply.message = std::move(message);
  return reply;
}

}  // namespace vplc::api
