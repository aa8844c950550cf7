#include "device/filters.hpp"

#include <fmt/core.h>
#include <sched.h>

#include "base/address.hpp"
#include "net/expiry.hpp"
#include "net/netlink.hpp"
#include "net/route.hpp"
#include "os/clock.hpp"

namespace vplc::device {
namespace {

constexpr Duration kRenewEvery = std::chrono::seconds(1);
constexpr Duration kLookWhileRenewing = std::chrono::milliseconds(20);

/// Returns any obstacle.
std::string enforce(const os::Descriptor& kernel, int interface) try {
  net::enforce_expiry(interface);
  return "";
} catch (const std::system_error& error) {
  // A shortage says nothing of the filter.
  const int code = error.code().value();
  if (code == EMFILE || code == ENFILE || code == ENOMEM || code == ENOBUFS) throw;
  return fmt::format(
      "{} has no filter for late outputs ({}). That needs CAP_BPF and CAP_NET_ADMIN, and no "
      "ingress qdisc",
      net::interface_name(kernel, interface), error.what());
}

auto renew_all(const std::vector<std::uint32_t>& addresses,
               const std::vector<Filters::Setting>& settings) {
  const sched_param ordinary{};
  sched_setscheduler(0, SCHED_OTHER, &ordinary);
  const os::Descriptor kernel = net::netlink::open();
  std::map<int, std::string> obstacles;
  std::map<std::uint32_t, std::string> lapses;
  for (const std::uint32_t ip : addresses) {
    try {
      const std::optional<int> interface = net::interface_towards(kernel, ip);
      if (!interface) continue;
      if (!obstacles.contains(*interface))
        obstacles.emplace(*interface, enforce(kernel, *interface));
      if (!obstacles[*interface].empty()) lapses[ip] = obstacles[*interface];
    } catch (const std::system_error&) {
      continue;  // With no route, nothing is sent either.
    }
  }
  for (const auto& setting : settings) {
    try {
      setting(kernel);
    } catch (const std::system_error&) {
      continue;  // The device's silence tells of it.
    }
  }
  return lapses;
}

}  // namespace

const os::Descriptor& Filters::kernel() {
  if (!kernel_) kernel_ = net::netlink::open();
  return kernel_;
}

std::optional<std::string> Filters::guard(std::uint32_t ip) {
  const std::optional<int> interface = net::interface_towards(kernel(), ip);
  if (interface && !interfaces_.contains(*interface)) {
    guarded_.erase(ip);
    if (std::string obstacle = enforce(kernel_, *interface); !obstacle.empty()) return obstacle;
    interfaces_.insert(*interface);
  }
  guarded_[ip] = interface.has_value();
  if (!interface) return std::nullopt;
  renew_at_ = std::min(renew_at_, os::now() + kRenewEvery);
  return *lapse(ip);
}

std::optional<std::string> Filters::last_guard(std::uint32_t ip) {
  const auto known = guarded_.find(ip);
  // An address with no route yet looks like one of this machine's.
  if (known == guarded_.end() || (!known->second && !is_loopback({ip}))) return guard(ip);
  return known->second ? std::optional(*lapse(ip)) : std::nullopt;
}

std::shared_ptr<const std::string> Filters::lapse(std::uint32_t ip) {
  std::shared_ptr<std::string>& text = lapses_[ip];
  if (!text) text = std::make_shared<std::string>();
  return text;
}

void Filters::hasten_resends(std::uint32_t ip, std::uint32_t milliseconds) {
  if (!hastened_.insert(ip).second) return;
  also_renew([=](const os::Descriptor& kernel) { net::hasten_resends(kernel, ip, milliseconds); });
  renew_at_ = Instant::min();
}

Instant Filters::renew(Instant now) {
  if (now < renew_at_) return renew_at_;
  try {
    if (!renewal_.valid()) {
      std::vector<std::uint32_t> addresses;
      for (const auto& [ip, text] : lapses_) addresses.push_back(ip);
      // It needs a lock that the kernel holds for any change to a network, which no scan can await.
      renewal_ = std::async(std::launch::async, renew_all, std::move(addresses), settings_);
    } else if (renewal_.wait_for(Duration()) == std::future_status::ready) {
      Lapses found = renewal_.get();
      for (const auto& [ip, text] : lapses_) *text = found.contains(ip) ? found[ip] : "";
    }
  } catch (const std::system_error&) {
    renewal_ = {};  // The machine is short of threads or descriptors just now.
  }
  return renew_at_ = now + (renewal_.valid() ? kLookWhileRenewing : kRenewEvery);
}

}  // namespace vplc::device
