#include "capture/recorder.hpp"

#include "base/error.hpp"
#include "capture/pace.hpp"
#include "capture/shelf.hpp"
#include "capture/track.hpp"
#include "os/chore.hpp"
#include "os/clock.hpp"
#include "os/log.hpp"
#include "os/memory.hpp"
#include "os/thread.hpp"
#include "replica/state/ledger.hpp"

namespace vplc::capture {
namespace {

using namespace std::chrono_literals;

constexpr Duration kLookEvery = 100ms;
/// Unless a tape is filling. Each round finds all tracks out of the caches, however little it adds.
constexpr int kLooksPerRound = 4;
/// Only a host that has missed the call which set them depends on this.
constexpr Duration kAskForConditionsEvery = 1s;
/// Above the API, whose load must not cost the recording any scans.
constexpr int kNice = 5;
constexpr int kWritersNice = 15;
/// A tape begins with room for each usual copy's state, and for so long of such scans.
constexpr Duration kTimeOnTape = 500ms;
constexpr std::size_t kUsualScanBytes = 512;
/// The heap keeps its peak, so a long backlog must not get onto the reels all at once.
constexpr std::size_t kMostUncheckedBytes = 4U << 20;
constexpr Duration kPatienceWithDisk = 5s;

}  // namespace

struct Recorder::Parts {
  Parts(const plant::Host& own, Hooks history)
      : host(own.name), hooks(std::move(history)), shelf(folder_of(own), {}, budget) {}

  /// These five need `mutex`.
  void follow_conditions(Instant now);
  void catch_up();
  void keep_to_budget();
  /// Films that have waited leave their strips in this thread's heap, where no read can use them.
  void give_back_written();
  Track& track_of(const std::string& controller) {
    const auto found = tracks.find(plant::controller_id(controller));
    if (found == tracks.end()) throw NotHere("is not one of the hosts of " + controller);
    return found->second;
  }

  void run(const std::stop_token& stop);
  void write();
  /// Has `run` catch up. On callers' threads, reels would come to fill each of their heaps in turn.
  std::unique_lock<std::mutex> caught_up();
  /// With a `last` of 0, up to the newest released scan.
  Film cut(const std::string& controller, Cause cause, Cycle last);
  Film find(const std::string& controller, Cycle saved);
  /// The part of a listing that comes from the reel.
  Listing survey(const std::string& controller);
  std::vector<std::string> conditions_of(const std::string& controller) {
    const std::scoped_lock lock(mutex);
    return conditions_in(hooks.conditions ? hooks.conditions(controller) : "");
  }

  const std::string host;
  const Hooks hooks;
  const std::shared_ptr<Budget> budget = std::make_shared<Budget>();
  Shelf shelf;
  Pace pace;
  std::atomic<bool> is_ending = false;
  os::Chore writer{kPatienceWithDisk, [this] { write(); }};
  /// Reads take turns, or none might get enough of the budget. These are two, since the disk may
  /// hang.
  std::mutex reading_live;
  std::mutex reading_saved;

  std::mutex mutex;
  std::deque<replica::Tape> tapes;
  std::unordered_map<std::uint32_t, Track> tracks;
  /// Those that have scans. Many seats are vacant, and a look at each would wait for memory.
  std::vector<Track*> running;
  Instant conditions_due;
  std::size_t most_waiting = 0;
  std::condition_variable_any changed;
  bool is_awaited = false;
  std::uint64_t rounds = 0;
  std::jthread thread;
};

void Recorder::Parts::run(const std::stop_token& stop) {
  os::set_up_thread({.name = "capture", .nice = kNice});
  int looks = 0;
  for (std::unique_lock lock(mutex); !stop.stop_requested(); changed.notify_all()) {
    changed.wait_for(lock, stop, kLookEvery, [&] { return is_awaited; });
    if (++looks < kLooksPerRound && !is_awaited && !shelf.has_waiting() &&
        std::ranges::none_of(tapes, &replica::Tape::is_filling))
      continue;
    catch_up();
    give_back_written();
    looks = 0;
    is_awaited = false;
    ++rounds;
  }
}

void Recorder::Parts::write() try {
  os::set_up_thread({.name = "capture-disk", .nice = kWritersNice});
  const Instant began = os::now();
  if (is_ending) return shelf.write(began);
  const bool is_rested = pace.is_rested(began);
  shelf.write(began, is_rested ? 1 : 0);
  if (!shelf.has_waiting()) os::give_back_freed();
  if (is_rested) pace.worked(began, os::now());
} catch (const std::exception& error) {
  os::log(std::string("vplc: captures wait to be saved: ") + error.what());
}

std::unique_lock<std::mutex> Recorder::Parts::caught_up() {
  std::unique_lock lock(mutex);
  is_awaited = true;
  changed.notify_all();
  changed.wait(lock, [&, before = rounds] { return rounds != before; });
  return lock;
}

void Recorder::Parts::follow_conditions(Instant now) {
  if (!hooks.conditions || now < conditions_due) return;
  conditions_due = now + kAskForConditionsEvery;
  for (auto& [id, track] : tracks) track.set_conditions(hooks.conditions(track.controller()));
}

void Recorder::Parts::catch_up() try {
  const Instant now = os::now();
  const Duration calendar = os::calendar_now();
  follow_conditions(now);
  std::size_t unchecked_bytes = 0;
  for (replica::Tape& tape : tapes) {
    tape.read([&](const replica::TapedScan& scan, ByteView bytes) {
      const auto found = tracks.find(scan.controller);
      if (found == tracks.end()) return;
      Track& track = found->second;
      const bool had_scans = track.has_scans();
      if (!track.add(scan, {scan.scan.cycle, calendar + (scan.at - now), scan.whole, bytes}))
        tape.begin_anew();
      if (!had_scans && track.has_scans()) running.push_back(&track);
      if ((unchecked_bytes += bytes.size()) < kMostUncheckedBytes) return;
      unchecked_bytes = 0;
      keep_to_budget();
    });
  }
  Track::News news;
  for (Track* track : running) track->review(now, is_ending, news);
  std::erase_if(running, std::not_fn(&Track::has_scans));
  keep_to_budget();
  for (Film& film : news.films) shelf.put(std::move(film));
  if (shelf.has_waiting() && (is_ending || pace.is_rested(now))) writer.ask();
  if (hooks.on_condition_met) std::ranges::for_each(news.met, hooks.on_condition_met);
} catch (const std::exception& error) {
  // Every copy of a controller may come to this at the same moment.
  running.clear();
  for (auto& [id, track] : tracks) track.give_up();
  for (replica::Tape& tape : tapes) tape.begin_anew();
  os::log(std::string("vplc: the flight recorder has dropped its scans: ") + error.what());
}

void Recorder::Parts::keep_to_budget() {
  std::size_t total = 0;
  std::vector<Reel*> reels;
  reels.reserve(running.size());
  for (Track* track : running) total += reels.emplace_back(&track->reel())->bytes();
  static_assert(ShelfSize{}.waiting_bytes + kMostControllerBytes <= kMostWithWaitingBytes);
  const std::size_t room = std::min(kMostHostBytes, kMostWithWaitingBytes - budget->waiting);
  // The largest gives way, so one that changes little always has its whole span.
  std::ranges::make_heap(reels, {}, &Reel::bytes);
  while (total > room || (total > 0 && reels.front()->bytes() > kMostControllerBytes)) {
    std::ranges::pop_heap(reels, {}, &Reel::bytes);
    total -= reels.back()->bytes();
    reels.back()->shorten();
    total += reels.back()->bytes();
    std::ranges::push_heap(reels, {}, &Reel::bytes);
  }
}

void Recorder::Parts::give_back_written() {
  constexpr std::size_t kAtOnce = 8U << 20;
  const std::size_t waiting = budget->waiting;
  most_waiting = std::max(most_waiting, waiting);
  if (most_waiting < waiting + kAtOnce) return;
  most_waiting = waiting;
  os::give_back_all_freed();
}

Film Recorder::Parts::cut(const std::string& controller, Cause cause, Cycle last) {
  const std::unique_lock lock = caught_up();
  Track& track = track_of(controller);
  Film film = track.cut(cause, last != 0 ? last : track.reel().released());
  if (film.label.scans() == 0) throw NotHere("has no recent scans of " + controller);
  return film;
}

Film Recorder::Parts::find(const std::string& controller, Cycle saved) {
  const std::string id = Label{.controller = controller, .cycle = saved}.id();
  {
    const std::unique_lock lock = caught_up();
    const auto found = tracks.find(plant::controller_id(controller));
    const Label asked_for{.controller = controller, .cause = Cause::request, .cycle = saved};
    if (found != tracks.end() && found->second.is_recording(saved) &&
        !shelf.has_written(asked_for)) {
      throw NotYet(fmt::format("is still recording {}", id));
    }
  }
  try {
    if (std::optional<Film> film = shelf.find(controller, saved)) return std::move(*film);
  } catch (const Damaged& error) {
    throw NotHere(fmt::format("cannot read {}: {}", id, error.what()));
  }
  const std::string problem = shelf.problem(controller, saved);
  if (!problem.empty()) throw NotHere(problem);
  throw NotHere("has no capture " + id +
                ". A host loses one if it dies or loses power within seconds of the cause, and "
                "drops old ones for room");
}

Listing Recorder::Parts::survey(const std::string& controller) {
  const std::scoped_lock turn(reading_live);
  std::unique_lock lock = caught_up();
  Track& track = track_of(controller);
  Film film = track.cut(Cause::live, track.reel().released());
  Edges edges = track.reel().earlier_edges();
  lock.unlock();
  const Duration age = os::calendar_now() - film.label.time;
  for (const auto& strip : film.strips) edges.play(*strip, film.label.cycle, film.before);
  return {.released = film.label.cycle,
          .birth = film.label.birth,
          .time = film.label.time,
          .signals = edges.signals(),
          .has_all_signals = edges.follows_all(),
          .is_current = film.label.scans() > 0 && !is_stale(age, film.label.period)};
}

Recorder::Recorder(const plant::Host& host, Hooks hooks)
    : parts_(std::make_unique<Parts>(host, std::move(hooks))) {
  parts_->thread = std::jthread(std::bind_front(&Parts::run, parts_.get()));
}

Recorder::~Recorder() {
  parts_->thread = {};
  parts_->is_ending = true;
  parts_->catch_up();
}

replica::Tape* Recorder::add_tape(const std::vector<replica::Spec>& seats) {
  std::size_t bytes = 0;
  for (const replica::Spec& spec : seats) {
    if (!spec.seats[spec.seat].usual) continue;
    bytes += replica::kLedgerBytes + spec.initial_image->size() +
             scans_in(kTimeOnTape, spec.period) * kUsualScanBytes;
  }
  const std::scoped_lock lock(parts_->mutex);
  return &parts_->tapes.emplace_back(bytes);
}

void Recorder::add_seat(const plant::Controller& controller) {
  const std::scoped_lock lock(parts_->mutex);
  parts_->tracks[controller.id].name(controller.name, controller.period);
  parts_->conditions_due = {};
}

void Recorder::learn(std::uint32_t controller, std::uint64_t edition,
                     const std::shared_ptr<const st::Program>& program, bool as_newest) {
  const std::scoped_lock lock(parts_->mutex);
  parts_->tracks.at(controller).learn(edition, program, as_newest);
}

void Recorder::catch_up() {
  {
    const std::scoped_lock lock(parts_->mutex);
    parts_->conditions_due = {};
  }
  parts_->caught_up();
}

Film Recorder::film(const std::string& controller, Cycle saved) {
  return saved != 0 ? parts_->find(controller, saved) : parts_->cut(controller, Cause::live, 0);
}

std::shared_ptr<Claim> Recorder::claim() {
  return std::make_shared<Claim>(parts_->budget);
}

Table Recorder::read(const std::string& controller, const Query& query, Claim* claim) {
  const std::scoped_lock turn(query.saved != 0 ? parts_->reading_saved : parts_->reading_live);
  const Duration asked = os::calendar_now();
  Film whole = film(controller, query.saved);
  // Its strips count until they have been given back.
  const std::shared_ptr<Claim> of_film = whole.claim;
  const Tidying tidying;
  Table table = tabulate(std::move(whole), query, claim);
  if (query.saved == 0 && query.cycle == 0 && !table.rows.empty())
    table.age = std::max(asked - table.rows.back().time, Duration());
  return table;
}

Listing Recorder::list(const std::string& controller) {
  Listing listing = parts_->survey(controller);
  listing.conditions = parts_->conditions_of(controller);
  for (const std::string& condition : listing.conditions) {
    try {
      check_condition(controller, condition);
    } catch (const InputError& error) {
      listing.problems.push_back(fmt::format("`{}` is not watched: {}", condition, error.what()));
    }
  }
  listing.saved = parts_->shelf.list(controller);
  if (const std::string problem = parts_->shelf.problem(controller); !problem.empty())
    listing.problems.push_back(fmt::format("{} {}", parts_->host, problem));
  return listing;
}

Listing Recorder::list_left_behind(const std::string& controller) {
  std::vector<Label> saved = parts_->shelf.list(controller);
  if (saved.empty()) throw NotHere("is not one of the hosts of " + controller);
  return {.saved = std::move(saved), .conditions = parts_->conditions_of(controller)};
}

std::string Recorder::keep(const std::string& controller, Cycle last, const std::string& user) {
  Film film = parts_->cut(controller, Cause::request, last);
  film.label.detail = user;
  const Label label = film.label;
  parts_->shelf.put(std::move(film));
  if (!parts_->writer.run()) throw NotHere("is still waiting for its disk");
  if (parts_->shelf.has_written(label)) return label.id();
  const std::string problem = parts_->shelf.problem(controller, label.cycle);
  throw NotHere(problem.empty() ? "did not keep " + label.id() : problem);
}

void Recorder::check_condition(const std::string& controller, std::string_view text) {
  std::unique_lock lock(parts_->mutex);
  const std::shared_ptr<const Names> names = parts_->track_of(controller).names();
  lock.unlock();
  std::ignore = Condition(text, *names);
}

std::string Recorder::link(const std::string& controller, Cause cause, Cycle since) try {
  const std::unique_lock lock = parts_->caught_up();
  return parts_->track_of(controller).link(cause, since);
} catch (const NotHere&) {
  return "";
}

}  // namespace vplc::capture
