#pragma once

#include <functional>
#include <future>
#include <map>
#include <memory>
#include <optional>
#include <set>
#include <string>
#include <vector>

#include "base/time.hpp"
#include "device/backlog.hpp"
#include "os/descriptor.hpp"

namespace vplc::device {

/// Puts the filter of net/expiry.hpp on the interfaces that lead to devices, and keeps it there.
class Filters {
 public:
  /// It is given a socket from netlink::open.
  using Setting = std::function<void(const os::Descriptor& kernel)>;

  /// This thread's socket from netlink::open. Throws std::system_error.
  const os::Descriptor& kernel();
  /// Nothing for an address of this machine, which has no cable and no ARP. Otherwise why the
  /// kernel would not drop late packets, which is empty if it does. Throws std::system_error.
  std::optional<std::string> guard(std::uint32_t ip);
  /// The same as of the last call, if that found no obstacle. It spares a takeover a look at each
  /// route.
  std::optional<std::string> last_guard(std::uint32_t ip);
  /// It comes to say why, if the filter towards that address goes and cannot be put back.
  std::shared_ptr<const std::string> lapse(std::uint32_t ip);
  /// Has each renewal do this too, on another thread. It may throw std::system_error.
  void also_renew(Setting setting) { settings_.push_back(std::move(setting)); }
  /// As net::hasten_resends, at each renewal.
  void hasten_resends(std::uint32_t ip, std::uint32_t milliseconds);
  /// An interface may be set up again at any time. This never waits, and returns when it is next
  /// due.
  Instant renew(Instant now);

  /// What has passed the filters.
  const std::shared_ptr<Backlog> backlog = std::make_shared<Backlog>();

 private:
  using Lapses = std::map<std::uint32_t, std::string>;

  os::Descriptor kernel_;
  std::set<int> interfaces_;
  /// By address: whether its way has the filter, or needs none.
  std::map<std::uint32_t, bool> guarded_;
  std::set<std::uint32_t> hastened_;
  std::vector<Setting> settings_;
  /// By address.
  std::map<std::uint32_t, std::shared_ptr<std::string>> lapses_;
  Instant renew_at_ = kNever;
  std::future<Lapses> renewal_;
};

}  // namespace vplc::device
