#include "history/gather.hpp"

#include <numeric>
#include <set>

#include "client/json.hpp"
#include "history/history.hpp"

namespace vplc::history {
namespace {

using namespace std::chrono_literals;

/// For a host's first answer, and for any later one.
constexpr Duration kFirstPatience = 1s;
constexpr Duration kLaterPatience = 5s;
constexpr std::size_t kWholeCopies = 2;

class Gatherer {
 public:
  Gatherer(const plant::Plant& plant, const client::Credentials& credentials, Time since)
      : plant_(plant), credentials_(credentials), since_(since) {}

  /// Gives the hosts that gave all, and whether each had caught up.
  std::map<std::uint32_t, bool> read(const std::vector<std::uint32_t>& hosts, bool own,
                                     Duration patience) {
    client::Fetcher fetcher;
    const auto ask = [&](std::uint32_t host, Cursor after, Duration timeout) {
      client::Fetch fetch =
          client::fetch_from(plant_, credentials_, host, path_of(FeedRequest{after, since_, own}));
      fetch.timeout = timeout;
      fetcher.start(host, std::move(fetch));
    };
    for (const std::uint32_t host : hosts) ask(host, {}, patience);
    std::map<std::uint32_t, bool> done;
    while (!fetcher.idle()) {
      const auto answer = fetcher.wait(Instant::clock::now() + kLaterPatience);
      if (!answer) continue;
      const auto host = static_cast<std::uint32_t>(answer->key);
      const std::optional<FeedPage> page = decode_feed_page(answer->body);
      if (!page) {
        note_refusal(*answer);
        continue;
      }
      result.lines += page->lines;
      if (page->more) ask(host, page->next, kLaterPatience);
      if (!page->more) done[host] = page->caught_up;
    }
    return done;
  }

  Gathered result;

 private:
  void note_refusal(const client::Fetched& answer) {
    const std::string& name = plant_.hosts[answer.key].name;
    if (answer.end == client::Fetched::End::untrusted) {
      result.refusals.push_back(name + ": its certificate is not the plant's");
    } else if (const std::optional<client::Reply> reply = client::decode_reply(answer.body)) {
      const bool unknown_call = reply->result == client::Result::bad_input;
      result.refusals.push_back(name + ": " +
                                (unknown_call ? "its release keeps no history" : reply->message));
    }
  }

  const plant::Plant& plant_;
  const client::Credentials& credentials_;
  Time since_;
};

}  // namespace

Gathered gather(const plant::Plant& plant, const client::Credentials& credentials, Time since) {
  Gatherer gatherer(plant, credentials, since);
  std::vector<std::uint32_t> hosts(plant.hosts.size());
  std::iota(hosts.begin(), hosts.end(), 0);
  std::map<std::uint32_t, bool> answered = gatherer.read(hosts, true, kFirstPatience);
  // It may be this machine that is slow.
  if (answered.empty() && gatherer.result.refusals.empty()) {
    answered = gatherer.read(hosts, true, kLaterPatience);
  }
  std::size_t copies = 0;
  for (const bool caught_up : {true, false}) {
    for (const auto& [host, has_caught_up] : answered) {
      if (has_caught_up != caught_up || copies == kWholeCopies) continue;
      if (gatherer.read({host}, false, kLaterPatience).empty()) continue;
      gatherer.result.answered = true;
      if (caught_up) ++copies;
    }
  }
  return std::move(gatherer.result);
}

std::string read_folders(const plant::Plant& plant, Time since) {
  std::string lines;
  std::set<Id> seen;
  for (const plant::Host& host : plant.hosts) {
    parse_lines(Log(folder_of(host)).newest(SIZE_MAX, since), [&](const Entry& entry) {
      if (seen.insert(entry.id).second) lines += entry.line;
    });
  }
  return lines;
}

}  // namespace vplc::history
