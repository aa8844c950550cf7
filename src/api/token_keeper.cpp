#include "api/token_keeper.hpp"

#include <fmt/format.h>

#include <set>
#include <utility>

#include "api/turn.hpp"
#include "base/error.hpp"
#include "client/credentials.hpp"
#include "client/laggards.hpp"
#include "client/limits.hpp"
#include "client/status.hpp"
#include "deploy/archive/revocations.hpp"
#include "os/chore.hpp"
#include "os/clock.hpp"

namespace vplc::api {
namespace {

using namespace std::chrono_literals;
using client::TokenNews;
using os::now;

/// The least time from the end of one comparison to the next, whoever asks.
constexpr Duration kPause = 250ms;
constexpr Duration kLongestPause = 5s;
/// Between the comparisons of a registrar that has caught up, with named tokens and with none.
constexpr Duration kRoutinePause = 2s;
constexpr Duration kIdlePause = 10s;
/// Hosts that start together are not yet an alarm.
constexpr Duration kTimeToCatchUp = 10s;
/// A caller waits so long for etcd, and is then told to try again. The reading goes on.
constexpr Duration kCallersPatience = 400ms;
/// For the list to be saved. After that the host says that it has not saved it.
constexpr Duration kTimeForDisk = 10s;

}  // namespace

struct TokenKeeper::Memory {
  explicit Memory(const plant::Host& host)
      : name(host.name), file(host.data_folder / client::kTokenFile) {
    TokenNews stored = client::read_token_file(file);
    list = std::move(stored.entries);
    own.blank = stored.blank;
    own.keepers = std::move(stored.keepers);
    own.registrars = std::move(stored.registrars);
    own.earlier = std::move(stored.earlier);
    own.in_step = std::move(stored.in_step);
    own.summary = client::summary_of(list);
    // Its notes may lack those, as after an upgrade.
    file_is_behind =
        std::ranges::any_of(list, [](const auto& each) { return each.second.revoked.has_value(); });
  }

  /// Needs `mutex`.
  void count_as_complete() {
    own.complete = true;
    own.former.clear();
    if (std::exchange(own.blank, false)) file_is_behind = true;
  }

  /// Needs `mutex`.
  [[nodiscard]] bool awaits_notes() const { return !own.informed; }

  /// Whether the caller is to begin a reading, since one is needed and none is under way.
  bool claim_reading() {
    const std::scoped_lock lock(mutex);
    return awaits_notes() && !std::exchange(reads_notes, true);
  }

  /// Its disk may be an old one, and so may those of all the hosts that it can ask.
  void read_notes() {
    std::unique_lock lock(mutex);
    const plant::Plant place = place_of_notes;
    const std::set<std::string> asked_for = registrars;
    lock.unlock();
    try {
      const client::TokenList noted = deploy::noted_revocations(place, name);
      lock.lock();
      client::TokenList merged = list;
      merge(merged, noted);
      // Whoever can write to etcd must not leave a list that the host cannot read again.
      client::check_value_size(encode(TokenNews{.entries = merged}).size());
      unrecorded.merge(add(noted));
      own.informed = registrars == asked_for;
    } catch (const std::exception&) {
      // The alarm tells of it, and the next comparison tries again.
    }
    if (!lock) lock.lock();
    reads_notes = false;
  }

  /// Needs `mutex`. Has what is new saved, and returns that.
  client::TokenList add(const client::TokenList& entries) {
    client::TokenList changes = merge(list, entries);
    if (!changes.empty()) {
      own.saved = false;
      own.summary = client::summary_of(list);
      ++version;
    }
    if (needs_saving()) saver.ask();
    return changes;
  }

  /// Needs `mutex`.
  [[nodiscard]] bool needs_saving() const {
    return !list.empty() && (!own.saved || file_is_behind);
  }

  void save() {
    std::unique_lock lock(mutex);
    if (!needs_saving()) return;
    file_is_behind = false;
    const std::uint64_t written = version;
    const TokenNews news{.entries = list,
                         .blank = own.blank,
                         .keepers = own.keepers,
                         .registrars = own.registrars,
                         .earlier = own.earlier,
                         .in_step = own.in_step};
    const plant::Plant place = place_of_notes;
    lock.unlock();
    const auto fails = [](const auto& write) {
      try {
        write();
        return false;
      } catch (const std::exception&) {
        return true;
      }
    };
    const bool failed = fails([&] { client::write_token_file(file, news); });
    const bool lacks_note = fails([&] { deploy::note_for_host(place, name, news.entries); });
    lock.lock();
    note_failed = lacks_note;
    save_failed = failed;
    own.saved = !failed && written == version;
  }

  const std::string name;
  const std::filesystem::path file;
  /// Held for a whole comparison that a caller waits for, and guards `next_comparison`.
  std::mutex comparing;
  Instant next_comparison;
  /// Guards the rest.
  mutable std::mutex mutex;
  client::TokenList list;
  /// What it says of itself, without the entries.
  TokenNews own{.saved = true, .blank = true};
  /// The file lacks a change that no caller waits for, such as one of `own.keepers`.
  bool file_is_behind = false;
  /// Counts the changes that `own.saved` speaks of.
  std::uint64_t version = 0;
  bool save_failed = false;
  bool note_failed = false;
  std::set<std::string> registrars;
  Instant behind_since;
  Instant lease_end = Instant::min();
  /// It has only the name, the keys and cache folders, etcd and the hosts.
  plant::Plant place_of_notes;
  bool reads_notes = false;
  /// Learned from the notes, and not yet in the audit log.
  client::TokenList unrecorded;
  os::Chore saver{kTimeForDisk, [this] { save(); }};
  os::Chore reader{kCallersPatience, [this] { read_notes(); }};
};

TokenKeeper::TokenKeeper(const plant::Plant& plant, std::uint32_t host, AuditLog& audit,
                         std::shared_ptr<Memory> memory)
    : plant_(plant),
      host_(host),
      audit_(audit),
      registrars_(plant),
      credentials_(client::credentials_of(plant, plant::Access::operate)),
      memory_(memory ? std::move(memory) : std::make_shared<Memory>(plant.hosts[host])) {
  std::unique_lock lock(memory_->mutex);
  TokenNews& own = memory_->own;
  memory_->place_of_notes = {.name = plant.name,
                             .keys_folder = plant.keys_folder,
                             .cache_folder = plant.cache_folder,
                             .hosts = plant.hosts,
                             .etcd = plant.etcd};
  // Most of the old registrars need not be most of the new.
  if (memory_->registrars != registrars_.names) {
    own.former = std::exchange(memory_->registrars, registrars_.names);
    if (!std::exchange(own.complete, false)) own.former.clear();
    own.informed = false;
    memory_->behind_since = now();
  }
  if (own.registrars != registrars_.names) memory_->file_is_behind = true;
  client::change_registrars(own, registrars_.names);
  const auto has_left = [&](const std::string& name) {
    return std::ranges::count(plant.hosts, name, &plant::Host::name) == 0;
  };
  if (std::erase_if(own.keepers, has_left) > 0) memory_->file_is_behind = true;
  lock.unlock();
  if (memory_->claim_reading()) memory_->reader.ask();
  if (registrars_.include(host)) {
    background_ = std::jthread([this](const std::stop_token& stop) { keep_up(stop); });
  }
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
            .cause = fmt::format(
                "{} has not heard from {} to know whether this token "
                "is revoked. The plant's own tokens still work",
                plant_.hosts[host_].name,
                memory_->awaits_notes() && !plant_.etcd.empty() ? "etcd" : "enough hosts")};
  }
  if (!known) return {.cause = "the token is not one of this plant's"};
  return {.grant = found->second.grant};
}

Duration TokenKeeper::lease_left() const {
  const std::scoped_lock lock(memory_->mutex);
  const Instant time = now();
  return std::max(memory_->lease_end, time) - time;
}

void TokenKeeper::renew_if_due() {
  if (lease_left() > client::kTokenLease / 2) return;
  std::unique_lock lock(memory_->comparing, std::try_to_lock);
  if (!lock && lease_left() > kPause) return;
  if (!lock) lock.lock();
  if (lease_left() > client::kTokenLease / 2 || now() < memory_->next_comparison) return;
  if (memory_->claim_reading()) memory_->reader.run();
  compare(false);
  memory_->next_comparison = now() + kPause;
}

void TokenKeeper::compare(bool hear_all, const std::stop_token& stop) {
  Memory& memory = *memory_;
  const Instant began = now();
  std::unique_lock lock(memory.mutex);
  const TokenNews own = memory.own;
  lock.unlock();
  std::set<std::uint32_t> others(registrars_.hosts.begin(), registrars_.hosts.end());
  for (const std::uint32_t each : client::Registrars(plant_, own.former).hosts) others.insert(each);
  for (const std::string& name : client::laggards_of(own, plant_))
    others.insert(plant_.host_index(name));
  others.erase(host_);
  const auto with_own = [&](client::TokenRound round) {
    round.answers[host_] = own;
    return round;
  };
  // A revocation is in etcd before most registrars confirm it. So each of those has it again once
  // it has read etcd, whatever has become of its disk. But etcd can go back too, so the hosts must
  // also suffice by themselves.
  const auto shows_revocations = [&](const client::TokenRound& round) {
    const bool has_notes =
        own.informed && (plant_.etcd.empty() ||
                         round.count(registrars_, &TokenNews::informed) >= registrars_.to_ask());
    return has_notes && round.is_conclusive_for_all(plant_, registrars_);
  };
  // To catch up it hears all who answer, since some may be as new to the plant as itself.
  const bool catches_up = hear_all || !own.complete;
  const client::TokenRound round = client::tell_hosts(
      plant_, credentials_, {others.begin(), others.end()}, {.summary = own.summary},
      client::kStatusTimeout, [&](const auto& so_far) {
        return stop.stop_requested() || (!catches_up && shows_revocations(with_own(so_far)));
      });
  for (const auto& [host, answer] : round.answers) {
    if (!answer.entries.empty()) take(answer.entries);
  }
  const std::string of_no_tokens = client::summary_of({});
  lock.lock();
  // The plant has changed meanwhile, and another keeper has taken over.
  if (memory.registrars != registrars_.names) return;
  for (const auto& [host, answer] : round.answers) {
    if (answer.blank || !answer.saved || answer.summary == of_no_tokens) continue;
    if (memory.own.keepers.insert(plant_.hosts[host].name).second) memory.file_is_behind = true;
  }
  const client::TokenRound all = with_own(round);
  client::follow_registrars(memory.own, all, plant_);
  if (memory.own.earlier != own.earlier || memory.own.in_step != own.in_step)
    memory.file_is_behind = true;
  if (catches_up && all.is_conclusive(plant_, registrars_)) memory.count_as_complete();
  if (shows_revocations(all))
    memory.lease_end = std::max(memory.lease_end, began + client::kTokenLease);
}

void TokenKeeper::take(const client::TokenList& entries) {
  std::unique_lock lock(memory_->mutex);
  client::TokenList changes = memory_->add(entries);
  changes.merge(std::exchange(memory_->unrecorded, {}));
  lock.unlock();
  record(changes);
}

void TokenKeeper::await_disk() {
  audit_.sync();
  std::unique_lock lock(memory_->mutex);
  // Again if another change has come during the save.
  while (memory_->needs_saving()) {
    lock.unlock();
    if (!memory_->saver.run()) return;
    lock.lock();
    if (memory_->save_failed) return;
  }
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

client::Reply TokenKeeper::revocations() const {
  client::Reply reply{.result = client::Result::done};
  const std::scoped_lock lock(memory_->mutex);
  for (const auto& [digest, entry] : memory_->list) {
    if (entry.used)
      reply.values.push_back(fmt::format("{} {}", digest, fmt::join(*entry.used, " ")));
  }
  return reply;
}

client::Reply TokenKeeper::exchange(std::string_view body, bool may_change) {
  const std::optional<TokenNews> news = client::decode_token_news(body);
  if (!news) throw InputError("the body is not a list of tokens");
  if (!may_change && (news->complete || !news->entries.empty())) {
    return {.result = client::Result::denied, .message = "that token has been replaced"};
  }
  if (!news->entries.empty()) {
    take(news->entries);
    await_disk();
  }
  std::unique_lock lock(memory_->mutex);
  if (news->complete) memory_->count_as_complete();
  // Its next try may be seconds away, and a new token must outlast a host that fails before then.
  if (!news->entries.empty() && !memory_->own.complete && registrars_.include(host_)) {
    lock.unlock();
    compare(true);
    await_disk();
    lock.lock();
  }
  TokenNews own = memory_->own;
  if (news->summary != own.summary) own.entries = memory_->list;
  return {.result = client::Result::done, .values = {encode(own)}};
}

void TokenKeeper::keep_up(const std::stop_token& stop) {
  std::condition_variable_any never;
  for (Duration retry = kPause; !stop.stop_requested();) {
    try {
      if (memory_->claim_reading()) memory_->reader.ask();
      compare(true, stop);
      // Saves what is left to save.
      if (!stop.stop_requested()) take({});
    } catch (const std::runtime_error&) {
      // Such as for want of descriptors. The next turn tries again.
    }
    const Instant ended = now();
    std::unique_lock lock(memory_->mutex);
    const auto pause = [&] {
      if (!memory_->own.complete || memory_->awaits_notes()) return retry;
      return memory_->list.empty() ? kIdlePause : kRoutinePause;
    };
    while (!stop.stop_requested() && now() < ended + pause()) {
      never.wait_for(lock, stop, kPause, [] { return false; });
    }
    retry = std::min(retry + kPause, kLongestPause);
  }
}

std::string TokenKeeper::alarm() const {
  const std::scoped_lock lock(memory_->mutex);
  if (memory_->save_failed || memory_->note_failed || memory_->saver.stuck())
    return "its list of tokens cannot be written";
  if (memory_->list.empty() || now() < memory_->behind_since + kTimeToCatchUp) return "";
  const bool has_etcd = !plant_.etcd.empty();
  if (memory_->awaits_notes()) {
    return fmt::format("it takes no named token until it has read the revocations in {}",
                       has_etcd ? "etcd" : "its keys folder");
  }
  const bool is_complete = memory_->own.complete;
  const bool is_sure = is_complete && now() < memory_->lease_end + kTimeToCatchUp;
  if (is_sure || !registrars_.include(host_)) return "";
  return fmt::format(
      "it takes no named token, since too few hosts that are sure of the list have answered. "
      "Start those that are down, {}",
      !is_complete ? "or see `vplc token PLANT trust`"
      : has_etcd   ? "and see that they reach etcd"
                   : "and check the network");
}

}  // namespace vplc::api
