#include "api/seat_call.hpp"

#include <fmt/ranges.h>
#include <sodium.h>

#include <algorithm>
#include <cstring>
#include <thread>

#include "api/backup.hpp"
#include "api/forces.hpp"
#include "api/online_change.hpp"
#include "api/tag_value.hpp"
#include "base/error.hpp"
#include "host/spec.hpp"
#include "net/wire/patch.hpp"
#include "os/clock.hpp"
#include "st/links.hpp"

namespace vplc::api {
namespace {

using namespace std::chrono_literals;
using replica::ForceCommand;
using replica::Outcome;
using replica::Role;
using replica::RunCommand;
using replica::RunState;
using Kind = replica::Request::Kind;

/// How long a request may take besides its wait for the next scans. A restart spends a second on
/// hosts that are gone.
constexpr Duration kPatience = 3s;

/// What the copies remember a change by. It covers the content, so that an id used again for
/// another value is not mistaken for a retry and confirmed unwritten.
std::uint64_t fingerprint(const client::Call& call) {
  const std::string text = fmt::format("{} {} {}\n{}", call.id, name_of(call.verb),
                                       call.tags.empty() ? "" : call.tags.front(), call.value);
  std::array<std::uint8_t, crypto_generichash_BYTES_MIN> hash{};
  crypto_generichash(hash.data(), hash.size(), reinterpret_cast<const std::uint8_t*>(text.data()),
                     text.size(), nullptr, 0);
  std::uint64_t id = 0;
  std::memcpy(&id, hash.data(), sizeof id);
  return std::max<std::uint64_t>(id, 1);
}

/// Sets all that is not retained to its initial value. It touches no retained byte, so it cannot
/// undo a write that comes between the reading of `image` and this patch.
Bytes warm_restart_patches(const plant::Loaded& loaded, const Bytes& image) {
  const st::Program& program = *loaded.program;
  Bytes warm = *loaded.initial_image;
  st::warm_restart(program, program).apply(image, warm, nullptr);
  const Region inputs = program.inputs();
  std::copy_n(image.begin() + inputs.offset, inputs.size, warm.begin() + inputs.offset);

  Bytes patches;
  for (std::uint32_t start = 0; start < image.size(); ++start) {
    std::uint32_t end = start;
    while (end < image.size() && warm[end] != image[end]) ++end;
    if (end == start) continue;
    wire::append_patch(patches,
                       {.offset = start, .bytes = ByteView(warm).subspan(start, end - start)});
    start = end;
  }
  return patches;
}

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
  return fmt::format("Restored cycle {}, saved {:.1f} s ago. {}", restored,
                     to_ms(request.age) / 1000, loss);
}

class SeatCall {
 public:
  SeatCall(Backend& backend, AuditLog& audit, const plant::Plant& plant,
           const plant::Loaded& loaded, const client::Call& call)
      : backend_(backend),
        audit_(audit),
        plant_(plant),
        controller_(plant.controllers[call.subject]),
        loaded_(loaded),
        program_(*loaded.program),
        call_(call),
        seat_(backend.seat(controller_.id)) {}

  client::Reply run() {
    // Only the primary knows for sure which of its programs the names are to be found in.
    if (seat_.several_editions && seat_.role != Role::owner && !is_restart()) {
      if (call_.verb != client::Verb::tags || seat_.role != Role::lost) return elsewhere();
    }
    if (call_.verb == client::Verb::deploy) return change_program();
    if (call_.verb == client::Verb::tags) return list_tags();
    if (call_.verb == client::Verb::read) return read();
    if (call_.verb == client::Verb::write) return write();
    if (call_.verb == client::Verb::backup) return back_up();
    if (call_.verb == client::Verb::restore || call_.verb == client::Verb::restore_partial)
      return restore();
    if (call_.verb == client::Verb::forces) return list_forces();
    if (call_.verb == client::Verb::force || call_.verb == client::Verb::release)
      return force_or_release();
    if (call_.verb == client::Verb::release_all) {
      return saying(change_forces(ForceCommand::release_all, {}, ""), "Nothing is forced any more");
    }
    if (is_restart() && seat_.role != Role::owner) return restart();
    return change_run_state();
  }

 private:
  [[nodiscard]] client::Reply list_tags() const {
    client::Reply reply{.result = client::Result::done};
    for (const st::Tag& tag : program_.tags()) {
      reply.tags.push_back({tag.name, tag.type_name, tag.retained, tag.writable, tag.constant});
    }
    return reply;
  }

  client::Reply read() {
    std::vector<st::Tag> tags;
    std::uint32_t start = st::kMaxImageBytes;
    std::uint32_t end = 0;
    std::size_t bytes = 0;
    for (const std::string& name : call_.tags) {
      const Region region = tags.emplace_back(program_.find_tag(name)).region;
      start = std::min(start, region.offset);
      end = std::max(end, region.end());
      bytes += region.size;
    }
    client::check_tag_bytes(bytes);
    Bytes memory;
    client::Reply reply = fetch({start, end - start}, memory);
    if (!reply.done()) return reply;
    for (const st::Tag& tag : tags) {
      reply.values.push_back(program_.format(
          tag, ByteView(memory).subspan(tag.region.offset - start, tag.region.size)));
    }
    return reply;
  }

  client::Reply write() {
    const st::Tag tag = program_.find_tag(call_.tags.front());
    if (!tag.writable) {
      throw InputError(tag.name + " cannot be written: it is an input, a constant or a reference");
    }
    if (const st::Feed* feed = st::feed_of(program_, tag)) {
      throw InputError(
          fmt::format("{} cannot be written: a link from {} writes it. It can be forced", tag.name,
                      feed->name));
    }
    client::check_tag_bytes(tag.region.size);
    // First, since a large value takes so long to read that the caller would ask further seats too.
    if (seat_.role != Role::owner) return elsewhere();
    Bytes patches;
    append_value(patches, program_, tag, call_.value);
    return change(std::move(patches), RunCommand::none);
  }

  client::Reply back_up() {
    Bytes image;
    client::Reply reply = fetch_image(image);
    if (!reply.done()) return reply;
    reply.values = {format_backup(program_, image)};
    if (seat_.forces > 0) reply.message = "It has forces. A forced value is saved like any other";
    return reply;
  }

  client::Reply restore() {
    if (const auto owner = other_owner(call_.value, controller_.name)) {
      throw InputError(
          fmt::format("this is a backup of {}. To restore it into {}, delete its first line",
                      *owner, controller_.name));
    }
    const Restoration found = read_backup(program_, call_.value);
    if (found.values == 0 || (!found.misfits.empty() && call_.verb == client::Verb::restore)) {
      throw InputError(found.refusal());
    }
    if (seat_.role != Role::owner) return elsewhere();
    return saying(change(found.patches, RunCommand::none), found.summary());
  }

  client::Reply list_forces() {
    if (seat_.role != Role::owner) return elsewhere();
    const auto request = new_request(Kind::read);
    request->forces.resize(replica::kMaxForces);
    client::Reply reply = perform(request);
    if (!reply.done()) return reply;
    for (const replica::Force& force : request->forces) add_force(program_, force, reply);
    return reply;
  }

  client::Reply force_or_release() {
    const st::Tag tag = program_.find_tag(call_.tags.front());
    if (call_.verb == client::Verb::release) {
      return saying(
          change_forces(ForceCommand::release, force_on(tag), tag.name + " is not forced"),
          tag.name + " is released");
    }
    const replica::Force force = force_on(program_, tag, call_.value);
    const std::string full = fmt::format("{} has {} forces, which is the limit. Release one first",
                                         controller_.name, replica::kMaxForces);
    return saying(change_forces(ForceCommand::set, force, full),
                  fmt::format("{} is forced to {}", tag.name, program_.format(tag, force.value)));
  }

  client::Reply change_forces(ForceCommand command, const replica::Force& force,
                              std::string refusal) {
    if (seat_.role != Role::owner) return elsewhere();
    const auto request = new_request(Kind::write);
    request->force_command = command;
    request->force_entry = force;
    request->id = fingerprint(call_);
    return audit_.record(call_, [&] {
      client::Reply reply = perform(request);
      if (!reply.done() || !request->force_refused) return reply;
      return client::Reply{.result = client::Result::refused, .message = std::move(refusal)};
    });
  }

  client::Reply change_run_state() {
    if (client::Reply reply = refresh_seat(); !reply.done()) return reply;
    // While a controller is starting, its state does not show whether it is stopped.
    const bool may_be_stopped = call_.verb == client::Verb::start &&
                                !await_seat([&] { return seat_.state != RunState::starting; });
    if (seat_.state == RunState::faulted) {
      if (call_.verb == client::Verb::resume || is_restart()) return clear_fault();
      return {.result = client::Result::refused,
              .message = fmt::format("{} is faulted, and only resume restarts it: {}",
                                     controller_.name, program_.describe(seat_.fault))};
    }
    if (call_.verb == client::Verb::stop) return stop();
    if (seat_.lacks_inputs && seat_.silent_feeds != 0) {
      return saying(
          change({}, RunCommand::run),
          fmt::format("Not running yet. It waits for inputs, and has no valid links from {}",
                      fmt::join(st::senders_of(program_, seat_.silent_feeds), ", ")));
    }
    if (seat_.lacks_inputs) {
      return saying(
          change({}, RunCommand::run),
          fmt::format("Not running yet. It will run by itself once these couplers answer: {}",
                      names_where(~seat_.valid_couplers, &CouplerMap::is_vital)));
    }
    if (seat_.state == RunState::stopped || may_be_stopped) {
      return saying(change({}, RunCommand::run),
                    seat_.unrun ? "Started. It was restarted while it was stopped, so only its "
                                  "retained variables are as before. All others, and timers that "
                                  "are not retained, have their initial values."
                                : "Started where it had stopped. Nothing is lost.");
    }
    // An earlier attempt of this call may have started it, and that is not done until it is saved.
    return saying(change({}, RunCommand::none), controller_.name + " is running already.");
  }

  client::Reply stop() {
    client::Reply reply = change({}, RunCommand::stop);
    if (!reply.done()) return reply;
    await_seat([&] {
      return seat_.role != Role::owner || (seat_.cycle >= reply.scan.cycle &&
                                           (seat_.valid_couplers & ~seat_.safe_couplers) == 0);
    });
    const std::string unknown = names_where(
        ~seat_.safe_couplers, [](const CouplerMap& each) { return each.outputs.size > 0; });
    return saying(std::move(reply), unknown.empty()
                                        ? "Stopped. Its outputs are at their safe values."
                                        : "Stopped, but OUTPUTS MAY STILL BE ON. These couplers "
                                          "have not confirmed their safe values: " +
                                              unknown);
  }

  /// Of those `couplers` that the program drives.
  [[nodiscard]] std::string names_where(
      CouplerSet couplers, const std::function<bool(const CouplerMap&)>& wanted) const {
    const IoMap& io = controller_.io;
    std::vector<std::string> names;
    for (const std::size_t number : Bits(couplers & io.driven_by(loaded_.rewired))) {
      if (wanted(io.couplers[number])) names.push_back(io.couplers[number].name);
    }
    return fmt::to_string(fmt::join(names, ", "));
  }

  client::Reply change_program() {
    const std::uint64_t revision = revision_of(call_);
    if (client::Reply reply = refresh_seat(); !reply.done()) return reply;
    const auto request = new_request(Kind::write);
    request->id = fingerprint(call_);
    return audit_.record(call_, [&] {
      client::Reply reply = plan_change(backend_, controller_, revision, seat_, loaded_, *request);
      if (!reply.done()) return reply;
      request->deadline = deadline();
      reply = perform(request);
      // Or the caller's next call could still look for its tags in the old program.
      if (reply.done()) await_seat([&] { return seat_.cycle >= reply.scan.cycle; });
      return reply;
    });
  }

  client::Reply clear_fault() {
    Bytes image;
    if (client::Reply reply = fetch_image(image); !reply.done()) return reply;
    return saying(change(warm_restart_patches(loaded_, image), RunCommand::run),
                  fmt::format("Restarted after the fault at {}. Retained variables are as before "
                              "the scan that faulted. All others have their initial values.",
                              program_.describe(seat_.fault)));
  }

  [[nodiscard]] bool is_restart() const {
    return call_.verb == client::Verb::restart || call_.verb == client::Verb::force_restart;
  }

  client::Reply restart() {
    const auto request = new_request(Kind::restart);
    request->force = call_.verb == client::Verb::force_restart;
    return audit_.record(call_, [&] {
      client::Reply reply = perform(request);
      if (!reply.done()) return reply;
      // Or the caller's next call could still be told that it is lost.
      await_seat([&] { return seat_.role == Role::owner; });
      reply.age = request->age;
      return saying(std::move(reply), describe_restart(*request));
    });
  }

  /// The published status can be older than a change that was just confirmed. So this passes an
  /// empty read through the controller, and waits for a status that is at least as new.
  client::Reply refresh_seat() {
    Bytes nothing;
    client::Reply reply = fetch({}, nothing);
    if (!reply.done()) return reply;
    const bool fresh = await_seat([&] { return seat_.cycle >= reply.scan.cycle; });
    return fresh && seat_.role == Role::owner ? reply : elsewhere();
  }

  bool await_seat(const std::function<bool()>& wanted) {
    for (const Instant deadline = os::now() + kPatience; os::now() < deadline;) {
      seat_ = backend_.seat(controller_.id);
      if (wanted()) return true;
      std::this_thread::sleep_for(2ms);
    }
    return false;
  }

  client::Reply fetch(Region region, Bytes& memory) {
    if (seat_.role != Role::owner) return elsewhere();
    const auto request = new_request(Kind::read);
    request->region = region;
    request->bytes.resize(region.size);
    client::Reply reply = perform(request);
    if (reply.done()) memory = std::move(request->bytes);
    return reply;
  }

  client::Reply fetch_image(Bytes& image) {
    return fetch({0, static_cast<std::uint32_t>(loaded_.initial_image->size())}, image);
  }

  client::Reply change(Bytes patches, RunCommand command) {
    const auto request = new_request(Kind::write);
    request->bytes = std::move(patches);
    request->command = command;
    request->id = fingerprint(call_);
    if (is_expired()) return expired();
    // The audit log's disk may have taken long.
    return audit_.record(call_, [&] { return is_expired() ? expired() : perform(request); });
  }

  [[nodiscard]] bool is_expired() const {
    return call_.expires && os::calendar_now() > *call_.expires;
  }

  static client::Reply expired() {
    return {.message = "it did not reach the primary in time", .clock = os::calendar_now()};
  }

  [[nodiscard]] std::shared_ptr<host::Call> new_request(Kind kind) const {
    auto request = std::make_shared<host::Call>();
    request->kind = kind;
    request->edition = host::edition_of(loaded_).id;
    request->deadline = deadline();
    return request;
  }

  [[nodiscard]] Instant deadline() const { return os::now() + kPatience + 2 * controller_.period; }

  client::Reply perform(const std::shared_ptr<host::Call>& request) {
    const client::Result unconfirmed =
        request->kind == Kind::read ? client::Result::unavailable : client::Result::unknown;
    const auto failure = [&](client::Result result, std::string_view why) {
      return client::Reply{.result = result,
                           .message = fmt::format("{} {}", controller_.name, why)};
    };
    client::Reply reply;
    switch (backend_.perform(controller_.id, request)) {
      case Outcome::done:
        if (request->repeated && !request->change) {
          return {.result = client::Result::done,
                  .scan = request->first_entered,
                  .copies = request->copies};
        }
        return {.result = client::Result::done, .scan = request->scan, .copies = request->copies};
      case Outcome::not_owner:
        return failure(unconfirmed, "changed hosts or programs during the call");
      case Outcome::busy:
        return failure(client::Result::busy, "has too many calls waiting");
      case Outcome::timed_out:
        return failure(unconfirmed, "did not confirm the call in time");
      case Outcome::not_saved:
        return failure(client::Result::unknown,
                       "has taken the change, but a disk has not confirmed it");
      case Outcome::running:
        return failure(client::Result::unavailable, "has a running copy, which did not answer");
      case Outcome::newer_elsewhere:
        reply = failure(client::Result::unavailable, "has a newer state on another host");
        reply.ask = request->seat;
        break;
      case Outcome::too_few_hosts:
        // With force, a host on the other side of a cut may yet do it.
        reply = failure(request->force ? client::Result::unavailable : client::Result::refused,
                        "cannot restart until most of its hosts are up. No answer from " +
                            hosts_at(request->silent_seats));
        reply.settled = true;
        break;
      case Outcome::behind:
        return failure(client::Result::unavailable,
                       "has its newest state on a host that lacks the newest revision. See "
                       "`vplc status`");
      case Outcome::needs_consent:
        return failure(client::Result::refused,
                       "has stored values that its program would lose. `vplc status` says which. "
                       "Undo the edit, or give them up with `vplc deploy --accept-loss`");
      case Outcome::state_on_silent_host:
        return failure(client::Result::refused,
                       fmt::format("needs {}. A host that does not answer may have a confirmed "
                                   "write that the others lack. Bring each back, or give up any "
                                   "such write with `vplc resume --force`",
                                   hosts_at(request->silent_seats)));
    }
    return reply;
  }

  [[nodiscard]] std::string hosts_at(std::uint64_t seats) const {
    std::string names;
    for (const std::size_t seat : Bits(seats)) {
      if (const std::optional<std::uint32_t> host = controller_.host_at(seat)) {
        names += (names.empty() ? "" : ", ") + plant_.hosts[*host].name;
      }
    }
    return names.empty() ? "a seat that has no host" : names;
  }

  static client::Reply saying(client::Reply reply, std::string message) {
    if (reply.done()) reply.message = std::move(message);
    return reply;
  }

  [[nodiscard]] client::Reply elsewhere() const {
    // A restart is asked again, since it may have met an owner that was about to give up.
    if (!is_restart() && (seat_.role == Role::lost || seat_.role == Role::vacant)) {
      return {.message = controller_.name +
                         " is lost: no host that answers has a running copy. See `vplc resume`",
              .settled = true};
    }
    client::Reply reply{.message = controller_.name + " has no primary that answers"};
    if (seat_.owner != wire::kNoSeat) reply.ask = seat_.owner;
    return reply;
  }

  Backend& backend_;
  AuditLog& audit_;
  const plant::Plant& plant_;
  const plant::Controller& controller_;
  const plant::Loaded& loaded_;
  const st::Program& program_;
  const client::Call& call_;
  replica::SeatStatus seat_;
};

}  // namespace

client::Reply call_seat(Backend& backend, AuditLog& audit, const plant::Plant& plant,
                        const client::Call& call) {
  const plant::Controller& controller = plant.controllers[call.subject];
  const std::shared_ptr<const plant::Loaded> loaded = backend.loaded(controller.id);
  if (loaded == nullptr) {
    return {.message = controller.name + " has no seat on this host", .settled = true};
  }
  return SeatCall(backend, audit, plant, *loaded, call).run();
}

}  // namespace vplc::api
