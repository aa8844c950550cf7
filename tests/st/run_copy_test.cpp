// What a restart or a change makes of half a run of a sliced task.
#include "st/run_copy.hpp"

#include <fmt/core.h>
#include <gtest/gtest-spi.h>
#include <gtest/gtest.h>

#include "base/file.hpp"
#include "st/carry_plan.hpp"
#include "st/runtime/temporary_folder.hpp"
#include "st/task_runs.hpp"

namespace vplc::st {
namespace {

using namespace std::chrono_literals;

constexpr std::string_view kSource = R"(
TYPE Bin : STRUCT Parts : ARRAY[0..3] OF DINT; END_STRUCT END_TYPE
VAR_GLOBAL RETAIN Ticks : DINT; Stock : {} := 100; Bins : Bin; Lent, Given : DINT; END_VAR
VAR_GLOBAL Request : BOOL; Table : ARRAY[0..44] OF BYTE; END_VAR
FUNCTION_BLOCK Count VAR_IN_OUT It : DINT; END_VAR VAR_OUTPUT Out : DINT; END_VAR
VAR RETAIN Calls : DINT; END_VAR
    It := It + 1; Calls := Calls + 1; Out := Calls;
END_FUNCTION_BLOCK
PROGRAM Quick VAR Seen : BOOL; END_VAR
    Ticks := Ticks + 1; Seen := Request OR Table[0] > 0; Request := FALSE;
END_PROGRAM
PROGRAM Mover VAR K, Sum : DINT; Counter : Count; END_VAR VAR RETAIN Shipped : DINT; END_VAR
    Stock := Stock - 1;
    Bins.Parts[K MOD 1] := Bins.Parts[0] + 1;
    Counter(It := Lent, Out => Given);
    {}
    FOR K := 1 TO 2000 DO Sum := Sum XOR K XOR Ticks; END_FOR;
    Shipped := Shipped + 1;
END_PROGRAM
CONFIGURATION C
  TASK Slow(CONTINUOUS := TRUE, SLICE := 1000);
  PROGRAM Q : Quick; PROGRAM M WITH Slow : Mover;
END_CONFIGURATION
)";

class HalfRun : public testing::Test {
 protected:
  std::shared_ptr<const Program> build(std::string_view stock_type, std::string_view more = "") {
    write_file(folder_.path() / "p.st", fmt::format(kSource, stock_type, more));
    return compile({folder_.path() / "p.st"}, {.period = 10ms, .cache_folder = folder_.path()});
  }
  void load(std::string_view more = "") {
    program_ = build("DINT", more);
    image_.assign(program_->initial_image().begin(), program_->initial_image().end());
    marks_.resize(image_.size());
  }
  void scan(int count = 1) {
    while (count-- > 0) ASSERT_FALSE(program_->scan(image_.data(), {}, marks_.data()));
  }
  static int value(const Program& program, const Bytes& image, std::string_view name) {
    const Tag tag = program.find_tag(name);
    return std::stoi(
        program.format(tag, ByteView(image).subspan(tag.region.offset, tag.region.size)));
  }
  /// From only those bytes that a disk would have.
  [[nodiscard]] Bytes carried(const Program& to, const CarryPlan& plan) const {
    Bytes stored(image_.size());
    stored[kRunFlagsAt] = image_[kRunFlagsAt];
    for (const auto [offset, size] : plan.sources())
      std::copy_n(&image_[offset], size, &stored[offset]);
    Bytes image(to.initial_image().begin(), to.initial_image().end());
    plan.apply(stored, image, nullptr);
    return image;
  }
  [[nodiscard]] int restarted(std::string_view name) const {
    return value(*program_, carried(*program_, warm_restart(*program_, *program_)), name);
  }

  TemporaryFolder folder_;
  std::shared_ptr<const Program> program_;
  Bytes image_;
  Bytes marks_;
};

TEST_F(HalfRun, ARestartAfterAnyScanFindsTheEndedRunsAndTheQuickTasksNewestValue) {
  load();
  for (int scans = 1; scans <= 100; ++scans) {
    scan();
    const int runs = value(*program_, image_, "M.Shipped");
    EXPECT_EQ(restarted("Ticks"), scans);
    EXPECT_EQ(restarted("Stock"), 100 - runs);
    for (const char* name : {"M.Shipped", "Bins.Parts[0]", "Lent", "Given", "M.Counter.Calls"})
      EXPECT_EQ(restarted(name), runs) << name << " after " << scans;
  }
  EXPECT_GT(restarted("M.Shipped"), 1);
  EXPECT_LT(restarted("M.Shipped"), 25);
}

TEST_F(HalfRun, AnEditedProgramGetsItUndoneByAStartOrAfterAFault) {
  load();
  scan(2);
  for (const char* type : {"DINT", "LINT"}) {
    const auto next = build(type);
    EXPECT_EQ(value(*next, carried(*next, warm_restart(*program_, *next)), "Stock"), 100);
    const CarryPlan change = plan_online_change(*program_, *next);
    EXPECT_EQ(value(*next, carried(*next, change), "Stock"), 99);
    image_[kRunFlagsAt] ^= kMidRun;
    EXPECT_EQ(value(*next, carried(*next, change), "Stock"), 100);
    image_[kRunFlagsAt] ^= kMidRun;
  }
}

TEST_F(HalfRun, ItStaysOnceAnotherTaskMayHaveActedOnIt) {
  // The digest takes these places in different ways.
  for (const char* change : {"Request := TRUE;", "Table[9] := 1;", "Table[17] := 1;",
                             "Table[25] := 1;", "Table[33] := 1;", "Table[44] := 1;"}) {
    load(change);
    scan(3);
    EXPECT_EQ(restarted("Stock"), 99) << change;
  }
}

TEST_F(HalfRun, ItStaysIfAHostHasBarredItsCopy) {
  load();
  image_[run_copies_of(*program_).front().offset] = RunCopy::barred;
  scan(2);
  EXPECT_EQ(restarted("Stock"), 99);
}

using KnownBugHalfRun = HalfRun;

// power-cut-leaves-half-a-run.md
TEST_F(KnownBugHalfRun, ItIsUndoneInAProgramWithPointers) {
  load("IF ADR(Sum) = ADR(K) THEN Sum := 0; END_IF;");
  scan(2);
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(restarted("Stock"), 100), "99");
}

}  // namespace
}  // namespace vplc::st
