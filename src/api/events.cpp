#include "api/events.hpp"

#include <fmt/ranges.h>

#include "api/response.hpp"
#include "api/turn.hpp"
#include "base/error.hpp"
#include "base/number.hpp"
#include "client/limits.hpp"
#include "history/reading.hpp"

namespace vplc::api {
namespace {

constexpr std::size_t kUsualEvents = 1000;
constexpr std::size_t kMostEvents = 5000;
constexpr Duration kPatienceWithCatchingUp = std::chrono::seconds(2);

std::size_t limit_of(const std::string& text) {
  const std::size_t limit =
      text.empty() ? kUsualEvents : parse_number<std::size_t>(text).value_or(0);
  if (limit >= 1 && limit <= kMostEvents) return limit;
  throw InputError(fmt::format("limit must be from 1 to {}", kMostEvents));
}

}  // namespace

std::optional<HttpResponse> EventRoutes::answer(const HttpRequest& request,
                                                history::History& history,
                                                const plant::Plant& plant) {
  if (request.path == "/v1/events") return list(request, history, plant);
  if (request.path == history::kFeedPath) return feed(request, history);
  return std::nullopt;
}

HttpResponse EventRoutes::list(const HttpRequest& request, history::History& history,
                               const plant::Plant& plant) {
  const std::size_t limit = limit_of(request.query("limit"));
  const history::Time since = history::parse_since(request.query("since"));
  const std::string controller = request.query("controller");
  const Turn turn(readers_, client::kMaxHistoryCalls);
  if (!turn.granted()) {
    return respond(
        client::Result::busy,
        fmt::format("a host reads its history for {} calls at once", client::kMaxHistoryCalls));
  }
  if (!history.await_caught_up(kPatienceWithCatchingUp)) {
    return respond(client::Result::unavailable, "this host is still copying the history");
  }
  std::vector<history::Event> events =
      history::newest_events(history.log(), limit + 1, since, controller);
  history.keep();
  // A misspelt name must not look like a quiet night, but one that was removed keeps its events.
  if (events.empty() && !controller.empty() &&
      !plant.has_controller(plant::controller_id(controller)))
    std::ignore = plant.controller_index(controller);
  const bool more = events.size() > limit;
  if (more) events.erase(events.begin());
  if (request.query("grouped") == "1") events = grouped(std::move(events));
  std::vector<std::string> texts;
  texts.reserve(events.size());
  for (const history::Event& event : events) texts.push_back(encode(event));
  return {.body = fmt::format("{{\"more\":{},\"events\":[{}]}}\n", more, fmt::join(texts, ",\n"))};
}

HttpResponse EventRoutes::feed(const HttpRequest& request, history::History& history) {
  history::FeedRequest asked = history::parse_feed_request(request.query);
  // Never refused, since a host that is refused would copy nothing.
  const Turn turn(waiting_, client::kMaxHistoryCalls);
  asked.waits = asked.waits && turn.granted();
  return {.body = encode(history.feed(asked)), .content_type = "text/plain; charset=utf-8"};
}

}  // namespace vplc::api
