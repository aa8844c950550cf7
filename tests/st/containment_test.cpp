// No program reaches memory that is not its own, and no client's value is changed on its way in.
#include <fmt/format.h>

#include "base/error.hpp"
#include "st/machine.hpp"

namespace vplc::st {
namespace {

using testing::HasSubstr;
using testing::ThrowsMessage;

TEST(LocatedParameter, OfABaseThatHasNoInstanceIsAtItsAddress) {
  Machine machine(R"(
    FUNCTION_BLOCK Display
    VAR_INPUT Text AT %QB0 : STRING[15]; END_VAR VAR_OUTPUT Rows AT %MW0 : INT; END_VAR
    END_FUNCTION_BLOCK
    FUNCTION_BLOCK Big EXTENDS Display Rows := 4; END_FUNCTION_BLOCK
    PROGRAM Main
    VAR b : Big; Panel : REFERENCE TO Display := b; Shown AT %QB0 : STRING[15]; n : INT; END_VAR
    Panel(Text := 'Bottle jammed', Rows => n);
    END_PROGRAM)");
  ASSERT_EQ(machine.scan(), "");
  EXPECT_EQ(machine.get_all("Shown n"), "'Bottle jammed' 4");
  EXPECT_THAT(ByteView(machine.image()).first(kLineBytes), testing::Each(0));
}

TEST(LocatedParameter, ReachesTheBaseThroughSuper) {
  Machine machine(R"(
    FUNCTION_BLOCK Base VAR_INPUT Level AT %MW0 : INT; END_VAR VAR_OUTPUT Seen : INT; END_VAR
    Seen := Level; END_FUNCTION_BLOCK
    FUNCTION_BLOCK Tank EXTENDS Base SUPER^(Level := 7); END_FUNCTION_BLOCK
    PROGRAM P VAR t : Tank; END_VAR t(); END_PROGRAM)");
  machine.scan();
  EXPECT_EQ(machine.get("t.Seen"), "7");
}

/// A chain of blocks, each of which calls itself `Depth` times through an interface first.
std::string nested_calls() {
  constexpr int kBlocks = 12;
  std::string heading = "METHOD M VAR_INPUT Left : INT; ";
  for (int at = 0; at < 600; ++at) heading += fmt::format("a{} : LINT; ", at);
  std::string source =
      "VAR_GLOBAL Depth, Ends : INT; END_VAR PROGRAM P G0.M(Left := Depth); END_PROGRAM\n";
  for (int at = 0; at < kBlocks; ++at) {
    source += fmt::format(
        "INTERFACE I{0} {1} END_VAR END_METHOD END_INTERFACE FUNCTION_BLOCK B{0} IMPLEMENTS I{0} "
        "{1} END_VAR IF Left > 0 THEN G{0}.M(Left := Left - 1); ELSE {2}; END_IF; END_METHOD "
        "END_FUNCTION_BLOCK VAR_GLOBAL O{0} : B{0}; G{0} : I{0} := O{0}; END_VAR\n",
        at, heading,
        at + 1 < kBlocks ? fmt::format("G{}.M(Left := Depth)", at + 1) : "Ends := Ends + 1");
  }
  return source;
}

TEST(Stack, CallsThatNeedTooMuchFaultAndShallowOnesGoOn) {
  Machine machine(nested_calls());
  machine.set("Depth", "30");
  EXPECT_THAT(machine.scan(), HasSubstr("over the limit of 4194304 bytes of stack"));
  machine.set("Depth", "2");
  EXPECT_EQ(machine.scan(20), "");
  EXPECT_EQ(machine.get("Ends"), "20");
}

class GivenValue : public testing::Test {
 protected:
  void write(std::string_view name, std::string_view text) {
    const Tag tag = machine_.program().find_tag(name);
    put_parts(tag, parse_parts(tag, text), machine_.image());
  }
  auto writing(std::string_view name, std::string_view text) {
    return [=, this] { write(name, text); };
  }

  Machine machine_{R"(
    TYPE Mode : (Auto := 1, Manual := 2); Lot : STRUCT Name : STRING[4]; n : SINT; END_STRUCT; END_TYPE
    FUNCTION_BLOCK Filler VAR CONSTANT Table : ARRAY[1..2] OF INT := [330, 500]; END_VAR VAR n : INT; END_VAR
    END_FUNCTION_BLOCK
    PROGRAM P VAR Lots : ARRAY[1..2] OF Lot; F : Filler; m : Mode;
    Reals : ARRAY[1..1] OF REAL; Head : INT(1..9); Modes : ARRAY[1..1] OF Mode; END_VAR END_PROGRAM)"};
};

TEST_F(GivenValue, IsRefusedAtAnyDepthIfItWouldBeCutOrWrapped) {
  EXPECT_THAT(writing("Lots", "[(Name := 'abcde')]"),
              ThrowsMessage<InputError>(HasSubstr("too long")));
  EXPECT_THAT(writing("Lots", "[(n := DINT#300)]"),
              ThrowsMessage<InputError>(HasSubstr("outside")));
  write("Lots", "[(Name := 'abcd', n := -128)]");
  EXPECT_EQ(machine_.get("Lots[1]"), "(Name := 'abcd', n := -128)");
}

TEST_F(GivenValue, IsNeitherArithmeticNorRoundedTwice) {
  EXPECT_THAT(writing("Lots", "[(n := 24-01-05)]"),
              ThrowsMessage<InputError>(HasSubstr("not a single value")));
  write("Reals", "[-7.038531e-26]");
  EXPECT_EQ(machine_.get("Reals"), "[-7.038531e-26]");
}

TEST_F(GivenValue, CannotBeOneBitOfASubrange) {
  EXPECT_FALSE(machine_.program().find_tag("Head.7").writable);
}

TEST_F(GivenValue, MayRepeatAConstantButNotChangeIt) {
  write("F", "(Table := [330, 500], n := 3)");
  EXPECT_THAT(writing("F", "(Table := [9])"),
              ThrowsMessage<InputError>(HasSubstr("Table is a constant")));
  EXPECT_EQ(machine_.get("F"), "(Table := [330, 500], n := 3)");
}

TEST_F(GivenValue, MayBeTheNumberThatAnEnumerationIsReadAs) {
  write("m", "INT#0");
  write("Modes", "[INT#-7]");
  EXPECT_EQ(machine_.get_all("m Modes"), "INT#0 [INT#-7]");
  EXPECT_THROW(write("m", "0"), InputError);
}

}  // namespace
}  // namespace vplc::st
