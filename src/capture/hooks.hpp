#pragma once

#include <functional>
#include <string>

namespace vplc::capture {

struct Met;
class Recorder;

/// How a Recorder reaches the plant's history. Either may be empty. They must not call it.
struct Hooks {
  /// A controller's conditions, between semicolons.
  std::function<std::string(const std::string& controller)> conditions;
  std::function<void(const Met&)> on_condition_met;
};

}  // namespace vplc::capture
