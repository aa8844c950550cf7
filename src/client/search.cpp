#include "client/search.hpp"

#include <fmt/core.h>

#include <algorithm>
#include <utility>

#include "client/change_id.hpp"
#include "client/json.hpp"

namespace vplc::client {
namespace {

using namespace std::chrono_literals;

/// A frozen host accepts a connection and never answers, which looks just like a primary that is
/// waiting for its disk. So after this long the next host is asked as well.
constexpr Duration kHedgeDelay = 50ms;
/// The least time between two calls to one host.
constexpr Duration kRetryDelay = 20ms;
/// Each attempt is a line in the audit log, so those that are turned away come ever more slowly.
constexpr Duration kLongestPause = 250ms;
/// How often a host is asked again, if only the time that its answer took leaves a stop in doubt.
constexpr int kMostSecondLooks = 10;
/// A panel's write is answered so long after it was made.
constexpr Duration kHarmlessDoubt = 10ms;
/// Few, since each delays every write on a slow network.
constexpr int kMostComparisons = 3;

bool is_refusal(Result result) {
  return result == Result::bad_input || result == Result::denied || result == Result::refused;
}

}  // namespace

Search::Search(const plant::Plant& plant, Sender& transport, Call call,
               const std::vector<std::uint32_t>& hosts, std::size_t first, Terms terms)
    : plant_(plant),
      call_(std::move(call)),
      question_(question_before(call_)),
      id_is_given_(!call_.id.empty()),
      terms_(std::move(terms)),
      hosts_(hosts),
      transport_(transport),
      ask_at_(call_.not_before),
      places_(hosts.size()),
      next_(first) {}

Reply Search::run(Transport& transport, const Caller::Wanted& wanted) {
  for (std::optional<Answer> answer; true; answer = transport.wait(next_step())) {
    if (std::optional<Reply> reply = step(answer, wanted())) return std::move(*reply);
  }
}

std::optional<Reply> Search::step(const std::optional<Answer>& answer, bool wanted) {
  std::optional<Reply> reply = advance(answer, wanted);
  if (reply && is_change(call_.verb)) {
    // An id that no host has taken is not worth keeping, and may be from an outdated state.
    const bool is_used = reply->done() || reply->overtaken || reply->result == Result::unknown;
    reply->id = id_is_given_ || is_used ? call_.id : "";
  }
  // The machine stands still, so the operator could take the stop for needless.
  if (reply && call_.verb == Verb::stop && reply->result == Result::unavailable &&
      plant_.controllers[call_.subject].restarts_unasked) {
    reply->message += ". IT IS NOT STOPPED, AND MAY RESTART BY ITSELF";
  }
  return reply;
}

std::optional<Reply> Search::advance(const std::optional<Answer>& answer, bool wanted) {
  const Instant now = Instant::clock::now();
  // Before an answer is taken, since that may send the change.
  lapsed_ = lapsed_ || !wanted || now >= terms_.expires || (terms_.lease && now > terms_.lease());
  if (answer) {
    if (std::optional<Reply> reply = take(*answer)) return reply;
    if (transport_.idle()) ask_at_ = now;
  }
  const bool awaits = is_change(call_.verb) ? is_attempting() : !transport_.idle();
  if (!wanted || now >= terms_.deadline || (lapsed_ && !awaits) ||
      std::ranges::all_of(places_, &Place::settled)) {
    return give_up();
  }
  if (now >= ask_at_) ask_at_ = lapsed_ ? now + kHedgeDelay : ask_next(now);
  return std::nullopt;
}

bool Search::is_attempting() const {
  return std::ranges::any_of(places_, &Place::attempting);
}

Instant Search::ask_next(Instant now) {
  if (is_restart(call_.verb) && is_attempting()) return now + kHedgeDelay;
  for (std::size_t step = 0; step < hosts_.size(); ++step) {
    const std::size_t index = (next_ + step) % hosts_.size();
    Place& place = places_[index];
    if (transport_.awaits(hosts_[index]) || now < place.not_before) continue;
    ask(place, now);
    place.not_before = now + kRetryDelay;
    place.settled = false;
    next_ = index + 1;
    return now + kHedgeDelay;
  }
  return now + kRetryDelay;
}

void Search::ask(Place& place, Instant now) {
  place.asked_at = now;
  transport_.send(hosts_[&place - places_.data()], is_change(call_.verb) ? question_ : call_);
}

void Search::send_change(Place& place) {
  const Instant end = terms_.lease ? std::min(terms_.lease(), terms_.expires) : terms_.expires;
  // Hosts' calendars differ, so each is told the time by its own.
  const Duration ahead = place.ahead.value_or(Duration());
  call_.expires = std::max(end, Instant()).time_since_epoch() + ahead;
  if (call_.panel && panel_) {
    call_.panel->opened = panel_->opened + ahead;
    call_.panel->heard = panel_->heard + ahead;
    // Those two must not seem later than they were, nor this one earlier.
    call_.panel->arrived = panel_->arrived + ahead + (Instant::clock::now() - place.asked_at);
  }
  place.attempting = attempted_ = true;
  transport_.send(hosts_[&place - places_.data()], call_);
}

std::optional<Reply> Search::take(const Answer& answer) {
  answered_ = std::ranges::find(hosts_, answer.host) - hosts_.begin();
  Place& place = places_[answered_];
  place.answered_at = Instant::clock::now();
  place.accounted_for = answer.body || answer.port_closed;
  const bool of_attempt = std::exchange(place.attempting, false);
  Reply reply = interpret(answer, of_attempt);
  if (reply.clock) place.ahead = *reply.clock - Instant::clock::now().time_since_epoch();

  if (!of_attempt && is_change(call_.verb) && invites_change(reply)) {
    attempt(place, reply);
    return std::nullopt;
  }
  if (asks_for_id(call_.verb) && reply.done()) {
    if (!lapsed_ && looks_again(place, reply)) return std::nullopt;
    reply.id = id_from(plant_, call_, reply, place.answered_at);
  }
  if (reply.passed && !lapsed_) {
    leeway_ = 2 * std::max(leeway_, place.answered_at - place.asked_at);
    ask(place, place.answered_at);
  } else if (of_attempt && answer.body && reply.result == Result::unavailable) {
    pause_ = std::clamp(2 * pause_, kRetryDelay, kLongestPause);
    place.not_before = place.answered_at + pause_;
    // The next would be turned away too, and its refusal must come in time.
    terms_.expires = std::min(terms_.expires, terms_.deadline - 4 * pause_);
  }
  if (reply.forgotten && is_clean() && !id_is_given_) {
    // This search never made it, so it can begin anew with another id.
    reply = {.message = "it did not reach the primary in time"};
  }
  // These locks are left after every attempt so far.
  if (call_.verb == Verb::reset && of_attempt && !reply.values.empty()) return reply;
  // A refusal says that nothing was changed, which it cannot know of another attempt.
  if (reply.done() || reply.unsaved || reply.unseen || reply.overtaken ||
      (reply.forgotten && !is_attempting()) || (is_refusal(reply.result) && is_clean())) {
    return reply;
  }
  remember(std::move(reply), answer.body || answer.untrusted);
  return std::nullopt;
}

Reply Search::interpret(const Answer& answer, bool of_attempt) const {
  Reply reply;
  const std::optional<Reply> decoded = answer.body ? decode_reply(*answer.body) : std::nullopt;
  if (decoded && (call_.verb != Verb::read || !decoded->done() ||
                  decoded->values.size() == call_.tags.size())) {
    reply = *decoded;
  } else {
    const plant::Host& host = plant_.hosts[answer.host];
    reply = {.result = answer.sent ? Result::unknown : Result::unavailable,
             .message = fmt::format("{} at {}: {}", host.name, format_address(host.address),
                                    answer.body ? "not an answer of vplc's" : answer.failure),
             .settled = !answer.sent && !answer.dropped};
    // A host needs a moment to take up a key that has just been copied.
    if (answer.untrusted && is_stop(call_)) reply.settled = false;
  }
  if (reply.result == Result::unknown && !of_attempt) reply.result = Result::unavailable;
  return reply;
}

bool Search::invites_change(const Reply& to_question) const {
  if (to_question.done()) return true;
  // A restart has no primary to go to. Only a host with a seat tells its time.
  return is_restart(call_.verb) && to_question.clock;
}

bool Search::looks_again(Place& place, const Reply& offer) {
  const bool again =
      may_undo_later_stop(call_, offer, place.answered_at) &&
      !may_undo_later_stop(call_, offer, place.asked_at) &&
      ++second_looks_ <= (is_write(call_.verb) ? kMostComparisons : kMostSecondLooks);
  if (again) ask(place, place.answered_at);
  return again;
}

bool Search::compares_clocks_again(Place& place) {
  const bool has_time = !terms_.lease || place.answered_at + 2 * kHedgeDelay < terms_.lease();
  const bool again = panel_ && !panel_->stops && has_time &&
                     place.answered_at - place.asked_at > kHarmlessDoubt &&
                     ++second_looks_ <= kMostComparisons;
  if (again) ask(place, place.answered_at);
  return again;
}

void Search::attempt(Place& place, const Reply& invitation) {
  // Only the host that makes a restart can say what was lost, so no other may answer before it.
  if (lapsed_ || (is_restart(call_.verb) && is_attempting())) return;
  if (invitation.done() && terms_.may_resume && !attempted_) call_.verb = Verb::resume;
  if (is_clean() && !id_is_given_) {
    if (looks_again(place, invitation) || compares_clocks_again(place)) return;
    call_.id = id_from(plant_, call_, invitation, place.answered_at);
    if (terms_.shares_offers) call_.id = sibling_id(plant_, call_);
  }
  call_.has_fresh_id = !id_is_given_;
  call_.ticket.reset();
  if (invitation.ticket) call_.ticket = {*invitation.ticket, leeway_};
  send_change(place);
}

std::optional<std::size_t> Search::named_by(const Reply& reply) const {
  if (!reply.ask || subject_of(call_.verb) != Subject::controller) return std::nullopt;
  const auto found =
      std::ranges::find(hosts_, plant_.controllers[call_.subject].host_at(*reply.ask));
  return found != hosts_.end() ? std::optional<std::size_t>(found - hosts_.begin()) : std::nullopt;
}

const Search::Place& Search::last_word(const Place& place) const {
  const std::optional<std::size_t> named = named_by(place.failure);
  const bool gave_reason = named && places_[*named].weight == Weight::no_copy;
  return is_restart(call_.verb) && gave_reason ? places_[*named] : place;
}

void Search::remember(Reply reply, bool from_host) {
  if (const auto named = named_by(reply); named && !asked_lately(*named)) next_ = *named;
  if (reply.result == Result::unknown) doubt_ = reply.message;
  Place& place = places_[answered_];
  place.settled = reply.settled || is_refusal(reply.result);
  place.weight = !from_host                     ? Weight::unreachable
                 : reply.result == Result::busy ? Weight::busy
                 : reply.settled                ? Weight::no_copy
                                                : Weight::not_now;
  place.failure = std::move(reply);
}

/// Two hosts that point at each other must not keep the rest from being asked.
bool Search::asked_lately(std::size_t place) const {
  return Instant::clock::now() < places_[place].not_before + 2 * kHedgeDelay;
}

std::optional<Reply> Search::id_of_stored_state() const {
  const auto has_no_primary = [](const Place& place) {
    return !place.failure.id.empty() && !place.failure.ask;
  };
  if (call_.verb != Verb::id ||
      2 * std::ranges::count_if(places_, has_no_primary) <= std::ssize(places_)) {
    return std::nullopt;
  }
  const auto rank = [&](const Place& place) {
    return std::pair(has_no_primary(place), place.failure.scan);
  };
  const Reply& newest = std::ranges::max_element(places_, {}, rank)->failure;
  return Reply{.result = Result::done, .id = newest.id};
}

Reply Search::give_up() {
  if (std::optional<Reply> offer = id_of_stored_state()) return std::move(*offer);
  if (!doubt_ && is_attempting() && transport_.any_sent()) doubt_ = silent_host();
  if (doubt_) return {.result = Result::unknown, .message = *doubt_};
  const Place& best = last_word(*std::ranges::max_element(places_, {}, &Place::weight));
  if (best.weight == Weight::none) return {.message = silent_host()};
  if (best.weight == Weight::unreachable && subject_of(call_.verb) != Subject::host) {
    return {.message = fmt::format("cannot reach any host of {}, so the plant may be stopped. {}",
                                   plant_.controllers[call_.subject].name, best.failure.message)};
  }
  const auto unasked = std::ranges::find(places_, false, &Place::accounted_for);
  if (best.weight == Weight::no_copy && best.accounted_for &&
      best.failure.result == Result::unavailable && unasked != places_.end()) {
    // A host with a seat has said why it made no restart.
    const bool has_reason = is_restart(call_.verb) && best.ahead;
    return {.message = fmt::format("{} runs on no host that answers, but {} could not be asked{}",
                                   plant_.controllers[call_.subject].name,
                                   plant_.hosts[hosts_[unasked - places_.begin()]].name,
                                   has_reason ? ". " + best.failure.message : "")};
  }
  return {.result = best.failure.result, .message = best.failure.message};
}

std::string Search::silent_host() const {
  for (std::size_t place = 0; place < hosts_.size(); ++place) {
    if (is_attempting() ? places_[place].attempting : transport_.awaits(hosts_[place])) {
      return plant_.hosts[hosts_[place]].name + " did not answer in time";
    }
  }
  return "no host answered in time";
}

}  // namespace vplc::client
