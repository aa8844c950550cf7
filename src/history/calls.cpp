#include "history/calls.hpp"

#include <fmt/core.h>

#include "base/number.hpp"
#include "wire/memo.hpp"

namespace vplc::history {
namespace {

using client::Result;
using client::Verb;

/// The most that a caller can put into one field.
constexpr std::size_t kMostBytes = 256;
/// For the host's own answer to a call that it has carried out.
constexpr std::size_t kMostBytesOfAnswer = 2048;

std::string cut(std::string_view text, std::size_t most = kMostBytes) {
  return text.size() > most ? fmt::format("{}...", text.substr(0, most)) : std::string(text);
}

std::string_view kind_for(Verb verb) {
  if (verb == Verb::restart || verb == Verb::force_restart) return "resume";
  if (verb == Verb::hold || verb == Verb::keep_hold) return "stop";
  if (verb == Verb::write_several) return "write";
  if (verb == Verb::restore_partial) return "restore";
  return verb == Verb::release_all ? "release" : name_of(verb);
}

std::string outcome_of(const client::Call& call, const client::Reply& reply) {
  if (reply.result == Result::unknown) return "may or may not have been done: " + reply.message;
  if (!reply.done()) return fmt::format("{} was refused: {}", kind_for(call.verb), reply.message);
  if (call.verb == Verb::deploy) return "changed to the program of revision " + call.value;
  if (call.verb == Verb::drain) return "is being drained";
  if (call.verb == Verb::reset && !reply.message.empty()) return "was reset. " + reply.message;
  return call.verb == Verb::undrain ? "is back in service" : reply.message;
}

/// A long event is cut to fit a datagram. It is then dated later, so the whole one replaces it.
Dispatch dispatch_of(Event event, Id id) {
  Dispatch dispatch{plant::controller_id(event.controller), id};
  Time time = event.time;
  for (std::size_t most = kMostBytes; most > 0; most /= 2) {
    dispatch.line = line_of({id, time, event.host, "", "", encode(event)});
    if (dispatch.line.size() <= wire::Memo::kMostLineBytes) break;
    time = event.time + Time(1);
    for (std::string* text : {&event.message, &event.user, &event.tag, &event.value})
      *text = cut(*text, most);
  }
  return dispatch;
}

}  // namespace

std::string author_of(const client::Call& call) {
  return call.holder.empty() ? call.user : fmt::format("{} ({})", call.holder, call.user);
}

client::Reply record_call(History& history, const plant::Plant& plant, const client::Call& call,
                          client::Reply reply) {
  if (!is_change(call.verb) || reply.result == Result::busy ||
      reply.result == Result::unavailable) {
    return reply;
  }
  const bool refused = !reply.done() && reply.result != Result::unknown;
  const bool routine = call.verb == Verb::write || call.verb == Verb::write_several ||
                       call.verb == Verb::prepare || call.verb == Verb::record;
  // The last event of a host that was shut down says so.
  if ((routine || call.verb == Verb::shutdown) && !refused) return reply;
  // A seat says nothing of a hold that it has not saved.
  if (call.verb == Verb::keep_hold && reply.done() && reply.message.empty()) return reply;
  const bool is_made = reply.done() || reply.unsaved;

  Event event{.kind = std::string(refused ? "refused" : kind_for(call.verb)),
              .host = history.host(),
              .message = cut(outcome_of(call, reply), is_made ? kMostBytesOfAnswer : kMostBytes),
              .time = time_now(),
              .user = author_of(call),
              .tag = call.tags.empty() ? "" : cut(call.tags.front())};
  const client::Subject subject = subject_of(call.verb);
  if (subject == client::Subject::controller) {
    event.controller = plant.controllers[call.subject].name;
  }
  if (call.verb == Verb::hold) event.controller = cut(call.value);
  if (call.verb == Verb::keep_hold)
    event.controller = cut(call.value.substr(call.value.find(' ') + 1));
  if (call.verb == Verb::force || call.verb == Verb::write) event.value = cut(call.value);
  if (call.verb == Verb::deploy) event.revision = parse_number<std::uint64_t>(call.value);
  // A caller repeats a call, at this host or another, until it has an answer.
  // One hold goes to each seat twice, and its value has a number of its own.
  const Id id = id_for(call.verb == Verb::keep_hold && !refused
                           ? "hold " + call.value
                           : fmt::format("call {} {} {} {}", call.id, event.kind, !refused,
                                         subject == client::Subject::controller ? event.controller
                                                                                : history.host()));
  const std::string series =
      reply.done() ? "" : fmt::format("{}/{}/{}", event.kind, event.controller, call.holder);
  const Id own_id = reply.result == Result::unknown ? id_in_doubt(id) : id;
  history.record({.event = event, .id = own_id}, series);
  // A deploy makes its calls one after another, and its revision is on record anyway.
  if (!is_made || call.verb == Verb::deploy) return reply;
  history.save();
  // Hosts of 0.8.0 would give no receipt.
  const bool has_copy =
      plant.level >= Level::k0_9 && !event.controller.empty()
          ? history.await_second_disk(dispatch_of(event, own_id), reply.copies > 1)
          : history.await_copy(reply.copies > 1);
  if (has_copy || plant.hosts.size() == 1) return reply;
  if (!reply.message.empty()) reply.message += reply.message.ends_with('.') ? " " : ". ";
  reply.message +=
      fmt::format("Only {} has this in its history so far, since no other host has fetched it.",
                  history.host());
  return reply;
}

void record_denial(History& history, const plant::Plant& plant, const Denial& denial) {
  Event event{.kind = "refused",
              .message = fmt::format("{} was refused: {}", cut(denial.method + ' ' + denial.path),
                                     cut(denial.cause)),
              .user = fmt::format("{} from {}", denial.holder.empty() ? "unknown" : denial.holder,
                                  denial.peer)};
  constexpr std::string_view kPrefix = "/v1/controllers/";
  if (denial.path.starts_with(kPrefix)) {
    const std::string name =
        denial.path.substr(kPrefix.size(), denial.path.find('/', kPrefix.size()) - kPrefix.size());
    if (std::ranges::count(plant.controllers, name, &plant::Controller::name) > 0)
      event.controller = name;
  }
  // One series for all strangers, so that no number of them can fill the history or the memory.
  history.record({std::move(event)}, "denied/" + denial.holder);
}

}  // namespace vplc::history
