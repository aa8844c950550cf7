#include "replica/io/test_names.hpp"

#include <gmock/gmock.h>

#include <set>

namespace vplc::replica {
namespace {

TEST(TestNames, AnEchoOfAnEarlierTestCannotBeTakenForThatOfTheNext) {
  // Several tests for one scan, one for each, and one now and then.
  for (const Cycle scans_in_eight_tests : {0, 3, 8, 24}) {
    for (Cycle first = 14; first < 40; ++first) {
      TestNames names;
      std::set<Cycle> named;
      for (Cycle test = 0; test < 8; ++test) {
        const Cycle held = first + test * scans_in_eight_tests / 8;
        const Cycle name = names.next(held);
        EXPECT_TRUE(named.insert(name).second) << "test " << test << " from " << first;
        EXPECT_GT(name, Reach::kCycle);
        EXPECT_LE(name, held - 4);
      }
    }
  }
}

}  // namespace
}  // namespace vplc::replica
