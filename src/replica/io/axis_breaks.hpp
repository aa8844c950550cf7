// Tells a program's axes of the breaks that they cannot see in their inputs:
//
//  - No scan has run for so long that the program's time stood still. All axes halt.
//  - A deploy has added or removed the coupler that gives an axis its position.
//  - That coupler has rebooted, or the link that gives the position is not valid.
//  - That coupler has been silent so long that it gets no outputs.
//  - A deploy is about to leave the axis's drive with no control word.
//
// It does so by patches that join the scan's writes, so a replay makes them too.
#pragma once

#include "replica/context.hpp"
#include "replica/state/departures.hpp"
#include "replica/state/image.hpp"
#include "st/carry_plan.hpp"
#include "st/drives.hpp"
#include "wire/patch.hpp"

namespace vplc::replica {

/// The patches of one scan's breaks, and its list of writes with those added.
struct BreakPatches {
  std::array<std::uint8_t, 4096> bytes{};
  std::size_t used = 0;
  std::array<ByteView, 512> writes{};
};

/// Serves one scan, and must last until that has been reported.
class AxisBreaks {
 public:
  /// Call it before each attempt at the scan.
  void begin() {
    exchanged = rebooted_ = 0;
    room_.reset();
  }
  /// A coupler that comes back from a silence with the life that it had has not rebooted.
  void note_roster(const Roster& last, const Roster& next, const Departures& departures);
  void halt_all(Image& image);
  void stop_drives(std::span<const st::LeftDrive> drives, Image& image);
  /// Call it once the image has this scan's inputs and links.
  void tell(const Edition& edition, const Context& context, Image& image);
  void add_to(std::span<const ByteView>& writes) {
    if (room_) [[unlikely]]
      writes = joined(writes);
  }

  /// The couplers that this scan adds or removes.
  CouplerSet exchanged;

 private:
  void put(Image& image, const wire::Patch& patch);
  /// Halts all axes instead, if there is no room left.
  void put_for_axis(Image& image, std::uint32_t offset, ByteView value);
  std::span<const ByteView> joined(std::span<const ByteView> writes);

  CouplerSet rebooted_;
  /// Only a scan with a break pays for it.
  std::optional<BreakPatches> room_;
};

}  // namespace vplc::replica
