#include "stream/subscription.hpp"

#include <fmt/core.h>

#include <algorithm>
#include <unordered_map>
#include <utility>

#include "base/error.hpp"
#include "client/caller.hpp"
#include "client/fetch.hpp"
#include "client/json.hpp"
#include "client/limits.hpp"
#include "os/clock.hpp"
#include "plant/description/tag_names.hpp"
#include "stream/board.hpp"

namespace vplc::stream {
namespace {

using namespace std::chrono_literals;

/// What a sample may be overdue by, besides two intervals and three periods. A takeover must fit.
constexpr Duration kGrace = 1500ms;
constexpr Duration kLookEvery = 50ms;
constexpr Duration kRetryAfter = 250ms;
constexpr Duration kConnectTimeout = 1s;
constexpr Duration kLongestSilence = 6 * kHeartbeat;
/// On the slowest link that a client is expected to have.
constexpr Duration kTimePerNameByte = 200us;
/// A stream whose lines come later than this is opened anew, once it is so old. That drops what
/// has queued up behind a stall, and keeps two clocks from drifting apart.
constexpr Duration kLongestLag = 300ms;
constexpr Duration kShortestLife = 3s;
static_assert(plant::kMaxExposedBytes == client::kMaxTagBytes);
constexpr int kOk = 200;
constexpr int kUnauthorized = 401;

}  // namespace

class Subscription::Merger {
 public:
  Merger(PlantSource source, std::vector<plant::TagName> names, Duration interval, Share* share,
         For whom)
      : tags(std::move(names)),
        board(tags, os::now(), share),
        source_(std::move(source)),
        interval_(interval),
        whom_(whom) {
    follow(source_());
    for (const Leg& leg : legs_) {
      if (leg.order.size() <= plant::kMaxTagListBytes) continue;
      throw InputError(fmt::format("the names of one host's tags may take {} MB",
                                   plant::kMaxTagListBytes >> 20));
    }
    read_credentials();
  }

  std::vector<std::uint32_t> next(Instant until) {
    if (auto plant = source_(); plant != plant_) follow(std::move(plant));
    for (std::size_t host = 0; host < legs_.size(); ++host) tend(host);
    has_news_ = false;
    std::optional<client::Fetched> ended = fetcher.wait(std::min(until, os::now() + kLookEvery));
    for (std::size_t host = 0; host < legs_.size(); ++host) read(host);
    if (ended) close(ended->key, refusal_in(*ended));
    if (ended && ended->status == kUnauthorized) {
      denial = refusal_in(*ended);
      renew_credentials();
    }
    if (ended && ended->end == client::Fetched::End::untrusted) renew_credentials();
    return board.settle(os::now(), os::calendar_now());
  }

  [[nodiscard]] std::string refusal() const {
    const auto found =
        std::ranges::find_if(legs_, [](const Leg& leg) { return !leg.refusal.empty(); });
    return found == legs_.end() ? "" : found->refusal;
  }

  [[nodiscard]] MapEdition newest_map() const {
    MapEdition newest;
    for (const Leg& leg : legs_) {
      if (leg.map.revision > newest.revision) newest = leg.map;
    }
    return newest;
  }

  const std::vector<plant::TagName> tags;
  Board board;
  client::Fetcher fetcher;
  std::string denial;

 private:
  /// The stream from one host.
  struct Leg {
    Address address;
    std::string order;
    /// For each item of the order.
    std::vector<std::uint32_t> groups;
    /// 0 while it is closed.
    Board::Source source = 0;
    /// The host's clock for it began no earlier than this.
    Instant opened;
    Instant heard;
    Instant retry_at;
    /// Until then, its lines may lag.
    Instant excused_until;
    /// Of its lines so far. So much is from the opening, and not from a backlog.
    std::optional<Duration> least_lag;
    /// The latest first line of a stream came late.
    bool began_late = false;
    std::string unread;
    /// So much of `unread` has no line break.
    std::size_t searched = 0;
    std::string refusal;
    MapEdition map;
  };

  void follow(std::shared_ptr<const plant::Plant> plant) {
    plant_ = std::move(plant);
    std::unordered_map<std::string_view, const plant::Controller*> controllers;
    for (const plant::Controller& each : plant_->controllers) controllers[each.name] = &each;
    std::vector<Leg> legs(plant_->hosts.size());
    for (std::uint32_t index = 0; index < board.groups().size(); ++index) {
      const Board::Group& group = board.groups()[index];
      const plant::Controller* controller = controllers[group.controller];
      if (controller == nullptr) continue;
      board.set_life(index, 2 * interval_ + 3 * controller->period + kGrace);
      Order::Item item{group.controller};
      for (const std::uint32_t tag : group.tags) item.tags.push_back(tags[tag].tag);
      const std::string text = encode(item);
      for (const std::uint32_t host : controller->seats) {
        (legs[host].order += legs[host].groups.empty() ? "" : ",") += text;
        legs[host].groups.push_back(index);
      }
    }
    for (std::size_t host = 0; host < legs.size(); ++host) {
      legs[host].address = plant_->hosts[host].address;
      legs[host].order = encode_order(interval_, legs[host].order);
    }
    // A client reads the plant again while it is stale, as when its first sample is on a slow link.
    const auto is_alike = [](const Leg& one, const Leg& other) {
      return one.address == other.address && one.order == other.order;
    };
    if (whom_ == For::client && std::ranges::equal(legs, legs_, is_alike)) return;
    for (std::size_t host = 0; host < legs_.size(); ++host) fetcher.cancel(host);
    legs_ = std::move(legs);
  }

  void read_credentials() {
    credentials_ = client::Caller(*plant_, plant::Access::read_only).credentials();
  }

  /// The token or the certificate may have been replaced.
  void renew_credentials() {
    try {
      read_credentials();
    } catch (const InputError&) {
      // The next refusal brings another try.
    }
  }

  void tend(std::size_t host) {
    Leg& leg = legs_[host];
    const Instant now = os::now();
    // A host says nothing until it has all the names.
    const Duration for_names =
        leg.heard != leg.opened || whom_ == For::host
            ? 0s
            : std::min(kTimePerNameByte * std::ssize(leg.order), client::kBodyTimeout);
    if (leg.source != 0 && now - leg.heard > kLongestSilence + for_names) close(host);
    if (leg.source != 0 || leg.groups.empty() || now < leg.retry_at) return;
    client::Fetch fetch = client::fetch_from(*plant_, credentials_, host, kSamplesPath);
    if (whom_ == For::host) fetch.url += fmt::format("?for={}", kForHost);
    fetch.method = "POST";
    fetch.body = leg.order;
    fetch.headers.emplace_back("Content-Type", "application/json");
    fetch.connect_timeout = kConnectTimeout;
    fetch.on_data = [this, &leg](std::string_view bytes) {
      leg.unread += bytes;
      if (!std::exchange(has_news_, true)) fetcher.wake();
      return true;
    };
    leg.source = ++last_source_;
    leg.opened = leg.heard = now;
    leg.retry_at = now + kRetryAfter;
    leg.excused_until = now + kShortestLife;
    leg.least_lag.reset();
    fetcher.start(host, std::move(fetch));
  }

  void read(std::size_t host) {
    Leg& leg = legs_[host];
    if (leg.unread.size() == leg.searched) return;
    leg.heard = os::now();
    std::size_t start = 0;
    Duration lag{};
    try {
      for (std::size_t end = leg.unread.find('\n', leg.searched); end != std::string::npos;
           end = leg.unread.find('\n', start)) {
        Line line = decode_line(std::string_view(leg.unread).substr(start, end - start));
        start = end + 1;
        leg.map = line.map.value_or(leg.map);
        lag = leg.heard - leg.opened - line.clock;
        // It was opened while its host was frozen, so all its samples would seem old. If the next
        // is as late, the host is just far away.
        if (!leg.least_lag && !std::exchange(leg.began_late, lag > kLongestLag) && leg.began_late)
          return close(host);
        const Duration least_lag = std::min(lag, leg.least_lag.value_or(lag));
        leg.least_lag = least_lag;
        // On a slow link, a new stream would only be as late with its own whole sample.
        if (std::ranges::any_of(line.samples, &Sample::whole))
          leg.excused_until = std::max(leg.excused_until, leg.heard + 4 * (lag - least_lag));
        if (!take(leg, std::move(line))) return close(host);
      }
    } catch (const InputError& error) {
      return close(host, error.what());
    }
    leg.unread.erase(0, start);
    leg.searched = leg.unread.size();
    leg.refusal.clear();
    if ((lag > kLongestLag || lag < 0s) && leg.heard > leg.excused_until) close(host);
  }

  bool take(const Leg& leg, Line line) {
    return std::ranges::all_of(line.samples, [&](Sample& sample) {
      if (sample.item >= leg.groups.size()) return false;
      const std::uint32_t group = leg.groups[sample.item];
      const Instant asked = leg.opened + sample.asked;
      return board.take(group, leg.source, std::move(sample), asked, leg.heard);
    });
  }

  void close(std::size_t host, std::string refusal = {}) {
    fetcher.cancel(host);
    Leg& leg = legs_[host];
    if (refusal.empty() && leg.heard == leg.opened && leg.order.size() > client::kMaxHeadBytes &&
        os::now() - leg.opened >= client::kBodyTimeout) {
      refusal = fmt::format(
          "it is silent, or the names need over {} to reach it. Name fewer, such as whole arrays",
          format_duration(client::kBodyTimeout));
    }
    leg.source = 0;
    leg.unread.clear();
    leg.searched = 0;
    leg.refusal = refusal.empty() ? "" : plant_->hosts[host].name + ": " + refusal;
  }

  static std::string refusal_in(const client::Fetched& ended) {
    if (ended.end == client::Fetched::End::untrusted) return "its certificate is not the plant's";
    if (ended.end != client::Fetched::End::answered || ended.status == kOk) return "";
    const std::optional<client::Reply> reply = client::decode_reply(ended.body);
    return reply ? reply->message : fmt::format("it answers with status {}", ended.status);
  }

  PlantSource source_;
  Duration interval_;
  For whom_;
  std::shared_ptr<const plant::Plant> plant_;
  client::Credentials credentials_;
  /// By host.
  std::vector<Leg> legs_;
  Board::Source last_source_ = 0;
  bool has_news_ = false;
};

PlantSource fixed(const plant::Plant& plant) {
  return [unowned = std::shared_ptr<const plant::Plant>(&plant, [](const plant::Plant*) {})] {
    return unowned;
  };
}

void check_terms(std::size_t tags, Duration interval) {
  if (tags == 0 || tags > kMaxTags) {
    throw InputError(fmt::format("a subscription has 1 to {} tags", kMaxTags));
  }
  if (interval < kShortestInterval || interval > kLongestInterval) {
    throw InputError(fmt::format("the interval must be from {} to {}",
                                 format_duration(kShortestInterval),
                                 format_duration(kLongestInterval)));
  }
}

Subscription::Subscription(PlantSource plant, std::vector<plant::TagName> tags, Duration interval,
                           Share* share, For whom) {
  check_terms(tags.size(), interval);
  merger_ = std::make_unique<Merger>(std::move(plant), std::move(tags), interval, share, whom);
}

Subscription::~Subscription() = default;

std::vector<std::uint32_t> Subscription::next(Instant until) {
  return merger_->next(until);
}

void Subscription::wake() {
  merger_->fetcher.wake();
}

const std::vector<plant::TagName>& Subscription::tags() const {
  return merger_->tags;
}

const Reading& Subscription::reading(std::uint32_t tag) const {
  return merger_->board.reading(tag);
}

wire::ScanId Subscription::scan_of(std::uint32_t tag) const {
  return merger_->board.group_of(tag).scan;
}

bool Subscription::complete() const {
  return merger_->board.complete();
}

Instant Subscription::current_at(std::uint32_t tag) const {
  return merger_->board.group_of(tag).newest_until;
}

Instant Subscription::expires_at(std::uint32_t tag) const {
  const Board::Group& group = merger_->board.group_of(tag);
  return group.asked + group.life;
}

MapEdition Subscription::newest_map() const {
  return merger_->newest_map();
}

std::string Subscription::refusal() const {
  return merger_->refusal();
}

const std::string& Subscription::denial() const {
  return merger_->denial;
}

}  // namespace vplc::stream
