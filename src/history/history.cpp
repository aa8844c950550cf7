#include "history/history.hpp"

#include <fmt/core.h>
#include <unistd.h>

#include <random>

#include "base/number.hpp"
#include "os/clock.hpp"

namespace vplc::history {
namespace {

constexpr Duration kPatienceWithKeeper = std::chrono::seconds(1);
/// One that has given this host up asks again after a second.
constexpr Duration kPatienceWithBusyKeeper = std::chrono::seconds(3);
/// A disk that is full or slow must not hold up commands for longer.
constexpr Duration kPatienceWithDisk = std::chrono::milliseconds(500);
constexpr Duration kPostAgainAfter = std::chrono::milliseconds(100);

/// Between clocks that are all right.
constexpr Duration kMostSkew = std::chrono::minutes(1);

std::string lives_of(const std::string& host) {
  return fmt::format("host/{}/", host);
}

std::string topic_of(const std::string& host, std::uint64_t life) {
  return lives_of(host) + std::to_string(life);
}

std::uint64_t new_life() {
  std::random_device entropy;
  return std::uniform_int_distribution<std::uint64_t>(1)(entropy);
}

Time last_change_in(const std::filesystem::path& folder) {
  Time last{};
  std::error_code missing;
  for (const auto& each : std::filesystem::directory_iterator(folder, missing)) {
    const auto time = each.last_write_time(missing);
    if (missing || each.path().extension() != ".log") continue;
    last = std::max(last,
                    duration_cast<Time>(std::chrono::file_clock::to_sys(time).time_since_epoch()));
  }
  return std::min(last, time_now() - Time(1));
}

}  // namespace

History::History(const plant::Host& host)
    : host_(host.name),
      life_(new_life()),
      last_sign_of_life_(last_change_in(host.data_folder)),
      log_(folder_of(host)) {
  record({{.kind = "host_started", .message = fmt::format("started as process {}", getpid())},
          topic_of(host_, life_),
          "up"});
}

void History::record(Note note, std::string series) {
  if (note.event.time == Time()) note.event.time = time_now();
  if (note.event.host.empty()) note.event.host = host_;
  if (series.empty()) series = note.topic;
  const std::scoped_lock lock(mutex_);
  if (!note.topic.empty()) {
    const Note* const held = repeats_.held(series);
    if ((held != nullptr ? held->state : log_.topic(note.topic).state) == note.state) return;
  }
  if (note.event.kind.empty() || note.is_single) {
    append_folded(repeats_.take(series));
  } else if (!series.empty() && !repeats_.passes(series, note, os::now())) {
    return;
  }
  append(std::move(note));
}

void History::append(Note note) {
  Time time = note.event.time;
  // Whatever the hosts' clocks say, a state comes after the one that it replaces.
  if (!note.topic.empty()) time = std::max(time, log_.topic(note.topic).time + Time(1));
  if (time - note.event.time > kMostSkew) note.event.own_time = note.event.time.count();
  const Id id = note.id && note.event.repeats == 0 ? *note.id : Id{life_, ++recorded_};
  // Or a clock that is behind would put this in its place.
  if (log_.has_shared(id)) return;
  const std::string json = note.event.kind.empty() ? "" : encode(note.event);
  log_.add(line_of({id, time, host_, note.topic, note.state, json}));
}

void History::append_folded(std::vector<Note> notes) {
  for (Note& note : notes) {
    // The state in between has been folded into a later note, so this is no mere repeat.
    if (!note.topic.empty() && log_.topic(note.topic).state == note.state)
      note.topic = note.state = "";
    append(std::move(note));
  }
}

std::string History::state_of(const std::string& topic) const {
  const std::scoped_lock lock(mutex_);
  const Note* const held = repeats_.held(topic);
  return held != nullptr ? held->state : log_.topic(topic).state;
}

void History::record_host(const std::string& host, std::uint64_t life, bool up, Time time) {
  const std::string topic = topic_of(host, life);
  const std::string state = state_of(topic);
  if (up ? state != "down" : state == "stopped") return;
  // A watcher knows a death only to within a second, but it came before the next life began.
  for (const std::string& other : log_.topics_under(lives_of(host))) {
    const Time since = log_.topic(other).time;
    if (state == "up" && state_of(other) == "up" && since > log_.topic(topic).time)
      time = std::min(time, since - Time(1));
  }
  record({{.kind = up ? "host_up" : "host_down",
           .host = host,
           .message =
               up ? "answers again, and has not restarted" : "is down, or out of reach of " + host_,
           .time = time},
          topic,
          up ? "up" : "down"});
}

void History::record_unseen_host_down(const std::string& host, Time time) {
  for (const std::string& topic : log_.topics_under(lives_of(host))) {
    const auto life = parse_number<std::uint64_t>(topic.substr(lives_of(host).size()));
    if (life && state_of(topic) == "up") record_host(host, *life, false, time);
  }
}

void History::record_stall(Time from, Time until) {
  const std::string topic = topic_of(host_, life_);
  record({{.kind = "host_down",
           .message = fmt::format("stood still for {} s",
                                  floor<std::chrono::seconds>(until - from).count()),
           .time = from},
          topic,
          "down"});
  record_host(host_, life_, true, until);
}

void History::set_caught_up() {
  for (const std::string& topic : log_.topics_under(lives_of(host_))) {
    if (topic == topic_of(host_, life_) || state_of(topic) != "up") continue;
    record({{.kind = "host_down",
             .message = "ended without a stop, at or after this time",
             .time = std::max(last_sign_of_life_, log_.topic(topic).time)},
            topic,
            "down"});
  }
  const std::scoped_lock lock(mutex_);
  caught_up_ = true;
  changed_.notify_all();
}

bool History::await_caught_up(Duration timeout) const {
  std::unique_lock lock(mutex_);
  return changed_.wait_for(lock, timeout, [&] { return caught_up_; });
}

FeedPage History::feed(const FeedRequest& request) {
  const Position from = request.after.life == life_ ? request.after.position : Position{};
  std::unique_lock lock(mutex_);
  const bool caught_up = caught_up_;
  if (request.keeps) {
    copied_ = std::max(copied_, from);
    copied_at_ = os::now();
    changed_.notify_all();
  }
  lock.unlock();
  if (request.waits) log_.await(from, kFeedWait);
  Page page = log_.read(from, request.since, request.own ? host_ : "");
  if (!request.keeps && !page.lines.empty()) keep();
  return {{life_, page.next}, page.more, caught_up, std::move(page.lines)};
}

void History::expect_keeper() {
  const std::scoped_lock lock(mutex_);
  copied_at_ = os::now();
}

Duration History::patience(bool another_is_up) const {
  if (another_is_up) return kPatienceWithBusyKeeper;
  return copied_at_ < os::now() - 2 * kFeedWait ? Duration() : kPatienceWithKeeper;
}

bool History::await_copy(bool another_is_up) const {
  const Position end = log_.end();
  std::unique_lock lock(mutex_);
  return changed_.wait_for(lock, patience(another_is_up), [&] { return copied_ >= end; });
}

bool History::await_second_disk(const Dispatch& dispatch, bool another_is_up) {
  const Position end = log_.end();
  const Instant began = os::now();
  std::unique_lock lock(mutex_);
  const Duration longest = patience(another_is_up);
  const auto receipt = receipts_.emplace(dispatch.id, false);
  for (const auto post = post_; !receipt->second;) {
    lock.unlock();
    const bool is_posted = post && post(dispatch);
    lock.lock();
    const Duration waited = os::now() - began;
    if (waited >= longest) break;
    const bool may_do_with_copy = !is_posted || waited >= kPatienceWithDisk;
    if (changed_.wait_for(lock, kPostAgainAfter,
                          [&] { return receipt->second || (may_do_with_copy && copied_ >= end); }))
      break;
  }
  const bool is_saved = receipt->second;
  receipts_.erase(receipt);
  return is_saved || copied_ >= end;
}

void History::set_post(std::function<bool(const Dispatch&)> post) {
  const std::scoped_lock lock(mutex_);
  post_ = std::move(post);
}

void History::note_receipt(Id id) {
  const std::scoped_lock lock(mutex_);
  for (auto [each, end] = receipts_.equal_range(id); each != end; ++each) each->second = true;
  changed_.notify_all();
}

void History::keep() {
  const Position end = log_.end();
  std::unique_lock lock(mutex_);
  if (copied_ >= end) return;
  lock.unlock();
  save();
}

void History::tidy() {
  std::unique_lock lock(mutex_);
  append_folded(repeats_.take_due(os::now()));
  lock.unlock();
  log_.flush();
}

void History::close(std::string message) {
  std::unique_lock lock(mutex_);
  append_folded(repeats_.take_due(kNever));
  lock.unlock();
  record(
      {{.kind = "host_stopped", .message = std::move(message)}, topic_of(host_, life_), "stopped"});
  log_.flush();
  await_copy();
  log_.end_waits();
}

}  // namespace vplc::history
