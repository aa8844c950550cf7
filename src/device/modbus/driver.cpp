#include "device/modbus/driver.hpp"

#include <fmt/core.h>

namespace vplc::modbus {
namespace {

using namespace std::chrono_literals;
using device::Writing;

/// The inputs go stale by themselves, so a request can be given much longer. While it stays on one
/// connection, no newer request can overtake it.
constexpr Duration kShortestTimeout = 1s;
constexpr Duration kReconnectAfter = 200ms;
/// A new primary's connection may be refused while the device still has the old one's.
constexpr int kConnectionsPerWatchdog = 16;
/// How long a device that refuses its safe values gets no request.
constexpr Duration kShortestQuiet = 2s;
constexpr Duration kLongestQuiet = 64s;
constexpr int kWatchdogsOfQuiet = 4;
/// A reading must last until the next is in, so an exchange may take half of the watchdog time. To
/// come back it must be quicker, or a device that is only just too slow would come and go.
constexpr int kQuickExchangesPerWatchdog = 3;
constexpr int kQuickExchangesToReturn = 3;
/// A wait for a silent unit on the same connection must leave time for the rest of the exchange.
constexpr int kWaitsPerWatchdog = 4;
/// With the default `watchdog`, a handshake counts as lost after a quarter of a period.
constexpr int kHandshakesPerWatchdog = 24;
/// If the hosts have shortened the watchdog, `poll` was chosen for a longer one.
constexpr int kPollsPerWatchdog = 4;
/// A look that is ignored must leave time for a new connection and an exchange.
constexpr int kLooksPerWatchdog = 6;
/// The usual time of an answer is a running mean of about so many.
constexpr int kAnswersOfMean = 16;

}  // namespace

Driver::Driver(Lines& lines, DeviceMap device, const CouplerMap& coupler,
               device::Listener& listener)
    : lines_(lines),
      device_(std::move(device)),
      safe_(coupler.safe_outputs),
      watchdog_(coupler.watchdog),
      listener_(listener),
      orders_{.watchdog = watchdog_} {}

void Driver::lease(Instant until) {
  lease_ = last_lease_ = until;
  if (user_) user_->lease(lease_of_request());
}

Instant Driver::reads_until() const {
  const bool may_read = orders_.reads_on != Duration() && orders_.writing == Writing::outputs &&
                        is_in_service_ && user_ && last_lease_ != Instant::min();
  return may_read ? last_lease_ + orders_.reads_on : Instant::min();
}

Instant Driver::lease_of_request() const {
  const auto* exchange = std::get_if<Exchange>(&job_);
  return exchange != nullptr && exchange->only_reads_are_left() ? std::max(lease_, reads_until())
                                                                : lease_;
}

void Driver::order(const device::Orders& orders) {
  if (is_leaving_) return;
  const bool drives = orders.writing == Writing::outputs;
  if (orders.writing != orders_.writing || (drives && orders.outputs != orders_.outputs)) hurry();
  orders_ = orders;
  watchdog_ = std::max(watchdog_, orders.watchdog);
  debt_.set_watchdog(watchdog_);
  debt_.set_own_watchdog(orders.own_watchdog);
  if (drives || !orders.may_have_rival) rivals_.forget();
  if (user_) {
    user_->set_timeout(timeout());
    user_->reconnect_after(time_to_reconnect());
  }
  const auto* exchange = std::get_if<Exchange>(&job_);
  if (!drives && exchange != nullptr && exchange->until() != kNever) user_->withdraw();
}

void Driver::vouch(Instant begun, Instant now) {
  if (silent_since_ <= begun && now - silent_since_ < device::kShortestReboot)
    excused_ = silent_since_;
}

void Driver::leave() {
  has_left_ = has_left_ || rivals_.is_proven();
  const bool has_successors = orders_.lease_length != Duration();
  order({.writing = writes() ? Writing::safe : Writing::nothing,
         .watchdog = orders_.watchdog,
         .own_watchdog = orders_.own_watchdog});
  is_leaving_ = true;
  // A host lets go only of a device that is owed nothing.
  has_left_ = has_left_ || (!writes() && has_successors);
}

Instant Driver::next_job_at() const {
  if (has_left_ || rivals_.is_proven()) return kNever;
  if (is_last_job_) return paused_until_;
  if (is_leaving_ || rivals_.is_urgent()) return Instant::min();
  if (!sets_up() && !device_.setup.empty() && orders_.lease_length != Duration()) return kNever;
  if (rest_of_setup_) return Instant::min();
  // After a failure, nothing delays the first attempt at `safe`.
  if (recovery_.is_due && orders_.writing == Writing::safe)
    return recovery_.quiet == Duration() ? Instant::min() : paused_until_;
  return std::max(exchange_at_, paused_until_);
}

Duration Driver::timeout() const {
  return std::max(orders_.watchdog, kShortestTimeout);
}

Duration Driver::time_to_reconnect() const {
  // Only a device that may get a successor is known to take a second client.
  if (orders_.writing != Writing::outputs || orders_.lease_length == Duration()) return {};
  return std::min(orders_.watchdog / kHandshakesPerWatchdog, device::kShortestReboot / 4);
}

Instant Driver::connect_by() const {
  if (orders_.writing != Writing::outputs || silent_since_ == kNever || silent_since_ == excused_ ||
      is_idle() || user_->is_connected()) {
    return kNever;
  }
  return silent_since_ + device::kShortestReboot;
}

void Driver::await(device::Waits& waits) const {
  waits.until(std::min(connect_by(), look_ends_at_));
  // A write that waits for the next lease would hold up the reads.
  if (!is_idle() && lease_ != Instant::min() && reads_until() > lease_) waits.until(lease_);
  if (!is_idle()) return user_->await(waits);
  if (std::max(lease_, reads_until()) != Instant::min()) waits.until(next_job_at());
}

void Driver::step(device::Waits& waits, Instant now) {
  if (is_leaving_ && give_up_at_ == kNever) give_up_at_ = now + Debt::kLeastEffort;
  if (now >= lease_) lease_ = Instant::min();
  if (now >= std::max(lease_, reads_until())) last_lease_ = Instant::min();
  for (bool has_begun = false;;) {
    const bool reads_on = now >= lease_ && now < reads_until();
    if (now >= connect_by()) {
      fail({Outcome::unanswered, {}, "it took no connection, and may have rebooted"}, now);
    } else if (!is_idle()) {
      if (const auto* exchange = std::get_if<Exchange>(&job_);
          reads_on && exchange != nullptr && !exchange->only_reads_are_left())
        user_->withdraw();
      std::optional<Outcome> outcome = user_->step(waits, now, dropped_);
      if (!outcome && now >= look_ends_at_) outcome = {Outcome::interrupted};
      if (!outcome) return;
      take(request_.judge(std::move(*outcome)), now);
    } else if ((now < lease_ || reads_on) && now >= next_job_at() &&
               !std::exchange(has_begun, true)) {
      begin_job(now);
    } else {
      return;
    }
  }
}

void Driver::begin_job(Instant now) {
  is_last_job_ = is_leaving_;
  if (is_leaving_ && !writes()) {
    has_left_ = true;
  } else if (is_leaving_ || (recovery_.is_due && orders_.writing == Writing::safe)) {
    debt_.review(now);
    rest_of_setup_.reset();
    // The last attempt leaves nothing out.
    job_.emplace<SafeAttempt>(
        device_, safe_, is_leaving_ ? std::nullopt : std::optional(recovery_.probe), is_set_up_);
  } else if (sets_up() && !is_set_up_ && !device_.setup.empty()) {
    job_ = std::exchange(rest_of_setup_, std::nullopt).value_or(Setup(device_));
  } else if (rivals_.is_due(now)) {
    job_ = rivals_.look(device_);
    if (!rivals_.has_had_an_answer()) look_ends_at_ = now + orders_.watchdog / kLooksPerWatchdog;
  } else {
    begin_exchange(now);
  }
  if (user_) user_->set_patience(orders_.watchdog / kWaitsPerWatchdog);
  go_on(now);
}

void Driver::begin_exchange(Instant now) {
  Exchange& exchange = job_.emplace<Exchange>(device_, orders_, safe_, feeds_, now);
  if (now >= lease_) {
    exchange.skip_writes();
  } else if (orders_.writing == Writing::outputs && orders_.outputs != safe_) {
    debt_.incur(now);
  }
  const Duration poll = orders_.poll != Duration() ? orders_.poll : device_.poll;
  exchange_at_ =
      now +
      (orders_.watchdog < watchdog_ ? std::min(poll, orders_.watchdog / kPollsPerWatchdog) : poll);
}

bool Driver::interrupts_setup(Instant now) const {
  if (interruptions_ == Interruptions::barred || orders_.lease_length == Duration() || !sets_up() ||
      now < exchange_at_ || now >= orders_.until) {
    return false;
  }
  // A device may want all of its setup first, so the first comes as late as still saves it.
  return interruptions_ == Interruptions::begun ||
         now + orders_.watchdog / kQuickExchangesPerWatchdog >= orders_.until;
}

void Driver::go_on(Instant now) {
  const auto proceed = [&](auto& job, Instant until) {
    if (!job.is_over()) return ask(job.next(), until, now);
    auto ended = std::move(job);
    job_.emplace<std::monostate>();
    finish(ended, now);
  };
  if (auto* setup = std::get_if<Setup>(&job_)) return proceed(*setup, kNever);
  if (auto* exchange = std::get_if<Exchange>(&job_)) return proceed(*exchange, exchange->until());
  if (auto* look = std::get_if<Rivals::Look>(&job_)) return proceed(*look, kNever);
  if (auto* attempt = std::get_if<SafeAttempt>(&job_)) {
    if (!user_ && now > give_up_at_ && !attempt->is_over())
      attempt->take({Outcome::unconnected, {}, "it is being let go of"});
    proceed(*attempt, kNever);
  }
}

void Driver::ask(Request request, Instant until, Instant now) {
  if (!user_) {
    user_ = std::make_unique<Line::User>(lines_, device_.address, device_.unit, timeout(), now);
    user_->set_patience(orders_.watchdog / kWaitsPerWatchdog);
  }
  user_->lease(lease_of_request());
  request_ = std::move(request);
  user_->reconnect_after(time_to_reconnect());
  user_->ask(request_.data, until);
  if (until != kNever && orders_.writing != Writing::outputs) user_->withdraw();
  silent_since_ = std::min(silent_since_, now);
}

void Driver::take(const Outcome& outcome, Instant now) {
  if (!outcome.answer.empty() && silent_since_ != kNever) {
    const Duration took = std::min(now - silent_since_, orders_.lease_length);
    usual_silence_ += (took - usual_silence_) / kAnswersOfMean;
  }
  if (!outcome.answer.empty() || outcome.kind == Outcome::unsent || outcome.kind == Outcome::lost)
    silent_since_ = kNever;
  if (outcome.was_answered()) debt_.note_answer(now);
  if (outcome.kind == Outcome::refused && !is_exception(outcome.answer)) ++dropped_;
  if (outcome.has_failed() && !outcome.was_answered()) disconnect();
  if (auto* setup = std::get_if<Setup>(&job_)) {
    setup->take(outcome);
    if (!setup->is_over() && interrupts_setup(now)) {
      interruptions_ = Interruptions::begun;
      rest_of_setup_ = *setup;
      begin_exchange(now);
    }
  } else if (rest_of_setup_ && outcome.kind == Outcome::refused) {
    interruptions_ = Interruptions::barred;
    job_.emplace<std::monostate>();
    hurry();
  } else if (auto* attempt = std::get_if<SafeAttempt>(&job_)) {
    // The connection of one that leaves may have broken long before, so a new one gets a try.
    if (outcome.has_failed() && !recovery_.is_due) return fail(outcome, now);
    attempt->take(outcome);
  } else if (std::holds_alternative<Rivals::Look>(job_)) {
    rivals_.take(device_, safe_, outcome, now);
    look_ends_at_ = kNever;
    if (outcome.has_failed() && !outcome.was_answered())
      return fail(rivals_.has_had_an_answer() ? outcome : Outcome{Outcome::interrupted}, now);
  } else if (outcome.has_failed()) {
    return fail(outcome, now);
  } else {
    std::get<Exchange>(job_).take(request_, outcome);
  }
  go_on(now);
}

void Driver::disconnect() {
  user_.reset();
  is_set_up_ = false;
  rest_of_setup_.reset();
}

void Driver::fail(const Outcome& outcome, Instant now) {
  const auto* exchange = std::get_if<Exchange>(&job_);
  const bool is_late = exchange != nullptr && now >= exchange->until() && !outcome.was_answered();
  job_.emplace<std::monostate>();
  disconnect();
  hurry();
  rivals_.forget();
  look_ends_at_ = kNever;
  if (outcome.was_reset()) return;
  interruptions_ = Interruptions::barred;
  quick_exchanges_ = 0;
  is_in_service_ = false;
  recovery_ = {.is_due = true, .cause = outcome.cause, .was_only_late = is_late};
  listener_.on_failure(outcome.kind != Outcome::unconnected);
  const bool drives = orders_.writing == Writing::outputs;
  paused_until_ =
      now + (drives ? std::min(orders_.watchdog / kConnectionsPerWatchdog, kReconnectAfter)
                    : kReconnectAfter);
  if (orders_.writing != Writing::safe) listener_.on_state("absent: " + outcome.cause);
}

void Driver::finish(const Setup& setup, Instant now) {
  is_set_up_ = true;
  interruptions_ = Interruptions::allowed;
  if (setup.failure().has_failed()) fail(setup.failure(), now);
}

void Driver::finish(Exchange& exchange, Instant now) {
  // It would fail as soon as it was driven, and so come and go.
  if (const std::string obstacle = user_ && !device_.writes.empty() ? user_->obstacle() : "";
      !obstacle.empty()) {
    return fail({Outcome::refused, {}, "it gets only its safe values, since " + obstacle}, now);
  }
  device::Reading& reading = exchange.reading();
  // With nothing to read or write, it has asked nothing.
  if (reading.inputs.empty() && reading.written == Writing::nothing && writes()) return;
  recovery_.is_due = false;
  if (reading.written == Writing::safe ||
      (reading.written == Writing::outputs && reading.outputs == safe_))
    debt_.settle();
  reading.ended = now;
  if (orders_.may_have_rival && orders_.writing == Writing::safe &&
      reading.written == Writing::safe && !device_.writes.empty()) {
    rivals_.note_safe(now);
  } else {
    rivals_.forget();
  }
  const bool is_quick = now - reading.began <= orders_.watchdog / kQuickExchangesPerWatchdog;
  const bool has_lapsed = now >= std::exchange(stale_at_, reading.began + orders_.watchdog);
  if (has_lapsed) quick_exchanges_ = 0;
  quick_exchanges_ = is_quick ? std::min(quick_exchanges_ + 1, kQuickExchangesToReturn) : 0;
  reading.steady = quick_exchanges_ == kQuickExchangesToReturn && !rest_of_setup_;
  const bool was_in_service = is_in_service_;
  is_in_service_ = reading.steady || (was_in_service && !has_lapsed);
  listener_.on_reading(reading);
  if (is_in_service_) {
    if (!was_in_service) listener_.on_state("in service");
  } else if (!is_quick) {
    listener_.on_state(
        fmt::format("absent: an exchange takes over a third of the coupler's watchdog of {}",
                    format_duration(orders_.watchdog)));
  } else if (was_in_service) {
    listener_.on_state("absent: this machine was late in asking it");
  }
}

void Driver::finish(const Rivals::Look& /*look*/, Instant /*now*/) {
  if (!rivals_.is_proven()) return;
  disconnect();
  quick_exchanges_ = 0;
  is_in_service_ = false;
  listener_.on_failure(false);
  listener_.on_state(
      "in ALARM: another client drives it, such as another field or a second copy of this one. It "
      "is left alone until its primary says that it is still this field's");
}

void Driver::finish(const SafeAttempt& attempt, Instant now) {
  const bool is_safe = attempt.failure().empty();
  disconnect();
  if (is_safe) debt_.settle();
  // It may only have been busy.
  recovery_.quiet = std::max(recovery_.quiet, kReconnectAfter);
  paused_until_ = now + kReconnectAfter;
  if (std::exchange(recovery_.was_only_late, false) && is_safe) paused_until_ = now;
  if (is_last_job_) {
    const std::optional<Duration> pause = debt_.pause(attempt.was_answered(), now);
    has_left_ = !pause;
    paused_until_ = now + pause.value_or(Duration());
    give_up_at_ = std::max(give_up_at_, paused_until_ + kShortestTimeout);
  }
  if (is_safe) {
    if (std::exchange(recovery_.is_due, false)) listener_.on_state("absent: " + recovery_.cause);
    return;
  }
  if (attempt.was_cut_short()) ++recovery_.probe;
  recovery_.has_answered = recovery_.has_answered || attempt.was_answered();
  // Each probe's failure names another request, but is no news.
  if (!std::exchange(recovery_.was_silent, attempt.was_cut_short()) || !attempt.was_cut_short()) {
    listener_.on_state(
        (recovery_.has_answered
             ? "in ALARM: its outputs may be on, so its own watchdog is left to drop them: "
             : "absent: ") +
        attempt.failure());
  }
  if (!attempt.was_answered() || is_last_job_) return;
  // Any request may feed that watchdog, whose time is not known. So each pause is longer.
  paused_until_ = now + recovery_.quiet;
  recovery_.quiet = std::max({std::min(2 * recovery_.quiet, kLongestQuiet), kShortestQuiet,
                              kWatchdogsOfQuiet * watchdog_});
}

}  // namespace vplc::modbus
