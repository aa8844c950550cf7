#include "api/token_keeper.hpp"

#include <fmt/core.h>

#include <set>
#include <utility>

#include "api/turn.hpp"
#include "base/error.hpp"
#include "base/file.hpp"
#include "client/credentials.hpp"
#include "client/limits.hpp"
#include "client/status.hpp"
#include "os/clock.hpp"
#include "os/synced_file.hpp"

namespace vplc::api {
namespace {

using namespace std::chrono_literals;
using client::TokenNews;
using os::now;

/// The least time from the end of one comparison to the next, whoever asks.
constexpr Duration kPause = 250ms;
constexpr Duration kLongestPause = 5s;
/// Hosts that start together are not yet an alarm.
constexpr Duration kTimeToCatchUp = 10s;

}  // namespace

struct TokenKeeper::Memory {
  /// A file that is missing or damaged is as an empty disk.
  explicit Memory(std::filesystem::path list_file) : file(std::move(list_file)) {
    try {
      const auto news = client::decode_token_news(read_file(file, client::kMaxValueBytes));
      if (news) list = news->entries;
    } catch (const InputError&) {
      list.clear();
    }
    summary = client::summary_of(list);
  }

  const std::filesystem::path file;
  const Instant started = now();
  /// Held for a whole comparison, and guards `next_comparison`.
  std::mutex comparing;
  Instant next_comparison;
  /// Held from a change of the list until it is on disk.
  std::mutex saving;
  std::atomic<bool> saved = true;
  std::atomic<bool> complete = false;
  std::atomic<Instant> lease_end = Instant::min();
  /// Guards the rest.
  mutable std::mutex mutex;
  client::TokenList list;
  std::string summary;
  std::set<std::string> registrars;
};

TokenKeeper::TokenKeeper(const plant::Plant& plant, std::uint32_t host, AuditLog& audit,
                         std::shared_ptr<Memory> memory)
    : plant_(plant),
      host_(host),
      audit_(audit),
      registrars_(plant),
      credentials_(client::credentials_of(plant, plant::Access::operate)),
      memory_(memory ? std::move(memory)
                     : std::make_shared<Memory>(plant.hosts[host].data_folder / "tokens.json")) {
  std::set<std::string> names;
  for (const std::uint32_t each : registrars_.hosts) names.insert(plant.hosts[each].name);
  const std::scoped_lock lock(memory_->mutex);
  // Most of the old registrars need not be most of the new.
  if (std::exchange(memory_->registrars, names) != names) memory_->complete = false;
  if (!memory_->list.empty()) catch_up();
}

TokenKeeper::Verdict TokenKeeper::look_up(std::string_view token) {
  const Turn turn(waiting_, client::kMaxAwaitingTokens);
  if (turn.granted()) renew_if_due();
  // Before the list is read, which may only get newer.
  const bool current = lease_left() > 0s;
  const std::string digest = client::digest_of_token(token);
  const std::scoped_lock lock(memory_->mutex);
  const auto found = memory_->list.find(digest);
  const bool known = found != memory_->list.end();
  if (known && found->second.revoked) {
    return {.cause = fmt::format("the token of {} was revoked at {}", found->second.grant.holder,
                                 found->second.revoked->time)};
  }
  if (!current) {
    return {.result = turn.granted() ? client::Result::unavailable : client::Result::busy,
            .cause = fmt::format("{} has not heard from enough hosts to know whether this token "
                                 "is revoked. The plant's own tokens still work",
                                 plant_.hosts[host_].name)};
  }
  if (!known) return {.cause = "the token is not one of this plant's"};
  return {.grant = found->second.grant};
}

Duration TokenKeeper::lease_left() const {
  const Instant time = now();
  return std::max(memory_->lease_end.load(), time) - time;
}

void TokenKeeper::renew_if_due() {
  if (lease_left() > client::kTokenLease / 2) return;
  std::unique_lock lock(memory_->comparing, std::try_to_lock);
  if (!lock && lease_left() > kPause) return;
  if (!lock) lock.lock();
  if (lease_left() <= client::kTokenLease / 2 && now() >= memory_->next_comparison) compare();
}

void TokenKeeper::compare(const std::stop_token& stop) {
  Memory& memory = *memory_;
  std::vector<std::uint32_t> others = registrars_.hosts;
  const std::size_t own = std::erase(others, host_);
  const std::size_t quorum = registrars_.to_ask();
  // A host that has not caught up may have lost what it once confirmed, so one more is needed.
  const auto suffices = [&](const client::TokenRound& round) {
    return round.answers.size() + own >= std::min(quorum + 1, registrars_.hosts.size()) ||
           round.count(registrars_, &TokenNews::complete) + (memory.complete ? own : 0) >= quorum;
  };
  const Instant began = now();
  TokenNews news;
  {
    const std::scoped_lock lock(memory.mutex);
    news.summary = memory.summary;
  }
  // To catch up it hears all who answer, since some may be as new to the plant as itself.
  const client::TokenRound round = client::tell_hosts(
      plant_, credentials_, others, news, client::kStatusTimeout, [&](const auto& so_far) {
        return stop.stop_requested() || (memory.complete && suffices(so_far));
      });
  for (const auto& [host, answer] : round.answers) take(answer.entries);
  if (suffices(round)) {
    memory.complete = true;
    memory.lease_end = began + client::kTokenLease;
  }
  memory.next_comparison = now() + kPause;
}

void TokenKeeper::take(const client::TokenList& entries) {
  Memory& memory = *memory_;
  if (entries.empty()) return;
  const std::scoped_lock saving(memory.saving);
  client::TokenList changes;
  std::string text;
  {
    const std::scoped_lock lock(memory.mutex);
    changes = client::merge(memory.list, entries);
    if (changes.empty() && memory.saved) return;
    memory.saved = false;
    memory.summary = client::summary_of(memory.list);
    text = encode(TokenNews{.entries = memory.list});
  }
  try {
    replace_file(memory.file, text, os::sync_file);
    os::sync_folder(memory.file.parent_path());
    memory.saved = true;
  } catch (const std::system_error&) {
    memory.saved = false;
  }
  record(changes);
}

void TokenKeeper::record(const client::TokenList& changes) {
  std::vector<client::Call> calls;
  for (const auto& [digest, entry] : changes) {
    const client::Signed& step = entry.revoked ? *entry.revoked : entry.issued;
    calls.push_back(
        {.verb = client::Verb::tokens,
         .subject = host_,
         .value = fmt::format("{} at {} for {}: {}", entry.revoked ? "revoked" : "issued",
                              step.time, entry.grant.holder, entry.grant.describe()),
         .id = digest.substr(0, 24),
         .user = step.by,
         .holder = "operate.token"});
  }
  audit_.record_done(calls);
}

client::Reply TokenKeeper::exchange(std::string_view body) {
  const std::optional<TokenNews> news = client::decode_token_news(body);
  if (!news) throw InputError("the body is not a list of tokens");
  take(news->entries);
  if (news->complete) memory_->complete = true;
  const std::scoped_lock lock(memory_->mutex);
  TokenNews own{
      .summary = memory_->summary, .complete = memory_->complete, .saved = memory_->saved};
  if (news->summary != own.summary) own.entries = memory_->list;
  if (!memory_->list.empty() || news->summary != own.summary) catch_up();
  return {.result = client::Result::done, .values = {encode(own)}};
}

void TokenKeeper::catch_up() {
  if (memory_->complete || !registrars_.include(host_)) return;
  std::call_once(started_, [this] {
    catcher_ = std::jthread([this](const std::stop_token& stop) {
      std::mutex mutex;
      std::condition_variable_any never;
      for (Duration pause = kPause; !stop.stop_requested();) {
        {
          const std::scoped_lock lock(memory_->comparing);
          if (!memory_->complete) compare(stop);
        }
        if (memory_->complete) return;
        std::unique_lock lock(mutex);
        never.wait_for(lock, stop, pause, [] { return false; });
        pause = std::min(pause + kPause, kLongestPause);
      }
    });
  });
}

std::string TokenKeeper::alarm() const {
  if (!memory_->saved && memory_->saving.try_lock()) {
    const std::scoped_lock saving(std::adopt_lock, memory_->saving);
    if (!memory_->saved) return "its list of tokens cannot be written";
  }
  const std::scoped_lock lock(memory_->mutex);
  if (memory_->complete || memory_->list.empty() || !registrars_.include(host_) ||
      now() < memory_->started + kTimeToCatchUp) {
    return "";
  }
  return "it takes no named token, since too few hosts have answered since it started. Start "
         "them, or see `vplc token PLANT trust`";
}

}  // namespace vplc::api
