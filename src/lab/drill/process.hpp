#pragma once

#include <sys/types.h>

#include <filesystem>
#include <optional>
#include <string>
#include <vector>

#include "base/time.hpp"

namespace vplc::drill {

struct Usage {
  Duration cpu{};
  /// Of that, by a host's threads that drive stock devices.
  Duration device_cpu{};
  /// Leaves out memory that is shared with a recorder.
  std::uint64_t peak_resident_bytes = 0;

  void add(const Usage& other);
};

/// A child process. It cannot outlive this object, nor the thread that made it, however that thread
/// ends. It has a process group of its own, so a Ctrl-C reaches only its parent.
class Process {
 public:
  /// The first word is the program's path. Its standard error is appended to `log`.
  Process(std::vector<std::string> words, const std::filesystem::path& log);
  Process(const Process&) = delete;
  ~Process();

  void signal(int number) const;
  /// The status that `waitpid` gives, once it has ended.
  std::optional<int> ended();
  /// The same, after waiting for that until `deadline` at most.
  std::optional<int> ended_by(Instant deadline);
  /// So far. Zero once `ended` has given a status.
  [[nodiscard]] Usage usage() const;

 private:
  pid_t pid_;
  std::optional<int> status_;
};

/// "exited with status 1" or "was ended by signal 9 (Killed)".
std::string describe_end(int status);

}  // namespace vplc::drill
