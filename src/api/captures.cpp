#include "api/captures.hpp"

#include "api/caller.hpp"
#include "api/response.hpp"
#include "api/turn.hpp"
#include "base/error.hpp"
#include "base/number.hpp"
#include "capture/condition.hpp"
#include "capture/gather.hpp"
#include "capture/json.hpp"
#include "client/limits.hpp"
#include "history/captures.hpp"

namespace vplc::api {
namespace {

constexpr std::string_view kPrefix = "/v1/controllers/";
constexpr const char* kBinary = "application/octet-stream";
constexpr std::size_t kMostIdBytes = 64;

/// Counted apart, so that hosts which gather from each other cannot deadlock, and a disk that hangs
/// leaves the last scans to be had.
struct Calls {
  std::atomic<std::ptrdiff_t> gathering = 0;
  std::atomic<std::ptrdiff_t> in_memory = 0;
  std::atomic<std::ptrdiff_t> on_disk = 0;
} calls;

capture::Cycle cycle_in(const HttpRequest& request) {
  const std::string text = request.query("cycle");
  const capture::Cycle cycle = parse_number<capture::Cycle>(text).value_or(0);
  if (cycle == 0 && !text.empty()) throw InputError("cycle must be a number from 1");
  return cycle;
}

capture::Query query_in(const HttpRequest& request, const std::string& controller) {
  const std::string names = request.method == "POST" ? request.read_body() : "";
  capture::Query query{
      .tags = capture::items_in(request.query("tags") + ';' + names, capture::kMostTags, "tags"),
      .cycle = cycle_in(request),
      .relayed = request.query("relayed") == "1"};
  if (const std::string id = request.query("saved"); !id.empty())
    query.saved = capture::cycle_in_id(id, controller);
  if (const std::string last = request.query("last"); !last.empty())
    query.last = capture::parse_last(last);
  return query;
}

HttpResponse read(const CaptureCall& call, const std::string& controller, bool is_direct) {
  const std::shared_ptr<capture::Claim> claim = call.recorder.claim();
  capture::Query query = query_in(call.request, controller);
  HttpResponse response{.held = claim};
  if (const capture::Tidying tidying; is_direct) {
    response.body = encode_table(call.recorder.read(controller, query, claim.get()));
    response.content_type = kBinary;
  } else {
    query.relayed = true;
    const capture::Gatherer hosts(call.plant, controller, call.credentials);
    response.body = to_json(hosts.read(query, claim.get()), query);
  }
  claim->resize(response.body.size());
  return response;
}

HttpResponse gather(const CaptureCall& call, const std::string& controller) {
  const HttpRequest& request = call.request;
  const capture::Gatherer hosts(call.plant, controller, call.credentials);
  if (request.method == "GET")
    return {.body = to_json(request.query("quick") == "1" ? hosts.list_quickly() : hosts.list())};
  const std::string user = caller_of(request, false);
  if (request.method == "POST")
    return {.body = fmt::format("{{\"result\":\"done\",\"id\":\"{}\"}}\n", hosts.keep(user))};
  hosts.set_conditions(request.read_body(), user);
  return respond({.result = client::Result::done});
}

/// Makes the change between its two lines in the audit log, and throws what it throws.
void audit(const CaptureCall& call, std::string_view action, const client::Call& asked,
           const std::function<void()>& change) {
  using client::Result;
  std::exception_ptr failure;
  const auto attempt = [&]() -> client::Reply {
    try {
      change();
      return {.result = Result::done};
    } catch (const std::exception& error) {
      failure = std::current_exception();
      return {.result = Result::refused, .message = error.what()};
    }
  };
  call.audit.record(asked, attempt, action);
  if (failure) std::rethrow_exception(failure);
}

std::string change_here(const CaptureCall& call, const std::string& controller) {
  const HttpRequest& request = call.request;
  // A host that thaws finds requests that were given up long ago, and may have been overtaken.
  if (request.connection.abandoned()) throw capture::NotHere("has lost its caller");
  client::Call asked;
  asked.subject = call.plant.controller_index(controller);
  asked.holder = call.holder;
  asked.user = caller_of(request, true);
  const std::string user = fmt::format("{} ({})", asked.holder, asked.user);
  if (request.method == "POST") {
    const capture::Cycle last = cycle_in(request);
    asked.id = asked.value = capture::Label{.controller = controller, .cycle = last}.id();
    std::string id;
    audit(call, "keep-capture", asked, [&] {
      id = call.recorder.keep(controller, last, user);
      history::record_kept(call.history, controller, id, user);
    });
    return id;
  }
  asked.id = request.query("call").substr(0, kMostIdBytes);
  asked.value = request.read_body();
  audit(call, "capture-conditions", asked, [&] {
    const std::vector<std::string> conditions = capture::conditions_in(asked.value);
    for (const std::string& text : conditions) call.recorder.check_condition(controller, text);
    history::record_conditions(call.history, controller, conditions, user, asked.id);
    call.recorder.catch_up();
  });
  return "";
}

/// The body for a Gatherer.
std::string answer_here(const CaptureCall& call, const std::string& controller) {
  if (call.request.method != "GET") return change_here(call, controller);
  const auto found =
      std::ranges::find(call.plant.controllers, controller, &plant::Controller::name);
  return encode(found != call.plant.controllers.end() &&
                        std::ranges::count(found->seats, call.host) > 0
                    ? call.recorder.list(controller)
                    : call.recorder.list_left_behind(controller));
}

}  // namespace

std::optional<HttpResponse> answer_capture_call(const CaptureCall& call) try {
  const HttpRequest& request = call.request;
  if (!request.path.starts_with(kPrefix)) return std::nullopt;
  const std::string rest = request.path.substr(kPrefix.size());
  const std::string controller = rest.substr(0, rest.find('/'));
  const std::string route = rest.substr(controller.size());
  if (!route.starts_with("/capture")) return std::nullopt;
  const bool is_read = route == "/capture";
  const bool is_direct = !request.header(client::kDirectHeader).empty();
  const bool needs_disk = !is_read || !request.query("saved").empty();
  const Turn turn(!is_direct   ? calls.gathering
                  : needs_disk ? calls.on_disk
                               : calls.in_memory,
                  client::kMaxCaptureCalls);
  if (!turn.granted()) {
    return respond(client::Result::busy, fmt::format("a host takes {} calls for captures at once",
                                                     client::kMaxCaptureCalls));
  }
  if (is_read) return read(call, controller, is_direct);
  if (!is_direct) return gather(call, controller);
  return HttpResponse{.body = answer_here(call, controller), .content_type = kBinary};
} catch (const capture::NotHere& error) {
  return respond(client::Result::refused, error.what());
} catch (const capture::NotYet& error) {
  // A Gatherer puts the host's name first.
  const bool is_direct = !call.request.header(client::kDirectHeader).empty();
  return respond(client::Result::busy, (is_direct ? "" : "this host ") + std::string(error.what()));
} catch (const capture::Refused& error) {
  return respond(error.result, error.what());
}

}  // namespace vplc::api
