#include <fmt/core.h>

#include <future>

#include "cli/session.hpp"

namespace vplc::cli {
namespace {

using namespace std::chrono_literals;

/// Longer than a host takes with devices that do not answer and a disk that hangs.
constexpr Duration kLongestAnswer = 45s;

std::string plant_file;

int run() {
  const Session session(plant_file, plant::Access::operate);
  const client::PlantStatus status = session.client.status();
  for (std::size_t host = 0; host < status.hosts.size(); ++host) {
    if (!status.hosts[host] || !status.hosts[host]->release.starts_with("0.7.")) continue;
    throw std::runtime_error(fmt::format(
        "{} runs vplc {}, which has no such call. Nothing is shut down. Stop each host on its own "
        "machine",
        session.plant.hosts[host].name, status.hosts[host]->release));
  }
  // All at once, or those that go first would hand their controllers to the others.
  std::vector<std::future<client::Reply>> replies(status.hosts.size());
  for (std::uint32_t host = 0; host < replies.size(); ++host) {
    if (status.not_running.contains(host)) continue;
    replies[host] = std::async(
        std::launch::async, [&, host] { return session.client.shut_down(host, kLongestAnswer); });
  }
  bool is_clean = true;
  for (std::uint32_t host = 0; host < replies.size(); ++host) {
    const std::string& name = session.plant.hosts[host].name;
    if (!replies[host].valid()) {
      fmt::print("{} was not running\n", name);
    } else if (const client::Reply reply = replies[host].get(); !reply.done()) {
      fmt::print(stderr, "vplc: {} may still be running: {}\n", name, reply.message);
      is_clean = false;
    } else if (!reply.message.empty()) {
      fmt::print(stderr, "vplc: {}\n", reply.message);
      is_clean = false;
    } else {
      fmt::print("{} is shut down\n", name);
    }
  }
  if (!is_clean) return kFailed;
  fmt::print("No host runs. The servers{} may be switched off\n",
             session.plant.fields.empty() ? "" : " and the fields");
  return kDone;
}

const Registration kShutdown({
    "shutdown",
    "End every controller's run with safe outputs and saved values, and stop all hosts",
    {plant_argument(plant_file)},
    run,
});

}  // namespace
}  // namespace vplc::cli
