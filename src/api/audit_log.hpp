// A line of JSON before and after every change that this host makes.
#pragma once

#include <atomic>
#include <mutex>

#include "client/call.hpp"
#include "client/reply.hpp"
#include "os/descriptor.hpp"

namespace vplc::api {

/// Thread-safe.
class AuditLog {
 public:
  /// At this size the file becomes `audit.log.1`, which it replaces.
  static constexpr std::uintmax_t kMaxBytes = 64U << 20;

  AuditLog(const plant::Plant& plant, const plant::Host& host);

  /// Calls `change` between the two lines, and returns once they are on disk. A failing disk raises
  /// an alarm, but must not keep an operator from stopping a machine.
  client::Reply record(const client::Call& call, const std::function<client::Reply()>& change);

  /// One line each, for changes that were made elsewhere and have now reached this host.
  void record_done(const std::vector<client::Call>& calls);

  [[nodiscard]] bool failing() const { return failing_; }

 private:
  void append(const std::string& lines, bool sync);
  os::Descriptor write(const std::string& line);

  const plant::Plant& plant_;
  std::filesystem::path file_;
  std::mutex mutex_;
  std::atomic<bool> failing_ = false;
};

}  // namespace vplc::api
