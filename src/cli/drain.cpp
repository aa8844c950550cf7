#include <fmt/core.h>

#include <algorithm>
#include <thread>

#include "cli/session.hpp"

namespace vplc::cli {
namespace {

using namespace std::chrono_literals;

std::string plant_file;
std::string host_name;
bool undo = false;
Duration timeout = 5min;

std::string progress_of(const api::HostReport& report) {
  const auto count = [&](controller::Role role) {
    return std::ranges::count(report.seats, role,
                              [](const api::SeatReport& seat) { return seat.status.role; });
  };
  return fmt::format("primaries left: {}, standbys left: {}", count(controller::Role::owner),
                     count(controller::Role::standby));
}

void await_vacancy(const api::Client& client, std::uint32_t host) {
  const Instant deadline = Instant::clock::now() + timeout;
  for (std::string shown; Instant::clock::now() < deadline; std::this_thread::sleep_for(100ms)) {
    const std::optional<api::HostReport> report = client.report(host, api::kCallTimeout);
    if (!report) throw std::runtime_error(host_name + " stopped answering. See `vplc status`");
    if (!report->draining) throw std::runtime_error(host_name + " was put back into service");
    if (report->vacated) return;
    if (const std::string progress = progress_of(*report); progress != shown) {
      fmt::print("{}: {}\n", host_name, shown = progress);
      std::fflush(stdout);
    }
  }
  throw std::runtime_error(
      fmt::format("{} still holds copies after {}. It goes on draining unless you use --undo",
                  host_name, format_duration(timeout)));
}

int run() {
  const Session session(plant_file, plant::Access::operate);
  const std::uint32_t host = session.plant.host_index(host_name);
  const api::Reply reply =
      require_done(undo ? session.client.undrain(host) : session.client.drain(host));
  if (!reply.message.empty()) fmt::print(stderr, "vplc: {}\n", reply.message);
  if (undo) {
    fmt::print("{} is back in service\n", host_name);
    return kDone;
  }
  await_vacancy(session.client, host);
  fmt::print("{} is drained, and may be stopped\n", host_name);
  return kDone;
}

const Registration kDrain({
    "drain",
    "Move every copy off a host, with no controller left unprotected",
    {
        plant_argument(plant_file),
        {"HOST", &host_name, "The host's name", true},
        {"--undo", &undo, "Let the host take copies again"},
        {"--timeout", &timeout, "How long to wait for the host to be empty"},
    },
    run,
});

}  // namespace
}  // namespace vplc::cli
