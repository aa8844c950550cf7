#include "deploy/rollout/drain.hpp"

#include <fmt/core.h>

#include <algorithm>
#include <thread>
#include <utility>

#include "cli/session.hpp"
#include "client/limits.hpp"

namespace vplc::cli {
namespace {

using namespace std::chrono_literals;

/// After this long without progress, it looks for a cause.
constexpr Duration kLongestPause = 2s;
/// A primary has tested a host that was cut off again by then.
constexpr Duration kTimeToRetest = 6s;

std::string plant_file;
std::string host_name;
bool undo = false;
Duration timeout = 5min;

std::string progress_of(const client::HostReport& report) {
  const auto count = [&](replica::Role role) {
    return std::ranges::count(report.seats, role,
                              [](const client::SeatReport& seat) { return seat.status.role; });
  };
  return fmt::format("primaries left: {}, standbys left: {}", count(replica::Role::primary),
                     count(replica::Role::standby));
}

std::runtime_error stopped_answering() {
  return std::runtime_error(host_name + " stopped answering. See `vplc status`");
}

[[noreturn]] void give_up(std::string_view why) {
  throw std::runtime_error(fmt::format(
      "{} still holds copies{}. It goes on draining unless you use --undo", host_name, why));
}

/// Another host may have died since the drain was accepted.
void require_way_out(const Session& session, std::uint32_t host) {
  const client::PlantStatus status = session.client.status(client::kSilenceTimeout);
  if (!status.hosts[host]) throw stopped_answering();
  if (status.hosts[host]->vacated) return;
  if (const auto objection = deploy::objection_to_draining(session.plant, status, host)) {
    give_up(", and " + *objection);
  }
}

/// The cut may have healed since.
void await_retest_of_cuts(const Session& session, std::uint32_t host) {
  const Instant deadline = Instant::clock::now() + std::min(timeout, kTimeToRetest);
  while (deploy::only_cuts_forbid_draining(session.plant, session.client.status(), host) &&
         Instant::clock::now() < deadline)
    std::this_thread::sleep_for(100ms);
}

void await_vacancy(const Session& session, std::uint32_t host, Instant deadline) {
  Instant stuck_at = kNever;
  for (std::string shown; Instant::clock::now() < deadline; std::this_thread::sleep_for(100ms)) {
    const std::optional<client::HostReport> report =
        session.client.report(host, client::kSilenceTimeout);
    if (!report) throw stopped_answering();
    if (!report->draining) throw std::runtime_error(host_name + " was put back into service");
    if (report->vacated) return;
    if (const std::string progress = progress_of(*report); progress != shown) {
      fmt::print("{}: {}\n", host_name, shown = progress);
      std::fflush(stdout);
    } else if (Instant::clock::now() >= stuck_at) {
      require_way_out(session, host);
    } else {
      continue;
    }
    stuck_at = Instant::clock::now() + kLongestPause;
  }
  give_up(" after " + format_duration(timeout));
}

/// The copies that have taken its place may be late for a while, as on a busy network.
void await_protection(const Session& session, std::uint32_t host, Instant deadline) {
  const Instant stuck_at = Instant::clock::now() + kLongestPause;
  for (;; std::this_thread::sleep_for(100ms)) {
    const client::PlantStatus status = session.client.status();
    const std::vector<std::string> names = deploy::unprotected_beside(session.plant, status, host);
    if (names.empty()) return;
    const auto objection = deploy::objection_to_draining(session.plant, status, host);
    if (Instant::clock::now() < (objection ? std::min(stuck_at, deadline) : deadline)) continue;
    throw std::runtime_error(fmt::format(
        "{} is empty, but {}{} has no standby{}. It stays drained unless you use --undo", host_name,
        names.front(), names.size() > 1 ? fmt::format(", like {} more,", names.size() - 1) : "",
        objection ? ": " + *objection : " after " + format_duration(timeout)));
  }
}

/// A host that has just been started opens its port only once it has loaded its programs.
client::Reply undrain_once_up(const Session& session, std::uint32_t host) {
  const Instant deadline = Instant::clock::now() + timeout;
  for (bool said = false;; std::this_thread::sleep_for(100ms)) {
    client::Reply reply = session.client.undrain(host);
    if (reply.done() || !reply.settled || Instant::clock::now() >= deadline) return reply;
    if (std::exchange(said, true)) continue;
    fmt::print(stderr, "vplc: waiting up to {} for {} to start. {}\n", format_duration(timeout),
               host_name, reply.message);
  }
}

int run() {
  const Session session(plant_file, plant::Access::operate);
  const std::uint32_t host = session.plant.host_index(host_name);
  if (!undo) await_retest_of_cuts(session, host);
  const client::Reply reply =
      require_done(undo ? undrain_once_up(session, host) : session.client.drain(host));
  if (!reply.message.empty()) fmt::print(stderr, "vplc: {}\n", reply.message);
  if (undo) {
    fmt::print("{} is back in service\n", host_name);
    return kDone;
  }
  const Instant deadline = Instant::clock::now() + timeout;
  await_vacancy(session, host, deadline);
  await_protection(session, host, deadline);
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
        {"--timeout", &timeout,
         "How long to wait for the copies to move, or with --undo for the host to start"},
    },
    run,
});

}  // namespace
}  // namespace vplc::cli
