#include "lab/sim/disturbance.hpp"

#include <cmath>

#include "base/error.hpp"

namespace vplc::sim {
namespace {

/// Short lengths are as likely as long ones.
Duration draw_length(World& world, Duration period, double fewest, double most) {
  return scaled(period, fewest * std::pow(most / fewest, world.random().fraction()));
}

void stop_all(World& world, Duration after, Duration length) {
  for (std::uint32_t cpu = 0; cpu < world.setup().cpus; ++cpu) {
    world.cpus()[cpu].take_away(world.now() + after, length);
  }
}

void noise(World& world, Duration period) {
  const std::uint32_t cpus = world.setup().cpus;
  const std::uint64_t first = world.random().below(cpus);
  for (const std::uint32_t cpu : {first, (first + 1 + world.random().below(cpus - 1)) % cpus}) {
    const Duration from = world.now() + between(world.random(), {}, 3 * period);
    world.cpus()[cpu].take_away(from, draw_length(world, period, 0.15, 3));
  }
}

void hiccups(World& world, Duration period) {
  for (const double after : {0.0, 1.25, 4.0}) stop_all(world, scaled(period, after), period / 2);
}

void pause(World& world, Duration period) {
  stop_all(world, {}, 2 * period);
}

void stops(World& world, Duration period) {
  Random& random = world.random();
  const Duration longest = draw_length(world, period, 0.5, 3.5);
  const double share = 0.3 + 0.7 * random.fraction();
  for (std::uint32_t cpu = 0; cpu < world.setup().cpus; ++cpu) {
    if (random.fraction() > share) continue;
    const Duration from = world.now() + between(random, {}, period / 2);
    world.cpus()[cpu].take_away(from, between(random, longest / 3, longest));
  }
}

void stalls(World& world, Duration period) {
  Host& host = world.host(world.random().below(world.host_count()));
  host.freeze(draw_length(world, period, 0.5, 10));
}

void brownout(World& world, Duration period) {
  const auto slow_all = [&world](double factor) {
    for (std::uint32_t i = 0; i < world.host_count(); ++i) world.host(i).set_slowdown(factor);
  };
  slow_all(2);
  world.timeline().after(15 * period, [slow_all] { slow_all(1); });
}

void busy(World& world, Duration period) {
  steal(world, 0.3, 25 * period);
}

}  // namespace

void steal(World& world, double share, Duration length) {
  const Duration shortest = scaled(world.shortest_period(), 0.15);
  const Duration longest = scaled(world.shortest_period(), 1.5);
  const Duration mean_rest = scaled((shortest + longest) / 2, (1 - share) / share);
  Random& random = world.random();
  for (std::uint32_t cpu = 0; cpu < world.setup().cpus; ++cpu) {
    for (Duration after{};;) {
      const Duration from = after + scaled(mean_rest, -std::log1p(-random.fraction()));
      after = from + between(random, shortest, longest);
      if (after > length) break;
      world.cpus()[cpu].take_away(world.now() + from, after - from);
    }
  }
}

Disturbance disturbance_named(std::string_view name) {
  if (name == "noise") return noise;
  if (name == "hiccups") return hiccups;
  if (name == "pause") return pause;
  if (name == "stops") return stops;
  if (name == "stalls") return stalls;
  if (name == "brownout") return brownout;
  if (name == "busy") return busy;
  throw InputError("--disturb must be noise, hiccups, pause, stops, stalls, brownout or busy");
}

}  // namespace vplc::sim
