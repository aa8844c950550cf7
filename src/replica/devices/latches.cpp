#include "replica/devices/latches.hpp"

namespace vplc::replica {

void queue_edges(DeviceRecord& record, const EdgeCounts& edges) {
  for (std::size_t i = 0; i < edges.size(); ++i) {
    const std::uint64_t count = std::uint64_t{record.edges[i]} + edges[i];
    // A full queue drops whole pulses, so that the last level shown is still the true one.
    if (count > UINT8_MAX) record.news |= kStatusLostEdges;
    record.edges[i] = std::min<std::uint64_t>(count, UINT8_MAX - 1 + count % 2);
  }
}

void queue_edges(DeviceRecord& record, std::span<const std::uint16_t> bits, EdgeCounts edges,
                 ByteView inputs) {
  for (std::size_t i = 0; i < bits.size(); ++i) {
    const bool differs = has_bit(inputs[bits[i] / 8], bits[i] % 8) != has_bit(record.shown, i);
    if (((record.edges[i] + edges[i]) % 2 != 0) != differs) ++edges[i];
  }
  queue_edges(record, edges);
}

void drop_pulses(DeviceRecord& record) {
  for (std::size_t i = 0; i < record.edges.size(); ++i) {
    const int waiting = record.edges[i] + (has_bit(record.unseen, i) ? 1 : 0);
    if (waiting < 2) continue;
    record.news |= kStatusLostEdges;
    record.shown ^= record.unseen & bit(i);
    record.unseen &= ~bit(i);
    record.edges[i] = waiting % 2;
  }
}

void show_edges(DeviceRecord& record, std::span<const std::uint16_t> bits, ByteSpan inputs) {
  for (std::size_t i = 0; i < bits.size(); ++i) {
    if (record.edges[i] > 0 && !has_bit(record.unseen, i)) {
      --record.edges[i];
      record.shown ^= bit(i);
      record.unseen |= bit(i);
    }
    if (bits[i] / 8U >= inputs.size()) continue;
    std::uint8_t& byte = inputs[bits[i] / 8];
    if (has_bit(byte, bits[i] % 8) != has_bit(record.shown, i)) byte ^= bit(bits[i] % 8);
  }
}

}  // namespace vplc::replica
