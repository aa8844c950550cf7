#include "api/subscriptions.hpp"

#include <fmt/core.h>

#include <algorithm>

#include "api/response.hpp"
#include "api/turn.hpp"
#include "base/error.hpp"
#include "base/file.hpp"
#include "base/number.hpp"
#include "client/limits.hpp"
#include "os/memory.hpp"
#include "plant/description/tag_names.hpp"
#include "stream/background.hpp"
#include "stream/changes.hpp"
#include "stream/sampler.hpp"

namespace vplc::api {
namespace {

using namespace std::chrono_literals;

/// A subscription takes a stream of samples at every host that has one of its controllers.
constexpr std::ptrdiff_t kMaxChangeStreams = 16;
constexpr std::ptrdiff_t kMaxSampleStreams = 64;
/// Each takes about 400 bytes.
constexpr std::size_t kMaxChangeTags = stream::kMaxTags;
constexpr std::size_t kMaxSampleTags = 2 * stream::kMaxTags;
constexpr Duration kLookAfterEvery = 1s;
/// A stream ends if the host cannot tell for this long whether its token is revoked.
constexpr Duration kLongestDoubt = 10s;
constexpr Duration kHeartbeat = 1s;
constexpr Duration kWaitForRoom = 5ms;

/// Names are parted by semicolons or line breaks, and may be indented.
void for_each_tag(const plant::Plant& plant, std::string_view text, const auto& use) {
  constexpr std::string_view kBetween = ";\r\n";
  constexpr std::string_view kBefore = ";\r\n \t";
  const plant::TagNames names(plant);
  for (std::size_t at = 0; (at = text.find_first_not_of(kBefore, at)) != std::string::npos;) {
    const std::string_view pattern = text.substr(at, text.find_first_of(kBetween, at) - at);
    at += pattern.size();
    for (plant::TagName& tag : names.expand(pattern)) use(tag);
  }
}

/// Checks the list while its patterns are expanded, before anything is built from it.
std::size_t count_tags(const plant::Plant& plant, std::string_view text) {
  // In an order of samples, such a character takes six bytes.
  const auto is_escaped = [](unsigned char each) { return each < ' '; };
  std::size_t count = 0;
  std::size_t bytes = 0;
  for_each_tag(plant, text, [&](const plant::TagName& name) {
    stream::check_terms(++count, stream::kDefaultInterval);
    bytes += name.tag.size() + 5 * std::ranges::count_if(name.tag, is_escaped);
    if (bytes <= plant::kMaxTagListBytes) return;
    throw InputError(fmt::format("a subscription's names may take {} MB, with patterns written out",
                                 plant::kMaxTagListBytes >> 20));
  });
  return count;
}

Duration interval_in(const HttpRequest& request) {
  const std::string text = request.query("interval");
  const std::optional<Duration> interval =
      text.empty() ? stream::kDefaultInterval : parse_duration(text);
  if (!interval) throw InputError("the interval must be a time, such as 100ms");
  return *interval;
}

/// A client that is behind gets the newest values once it has caught up, and no queue of old ones.
void send_changes(stream::Subscription& subscription, bool with_scans, Stream& out,
                  const std::stop_token& stop) {
  stream::Changes changes(subscription);
  for (Instant beat_at = os::now() + kHeartbeat; out.open() && !stop.stop_requested();) {
    changes.add(subscription.next(out.backlog() > 0 ? os::now() + kWaitForRoom : beat_at));
    if (out.backlog() > 0) continue;
    std::string text = changes.take();
    if (with_scans) text += changes.take_scans();
    if (text.empty() && os::now() >= beat_at) text = stream::Changes::heartbeat();
    if (text.empty()) continue;
    out.send(text);
    beat_at = os::now() + kHeartbeat;
  }
}

void send_samples(stream::Sampler& sampler, Stream& out, const std::stop_token& stop) {
  do {
    if (out.backlog() > 0) continue;
    if (const std::optional<stream::Line> line = sampler.step()) out.send(encode(*line));
  } while (out.open() &&
           stream::rest_until(sampler.due() > os::now() ? sampler.due() : os::now() + kWaitForRoom,
                              stop));
}

}  // namespace

Subscriptions::Subscriptions(host::Host& host, stream::PlantSource plant, stream::PlantSource whole,
                             Judge judge)
    : host_(host),
      plant_(std::move(plant)),
      whole_(std::move(whole)),
      judge_(std::move(judge)),
      rooms_{stream::Share::room_for(kMaxChangeTags), stream::Share::room_for(kMaxSampleTags)} {
  // One bound on memory holds for all samples.
  rooms_.back() = rooms_.at(static_cast<std::size_t>(Kind::samples));
}

std::optional<HttpResponse> Subscriptions::answer(const HttpRequest& request,
                                                  const std::string& token) {
  if (request.path != stream::kSamplesPath && request.path != kChangesPath) return std::nullopt;
  // A long list is read on this thread, as slowly as its client sends it.
  std::optional<Turn> turn;
  const auto length = parse_number<std::size_t>(request.header("Content-Length"));
  if (length > client::kMaxHeadBytes &&
      !turn.emplace(long_lists_[request.path == kChangesPath], client::kMaxLongLists).granted()) {
    return respond(client::Result::busy, fmt::format("a host reads {} long lists of tags at once",
                                                     client::kMaxLongLists));
  }
  std::optional<Turn> huge_turn;
  if (length > client::kMaxValueBytes &&
      !huge_turn.emplace(huge_lists_[request.path == kChangesPath], 1).granted()) {
    return respond(client::Result::busy, fmt::format("a host reads one list of over {} MB at once",
                                                     client::kMaxValueBytes >> 20));
  }
  if (request.path == stream::kSamplesPath) {
    // Or the time that the names take would count towards the age of every sample.
    const Instant began = os::now();
    const bool is_feed = request.query("for") == stream::kForHost;
    stream::Order order = stream::decode_order(request.read_up_to(plant::kMaxTagListBytes));
    const std::size_t tags = order.count();
    return start(
        is_feed ? Kind::feeds : Kind::samples, token, tags, [&](stream::Share& share) -> Body {
          const auto sampler = std::make_shared<stream::Sampler>(host_, plant_, std::move(order),
                                                                 share, began, is_feed);
          return
              [=](Stream& out, const std::stop_token& stop) { send_samples(*sampler, out, stop); };
        });
  }
  const std::string text =
      request.method == "GET" ? request.query("tags") : request.read_up_to(plant::kMaxTagListBytes);
  const std::string names(plain_text(text, "the list of tags"));
  const std::shared_ptr<const plant::Plant> plant = whole_();
  const std::size_t count = count_tags(*plant, names);
  return start(Kind::changes, token, count, [&](stream::Share& share) -> Body {
    std::vector<plant::TagName> tags;
    tags.reserve(count);
    for_each_tag(*plant, names, [&](plant::TagName& tag) { tags.push_back(std::move(tag)); });
    const auto subscription = std::make_shared<stream::Subscription>(whole_, std::move(tags),
                                                                     interval_in(request), &share);
    const bool with_scans = request.query("scans") == "1";
    return [=](Stream& out, const std::stop_token& stop) {
      send_changes(*subscription, with_scans, out, stop);
    };
  });
}

HttpResponse Subscriptions::start(Kind kind, const std::string& token, std::size_t tags,
                                  const std::function<Body(stream::Share&)>& build) {
  const bool of_changes = kind == Kind::changes;
  const char* const what = of_changes ? "streams" : "subscriptions to its tags";
  const std::ptrdiff_t limit = of_changes ? kMaxChangeStreams : kMaxSampleStreams;
  auto& starting = starting_.at(static_cast<std::size_t>(kind));
  std::unique_lock lock(mutex_);
  const auto counts = [&](const Running& each) { return each.kind == kind && each.stream->open(); };
  if (std::ranges::count_if(running_, counts) + starting >= limit)
    return respond(client::Result::busy, fmt::format("a host takes {} {} at once", limit, what));
  auto share = std::make_unique<stream::Share>(rooms_.at(static_cast<std::size_t>(kind)));
  if (!share->resize(tags)) {
    return respond(client::Result::busy, fmt::format("a host takes {} of {} tags in all", what,
                                                     of_changes ? kMaxChangeTags : kMaxSampleTags));
  }
  ++starting;
  lock.unlock();
  Body body;
  try {
    body = build(*share);
  } catch (...) {
    --starting;
    throw;
  }
  os::give_back_freed();
  lock.lock();
  --starting;
  if (!keeper_.joinable()) {
    keeper_ = std::jthread([this](const std::stop_token& stop) { look_after(stop); });
  }
  const auto out = std::make_shared<Stream>();
  std::jthread thread(
      [out, share = std::move(share), body = std::move(body)](const std::stop_token& stop) mutable {
        stream::enter_background("stream");
        stream::contain("a subscription", [&] { std::exchange(body, {})(*out, stop); });
        share.reset();
        out->finish();
        stream::contain("a subscription's memory", os::give_back_freed);
      });
  running_.push_back({kind, token, out, os::now(), std::move(thread)});
  return {.content_type = "application/x-ndjson", .stream = out};
}

void Subscriptions::look_after(const std::stop_token& stop) {
  stream::enter_background("stream");
  while (stream::rest_until(os::now() + kLookAfterEvery, stop)) {
    // Neither a thread's end nor a token's judge is waited for with the lock held.
    std::list<Running> ended;
    std::vector<Running*> open;
    std::unique_lock lock(mutex_);
    for (auto next = running_.begin(); next != running_.end();) {
      const auto each = next++;
      if (each->stream->open()) {
        open.push_back(&*each);
      } else {
        ended.splice(ended.end(), running_, each);
      }
    }
    lock.unlock();
    for (Running* each : open) {
      const client::Result verdict = judge_(each->token);
      if (verdict == client::Result::done) {
        each->vouched_at = os::now();
      } else if (verdict == client::Result::denied ||
                 os::now() - each->vouched_at > kLongestDoubt) {
        each->stream->finish();
      }
    }
  }
}

}  // namespace vplc::api
