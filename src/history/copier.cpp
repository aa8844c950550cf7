#include "history/copier.hpp"

#include <cmath>
#include <utility>

#include "client/credentials.hpp"
#include "os/clock.hpp"

namespace vplc::history {
namespace {

using namespace std::chrono_literals;

/// Between two requests to one host, so that a storm travels in batches.
constexpr Duration kLeastInterval = 100ms;
constexpr Duration kRetryInterval = 1s;
/// A refused connection costs little, and a host that starts should soon have its events copied.
constexpr Duration kClosedPortInterval = 200ms;
/// So many are tried at those intervals. All that are further round the ring count as that many.
constexpr std::size_t kNearHosts = 8;
/// For an answer that is due.
constexpr Duration kPatience = 1s;
constexpr Duration kLongestPage = 1min;
/// While more sources than this are silent, they are more likely busy than down.
constexpr int kLikelyDown = 2;
constexpr int kMostDoublings = 5;
/// The second request is for when it was this host that stalled.
constexpr int kFailuresToBeDown = 2;
constexpr int kUnauthorized = 401;

class Copier {
 public:
  Copier(History& history, PlantSource plant, OnNeighbours tell)
      : history_(history), plant_source_(std::move(plant)), tell_(std::move(tell)) {}

  void run(const std::stop_token& stop) {
    const std::stop_callback wake(stop, [this] { fetcher_.wake(); });
    while (!stop.stop_requested()) {
      Instant until = os::now() + kRetryInterval;
      try {
        follow_plant();
        until = std::min(until, ask_sources());
      } catch (const std::exception&) {
        // The token or the certificate cannot be read just now.
      }
      if (const std::optional<client::Fetched> answer = fetcher_.wait(until)) take(*answer);
    }
  }

 private:
  struct Source {
    Cursor cursor;
    Instant asked;
    Instant not_before;
    /// When the answer to the open request is due, and when the first of the `failures` was.
    Time due{};
    Time missed{};
    int failures = 0;
    /// What its pages get on top of the patience, since one did not arrive whole in time.
    Duration time_for_page{};
    /// It answers, but has no history or refuses the token.
    bool useless = false;
    /// Its last request got neither an answer nor a refusal.
    bool silent = false;
    bool more = true;
    /// It has given all that it had, at least once.
    bool drained = false;

    [[nodiscard]] bool usable() const { return failures < kFailuresToBeDown && !useless; }
  };

  Source& source_at(std::size_t host) { return *by_index_[host]; }

  void follow_plant() {
    if (std::shared_ptr<const plant::Plant> plant = plant_source_(); plant != plant_) {
      for (std::size_t host = 0; plant_ && host < plant_->hosts.size(); ++host) {
        fetcher_.cancel(host);
      }
      plant_ = std::move(plant);
      by_index_.clear();
      for (const plant::Host& host : plant_->hosts) by_index_.push_back(&sources_[host.name]);
      told_by_index_.reset();
      credentials_.reset();
    }
    if (!credentials_) {
      credentials_ = client::credentials_of(*plant_, plant::Access::read_only);
    }
  }

  /// Returns when to ask again.
  Instant ask_sources() {
    asked_ = sources_of(plant_->host_index(history_.host()), plant_->hosts.size(),
                        [&](std::uint32_t host) { return source_at(host).usable(); });
    tell_of_neighbours();
    const auto is_done = [&](std::uint32_t host) {
      return source_at(host).drained || !source_at(host).usable();
    };
    if (!caught_up_ && std::ranges::all_of(asked_, is_done)) {
      caught_up_ = true;
      history_.set_caught_up();
    }
    Instant next = kNever;
    for (const std::uint32_t host : asked_) {
      if (fetcher_.awaits(host)) continue;
      if (const Instant not_before = source_at(host).not_before; os::now() < not_before) {
        next = std::min(next, not_before);
      } else {
        ask(host);
      }
    }
    return next;
  }

  /// A host that was never up may be yet to start. But in place of one that has died, it may have
  /// died with all that were copying from it.
  void tell_of_neighbours() {
    std::vector<std::pair<std::uint32_t, bool>> seen;
    seen.reserve(asked_.size());
    for (const std::uint32_t host : asked_)
      seen.emplace_back(host, source_at(host).failures >= kFailuresToBeDown);
    if (std::exchange(told_by_index_, seen) == seen) return;
    Neighbours now;
    bool has_news = false;
    bool has_seen_a_death = false;
    for (const auto& [host, is_down] : seen) {
      const std::string& name = plant_->hosts[host].name;
      now[name] = is_down;
      has_news |= now[name] && !(told_.contains(name) && told_.at(name));
      has_seen_a_death |= now[name] && source_at(host).cursor.life != 0;
    }
    if (now != told_) tell_(told_ = now, has_news && has_seen_a_death);
  }

  /// Each source that is given up is replaced by one that must send its whole history. So a busy
  /// plant gets more time, or it would end with every host copying from every other.
  [[nodiscard]] Duration patience() const {
    const auto silent =
        std::ranges::count_if(asked_, [&](std::uint32_t host) { return by_index_[host]->silent; });
    return kPatience * (1 << std::clamp<int>(silent - kLikelyDown, 0, kMostDoublings));
  }

  void ask(std::uint32_t host) {
    Source& source = source_at(host);
    const bool waits = source.failures == 0 && !source.more;
    const Duration wait = waits ? kFeedWait : 0s;
    client::Fetch fetch = client::fetch_from(
        *plant_, credentials_.value(), host,
        path_of(FeedRequest{.after = source.cursor, .keeps = true, .waits = waits}));
    fetch.timeout = wait + patience() + source.time_for_page;
    source.asked = os::now();
    source.due = time_now() + duration_cast<Time>(wait);
    fetcher_.start(host, std::move(fetch));
  }

  void take(const client::Fetched& answer) {
    const std::string& name = plant_->hosts[answer.key].name;
    Source& source = source_at(answer.key);
    // The page was on its way, so the host is up and the link is slow.
    if (answer.timed_out && !answer.body.empty() && source.time_for_page < kLongestPage) {
      source.time_for_page = 4 * std::max(source.time_for_page, kPatience);
      return;
    }
    source.silent = answer.end != client::Fetched::End::answered &&
                    answer.end != client::Fetched::End::port_closed;
    if (answer.end != client::Fetched::End::answered)
      return fail(answer.key, answer.end == client::Fetched::End::port_closed);
    const std::optional<FeedPage> page = decode_feed_page(answer.body);
    source.useless = !page;
    if (answer.status == kUnauthorized) credentials_.reset();
    if (page) {
      history_.log().add(page->lines);
      // A host keeps the memory that it has once needed, and a whole history comes in a second.
      if (page->more) history_.log().flush();
      if (source.cursor.life != 0 && source.cursor.life != page->next.life && source.failures > 0) {
        history_.record_host(name, source.cursor.life, false, source.missed);
      }
      if (!page->more) history_.record_host(name, page->next.life, true, time_now());
      source.cursor = page->next;
      source.more = page->more;
      if (!page->more) source.time_for_page = {};
      source.drained = source.drained || !page->more;
    }
    source.failures = 0;
    source.not_before = source.asked + (!page ? kRetryInterval : page->more ? 0s : kLeastInterval);
  }

  void fail(std::size_t host, bool port_closed) {
    const std::string& name = plant_->hosts[host].name;
    Source& source = source_at(host);
    const std::size_t hosts = plant_->hosts.size();
    const bool is_near = (host + hosts - plant_->host_index(history_.host())) % hosts <= kNearHosts;
    const int turns = is_near ? 1 : static_cast<int>(1 + asked_.size() / kNearHosts);
    source.time_for_page = {};
    if (source.failures == 0) source.missed = std::min(source.due, time_now());
    source.failures = std::min(source.failures + 1, kFailuresToBeDown + 1);
    source.not_before = source.asked + turns * (source.usable() ? 0s
                                                : port_closed   ? kClosedPortInterval
                                                                : kRetryInterval);
    if (source.failures != kFailuresToBeDown) return;
    if (source.cursor.life != 0) {
      history_.record_host(name, source.cursor.life, false, source.missed);
    } else if (caught_up_) {
      // It is asked in place of another, and its own watchers may have died with it.
      history_.record_unseen_host_down(name, source.missed);
    }
  }

  History& history_;
  PlantSource plant_source_;
  OnNeighbours tell_;
  Neighbours told_;
  /// The same, and quick to compare.
  std::optional<std::vector<std::pair<std::uint32_t, bool>>> told_by_index_;
  std::shared_ptr<const plant::Plant> plant_;
  std::optional<client::Credentials> credentials_;
  client::Fetcher fetcher_;
  std::map<std::string, Source> sources_;
  std::vector<Source*> by_index_;
  /// The hosts that it copies from, or waits for.
  std::set<std::uint32_t> asked_;
  bool caught_up_ = false;
};

}  // namespace

std::set<std::uint32_t> sources_of(std::uint32_t self, std::uint32_t hosts,
                                   const std::function<bool(std::uint32_t)>& usable) {
  std::set<std::uint32_t> sources;
  const auto far = static_cast<std::uint32_t>(std::ceil(std::sqrt(hosts)));
  for (const std::uint32_t first : {1U, far}) {
    for (std::uint32_t step = first; step < hosts; ++step) {
      const std::uint32_t host = (self + step) % hosts;
      // From a host that it has been to, the second walk would only repeat the first.
      if (!sources.insert(host).second || usable(host)) break;
    }
  }
  return sources;
}

std::jthread keep_copying(History& history, PlantSource plant, OnNeighbours tell) {
  return std::jthread([&history, plant = std::move(plant), tell = std::move(tell)](
                          const std::stop_token& stop) { Copier(history, plant, tell).run(stop); });
}

}  // namespace vplc::history
