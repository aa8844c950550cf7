#include "lab/verify/link_check.hpp"

#include <xxhash.h>

#include <algorithm>
#include <utility>

#include "wire/link_messages.hpp"

namespace vplc::verify {
namespace {

/// For a follower that has stopped following, or a sender whose history has ended.
constexpr std::size_t kMostWaiting = 1 << 20;
/// A receiver works out an age from two clocks, which may drift.
constexpr double kAgeTolerance = 1.02;
constexpr int kUsualPeriodsBetweenScans = 2;
/// In place of a digest, while the sender gives no value and each receiver keeps its own.
constexpr std::uint64_t kAnyValue = 0;

bool is_set(ByteView image, const st::LinkEnd& end) {
  return (image[end.region.offset] & end.mask) != 0;
}

std::uint64_t digest_of(ByteView image, const st::LinkEnd& end) {
  const std::uint8_t bit = is_set(image, end) ? 1 : 0;
  return end.mask != 0xff ? XXH3_64bits(&bit, 1)
                          : XXH3_64bits(&image[end.region.offset], end.region.size);
}

st::InletState state_of(ByteView image, const st::Inlet& inlet) {
  return static_cast<st::InletState>(image[inlet.state_at]);
}

}  // namespace

void LinkCheck::interrupt() {
  follows_ = false;
  given_.clear();
  for (auto& [sender, last] : last_) last = {.lapses = std::move(last.lapses)};
}

void LinkCheck::took(const record::Scanned& scan, ByteView image) {
  const st::Links* links = case_.edition->program().links();
  if (links == nullptr) return;
  for (const st::Feed& feed : links->feeds) took(scan, image, feed);
}

void LinkCheck::took(const record::Scanned& scan, ByteView image, const st::Feed& feed) {
  const replica::FeedNote note = replica::FeedNote::in(image, feed);
  Last& last = last_[feed.sender];
  judge_flags(scan.scan, image, feed, note.halt == 0);
  for (const st::Inlet& inlet : feed.inlets) judge_held(scan, image, inlet);
  if (!note.scan) return;
  if (note.scan < last.note.scan && note.run_began <= last.note.run_began) {
    case_.found(Violation::link_went_back, "{} had {} of {}, after {}", describe(scan.scan),
                describe(note.scan), feed.name, describe(last.note.scan));
  }
  if (note.scan != last.note.scan) last.noted_in = scan.scan.epoch;
  // A copy that takes over can only count the periods since the last scan that it holds.
  const Duration missed = scan.missed * case_.period;
  const Instant due = last.noted_in == scan.scan.epoch
                          ? scan.due + missed
                          : std::min(scan.due + missed, last.due + missed + case_.period);
  UsedScan used{.by = scan.scan,
                .scan = note.scan,
                .due = due,
                .usual_age = 2 * note.senders_period(feed) +
                             case_.period_in({case_.now - case_.period, case_.now}),
                .said_halted = note.halt != 0};
  bool timed_out = false;
  for (const st::Inlet& inlet : feed.inlets) {
    const st::InletState state = state_of(image, inlet);
    const Duration watchdog = note.watchdog(inlet, feed, case_.longest_period());
    timed_out = timed_out || (state == st::InletState::behind && note.halt == 0 &&
                              note.age > note.watchdog(inlet, feed, case_.period));
    if (scan.ran && inlet.vital && note.halt != 0 &&
        (note.halt & ~wire::Origin::kDiffers) < wire::Origin::kRehearsed + feed.ring) {
      case_.found(Violation::wrong_link, "{} ran on the old values of {}, which was halted",
                  describe(scan.scan), feed.name);
    }
    if (state != st::InletState::current || note.halt != 0) continue;
    used.watchdog = std::min(used.watchdog.value_or(watchdog), watchdog);
    used.values.push_back({&inlet.name, inlet.key, given_.at(inlet.own_key).digest});
  }
  if (timed_out && last.valid) last.lapses.push_back({due - note.age, due});
  last.valid = used.watchdog && !timed_out;
  last.note = note;
  last.due = due;

  LinkPost& post = case_.subject.link_board->posts.at(feed.sender);
  const std::scoped_lock lock(post.mutex);
  LinkPost::Follower& follower = post.followers.at(case_.controller.id);
  if (follower.waiting.size() == kMostWaiting) follower.waiting.pop_front();
  follower.waiting.push_back(std::move(used));
  match(post, follower);
}

void LinkCheck::judge_held(const record::Scanned& scan, ByteView image, const st::Inlet& inlet) {
  const Given now{scan.scan.cycle, digest_of(image, inlet.end), scan.ran};
  const auto [known, is_first] = given_.try_emplace(inlet.own_key);
  const Given before = std::exchange(known->second, now);
  const st::InletState state = state_of(image, inlet);
  if (state == st::InletState::current) return;
  const Bytes& stated = inlet.stated_for(state);
  const bool holds = stated.empty();
  if (holds && (is_first || before.cycle + 1 != now.cycle)) return;
  if (state == st::InletState::unheard && inlet.is_needed_to_start() && scan.ran && !before.ran &&
      case_.controller.ring == plant::Ring()) {
    case_.found(Violation::wrong_link, "{} ended a halt, though {} had no value yet",
                describe(scan.scan), inlet.name);
  }
  if (now.digest == (holds ? before.digest : XXH3_64bits(stated.data(), stated.size()))) return;
  case_.found(Violation::wrong_link, "in {}, {} was not valid, and did not have its {}",
              describe(scan.scan), inlet.name, holds ? "last value" : "stated value");
}

void LinkCheck::judge_flags(ScanId scan, ByteView image, const st::Feed& feed, bool sender_ran) {
  for (const st::Inlet& inlet : feed.inlets) {
    if (!inlet.valid) continue;
    const bool valid =
        sender_ran && std::ranges::all_of(feed.inlets, [&](const st::Inlet& each) {
          return each.valid != inlet.valid || state_of(image, each) == st::InletState::current;
        });
    if (is_set(image, *inlet.valid) == valid) continue;
    case_.found(Violation::wrong_link, "{} was told that {} was {}", describe(scan), inlet.name,
                valid ? "not valid, and it was" : "valid, and it was not");
  }
}

void LinkCheck::scanned(const record::Scanned& scan, ByteView image) {
  const auto found = case_.subject.link_board->posts.find(case_.controller.id);
  if (found == case_.subject.link_board->posts.end()) return;
  if (const st::Links* links = case_.edition->program().links()) {
    for (const st::Outlet& outlet : links->outlets)
      values_[outlet.key] = outlet.is_unsent(image) ? kAnyValue : digest_of(image, outlet.end);
  }
  if (!sent_.values || *sent_.values != values_) {
    sent_.values = std::make_shared<decltype(values_)>(values_);
  }
  if (sent_.scan && scan.began - sent_.began > kUsualPeriodsBetweenScans * case_.period) {
    pauses_.push_back({sent_.began, scan.began});
  }
  sent_ = {scan.scan, scan.began, scan.ran, std::exchange(follows_, true), sent_.values};

  LinkPost& post = found->second;
  const std::scoped_lock lock(post.mutex);
  post.sent.push_back(sent_);
  Cycle slowest = sent_.scan.cycle;
  for (auto& [id, follower] : post.followers) {
    match(post, follower);
    slowest = std::min(slowest, follower.reached);
  }
  while (post.sent.front().scan.cycle < slowest || post.sent.size() > kMostWaiting) {
    post.sent.pop_front();
  }
}

void LinkCheck::match(LinkPost& post, LinkPost::Follower& follower) {
  for (; !follower.waiting.empty() && !post.sent.empty(); follower.waiting.pop_front()) {
    const UsedScan& used = follower.waiting.front();
    if (used.scan.cycle > post.sent.back().scan.cycle) return;
    follower.reached = used.scan.cycle;
    judge(post, follower, used);
  }
}

void LinkCheck::judge(const LinkPost& post, const LinkPost::Follower& follower,
                      const UsedScan& used) {
  const auto cycle_of = [](const SentScan& each) { return each.scan.cycle; };
  const auto sent = std::ranges::lower_bound(post.sent, used.scan.cycle, {}, cycle_of);
  const auto what = [&] {
    return fmt::format("in {}, {} had {} of {}", describe(used.by), follower.name,
                       describe(used.scan), post.name);
  };
  if (sent->scan != used.scan) {
    // A controller that is lost takes with it the scans that no coupler applied.
    if (!sent->follows || sent == post.sent.begin()) return;
    return case_.found(Violation::unreleased_link, "{}, which is not in the history", what());
  }
  ++case_.counts.links_checked;
  if (used.said_halted == sent->ran) {
    case_.found(Violation::wrong_link, "{} as {}", what(), sent->ran ? "halted" : "running");
  }
  for (const UsedScan::Value& value : used.values) {
    const auto known = sent->values->find(value.key);
    if (known != sent->values->end() &&
        (known->second == value.digest || known->second == kAnyValue))
      continue;
    case_.found(Violation::wrong_link, "{}, but another value in {}", what(), *value.name);
  }
  if (!used.watchdog || !case_.run.options.shared_clock) return;
  const Duration age = used.due - sent->began;
  double& oldest = case_.run.report.link_age_max;
  oldest = std::max(oldest, to_ms(age) / to_ms(used.usual_age));
  if (to_ms(age) > kAgeTolerance * to_ms(*used.watchdog) + to_ms(used.usual_age) / 10) {
    case_.found(Violation::stale_link, "{} as valid, {} after it began", what(),
                format_duration(age));
  }
}

void LinkCheck::finish(Instant end) {
  std::map<std::uint32_t, LinkPost>& posts = case_.subject.link_board->posts;
  for (auto& [sender, last] : last_) {
    std::erase_if(last.lapses,
                  [&](Interval time) { return time.until > end || case_.excused(time); });
    LinkPost& post = posts.at(sender);
    const std::scoped_lock lock(post.mutex);
    post.followers.at(case_.controller.id).lapses = std::move(last.lapses);
    count_lapses(post);
  }
  const auto own = posts.find(case_.controller.id);
  if (own == posts.end()) return;
  pauses_.push_back({sent_.began, end});
  // Without its whole record, or once a deploy has removed it, its silence says nothing.
  if (!case_.has_hole && sent_.ran) {
    std::erase_if(pauses_, [&](Interval time) { return !case_.excused(time); });
  }
  const std::scoped_lock lock(own->second.mutex);
  own->second.excused = std::move(pauses_);
  count_lapses(own->second);
}

void LinkCheck::count_lapses(LinkPost& post) {
  if (!post.excused) return;
  for (auto& [id, follower] : post.followers) {
    for (const Interval& lapse : std::exchange(follower.lapses, {})) {
      const auto explains = [&](Interval pause) { return lapse.overlaps(pause.from, pause.until); };
      if (std::ranges::none_of(*post.excused, explains)) ++case_.counts.link_lapses;
    }
  }
}

}  // namespace vplc::verify
