#include "device/enip/proof.hpp"

#include <fmt/core.h>

#include <array>

#include "device/enip/messages.hpp"

namespace vplc::enip {
namespace {

using namespace std::chrono_literals;

/// One that only lacks outputs takes a new connection at once. One that has been off or unplugged
/// takes longer than this.
constexpr Duration kQuickestReturn = 500ms;
constexpr Duration kPatience = 500ms;
constexpr Duration kLeastBetweenQuestions = 2ms;
constexpr int kQuestionsPerDoubling = 4;
/// A status that has not turned by then is worth an alarm.
constexpr Duration kUsualDelay = 1s;
constexpr Duration kTrialAfter = 250ms;
/// With a longer timeout, a trial would gain little and end too near the first timeout.
constexpr Duration kLongestTrial = 2500ms;

}  // namespace

void Proof::begin(Duration first_timeout, Duration timeout, Instant now) {
  const bool is_back_at_once = now - kQuickestReturn <= timed_out_at_;
  if (std::exchange(has_passed_trial_, false) && is_back_at_once)
    return inherit(true, first_timeout, now);
  const bool is_starved = standing_ == Standing::starved && is_back_at_once;
  // A status that never turns may keep an adapter out at the start, but not after every trip.
  const bool awaits_status = !has_connected_ || tells_;
  // A successor has yet to learn whether it turns.
  const bool asks = !std::exchange(has_begun_, true) || tells_;
  inherit(false, first_timeout, now);
  if (awaits_status) standing_ = Standing::denied;
  if (is_starved) standing_ = Standing::starved;
  starves_from_ = now + first_timeout * 3 / 4;
  if (!tells_ && timeout <= kLongestTrial) trial_timeout_ = timeout;
  inquires_ = is_first_question_ = asks;
  if (asks) ask_at_ = now;
}

void Proof::inherit(bool is_proven, Duration first_timeout, Instant now) {
  end();
  standing_ = is_proven ? Standing::proven : Standing::unproven;
  has_connected_ = true;
  time_to_prove_ = first_timeout * 5 / 4;
  proven_at_ = now + time_to_prove_;
  starves_from_ = first_packet_at_ = kNever;
}

void Proof::note_silence(Instant since, Instant now) {
  if (standing_ != Standing::proven && starves_from_ <= since && since < proven_at_)
    standing_ = Standing::starved;
  has_passed_trial_ = is_on_trial() && trial_passes_from_ <= since;
  timed_out_at_ = now;
}

void Proof::end() {
  inquires_ = is_first_question_ = may_serve_ = false;
  ask_at_ = give_up_at_ = trial_ends_at_ = kNever;
  trial_timeout_ = {};
  connection_.reset();
}

void Proof::note_packet(bool drives, Instant now) {
  // A deploy has put it in service while it was only read. If it is locked, it gets only `safe`.
  if ((drives || may_serve_) && keeps_out()) standing_ = Standing::unproven;
  last_packet_at_ = now;
  if (first_packet_at_ != kNever) return;
  first_packet_at_ = now;
  if (inquires_) ask_at_ = now + kLeastBetweenQuestions;
}

bool Proof::note_inputs(Instant after, Instant open_at) {
  if (after >= trial_ends_at_) trial_ends_at_ = kNever;
  if (open_at < proven_at_) return false;
  standing_ = Standing::proven;
  end();
  return true;
}

void Proof::await(device::Waits& waits) const {
  connection_ ? waits.until(ask_at_) : waits.at_leisure(ask_at_, haste());
  waits.until(give_up_at_);
  if (give_up_at_ != kNever) waits.add(connection_->descriptor(), has_asked_ ? POLLIN : POLLOUT);
}

void Proof::step(device::Waits& waits, Instant now) try {
  if (standing_ == Standing::denied && trial_timeout_ != Duration() &&
      now - kTrialAfter >= first_packet_at_) {
    trial_passes_from_ = last_packet_at_ + trial_timeout_ * 3 / 4;
    trial_ends_at_ = last_packet_at_ + std::exchange(trial_timeout_, {}) * 3 / 2;
  }
  if (now >= ask_at_ || give_up_at_ != kNever) ask(waits, now);
} catch (const std::system_error&) {
  take(std::nullopt, now);
}

void Proof::ask(device::Waits& waits, Instant now) {
  if (now >= ask_at_) {
    if (!connection_ && !waits.take_leisure(haste())) return;
    if (!connection_) connection_.emplace(filters_, adapter_);
    ask_at_ = kNever;
    give_up_at_ = now + kPatience;
    has_asked_ = false;
    received_.clear();
  } else if (!waits.take(connection_->descriptor())) {
    if (waits.woke_at() >= give_up_at_) take(std::nullopt, now);
    return;
  }
  if (!has_asked_) {
    has_asked_ = connection_->is_made() && connection_->send(list_identity(), kNever);
    return;
  }
  std::array<std::uint8_t, 512> room{};
  const std::size_t size = connection_->receive(room);
  received_.insert(received_.end(), room.begin(), room.begin() + size);
  const Identity identity = read_identity(received_);
  if (identity == Identity::incomplete) return;
  take(identity == Identity::malformed ? std::nullopt : std::optional(identity == Identity::runs),
       now);
}

void Proof::take(std::optional<bool> runs, Instant now) {
  ask_at_ = give_up_at_ = kNever;
  if (!runs) connection_.reset();
  if (std::exchange(is_first_question_, false)) {
    // "Run" may be left from an earlier connection, or be another owner's.
    if (!runs.value_or(true)) return;
    if (standing_ == Standing::denied) standing_ = Standing::unproven;
    end();
  } else if (runs.value_or(false)) {
    standing_ = Standing::proven;
    tells_ = true;
    end();
  } else {
    ask_at_ =
        now + std::max((now - first_packet_at_) / kQuestionsPerDoubling, kLeastBetweenQuestions);
  }
}

std::string Proof::state(Instant now) const {
  if (standing_ == Standing::proven) return "in service";
  if (inquires_ && standing_ != Standing::starved && now - kUsualDelay < first_packet_at_)
    return "";
  const std::string time = format_duration(time_to_prove_);
  if (standing_ == Standing::unproven)
    return "in ALARM: its outputs are unproven until its connection has lasted " + time;
  return fmt::format(
      "absent: it seems to get no outputs at UDP port 2222. It comes into service once {}a "
      "connection has lasted {}",
      inquires_ ? "its status says \"run\", or " : "", time);
}

}  // namespace vplc::enip
