#include "model/machines.hpp"

#include <algorithm>
#include <cmath>

namespace vplc::model {
namespace {

/// The end stop, the brim or the full table.
constexpr double kFullScale = 32'000;

void note_trouble(Machine& machine, bool trouble, Tally& tally) {
  if (trouble && !machine.in_trouble) ++tally.damage;
  machine.in_trouble = trouble;
}

/// Adds `amount` to the machine's progress, and returns the whole units that this completes.
std::uint32_t complete_units(Machine& machine, double amount, double per_unit) {
  machine.progress += amount;
  const auto units = static_cast<std::uint32_t>(machine.progress / per_unit);
  machine.progress -= units * per_unit;
  return units;
}

/// The rest of the line, which is busy for the first part of each round.
struct Neighbour {
  double round;
  double busy;

  [[nodiscard]] double busy_until(double time) const {
    const double rounds = std::floor(time / round);
    return rounds * busy + std::min(time - rounds * round, busy);
  }
  [[nodiscard]] double busy_in(const Step& step) const {
    return busy_until(step.to) - busy_until(step.from);
  }
};

void step_axis(Machine& axis, const Step& step, Tally& tally) {
  constexpr double kTopSpeed = 400;
  constexpr double kPickUp = 8'000;
  constexpr double kSetDown = 24'000;
  const double position =
      axis.measurement + std::clamp(step.drive, -kTopSpeed, kTopSpeed) * step.length();
  note_trouble(axis, position < 0 || position > kFullScale, tally);
  axis.measurement = std::clamp(position, 0.0, kFullScale);
  if (position <= kPickUp) axis.latched = false;
  if (position >= kSetDown && !axis.latched) {
    axis.latched = true;
    ++tally.produced;
  }
  axis.ready = !axis.latched;
}

void step_filler(Machine& filler, const Step& step, Tally& tally) {
  constexpr double kTopFlow = 600;
  constexpr double kLeastFill = 19'000;
  constexpr double kMostFill = 21'000;
  constexpr double kPeriodsBetweenBottles = 24;
  const double poured = std::clamp(step.drive, 0.0, kTopFlow) * step.length();
  if (!step.discharge) filler.latched = false;
  if (!filler.ready) {
    note_trouble(filler, poured > 0, tally);
    if (step.running) filler.progress += step.length();
    filler.ready = filler.progress >= kPeriodsBetweenBottles;
    return;
  }
  filler.measurement = std::min(filler.measurement + poured, kFullScale);
  note_trouble(filler, filler.measurement > kMostFill, tally);
  if (step.discharge && !filler.latched) {
    if (filler.measurement < kLeastFill) ++tally.damage;
    ++tally.produced;
    filler = Machine{.latched = true};
  }
}

void step_conveyor(Machine& conveyor, const Step& step, Tally& tally) {
  constexpr double kTopSpeed = 100;
  constexpr double kPitch = 2'000;
  constexpr double kTakeAwaySpeed = 70;
  constexpr Neighbour kNextMachine{.round = 1500, .busy = 800};
  const double fed = std::clamp(step.drive, 0.0, kTopSpeed) * step.length();
  const double taking = kNextMachine.busy_in(step);
  const double queue = conveyor.measurement + fed - kTakeAwaySpeed * taking;
  note_trouble(conveyor, queue > kFullScale, tally);
  conveyor.measurement = std::clamp(queue, 0.0, kFullScale);
  conveyor.ready = taking > 0;
  const std::uint32_t units = complete_units(conveyor, fed, kPitch);
  tally.produced += units;
  // Bottles in a jam touch, and the eye sees no gap between them.
  if (conveyor.in_trouble) conveyor.missed += units;
}

void step_tank(Machine& tank, const Step& step, Tally& tally) {
  constexpr double kTopFlow = 300;
  constexpr double kBaseDemand = 60;
  constexpr double kExtraDemand = 100;
  constexpr double kBatch = 3'200;
  constexpr Neighbour kConsumer{.round = 1000, .busy = 500};
  const double busy = kConsumer.busy_in(step);
  const double available = tank.measurement + std::clamp(step.drive, 0.0, kTopFlow) * step.length();
  const double demand = step.discharge ? kBaseDemand * step.length() + kExtraDemand * busy : 0;
  note_trouble(tank, demand > available || available - demand > kFullScale, tally);
  tank.measurement = std::clamp(available - demand, 0.0, kFullScale);
  tank.ready = busy > 0;
  tally.produced += complete_units(tank, std::min(demand, available), kBatch);
}

}  // namespace

const Physics kAxis{{.measurement = 6'000, .ready = true}, step_axis};
const Physics kFiller{{.ready = true}, step_filler};
const Physics kConveyor{{}, step_conveyor};
const Physics kTank{{.measurement = 16'000}, step_tank};

}  // namespace vplc::model
