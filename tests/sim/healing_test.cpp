// Healing's policy gives a running controller its layouts, and a host dies at each step of a move.
#include <numeric>

#include "deploy/heal/policy.hpp"
#include "reseater.hpp"
#include "scenario.hpp"
#include "stock_line.hpp"

namespace vplc::sim {
namespace {

using Hosts = Reseater::Hosts;

struct Kind {
  std::string_view name;
  std::uint32_t seats = 6;
  std::uint32_t standbys = 1;
  bool has_couplers = false;
  bool has_devices = false;
  /// The last seat is a witness's.
  bool has_witness = false;
};

std::ostream& operator<<(std::ostream& out, const Kind& kind) {
  return out << kind.name;
}

constexpr std::array kKinds{
    Kind{.name = "Couplers", .standbys = 2, .has_couplers = true},
    Kind{.name = "CouplersAndOneStandby", .has_couplers = true},
    Kind{.name = "NoCouplers"},
    Kind{.name = "Devices", .seats = 4, .has_devices = true},
    Kind{.name = "DevicesAndAWitness", .seats = 4, .has_devices = true, .has_witness = true},
    Kind{.name = "DevicesAndTwoStandbys", .seats = 4, .standbys = 2, .has_devices = true},
    Kind{.name = "DevicesTwoStandbysAndAWitness",
         .seats = 4,
         .standbys = 2,
         .has_devices = true,
         .has_witness = true},
    Kind{.name = "CouplersOnThree", .seats = 3, .standbys = 2, .has_couplers = true},
    Kind{.name = "CouplersAndAWitness", .seats = 3, .has_couplers = true, .has_witness = true},
    Kind{.name = "NoCouplersOnThree", .seats = 3},
};

/// VPLC_SEEDS makes a longer campaign.
std::uint64_t seeds() {
  const char* given = std::getenv("VPLC_SEEDS");
  return given != nullptr ? std::stoull(given) : 1;
}

Setup setup_of(const Kind& kind, std::uint64_t seed) {
  constexpr std::uint32_t kHosts = 8;
  Setup setup = kind.has_devices ? stock::setup_of(seed, stock::kPeriod * 3 / 2, {}, kHosts)
                                 : small_plant({.hosts = kHosts,
                                                .standbys = kind.standbys,
                                                .period = stock::kPeriod,
                                                .coordinator = !kind.has_couplers},
                                               seed);
  if (kind.has_devices) setup.plant.controllers[0].standbys = kind.standbys;
  setup.plant.level = Level::k0_8;
  setup.plant.heal_after = 1s;
  setup.plant.hosts[kind.seats - 1].witness = kind.has_witness;
  return setup;
}

Hosts first_hosts(std::uint32_t count) {
  Hosts hosts(count);
  std::iota(hosts.begin(), hosts.end(), 0);
  return hosts;
}

class Site {
 public:
  Site(const Kind& kind, std::uint64_t seed)
      : world(setup_of(kind, seed)),
        reseater(world, first_hosts(kind.seats)),
        tag_(kind.has_devices ? "Bottles" : "BatchTarget") {
    world.start_hosts();
    world.run_for(500ms);
    EXPECT_TRUE(confirms_a_write());
  }
  ~Site() { EXPECT_THAT(world.auditor().failures(), testing::IsEmpty()); }

  void heal_by_itself() { reseater.steer = std::bind_front(&Site::heal, this); }
  void kill(std::uint32_t host) {
    world.host(host).crash();
    died_at_[host] = world.now();
  }
  [[nodiscard]] const Hosts& seats() const { return world.layout()->controllers[0].seats; }
  bool gets_a_seat(std::uint32_t host) {
    return world.run_until([&] { return std::ranges::count(seats(), host) > 0; }, 5s);
  }
  bool comes_to_rest_without(std::uint32_t host) {
    const auto rests = [&] {
      const replica::SeatStatus status = world.status(0);
      return std::ranges::count(seats(), host) == 0 && !status.seats_changing &&
             !status.seats_to_change && status.state == RunState::protected_;
    };
    return world.run_until(rests, 10s);
  }
  /// Runs until the members, copies or voters have changed so often. False if the move ends first.
  bool reaches_step(int step) {
    const auto look = [&] {
      const replica::SeatStatus status = world.status(0);
      return std::tuple(status.counted, status.seats_changing, status.seats_to_change, status.epoch,
                        status.members, status.witnesses);
    };
    for (; step > 0; --step) {
      if (!world.run_until([&, before = look()] { return look() != before; }, 500ms)) return false;
    }
    world.run_for(between(world.random(), {}, stock::kPeriod));
    return true;
  }
  bool confirms_a_write() {
    const Duration limit = world.now() + 5s;
    while (write_tag(world, 0, tag_, 7) != Outcome::done) {
      if (world.now() > limit) return false;
      world.run_for(stock::kPeriod);
    }
    return true;
  }
  /// The hosts that are up, have a seat, and can keep a copy.
  [[nodiscard]] std::ptrdiff_t keepers() {
    return std::ranges::count_if(seats(), [&](std::uint32_t host) {
      return world.host(host).up() && !world.setup().plant.hosts[host].witness &&
             has_bit(world.status(0).counted, *world.layout()->controllers[0].seat_of(host));
    });
  }

  World world;
  Reseater reseater;

 private:
  std::optional<deploy::Placement> heal(std::optional<std::uint8_t> members) {
    deploy::Sightings sightings;
    for (std::uint32_t host = 0; host < world.host_count(); ++host) {
      sightings[host] = world.host(host).up()
                            ? deploy::Sighting{.offer = {.is_fit = true, .up_ms = 1000}}
                            : deploy::Sighting{.silent_for = world.now() - died_at_[host]};
    }
    const plant::Plant& plant = *world.layout();
    const std::optional<deploy::Change> change =
        deploy::judge(plant, {plant.controllers[0], posts_, members}, sightings).change;
    if (!change) return std::nullopt;
    posts_ = change->posts;
    return change->layout;
  }

  std::string_view tag_;
  std::map<std::uint32_t, Duration> died_at_;
  std::vector<deploy::Post> posts_;
};

/// Calls `run` for each host of the move, and each of its steps until that returns false. The seat
/// that moves has another rank with each seed.
void sweep(const Kind& kind, const auto& run) {
  for (std::uint64_t seed = 1; seed <= seeds(); ++seed) {
    const std::uint32_t moving = (seed + 1) % (kind.seats - (kind.has_witness ? 1 : 0));
    for (std::uint32_t victim = 0; victim <= kind.seats; ++victim) {
      // No other host could take a witness's seat.
      if (kind.has_witness && victim == kind.seats - 1) continue;
      for (int step = 0;; ++step) {
        SCOPED_TRACE(testing::Message()
                     << "seed " << seed << " victim " << victim << " step " << step);
        Site site(kind, seed);
        if (!run(site, moving, victim, step)) {
          EXPECT_GT(step, 3);
          break;
        }
      }
    }
  }
}

using SeatGoesBack = testing::TestWithParam<Kind>;

TEST_P(SeatGoesBack, AndAHostThatDiesAtAnyStepIsHealed) {
  sweep(GetParam(), [](Site& site, std::uint32_t home, std::uint32_t victim, int step) {
    site.heal_by_itself();
    site.kill(home);
    EXPECT_TRUE(site.comes_to_rest_without(home));
    Hosts involved = site.seats();
    involved.push_back(home);
    std::ranges::sort(involved);
    site.world.host(home).start();
    EXPECT_TRUE(site.gets_a_seat(home));
    if (!site.reaches_step(step)) return false;
    site.kill(involved.at(victim));
    EXPECT_TRUE(site.comes_to_rest_without(involved[victim]));
    site.kill(site.world.primary(0).value_or(0));
    EXPECT_TRUE(site.confirms_a_write());
    return true;
  });
}

INSTANTIATE_TEST_SUITE_P(Healing, SeatGoesBack, testing::ValuesIn(std::span(kKinds).first(7)));

using SeatMoves = testing::TestWithParam<Kind>;

/// As with named hosts, a host that was drained, or a long `heal_after`.
TEST_P(SeatMoves, AndTwoHostsThatAreLeftConfirmWritesWithNoHealing) {
  const Kind& kind = GetParam();
  sweep(kind, [&](Site& site, std::uint32_t moving, std::uint32_t victim, int step) {
    Hosts goal = first_hosts(kind.seats);
    goal[moving] = kind.seats;
    site.reseater.set_out_for(goal);
    EXPECT_TRUE(site.gets_a_seat(kind.seats));
    if (!site.reaches_step(step)) return false;
    site.kill(victim);
    site.world.run_for(1s);
    EXPECT_TRUE(site.keepers() < 2 || site.confirms_a_write());
    if (site.keepers() > 2) {
      site.kill(site.world.primary(0).value_or(0));
      EXPECT_TRUE(site.confirms_a_write());
    }
    site.world.start_hosts();
    EXPECT_TRUE(site.reseater.move_to(goal));
    return true;
  });
}

INSTANTIATE_TEST_SUITE_P(Healing, SeatMoves, testing::ValuesIn(kKinds));

}  // namespace
}  // namespace vplc::sim
