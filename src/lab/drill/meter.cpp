#include "lab/drill/meter.hpp"

#include <algorithm>

#include "lab/drill/floor.hpp"

namespace vplc::drill {
namespace {

constexpr double kWholeStateBytes = 64 << 10;
constexpr double kNanosecondsPerUs = 1000;
constexpr double kMegabyte = 1 << 20;

double seconds(Duration time) {
  return to_ms(time) / 1000;
}

void add_device_costs(const Meter& first, const Meter& last, verify::Report& report) {
  const auto exchanges = static_cast<double>(last.exchanges - first.exchanges);
  if (exchanges == 0) return;
  const auto each = [&](std::int64_t ns) {
    return static_cast<double>(ns) / kNanosecondsPerUs / exchanges;
  };
  replica::HostWork work = last.traffic.work;
  work.add(first.traffic.work, -1);
  std::int64_t overhead_ns = work.background_ns;
  for (const replica::Work& lanes : work.lanes) overhead_ns += lanes.kernel_ns + lanes.own_ns;
  report.extra.insert({
      {"device_exchanges_per_second", exchanges / seconds(last.time - first.time)},
      {"device_connections_per_second",
       static_cast<double>(last.connections - first.connections) / seconds(last.time - first.time)},
      {"host_device_threads_us_per_exchange",
       each((last.hosts.device_cpu - first.hosts.device_cpu).count())},
      {"host_overhead_us_per_exchange", each(overhead_ns)},
      {"simulated_devices_us_per_exchange", each((last.devices.cpu - first.devices.cpu).count())},
      {"simulated_devices_packets_dropped", static_cast<double>(last.packets_dropped)},
  });
}

}  // namespace

Meter::Meter(const Supervisor& supervisor, Watcher& watcher) {
  // The hosts answer at once, though the call may go on waiting for a dead one.
  time = os::now();
  hosts = supervisor.host_usage();
  fields = supervisor.field_usage();
  devices = supervisor.device_usage();
  if (const devices::Board* board = supervisor.device_board()) {
    exchanges = board->gauges().exchanges;
    connections = board->gauges().connections;
    packets_dropped = board->gauges().dropped;
  }
  watcher.refresh();
  traffic = watcher.traffic();
  field_counters = supervisor.field_counters();
}

void add_costs(const plant::Plant& plant, const Meter& first, const Meter& last,
               verify::Report& report) {
  const auto growth = [&](std::uint64_t Traffic::*counter) {
    return static_cast<double>(last.traffic.*counter - first.traffic.*counter);
  };
  const double host_seconds =
      seconds(last.time - first.time) * static_cast<double>(plant.hosts.size());
  const field::Counters& field = last.field_counters;
  report.replication_bytes = last.traffic.replication_bytes - first.traffic.replication_bytes;
  report.extra.insert({
      {"host_cpu_seconds", seconds(last.hosts.cpu - first.hosts.cpu)},
      {"cores_per_host", seconds(last.hosts.cpu - first.hosts.cpu) / host_seconds},
      {"host_peak_resident_mb", static_cast<double>(last.hosts.peak_resident_bytes) / kMegabyte},
      {"datagrams_per_host_per_second", growth(&Traffic::datagrams_sent) / host_seconds},
      {"replication_percent_of_64kb_a_scan",
       100 * growth(&Traffic::replication_bytes) /
           (std::max(growth(&Traffic::scans), 1.0) * kWholeStateBytes)},
      {"host_datagrams_dropped", growth(&Traffic::datagrams_dropped)},
      {"field_cpu_seconds", seconds(last.fields.cpu - first.fields.cpu)},
      {"field_datagrams_dropped", static_cast<double>(field.dropped())},
      {"field_datagrams_covered", static_cast<double>(field.covered)},
      {"field_thread_stalls", static_cast<double>(field.thread_stalls)},
      {"field_thread_stall_ms_max", to_ms(field.longest_thread_stall)},
      {"field_answer_ms_max", to_ms(field.longest_wait)},
  });
  add_device_costs(first, last, report);
  for (std::size_t kind = 0; kind < field.effects.size(); ++kind) {
    // A field that was restarted counts from 0 again.
    const std::uint64_t before = std::min(first.field_counters.effects[kind], field.effects[kind]);
    report.extra.emplace(coupler::kEffectNames[kind], field.effects[kind] - before);
  }
}

void add_scan_costs(const plant::Plant& plant, const replica::HostWork& work,
                    verify::Report& report) {
  for (verify::PeriodReport& period : report.periods) {
    const auto first =
        std::ranges::find(plant.controllers, period.period, &plant::Controller::period);
    if (first == plant.controllers.end() || first->period_class >= work.lanes.size()) continue;
    const replica::Work& lanes = work.lanes[first->period_class];
    if (lanes.scans <= 0) continue;
    const auto each = [&](std::int64_t total) {
      return static_cast<double>(std::max<std::int64_t>(total, 0)) /
             static_cast<double>(lanes.scans);
    };
    const std::int64_t sharing = std::ranges::count(plant.controllers, first->period_class,
                                                    &plant::Controller::period_class);
    const std::int64_t background_ns = work.background_ns / std::ssize(plant.controllers) * sharing;
    period.cost = {.program_us = each(lanes.program_ns) / kNanosecondsPerUs,
                   .kernel_us = each(lanes.kernel_ns) / kNanosecondsPerUs,
                   .own_us = each(lanes.own_ns) / kNanosecondsPerUs,
                   .background_us = each(background_ns) / kNanosecondsPerUs,
                   .waiting_us = each(lanes.waiting_ns) / kNanosecondsPerUs,
                   .datagrams_sent = each(lanes.sent),
                   .datagrams_received = each(lanes.received),
                   .bytes_sent = each(lanes.sent_bytes),
                   .bytes_received = each(lanes.received_bytes)};
  }
}

void add_floors(const os::CpuList& cpus, verify::Report& report) {
  const auto floor_us = [&](double datagrams, double bytes, Duration DatagramCost::*side) {
    if (datagrams == 0) return 0.0;
    // Neighbours, and CPUs half the list apart, may be threads of one core.
    const DatagramCost cost = measure_floor(static_cast<std::size_t>(bytes / datagrams),
                                            {cpus.back(), cpus[(cpus.size() - 1) * 3 / 4]});
    return datagrams * static_cast<double>((cost.*side).count()) / kNanosecondsPerUs;
  };
  for (verify::PeriodReport& period : report.periods) {
    if (!period.cost) continue;
    verify::ScanCost& cost = *period.cost;
    try {
      cost.floor_us =
          floor_us(cost.datagrams_sent, cost.bytes_sent, &DatagramCost::send) +
          floor_us(cost.datagrams_received, cost.bytes_received, &DatagramCost::receive);
    } catch (const std::system_error& error) {
      say(error.what());
    }
  }
}

}  // namespace vplc::drill
