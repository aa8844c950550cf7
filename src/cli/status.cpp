#include <fmt/format.h>

#include <algorithm>
#include <map>

#include "cli/survey.hpp"
#include "cli/table.hpp"
#include "client/lone_stop.hpp"
#include "client/silent_fields.hpp"

namespace vplc::cli {
namespace {

/// Reading a large description takes part of the second in which the answer is due. However slow
/// that was, a healthy host gets time enough not to be shown as down.
constexpr Duration kLongestWait = std::chrono::milliseconds(800);
constexpr Duration kShortestTimeout = std::chrono::milliseconds(300);
constexpr Duration kPatienceWithEtcd = std::chrono::milliseconds(250);

std::string plant_file;
bool as_json = false;

void print_hosts(const plant::Plant& plant, const client::PlantStatus& status) {
  std::vector<int> primaries(plant.hosts.size());
  std::vector<int> standbys(plant.hosts.size());
  for (const client::ControllerStatus& controller : status.controllers) {
    if (controller.primary) ++primaries[*controller.primary];
    for (const std::uint32_t host : controller.standbys) ++standbys[host];
  }
  std::vector<Row> rows{{"HOST", "RACK", "STATE", "PID", "PRIMARIES", "STANDBYS", "NOTES"}};
  for (std::size_t index = 0; index < plant.hosts.size(); ++index) {
    Row& row = rows.emplace_back(Row{plant.hosts[index].name, plant.hosts[index].rack, "down"});
    const std::optional<client::HostReport>& report = status.hosts[index];
    if (status.busy.contains(index)) {
      row.back() = "up";
      row.insert(row.end(), {"", "", "", client::kTooBusy});
    } else if (!report && !status.not_running.contains(index)) {
      row.back() = "unknown";
      row.insert(row.end(), {"", "", "", "it could not be asked, and may be running"});
    }
    if (!report) continue;
    row.back() = report->vacated ? "drained" : report->draining ? "draining" : "up";
    row.insert(row.end(),
               {std::to_string(report->pid), std::to_string(primaries[index]),
                std::to_string(standbys[index]), fmt::to_string(fmt::join(report->alarms, "; "))});
  }
  print_table(rows);
}

void note_stand_ins(const client::StandIns& stand_ins, std::vector<std::string>& notes) {
  std::vector<std::string_view> unreplaced;
  for (const auto& [home, host] : stand_ins) {
    if (host.empty()) {
      unreplaced.push_back(home);
    } else {
      notes.push_back(fmt::format("{} stands in for {}", host, home));
    }
  }
  if (!unreplaced.empty())
    notes.push_back(fmt::format("no host stands in for {}", fmt::join(unreplaced, ", ")));
}

void print_controllers(const plant::Plant& plant, const client::PlantStatus& status) {
  const auto host_name = [&](std::optional<std::uint32_t> host) {
    return host ? plant.hosts[*host].name : "-";
  };
  const auto host_names = [&](const std::vector<std::uint32_t>& hosts, std::string_view between) {
    std::vector<std::string> names;
    std::ranges::transform(hosts, std::back_inserter(names), host_name);
    return names.empty() ? "-" : fmt::to_string(fmt::join(names, between));
  };
  std::vector<Row> rows{
      {"CONTROLLER", "LINE", "PERIOD", "STATE", "PRIMARY", "STANDBYS", "EPOCH", "CYCLE", "NOTES"}};
  for (std::size_t index = 0; index < plant.controllers.size(); ++index) {
    const plant::Controller& controller = plant.controllers[index];
    const client::ControllerStatus& now = status.controllers[index];
    std::vector<std::string> notes;
    const auto note_couplers = [&](const std::vector<std::string>& names, std::string_view how) {
      if (names.size() == 1) notes.push_back(fmt::format("coupler {} is {}", names.front(), how));
      if (names.size() > 1) notes.push_back(fmt::format("{} couplers are {}", names.size(), how));
    };
    note_couplers(now.silent_couplers, "silent");
    note_couplers(now.locked_couplers, "locked safe");
    note_couplers(now.maybe_locked_couplers, "safe, and may be locked");
    if (!now.silent_links.empty()) {
      notes.push_back(
          fmt::format("links from {} are not valid", fmt::join(now.silent_links, ", ")));
    }
    if (now.stands_still) {
      notes.push_back("its scan thread stands still on " + host_name(now.primary));
    } else if (!now.unasked.empty()) {
      notes.push_back("it may be running on " + host_names(now.unasked, " or "));
    }
    if (!now.stranded.empty()) {
      notes.push_back(fmt::format("it may go on by itself once {} reaches the couplers and hosts",
                                  host_names(now.stranded, " or ")));
    }
    if (controller.restarts_unasked && now.state == client::State::lost) {
      notes.emplace_back("it may restart by itself");
    } else if (controller.restarts_unasked && !now.awaited.empty()) {
      notes.push_back("it restarts by itself once it hears " + host_names(now.awaited, " and ") +
                      ", or sooner");
    } else if (!now.awaited.empty()) {
      notes.push_back(
          fmt::format("if {} stopped it cleanly, it starts when that host is back or sooner, and "
                      "otherwise it is lost",
                      host_names(now.awaited, " or ")));
    }
    note_stand_ins(now.stand_ins, notes);
    if (now.lacks_second_standby()) notes.emplace_back("one standby of two");
    if (now.lacks_witness) notes.emplace_back("with no third host, it stops if its primary fails");
    if (now.stops_with_rack) notes.push_back("it stops if rack " + *now.stops_with_rack + " fails");
    if (now.lacks_inputs) notes.emplace_back("the program waits for inputs");
    if (now.halts.standby) notes.emplace_back("the program waits for a standby");
    if (now.halts.by_operator && now.halts != replica::Halts{.by_operator = true}) {
      notes.emplace_back("an operator has stopped it too");
    }
    if (has_lone_stop(controller, now)) notes.emplace_back("its stop may be on one disk only");
    if (now.outputs_unknown) notes.emplace_back("ALARM: a silent device's outputs may be on");
    if (now.totals.trips > 0) notes.push_back(fmt::format("trips: {}", now.totals.trips));
    if (now.forces > 0) notes.push_back(fmt::format("{} forced", now.forces));
    if (now.state == client::State::undeployed) notes.emplace_back("`vplc deploy` adds it");
    if (!now.fault.empty()) notes.push_back(now.fault);
    rows.push_back({controller.name, controller.line, format_duration(now.period),
                    std::string(name_of(now.state)), host_name(now.primary),
                    host_names(now.standbys, ","), std::to_string(wire::number(now.epoch)),
                    std::to_string(now.cycle), fmt::to_string(fmt::join(notes, "; "))});
  }
  // Trouble goes last, where a terminal leaves it in sight.
  std::stable_partition(rows.begin() + 1, rows.end(),
                        [](const Row& row) { return row[3] == "protected" && row.back().empty(); });
  print_table(rows);
}

void print_summary(const client::PlantStatus& status) {
  std::map<client::State, int> counts;
  for (const client::ControllerStatus& controller : status.controllers) ++counts[controller.state];
  std::vector<std::string> parts;
  parts.reserve(counts.size());
  for (const auto& [state, count] : counts) {
    parts.push_back(fmt::format("{} {}", count, name_of(state)));
  }
  const auto up =
      std::ssize(status.busy) +
      std::ranges::count_if(status.hosts, [](const auto& host) { return host.has_value(); });
  fmt::print("{} of {} hosts up. Controllers: {}\n", up, status.hosts.size(),
             fmt::join(parts, ", "));
  if (up == 0 && status.refusals.empty()) {
    fmt::print("The plant is stopped, or this machine cannot reach it.\n");
  }
}

int show(Survey survey) {
  const Session& session = *survey.session;
  client::PlantStatus& status = survey.status;
  client::mark_unknown(session.plant, status);
  client::mark_undeployed(session.plant, status);
  if (as_json) {
    fmt::print("{}", client::to_json(session.plant, status));
  } else {
    print_hosts(session.plant, status);
    fmt::print("\n");
    print_controllers(session.plant, status);
    fmt::print("\n");
    for (const std::string& field : client::silent_fields(session.plant, status)) {
      fmt::print("The field '{}' is down or cut off, or all its couplers are.\n", field);
    }
    print_summary(status);
  }
  for (const std::string& refusal : status.refusals) fmt::print(stderr, "vplc: {}\n", refusal);
  survey.require_no_doubt();
  return status.refusals.size() <= status.busy.size() ? kDone : kFailed;
}

int run() {
  const Instant deadline = Instant::clock::now() + kLongestWait;
  const plant::Plant local = deploy::read_own(plant_file, plant::seated_on({})).plant;
  const auto survey_by = [&](const deploy::Revision& revision) {
    return survey_plant(local, revision, plant::Access::read_only, [&] {
      return std::clamp(deadline - Instant::clock::now(), kShortestTimeout, client::kStatusTimeout);
    });
  };
  // An etcd that is frozen or cut off takes seconds to give up on. The hosts can tell sooner
  // whether this machine's copy will do.
  if (const auto copy = deploy::kept_if_silent(local, kPatienceWithEtcd)) {
    Survey survey = survey_by(*copy);
    if (!survey.outdated || !survey.doubt.empty()) return show(std::move(survey));
  }
  return show(survey_by(deploy::newest_known(local, deploy::Share{})));
}

const Registration kStatus({
    "status",
    "Show the hosts and controllers of a running plant",
    {plant_argument(plant_file), {"--json", &as_json, "Print JSON"}},
    run,
});

}  // namespace
}  // namespace vplc::cli
