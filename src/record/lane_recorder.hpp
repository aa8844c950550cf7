#pragma once

#include "controller/observer.hpp"
#include "record/sink.hpp"

namespace vplc::record {

/// Writes what one lane reports to a sink, one batch for each call. Never allocates.
class LaneRecorder final : public controller::Observer {
 public:
  explicit LaneRecorder(Sink& sink) : sink_(sink) {}

  void started(std::uint32_t controller, wire::ScanId from, std::uint64_t edition,
               ByteView image) override;
  void scanned(const controller::ScanInput& input) override;
  void reached(std::uint32_t controller, controller::Milestone milestone, wire::Epoch epoch,
               wire::Cycle cycle, Instant time) override;

 private:
  Sink& sink_;
};

}  // namespace vplc::record
