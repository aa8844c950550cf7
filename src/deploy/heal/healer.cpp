#include "deploy/heal/healer.hpp"

#include <fmt/core.h>

#include "base/error.hpp"
#include "client/limits.hpp"
#include "deploy/agent/installer.hpp"
#include "deploy/heal/inquiry.hpp"
#include "deploy/revision/layout.hpp"
#include "os/clock.hpp"

namespace vplc::deploy {
namespace {

using namespace std::chrono_literals;

/// It looks so often in each `heal_after`, within these bounds.
constexpr int kLooks = 20;
constexpr Duration kShortestPause = 100ms;
constexpr Duration kLongestPause = 3s;
/// A host with many neighbours may take longer, since each question costs as much as a scan.
constexpr Duration kPauseForEach = 250ms;
constexpr Duration kLongestPauseWithMany = 10s;
/// While a question is open.
constexpr Duration kListenEvery = 50ms;
/// However much news there is.
constexpr Duration kLeastBetweenRounds = 20ms;
/// Of the controllers whose primary is here, so many fast ones change their seats at once.
constexpr double kMostInTransit = 8;
/// A change takes a fixed number of scans, so a slower controller spreads the same work over more
/// time. It counts for that much less, between these periods.
constexpr Duration kFastPeriod = 50ms;
constexpr Duration kSlowPeriod = 400ms;
/// One that takes longer than this holds up no other.
constexpr Duration kUsualTransit = 10s;
constexpr Duration kTimeForDisk = 1s;
/// It asks so many further hosts for room in one round.
constexpr std::uint32_t kHostsInSearch = 32;

std::set<std::uint32_t> indexes_of(const plant::Plant& plant, const std::set<std::string>& names) {
  std::set<std::uint32_t> hosts;
  for (std::uint32_t host = 0; host < plant.hosts.size() && !names.empty(); ++host) {
    if (names.contains(plant.hosts[host].name)) hosts.insert(host);
  }
  return hosts;
}

double share_of_transit(const plant::Controller& controller) {
  return to_ms(kFastPeriod) / to_ms(std::clamp(controller.period, kFastPeriod, kSlowPeriod));
}

std::string summary_of(const std::vector<std::string>& troubles) {
  if (troubles.size() <= 1) return troubles.empty() ? "" : troubles.front();
  return fmt::format("{}. Nor can {} more be healed", troubles.front(), troubles.size() - 1);
}

}  // namespace

Healer::Healer(Installer& installer, std::string host_name, Teller tell)
    : installer_(installer),
      notices_(installer.notices()),
      host_name_(std::move(host_name)),
      tell_(std::move(tell)),
      began_(os::now()),
      lookout_(host_name_, notices_),
      saver_(kTimeForDisk, [this] { save(); }) {}

std::jthread Healer::start() {
  if (may_be_amended(*installer_.plant())) round(false);
  return std::jthread([this](const std::stop_token& stop) {
    while (!stop.stop_requested()) {
      const Duration pause = round(true);
      std::this_thread::sleep_for(kLeastBetweenRounds);
      for (const Instant end = os::now() + pause; os::now() < end && !stop.stop_requested();) {
        const Duration left = end - os::now();
        const Duration wait = lookout_.listen() ? std::min(left, kListenEvery) : left;
        std::unique_lock lock(mutex_);
        if (news_.wait_for(lock, stop, wait, [&] { return !callers_.empty(); })) break;
      }
    }
  });
}

Duration Healer::round(bool may_heal) try {
  const Instant began = os::now();
  const std::shared_ptr<const plant::Plant> plant = installer_.plant();
  const std::set<std::uint32_t> callers = take_callers(*plant);
  if (plant->level < Level::k0_8) return kLongestPause;
  std::set<std::uint32_t> asked = neighbours_in(*plant);
  asked.insert(callers.begin(), callers.end());
  note_presence();
  // As a plant starts, each neighbour calls once. Asking all each time would cost their square.
  const std::uint64_t stamp = notices_.stamp();
  const bool asks_all = stamp != told_ || plant != asked_in_.lock() || began >= ask_all_at_;
  told_ = stamp;
  asked_in_ = plant;
  note_births(*plant);
  lookout_.ask(*plant, asks_all ? asked : callers);
  Sightings sightings = lookout_.sightings_of(*plant, asked, installer_.revision_id());
  take_up();
  bool is_busy = false;
  // Otherwise the sightings are of another plant, and the next round follows at once.
  if (plant == installer_.plant()) {
    renew_offer(*plant, sightings);
    std::unique_lock lock(mutex_);
    if (turn_ && turn_->ends_at < began) turn_.reset();
    is_busy = turn_.has_value();
    lock.unlock();
    if (may_heal && asks_all) is_busy |= heal(*plant, asked, std::move(sightings));
    take_up();
  }
  if (plant != installer_.plant() || told_ != notices_.stamp()) return {};
  const Duration longest =
      std::clamp(kPauseForEach * std::ssize(asked), kLongestPause, kLongestPauseWithMany);
  const Instant next =
      os::now() +
      (is_busy ? kShortestPause : std::clamp(plant->heal_after / kLooks, kShortestPause, longest));
  ask_all_at_ = !may_heal ? began : asks_all ? next : std::min(ask_all_at_, next);
  return ask_all_at_ - os::now();
} catch (const std::exception&) {
  // The token cannot be read just now.
  return kLongestPause;
}

std::set<std::uint32_t> Healer::take_callers(const plant::Plant& plant) {
  std::unique_lock lock(mutex_);
  std::set<std::string> names = std::exchange(callers_, {});
  lock.unlock();
  if (names.erase(host_name_) > 0) ask_all_at_ = {};
  return indexes_of(plant, names);
}

std::set<std::uint32_t> Healer::neighbours_in(const plant::Plant& plant) const {
  std::set<std::string> names;
  const std::uint32_t self = plant.host_index(host_name_);
  const std::uint32_t count = plant.hosts.size();
  std::set<std::uint32_t> hosts;
  for (const plant::Controller& each : plant.controllers) {
    if (!each.seat_of(self)) continue;
    hosts.insert(each.seats.begin(), each.seats.end());
    const Amendment amendment = notices_.amendment_of(each).value_or(Amendment());
    for (const Post& post : amendment.posts) names.insert(post.home);
  }
  hosts.merge(indexes_of(plant, names));
  // These take news to every host in a few steps, also to one that shares no controller.
  for (std::uint32_t step = 1; step < count; step *= 2) hosts.insert((self + step) % count);
  for (std::uint32_t step = 0; search_from_ && step < kHostsInSearch; ++step)
    hosts.insert((self + *search_from_ + step) % count);
  hosts.erase(self);
  return hosts;
}

void Healer::note_presence() {
  const replica::Presence presence = installer_.host().presence();
  if (!is_stopping(presence))
    notices_.note_drained(host_name_, presence != replica::Presence::serving);
}

void Healer::note_births(const plant::Plant& plant) {
  if (plant.level < Level::k0_9) return;
  const std::uint32_t self = plant.host_index(host_name_);
  for (const plant::Controller& each : plant.controllers) {
    if (each.seat_of(self)) notices_.note_birth(each.name, installer_.host().seat(each.id).birth);
  }
}

bool Healer::restate(const plant::Plant& plant, const Case& each) {
  const plant::Controller& controller = each.patient.controller;
  Placement layout = layout_of(plant, controller);
  layout.founding = plant.past_of(controller).founding;
  if (each.last ? each.last->birth >= each.birth : !notices_.has_refused(controller.name, layout))
    return false;
  issue(each, {each.last ? each.last->layout : layout, each.patient.posts});
  return true;
}

void Healer::save() {
  std::string failure;
  try {
    notices_.save();
  } catch (const std::runtime_error& error) {
    failure = error.what();
  }
  const std::scoped_lock lock(mutex_);
  save_failure_ = std::move(failure);
}

void Healer::take_up() {
  // A disk that fails or hangs must not keep the controllers from healing.
  if (!notices_.is_saved()) saver_.run();
  {
    const std::scoped_lock lock(mutex_);
    failure_ = saver_.stuck() ? "its disk hangs" : save_failure_;
  }
  if (!failure_.empty()) failure_.insert(0, "it cannot store the seats that healing has changed: ");
  try {
    installer_.take_up_amendments();
  } catch (const std::exception& error) {
    failure_ = fmt::format("it cannot take the seats that healing has changed: {}", error.what());
  }
}

void Healer::renew_offer(const plant::Plant& plant, const Sightings& sightings) {
  const std::uint32_t self = plant.host_index(host_name_);
  Offer offer{.is_fit = failure_.empty() && installer_.missed_revision() == 0,
              .revision = installer_.revision_id()};
  for (const plant::Controller& each : plant.controllers) {
    if (!each.seat_of(self)) continue;
    ++offer.seats;
    add_load(plant, each, self, sightings, offer.load);
  }
  const std::scoped_lock lock(mutex_);
  offer_ = std::move(offer);
}

std::vector<Healer::Case> Healer::cases_in(const plant::Plant& plant) {
  std::vector<Case> cases;
  const std::map<std::uint32_t, Instant> before = std::exchange(in_transit_since_, {});
  if (installer_.missed_revision() != 0 || is_stopping(installer_.host().presence())) return cases;
  const std::uint32_t self = plant.host_index(host_name_);
  const Instant now = os::now();
  for (const plant::Controller& each : plant.controllers) {
    if (!each.seat_of(self)) continue;
    const replica::SeatStatus seat = installer_.host().seat(each.id);
    if (seat.role != replica::Role::primary || seat.level < Level::k0_8) continue;
    std::optional<Amendment> last = notices_.amendment_of(each);
    // A deploy is taking it elsewhere.
    if (!last && each.closed_seats != 0 && installer_.attended()) continue;
    Patient patient{each, last ? last->posts : std::vector<Post>()};
    if (!seat.seats_changing) patient.members = seat.counted;
    if (is_in_transit(patient)) {
      const Instant since = in_transit_since_[each.id] =
          before.contains(each.id) ? before.at(each.id) : now;
      patient.waiting_for = now - since;
    }
    cases.push_back({std::move(patient), wire::number(seat.epoch), std::move(last),
                     plant.level >= Level::k0_9 ? seat.birth : 0});
  }
  return cases;
}

bool Healer::heal(const plant::Plant& plant, const std::set<std::uint32_t>& asked,
                  Sightings sightings) {
  const std::vector<Case> cases = cases_in(plant);
  const auto is_moving = [](const Case& each) {
    return each.last && is_in_transit(each.patient) && each.patient.waiting_for < kUsualTransit;
  };
  // No seat is given up before some strangers have been asked.
  const bool has_searched = search_from_.has_value();
  std::multimap<bool, const Case*, std::greater<>> by_urgency;
  std::vector<std::string> troubles;
  bool seeks_host = false;
  for (const Case& each : cases) {
    if (restate(plant, each)) continue;
    const Verdict verdict = judge(plant, each.patient, sightings);
    seeks_host |= verdict.seeks_host;
    if (verdict.seeks_host && !has_searched) continue;
    if (!verdict.trouble.empty())
      troubles.push_back(each.patient.controller.name + ' ' + verdict.trouble);
    if (verdict.change) by_urgency.emplace(verdict.is_urgent, &each);
  }

  double room = kMostInTransit;
  for (const Case& each : cases) {
    if (is_moving(each)) room -= share_of_transit(each.patient.controller);
  }
  Turns turns;
  for (const auto& [is_urgent, each] : by_urgency) {
    if (!is_moving(*each)) {
      if (room <= 0) continue;
      room -= share_of_transit(each->patient.controller);
    }
    treat(plant, *each, asked, sightings, turns);
  }

  // The policy says nothing of a controller in the middle of a step.
  const bool is_busy =
      !by_urgency.empty() || std::ranges::any_of(cases, is_moving) || (seeks_host && !has_searched);
  if (seeks_host && turns.empty()) {
    search_from_ = search_from_ ? (*search_from_ + kHostsInSearch) % plant.hosts.size() : 0;
  } else if (!is_busy) {
    search_from_.reset();
  }
  const std::scoped_lock lock(mutex_);
  if (!failure_.empty() || !is_busy) alarm_ = failure_.empty() ? summary_of(troubles) : failure_;
  return is_busy;
}

void Healer::treat(const plant::Plant& plant, const Case& each,
                   const std::set<std::uint32_t>& asked, Sightings& sightings, Turns& turns) {
  std::optional<Change> change = judge(plant, each.patient, sightings).change;
  // Two hosts must not both give the same one what it has room for once.
  while (change && change->newcomer && !turns.contains(*change->newcomer)) {
    const std::uint32_t host = *change->newcomer;
    turns[host] = lookout_.ask(plant, {host}, true).contains(host);
    sightings[host] = lookout_.sightings_of(plant, asked, installer_.revision_id()).at(host);
    change = judge(plant, each.patient, sightings).change;
  }
  if (!change) return;
  if (const std::optional<std::uint32_t> host = change->newcomer) {
    if (!turns.at(*host)) return;
    plant::Controller next = each.patient.controller;
    put(change->layout, plant, next);
    Offer& offer = sightings[*host].offer;
    ++offer.seats;
    add_load(plant, next, *host, sightings, offer.load);
  }
  issue(each, *change);
}

void Healer::issue(const Case& each, const Change& change) {
  const Amendment last = each.last.value_or(Amendment());
  const std::string& name = each.patient.controller.name;
  notices_.take({.amendments = {{.controller = name,
                                 .epoch = std::max(each.epoch, last.epoch),
                                 .serial = last.serial + 1,
                                 .issuer = host_name_,
                                 .layout = change.layout,
                                 .posts = change.posts,
                                 .birth = std::max(each.birth, last.birth)}}});
  if (change.newcomer) in_transit_since_.erase(each.patient.controller.id);
  for (const std::string& host : last.layout.seats) {
    if (!host.empty() && std::ranges::count(change.layout.seats, host) == 0)
      tell_(name, fmt::format("has left {}, and no longer needs it", host));
  }
  if (!change.message.empty()) tell_(name, change.message);
}

std::string Healer::amendments() const {
  Notices all = notices_.since(0);
  all.revision = installer_.missed_revision() != 0 ? kMissedRevision : installer_.revision_id();
  return encode(all);
}

std::string Healer::answer(const std::string& body, bool may_give_seats) {
  const std::optional<Question> question = decode_question(body);
  if (!question) throw InputError("this call is for the plant's hosts");
  Response response{.notices = notices_.since(question->since)};
  const bool has_news = lookout_.has_news(*question);
  const bool serves = installer_.host().presence() == replica::Presence::serving;
  const Instant now = os::now();
  std::unique_lock lock(mutex_);
  const bool ends_turn = turn_ && turn_->holder == question->from && !question->wants_turn;
  if (ends_turn) turn_->ends_at = std::min(turn_->ends_at, now);
  response.has_turn = question->wants_turn && may_give_seats && !turn_;
  if (response.has_turn) turn_ = {question->from, now + client::kSilenceTimeout};
  if (has_news || ends_turn) callers_.insert(question->from);
  fetched_ = std::max(fetched_, response.notices.stamp);
  response.offer = offer_;
  lock.unlock();
  news_.notify_all();
  response.offer.is_fit &= serves;
  response.offer.up_ms = (now - began_) / 1ms;
  return encode(response);
}

void Healer::tell_of_drain() {
  const std::shared_ptr<const plant::Plant> plant = installer_.plant();
  if (plant->level < Level::k0_8 || plant->hosts.size() == 1) return;
  note_presence();
  const std::uint64_t stamp = notices_.stamp();
  std::unique_lock lock(mutex_);
  callers_.insert(host_name_);
  news_.notify_all();
  news_.wait_for(lock, client::kStatusTimeout, [&] { return fetched_ >= stamp; });
}

std::string Healer::alarm() const {
  const std::scoped_lock lock(mutex_);
  return alarm_;
}

void Healer::add_stand_ins(client::HostReport& report) const {
  std::map<std::uint32_t, client::SeatReport*> primaries;
  for (client::SeatReport& seat : report.seats) {
    if (seat.status.role == replica::Role::primary) primaries[seat.status.controller] = &seat;
  }
  const std::shared_ptr<const plant::Plant> plant = installer_.plant();
  for (const plant::Controller& each : plant->controllers) {
    if (each.founding == 0 || !primaries.contains(each.id)) continue;
    const Amendment amendment = notices_.amendment_of(each).value_or(Amendment());
    for (const Post& post : amendment.posts) {
      if (post.home != post.holder) primaries[each.id]->stand_ins[post.home] = post.holder;
    }
  }
}

}  // namespace vplc::deploy
