// What hosts of 0.7.0 and of every later release must have in common to pair. Do not change the
// numbers: docs/internals/releases.md says where new state and new messages go.
#include <gtest/gtest.h>

#include "replica/state/ledger.hpp"
#include "store/frames.hpp"

namespace vplc::replica {
namespace {

TEST(Frozen, TheVersionsAreThoseOfTheRelease) {
  EXPECT_EQ(wire::kHostProtocol, 3);
  EXPECT_EQ(wire::kCouplerProtocol, 1);
  EXPECT_EQ(store::format_at(Level::k0_7), 4);
  EXPECT_EQ(static_cast<int>(wire::Kind::saved), 16);
  EXPECT_EQ(static_cast<int>(wire::Kind::reset), 68);
}

#define EXPECT_AT(member, offset, size)        \
  EXPECT_EQ(offsetof(Ledger, member), offset); \
  EXPECT_EQ(sizeof(Ledger::member), size)

TEST(Frozen, TheLedgerIsLaidOutAsInTheRelease) {
  EXPECT_AT(time, 0, 8);
  EXPECT_AT(write_count, 8, 8);
  EXPECT_AT(fault_site, 16, 4);
  EXPECT_AT(fault_kind, 20, 1);
  EXPECT_AT(stopped, 21, 1);
  EXPECT_AT(final, 22, 1);
  EXPECT_AT(force_count, 23, 1);
  EXPECT_AT(sampled, 24, 448);
  EXPECT_AT(clocks, 472, 224);
  EXPECT_AT(valid_for, 696, 256);
  EXPECT_AT(roster, 952, 592);
  EXPECT_AT(strikes, 1544, 128);
  EXPECT_AT(writes, 1672, 3840);
  EXPECT_AT(forces, 5512, 2048);
  EXPECT_AT(edition, 7560, 8);
  EXPECT_AT(program_bytes, 7568, 8);
  EXPECT_AT(run_began, 7576, 8);
  EXPECT_AT(run_from, 7584, 8);
  EXPECT_AT(unheard, 7592, 24);
  EXPECT_AT(paused, 7616, 8);
  EXPECT_AT(unrun, 7624, 8);
  EXPECT_AT(birth, 7632, 8);
  EXPECT_AT(revision, 7640, 4);
  EXPECT_AT(stop_mark, 7644, 4);
  EXPECT_AT(panel_stops, 7648, 320);
  EXPECT_AT(presses, 7968, 320);
  EXPECT_AT(pedigree, 8288, 40);
  EXPECT_AT(devices, 8328, 5120);
  EXPECT_AT(device_permit, 13448, 8);
  EXPECT_AT(lost_scans, 13456, 8);
  EXPECT_AT(resumed_by, 13464, 8);
  EXPECT_AT(move, 13472, 8);
  EXPECT_AT(obeyed, 13480, 128);
  EXPECT_AT(given_up, 13608, 64);
  EXPECT_AT(tripped_in, 13672, 8);
  EXPECT_AT(faulted_in, 13680, 8);
  // Release 0.7.0 has one number of 8 bytes here, which is 0 or 1.
  EXPECT_AT(follows_doubt, 13688, 1);
  EXPECT_AT(level, 13689, 1);
  EXPECT_EQ(sizeof(Ledger), 13696);
  EXPECT_EQ(kLedgerBytes, 13696);
}

}  // namespace
}  // namespace vplc::replica
