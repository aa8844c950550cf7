#include "lab/sim/history.hpp"

#include <fmt/core.h>

#include <algorithm>

#include "base/error.hpp"
#include "base/suggest.hpp"
#include "lab/sim/families.hpp"

namespace vplc::sim {
namespace {

using namespace std::chrono_literals;

constexpr Duration kTakeoverCostPerSegment = 20us;
/// So that one lane has time for the takeovers of all controllers.
constexpr std::uint32_t kMostReshapedCouplers = 8;

void any_plant(Shape& /*shape*/) {}

void with_standby(Shape& shape) {
  shape.hosts = std::max(shape.hosts, 2U);
  shape.stop_on_standby_loss = false;
}

void with_spare(Shape& shape) {
  with_standby(shape);
  shape.hosts = std::max(shape.hosts, 3U);
}

void with_three_copies(Shape& shape) {
  with_spare(shape);
  shape.standbys = 2;
}

void with_no_operator(Shape& shape) {
  shape.restarts_unasked = true;
}

void with_careful_deploys(Shape& shape) {
  with_standby(shape);
  shape.deploys = Deploys::careful;
}

void with_hasty_deploys(Shape& shape) {
  shape.deploys = Deploys::hasty;
}

/// What was drawn is the shortest.
void with_other_periods(Shape& shape) {
  shape.retimes = true;
  shape.period = std::min<Duration>(shape.period, 10ms) * kMostSpeedUp;
  shape.scan_cost = std::min(shape.scan_cost, shape.period / kMostSpeedUp / 20);
  shape.latency = std::min(shape.latency, shape.period / kMostSpeedUp / 50);
}

void with_careful_retiming(Shape& shape) {
  with_careful_deploys(shape);
  with_other_periods(shape);
}

void with_hasty_retiming(Shape& shape) {
  with_hasty_deploys(shape);
  with_other_periods(shape);
}

void with_careful_reshaping(Shape& shape) {
  with_standby(shape);
  shape.reshapes = Deploys::careful;
  shape.hosts = std::max(shape.hosts + 1, 4U);
  shape.controllers += 1;
  shape.couplers = std::min(shape.couplers, kMostReshapedCouplers);
}

void with_hasty_reshaping(Shape& shape) {
  const bool stops = shape.stop_on_standby_loss;
  with_careful_reshaping(shape);
  shape.reshapes = Deploys::hasty;
  shape.stop_on_standby_loss = stops;
}

void with_resizing(Shape& shape) {
  with_hasty_reshaping(shape);
  shape.resizes = true;
}

void with_careful_reseating(Shape& shape) {
  with_careful_reshaping(shape);
  shape.reshapes_at = Level::k0_8;
}

void with_hasty_reseating(Shape& shape) {
  with_hasty_reshaping(shape);
  shape.reshapes_at = Level::k0_8;
}

void with_vital_couplers(Shape& shape) {
  with_standby(shape);
  shape.couplers = std::max(shape.couplers, 2U);
  shape.substitute = false;
  shape.unmarked = true;
}

/// Few drawn couplers put it near one end of the range or the other.
void widen(Shape& shape, Deploys deploys) {
  // From here, the drawn couplers reach across the end of a CouplerSet's first word.
  constexpr std::size_t kFewest = 56;
  shape.couplers =
      shape.substitute ? kFewest + shape.couplers : kMaxCouplersPerController + 1 - shape.couplers;
  shape.segment = std::max(shape.segment, 5U);
  shape.controllers = 1;
  if (shape.couplers + kMostExtraCouplers <= kMaxCouplersPerController) shape.deploys = deploys;
}

void with_many_couplers(Shape& shape) {
  with_standby(shape);
  widen(shape, Deploys::careful);
}

void with_many_couplers_in_haste(Shape& shape) {
  widen(shape, Deploys::hasty);
  shape.unmarked = shape.deploys == Deploys::none;
}

/// What was drawn for other purposes decides which has a coordinator, and which vital links.
void with_links(Shape& shape) {
  // Two hosts that are parted one way may each be left with one end of a link.
  with_spare(shape);
  shape.linking = shape.substitute ? Linking::flagged : Linking::vital;
  shape.controllers = std::max(shape.controllers, 2U);
  shape.couplers = std::min(shape.couplers, kMostReshapedCouplers);
  shape.stay_safe = false;
  shape.coordinator = shape.couplers % 2 == 0;
  if (shape.period == 2ms && shape.couplers > 2) shape.coordinators_periods = 5;
  // A new recipe goes to two standbys at each end, and between the ends: 2.6 ms of a gigabit link.
  if (shape.large && shape.period < 10ms) shape.link_bits_per_second = 10'000'000'000;
}

void with_any_links(Shape& shape) {
  const std::uint32_t hosts = std::max(shape.hosts, 2U);
  const std::uint64_t speed = shape.link_bits_per_second;
  with_links(shape);
  shape.link_bits_per_second = speed;
  shape.hosts = hosts;
  shape.coordinator = shape.hosts > 2 && shape.couplers % 2 == 0;
  shape.coordinators_standbys = shape.hosts > 3 ? 2 : 1;
}

void with_two_networks(Shape& shape) {
  with_standby(shape);
  shape.two_networks = true;
  // A takeover has twice the datagrams to send.
  const std::uint32_t segments = (shape.couplers + shape.segment - 1) / shape.segment;
  if (2 * shape.controllers * segments * kTakeoverCostPerSegment > shape.period / 2) {
    shape.segment = std::min<std::uint32_t>(2 * shape.segment, kMaxCouplersPerSegment);
  }
}

void with_any_ports(Shape& shape) {
  with_two_networks(shape);
  shape.one_port = shape.substitute;
}

void run_fault_or_losses(Trial& trial) {
  trial.world.random().chance(0.85) ? run_single_fault(trial) : run_lossy(trial);
}

void run_losses_or_storm(Trial& trial) {
  trial.world.random().chance(0.4) ? run_lossy(trial) : run_storm(trial);
}

void run_storm_or_restarts(Trial& trial) {
  trial.world.random().chance(0.7) ? run_storm(trial) : run_restarts(trial);
}

/// A family's place seeds its histories, so a new one goes last.
constexpr std::array kFamilies{
    Family{"single", with_standby, run_single_fault},
    Family{"lossy", with_standby, run_lossy},
    Family{"grey", with_spare, run_grey_host},
    Family{"storm", any_plant, run_storm},
    Family{"restart", any_plant, run_restarts},
    Family{"deploy", with_careful_deploys, run_single_fault},
    Family{"upheaval", with_hasty_deploys, run_storm_or_restarts},
    Family{"growth", with_careful_reshaping, run_growth},
    Family{"reshape", with_hasty_reshaping, run_squalls},
    Family{"vital", with_vital_couplers, run_losses_or_storm},
    Family{"revenant", with_spare, run_revenants},
    Family{"overlap", with_three_copies, run_overlap},
    Family{"crowd", with_many_couplers, run_single_fault},
    Family{"throng", with_many_couplers_in_haste, run_storm_or_restarts},
    Family{"links", with_links, run_fault_or_losses},
    Family{"tangle", with_any_links, run_storm_or_restarts},
    Family{"boot", with_spare, run_late_boots},
    Family{"resize", with_resizing, run_squalls},
    Family{"wraith", with_spare, run_frail_revenants},
    Family{"switch", with_two_networks, run_switch_fault},
    Family{"crossed", with_any_ports, run_crossed_faults},
    Family{"night", with_no_operator, run_power_cuts},
    Family{"multicast", with_standby, run_multicast_fault},
    Family{"tempo", with_careful_retiming, run_single_fault},
    Family{"rubato", with_hasty_retiming, run_storm_or_restarts},
    Family{"renewal", with_careful_reseating, run_growth},
    Family{"reseat", with_hasty_reseating, run_squalls},
};

Shape draw_shape(Random& random) {
  Shape shape;
  shape.hosts = one_of(random, {1, 2, 2, 3, 3, 3, 3, 4, 5, 6});
  shape.controllers = one_of(random, {1, 1, 1, 1, 1, 2, 3});
  shape.couplers = 1 + random.below(one_of(random, {2U, 3U, 5U, 5U, 16U, kMostSmallCouplers}));
  shape.segment = random.chance(shape.couplers > 5 ? 0.1 : 0.7) ? 1 : 1 + random.below(16);
  shape.period = one_of<Duration>(random, {2ms, 2ms, 10ms, 10ms, 100ms});
  shape.scan_cost = between(random, 5us, shape.period / 20);
  shape.link_bits_per_second = random.chance(0.3) ? 1'000'000'000 : 10'000'000'000;
  shape.latency = between(random, 5us, random.chance(0.5) ? 40us : shape.period / 50);
  shape.clients = one_of(random, {0, 1, 2});
  shape.large = random.chance(0.1);
  shape.stop_on_standby_loss = shape.hosts > 1 && random.chance(0.1);
  shape.stay_safe = random.chance(0.1);
  shape.substitute = random.chance(0.5);
  shape.tuning.release = one_of(random, {plant::Release::by_standby, plant::Release::by_primary});
  if (random.chance(0.2)) shape.tuning.changes = plant::ChangeDetection::compare;
  shape.tuning.share_datagrams = random.chance(0.8);
  // One core must be able to send a takeover's datagrams, for all its segments, in half a period.
  const std::uint32_t segments = (shape.couplers + shape.segment - 1) / shape.segment;
  if (shape.controllers * segments * kTakeoverCostPerSegment > shape.period / 2)
    shape.controllers = 1;
  return shape;
}

/// Takes a copy of the generator, so that the lead does not shift a seed's other draws.
double draw_lead(Random random) {
  Random own(~random.next());
  return own.chance(0.7) ? plant::Tuning{}.lead : one_of(own, {0.0, 0.7});
}

/// As `draw_lead`.
std::uint32_t draw_standbys(Random random) {
  return Random(random.next() + 1).chance(0.6) ? 2 : 1;
}

std::string describe(const Shape& shape) {
  return fmt::format(
      "{} hosts, {} standbys, {} x {}, {} couplers by {}, {} Gbit/s, {} releases, lead "
      "{}{}{}{}{}{}{}",
      shape.hosts, shape.standbys, shape.controllers, format_duration(shape.period), shape.couplers,
      shape.segment, shape.link_bits_per_second / 1'000'000'000,
      shape.tuning.release == plant::Release::by_standby ? "standby" : "primary", shape.tuning.lead,
      shape.large ? ", 64 KB" : "", shape.stay_safe ? ", stay safe" : "",
      shape.stop_on_standby_loss ? ", stop on standby loss" : "",
      shape.rewires ? ", couplers change" : "",
      std::array{"", ", links", ", vital links"}[static_cast<std::size_t>(shape.linking)],
      shape.coordinator ? ", a coordinator" : "");
}

}  // namespace

std::span<const Family> families() {
  return kFamilies;
}

const Family& family_named(std::string_view name) {
  std::vector<std::string> names;
  for (const Family& family : kFamilies) {
    if (family.name == name) return family;
    names.emplace_back(family.name);
  }
  throw InputError(fmt::format("there is no family '{}'{}", name, suggestion(name, names)));
}

History run_history(const Family& family, std::uint64_t seed, const Trace& trace,
                    std::uint32_t standbys, const std::function<void(Setup&)>& adapt) {
  // Each family draws its own plants.
  Random random(Random(seed).next() + (&family_named(family.name) - kFamilies.data()));
  Shape shape = draw_shape(random);
  family.restrict(shape);
  shape.rewires = shape.deploys != Deploys::none && random.chance(0.7);
  shape.tuning.lead = draw_lead(random);
  shape.tuning.multicast = seed % 2 == 1 || family.run == run_multicast_fault;
  shape.standbys = standbys != 0 ? standbys : std::max(shape.standbys, draw_standbys(random));
  Setup setup = small_plant(shape, random.next());
  setup.wake_delay = between(random, {}, 40us);
  if (random.chance(0.2)) setup.first_cycle = (wire::Cycle{1} << 32) - random.below(60);
  if (adapt) adapt(setup);

  Trial trial(shape, std::move(setup));
  trial.world.timeline().trace = trace;
  trial.tell(describe(shape));
  if (trial.start()) family.run(trial);
  History history{.report = trial.finish()};
  history.story = trial.story();
  history.failures = trial.world.auditor().failures();
  return history;
}

}  // namespace vplc::sim
