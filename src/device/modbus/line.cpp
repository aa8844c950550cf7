#include "device/modbus/line.hpp"

#include <fmt/core.h>
#include <modbus.h>

#include <algorithm>
#include <array>

#include "device/lost_bytes.hpp"
#include "device/modbus/request.hpp"

namespace vplc::modbus {
namespace {

/// The least time that the other units have the line to themselves between two probes.
constexpr Duration kBetweenProbes = std::chrono::milliseconds(200);
constexpr Instant kAtOnce = Instant::min();
/// A device that has taken no connection by then is left to TCP.
constexpr Duration kLatestRelief = std::chrono::milliseconds(500);

/// The waits before its looks for a lost answer, in times of User::reconnect_after. With the
/// default `watchdog`, those are quarters of a period. Each look prompts what the next one finds.
constexpr std::array kSearches{3, 1, 2, 2, 4, 4};
/// The end of a connection takes a number, as a byte does. The answer to a read of up to eight bits
/// is as long. Such a read is sent again, since a device that has hung up answers with a reset.
constexpr std::size_t kRefusalAndHangUpBytes = kHeaderBytes + 3 + 1;

std::string text_of(int error) {
  return std::system_category().message(error);
}

/// The unit in an answer means something only behind a gateway, where none is 0 or 255.
bool may_be_from(std::uint8_t asked, std::uint8_t named) {
  const auto is_direct = [](std::uint8_t unit) { return unit == 0 || unit == MODBUS_TCP_SLAVE; };
  return asked == named || is_direct(asked) || is_direct(named);
}

}  // namespace

Line::User::User(Lines& lines, Address address, std::uint8_t unit, Duration timeout, Instant now)
    : line_(lines.open(address, now + timeout)), unit_(unit), timeout_(timeout), sent_at_(now) {
  line_->users_.insert(unit_);
}

Line::User::~User() {
  enter(Stage::idle);
  line_->users_.extract(unit_);
}

std::string Line::User::obstacle() const {
  return line_->is_open() ? line_->connection_->obstacle() : "";
}

void Line::User::lease(Instant until) {
  lease_ = until;
  if (stage_ != Stage::sent || !line_->is_open()) return;
  try {
    line_->connection_->put_off(end_, std::min(until_, lease_));
  } catch (const std::system_error& error) {
    line_->close(error.code().message());
  }
}

void Line::User::ask(ByteView request, Instant until) {
  frame_.assign(4, 0);
  put_word(frame_, static_cast<std::uint16_t>(1 + request.size()));
  frame_.push_back(unit_);
  frame_.insert(frame_.end(), request.begin(), request.end());
  until_ = until;
  is_withdrawn_ = is_probe_ = false;
  stranger_.reset();
  enter(Stage::connecting);
}

void Line::User::enter(Stage stage) {
  if (std::vector<User*>* list = line_->list_of(stage_)) std::erase(*list, this);
  stage_ = stage;
  relief_ = nullptr;
  if (std::vector<User*>* list = line_->list_of(stage_)) list->push_back(this);
}

void Line::User::await(device::Waits& waits) const {
  waits.until(due());
  if (!line_->is_open()) return;
  waits.until(std::min(relief_due(), search_due()));
  if (relief_) waits.add(relief_->descriptor(), POLLOUT);
  const bool connects = line_->connect_by_ != kNever;
  if (connects || stage_ == Stage::sent)
    waits.add(line_->connection_->descriptor(), connects ? POLLOUT : POLLIN);
}

Instant Line::User::due() const {
  if (!line_->is_open() || stage_ == Stage::answered) return kAtOnce;
  if (stage_ == Stage::sent) return std::min(until_, sent_at_ + timeout_);
  if (line_->connect_by_ != kNever) return line_->connect_by_;
  if (is_withdrawn_ || stage_ == Stage::connecting) return kAtOnce;
  if (stage_ == Stage::probing) return probe_due();
  if (lease_ == Instant::min()) return until_;
  return has_turn() ? kAtOnce : impatient_at_;
}

std::optional<Outcome> Line::User::step(device::Waits& waits, Instant now, std::uint64_t& dropped) {
  line_->serve(waits, now, dropped);
  seek_relief(waits, now);
  search(waits);
  while (now >= due()) {
    if (!line_->is_open() || stage_ == Stage::answered) return conclude(now);
    if (stage_ == Stage::sent) return look_again(now, dropped);
    if (is_withdrawn_ || now >= until_) {
      enter(Stage::idle);
      return Outcome{Outcome::unsent};
    }
    if (stage_ == Stage::queued) {
      send(now);
    } else if (stage_ == Stage::probing) {
      end_probe(now);
    } else {
      line_->misses_.contains(unit_) ? begin_probe(now) : queue(now);
    }
  }
  return std::nullopt;
}

Instant Line::User::relief_due() const {
  if (reconnect_after_ == Duration() || *line_->users_.begin() != unit_ || !line_->is_open() ||
      is_withdrawn_ || line_->connect_by_ == kNever) {
    return kNever;
  }
  const Instant due = std::max(sent_at_, relief_at_) + reconnect_after_;
  return due < sent_at_ + kLatestRelief ? due : kNever;
}

void Line::User::seek_relief(device::Waits& waits, Instant now) try {
  if (relief_ && waits.take(relief_->descriptor()) && relief_->is_made()) {
    std::unique_ptr<device::Connection> relief = std::move(relief_);
    if (relief_due() == kNever) return;
    line_->connection_ = std::move(relief);
    line_->connect_by_ = kNever;
  } else if (waits.woke_at() >= relief_due()) {
    relief_at_ = now;
    relief_ = std::make_unique<device::Connection>(line_->filters_, line_->address_);
  }
} catch (const std::system_error&) {
  relief_ = nullptr;
}

Instant Line::User::search_due() const {
  // With an earlier request open, the bytes that are missing could be its answer.
  if (reconnect_after_ == Duration() || stage_ != Stage::sent || !line_->is_open() ||
      line_->owed_ != (is_repeated() ? 2 : 1) || searches_ == kSearches.size()) {
    return kNever;
  }
  return std::max(sent_at_, searched_at_) + reconnect_after_ * kSearches.at(searches_);
}

void Line::User::search(const device::Waits& waits) try {
  if (waits.woke_at() < search_due()) return;
  ++searches_;
  searched_at_ = waits.woke_at();
  const std::size_t missing = device::seek_lost_bytes(line_->connection_->descriptor());
  // Anything else may be a refusal, which must be heard, since it locks a device that stays safe.
  const std::size_t size = answer_size(frame_);
  const std::size_t sent = line_->received_.size() + missing;
  // A device may keep its second answer back until the first has been acknowledged.
  if (missing == 0 || (sent != size && !(is_repeated() && sent == 2 * size))) return;
  if (size == kRefusalAndHangUpBytes && !is_repeated()) return repeat();
  if (is_repeated() && line_->connection_->take_acknowledgements() < end_) return;
  line_->has_lost_answer_ = true;
  line_->close("its answer was lost");
} catch (const std::system_error& error) {
  line_->close(error.code().message());
}

bool Line::User::is_repeated() const {
  return line_->repeated_ == static_cast<std::uint16_t>(number_);
}

void Line::User::repeat() try {
  if (!line_->connection_->send(frame_, std::min(until_, lease_))) return;
  line_->repeated_ = static_cast<std::uint16_t>(number_);
  ++line_->owed_;
  end_ = line_->connection_->bytes_sent();
  searches_ = 1;  // The next look is soon.
} catch (const std::runtime_error& obstacle) {
  line_->close(obstacle.what());
}

void Line::User::begin_probe(Instant now) {
  is_probe_ = true;
  enter(Stage::probing);
  // One that has missed only once may well be alive, and needs its safe values.
  const bool may_be_alive = line_->misses_[unit_] == 1;
  impatient_at_ = may_be_alive ? now + patience_ : kNever;
  if (may_be_alive)
    std::rotate(line_->probes_.begin(), line_->probes_.end() - 1, line_->probes_.end());
  // No unit waits by the measure of a slower one.
  line_->next_probe_ = std::min(line_->next_probe_, now + patience_ + kBetweenProbes);
}

Instant Line::User::probe_due() const {
  const auto has_missed = [this](std::uint8_t unit) { return line_->misses_.contains(unit); };
  if (std::ranges::all_of(line_->users_, has_missed)) return kAtOnce;
  const Instant overdue = std::max(impatient_at_, line_->next_overdue_);
  return line_->probes_.front() == this ? std::min(line_->next_probe_, overdue) : overdue;
}

void Line::User::end_probe(Instant now) {
  Duration least = patience_;
  for (const User* other : line_->probes_) least = std::min(least, other->patience_);
  // If no answer says otherwise, the gateway's timeout is taken to be within the patience.
  line_->next_probe_ = now + least + kBetweenProbes;
  // Units that died together are overdue together. A serial line takes only one at a time anyway.
  if (impatient_at_ != kNever && line_->is_serial_) line_->next_overdue_ = line_->next_probe_;
  queue(now);
}

void Line::User::queue(Instant now) {
  enter(Stage::queued);
  impatient_at_ = now + patience_;
}

bool Line::User::has_turn() const {
  // One that was overtaken no longer holds the line.
  const std::vector<User*>& awaited = line_->unanswered_;
  const bool is_busy = !awaited.empty() && awaited.back()->number_ == line_->sent_;
  return line_->unsent_.front() == this && !is_busy;
}

void Line::User::send(Instant now) try {
  if (!has_turn()) patience_ = {};
  // A silent unit may await its answer until the 16 bits have come round.
  number_ = line_->sent_ + 1;
  while (line_->asker_of(static_cast<std::uint16_t>(number_)) != nullptr) ++number_;
  frame_[0] = static_cast<std::uint8_t>(number_ >> 8U);
  frame_[1] = static_cast<std::uint8_t>(number_);
  if (!line_->connection_->send(frame_, std::min(until_, lease_))) {
    (until_ <= lease_ ? until_ : lease_) = Instant::min();
    return;
  }
  line_->sent_ = number_;
  ++line_->owed_;
  searches_ = 0;
  end_ = line_->connection_->bytes_sent();
  sent_at_ = now;
  enter(Stage::sent);
} catch (const std::system_error& error) {
  line_->close(error.code().message());
} catch (const std::runtime_error& obstacle) {
  line_->close(obstacle.what());
}

std::optional<Outcome> Line::User::look_again(Instant now, std::uint64_t& dropped) {
  // This process may have been paused since its last look.
  line_->receive(dropped);
  if (!line_->is_open() || stage_ == Stage::answered) return conclude(now);
  if (line_->connection_->take_acknowledgements() < end_) {
    if (until_ != kNever) line_->closed_for_ = unit_;
    line_->close(text_of(ETIMEDOUT));
    return conclude(now);
  }
  until_ = kNever;
  return now >= sent_at_ + timeout_ ? std::optional(conclude(now)) : std::nullopt;
}

Outcome Line::User::conclude(Instant now) {
  const Stage stage = stage_;
  if (line_->connect_by_ == kNever) line_->judge(*this, now);
  enter(Stage::idle);
  if (stage == Stage::answered) return {Outcome::done, answer_};
  if (line_->connect_by_ != kNever)
    return {Outcome::unconnected, {}, "cannot connect: " + line_->cause_};
  if (line_->has_lost_answer_) return {Outcome::lost, {}, line_->cause_};
  if (line_->closed_for_.value_or(unit_) != unit_)
    return {Outcome::interrupted, {}, "the connection was reset to keep outputs back"};
  if (!line_->is_open()) return {Outcome::unanswered, {}, line_->cause_};
  line_->give_up(unit_);
  return {Outcome::unanswered,
          {},
          stranger_ ? fmt::format("unit {} answered instead", *stranger_) : text_of(ETIMEDOUT)};
}

Line::Line(device::Filters& filters, Address address, Instant connect_by)
    : filters_(filters), address_(address), connect_by_(connect_by) {
  try {
    connection_ = std::make_unique<device::Connection>(filters, address);
  } catch (const std::system_error& error) {
    cause_ = error.code().message();
  }
}

std::shared_ptr<Line> Lines::open(Address address, Instant connect_by) {
  std::shared_ptr<Line> line = lines_[address].lock();
  if (line == nullptr || !line->is_open())
    lines_[address] = line = std::make_shared<Line>(filters_, address, connect_by);
  return line;
}

std::vector<Line::User*>* Line::list_of(User::Stage stage) {
  return stage == User::Stage::probing  ? &probes_
         : stage == User::Stage::queued ? &unsent_
         : stage == User::Stage::sent   ? &unanswered_
                                        : nullptr;
}

void Line::serve(device::Waits& waits, Instant now, std::uint64_t& dropped) try {
  if (!is_open() || (!waits.take(connection_->descriptor()) && now < connect_by_)) return;
  if (connect_by_ == kNever) return receive(dropped);
  if (connection_->is_made()) connect_by_ = kNever;
  if (now >= connect_by_) close(text_of(ETIMEDOUT));
} catch (const std::system_error& error) {
  close(error.code().message());
}

void Line::receive(std::uint64_t& dropped) {
  std::array<std::uint8_t, std::size_t{4} * MODBUS_TCP_MAX_ADU_LENGTH> part;
  try {
    received_.insert(received_.end(), part.data(), part.data() + connection_->receive(part));
    hand_out_answers(dropped);
    if (is_open() && !received_.empty()) connection_->acknowledge();
  } catch (const std::system_error& error) {
    close(error.code().message());
  }
}

Line::User* Line::asker_of(std::uint16_t transaction) const {
  const auto found = std::ranges::find(unanswered_, transaction, [](const User* user) {
    return static_cast<std::uint16_t>(user->number_);
  });
  return found != unanswered_.end() ? *found : nullptr;
}

void Line::hand_out_answers(std::uint64_t& dropped) {
  for (std::optional<std::size_t> size; (size = frame_size(received_)) != 0;) {
    if (!size) {
      ++dropped;
      return close("the answer is not Modbus TCP");
    }
    const auto end = received_.begin() + static_cast<std::ptrdiff_t>(*size);
    User* const asker = asker_of(word_at(received_, 0));
    if (asker != nullptr && may_be_from(asker->unit_, received_[kHeaderBytes])) {
      asker->answer_.assign(received_.begin() + kHeaderBytes + 1, end);
      asker->enter(User::Stage::answered);
      --owed_;
      connection_->note_arrival(asker->end_);
      silent_.clear();
    } else if (asker == nullptr && repeated_ == word_at(received_, 0)) {
      repeated_.reset();
      --owed_;
    } else {
      ++dropped;
      if (asker != nullptr) asker->stranger_ = received_[kHeaderBytes];
    }
    received_.erase(received_.begin(), end);
  }
}

void Line::judge(const User& user, Instant now) {
  const bool has_answer = user.stage_ == User::Stage::answered;
  if (has_answer && !is_from_gateway(user.answer_)) {
    misses_.erase(user.unit_);
    if (user.is_probe_) next_probe_ = next_overdue_ = {};
    return;
  }
  ++misses_[user.unit_];
  if (!has_answer) return;
  is_serial_ = true;
  const Duration took = now - user.sent_at_;
  if (misses_[user.unit_] == 2) next_overdue_ = now + std::min(took, kBetweenProbes);
  if (user.is_probe_) next_probe_ = now + std::max(took, kBetweenProbes);
}

/// While others may still be served the line stays, and the unit's safe values follow its request
/// on it.
void Line::give_up(std::uint8_t unit) {
  silent_.insert(unit);
  if (std::ranges::all_of(users_, [this](std::uint8_t each) { return silent_.contains(each); })) {
    close(text_of(ETIMEDOUT));
  }
}

void Line::close(const std::string& cause) {
  connection_ = nullptr;
  cause_ = cause;
}

}  // namespace vplc::modbus
