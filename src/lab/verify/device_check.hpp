#pragma once

#include <map>

#include "lab/verify/terminal_check.hpp"

namespace vplc::verify {

/// Checks the outputs of the devices that a controller drives itself. Real ones keep no record, so
/// this goes by the word of their hosts. Simulated ones speak for themselves.
class DeviceCheck {
 public:
  DeviceCheck(Case& which, DeadlineCheck& deadlines);

  /// Null unless the devices speak for themselves.
  TerminalCheck* terminals() { return terminals_.get(); }

  /// False if it does not fit the controller.
  bool add(const record::AtDevice& event);
  /// For each secure scan in turn. `scan` is null if the reference does not know it.
  void secured(ScanId id, const PastScan* scan);
  void finish(Instant end);

 private:
  struct Kept {
    replica::DeviceEvent event;
    Bytes outputs;
  };

  void judge(const Kept& kept, const PastScan* scan);

  Case& case_;
  DeadlineCheck& deadlines_;
  std::unique_ptr<TerminalCheck> terminals_;
  std::multimap<ScanId, Kept> waiting_;
  /// By device, when its last exchange of an earlier scan began.
  std::map<std::size_t, Instant> began_;
  std::vector<Interval> trips_;
};

}  // namespace vplc::verify
