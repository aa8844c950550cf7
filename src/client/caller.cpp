#include "client/caller.hpp"

#include <fmt/core.h>

#include <algorithm>
#include <future>
#include <utility>

#include "base/error.hpp"
#include "client/credentials.hpp"
#include "client/json.hpp"
#include "client/limits.hpp"

namespace vplc::client {
namespace {

using namespace std::chrono_literals;

/// A frozen host accepts a connection and never answers, which looks just like an owner that is
/// waiting for its disk. So after this long the next host is asked as well.
constexpr Duration kHedgeDelay = 50ms;
/// The least time between two calls to one host.
constexpr Duration kRetryDelay = 20ms;

/// How often a host that is working on a call is asked whether it is still there.
constexpr Duration kProbeEvery = 500ms;

/// The handshakes of a large plant's status are shared between threads.
constexpr std::size_t kHostsPerThread = 48;
constexpr std::size_t kMostThreads = 8;

/// Offers one call to the hosts that might answer it, until one does. Offering it twice is safe,
/// because a change carries an id.
class Search {
 public:
  Search(const plant::Plant& plant, const Credentials& credentials, Call call,
         const std::vector<std::uint32_t>& hosts, std::size_t first, Caller::Lease lease = {})
      : plant_(plant),
        call_(std::move(call)),
        lease_(std::move(lease)),
        hosts_(hosts),
        transport_(plant, credentials),
        places_(hosts.size()),
        next_(first) {}

  Reply run(Instant deadline, const Caller::Wanted& wanted) {
    Instant ask_at = Instant::clock::now();
    while (!std::ranges::all_of(places_, &Place::settled) && wanted()) {
      const Instant now = Instant::clock::now();
      lapsed_ = lapsed_ || (lease_ && now > lease_());
      if (now >= deadline || (lapsed_ && transport_.idle())) break;
      if (now >= ask_at) ask_at = lapsed_ ? kNever : ask_next(now);
      const std::optional<Answer> answer = transport_.wait(std::min(ask_at, deadline));
      if (!answer) continue;
      answered_ = std::ranges::find(hosts_, answer->host) - hosts_.begin();
      places_[answered_].accounted_for = answer->body || answer->port_closed;
      Reply reply = interpret(*answer);
      if (is_final(reply.result)) return reply;
      const bool again = learn_clock(reply);
      remember(std::move(reply), answer->body || answer->untrusted);
      if (again || transport_.idle()) ask_at = now;
    }
    return give_up();
  }

  /// The place in `hosts` of the last to answer.
  [[nodiscard]] std::size_t answered() const { return answered_; }

 private:
  /// How much a failure tells the user.
  enum class Weight : std::uint8_t { none, unreachable, no_copy, not_now, busy };

  struct Place {
    Instant not_before;
    bool settled = false;
    /// The host has answered, or is known not to be running.
    bool accounted_for = false;
    Weight weight = Weight::none;
    Reply failure;
    /// The host's calendar is at least so far ahead of this machine's steady clock.
    std::optional<Duration> ahead;
  };

  /// Hosts' calendars differ. So a call with a lease is first offered as expired, which makes the
  /// primary tell its time. True if that host is now to be asked again.
  bool learn_clock(const Reply& reply) {
    if (!reply.clock) return false;
    Place& place = places_[answered_];
    const Duration ahead = *reply.clock - Instant::clock::now().time_since_epoch();
    if (std::exchange(place.ahead, ahead)) return false;
    place.not_before = Instant();
    next_ = answered_;
    return true;
  }

  [[nodiscard]] Duration expiry_at(const Place& place) const {
    const Instant end = std::max(lease_(), Instant());
    return place.ahead ? end.time_since_epoch() + *place.ahead : Duration();
  }

  /// A refusal says that nothing was changed, which it cannot know of an earlier attempt.
  [[nodiscard]] bool is_final(Result result) const {
    return result == Result::done || result == Result::bad_input || result == Result::denied ||
           (result == Result::refused && !doubt_);
  }

  /// Returns when to ask another.
  Instant ask_next(Instant now) {
    for (std::size_t step = 0; step < hosts_.size(); ++step) {
      const std::size_t place = (next_ + step) % hosts_.size();
      if (transport_.awaits(hosts_[place]) || now < places_[place].not_before) continue;
      if (lease_) call_.expires = expiry_at(places_[place]);
      transport_.send(hosts_[place], call_);
      places_[place].not_before = now + kRetryDelay;
      places_[place].settled = false;
      next_ = place + 1;
      return now + kHedgeDelay;
    }
    return now + kRetryDelay;
  }

  [[nodiscard]] Reply interpret(const Answer& answer) const {
    if (answer.body) {
      const std::optional<Reply> reply = decode_reply(*answer.body);
      const bool complete = reply && (call_.verb != Verb::read || !reply->done() ||
                                      reply->values.size() == call_.tags.size());
      if (complete) return *reply;
    }
    const plant::Host& host = plant_.hosts[answer.host];
    return {.result = answer.sent && is_change(call_.verb) ? Result::unknown : Result::unavailable,
            .message = fmt::format("{} at {}: {}", host.name, format_address(host.address),
                                   answer.body ? "not an answer of vplc's" : answer.failure),
            .settled = !answer.sent};
  }

  void remember(Reply reply, bool from_host) {
    if (reply.ask && subject_of(call_.verb) == Subject::controller) {
      const std::optional<std::uint32_t> host =
          plant_.controllers[call_.subject].host_at(*reply.ask);
      const std::size_t named = std::ranges::find(hosts_, host) - hosts_.begin();
      if (host && !asked_lately(named)) next_ = named;
    }
    if (reply.result == Result::unknown) doubt_ = reply.message;
    Place& place = places_[answered_];
    place.settled = reply.settled || reply.result == Result::refused;
    place.weight = !from_host                     ? Weight::unreachable
                   : reply.result == Result::busy ? Weight::busy
                   : reply.settled                ? Weight::no_copy
                                                  : Weight::not_now;
    place.failure = std::move(reply);
  }

  /// Two hosts that point at each other must not keep the rest from being asked.
  [[nodiscard]] bool asked_lately(std::size_t place) const {
    return Instant::clock::now() < places_[place].not_before + 2 * kHedgeDelay;
  }

  Reply give_up() {
    if (!doubt_ && is_change(call_.verb) && transport_.any_sent()) doubt_ = silent_host();
    if (doubt_) return {.result = Result::unknown, .message = *doubt_};
    const Place& best = *std::ranges::max_element(places_, {}, &Place::weight);
    if (best.weight == Weight::none) return {.message = silent_host()};
    if (best.weight == Weight::unreachable && subject_of(call_.verb) != Subject::host) {
      return {.message = fmt::format("cannot reach any host of {}, so the plant may be stopped. {}",
                                     plant_.controllers[call_.subject].name, best.failure.message)};
    }
    const auto unasked = std::ranges::find(places_, false, &Place::accounted_for);
    if (best.weight == Weight::no_copy && best.accounted_for &&
        best.failure.result == Result::unavailable && unasked != places_.end()) {
      return {.message = fmt::format("{} runs on no host that answers, but {} could not be asked",
                                     plant_.controllers[call_.subject].name,
                                     plant_.hosts[hosts_[unasked - places_.begin()]].name)};
    }
    return {.result = best.failure.result, .message = best.failure.message};
  }

  [[nodiscard]] std::string silent_host() const {
    for (const std::uint32_t host : hosts_) {
      if (transport_.awaits(host)) return plant_.hosts[host].name + " did not answer in time";
    }
    return "no host answered in time";
  }

  const plant::Plant& plant_;
  Call call_;
  Caller::Lease lease_;
  bool lapsed_ = false;
  const std::vector<std::uint32_t>& hosts_;
  Transport transport_;
  std::vector<Place> places_;
  std::size_t next_;
  std::size_t answered_ = 0;
  /// Why the change may have been made although no host has confirmed it.
  std::optional<std::string> doubt_;
};

}  // namespace

Caller::Caller(const plant::Plant& plant, plant::Access access)
    : plant_(plant),
      credentials_(credentials_of(plant, access)),
      owners_(plant.controllers.size()) {}

PlantStatus Caller::status(Duration timeout) const {
  const std::size_t hosts = plant_.hosts.size();
  const std::size_t threads = std::min<std::size_t>(hosts / kHostsPerThread + 1, kMostThreads);
  std::vector<std::future<std::vector<Answer>>> shares;
  shares.reserve(threads);
  for (std::size_t share = 0; share < threads; ++share) {
    shares.push_back(std::async(threads == 1 ? std::launch::deferred : std::launch::async,
                                &Caller::survey, this, hosts * share / threads,
                                hosts * (share + 1) / threads, timeout));
  }
  std::vector<std::optional<HostReport>> reports(hosts);
  std::vector<std::string> refusals;
  std::set<std::uint32_t> not_running;
  std::set<std::uint32_t> busy;
  for (auto& share : shares) {
    for (const Answer& answer : share.get()) {
      if (answer.port_closed) not_running.insert(answer.host);
      std::string refusal = answer.untrusted ? answer.failure : "";
      if (answer.body && !(reports[answer.host] = decode_report(*answer.body))) {
        const Reply reply = decode_reply(*answer.body).value_or(Reply{.message = "not vplc"});
        refusal = reply.message;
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
  const std::vector<Answer> answers = survey(host, host + 1, timeout);
  return !answers.empty() && answers[0].body ? decode_report(*answers[0].body) : std::nullopt;
}

std::vector<Answer> Caller::survey(std::uint32_t first, std::uint32_t end, Duration timeout) const {
  const Instant deadline = Instant::clock::now() + timeout;
  const Call call{.verb = Verb::report};
  Transport transport(plant_, credentials_);
  for (std::uint32_t host = first; host < end; ++host) transport.send(host, call);
  std::vector<Answer> answers;
  while (!transport.idle()) {
    // A host is not down just because this machine spent the time on handshakes.
    const Instant until =
        std::max(deadline, Instant::clock::now() + timeout / 2 - transport.slept());
    if (std::optional<Answer> answer = transport.wait(until)) {
      answers.push_back(std::move(*answer));
    } else if (transport.slept() >= timeout / 2) {
      break;
    }
  }
  return answers;
}

bool Caller::has_no_copy(std::uint32_t controller) const {
  const ControllerStatus seen = status(kStatusTimeout).controllers[controller];
  return !seen.primary && seen.state != State::degraded;
}

bool Caller::answers(std::uint32_t host) const {
  // The second look is for when it was this machine that stalled.
  return std::ranges::any_of(std::array{kSilenceTimeout, kStatusTimeout}, [&](Duration timeout) {
    const std::vector<Answer> answers = survey(host, host + 1, timeout);
    return !answers.empty() && answers[0].body;
  });
}

Reply Caller::call_host(const Call& call, Instant deadline, const Wanted& wanted) const {
  const std::vector<std::uint32_t> host{call.subject};
  Instant probe_at = Instant::clock::now() + kProbeEvery;
  bool silent = false;
  Reply reply = Search(plant_, credentials_, call, host, 0).run(deadline, [&] {
    if (Instant::clock::now() >= probe_at) {
      silent = !answers(call.subject);
      probe_at = Instant::clock::now() + kProbeEvery;
    }
    return !silent && wanted();
  });
  const bool unanswered = reply.result == Result::unavailable || reply.result == Result::unknown;
  reply.settled = unanswered && (silent || Instant::clock::now() < deadline);
  return reply;
}

Reply Caller::call(Call call, Duration timeout, const Wanted& wanted, const Lease& lease) {
  const Instant deadline = Instant::clock::now() + timeout;
  const Verb asked = call.verb;
  // Seats that are cut off from a running copy would take it for lost, so they are not asked to
  // restart what this machine can see running.
  if (call.verb == Verb::resume && has_no_copy(call.subject)) call.verb = Verb::restart;
  if (call.verb == Verb::force_restart && !has_no_copy(call.subject)) call.verb = Verb::resume;
  Reply reply;
  try {
    check(call);
    if (subject_of(call.verb) == Subject::host) {
      reply = call_host(call, deadline, wanted);
    } else {
      const plant::Controller& controller = plant_.controllers[call.subject];
      Search search(plant_, credentials_, call, controller.seats, owners_[call.subject], lease);
      reply = search.run(deadline + 2 * controller.period, wanted);
      if (reply.scan) owners_[call.subject] = static_cast<wire::SeatIndex>(search.answered());
    }
  } catch (const InputError& error) {
    reply = {.result = Result::bad_input, .message = error.what()};
  }
  // The copy that it saw may have given up since, as one does that has woken from a long stall.
  if (call.verb == Verb::resume && reply.result == Result::unavailable &&
      Instant::clock::now() < deadline && wanted() && has_no_copy(call.subject)) {
    call.verb = asked;
    return this->call(std::move(call), deadline - Instant::clock::now(), wanted, lease);
  }
  reply.id = call.id;
  return reply;
}

}  // namespace vplc::client
