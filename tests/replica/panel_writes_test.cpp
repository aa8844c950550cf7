#include "replica/calls/panel_writes.hpp"

#include <gtest/gtest.h>

namespace vplc::replica {
namespace {

using namespace std::chrono_literals;

Instant at(Duration time) {
  return Instant(1h) + time;
}

/// All come from one address, through one host.
PanelCommand write(std::uint32_t connection, Duration heard, std::uint32_t place = 0) {
  return {.connection = connection,
          .sets = true,
          .heard = at(heard),
          .arrived = at(heard + 1s),
          .written = {place, 1}};
}

TEST(PanelWrites, OneGivesWayToAnotherConnectionsSinceItsLastAnswer) {
  PanelWrites writes(Instant::min());
  writes.note_made(write(1, 0s), false, at(2s));
  EXPECT_TRUE(writes.may_undo_another(write(2, 1s)));
  EXPECT_FALSE(writes.may_undo_another(write(2, 3s)));
  EXPECT_FALSE(writes.may_undo_another(write(2, 1s, 1)));
  EXPECT_FALSE(writes.may_undo_another(write(1, 1s)));
}

TEST(PanelWrites, ARepeatGivesWayOnlyToAChange) {
  PanelWrites writes(Instant::min());
  writes.note_refused(write(2, 0s), at(1s));
  writes.note_made(write(1, 0s), false, at(3s));
  EXPECT_TRUE(writes.may_undo_another(write(2, 0s))) << "it was sent before the refusal";
  EXPECT_TRUE(writes.may_undo_another([] {
    PanelCommand late = write(2, 2s);
    late.arrived = at(1min);
    return late;
  }()));
  EXPECT_FALSE(writes.may_undo_another(write(2, 2s)));
  writes.note_made(write(1, 0s), true, at(3s));
  EXPECT_TRUE(writes.may_undo_another(write(2, 2s)));
}

TEST(PanelWrites, NoneIsForgottenAndALongSeriesDoesNotRefuseItself) {
  PanelWrites writes(Instant::min());
  for (std::uint32_t place = 0; place < 200; ++place) {
    EXPECT_FALSE(writes.may_undo_another(write(1, 0s, place)));
    writes.note_made(write(1, 0s, place), true, at(1s + place * 1ms));
  }
  for (std::uint32_t place = 0; place < 200; ++place)
    EXPECT_TRUE(writes.may_undo_another(write(2, 0s, place))) << place;
  EXPECT_FALSE(writes.may_undo_another(write(2, 0s, 200)));
}

}  // namespace
}  // namespace vplc::replica
