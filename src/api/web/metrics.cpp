#include "api/web/metrics.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <bit>

#include "history/seat_watch.hpp"

namespace vplc::api::web {
namespace {

using replica::Milestone;
using replica::Role;

constexpr double kNanosecond = 1e-9;

std::string label(std::string_view name, std::string_view value) {
  std::string text = fmt::format("{}=\"", name);
  for (const char letter : value) {
    if (letter == '\\' || letter == '"' || letter == '\n') text += '\\';
    text += letter == '\n' ? 'n' : letter;
  }
  return text + '"';
}

/// The format wants all samples of a metric together, after its description.
class Exposition {
 public:
  explicit Exposition(std::string_view host) : host_(label("host", host)) {}

  /// A name that ends in `_total` is a counter's.
  void begin(std::string_view name, std::string_view help, std::string_view type = "gauge") {
    name_ = name;
    text_ += fmt::format("# HELP vplc_{0} {1}\n# TYPE vplc_{0} {2}\n", name, help,
                         name.ends_with("_total") ? "counter" : type);
  }

  /// `labels` is empty, or starts with a comma.
  void sample(auto value, std::string_view labels = "", std::string_view suffix = "") {
    text_ += fmt::format("vplc_{}{}{{{}{}}} {}\n", name_, suffix, host_, labels, +value);
  }

  void single(std::string_view name, std::string_view help, auto value) {
    begin(name, help);
    sample(value);
  }

  std::string take() { return std::move(text_); }

 private:
  std::string host_;
  std::string_view name_;
  std::string text_;
};

std::string program_label(std::uint64_t edition) {
  return "," + label("program", fmt::format("{:016x}", edition));
}

/// A controller that this host may hold a copy of.
struct Seat {
  const plant::Controller* controller;
  std::string labels;
  replica::SeatStatus status;
  /// Those that it has counted, even if it has no copy now.
  std::uint64_t trips = 0;
  bool stands_still = false;
  bool lacks_couplers = false;
  Duration period{};
};

std::vector<Seat> seats_of(const plant::Plant& plant, std::uint32_t host,
                           const client::HostReport& report) {
  std::vector<Seat> seats;
  for (const plant::Controller& controller : plant.controllers) {
    if (std::ranges::count(controller.seats, host) == 0) continue;
    const auto found = std::ranges::find(report.seats, controller.id,
                                         [](const auto& seat) { return seat.status.controller; });
    seats.push_back({&controller,
                     fmt::format(",{},{}", label("controller", controller.name),
                                 label("line", controller.line)),
                     found != report.seats.end() ? found->status : replica::SeatStatus{}});
    seats.back().trips = seats.back().status.activity.trips;
    seats.back().stands_still = found != report.seats.end() && found->stands_still;
    seats.back().lacks_couplers = found != report.seats.end() && !found->silent_couplers.empty();
    seats.back().period = found != report.seats.end() ? found->period : controller.period;
    const auto vacant =
        std::ranges::find(report.vacant, controller.id, &client::VacantSeat::controller);
    if (vacant != report.vacant.end()) seats.back().trips = vacant->totals.trips;
  }
  return seats;
}

void add_networks(Exposition& out, const std::vector<net::NetworkHealth>& networks) {
  const auto add = [&](std::string_view name, std::string_view help, const auto& value_of) {
    out.begin(name, help);
    for (const net::NetworkHealth& each : networks)
      out.sample(value_of(each), "," + label("network", each.name));
  };
  add("host_paths_up", "Hosts and segments that answer on this network.",
      [](const auto& each) { return each.paths_up; });
  add("host_paths_down", "Hosts and segments that answer only on the other network.",
      [](const auto& each) { return each.paths_down.size(); });
  add("host_probes_lost_total", "Probes that were answered only on the other network.",
      [](const auto& each) { return each.probes_lost; });
}

void add_host(Exposition& out, const client::HostReport& report) {
  const replica::Counters& counters = report.counters;
  const auto reached = [&](Milestone milestone) {
    return counters.milestones[static_cast<std::size_t>(milestone)];
  };
  out.single("host_draining", "1 while the host is draining.", report.draining);
  // Every deploy raises that alarm for a moment, so it has a metric and a rule of its own.
  out.single("host_alarms", "Alarms that the host has raised, apart from outdated programs.",
             report.alarms.size() - (report.outdated.empty() ? 0 : 1));
  out.begin("host_key", "1 for the id of its host.key, which all hosts must share.");
  out.sample(1, "," + label("key", report.key_id));
  out.begin("host_program", "1 for each program that the host has.");
  for (const std::uint64_t edition : report.editions) out.sample(1, program_label(edition));
  out.single("host_scans_total", "Scans run.", counters.scans);
  out.single("host_degraded_scans_total", "Scans run with no standby.", counters.degraded_scans);
  out.single("host_missed_periods_total", "Periods with no scan.", counters.missed_periods);
  out.single("host_takeovers_total", "Controllers taken over from a silent primary.",
             reached(Milestone::took_over));
  out.single("host_handovers_total", "Controllers taken over by agreement.",
             reached(Milestone::handed_over));
  out.single("host_state_mismatches_total", "Copies that failed a checksum.",
             reached(Milestone::mismatch));
  out.single("host_replication_bytes_total", "Bytes sent to other hosts.",
             counters.replication_bytes);
  out.single("host_datagrams_sent_total", "Datagrams sent.", counters.datagrams_sent);
  out.single("host_send_errors_total", "Datagrams that the kernel would not send.",
             report.send_errors);
  out.single("host_receive_overflows_total", "Datagrams that found a receive buffer full.",
             report.overflows);
  add_networks(out, report.networks);
  constexpr std::array<std::string_view, wire::kReceiptKinds> kReceipts{"accepted", "malformed",
                                                                        "forged", "replayed"};
  out.begin("host_datagrams_received_total", "Datagrams received, by what became of them.");
  for (std::size_t kind = 0; kind < kReceipts.size(); ++kind) {
    out.sample(counters.received[kind], "," + label("receipt", kReceipts[kind]));
  }
}

void add_states(Exposition& out, const std::vector<Seat>& primaries) {
  out.begin("controller_state", "1 for the state that the primary is in.");
  for (const Seat& seat : primaries) {
    const bool is_in_doubt =
        seat.stands_still ||
        (seat.status.may_be_deposed && (seat.lacks_couplers || !is_running(seat.status.state)));
    const client::State state =
        is_in_doubt ? client::State::unknown : client::state_of(seat.status.state);
    out.sample(1, seat.labels + "," + label("state", name_of(state)));
  }
  out.begin("controller_halted", "1 for each reason why its program does not run, and else 0.");
  for (const Seat& seat : primaries) {
    const replica::Halts& halts = seat.status.halts;
    for (const auto& [reason, holds] : {std::pair{"operator", halts.by_operator},
                                        {"fault", halts.fault},
                                        {"inputs", halts.inputs},
                                        {"link", halts.link},
                                        {"standby", halts.standby}}) {
      out.sample(holds, seat.labels + "," + label("reason", reason));
    }
  }
  out.begin("controller_program", "1 for the program that the primary runs.");
  for (const Seat& seat : primaries)
    out.sample(1, seat.labels + program_label(seat.status.edition));
  out.begin("controller_standbys_wanted", "Standbys that it has when all is well.");
  for (const Seat& seat : primaries) {
    out.sample(client::standbys_wanted(*seat.controller, seat.status), seat.labels);
  }
  out.begin("controller_standbys", "Standbys that are in sync.");
  for (const Seat& seat : primaries) {
    const std::array seats{seat.status.standby, seat.status.second_standby};
    out.sample(std::ssize(seats) - std::ranges::count(seats, wire::kNoSeat), seat.labels);
  }
  out.begin("controller_period_seconds", "The period.");
  for (const Seat& seat : primaries) out.sample(to_ms(seat.period) / 1000, seat.labels);
  out.begin("controller_silent_couplers", "Couplers that the primary does not hear.");
  for (const Seat& seat : primaries) {
    out.sample(count_bits(seat.controller->io.in_use() & ~seat.status.valid_couplers), seat.labels);
  }
  out.begin("controller_silent_links", "Controllers whose links to this one are not valid.");
  for (const Seat& seat : primaries)
    out.sample(std::popcount(seat.status.silent_feeds), seat.labels);
}

void add_exposure(Exposition& out, const plant::Plant& plant, const std::vector<Seat>& primaries) {
  out.begin("controller_lacks_witness",
            "1 while no coupler or third host could elect its standby.");
  for (const Seat& seat : primaries) out.sample(seat.status.lacks_witness, seat.labels);
  out.begin("controller_cut_off_hosts", "Hosts of the controller that cannot reach its couplers.");
  for (const Seat& seat : primaries) out.sample(std::popcount(seat.status.cut_off), seat.labels);
  out.begin("controller_stops_with_rack", "1 while it would not outlive the loss of some rack.");
  for (const Seat& seat : primaries) {
    out.sample(history::vital_rack(plant, *seat.controller, seat.status).has_value(), seat.labels);
  }
}

void add_trips(Exposition& out, const std::vector<Seat>& seats, history::History* history) {
  out.begin("controller_trips_total", "Expired watchdogs that couplers have reported.");
  for (const Seat& seat : seats) out.sample(seat.trips, seat.labels);
  // The host that counted it may die before it is scraped.
  out.begin("controller_last_trip_timestamp_seconds",
            "By the plant's history, or 0 if that has none.");
  if (history == nullptr) return;
  for (const Seat& seat : seats) {
    const history::Time time = history::last_trip(history->log(), *seat.controller);
    out.sample(std::chrono::duration<double>(time).count(), seat.labels);
  }
}

void add_activity(Exposition& out, const std::vector<Seat>& copies) {
  out.begin("controller_scan_seconds_total", "Time spent in scans.");
  for (const Seat& seat : copies) {
    out.sample(static_cast<double>(seat.status.activity.scan_ns) * kNanosecond, seat.labels);
  }
  out.begin("controller_dropped_answers_total",
            "Malformed, late or foreign answers of its devices.");
  for (const Seat& seat : copies) out.sample(seat.status.activity.dropped_answers, seat.labels);
  out.begin("controller_gap_periods", "Time between two scans' outputs.", "histogram");
  for (const Seat& seat : copies) {
    const replica::Activity& activity = seat.status.activity;
    std::uint64_t count = 0;
    for (std::size_t bucket = 0; bucket < activity.gaps.size(); ++bucket) {
      count += activity.gaps[bucket];
      const std::string edge =
          bucket < replica::kGapEdges.size()
              ? fmt::format("{:#}", static_cast<double>(replica::kGapEdges[bucket]) / 100)
              : "+Inf";
      out.sample(count, seat.labels + "," + label("le", edge), "_bucket");
    }
    out.sample(to_ms(Duration(activity.gap_sum_ns)) / to_ms(seat.period), seat.labels, "_sum");
    out.sample(count, seat.labels, "_count");
  }
}

}  // namespace

std::string encode_metrics(const plant::Plant& plant, std::uint32_t host,
                           const client::HostReport& report, history::History* history) {
  Exposition out(plant.hosts[host].name);
  add_host(out, report);
  std::vector<Seat> seats = seats_of(plant, host, report);
  out.begin("controller_primary", "1 on the primary, and 0 on the controller's other hosts.");
  for (const Seat& seat : seats) out.sample(seat.status.role == Role::primary, seat.labels);
  add_trips(out, seats, history);
  // A standby shows its zeros, or Prometheus would not see the increase that a takeover brings.
  std::erase_if(seats, [](const Seat& seat) { return seat.status.role == Role::vacant; });
  add_activity(out, seats);
  std::erase_if(seats, [](const Seat& seat) { return seat.status.role != Role::primary; });
  add_states(out, seats);
  add_exposure(out, plant, seats);
  out.begin("controller_locked_couplers", "Couplers that stay safe although they are driven.");
  for (const Seat& seat : seats) {
    const auto own = std::ranges::find(report.seats, seat.controller->id,
                                       [](const auto& each) { return each.status.controller; });
    out.sample(own->locked_couplers.size(), seat.labels);
  }
  out.begin("controller_outdated",
            "1 while the primary does not run the newest revision's program.");
  for (const Seat& seat : seats)
    out.sample(report.outdated.contains(seat.controller->id), seat.labels);
  return out.take();
}

}  // namespace vplc::api::web
