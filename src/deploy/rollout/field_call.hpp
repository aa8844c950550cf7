// How a deploy hears from fields: by their signs. See plan/device_moves.hpp for why it must.
#pragma once

#include "deploy/revision/revision.hpp"

namespace vplc::deploy {

/// Waits for some seconds until `doubts` gives no lines, and otherwise throws std::runtime_error.
void require_one_master(const std::function<std::string()>& doubts);

class FieldCall {
 public:
  /// `plant` is the one that runs. The user says that the fields `off` are switched off.
  FieldCall(const plant::Plant& plant, std::vector<std::string> off)
      : plant_(plant), off_(std::move(off)) {}

  /// Those of `devices` whose field is not off, and does not show now that it has the revision and
  /// has let go of them as far as that asks.
  [[nodiscard]] DevicesByField unconfirmed(const Revision& revision, DevicesByField devices) const;
  /// Waits for some seconds until none is, and otherwise throws std::runtime_error.
  void require(const Revision& revision, DevicesByField devices) const;
  /// Gives these fields a moment to take the revision up.
  /// Returns those that have not.
  [[nodiscard]] std::set<std::string> await(const Revision& revision,
                                            std::set<std::string> fields) const;
  /// The user says so, or the field's addresses are this machine's and its kernel shows it.
  [[nodiscard]] bool is_off(const std::string& field) const;

 private:
  const plant::Plant& plant_;
  std::vector<std::string> off_;
};

}  // namespace vplc::deploy
