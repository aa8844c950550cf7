#include "capture/track.hpp"

#include <utility>

namespace vplc::capture {
namespace {

/// With no scan for so long and two periods, the rest of a capture may never come.
constexpr Duration kQuiet = std::chrono::seconds(2);
/// A host whose copy has gone keeps its scans for so long and two periods.
constexpr Duration kKeptWithoutCopy = std::chrono::minutes(1);

}  // namespace

void Track::name(std::string controller, Duration period) {
  // What is left of an aftermath is a time, which takes fewer scans of a longer period.
  const auto rescale = [&, newest = reel_.newest()](Cycle& last) {
    if (last <= newest || period <= blank_.period) return;
    last = newest + scans_in(blank_.period * static_cast<std::int64_t>(last - newest), period);
  };
  for (Mark& mark : marks_) rescale(mark.label.last);
  for (Seen& each : seen_) rescale(each.kept_until);
  for (auto& [text, until] : told_until_) rescale(until);
  blank_ = {std::move(controller), period};
}

void Track::learn(std::uint64_t edition, const std::shared_ptr<const st::Program>& program,
                  bool as_newest) {
  std::erase_if(programs_, [&](const auto& each) {
    return each.second.expired() || (each.first == edition && each.second.lock() == program);
  });
  programs_.emplace(edition, program);
  if (as_newest) newest_program_ = program;
}

std::shared_ptr<const st::Program> Track::program_of(std::uint64_t edition) const {
  for (auto [each, end] = programs_.equal_range(edition); each != end; ++each) {
    if (auto program = each->second.lock()) return program;
  }
  return nullptr;
}

void Track::give_up() {
  marks_.clear();
  untold_.clear();
  watch_.reset();
  names_.reset();
  reel_ = {};
  awaits_whole_ = true;
}

bool Track::add(const replica::TapedScan& scan, const Frame& frame) {
  if (awaits_whole_ && !frame.whole) return true;
  awaits_whole_ = false;
  if (scan.undoes && !reel_.undo()) {
    awaits_whole_ = true;
    return false;
  }
  if (scan.undoes || (frame.whole && reel_.make_way(scan, frame))) rewind();
  if (!names_ || scan.edition != edition_) {
    names_ = std::make_shared<Names>(program_of(scan.edition));
    edition_ = scan.edition;
  }
  // What changed in a gap did not change in this scan.
  if (frame.cycle != reel_.newest() + 1) watch_.reset();
  reel_.add(scan, frame, names_);
  at_ = scan.at;
  time_ = frame.time;
  if (scan.tripped_in > seen(Cause::trip).cycle) notice(Cause::trip, scan.tripped_in);
  if (scan.faulted_in > seen(Cause::fault).cycle) notice(Cause::fault, scan.faulted_in);
  if (!watch_) {
    begin_watch();
  } else {
    for (const std::string& met : watch_->play(frame, names_)) notice_condition(frame.cycle, met);
  }
  return true;
}

void Track::rewind() {
  if (reel_.newest() == 0) {
    // The controller has begun anew.
    marks_.clear();
    seen_ = {};
  }
  // The history has told of a trip or a fault even if its scan is undone, and names the capture.
  std::erase_if(marks_, [&](const Mark& mark) {
    return mark.label.cause == Cause::condition && mark.label.cycle > reel_.newest();
  });
  std::erase_if(untold_, [&](const Met& met) { return met.label.cycle > reel_.newest(); });
  if (Seen& met = seen(Cause::condition); met.kept_as > reel_.newest()) met.kept_as = 0;
  for (Seen& each : seen_) each.cycle = std::min(each.cycle, reel_.newest());
  begin_watch();
}

void Track::set_conditions(const std::string& text) {
  if (text == conditions_) return;
  conditions_ = text;
  begin_watch();
}

void Track::begin_watch() {
  told_until_.clear();
  watch_.reset();
  if (conditions_.empty() || !reel_.newest_names()) return;
  watch_.emplace(items_in(conditions_, SIZE_MAX, {}), reel_.newest_names(), reel_.newest_state());
}

Label Track::label_for(Cause cause, Cycle cycle) const {
  Label label = blank_;
  label.cause = cause;
  label.cycle = cycle;
  const Cycle age = std::min(reel_.newest() - std::min(cycle, reel_.newest()), span_of(period()));
  label.time = time_ - period() * static_cast<std::int64_t>(age);
  label.last = cycle + label.aftermath();
  label.first = label.last - std::min(label.last, span_of(period())) + 1;
  return label;
}

void Track::notice(Cause cause, Cycle cycle, const std::string& detail) {
  Seen& last = seen(cause);
  last.cycle = cycle;
  const Cycle aftermath = span_of(period()) / kSpanPerAftermath;
  if (last.kept_as != 0 && cycle <= last.kept_until) return;
  last.kept_as = 0;
  // A new copy's ledger tells of what happened long before.
  if (cycle + aftermath < reel_.first() || cycle + span_of(period()) < reel_.newest()) return;
  if (!last.allowance.spend(1, at_)) return;
  last.kept_as = cycle;
  last.kept_until = cycle + aftermath;
  marks_.push_back({label_for(cause, cycle)});
  marks_.back().label.detail = detail;
}

void Track::notice_condition(Cycle cycle, const std::string& text) {
  notice(Cause::condition, cycle, text);
  const Seen& last = seen(Cause::condition);
  Cycle& told_until = told_until_[text];
  if (last.kept_as != cycle && cycle <= told_until) return;
  Met& met = untold_.emplace_back(Met{label_for(Cause::condition, cycle), last.kept_as});
  met.label.detail = text;
  told_until = last.kept_as != 0 ? last.kept_until : met.label.last;
}

void Track::tell_conditions(News& news) {
  const auto is_released = [&](const Met& met) { return met.label.cycle <= reel_.released(); };
  for (const Met& met : untold_) {
    if (!is_released(met)) break;
    news.met.push_back(met);
    for (Mark& mark : marks_) {
      std::string& detail = mark.label.detail;
      if (mark.label.cause == Cause::condition && mark.label.cycle == met.kept_as &&
          std::ranges::count(items_in(detail, SIZE_MAX, {}), met.label.detail) == 0)
        detail += "; " + met.label.detail;
    }
  }
  std::erase_if(untold_, is_released);
}

bool Track::review(Mark& mark, bool is_quiet, News& news) {
  Label& label = mark.label;
  const Cycle released = reel_.released();
  const bool is_released = released >= label.cycle;
  if (label.cause == Cause::condition && !is_released) return false;
  // On a short reel, what follows the cause must not push out what led to it.
  label.shortened = is_released && reel_.has_given_up(label.first) &&
                    reel_.first() + (released - label.cycle) * kSpanPerAftermath >= released;
  if (Seen& last = seen(label.cause); label.shortened && last.kept_as == label.cycle)
    last.kept_until = std::min(last.kept_until, released);
  const bool is_complete = released >= label.last || label.shortened;
  if (is_complete || (is_quiet && !mark.is_cut)) news.films.push_back(reel_.cut(label));
  mark.is_cut = is_quiet;
  return is_complete;
}

void Track::review(Instant now, bool ending, News& news) {
  if (!has_scans()) return;
  const Duration silence = now - at_ - 2 * period();
  // A primary that no voter answers goes on with scans that are not released.
  const bool is_quiet = ending || silence > kQuiet ||
                        reel_.newest() > reel_.released() + 2 + scans_in(kQuiet, period());
  tell_conditions(news);
  for (auto mark = marks_.begin(); mark != marks_.end();)
    mark = review(*mark, is_quiet, news) ? marks_.erase(mark) : mark + 1;
  Cycle span = span_of(period());
  // A capture that began at a shorter period has more scans than that.
  for (const Mark& mark : marks_) {
    if (mark.label.period < period()) span = std::max(span, mark.label.scans());
  }
  reel_.trim(span);
  if (silence < kKeptWithoutCopy) return;
  marks_.clear();
  untold_.clear();
  watch_.reset();
  names_.reset();
  reel_.drop_all();
}

Film Track::cut(Cause cause, Cycle last) const {
  return reel_.cut(label_for(cause, last));
}

std::string Track::link(Cause cause, Cycle since) {
  if (!has_scans()) return "";
  // A trip that the primary has counted between two scans will be in the ledger of the next.
  if (cause == Cause::trip && seen(cause).cycle <= since) notice(cause, reel_.newest() + 1);
  const Cycle cycle = seen(cause).kept_as;
  return cycle != 0 ? Label{.controller = controller(), .cycle = cycle}.id() : "";
}

bool Track::is_recording(Cycle cycle) const {
  return std::ranges::any_of(marks_, [&](const Mark& mark) {
    return !mark.is_cut && mark.label.cycle <= cycle && mark.label.stands_for(cycle);
  });
}

std::shared_ptr<const Names> Track::names() const {
  return names_ ? names_ : std::make_shared<Names>(newest_program_.lock());
}

}  // namespace vplc::capture
