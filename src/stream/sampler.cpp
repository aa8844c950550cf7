#include "stream/sampler.hpp"

#include <algorithm>
#include <unordered_map>

#include "os/clock.hpp"
#include "stream/write.hpp"

namespace vplc::stream {
namespace {

using namespace std::chrono_literals;

constexpr Duration kPatience = 3s;
/// How soon a read that has just been asked for is looked at, at the least and at the most.
constexpr Duration kShortestNap = 3ms;
constexpr Duration kLongestNap = 25ms;
/// A seat that is not the primary is looked at this often, however long the interval.
constexpr Duration kLookForRole = 100ms;
/// More reads than these wait for the next step, so that no lane gets a burst of them.
constexpr std::size_t kReadsAtOnce = 32;
/// Names are looked up for so long in a step, so that heartbeats go on and the thread can end.
constexpr Duration kLookUpFor = 30ms;
/// A large selection is sampled less often than asked: 256 KB ten times a second.
constexpr Duration kTimePerByte = 380ns;

}  // namespace

Sampler::Sampler(host::Host& host, PlantSource plant, Order order, Share& share, Instant began,
                 bool tells_map)
    : host_(host),
      plant_(std::move(plant)),
      order_(std::move(order)),
      share_(share),
      began_(began),
      tells_map_(tells_map),
      watches_(order_.items.size()) {
  for (std::size_t item = 0; item < watches_.size(); ++item) {
    watches_[item].controller = plant::controller_id(order_.items[item].controller);
  }
}

std::optional<Line> Sampler::step() {
  const Instant now = os::now();
  Line line;
  for (std::uint32_t item = 0; item < watches_.size(); ++item) collect(item, line, now);
  follow_plant();
  ask_for_those_due(now);

  const bool speaks = !line.samples.empty() || now >= heartbeat_at_;
  if (speaks) heartbeat_at_ = now + kHeartbeat;
  due_ = heartbeat_at_;
  for (const Watch& watch : watches_) {
    const Duration nap = std::clamp(watch.period / 2, kShortestNap, kLongestNap);
    due_ = std::min(due_, watch.call ? now + nap : std::max(watch.due, now + kShortestNap));
  }
  if (tells_map_ && !line.samples.empty()) line.map = map_;
  line.clock = os::now() - began_;
  return speaks ? std::optional(std::move(line)) : std::nullopt;
}

void Sampler::follow_plant() {
  // In this order, the plant is no older than the number.
  map_.revision = host_.standing().own();
  const std::shared_ptr<const plant::Plant> plant = plant_();
  if (plant == followed_.lock()) return;
  followed_ = plant;
  if (tells_map_) map_.digest = map_of(plant->scada);
  for (Watch& watch : watches_) {
    if (!watch.selection) continue;
    const plant::Controller* const described = plant->find_controller(watch.controller);
    if (described != nullptr && watch.selection->fits(described->io)) {
      watch.period = described->period;
    } else {
      watch.call.reset();
      watch.selection.reset();
    }
  }
}

void Sampler::collect(std::uint32_t item, Line& line, Instant now) {
  Watch& watch = watches_[item];
  if (!watch.call) return;
  if (!watch.call->released()) {
    // A seat that is taken away answers no more, and the controller may come back.
    if (now > watch.call->given_up_at()) watch.call.reset();
    return;
  }
  const std::shared_ptr<host::Call> call = std::move(watch.call);
  if (call->outcome() != replica::Outcome::done) {
    watch.due = std::min(watch.due, now + kShortestInterval);
    return;
  }
  Sample& sample = line.samples.emplace_back(watch.selection.value().compare(*call));
  sample.item = item;
  sample.time = call->finished_at();
  sample.asked = watch.asked - began_;
  sample.next = call->sampling.value().next_due - began_;
  sample.period = std::max(watch.period, watch.running_period);
}

void Sampler::ask_for_those_due(Instant now) {
  std::vector<std::uint32_t> items;
  for (std::uint32_t item = 0; item < watches_.size(); ++item) {
    if (!watches_[item].call && watches_[item].due <= now) items.push_back(item);
  }
  if (items.empty()) return;
  std::ranges::stable_sort(items, {}, [&](std::uint32_t item) { return watches_[item].due; });
  std::unordered_map<std::uint32_t, std::uint64_t> editions;
  for (const replica::SeatStatus& seat : host_.snapshot().seats) {
    if (seat.role == replica::Role::primary) editions[seat.controller] = seat.edition;
  }
  std::size_t asked = 0;
  const Instant look_up_until = os::now() + kLookUpFor;
  for (const std::uint32_t item : items) {
    Watch& watch = watches_[item];
    const auto owned = editions.find(watch.controller);
    if (owned == editions.end() || !select(item, owned->second)) {
      watch.selection.reset();
      watch.due = std::min(tick_after(now), now + kLookForRole);
      continue;
    }
    Selection& selection = watch.selection.value();
    if (!selection.look_up(look_up_until) || ++asked > kReadsAtOnce) continue;
    watch.call = std::make_shared<host::Call>();
    selection.prepare(*watch.call);
    watch.asked = os::now();
    watch.call->deadline =
        watch.asked + kPatience + 2 * std::max(watch.period, watch.running_period);
    watch.due = std::max(tick_after(now), now + kTimePerByte * std::int64_t(selection.bytes()));
    host_.submit(watch.controller, watch.call);
  }
}

bool Sampler::select(std::uint32_t item, std::uint64_t edition) {
  Watch& watch = watches_[item];
  const std::shared_ptr<const plant::Loaded> loaded = host_.loaded(watch.controller);
  if (loaded && watch.selection && watch.selection->edition() == edition &&
      watch.selection->is_of(*loaded) && !watch.selection->could_grow())
    return true;
  const std::shared_ptr<const plant::Plant> plant = plant_();
  const plant::Controller* const described = plant->find_controller(watch.controller);
  if (!loaded || described == nullptr) return false;
  watch.period = described->period;
  watch.running_period = loaded->settings ? loaded->settings->period : described->first_period();
  watch.selection.emplace(*loaded, described->io, order_.items[item].tags, share_);
  return true;
}

Instant Sampler::tick_after(Instant time) const {
  return time + order_.interval - (time - began_) % order_.interval;
}

}  // namespace vplc::stream
