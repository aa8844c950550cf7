#include "deploy/rollout/field_call.hpp"

#include <fmt/ranges.h>

#include "deploy/archive/field_signs.hpp"
#include "net/socket_table.hpp"
#include "os/clock.hpp"

namespace vplc::deploy {
namespace {

/// A field or host goes on trying to make a dead device safe for 10 s.
constexpr Duration kTimeToLetGo = std::chrono::seconds(15);
constexpr Duration kTimeToTakeUp = std::chrono::seconds(3);
constexpr Duration kLookEvery = std::chrono::milliseconds(100);

void wait_until(const auto& is_done, Duration patience) {
  const Instant give_up = os::now() + patience;
  while (!is_done() && os::now() < give_up) std::this_thread::sleep_for(kLookEvery);
}

}  // namespace

void require_one_master(const std::function<std::string()>& doubts) {
  std::string lines;
  wait_until([&] { return (lines = doubts()).empty(); }, kTimeToLetGo);
  if (lines.empty()) return;
  throw std::runtime_error("the plant stays as it was, since a device could get two masters:" +
                           lines);
}

bool FieldCall::is_off(const std::string& field) const {
  if (std::ranges::count(off_, field) > 0) return true;
  bool is_here = false;
  for (const plant::Controller& controller : plant_.controllers) {
    if (plant_.fields[controller.field].name != field || controller.io.is_direct()) continue;
    for (const SegmentMap& segment : controller.io.segments) {
      if (!net::is_free_udp_port(segment.address)) return false;
      is_here = true;
    }
    // A field that has missed a revision may have other ports.
    for (const DeviceMap& device : controller.io.devices) {
      if (net::may_have_connection_to(device.address)) return false;
    }
  }
  return is_here;
}

DevicesByField FieldCall::unconfirmed(const Revision& revision, DevicesByField devices) const {
  std::erase_if(devices, [&](const auto& each) { return is_off(each.first); });
  const auto sign_of = [&](const std::string& field, const std::string& device) {
    const auto released = revision.released.find(field);
    const bool is_released =
        released != revision.released.end() && released->second.contains(device);
    return sign_of_progress(field, revision, is_released ? device : "");
  };
  Signs asked;
  for (const auto& [field, names] : devices) {
    for (const std::string& name : names) asked.insert(sign_of(field, name));
  }
  const Signs shown = shown_of(plant_, asked);
  for (auto& each : devices) {
    std::erase_if(each.second, [&](const std::string& name) {
      return shown.contains(sign_of(each.first, name));
    });
  }
  std::erase_if(devices, [](const auto& each) { return each.second.empty(); });
  return devices;
}

void FieldCall::require(const Revision& revision, DevicesByField devices) const {
  require_one_master([&] {
    devices = unconfirmed(revision, devices);
    std::string lines;
    for (const auto& [field, names] : devices) {
      lines += fmt::format(
          "\n  the field '{0}' may still write to {1}. See its log, and let it read and store the "
          "revisions. Or switch it off, and add --off {0}",
          field, fmt::join(names, ", "));
    }
    return lines;
  });
}

std::set<std::string> FieldCall::await(const Revision& revision,
                                       std::set<std::string> fields) const {
  Signs asked;
  for (const std::string& field : fields) asked.insert(sign_of_progress(field, revision));
  Signs shown;
  try {
    wait_until([&] { return (shown = shown_of(plant_, asked)) == asked; }, kTimeToTakeUp);
  } catch (const std::runtime_error&) {
    // The deploy is in effect all the same.
  }
  std::erase_if(fields, [&](const std::string& field) {
    return shown.contains(sign_of_progress(field, revision));
  });
  return fields;
}

}  // namespace vplc::deploy
