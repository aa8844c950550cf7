#include "api/audit_log.hpp"

#include "base/utc.hpp"
#include "client/json.hpp"
#include "os/clock.hpp"
#include "os/synced_file.hpp"

namespace vplc::api {

AuditLog::AuditLog(const plant::Plant& plant, const plant::Host& host)
    : plant_(plant), file_(host.data_folder / "audit.log") {}

client::Reply AuditLog::record(const client::Call& call,
                               const std::function<client::Reply()>& change) {
  append(encode_audit(plant_, format_utc(os::calendar_now()), call, nullptr), false);
  client::Reply reply = change();
  // One sync covers both lines, and comes after the change, which a slow disk must not hold up.
  append(encode_audit(plant_, format_utc(os::calendar_now()), call, &reply), true);
  return reply;
}

void AuditLog::record_done(const std::vector<client::Call>& calls) {
  const client::Reply done{.result = client::Result::done};
  std::string lines;
  for (const client::Call& call : calls)
    lines += encode_audit(plant_, format_utc(os::calendar_now()), call, &done);
  if (!lines.empty()) append(lines, true);
}

void AuditLog::append(const std::string& lines, bool sync) {
  try {
    const os::Descriptor file = write(lines);
    if (sync) os::sync_data(file);
    failing_ = false;
  } catch (const std::system_error&) {
    failing_ = true;
  }
}

os::Descriptor AuditLog::write(const std::string& line) {
  const std::lock_guard lock(mutex_);
  std::error_code missing;
  const bool full = std::filesystem::file_size(file_, missing) >= kMaxBytes && !missing;
  if (full) std::filesystem::rename(file_, file_.string() + ".1");
  // Opened each time, so that a site's own log rotation can move it away.
  os::Descriptor file = os::append_to_file(file_, line);
  if (full || missing) os::sync_folder(file_.parent_path());
  return file;
}

}  // namespace vplc::api
