// The log of a host or a field, which is its standard error. Whatever becomes of that, the plant
// goes on.
#pragma once

#include <unistd.h>

#include <memory>
#include <string>

namespace vplc::os {

/// Writes the line, and a newline. It never throws. While a BackgroundLog exists it never waits
/// either, and may be called by any thread but a lane's or a worker's.
void log(std::string line) noexcept;

/// A thread that does the writing for `log`. Lines that cannot be written, or that find a megabyte
/// of others waiting, are lost, and a later line says how many. There is one at a time.
class BackgroundLog {
 public:
  /// The thread inherits its CPUs and priority.
  explicit BackgroundLog(int descriptor = STDERR_FILENO);
  /// Waits up to a second for the rest to be written.
  ~BackgroundLog();
  BackgroundLog(const BackgroundLog&) = delete;
  BackgroundLog& operator=(const BackgroundLog&) = delete;

  class Queue;

 private:
  std::shared_ptr<Queue> queue_;
};

}  // namespace vplc::os
