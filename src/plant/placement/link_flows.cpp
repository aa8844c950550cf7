#include "plant/placement/link_flows.hpp"

#include <algorithm>
#include <cmath>
#include <map>
#include <numeric>

#include "plant/placement/costs.hpp"

namespace vplc::plant {
namespace {

// These follow the protocol's: see wire/link_messages.hpp and replica/exchange.
constexpr std::size_t kBlockBytes = 64;
constexpr double kBytesPerDatagram = 20 * kBlockBytes;
constexpr double kMostBytesUnacknowledged = 256;
constexpr double kScansPerAcknowledgement = 32;
constexpr double kLeastMessagesPerReceiversScan = 4;
/// A message's own fields, and the number of a block.
constexpr double kMessageBytes = 46;
constexpr double kBytesPerBlock = 2;
/// What a receiver's scan changes of its note on one sender.
constexpr double kNoteBytes = 8;

/// All links from one sender to one receiver.
struct Bundle {
  std::uint32_t links = 0;
  double size = 0;
  Stirring stirring;
  /// The bytes of the variables that have not been measured.
  double unmeasured = 0;
};

Stirring stirring_of(const Bundle& bundle, const Controller& sender) {
  double bytes = bundle.unmeasured;
  if (sender.scan_bytes != 0) {
    double most = sender.scan_bytes;
    for (const CouplerMap& coupler : sender.io.couplers) most += coupler.inputs.size;
    bytes = std::min(bytes, most);
  }
  const Stirring& measured = bundle.stirring;
  const double scans = bytes > 0 ? 1 : std::min(measured.scans, 1.0);
  const double blocks = measured.block_bytes + kBlockBytes * std::ceil(bytes / kBlockBytes);
  return {scans, measured.bytes + bytes, std::min(blocks, scans * (bundle.size + bundle.links))};
}

void add_flows(const Bundle& bundle, Controller& sender, Controller& receiver) {
  const Stirring stirring = stirring_of(bundle, sender);
  const double rate = scans_per_second(sender);
  const double receivers_rate = scans_per_second(receiver);
  const double changes = rate * stirring.scans;
  const double change_bytes = changes > 0 ? stirring.block_bytes / stirring.scans : 0;
  const double quiet = std::min(rate - changes, kLeastMessagesPerReceiversScan * receivers_rate);
  const bool is_acknowledged = change_bytes > kMostBytesUnacknowledged;

  Traffic values{quiet + changes * std::ceil(change_bytes / kBytesPerDatagram)};
  // A small change is repeated until the next acknowledgement.
  const double sendings = is_acknowledged ? changes : changes + quiet;
  values.bytes = values.datagrams * kMessageBytes +
                 sendings * change_bytes * (1 + kBytesPerBlock / kBlockBytes);
  Traffic answers{is_acknowledged ? changes : (changes + quiet) / kScansPerAcknowledgement};
  answers.bytes = answers.datagrams * kMessageBytes;
  const double recorded =
      std::min(rate * stirring.bytes, receivers_rate * bundle.size) + receivers_rate * kNoteBytes;

  sender.flows.push_back({receiver.id, bundle.links, values, answers});
  receiver.flows.push_back({sender.id, bundle.links, answers, values, recorded});
}

}  // namespace

void add_change(Stirring& sum, ByteView before, ByteView after, double weight) {
  bool changed = false;
  for (std::size_t at = 0; at < before.size(); at += kBlockBytes) {
    const ByteView block = before.subspan(at, std::min(kBlockBytes, before.size() - at));
    const int bytes = std::transform_reduce(block.begin(), block.end(), &after[at], 0, std::plus(),
                                            std::not_equal_to());
    if (bytes == 0) continue;
    changed = true;
    sum.bytes += weight * bytes;
    sum.block_bytes += weight * kBlockBytes;
  }
  if (changed) sum.scans += weight;
}

void estimate_flows(Plant& plant, const SentVariables& known) {
  std::map<std::string_view, std::uint32_t> indexes;
  for (const std::uint32_t index : plant.all_controllers()) {
    indexes[plant.controllers[index].name] = index;
    plant.controllers[index].flows.clear();
  }
  for (Controller& receiver : plant.controllers) {
    std::map<std::uint32_t, Bundle> bundles;
    for (const IncomingLink& link : receiver.links.incoming) {
      const std::uint32_t sender = indexes.at(link.sender);
      const std::vector<OutgoingLink>& outgoing = plant.controllers[sender].links.outgoing;
      const auto place = std::ranges::lower_bound(outgoing, link.from, {}, &OutgoingLink::from);
      const SentVariable variable =
          known ? known(sender, place - outgoing.begin()) : SentVariable();
      Bundle& bundle = bundles[sender];
      ++bundle.links;
      bundle.size += variable.size;
      if (!variable.measured) {
        bundle.unmeasured += variable.size;
        continue;
      }
      bundle.stirring.scans += variable.measured->scans;
      bundle.stirring.bytes += variable.measured->bytes;
      bundle.stirring.block_bytes += variable.measured->block_bytes;
    }
    for (const auto& [sender, bundle] : bundles) {
      add_flows(bundle, plant.controllers[sender], receiver);
    }
  }
}

}  // namespace vplc::plant
