#include "api/audit_log.hpp"

#include <fmt/chrono.h>

#include <fstream>

#include "api/json.hpp"

namespace vplc::api {
namespace {

std::string utc_now() {
  const auto now = std::chrono::floor<std::chrono::milliseconds>(std::chrono::system_clock::now());
  return fmt::format("{:%FT%T}.{:03}Z", fmt::gmtime(std::chrono::system_clock::to_time_t(now)),
                     now.time_since_epoch().count() % 1000);
}

}  // namespace

AuditLog::AuditLog(const plant::Plant& plant, const plant::Host& host)
    : plant_(plant), file_(host.data_folder / "audit.log") {}

Reply AuditLog::record(const Call& call, const std::function<Reply()>& change) {
  append(call, nullptr);
  Reply reply = change();
  append(call, &reply);
  return reply;
}

void AuditLog::append(const Call& call, const Reply* reply) {
  const std::string line = encode_audit(plant_, utc_now(), call, reply);
  const std::lock_guard lock(mutex_);
  std::error_code error;
  if (std::filesystem::file_size(file_, error) >= kMaxBytes && !error) {
    std::filesystem::rename(file_, file_.string() + ".1", error);
  }
  // Opened each time, so that a site's own log rotation can move it away.
  std::ofstream stream(file_, std::ios::app);
  stream << line << std::flush;
  failing_ = !stream;
}

}  // namespace vplc::api
