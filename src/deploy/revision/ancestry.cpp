#include "deploy/revision/ancestry.hpp"

#include "base/digest.hpp"
#include "base/utc.hpp"

namespace vplc::deploy {
namespace {

constexpr std::size_t kMostAncestors = 1000;
constexpr std::size_t kDigits = 8;
constexpr Duration kHarmlessSkew = std::chrono::hours(1);

/// The number of the last that a deploy recorded, up to that one.
std::uint64_t last_deployed(const Revision& revision) {
  return revision.repeats != 0 ? revision.repeats : revision.number;
}

/// Empty if it does not know that far back.
std::string identity_at(const Revision& later, std::uint64_t number) {
  const std::uint64_t back = later.number - number;
  if (back > later.ancestors.size()) return "";
  return back == 0 ? identity_of(later) : later.ancestors[later.ancestors.size() - back];
}

std::optional<bool> descends(const Revision& later, const Revision& earlier) {
  const std::string identity = identity_at(later, earlier.number);
  return identity.empty() ? std::nullopt : std::optional(identity == identity_of(earlier));
}

/// Whether `one` came after `other`. Nothing if only their dates can tell.
std::optional<bool> is_later_by_number(const Revision& one, const Revision& other) {
  if (one.number == 0 || other.number == 0 || one.time.empty() || other.time.empty())
    return one.number > other.number;
  if (repeats_an_ancestor(one, other)) return false;
  if (repeats_an_ancestor(other, one)) return true;
  const bool is_higher = one.number > other.number;
  if ((is_higher ? descends(one, other) : descends(other, one)) == true) return is_higher;
  return std::nullopt;
}

}  // namespace

std::string identity_of(const Revision& revision) {
  return hex_digest(revision.time + revision.id).substr(0, kDigits);
}

Revision head_only(const Revision& revision) {
  return {.number = revision.number,
          .id = revision.id,
          .time = revision.time,
          .level = revision.level,
          .repeats = revision.repeats,
          .passed_over = revision.passed_over,
          .ancestors = revision.ancestors};
}

std::vector<std::string> ancestors_after(const Revision& revision) {
  if (revision.number == 0) return {};
  std::vector<std::string> marks = revision.ancestors;
  if (marks.size() >= kMostAncestors) marks.erase(marks.begin());
  marks.push_back(identity_of(revision));
  return marks;
}

bool is_of_another_line(const Revision& later, const Revision& earlier) {
  return descends(later, earlier) == false;
}

std::string identity_of_deploy(const Revision& revision) {
  return identity_at(revision, last_deployed(revision));
}

bool repeats_an_ancestor(const Revision& archived, const Revision& own) {
  return archived.repeats != 0 && archived.repeats < last_deployed(own) &&
         identity_of_deploy(archived) == identity_at(own, archived.repeats);
}

bool supersedes(const Revision& archived, const Revision& own) {
  if (repeats_an_ancestor(archived, own)) return false;
  if (archived.number == 0 || archived.number > own.number) return archived.number != 0;
  if (archived.number == own.number) return is_of_another_line(own, archived);
  if (descends(own, archived) == true) return false;
  return (!archived.id.empty() && is_of_another_line(own, archived)) || archived.time > own.time;
}

bool is_later(const Revision& one, const Revision& other) {
  return is_later_by_number(one, other)
      .value_or(std::tie(one.time, one.number) > std::tie(other.time, other.number));
}

bool prevails(const Contender& one, const Contender& other) {
  const bool is_dated_later = is_later(one.head, other.head);
  if (is_later_by_number(one.head, other.head).has_value()) return is_dated_later;
  const Contender& later = is_dated_later ? one : other;
  const Contender& earlier = is_dated_later ? other : one;
  const bool clocks_agree = (later.stored_at.empty() || later.stored_at >= earlier.head.time) &&
                            later.head.time <= format_utc_seconds(earlier.calendar + kHarmlessSkew);
  return clocks_agree || one.hosts == other.hosts ? is_dated_later : one.hosts > other.hosts;
}

bool lowers_the_level(const Revision& later, const Revision& earlier) {
  return earlier.number > 0 && later.number > earlier.number && later.level < earlier.level &&
         !is_of_another_line(later, earlier);
}

std::map<std::string, std::uint64_t> holds_since(std::uint64_t number, const Revision& revision) {
  std::map<std::string, std::uint64_t> holds;
  for (const auto& [name, given_in] : revision.stopped_by) {
    if (given_in > number && revision.holds.contains(name)) holds[name] = revision.holds.at(name);
  }
  return holds;
}

Revision in_place_of(const Revision& last, Revision sound, std::uint64_t since) {
  for (const auto& [name, hold] : holds_since(since, last)) {
    sound.stopped_by[name] = last.number;
    sound.holds[name] = hold;
  }
  const bool is_ancestor = sound.number <= last.number && descends(last, sound) == true;
  sound.repeats = is_ancestor ? last_deployed(sound) : 0;
  if (sound.rollback_goal == sound.number) sound.rollback_goal = last.number;
  sound.number = last.number;
  sound.id = last.id;
  sound.time = last.time;
  sound.ancestors = last.ancestors;
  return sound;
}

}  // namespace vplc::deploy
