// The latched inputs of a device that the primary drives. Their queue is part of the replicated
// state, so unlike a coupler's it needs no word that a scan was released.
#pragma once

#include "replica/devices/record.hpp"

namespace vplc::replica {

using EdgeCounts = std::array<std::uint32_t, kMaxLatchedBits>;

void queue_edges(DeviceRecord& record, const EdgeCounts& edges);
/// The same, with one more where that would not end at the level in `inputs`.
void queue_edges(DeviceRecord& record, std::span<const std::uint16_t> bits, EdgeCounts edges,
                 ByteView inputs);
/// Drops the whole pulses that wait.
void drop_pulses(DeviceRecord& record);
/// Moves each input that the program has seen on by an edge, and puts all into `inputs`, which may
/// be cut short.
void show_edges(DeviceRecord& record, std::span<const std::uint16_t> bits, ByteSpan inputs);

}  // namespace vplc::replica
