#include "stream/subscription.hpp"

#include <fmt/core.h>

#include <algorithm>
#include <list>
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
/// What a host that is short of CPU takes to read names, look them up and send their values.
constexpr Duration kWorkPerNameByte = 2us;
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
  Merger(PlantSource source, TagList names, Duration interval, Share* share, For whom)
      : tags(std::move(names)),
        board(tags, os::now(), share),
        source_(std::move(source)),
        interval_(interval),
        whom_(whom) {
    follow(source_());
    for (const Peer& peer : peers_) {
      if (peer.legs.empty() || peer.legs.front().order.size() <= plant::kMaxTagListBytes) continue;
      throw InputError(fmt::format("the names of one host's tags may take {} MB",
                                   plant::kMaxTagListBytes >> 20));
    }
    read_credentials();
  }

  std::vector<std::uint32_t> next(Instant until) {
    if (auto plant = source_(); plant != plant_) follow(std::move(plant));
    for (std::size_t host = 0; host < peers_.size(); ++host) tend(host);
    has_news_ = false;
    std::optional<client::Fetched> ended = fetcher.wait(std::min(until, os::now() + kLookEvery));
    for (Peer& peer : peers_) {
      for (Leg& leg : peer.legs) {
        read(peer, leg);
        if (ended && ended->key == leg.source) close(peer, leg, refusal_in(*ended));
      }
    }
    if (ended && ended->status == kUnauthorized) {
      denial = refusal_in(*ended);
      renew_credentials();
    }
    if (ended && ended->end == client::Fetched::End::untrusted) renew_credentials();
    return board.settle(os::now(), os::calendar_now());
  }

  [[nodiscard]] std::string refusal() const {
    const auto found =
        std::ranges::find_if(peers_, [](const Peer& peer) { return !peer.refusal.empty(); });
    return found == peers_.end() ? "" : found->name + ": " + found->refusal;
  }

  [[nodiscard]] MapEdition newest_map() const {
    MapEdition newest;
    for (const Peer& peer : peers_) {
      if (peer.map.revision > newest.revision) newest = peer.map;
    }
    return newest;
  }

  const TagList tags;
  Board board;
  client::Fetcher fetcher;
  std::string denial;

 private:
  /// A stream from one host.
  struct Leg {
    /// For each item of the order, rising.
    std::vector<std::uint32_t> groups;
    /// A long one is dropped once its host has it.
    std::string order;
    std::size_t order_bytes = order.size();
    /// 0 while it is closed. Otherwise also the key of its request.
    Board::Source source = 0;
    /// The host's clock for it began no earlier than this.
    Instant opened;
    Instant heard;
    /// Until then, its lines may lag.
    Instant excused_until;
    /// Of its lines so far. So much is from the opening, and not from a backlog.
    std::optional<Duration> least_lag;
    /// Since when its lines have lagged.
    std::optional<Instant> late_since;
    std::string unread;
    /// So much of `unread` has no line break.
    std::size_t searched = 0;

    [[nodiscard]] bool has_failed() const { return source == 0 && opened != Instant(); }
    /// What opening it anew may take a busy host. For a short list that is nothing.
    [[nodiscard]] Duration cost() const {
      return std::min<Duration>(
          std::chrono::floor<std::chrono::seconds>(kWorkPerNameByte * std::int64_t(order_bytes)),
          client::kBodyTimeout);
    }
  };

  struct Peer {
    std::string name;
    Address address;
    /// The groups whose controllers have a seat there, rising.
    std::vector<std::uint32_t> wanted;
    /// The first stays while it is open, even if some of its controllers leave. A second has those
    /// that have come since, so that they do not interrupt the others.
    std::list<Leg> legs;
    Instant retry_at;
    /// The latest first line of a stream came late.
    bool began_late = false;
    std::string refusal;
    MapEdition map;
  };

  void follow(std::shared_ptr<const plant::Plant> plant) {
    plant_ = std::move(plant);
    std::unordered_map<std::string_view, std::size_t> hosts;
    std::vector<Peer> peers;
    peers.reserve(plant_->hosts.size());
    for (const plant::Host& host : plant_->hosts) {
      hosts[host.name] = peers.size();
      peers.push_back({.name = host.name, .address = host.address});
    }
    for (Peer& former : peers_) {
      const auto host = hosts.find(former.name);
      if (host != hosts.end() && peers[host->second].address == former.address) {
        (peers[host->second] = std::move(former)).wanted.clear();
      } else {
        keep_legs(former, 0);
      }
    }
    peers_ = std::move(peers);

    std::unordered_map<std::string_view, const plant::Controller*> controllers;
    for (const plant::Controller& each : plant_->controllers) controllers[each.name] = &each;
    for (std::uint32_t index = 0; index < board.groups().size(); ++index) {
      const plant::Controller* controller = controllers[board.groups()[index].controller];
      if (controller == nullptr) continue;
      // A shorter period counts only once a sample has it.
      const Board::Group& group = board.groups()[index];
      board.set_life(index, std::max(group.life, life_at(controller->period)));
      for (const std::uint32_t host : controller->seats) peers_[host].wanted.push_back(index);
    }
    Items items(board.groups().size());
    for (Peer& peer : peers_) plan_legs(peer, items);
  }

  [[nodiscard]] Duration life_at(Duration period) const {
    return 2 * interval_ + 3 * period + kGrace;
  }

  /// By group, its part of an order, once that has been needed.
  using Items = std::vector<std::string>;

  void plan_legs(Peer& peer, Items& items) {
    if (peer.wanted.empty()) {
      peer.refusal.clear();
      return keep_legs(peer, 0);
    }
    if (peer.legs.size() == 1 && peer.legs.front().groups == peer.wanted &&
        !peer.legs.front().order.empty()) {
      return;
    }
    if (std::ranges::any_of(peer.legs, &Leg::has_failed)) keep_legs(peer, 0);
    std::vector<std::uint32_t> lacking = peer.wanted;
    if (!peer.legs.empty()) {
      const std::vector<std::uint32_t>& first = peer.legs.front().groups;
      std::erase_if(lacking, [&](auto group) { return std::ranges::binary_search(first, group); });
      if (std::ranges::includes(peer.legs.back().groups, lacking)) return;
      keep_legs(peer, 1);
    }
    std::string list;
    for (const std::uint32_t index : lacking) {
      if (items[index].empty()) items[index] = item_of(board.groups()[index]);
      (list += list.empty() ? "" : ",") += items[index];
    }
    peer.legs.push_back({.groups = std::move(lacking), .order = encode_order(interval_, list)});
    peer.retry_at = std::min(peer.retry_at, os::now());
  }

  [[nodiscard]] std::string item_of(const Board::Group& group) const {
    Order::Item item{group.controller};
    for (const std::uint32_t tag : group.tags) item.tags.push_back(tags[tag].tag);
    return encode(item);
  }

  void keep_legs(Peer& peer, std::size_t count) {
    for (; peer.legs.size() > count; peer.legs.pop_back()) fetcher.cancel(peer.legs.back().source);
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
    Peer& peer = peers_[host];
    const Instant now = os::now();
    for (Leg& leg : peer.legs) {
      if (leg.source != 0 && now - leg.heard > kLongestSilence + time_for_names(leg))
        close(peer, leg);
    }
    if (now < peer.retry_at || std::ranges::all_of(peer.legs, &Leg::source)) return;
    // A host may have no place for a second stream, so after any failure there is one again.
    if (std::ranges::any_of(peer.legs, &Leg::has_failed)) {
      Items items(board.groups().size());
      plan_legs(peer, items);
    }
    peer.retry_at = now + kRetryAfter;
    for (Leg& leg : peer.legs) {
      if (leg.source == 0) open(host, leg);
    }
  }

  /// A host says nothing until it has all the names.
  [[nodiscard]] Duration time_for_names(const Leg& leg) const {
    if (leg.heard != leg.opened) return 0s;
    if (whom_ == For::host) return leg.cost();
    return std::min(kTimePerNameByte * std::ssize(leg.order), client::kBodyTimeout);
  }

  void open(std::size_t host, Leg& leg) {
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
    leg.opened = leg.heard = os::now();
    leg.excused_until = leg.opened + kShortestLife;
    leg.least_lag.reset();
    leg.late_since.reset();
    fetcher.start(leg.source, std::move(fetch));
  }

  void read(Peer& peer, Leg& leg) {
    if (leg.unread.size() == leg.searched) return;
    leg.heard = os::now();
    if (leg.order.size() > client::kMaxHeadBytes && fetcher.has_sent_body(leg.source))
      std::string().swap(leg.order);
    std::size_t start = 0;
    std::optional<Duration> last_lag;
    try {
      for (std::size_t end = leg.unread.find('\n', leg.searched); end != std::string::npos;
           end = leg.unread.find('\n', start)) {
        Line line = decode_line(std::string_view(leg.unread).substr(start, end - start));
        start = end + 1;
        peer.map = line.map.value_or(peer.map);
        const Duration lag = last_lag.emplace(leg.heard - leg.opened - line.clock);
        // It was opened while its host was frozen, so all its samples would seem old. If the next
        // is as late, the host is just far away.
        if (!leg.least_lag && !std::exchange(peer.began_late, lag > kLongestLag) && peer.began_late)
          return close(peer, leg);
        const Duration least_lag = std::min(lag, leg.least_lag.value_or(lag));
        leg.least_lag = least_lag;
        // On a slow link, a new stream would only be as late with its own whole sample.
        if (std::ranges::any_of(line.samples, &Sample::whole))
          leg.excused_until = std::max(leg.excused_until, leg.heard + 4 * (lag - least_lag));
        if (!take(leg, std::move(line))) return close(peer, leg);
      }
    } catch (const InputError& error) {
      return close(peer, leg, error.what());
    }
    leg.unread.erase(0, start);
    leg.searched = leg.unread.size();
    peer.refusal.clear();
    if (last_lag && is_better_opened_anew(leg, *last_lag)) close(peer, leg);
  }

  /// A backlog gets as long to drain as a new stream would take.
  static bool is_better_opened_anew(Leg& leg, Duration lag) {
    if (lag >= 0s && lag <= kLongestLag) {
      leg.late_since.reset();
      return false;
    }
    leg.late_since = leg.late_since.value_or(leg.heard);
    return leg.heard > leg.excused_until && (lag < 0s || leg.heard >= *leg.late_since + leg.cost());
  }

  bool take(const Leg& leg, Line line) {
    return std::ranges::all_of(line.samples, [&](Sample& sample) {
      if (sample.item >= leg.groups.size()) return false;
      const std::uint32_t group = leg.groups[sample.item];
      const Instant asked = leg.opened + sample.asked;
      if (sample.period > Duration()) board.set_life(group, life_at(sample.period));
      return board.take(group, leg.source, std::move(sample), asked, leg.heard);
    });
  }

  void close(Peer& peer, Leg& leg, std::string refusal = {}) {
    fetcher.cancel(leg.source);
    if (refusal.empty() && leg.heard == leg.opened && leg.order.size() > client::kMaxHeadBytes &&
        os::now() - leg.opened >= client::kBodyTimeout) {
      refusal = fmt::format(
          "it is silent, or the names need over {} to reach it. Name fewer, such as whole arrays",
          format_duration(client::kBodyTimeout));
    }
    leg.source = 0;
    leg.unread.clear();
    leg.searched = 0;
    peer.refusal = std::move(refusal);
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
  std::vector<Peer> peers_;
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

Subscription::Subscription(PlantSource plant, TagList tags, Duration interval, Share* share,
                           For whom) {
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

const TagList& Subscription::tags() const {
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
  return group.before_scan + group.life;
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
