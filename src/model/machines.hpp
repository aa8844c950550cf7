// The physics of each machine. A step of any length takes constant time.
#pragma once

#include "model/model.hpp"
#include "model/wiring.hpp"

namespace vplc::model {

/// A stretch of time, in periods, during which the outputs did not change.
struct Step {
  double from = 0;
  double to = 0;
  bool running = false;
  bool discharge = false;  ///< Only while running.
  double drive = 0;        ///< 0 unless running.

  [[nodiscard]] double length() const { return to - from; }
};

/// What every machine's sensors can see, and what it remembers besides.
struct Machine {
  double measurement = 0;
  /// Towards the next unit or the next bottle.
  double progress = 0;
  /// Units that the counter did not see.
  std::uint32_t missed = 0;
  bool ready = false;
  /// A stroke has reached the far end, or a discharge command has been acted on.
  bool latched = false;
  /// Keeps one spell of harm from being counted on every step.
  bool in_trouble = false;
};

struct Physics {
  Machine at_rest;
  void (*step)(Machine& machine, const Step& step, Tally& tally);
};

extern const Physics kAxis;
extern const Physics kFiller;
extern const Physics kConveyor;
extern const Physics kTank;

}  // namespace vplc::model
