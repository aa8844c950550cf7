#include "api/service.hpp"

#include <fmt/core.h>
#include <sodium.h>
#include <strings.h>

#include "api/caller.hpp"
#include "api/captures.hpp"
#include "api/departure.hpp"
#include "api/expiry.hpp"
#include "api/failed_disks.hpp"
#include "api/healing.hpp"
#include "api/online_change.hpp"
#include "api/program/routes.hpp"
#include "api/response.hpp"
#include "api/routes.hpp"
#include "api/seat/call.hpp"
#include "api/seat/holding.hpp"
#include "api/seat/values.hpp"
#include "api/subscriptions.hpp"
#include "api/turn.hpp"
#include "api/web/page.hpp"
#include "base/error.hpp"
#include "base/number.hpp"
#include "client/client.hpp"
#include "client/json.hpp"
#include "deploy/agent/installer.hpp"
#include "deploy/heal/healer.hpp"
#include "deploy/rollout/drain.hpp"
#include "deploy/rollout/hold.hpp"
#include "history/calls.hpp"
#include "stream/write.hpp"

namespace vplc::api {
namespace {

constexpr std::string_view kWithdrawnHolder = "the replaced operate.token";
constexpr int kUnauthorized = 401;
constexpr int kForbidden = 403;
constexpr int kInternalError = 500;

std::string token_in(const HttpRequest& request) {
  constexpr std::string_view kScheme = "Bearer ";
  const std::string authorization = request.header("Authorization");
  if (strncasecmp(authorization.c_str(), kScheme.data(), kScheme.size()) != 0) return "";
  return authorization.substr(kScheme.size());
}

bool same(const std::string& secret, const std::string& other) {
  return secret.size() == other.size() &&
         sodium_memcmp(secret.data(), other.data(), secret.size()) == 0;
}

HttpResponse turn_away(const TokenKeeper::Verdict& verdict) {
  HttpResponse refusal = respond(verdict.result, verdict.cause);
  if (verdict.result == client::Result::denied) refusal.status = kUnauthorized;
  return refusal;
}

HttpResponse deny(const client::Grant& grant, std::string_view wanted) {
  const std::string may = grant.describe();
  return respond(client::Result::denied,
                 may == "read"
                     ? fmt::format("the token of {} is read-only", grant.holder)
                     : fmt::format("{} may not {}, but only {}", grant.holder, wanted, may));
}

/// Only hosts write for others, and nobody else may shed their name so.
void add_origin(const HttpRequest& request, client::Call& call) {
  const std::string via = request.header(client::kViaHeader);
  const bool is_host = call.holder == "operate.token" || call.holder == kWithdrawnHolder;
  if (!is_write(call.verb) || via.empty() || !is_host) return;
  const std::size_t space = via.find(' ');
  call.via = via.substr(0, space);
  call.revision = parse_number<std::uint64_t>(via.substr(space + 1)).value_or(0);
  call.holder = "no token";
  call.needs_no_standby = !request.header(client::kNoStandbyHeader).empty();
  if (const std::string panel = request.header(client::kPanelHeader); !panel.empty())
    call.panel = client::panel_command_in(panel);
}

void add_change_details(const HttpRequest& request, bool relayed, client::Call& call) {
  call.id = request.header(client::kIdHeader);
  call.has_fresh_id = !request.header(client::kFreshIdHeader).empty();
  call.starts = request.header(client::kStartHeader) == "1";
  call.user = caller_of(request, !relayed);
  if (const std::string expires = request.header(client::kExpiresHeader); !expires.empty()) {
    call.expires = Duration(parse_number<Duration::rep>(expires).value_or(0));
  }
  // Clients keep connections open for their writes, and a start on one must not always be refused
  // once after a stop on another.
  call.asked = is_write(call.verb) ? request.connection.came() - kDoubtOfArrival
                                   : request.connection.sent_after();
  const std::string ticket = request.header(client::kTicketHeader);
  // Whoever has drawn none could not draw another.
  call.ticket = ticket.empty() ? replica::Ticket{Instant::clock::now(), client::kMostLeeway}
                               : client::ticket_in(ticket);
  if (takes_value(call.verb)) call.value = request.read_body();
  if (is_stop(call)) return;
  call.wanted = [&connection = request.connection] { return !connection.abandoned(); };
  // Hosts and commands reset a connection when they give up.
  if (relayed) call.not_before = request.connection.prompt_close();
}

bool is_small_write(const HttpRequest& request, client::Verb verb) {
  return is_write(verb) &&
         parse_number<std::size_t>(request.header("Content-Length")) <= client::kMaxSmallValueBytes;
}

/// A call's place in its share, and the owner of that.
struct Admission {
  Admission(std::shared_ptr<void> kept, std::atomic<std::ptrdiff_t>& count, std::ptrdiff_t limit)
      : owner(std::move(kept)), turn(count, limit) {}

  std::shared_ptr<void> owner;
  Turn turn;
};

/// For a write from a panel or from MQTT. Gives the refusal, or makes the call ready for the seat.
std::optional<client::Reply> vet_exposed(const Backend& backend, const plant::Plant& plant,
                                         client::Call& call) try {
  const plant::Controller& controller = plant.controllers[call.subject];
  stream::take_pulse_ends(call);
  if (const std::shared_ptr<const plant::Loaded> loaded = backend.loaded(controller.id)) {
    stream::convert_values(call, *loaded->program, plant);
    std::ignore = patches_of(*loaded->program, call.pulse_ends);
  }
  const deploy::Installer* const installer = backend.installer();
  if (installer == nullptr) return std::nullopt;
  const std::uint64_t own = installer->number();
  return stream::judge_write(call, controller.name, own, installer->missed_revision(),
                             *installer->plant());
} catch (const InputError& error) {
  return client::Reply{.result = client::Result::bad_input, .message = error.what()};
}

}  // namespace

Service::Service(const plant::Plant& plant, std::uint32_t host, Backend& backend, bool demo,
                 const Service* earlier, Lasting lasting)
    : plant_(plant),
      host_(host),
      backend_(backend),
      lasting_(std::move(lasting)),
      audit_(plant, plant.hosts[host], earlier != nullptr ? &earlier->audit_ : nullptr),
      drains_(earlier != nullptr ? earlier->drains_
                                 : std::make_shared<DrainBook>(plant.hosts[host])),
      read_only_(plant, plant::Access::read_only),
      operate_(plant, plant::Access::operate),
      tokens_(plant, host, audit_, earlier != nullptr ? earlier->tokens_.memory() : nullptr),
      run_state_locks_(plant.controllers.size()),
      monitor_({plant, host, backend, read_only_, [this] { return report(); }, lasting_.history},
               demo) {}

HttpResponse Service::answer(const HttpRequest& request, const std::shared_ptr<void>& owner) {
  if (std::optional<HttpResponse> file = web::serve_page(request)) return std::move(*file);
  try {
    const TokenKeeper::Verdict verdict = identify(token_in(request));
    if (verdict.grant)
      return note_if_denied(request, verdict.grant->holder, admit(request, *verdict.grant, owner));
    return note_if_denied(request, "", turn_away(verdict));
  } catch (const InputError& error) {
    return respond(client::Result::bad_input, error.what());
  } catch (const std::exception& error) {
    return {kInternalError,
            encode(client::Reply{.result = client::Result::unknown, .message = error.what()})};
  }
}

HttpResponse Service::note_if_denied(const HttpRequest& request, const std::string& holder,
                                     HttpResponse response) const {
  const bool denied = response.status == kUnauthorized || response.status == kForbidden;
  if (denied && lasting_.history != nullptr) {
    history::record_denial(*lasting_.history, plant_,
                           {request.method, request.path, holder, request.connection.peer(),
                            client::decode_reply(response.body).value_or(client::Reply{}).message});
  }
  return response;
}

TokenKeeper::Verdict Service::identify(const std::string& token) {
  if (same(token, operate_.token())) {
    if (own_tokens_.operate_withdrawn()) return {client::Grant{std::string(kWithdrawnHolder)}};
    return {client::Grant{
        .holder = "operate.token", .operates = true, .deploys = true, .administers = true}};
  }
  if (same(token, read_only_.token())) return {client::Grant{.holder = "read.token"}};
  if (client::is_named_token(token)) return tokens_.look_up(token);
  return {.cause = "the token is missing, or is not one of this plant's"};
}

Service::Share& Service::share_for(const client::Call& call, const client::Grant& grant) {
  const client::Verb verb = call.verb;
  const bool may_operate = grant.operates || grant.deploys;
  if (asks_for_id(verb) && grant.has(client::Role::write)) return shares_.ids;
  if (!is_change(verb)) return may_operate ? shares_.reading_operators : shares_.readers;
  if (is_stop(call)) return shares_.stops;
  return method_of(verb) == "POST" ? shares_.commands : shares_.changes;
}

HttpResponse Service::admit(const HttpRequest& request, const client::Grant& grant,
                            const std::shared_ptr<void>& owner) {
  if (const std::optional<client::Role> role = role_of_own_route(request)) {
    if (!grant.has(*role)) return deny(grant, name_of(*role));
    if (backend_.host() != nullptr && lasting_.history != nullptr) {
      const client::Credentials callers{token_in(request), read_only_.credentials().pin};
      if (auto response =
              answer_capture_call({request, plant_, host_, backend_.host()->flight_recorder(),
                                   *lasting_.history, audit_, callers, grant.holder}))
        return std::move(*response);
    }
    if (auto response = answer_healing_call(request, grant, backend_, lasting_.healer))
      return std::move(*response);
    if (request.path == "/v1/exposed") return exposed_.answer(request, grant, backend_, plant_);
    if (request.path != "/v1/token") return answer_own_route(request);
    return {.body = fmt::format(R"({{"operate":{}}})", grant.has(client::Role::operate))};
  }
  client::Call call = client::parse_call(plant_, request.method, request.path);
  const client::Role role = role_of(call.verb);
  const bool relayed = request.header(client::kDirectHeader).empty();
  call.holder = grant.holder;
  call.only_exposed = !request.header(client::kExposedHeader).empty();
  if (!relayed) add_origin(request, call);
  // Until the new one can be used, lines must be stoppable, and named tokens must go on working.
  const bool spared = grant.holder == kWithdrawnHolder &&
                      (is_stop(call) || call.verb == client::Verb::hold ||
                       call.verb == client::Verb::keep_hold || call.verb == client::Verb::tokens);
  if (!grant.has(role) && !spared) return deny(grant, name_of(role));
  for (const std::string& tag : role == client::Role::write ? call.tags : decltype(call.tags){}) {
    const plant::Controller& controller = plant_.controllers[call.subject];
    // The host that makes the write knows which program it is for. A relay may not.
    const std::shared_ptr<const plant::Loaded> loaded =
        relayed ? nullptr : backend_.loaded(controller.id);
    if (!spared &&
        !grant.may_write(controller.name, tag, loaded ? loaded->program.get() : nullptr)) {
      return deny(grant, fmt::format("write {}.{}", controller.name, tag));
    }
    if (call.only_exposed && !relayed && !is_writable(backend_, plant_, {controller.name, tag}))
      return respond(client::Result::denied, tag + " is not exposed as writable");
  }
  if (call.verb == client::Verb::record && client::is_named_token(token_in(request)))
    call.token_digest = client::digest_of_token(token_in(request));
  // Never refused for load, since other hosts' named tokens depend on it.
  if (call.verb == client::Verb::tokens && call.subject == host_) {
    return respond(tokens_.exchange(request.read_body(), grant.administers));
  }
  // Never refused, or a command could believe a void signature.
  if (call.verb == client::Verb::revocations && call.subject == host_)
    return respond(tokens_.revocations());
  // Never refused, since every status is made of reports.
  if (call.verb == client::Verb::report) return {.body = encode(report())};
  if (call.verb == client::Verb::status) return monitor_.status();
  // Never refused, since it waits for nothing and every stop begins with it.
  if (asks_for_id(call.verb) && !relayed) return respond(offer_id(call));

  const std::string& name = plant_.hosts[host_].name;
  // A write from a panel or from MQTT may be a stop, so it waits among the small ones only once the
  // places of its own share are taken, as by writes to slow controllers.
  const bool is_small =
      is_small_write(request, call.verb) &&
      (call.via.empty() || share_for(call, grant).local_calls >= client::kMaxLocalCalls);
  Share& share = is_small ? small_writes_ : share_for(call, grant);
  if (!share.rate.admit(Instant::clock::now())) {
    return respond(client::Result::busy,
                   fmt::format("{} takes {} such requests a second", name,
                               is_small ? client::kWritesPerSecond : client::kRequestsPerSecond));
  }
  const std::ptrdiff_t limit = is_small  ? client::kMaxWrites
                               : relayed ? client::kMaxRelayedCalls
                                         : client::kMaxLocalCalls;
  const auto admission =
      std::make_shared<Admission>(owner, relayed ? share.relayed_calls : share.local_calls, limit);
  if (!admission->turn.granted()) {
    return respond(client::Result::busy,
                   fmt::format("{} takes {} such calls at once", name, limit));
  }
  if (is_change(call.verb)) add_change_details(request, relayed, call);
  // The token may have been revoked while a long value was on its way.
  if (call.value.size() > client::kMaxHeadBytes) {
    if (const TokenKeeper::Verdict verdict = identify(token_in(request)); !verdict.grant)
      return turn_away(verdict);
  }
  if (asks_for_id(call.verb)) {
    const auto waited = parse_number<std::uint32_t>(request.header(client::kWaitedHeader));
    call.asked = request.connection.came() -
                 (waited ? std::chrono::milliseconds(*waited) + kDoubtOfArrival : Duration());
    call.own_stop = parse_number<std::uint32_t>(request.header(client::kOwnStopHeader));
  }
  // A host that thaws finds requests that were given up long ago, and may have been overtaken.
  const auto wanted = [&] { return !request.connection.abandoned(); };
  if (!wanted()) return respond(caller_gone());
  // Every deploy begins with this call.
  if (call.verb == client::Verb::programs && !request.header(client::kDirectHeader).empty() &&
      (request.header(client::kProtocolHeader) != std::to_string(wire::kHostProtocol) ||
       level_named(request.header(client::kLevelHeader)) < plant_.level)) {
    return respond(client::Result::refused,
                   "this command is of another release than the host, which runs " VPLC_VERSION);
  }
  if (relayed) {
    call.token = token_in(request);
    if (call.verb == client::Verb::stop) return respond(relay_stop(call, wanted));
    if (!is_small) return respond(read_only_.call(std::move(call), client::kRelayTimeout, wanted));
  }

  check(call);
  if (!call.id.empty()) {
    client::id_of(plant_, call);
  } else if (is_change(call.verb) && !relayed) {
    const client::Reply offer = offer_id(client::question_before(call));
    call.id = client::id_from(plant_, call, offer, Instant::clock::now());
  }
  const std::optional<client::Reply> refusal =
      call.via.empty() ? std::nullopt : vet_exposed(backend_, plant_, call);
  if (is_small && !refusal) return write_later(request, std::move(call), relayed, admission);
  const bool is_large = call.value.size() > client::kMaxSmallValueBytes &&
                        subject_of(call.verb) == client::Subject::controller;
  const std::shared_ptr<void> way =
      is_large ? writes_.committer.make_way(plant_.controllers[call.subject].id) : nullptr;
  const std::shared_ptr<const void> stay = call.verb == client::Verb::shutdown && lasting_.departure
                                               ? lasting_.departure->stay()
                                               : nullptr;
  client::Reply reply;
  try {
    reply = refusal ? *refusal : answer_here(call, grant);
  } catch (const InputError& error) {
    reply = {.result = client::Result::bad_input, .message = error.what()};
  }
  if (lasting_.history != nullptr)
    reply = history::record_call(*lasting_.history, plant_, call, std::move(reply));
  HttpResponse response = respond(reply);
  response.held = stay;
  return response;
}

client::Reply Service::relay_stop(client::Call call, const client::Caller::Wanted& wanted) {
  client::Reply reply = read_only_.call(call, client::kRelayTimeout, wanted);
  if (reply.result != client::Result::unavailable || backend_.installer() == nullptr) return reply;
  // Only a running copy can tell whether it is a repeat.
  if (!call.id.empty()) {
    reply.message += ". To hold a controller that has no running copy, send the stop with no id";
    return reply;
  }
  client::Call holding = call;
  holding.verb = client::Verb::hold;
  holding.value = plant_.controllers[std::exchange(holding.subject, host_)].name;
  return deploy::hold_or_stop(
      std::move(reply), [&] { return read_only_.call(holding, deploy::kTimeToHold, wanted); },
      [&] { return read_only_.call(call, client::kRelayTimeout, wanted); });
}

HttpResponse Service::write_later(const HttpRequest& request, client::Call call, bool relayed,
                                  std::shared_ptr<void> kept) {
  const Connection* const connection = &request.connection;
  const auto note = [this, relayed, connection, kept = std::move(kept), path = request.path](
                        const client::Call& made, const client::Reply& reply) {
    if (lasting_.history == nullptr) return;
    if (!relayed) history::record_call(*lasting_.history, plant_, made, reply);
    if (!relayed || reply.result != client::Result::denied) return;
    history::record_denial(*lasting_.history, plant_,
                           {"PUT", path, made.holder, connection->peer(), reply.message});
  };
  return {.later = [=, this, call = std::move(call)](HttpResponse::Conclude conclude) mutable {
    auto on_reply = [note, conclude = std::move(conclude)](const client::Call& made,
                                                           const client::Reply& reply) {
      note(made, reply);
      conclude(respond(reply));
    };
    PendingWrite write{std::move(call), std::move(on_reply)};
    if (relayed) return writes_.relay.add(read_only_, std::move(write));
    writes_.committer.add(backend_, audit_, plant_, std::move(write));
  }};
}

HttpResponse Service::answer_own_route(const HttpRequest& request) {
  if (lasting_.listings != nullptr) {
    if (auto response = answer_program_call(request, plant_, backend_, *lasting_.listings))
      return std::move(*response);
  }
  if (auto response = monitor_.answer(request)) return std::move(*response);
  if (lasting_.history != nullptr) {
    if (auto response = events_.answer(request, *lasting_.history, plant_))
      return std::move(*response);
  }
  if (Subscriptions* const subscriptions = lasting_.subscriptions) {
    if (auto response = subscriptions->answer(request, token_in(request))) return *response;
  }
  throw InputError(fmt::format("{} {} {}", client::kNoSuchCall, request.method, request.path));
}

client::Reply Service::offer_id(const client::Call& question) const {
  if (question.verb == client::Verb::id) return offer_id_of_seat(backend_, plant_, question);
  return drains_->offer_id(plant_, question);
}

client::Reply Service::answer_here(const client::Call& call, const client::Grant& grant) {
  if (subject_of(call.verb) == client::Subject::host) {
    if (call.subject != host_) {
      return {.result = client::Result::refused,
              .message = "this host is " + plant_.hosts[host_].name};
    }
    if (call.verb == client::Verb::programs) return report_programs(backend_);
    if (call.verb == client::Verb::description) return report_description(backend_, grant.deploys);
    if (call.verb == client::Verb::record) {
      if (call.value.empty()) return {.result = client::Result::done};
      deploy::Submission submission = deploy::decode_submission(call.value);
      submission.token = call.token_digest;
      return audit_.record(call, [&] { return record(backend_, submission); });
    }
    if (call.verb == client::Verb::hold)
      return audit_.record(call, [&] { return hold(backend_, plant_, call); });
    if (call.verb == client::Verb::keep_hold)
      return audit_.record(call, [&] { return keep_hold(backend_, plant_, call.value); });
    if (call.verb == client::Verb::shutdown) return shut_down(call);
    if (call.verb != client::Verb::prepare) return drain(call);
    const std::uint64_t revision = revision_of(call);
    const client::Reply reply = audit_.record(call, [&] { return prepare(backend_, revision); });
    return reply.done() ? report_programs(backend_, true) : reply;
  }
  std::unique_lock lock(run_state_locks_[call.subject], std::defer_lock);
  // A stop waits for no other call.
  if (can_be_overtaken(call.verb) && !lock.try_lock()) {
    return {.result = client::Result::busy, .message = "it is being started by another call"};
  }
  client::Reply reply = call_seat(backend_, audit_, plant_, call);
  if (reply.age) {
    reply.message +=
        describe_failed_disks(plant_, read_only_.credentials(), plant_.controllers[call.subject],
                              *reply.age, reply.bad_disks);
  }
  return reply;
}

client::Reply Service::drain(const client::Call& call) {
  const std::string& name = plant_.hosts[host_].name;
  const bool draining = call.verb == client::Verb::drain;
  const std::uint64_t id = client::fingerprint(call);
  if (drains_->has(id)) {
    return {.result = client::Result::done,
            .message = fmt::format("{} {} is {}", kRepeat, name,
                                   backend_.report().draining ? "out of service." : "in service.")};
  }
  const client::ChangeId origin = client::id_of(plant_, call);
  if (!drains_->has_anchor(origin.anchor)) return forgotten(name);
  if (is_expired(call)) return expired();
  if (const host::Host* const host = backend_.host();
      draining && host != nullptr && is_stopping(host->presence())) {
    return {.result = client::Result::refused,
            .message = fmt::format("{} cannot be drained: it is stopping", name)};
  }
  if (draining && !backend_.report().draining) {
    client::PlantStatus status = operate_.status(client::kStatusTimeout);
    // A host that stalls is not gone. Each look is short, so that no report is old when it counts.
    const auto lacks_answers = [&] {
      return std::ranges::count_if(status.hosts, std::logical_not()) >
             std::ssize(status.not_running);
    };
    for (int looks = 1; looks < client::kLooksAtSlowHosts && lacks_answers() &&
                        deploy::objection_to_draining(plant_, status, host_);
         ++looks) {
      status = operate_.status(client::kStatusTimeout);
    }
    if (const auto objection = deploy::objection_to_draining(plant_, status, host_)) {
      return {.result = client::Result::refused,
              .message = fmt::format("{} cannot be drained: {}", name, *objection)};
    }
  }
  return audit_.record(call, [&] {
    if (is_expired(call)) return expired();
    client::Reply reply{.result = client::Result::done};
    // A failing disk is a good reason to drain a host, so it must not stand in the way.
    const std::optional<std::string> trouble =
        drains_->enter(id, origin.stop_mark, draining, backend_);
    if (lasting_.healer != nullptr) lasting_.healer->tell_of_drain();
    if (!trouble) {
      reply.result = client::Result::refused;
      reply.overtaken = true;
      reply.message = fmt::format("a later call has overtaken this one. {} is {}", name,
                                  draining ? "in service" : "out of service");
    } else if (!trouble->empty()) {
      reply.message = fmt::format("{} may forget this when it restarts: {}", name, *trouble);
    }
    return reply;
  });
}

client::Reply Service::shut_down(const client::Call& call) {
  if (lasting_.departure == nullptr) {
    return {.result = client::Result::refused, .message = "this host cannot be shut down"};
  }
  return audit_.record(call, [&] {
    return is_expired(call) ? expired() : lasting_.departure->shut_down(history::author_of(call));
  });
}

client::HostReport Service::report() const {
  client::HostReport report = backend_.report();
  report.claims_turn = lasting_.departure != nullptr && lasting_.departure->claims_turn;
  if (lasting_.healer != nullptr) lasting_.healer->add_stand_ins(report);
  if (audit_.failing()) report.alarms.emplace_back("its audit log cannot be written");
  for (const std::string& alarm : {tokens_.alarm(), own_tokens_.alarm()}) {
    if (!alarm.empty()) report.alarms.push_back(alarm);
  }
  if (lasting_.history != nullptr && lasting_.history->log().failing()) {
    report.alarms.emplace_back("its copy of the history cannot be written");
  }
  for (const auto& source : lasting_.alarms) {
    if (std::string alarm = source(); !alarm.empty()) report.alarms.push_back(std::move(alarm));
  }
  return report;
}

}  // namespace vplc::api
