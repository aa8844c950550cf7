#include "device/profinet/reports.hpp"

namespace vplc::profinet {
namespace {

using namespace std::chrono_literals;

constexpr Duration kBetweenAnswers = 100ms;
constexpr int kMostAnswers = 6;
constexpr Duration kBetweenReads = 250ms;
constexpr Duration kLongestBetweenReads = 32s;
constexpr Duration kLastRepeatOfReady = 5s;
/// The history takes one alarm in this time, after a burst of twenty.
constexpr Duration kPerLine = 1s;
constexpr Duration kBurst = 20 * kPerLine;

}  // namespace

void Reports::adopt(Caller caller, Instant now) {
  caller_ = std::move(caller);
  keeps_caller_until_ = now + kLastRepeatOfReady;
  may_read_ = is_outdated_ = true;
}

bool Reports::take(Alarm alarm, Instant now) {
  Owed& owed = owed_[alarm.is_urgent ? 1 : 0];
  if (alarm.kind == Alarm::Kind::receipt) {
    if (alarm.number == owed.alarm.number) owed.send_at = kNever;
    return false;
  }
  const bool is_repeat = alarm.answer == owed.alarm.answer;
  if (alarm.kind == Alarm::Kind::diagnosis) is_outdated_ = has_unread_ = true;
  owed = {std::move(alarm), now};
  if (is_repeat || logged_until_ >= now + kBurst) return false;
  logged_until_ = std::max(logged_until_, now) + kPerLine;
  return true;
}

void Reports::await(device::Waits& waits) const {
  for (const Owed& owed : owed_) waits.until(owed.send_at);
  if (caller_) caller_->await(waits);
  if (may_read_ && is_outdated_ && !is_reading()) waits.at_leisure(read_from_);
}

bool Reports::step(device::Waits& waits, const Port& port, Instant lease, Instant now) {
  for (Owed& owed : owed_) {
    if (now < owed.send_at) continue;
    port.send(owed.alarm.answer, lease);
    owed.send_at = ++owed.tries < kMostAnswers ? now + kBetweenAnswers : kNever;
  }
  if (!may_read_) return false;
  std::optional<std::string> found = read_diagnoses(waits, lease, now);
  if (!is_reading() && now >= keeps_caller_until_) caller_.reset();
  if (!found) return false;
  read_from_ = now + std::max(pause_, kBetweenReads);
  diagnoses_ = std::move(*found);
  return true;
}

std::optional<std::string> Reports::read_diagnoses(device::Waits& waits, Instant lease,
                                                   Instant now) {
  try {
    if (is_outdated_ && !is_reading() && now >= read_from_ && waits.take_leisure()) {
      is_outdated_ = false;
      (caller_ ? *caller_ : caller_.emplace(station_, ip_))
          .call(Operation::read_implicit, diagnoses_request());
    }
    const std::optional<Answer> answer = caller_ ? caller_->step(waits, lease, now) : std::nullopt;
    if (!answer) return std::nullopt;
    if (answer->status == 0) {
      pause_ = {};
      has_unread_ = has_unread_ && is_outdated_;
      return last_read_ = describe_diagnoses(answer->blocks);
    }
  } catch (const std::runtime_error&) {
    caller_.reset();  // The connection needs no calls.
  }
  is_outdated_ = true;
  pause_ = std::clamp(2 * pause_, kBetweenReads, kLongestBetweenReads);
  if (!last_read_.empty()) return last_read_;
  if (has_problem_) return "a fault that it does not name";
  return has_unread_ ? "a diagnosis that it does not name" : "";
}

}  // namespace vplc::profinet
