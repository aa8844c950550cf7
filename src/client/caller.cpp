#include "client/caller.hpp"

#include <algorithm>
#include <future>
#include <numeric>
#include <utility>

#include "base/error.hpp"
#include "client/change_id.hpp"
#include "client/credentials.hpp"
#include "client/json.hpp"
#include "client/limits.hpp"
#include "client/search.hpp"

namespace vplc::client {
namespace {

using namespace std::chrono_literals;

/// How often a host that is working on a call is asked whether it is still there.
constexpr Duration kProbeEvery = 500ms;

/// TCP repeats a lost packet after 200 ms, and a first one after a second. So a host that is silent
/// in a survey is asked again on a new connection.
constexpr Duration kBetweenTries = 150ms;
constexpr std::size_t kMostTries = 4;

/// The handshakes of a large plant's status are shared between threads.
constexpr std::size_t kHostsPerThread = 48;
constexpr std::size_t kMostThreads = 8;

/// A change that comes at the last moment still has a period in which to enter a scan.
Search::Terms terms_for(Verb verb, Instant end, Duration period) {
  return {.deadline = end + 2 * period, .expires = end + (is_change(verb) ? 1 : 2) * period};
}

}  // namespace

Caller::Caller(const plant::Plant& plant, plant::Access access, std::optional<Instant> given)
    : plant_(plant),
      given_(given),
      credentials_(credentials_of(plant, access)),
      primaries_(plant.controllers.size()) {}

PlantStatus Caller::status(Duration timeout) const {
  std::vector<std::uint32_t> all(plant_.hosts.size());
  std::iota(all.begin(), all.end(), 0);
  return status_of(all, timeout);
}

PlantStatus Caller::status_of(std::span<const std::uint32_t> hosts, Duration timeout) const {
  const std::size_t threads = std::min(hosts.size() / kHostsPerThread + 1, kMostThreads);
  std::vector<std::optional<HostReport>> reports(plant_.hosts.size());
  const auto ask = [&](std::size_t share) {
    std::vector<Answer> answers = survey(
        hosts.first(hosts.size() * (share + 1) / threads).subspan(hosts.size() * share / threads),
        timeout);
    for (const Answer& answer : answers) {
      if (answer.body) reports[answer.host] = decode_report(*answer.body);
    }
    return answers;
  };
  std::vector<std::future<std::vector<Answer>>> shares;
  shares.reserve(threads);
  for (std::size_t share = 0; share < threads; ++share)
    shares.push_back(
        std::async(threads == 1 ? std::launch::deferred : std::launch::async, ask, share));
  std::vector<std::string> refusals;
  std::set<std::uint32_t> not_running;
  std::set<std::uint32_t> busy;
  for (auto& share : shares) {
    for (const Answer& answer : share.get()) {
      if (answer.port_closed) not_running.insert(answer.host);
      std::string refusal = answer.untrusted ? answer.failure : "";
      if (answer.body && !reports[answer.host]) {
        const Reply reply = decode_reply(*answer.body).value_or(Reply{.message = "not vplc"});
        refusal = refusal_of_release(*answer.body).value_or(reply.message);
        if (reply.result == Result::busy) busy.insert(answer.host);
      }
      if (!refusal.empty()) refusals.push_back(plant_.hosts[answer.host].name + ": " + refusal);
    }
  }
  PlantStatus status = merge(plant_, std::move(reports), std::move(not_running));
  status.refusals = std::move(refusals);
  status.busy = std::move(busy);
  return status;
}

std::optional<HostReport> Caller::report(std::uint32_t host, Duration timeout) const {
  const std::vector<Answer> answers = survey({&host, 1}, timeout);
  return !answers.empty() && answers[0].body ? decode_report(*answers[0].body) : std::nullopt;
}

std::vector<Answer> Caller::survey(std::span<const std::uint32_t> hosts, Duration timeout) const {
  const Instant deadline = Instant::clock::now() + timeout;
  const Call call{.verb = Verb::report};
  Fetcher fetcher;
  std::set<std::uint32_t> silent(hosts.begin(), hosts.end());
  std::size_t tries = 0;
  const auto ask = [&] {
    for (const std::uint32_t host : silent)
      fetcher.start(host * kMostTries + tries, fetch_of(plant_, credentials_, host, call));
    ++tries;
  };
  ask();
  Instant ask_at = Instant::clock::now() + kBetweenTries;
  std::vector<Answer> answers;
  while (!silent.empty()) {
    // A host is not down just because this machine spent the time on handshakes.
    const Instant until = std::max(deadline, Instant::clock::now() + timeout / 2 - fetcher.slept());
    // If most are slow, no lost packet is the cause, and more connections would slow them further.
    const bool may_ask = tries < kMostTries && silent.size() <= answers.size() + 1;
    if (std::optional<Fetched> ended = fetcher.wait(std::min(until, may_ask ? ask_at : kNever))) {
      const auto host = static_cast<std::uint32_t>(ended->key / kMostTries);
      // A host may drop a later connection, and still answer on the first.
      if (ended->end == Fetched::End::broken && fetcher.awaits(host * kMostTries)) continue;
      for (std::size_t each = 0; each < tries; ++each) fetcher.cancel(host * kMostTries + each);
      silent.erase(host);
      answers.push_back(answer_in(plant_, host, std::move(*ended)));
    } else if (may_ask && ask_at < until) {
      ask();
      ask_at = Instant::clock::now() + kBetweenTries;
    } else if (fetcher.slept() >= timeout / 2) {
      break;
    }
  }
  return answers;
}

bool Caller::has_no_copy(std::uint32_t controller) const {
  const std::vector<std::uint32_t> near =
      with_partners(plant_, plant_.controllers[controller].seats);
  const ControllerStatus seen = status_of(near, kStatusTimeout).controllers[controller];
  return !seen.primary && seen.state != State::degraded;
}

bool Caller::answers(std::uint32_t host) const {
  // The second look is for when it was this machine that stalled.
  return std::ranges::any_of(std::array{kSilenceTimeout, kStatusTimeout}, [&](Duration timeout) {
    const std::vector<Answer> answers = survey({&host, 1}, timeout);
    return !answers.empty() && answers[0].body;
  });
}

Reply Caller::call_host(const Call& call, Instant deadline, const Wanted& wanted) const {
  const std::vector<std::uint32_t> host{call.subject};
  Instant probe_at = Instant::clock::now() + kProbeEvery;
  bool silent = false;
  Transport transport(plant_, credentials_);
  Reply reply = Search(plant_, transport, call, host, 0, {deadline, deadline}).run(transport, [&] {
    // A host can answer and exit during a probe, so the search looks once more after one that
    // fails.
    if (silent) return false;
    if (Instant::clock::now() >= probe_at) {
      silent = !answers(call.subject);
      probe_at = Instant::clock::now() + kProbeEvery;
    }
    return wanted();
  });
  const bool unanswered = reply.result == Result::unavailable || reply.result == Result::unknown;
  reply.settled = unanswered && (silent || Instant::clock::now() < deadline);
  return reply;
}

Reply Caller::call_controller(Call call, Instant deadline, const Wanted& wanted,
                              const Lease& lease) {
  const plant::Controller& controller = plant_.controllers[call.subject];
  const Verb asked = call.verb;
  const bool resumes =
      asked == Verb::resume || (asked == Verb::force_restart && !call.only_if_lost);
  const Duration period = asked == Verb::deploy ? controller.longest_period() : controller.period;
  // The resume of a faulted controller reads two scans first, and no other call more than one.
  const Instant end = deadline + period * (asked == Verb::deploy ? kPeriodsToRewire : int{resumes});
  Search::Terms terms = terms_for(asked, end, period);
  terms.lease = lease;
  terms.may_resume = resumes;
  const auto search = [&] {
    Transport transport(plant_, credentials_);
    Search each(plant_, transport, call, controller.seats, primaries_[call.subject], terms);
    Reply reply = each.run(transport, wanted);
    note_primary(call, each, reply);
    return reply;
  };
  if (!resumes) return search();
  // Seats that are cut off from a running copy would take it for lost, so they are not asked to
  // restart what this machine can see running.
  if (!has_no_copy(call.subject)) {
    call.verb = Verb::resume;
    Reply reply = search();
    // The copy that it saw may have given up since, as one does that has woken from a long stall.
    const bool gave_up = reply.result == Result::unavailable && Instant::clock::now() < deadline &&
                         wanted() && has_no_copy(call.subject);
    if (!gave_up) return reply;
  }
  call.verb = asked == Verb::resume ? Verb::restart : asked;
  return search();
}

void Caller::note_primary(const Call& call, const Search& search, const Reply& reply) {
  if (reply.scan) primaries_[call.subject] = static_cast<wire::SeatIndex>(search.answered());
}

std::unique_ptr<Search> Caller::begin_write(const Call& call, Duration timeout,
                                            Sender& sender) const {
  const plant::Controller& controller = plant_.controllers[call.subject];
  Search::Terms terms = terms_for(call.verb, Instant::clock::now() + timeout, controller.period);
  terms.shares_offers = true;
  return std::make_unique<Search>(plant_, sender, call, controller.seats, primaries_[call.subject],
                                  terms);
}

Reply Caller::end_write(const Call& call, const Search& search, Reply reply) {
  note_primary(call, search, reply);
  if (!reply.message.starts_with(kNoSuchCall)) return reply;
  return {.result = Result::refused,
          .message = "its host runs another release of vplc. See `vplc status`"};
}

Reply Caller::call(Call call, Duration timeout, const Wanted& wanted, const Lease& lease) {
  const Instant deadline = Instant::clock::now() + timeout;
  if (!call.asked) call.asked = given_.value_or(Instant::clock::now());
  Reply reply;
  try {
    check(call);
    if (!call.id.empty()) id_of(plant_, call);
    reply = subject_of(call.verb) == Subject::host
                ? call_host(call, deadline, wanted)
                : call_controller(std::move(call), deadline, wanted, lease);
  } catch (const InputError& error) {
    reply = {.result = Result::bad_input, .message = error.what()};
  }
  // The host may be of another release, and then its report says so.
  if (reply.message.starts_with(kNoSuchCall)) {
    const std::vector<std::string> refusals = status(kStatusTimeout).refusals;
    if (!refusals.empty()) reply = {.result = Result::refused, .message = refusals.front()};
  }
  reply.ticket.reset();
  reply.clock.reset();
  reply.marked_for.reset();
  return reply;
}

}  // namespace vplc::client
