// After any edit, a deploy, a start and a restore keep the same values, and name the same losses.
#include <fmt/format.h>

#include <random>
#include <regex>

#include "api/backup.hpp"
#include "plant/scratch.hpp"
#include "st/carry_plan.hpp"
#include "st/logix_export.hpp"
#include "st/types/saved_value.hpp"
#include "wire/patch.hpp"

namespace vplc::api {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;
using testing::IsEmpty;

/// An edit of one retained variable. `<<old|new>>` is a difference, and `@` makes names its own.
struct Edit {
  std::string_view units;
  std::string_view declaration;
  /// As in a backup, or the rest of an assignment to a part that ends in TRUE.
  std::string_view value;
  /// The value afterwards. Empty if it is lost.
  std::string_view result;
  /// The part of the variable that `result` is of.
  std::string_view part;
  /// A deploy keeps it, since it carries what is not retained too.
  bool is_unretained = false;
};

constexpr std::string_view kBlocks =
    "FUNCTION_BLOCK A@ VAR n : INT; END_VAR END_FUNCTION_BLOCK "
    "FUNCTION_BLOCK <<B@|C@>> VAR n : INT; END_VAR END_FUNCTION_BLOCK";

const std::vector<Edit> kEdits{
    {"", "v@ : LREAL;", "0.1", "0.1"},
    {"", "v@ : <<INT|DINT>>;", "-7", "-7"},
    {"", "v@ : <<DINT|INT>>;", "100000", ""},
    {"", "<<v@ : INT;|>>", "5", ""},
    {"", "v@ : STRING(<<5|9>>);", "'$02$00$05'", "'$02$00$05'"},
    {"", "v@ : WSTRING(<<5|9>>);", R"("a$0000b")", R"("a$0000b")"},
    {"", "v@ : STRING(<<9|2>>);", "'long'", ""},
    {"", "v@ : TOD;", "LINT#90000000000000", "LINT#90000000000000"},
    {"", "v@ : LTOD;", "LINT#-5", "LINT#-5"},
    {"", "v@ : DATE;", "LINT#3600000000000", "LINT#3600000000000"},
    {"", "v@ : ARRAY[<<1|0>>..2] OF INT;", "[4, 5]", "[0, 4, 5]"},
    {"", "v@ : ARRAY[1..<<3|2>>] OF INT;", "[4, 5, 6]", ""},
    {"TYPE E@ : (<<a@, b@|b@, a@>>); END_TYPE", "v@ : E@;", "a@", "a@"},
    {"TYPE E@ : (a@, <<b@|c@>>); END_TYPE", "v@ : E@;", "b@", ""},
    {"TYPE E@ : (a@, <<b@, c@|c@, d@, b@>>, z@); END_TYPE", "v@ : ARRAY[a@..z@] OF INT;",
     "[1, 2, 3, 4]", "[1, 3, 0, 2, 4]"},
    {"TYPE E@ : (a@, <<b@|c@, d@>>, z@); END_TYPE", "v@ : ARRAY[a@..z@] OF INT;", "[1, 2, 3]", ""},
    {"TYPE E@ : (a@, <<b@|c@>>, z@); END_TYPE", "v@ : ARRAY[a@..z@] OF INT;", "[1, 2, 3]", ""},
    {"TYPE E@ : (a@, b@); END_TYPE", "v@ : ARRAY[1..2] OF <<INT|E@>>;", "[1, 1]", ""},
    {"TYPE S@ : STRUCT <<a, b|c, b, a>> : INT; END_STRUCT END_TYPE", "v@ : S@;", "(a := 1, b := 2)",
     "(c := 0, b := 2, a := 1)"},
    {"TYPE S@ : STRUCT <<a, b|b>> : INT; END_STRUCT END_TYPE", "v@ : S@;", "(a := 1, b := 2)", ""},
    {"", "v@ : <<TON|TOF>>;", ".Q := TRUE", ""},
    {"", "v@ : ARRAY[1..2] OF <<TON|TP>>;", "[1].Q := TRUE", ""},
    {"", "v@ : <<CTU|CTU_DINT>>;", "(CV := 9)", "9", ".CV"},
    {"TYPE D@ : <<TOF|TON>>; END_TYPE", "v@ : D@;", ".Q := TRUE", ""},
    {"FUNCTION_BLOCK D@ EXTENDS <<TON|TP>> END_FUNCTION_BLOCK", "v@ : D@;", ".Q := TRUE", ""},
    {"FUNCTION_BLOCK D@ VAR t : <<TON|TOF>>; END_VAR END_FUNCTION_BLOCK", "v@ : D@;",
     ".t.Q := TRUE", ""},
    {kBlocks, "v@ : <<B@|C@>>;", "(n := 3)", "(n := 3)"},
    {kBlocks, "v@ : <<B@|A@>>;", "(n := 3)", ""},
    {"FUNCTION_BLOCK D@ VAR k : INT; END_VAR VAR <<|NON_RETAIN>> n : INT; END_VAR "
     "END_FUNCTION_BLOCK",
     "v@ : D@;", "(n := 3)", "", "", true},
};

class OnePlan : public plant::Scratch {
 protected:
  std::shared_ptr<const st::Program> side(const std::string& source, const char* choice) {
    write_file(folder_ / "line.st",
               std::regex_replace(source, std::regex(R"(<<([^|]*)\|(.*?)>>)"), choice));
    return st::compile({folder_ / "line.st"}, {.cache_folder = folder_});
  }
  static Bytes fresh(const st::Program& program) {
    return {program.initial_image().begin(), program.initial_image().end()};
  }
  static std::vector<std::string> restore(const st::Program& program, const std::string& text,
                                          Bytes& image) {
    const Restoration found = read_backup(program, text);
    wire::apply_patches(found.patches, image, [](Region) {});
    return found.misfits;
  }
  static Bytes bytes_of(const st::Program& program, const std::string& name, const Bytes& image) {
    const Region region = program.find_tag(name).region;
    return {&image[region.offset], &image[region.offset] + region.size};
  }

  /// Backs the first side up with `values`, and restores that into the second.
  std::vector<std::string> carry(const std::string& source, const std::string& values,
                                 const std::string& addition = "") {
    const auto before = side(source, "$1");
    after_ = side(source, "$2");
    Bytes old = fresh(*before);
    EXPECT_THAT(restore(*before, values, old), IsEmpty());
    Bytes marks(old.size());
    EXPECT_FALSE(before->scan(old.data(), {}, marks.data()));
    image_ = fresh(*after_);
    start_risks_ = st::warm_restart(*before, *after_).risks();
    return restore(*after_, format_backup(*before, old) + addition, image_);
  }
  std::string get(const std::string& name) const {
    return after_->format(after_->find_tag(name), bytes_of(*after_, name, image_));
  }

  std::shared_ptr<const st::Program> after_;
  Bytes image_;
  std::vector<std::string> start_risks_;
};

TEST_F(OnePlan, ADeployAStartAndARestoreGiveEqualValuesAndEqualLosses) {
  for (std::uint32_t seed = 0; seed < 8; ++seed) {
    std::mt19937 random(seed);
    std::vector<Edit> edits = kEdits;
    std::ranges::shuffle(edits, random);
    edits.resize(seed == 0 ? edits.size() : 1 + random() % edits.size());
    const auto own = [](std::string_view text, std::size_t at) {
      return std::regex_replace(std::string(text), std::regex("@"), fmt::format("_{}x", at));
    };
    std::string units;
    std::string variables;
    std::string values;
    for (std::size_t at = 0; at < edits.size(); ++at) {
      units += own(edits[at].units, at) + '\n';
      variables += own(edits[at].declaration, at) + '\n';
      if (random() % 3 == 0) variables += own("<<|added@ : SINT;>>\n", at);
      values += own(fmt::format("v@{}{};\n",
                                edits[at].value.ends_with("TRUE") ? "" : " := ", edits[at].value),
                    at);
    }
    const std::string source =
        fmt::format("{}PROGRAM P VAR RETAIN Last : INT; {} END_VAR END_PROGRAM", units, variables);
    SCOPED_TRACE(source);
    const auto before = side(source, "$1");
    const auto after = side(source, "$2");
    Bytes old = fresh(*before);
    ASSERT_THAT(restore(*before, values, old), IsEmpty());
    const std::string backup = format_backup(*before, old);
    Bytes again = fresh(*before);
    ASSERT_THAT(restore(*before, backup, again), IsEmpty());
    EXPECT_TRUE(again == old) << backup;
    EXPECT_THAT(st::warm_restart(*before, *before).risks(), IsEmpty());

    std::array images{fresh(*after), fresh(*after), fresh(*after)};
    std::array<std::vector<std::string>, 3> losses;
    st::plan_online_change(*before, *after).apply(old, images[0], losses.data());
    st::warm_restart(*before, *after).apply(old, images[1], &losses[1]);
    // A misfit names its line.
    for (const std::string& misfit : restore(*after, backup, images[2])) {
      std::istringstream lines(backup);
      std::string line;
      for (int rest = misfit.starts_with("line") ? std::stoi(misfit.substr(5)) : 0; rest > 0;
           --rest)
        std::getline(lines, line);
      losses[2].push_back(line + misfit);
    }
    for (std::size_t at = 0; at < edits.size(); ++at) {
      const Edit& edit = edits[at];
      const std::string name = own("v@", at);
      for (std::size_t way = edit.is_unretained ? 1 : 0; way < images.size(); ++way) {
        const auto is_its = [&](const std::string& loss) { return loss.starts_with(name); };
        EXPECT_EQ(std::ranges::any_of(losses[way], is_its), edit.result.empty())
            << name << " in way " << way << ": " << testing::PrintToString(losses[way]);
        if (edit.result.empty()) continue;
        const std::string part = name + std::string(edit.part);
        EXPECT_EQ(
            st::format_saved(*after->find_tag(part).type, bytes_of(*after, part, images[way])),
            own(edit.result, at))
            << name << " in way " << way;
      }
    }
  }
}

const std::string kByPositionLine = fmt::format("{}\n", kByPosition);

TEST_F(OnePlan, ARestoreMovesOnlyTheArrayThatAnEnumerationChoosesFrom) {
  EXPECT_THAT(
      carry("TYPE E : (a, <<b, c|c, b>>); Table : ARRAY[0..2] OF INT; END_TYPE PROGRAM P VAR "
            "RETAIN ml, heat, spare : Table; END_VAR VAR now : E; work : Table; n : INT; "
            "END_VAR n := ml[now] + heat[1]; work := spare; n := work[now]; END_PROGRAM",
            "ml := [1, 2, 3]; heat := [4, 5, 6]; spare := [7, 8, 9];"),
      IsEmpty());
  EXPECT_EQ(get("ml") + get("heat") + get("spare"), "[1, 3, 2][4, 5, 6][7, 9, 8]");
}

TEST_F(OnePlan, ARestoreAndAStartAskBeforeAnIndexThatIsWorkedOutShifts) {
  const auto source = [](std::string_view names) {
    return fmt::format(
        "TYPE E : ({}); END_TYPE FUNCTION Place : INT VAR_INPUT which : E; END_VAR Place := "
        "TO_INT(which); END_FUNCTION PROGRAM P VAR RETAIN ml : ARRAY[0..3] OF INT; END_VAR VAR n : "
        "INT; END_VAR n := ml[Place(b)]; END_PROGRAM",
        names);
  };
  EXPECT_THAT(carry(source("a, <<b, c|c, b>>"), "ml := [1, 2, 3];"),
              ElementsAre(HasSubstr("the values of E have other numbers now")));
  EXPECT_THAT(start_risks_, ElementsAre(HasSubstr("get other numbers")));
  EXPECT_THAT(carry(source("a, <<b, c|c, b>>"), "ml := [1, 2, 3];", kByPositionLine), IsEmpty());
  EXPECT_THAT(carry(source("a, b, c<<|, d>>"), "ml := [1, 2, 3];"), IsEmpty());
  EXPECT_THAT(start_risks_, IsEmpty());
}

TEST_F(OnePlan, ARestoreAndAStartAskBeforeTheyBringBackAStaleAddress) {
  const auto source = [](std::string_view added, std::string_view section) {
    return fmt::format(
        "PROGRAM P VAR RETAIN {} made : DINT; END_VAR VAR {} where : DWORD; END_VAR IF where = 0 "
        "THEN where := ADR(made); END_IF; END_PROGRAM",
        added, section);
  };
  EXPECT_THAT(carry(source("<<|more : DINT;>>", "RETAIN"), "made := 4;"),
              ElementsAre(HasSubstr("where may be an address")));
  EXPECT_EQ(get("made") + get("where"), "40");
  EXPECT_THAT(start_risks_, ElementsAre(HasSubstr("keeps in an integer")));
  for (const std::string& harmless : {source("", "RETAIN"), source("<<|more : DINT;>>", "")}) {
    EXPECT_THAT(carry(harmless, "made := 4;"), IsEmpty());
    EXPECT_THAT(start_risks_, IsEmpty());
  }
}

TEST_F(OnePlan, ALargeListOfNumbersIsRestoredOnlyWhileTheyStandForTheSame) {
  const auto source = [](std::string_view names) {
    return fmt::format(
        "TYPE V : BYTE (RejectedAtTheFillLevelInspection, {}); END_TYPE PROGRAM P VAR RETAIN x : "
        "ARRAY[1..65000] OF V; END_VAR END_PROGRAM",
        names);
  };
  EXPECT_THAT(carry(source("Good<<|, Late>>"), "x[1] := Good;"), IsEmpty());
  EXPECT_EQ(get("x[1]"), "Good");
  EXPECT_THAT(carry(source("<<|Late, >>Good"), "x[1] := Good;"),
              ElementsAre(HasSubstr("numbers that may stand for others")));
}

TEST_F(OnePlan, OneReferenceToAConstantLeavesTheOthersInTheBackup) {
  EXPECT_THAT(
      carry("TYPE Lane : STRUCT r : REFERENCE TO INT; END_STRUCT END_TYPE VAR_GLOBAL CONSTANT "
            "None : INT := 0; END_VAR PROGRAM P VAR RETAIN ml : INT; lanes : ARRAY[-1..0, 1..2] "
            "OF Lane; END_VAR VAR_TEMP p : POINTER TO INT; END_VAR <<p := ADR(None); "
            "lanes[-1, 1].r REF= p^; lanes[0, 1].r REF= ml;|>> END_PROGRAM",
            "ml := 4;"),
      IsEmpty());
  EXPECT_EQ(get("lanes[0, 1].r"), fmt::to_string(after_->find_tag("ml").region.offset));
}

TEST_F(OnePlan, ALogixTagTakesNoStateOfAnotherAddOnInstruction) {
  std::string add_ons;
  for (const char* name : {"Belt", "Screw"}) {
    add_ons += fmt::format(
        "<AddOnInstructionDefinition Name='{}'><Parameters><Parameter "
        "Name='EnableIn'/></Parameters>"
        "<LocalTags>{}</LocalTags><Routines>{}</Routines></AddOnInstructionDefinition>",
        name, st::l5x::tags("Step:DINT", "LocalTag"), st::l5x::ladder({"NOP()"}, "Logic"));
  }
  const st::l5x::Project project{.tags = st::l5x::tags("Feeder:<<Belt|Screw>>"),
                                 .routines = st::l5x::ladder({"NOP()"}),
                                 .add_ons = add_ons};
  EXPECT_THAT(carry(project.text(), "Feeder.Step := 30;"),
              ElementsAre("Feeder is now Screw, and was saved as BELT"));
  EXPECT_EQ(get("Feeder.Step"), "0");
  EXPECT_THAT(start_risks_, ElementsAre(HasSubstr("its type changed from Belt to Screw")));
}

}  // namespace
}  // namespace vplc::api
