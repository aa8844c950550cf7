// A host whose API answers while its lane gets no CPU.
#include <fmt/core.h>
#include <unistd.h>

#include <atomic>
#include <csignal>
#include <fstream>

#include "api/backend.hpp"
#include "client/json.hpp"
#include "eventually.hpp"
#include "host/host.hpp"
#include "plant/scratch.hpp"

namespace vplc::api {
namespace {

using Standstill = plant::Scratch;

std::atomic<bool> is_holding = false;

void wait_for_release(int /*signal*/) {
  while (is_holding) usleep(1000);
}

void hold_lanes() {
  is_holding = true;
  ASSERT_NE(std::signal(SIGUSR2, wait_for_release), SIG_ERR);
  for (const auto& task : std::filesystem::directory_iterator("/proc/self/task")) {
    std::string name;
    std::ifstream(task.path() / "comm") >> name;
    if (name.starts_with("lane-")) tgkill(getpid(), std::stoi(task.path().filename()), SIGUSR2);
  }
}

TEST_F(Standstill, MakesItsSeatsUnknownAndIsAnAlarmUntilTheLaneRunsAgain) {
  const std::string ip = fmt::format("127.255.{}.{}", getpid() / 256 % 255, getpid() % 256);
  const plant::Plant plant = generated(
      {.hosts = 3, .controllers = "100ms=1", .host_addresses = {ip}, .field_addresses = {ip}});
  host::Host host(plant, 0, {});
  const std::unique_ptr<Backend> backend = backend_of(plant, host, nullptr);
  const auto has_alarm = [&] {
    return std::ranges::any_of(backend->report().alarms, [](const std::string& alarm) {
      return alarm.starts_with("a scan thread has stood still");
    });
  };
  // A host by itself starts no run.
  const auto state_as_primary = [&] {
    client::HostReport report = backend->report();
    report.seats.at(0).status.role = replica::Role::primary;
    report.seats.at(0).status.state = replica::RunState::stopped;
    client::PlantStatus status =
        client::merge(plant, {client::decode_report(client::encode(report)), {}, {}});
    client::mark_unknown(plant, status);
    return status.controllers.at(0).state;
  };
  ASSERT_TRUE(eventually([&] { return host.snapshot().counters.datagrams_sent > 0; }));

  hold_lanes();
  EXPECT_TRUE(eventually(has_alarm));
  EXPECT_EQ(state_as_primary(), client::State::unknown);
  is_holding = false;
  EXPECT_TRUE(eventually([&] { return !has_alarm(); }));
  EXPECT_TRUE(eventually([&] { return state_as_primary() == client::State::stopped; }));
}

}  // namespace
}  // namespace vplc::api
