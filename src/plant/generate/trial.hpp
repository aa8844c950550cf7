// One controller's program closed over its model, on simulated time and with no network.
#pragma once

#include "model/model.hpp"
#include "plant/placement/link_flows.hpp"

namespace vplc::plant {

class Trial {
 public:
  /// Keeps references to `controller` and `program`.
  Trial(const Controller& controller, const st::Program& program, Bytes initial_image);

  /// Puts what the sensors show into the image, with every coupler valid.
  void sample();
  /// Runs the program once, a period after its last scan.
  st::Fault scan();
  /// The last scan's outputs, as far as the last coupler's end.
  [[nodiscard]] Bytes outputs() const;
  /// Lets the machine run on under these outputs.
  void drive(ByteView outputs, Duration length);

  Bytes image;
  model::State machine;

 private:
  const Controller& controller_;
  const st::Program& program_;
  std::unique_ptr<model::Model> model_;
  Bytes marks_;
  Duration scan_time_{};
};

/// What the scans of one controller take on this machine.
struct ScanProfile {
  Duration cost{};
  Duration longest{};
  /// Outside %I.
  std::uint32_t changed_bytes = 0;
  /// For each of its outgoing links.
  std::vector<Stirring> sent;
  st::Fault fault;
  /// A task that came due before its run had ended, or empty.
  std::string overrun_task;
};

/// Runs `scans` scans, or up to a fault. The cost and the bytes are their means. The
/// first scan is left out, since it is the one that sets things up. For the longest, it then runs
/// as many with every task due.
ScanProfile profile(const Controller& controller, const st::Program& program, Bytes initial_image,
                    std::uint32_t scans);

}  // namespace vplc::plant
