#include "replica/exchange/inlet_value.hpp"

#include <fmt/core.h>
#include <gtest/gtest.h>

#include "base/file.hpp"
#include "base/random.hpp"
#include "st/runtime/temporary_folder.hpp"

namespace vplc::replica {
namespace {

constexpr std::string_view kSource = R"(
TYPE Table : ARRAY[0..999] OF DINT; END_TYPE
FUNCTION Spoil VAR_IN_OUT Given : Table; END_VAR Given[500] := Given[500] + 1; END_FUNCTION
FUNCTION_BLOCK Store
VAR_INPUT Got : Table; END_VAR
METHOD Bump Got[999] := Got[999] + 1; END_METHOD
END_FUNCTION_BLOCK
PROGRAM P
VAR
    {}
    Odd : BYTE; Holder : Store; Blank : Table; Flags : BYTE;
    Address : POINTER TO DINT; Alias : REFERENCE TO Table; Scans : DINT;
END_VAR
    Scans := Scans + 1;
    {}
END_PROGRAM
)";

/// A receiver of one link, scan by scan.
class LinkedVariable : public testing::Test {
 protected:
  Edition edition(std::string_view path, std::string_view code, std::string_view before = "") {
    const std::filesystem::path file = folder_.path() / "p.st";
    write_file(file, fmt::format(kSource, before, code));
    const auto compiled = st::compile({file}, {.cache_folder = folder_.path()});
    const st::Tag tag = compiled->find_tag(path);
    const st::Inlet inlet{
        .name = tag.name, .own_key = st::link_key_of(path, tag), .end = st::link_end_of(tag)};
    const auto program = st::with_links(compiled, {.feeds = {{.inlets = {inlet}}}});
    const ByteView initial = program->initial_image();
    return make_edition(program, std::make_shared<Bytes>(initial.begin(), initial.end()));
  }

  void change_to(const Edition& next) {
    image_.settle();
    image_.change_program(
        next, program_ ? st::plan_online_change(*program_, *next.program) : st::CarryPlan());
    program_ = next.program;
    take_over();
  }

  void take_over() {
    value_.emplace(inlet());
    follows_ = false;
  }

  /// Returns the variable as the program found it.
  Bytes scan(ByteView news = {}) {
    image_.settle();
    value_->recall(image_, std::exchange(follows_, true));
    if (!news.empty()) value_->give(image_, 0, news);
    value_->write(image_, patcher_);
    const st::LinkEnd end = inlet().end;
    const ByteView variable = image_.program().subspan(end.region.offset, end.region.size);
    Bytes found(variable.begin(), variable.end());
    if (end.mask != 0xff) found[0] = (found[0] & end.mask) != 0 ? 1 : 0;
    EXPECT_FALSE(program_->scan(image_.program().data(), {}, image_.program_marks()));
    value_->note_difference(image_, patcher_);
    Bytes buffer(image_.most_delta_bytes());
    record_bytes_ = image_.capture(++cycle_, buffer).size();
    return found;
  }

  /// No byte is the same as in the last.
  Bytes fresh_table() {
    ++tables_;
    Bytes table(4000);
    for (std::size_t at = 0; at < table.size(); ++at) table[at] = at + tables_;
    return table;
  }

  const st::Inlet& inlet() { return program_->links()->feeds[0].inlets[0]; }

  st::TemporaryFolder folder_;
  Image image_{32 << 10};
  std::shared_ptr<const st::Program> program_;
  std::optional<InletValue> value_;
  Patcher patcher_;
  bool follows_ = false;
  Cycle cycle_ = 0;
  std::size_t tables_ = 0;
  std::size_t record_bytes_ = 0;
};

TEST_F(LinkedVariable, HasTheLinksValueHoweverTheProgramOverwritesIt) {
  for (const std::string_view code :
       {"Holder.Got := Blank;", "Holder.Got[Scans * 37 MOD 1000] := -Scans;", "Spoil(Holder.Got);",
        "Holder.Bump();", "Holder(Got := Blank);", "Alias REF= Holder.Got; Alias[0] := Scans;",
        "Address := ADR(Blank) - 40; Address^ := Scans;"}) {
    change_to(edition("Holder.Got", code));
    Random random(1);
    Bytes table;
    for (int scans = 0; scans < 60; ++scans) {
      const bool has_news = scans == 0 || random.chance(0.2);
      if (has_news) table = fresh_table();
      if (random.chance(0.3)) take_over();
      ASSERT_EQ(scan(has_news ? table : Bytes()), table) << code << ", scan " << scans;
      ASSERT_FALSE(std::ranges::equal(
          image_.program().subspan(inlet().end.region.offset, table.size()), table))
          << code;
    }
  }
}

TEST_F(LinkedVariable, TakesNewsThatEqualWhatTheProgramLeft) {
  change_to(edition("Holder.Got", "IF Scans = 1 THEN Holder.Got := Blank; END_IF;"));
  scan(fresh_table());
  const Bytes blank(4000);
  EXPECT_EQ(scan(blank), blank);
  take_over();
  EXPECT_EQ(scan(), blank);
}

TEST_F(LinkedVariable, KeepsItsValueThroughAnOnlineChangeThatMovesIt) {
  change_to(edition("Holder.Got", "Holder.Got := Blank;"));
  const Bytes table = fresh_table();
  scan(table);
  change_to(edition("Holder.Got", "", "More : Table;"));
  EXPECT_EQ(scan(), table);

  change_to(edition("Lamp", "Lamp := FALSE;", "Lamp AT %IX0.1 : BOOL;"));
  scan(Bytes{1});
  for (const std::string_view lamp : {"Lamp AT %IX3.5 : BOOL;", "Lamp : BOOL;"}) {
    change_to(edition("Lamp", "Lamp := FALSE;", lamp));
    EXPECT_EQ(scan(), Bytes{1}) << lamp;
  }
}

TEST_F(LinkedVariable, IsHeldFromWhenADeployAddsItsLink) {
  change_to(edition("Flags.2", "Holder.Got[3] := Holder.Got[3] + 5;"));
  scan();
  change_to(edition("Holder.Got", "Holder.Got[3] := Holder.Got[3] + 5;"));
  const Bytes held = scan();
  EXPECT_EQ(held[12], 5);
  EXPECT_EQ(scan(), held);
}

TEST_F(LinkedVariable, IsHeldOnlyInTheMemoryThatTheChecksumCovers) {
  change_to(edition("Holder.Got", "Holder.Got := Blank;"));
  const Bytes table = fresh_table();
  scan(table);
  // What it has outside the image now differs from the image, as after damage.
  Image other(32 << 10);
  value_->give(other, 0, fresh_table());
  EXPECT_EQ(scan(), table);
}

TEST_F(LinkedVariable, IsReplicatedOnceIfNothingOverwritesIt) {
  change_to(edition("Holder.Got", "Address := ADR(Blank); Address^ := Holder.Got[7];"));
  scan();
  scan(fresh_table());
  scan(fresh_table());
  EXPECT_LT(record_bytes_, 4000 * 5 / 4);
  take_over();
  scan();
  EXPECT_LT(record_bytes_, 20U);
}

}  // namespace
}  // namespace vplc::replica
