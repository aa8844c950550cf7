#include "lab/drill/up.hpp"

#include <fmt/core.h>

#include <algorithm>

#include "base/error.hpp"
#include "deploy/agent/last_start.hpp"
#include "deploy/agent/level_of_files.hpp"
#include "deploy/archive/watch.hpp"
#include "lab/drill/cpu_note.hpp"
#include "lab/drill/recording_news.hpp"
#include "lab/drill/scratch.hpp"
#include "lab/drill/supervisor.hpp"
#include "lab/drill/watcher.hpp"
#include "lab/verify/chronicle.hpp"
#include "os/clock.hpp"
#include "plant/description/stand_in.hpp"
#include "plant/keys/certificate.hpp"
#include "plant/keys/keys.hpp"

namespace vplc::drill {
namespace {

using namespace std::chrono_literals;

constexpr Duration kLookEvery = 50ms;
constexpr Duration kReportEvery = 5s;
constexpr Duration kDemoDowntime = 10s;

/// A demo's address holds the operator's token, in the part that a browser keeps to itself.
std::string page_address(const plant::Plant& plant, bool demo) {
  return fmt::format("{}://{}/{}", plant::uses_tls(plant) ? "https" : "http",
                     format_address(plant.hosts.front().address),
                     demo ? "#token=" + plant::read_token(plant, plant::Access::operate) : "");
}

/// Until every controller is protected, or `look` returns false.
void follow_start(const plant::Plant& plant, const Supervisor& supervisor, Instant launched,
                  const std::function<bool()>& look) {
  const client::Client client(plant, plant::Access::read_only);
  const Watcher watcher(plant, client, supervisor.launch().cpus.spare);
  Instant next_report = os::now() + kReportEvery;
  std::string reported;
  while (!watcher.protected_since(launched)) {
    if (!look()) return;
    if (supervisor.failures() > 0) throw std::runtime_error("the plant did not start");
    if (os::now() < next_report) continue;
    next_report += kReportEvery;
    client::PlantStatus status = watcher.status();
    client::mark_unknown(plant, status);
    std::string states = count_states(plant, status);
    if (const auto silent = std::ranges::count_if(status.hosts, std::logical_not{}); silent > 0) {
      states += fmt::format(". Hosts that do not answer yet: {}", silent);
    } else if (std::ranges::count(status.controllers, client::State::lost,
                                  &client::ControllerStatus::state) > 0) {
      states += ". A lost one stays safe until `vplc resume`";
    }
    for (std::size_t host = 0; host < status.hosts.size(); ++host) {
      if (!status.hosts[host]) continue;
      for (const std::string& alarm : status.hosts[host]->alarms) {
        states += fmt::format("\n  {}: {}", plant.hosts[host].name, alarm);
      }
    }
    if (std::exchange(reported, states) != states) say("Controllers: " + states);
  }
  say(fmt::format("Running after {:.1f} s: {}. Ctrl-C stops the plant",
                  to_ms(os::now() - launched) / 1000, count_states(plant, watcher.status())));
}

plant::Plant plant_to_start(const deploy::Watch& watch) {
  const deploy::Revision& revision = watch.first();
  const auto is_deployed = [](const plant::Host& host) {
    return deploy::has_had_a_revision(host.data_folder);
  };
  if (revision.number == 0 && std::ranges::any_of(watch.local().hosts, is_deployed) &&
      deploy::last_kept(watch.local()).number == 0) {
    throw InputError(fmt::format("no revision was found. {}", deploy::kRunsNoFiles));
  }
  if (revision.description.empty()) return deploy::files_as_run(watch.local());
  plant::Plant plant = deploy::plant_of(revision, watch.local(), plant::every_controller);
  deploy::apply(revision, plant.cache_folder / "sources", plant.controllers);
  const bool edited = revision.description != plant::read_text(plant.file);
  say(fmt::format("Running revision {}{}", revision.number,
                  edited ? ". The description differs from it, until `vplc deploy`" : ""));
  return plant;
}

/// A revision that this machine cannot run is no reason to end the plant.
void take_up(const deploy::Revision& revision, const plant::Plant& local, Supervisor& supervisor) {
  try {
    supervisor.follow(deploy::plant_of(revision, local, plant::every_controller));
  } catch (const std::exception& error) {
    say(fmt::format("Revision {}: {}", revision.number, error.what()));
  }
}

}  // namespace

bool up(const plant::Plant& described, verify::MonitorOptions recording, UpOptions options,
        const os::Descriptor& stop) {
  const Instant launched = os::now();
  const bool records = recording.keep != verify::Keep::nothing;
  deploy::Watch watch(described);
  const plant::Plant plant = plant_to_start(watch);
  prepare_machine(plant);
  // As on a host, a stored program that this release refuses keeps only its own controller off.
  if (watch.first().number > 0) {
    plant::load_with_stand_ins(plant, plant.all_controllers());
  } else {
    plant::load_programs(plant, plant.all_controllers());
  }
  Launch launch{plan_cpus(plant, os::most_interrupted_first(os::allowed_cpus()), records),
                log_folder_of(plant)};
  launch.demo = options.demo;
  launch.accept_loss = options.accept_loss;
  std::optional<Scratch> rings;
  std::optional<verify::Monitor> monitor;
  std::optional<RecordingNews> news;
  std::optional<verify::Chronicle> chronicle;
  if (records) {
    recording.ring_folder = launch.ring_folder = rings.emplace(place_for_rings(plant)).path();
    recording.cpus = launch.cpus.spare;
    recording.reader_cpus = launch.cpus.readers;
    recording.check = false;
    news.emplace(monitor.emplace(plant, recording));
    chronicle.emplace(watch.first().description.empty() ? plant : described, recording.keep_folder,
                      watch.first());
    say(fmt::format("Recording up to {} MB in {}", recording.keep_bytes >> 20,
                    recording.keep_folder.string()));
  }
  say(fmt::format("Starting {} hosts, with their logs in {}", plant.hosts.size(),
                  launch.log_folder.string()));
  const os::Descriptor note = leave_note(plant, launch.cpus);
  Supervisor supervisor(plant, launch, stop);
  say(fmt::format("The web page is at {}", page_address(plant, options.demo)));
  const auto look = [&] {
    if (const auto revision = watch.take()) {
      if (chronicle) chronicle->catch_up();
      take_up(*revision, described, supervisor);
    }
    if (news) news->say_what_is_new();
    return supervisor.wait_until(os::now() + kLookEvery) && !supervisor.is_shut_down();
  };
  follow_start(plant, supervisor, launched, look);
  while (look()) {
    if (options.demo) supervisor.revive_hosts(kDemoDowntime);
  }
  const bool clean = supervisor.stop_cleanly();
  if (monitor && news && chronicle) {
    chronicle->catch_up();
    monitor->finish(os::now());
    news->say_what_is_new();
    say(news->summary());
  }
  say(clean ? "Stopped" : "Stopped, but not cleanly");
  return clean && !(news && news->failed());
}

}  // namespace vplc::drill
