#include "plant/placement/costs.hpp"

#include <cmath>

#include "base/bits.hpp"
#include "base/device_load.hpp"

namespace vplc::plant {
namespace {

// Fitted to the reference load on a virtual machine whose CPUs share no cache. journal/cpu-plan.md
// has the measurements.
/// A frame and an answer, each in a datagram of its own.
constexpr double kSecondsToSend = 5.5e-6;
constexpr double kSecondsToReceive = 2e-6;
/// A multicast, for each socket on the sender's own machine.
constexpr double kSecondsToCopy = 1.5e-6;
/// Inputs and outputs, and what a program loses by sharing its caches.
constexpr double kSecondsPerScan = 6e-6;
/// Whatever the number of its controllers. Their records share a few datagrams, as do their
/// acknowledgements.
constexpr double kLaneSecondsPerPeriod = 30e-6;
/// Finding or applying one scan's changes, with its checksum and its acknowledgement.
constexpr double kSecondsPerRecord = 3.5e-6;
constexpr double kSecondsPerRecordByte = 2e-9;
/// At each end of a link: for each scan, and for each byte that it sends.
constexpr double kSecondsPerLink = 20e-9;
constexpr double kSecondsPerLinkedByte = 1e-9;
/// From this period on, a copy finds nothing of its last scan in the caches.
constexpr Duration kColdPeriod = std::chrono::milliseconds(5);
constexpr double kSecondsWhenCold = 8e-6;
/// For one scan at one copy: its share of a round's wake-ups, with cold caches.
constexpr double kSecondsToWake = 100e-6;
constexpr double kFieldSecondsPerFrame = 8.5e-6;
constexpr double kFieldSecondsPerCoupler = 0.35e-6;
constexpr double kCheckerSecondsPerScan = 10e-6;
/// journal/device-simulator.md has the measurements.
constexpr double kCheckerSecondsPerExchange = 1e-6;
/// journal/two-networks.md has the measurements.
constexpr double kFactorOfTwoNetworks = 1.4;
/// Ethernet, IP, UDP, and vplc's own header and signature.
constexpr double kHeaderBytes = 130;
/// The same with a stock protocol's header.
constexpr double kStockHeaderBytes = 90;
constexpr double kPayloadBytes = 1'400;

double bits_of(double datagrams, double bytes) {
  return 8 * (datagrams * kHeaderBytes + bytes);
}

double cpu_of_flow(const Flow& flow, double rate) {
  return flow.out.datagrams * kSecondsToSend + flow.in.datagrams * kSecondsToReceive +
         (flow.out.bytes + flow.in.bytes) * kSecondsPerLinkedByte +
         rate * flow.links * kSecondsPerLink;
}

}  // namespace

double scans_per_second(const Controller& controller) {
  return 1000 / to_ms(controller.period);
}

double factor_of_networks(const Plant& plant) {
  return plant.networks.are_two() ? kFactorOfTwoNetworks : 1;
}

std::size_t copies_of(const Controller& controller, std::size_t hosts) {
  return std::min<std::size_t>(1 + controller.standbys, hosts);
}

Work work_of(const Plant& plant, const Controller& controller, std::size_t rank,
             std::size_t copies) {
  const double rate = scans_per_second(controller);
  double inputs = 0;
  double outputs = 0;
  for (const std::size_t number : Bits(controller.io.in_use())) {
    inputs += rate * controller.io.couplers[number].inputs.size;
    outputs += rate * controller.io.couplers[number].outputs.size;
  }
  double record = inputs + rate * controller.scan_bytes;
  for (const Flow& flow : controller.flows) record += flow.recorded_bytes;
  const double record_datagrams = rate * std::ceil(record / rate / kPayloadBytes);

  Work work;
  if (copies > 1) work.cpu += rate * kSecondsPerRecord + record * kSecondsPerRecordByte;
  if (controller.period >= kColdPeriod) work.cpu += rate * kSecondsWhenCold;
  if (rank == 0) {
    const auto standbys = static_cast<double>(copies - 1);
    work.cpu += rate * kSecondsPerScan;
    for (const Flow& flow : controller.flows) work.cpu += cpu_of_flow(flow, rate);
    work.bits_out += standbys * bits_of(record_datagrams, record);
    if (record > rate * kPayloadBytes) work.paced_bits = work.bits_out;
    work.bits_in += standbys * bits_of(rate, 0);
  } else {
    work.bits_in += bits_of(record_datagrams, record);
    work.bits_out += bits_of(rate, 0);
  }
  const double frames = rate * static_cast<double>(controller.io.segments.size());
  const std::size_t releaser = copies > 1 && plant.tuning.release == Release::by_standby ? 1 : 0;
  // A segment answers the primary, and a standby that is only watching.
  if (rank == 0 || (rank == 1 && releaser == 0)) {
    work.cpu += frames * kSecondsToReceive;
    work.bits_in += bits_of(frames, inputs);
  }
  if (rank == releaser) {
    work.cpu += frames * kSecondsToSend;
    work.bits_out += bits_of(frames, outputs);
  }
  if (rank == 0 && controller.io.is_direct()) {
    work.devices = cpu_of_devices(controller);
    for (const DeviceMap& device : controller.io.devices) {
      const CouplerMap& coupler = controller.io.couplers[device.coupler];
      const double messages = messages_per_second(device, controller.period);
      const double exchanges = device.is_cyclic() ? messages : rate;
      work.bits_in += 8 * (messages * kStockHeaderBytes + exchanges * coupler.inputs.size);
      work.bits_out += 8 * (messages * kStockHeaderBytes + exchanges * coupler.outputs.size);
    }
  }
  work.cpu = work.cpu * factor_of_networks(plant) + (rank == 0 ? controller.scan_load() : 0);
  return work;
}

std::vector<double> cpu_of_copies(const Plant& plant, const Controller& controller) {
  std::vector<double> loads(copies_of(controller, controller.seats.size()));
  for (std::size_t rank = 0; rank < loads.size(); ++rank) {
    loads[rank] = work_of(plant, controller, rank, loads.size()).cpu;
  }
  return loads;
}

Work work_between_hosts(const Flow& flow) {
  const double bits_out = bits_of(flow.out.datagrams, flow.out.bytes);
  // Only a transfer of several datagrams fills them by more than half.
  const bool is_paced = flow.out.bytes > flow.out.datagrams * kPayloadBytes / 2;
  return {.bits_out = bits_out,
          .bits_in = bits_of(flow.in.datagrams, flow.in.bytes),
          .paced_bits = is_paced ? bits_out : 0};
}

double cpu_saved_by_multicast(const Plant& plant, const Controller& controller) {
  if (!plant.tuning.multicast) return 0;
  double bytes = 0;
  for (const CouplerMap& coupler : controller.io.couplers) bytes += coupler.outputs.size;
  const double spared =
      static_cast<double>(controller.io.segments.size()) - 1 - std::floor(bytes / kPayloadBytes);
  return scans_per_second(controller) * std::max(spared, 0.0) * (kSecondsToSend - kSecondsToCopy);
}

double cpu_of_lane(Duration period) {
  return kLaneSecondsPerPeriod * 1000 / to_ms(period);
}

double cpu_of_waking(const Controller& controller) {
  const auto copies = static_cast<double>(copies_of(controller, controller.seats.size()));
  return copies * scans_per_second(controller) * kSecondsToWake;
}

double cpu_of_segment(const Controller& controller, const SegmentMap& segment) {
  const auto couplers = static_cast<double>(count_bits(segment.couplers));
  return scans_per_second(controller) *
         (kFieldSecondsPerFrame + couplers * kFieldSecondsPerCoupler);
}

double cpu_of_exchanges(const Controller& controller, double of_adapter, double of_modbus_request) {
  if (!controller.io.is_direct()) return 0;
  double cores = 0;
  for (const DeviceMap& device : controller.io.devices) {
    if (!has_bit(controller.io.in_use(), device.coupler)) continue;
    cores += messages_per_second(device, controller.period) *
             (device.is_cyclic() ? of_adapter : of_modbus_request);
  }
  return cores;
}

double cpu_of_devices(const Controller& controller) {
  return cpu_of_exchanges(controller, kSecondsPerAdapterPacket, kSecondsPerStockRequest);
}

double cpu_of_checking(const Controller& controller) {
  return controller.scan_load() + scans_per_second(controller) * kCheckerSecondsPerScan +
         cpu_of_exchanges(controller, kCheckerSecondsPerExchange, kCheckerSecondsPerExchange / 2);
}

}  // namespace vplc::plant
