#include "mqtt/retain_check.hpp"

#include <gtest/gtest.h>

#include "base/error.hpp"

namespace vplc::mqtt {
namespace {

/// The payloads, with a star before each that is taken for retained.
std::string verdicts(RetainCheck& check) {
  std::string text;
  for (const RetainCheck::Held& held : check.finish()) {
    text += (held.message.retained ? "*" : "") + held.message.payload + ' ';
  }
  return text;
}

TEST(RetainCheck, MarksWhatTheBrokerKeepsAndWhatThatMayHaveReplaced) {
  RetainCheck check;
  EXPECT_FALSE(check.begin());
  for (const char* const payload : {"before", "kept", "after"}) check.hold({"a", payload}, {});
  check.hold({"b", "kept"}, {});
  ASSERT_TRUE(check.begin());
  check.hear_kept({"a", "kept"});
  check.hear_kept({"b", "old"});
  EXPECT_EQ(verdicts(check), "*before *kept after kept ");
  EXPECT_FALSE(check.begin());
}

TEST(RetainCheck, ALaterCommandWaitsForAnAnswerOfItsOwn) {
  RetainCheck check;
  check.hold({"a", "first"}, {});
  check.hold({"b", "erased"}, {});
  ASSERT_TRUE(check.begin());
  check.hold({"a", "second"}, {});
  check.hold({"b", ""}, {});
  EXPECT_FALSE(check.begin());
  check.hear_kept({"a", "second"});
  EXPECT_EQ(verdicts(check), "*first *erased ");
  ASSERT_TRUE(check.begin());
  check.hear_kept({"a", "second"});
  EXPECT_EQ(verdicts(check), "*second * ");
}

TEST(RetainCheck, HoldsOnlySoMuch) {
  RetainCheck check;
  check.hold({"a", std::string(RetainCheck::kMostBytes, 'x')}, {});
  EXPECT_THROW(check.hold({"a", "x"}, {}), InputError);
  check.begin();
  check.finish();
  for (std::size_t count = 0; count < RetainCheck::kMostCommands; ++count) {
    check.hold({"a", "x"}, {});
  }
  EXPECT_THROW(check.hold({"a", "x"}, {}), InputError);
}

}  // namespace
}  // namespace vplc::mqtt
