// The families of plants with two networks.
#include <fmt/core.h>

#include "base/bits.hpp"
#include "lab/sim/families.hpp"

namespace vplc::sim {
namespace {

/// Whatever happens to one network alone, from some moment on.
void spoil_one_network(Trial& trial) {
  World& world = trial.world;
  Random& random = world.random();
  const std::size_t network = random.below(2);
  const bool is_switch = random.chance(0.7);
  const Path all = [](const Packet&) { return true; };
  const Impairment harm{
      .affects =
          on_network(network, is_switch ? all : world.around(bit(random.below(trial.shape.hosts)))),
      .loss = one_of(random, {1.0, 1.0, 1.0, 0.5, 0.0}),
      .repeat = one_of(random, {0.0, 0.3}),
      .most_delay = trial.draw_length(50)};
  const Duration wait = random.chance(0.5) ? Duration() : trial.draw_length(4);
  const Duration length = trial.draw_length(random.chance(0.5) ? 10 : 10'000);
  trial.tell(fmt::format("in {}, a {} of network {} loses {} for {}", format_duration(wait),
                         is_switch ? "switch" : "cable", kNetworkNames[network], harm.loss,
                         format_duration(length)));
  // A segment with one port needs its network, so this fault must not begin after a storm's end.
  const bool is_vital = trial.shape.one_port;
  const std::uint64_t mendings = world.network().mendings();
  world.timeline().after(wait, [&world, harm = harm, length, is_vital, mendings]() mutable {
    if (is_vital && world.network().mendings() != mendings) return;
    harm.until = world.now() + length;
    world.network().impair(harm);
  });
}

}  // namespace

Path on_network(std::size_t network, Path path) {
  return [network, path = std::move(path)](const Packet& packet) {
    return packet.network == network && path(packet);
  };
}

void run_switch_fault(Trial& trial) {
  spoil_one_network(trial);
  run_single_fault(trial);
}

void run_crossed_faults(Trial& trial) {
  World& world = trial.world;
  for (std::uint32_t host = 0; host < trial.shape.hosts; ++host) {
    const std::size_t network = world.random().below(3);
    if (network == 2) continue;
    trial.tell(fmt::format("h{} loses network {}", host, kNetworkNames[network]));
    world.cut(on_network(network, world.around(bit(host))),
              trial.periods(3) + trial.draw_length(1000));
  }
  spoil_one_network(trial);
  run_storm(trial);
}

}  // namespace vplc::sim
