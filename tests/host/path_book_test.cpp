#include "host/paths/path_book.hpp"

#include <gmock/gmock.h>

namespace vplc::host {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;
using testing::IsEmpty;
using testing::Pair;

class Paths : public testing::Test {
 protected:
  auto alarms_after(int rounds, const PathBook::Round& round,
                    net::Cabling cabling = net::Cabling::sound) {
    for (; rounds > 0; --rounds) book_.add(round, cabling);
    return book_.health().alarms;
  }

  PathBook book_;
};

TEST_F(Paths, ThreeMissesRaiseAnAlarmAndOneAnswerEndsIt) {
  const PathBook::Round cut{{"one", {true, false}}, {"two", {true, true}}};
  EXPECT_THAT(alarms_after(2, cut), IsEmpty());
  EXPECT_THAT(alarms_after(1, cut), ElementsAre(Pair("network_b", "network b does not reach one")));
  EXPECT_EQ(book_.health().networks[1].paths_up, 1);
  EXPECT_THAT(alarms_after(1, {{"one", {true, true}}}), IsEmpty());
  EXPECT_EQ(book_.health().networks[1].probes_lost, 3);
}

TEST_F(Paths, AMachineThatIsSilentOnBothBlamesNeither) {
  EXPECT_THAT(alarms_after(3, {{"one", {false, true}}, {"two", {false, true}}}),
              ElementsAre(Pair("network_a", HasSubstr("nothing answers it on network a"))));
  EXPECT_THAT(alarms_after(3, {{"one", {}}, {"two", {}}}), IsEmpty());
  EXPECT_EQ(book_.health().networks[1].paths_up, 0);
}

TEST_F(Paths, AMachineThatIsHeardButAnswersNoTestIsAnAlarm) {
  const PathBook::Round silent{{"heard", {}}, {"dead", {}}};
  for (std::uint32_t round = 0; round < PathBook::kRoundsUntested; ++round) {
    EXPECT_THAT(book_.health().alarms, IsEmpty());
    book_.add(silent, net::Cabling::sound, {"heard"});
  }
  EXPECT_THAT(book_.health().alarms,
              ElementsAre(Pair("network_untested", HasSubstr("its paths to heard, so"))));
  EXPECT_THAT(alarms_after(1, silent), IsEmpty());
}

TEST_F(Paths, CablesThatAreBeingMovedRaiseNoAlarm) {
  EXPECT_THAT(alarms_after(2, {}, net::Cabling::joined), IsEmpty());
  EXPECT_THAT(alarms_after(2, {}, net::Cabling::swapped), IsEmpty());
  EXPECT_THAT(alarms_after(1, {}, net::Cabling::swapped),
              ElementsAre(Pair("network_cabling", HasSubstr("swapped"))));
}

}  // namespace
}  // namespace vplc::host
