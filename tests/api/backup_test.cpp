#include "api/backup.hpp"

#include "plant/scratch.hpp"
#include "wire/patch.hpp"

namespace vplc::api {
namespace {

using plant::refuses;
using testing::ElementsAre;
using testing::HasSubstr;
using testing::IsEmpty;

constexpr std::string_view kSource = R"(
TYPE Mode : (Idle, Fill); Step : STRUCT Volume : REAL; Hold : TIME; END_STRUCT; END_TYPE
FUNCTION_BLOCK Motor
VAR Speed : INT; END_VAR
VAR RETAIN Hours : DINT; END_VAR
END_FUNCTION_BLOCK
PROGRAM Line
VAR Scratch : INT; Motors : ARRAY[1..2, 0..0] OF Motor; END_VAR
VAR RETAIN
  Label : STRING[20]; State : Mode; Steps : ARRAY[1..2] OF Step; Small : SINT;
  First AT %MX0.1 : BOOL; Second AT %MX0.2 : BOOL;
END_VAR
END_PROGRAM)";

class Backup : public plant::Scratch {
 protected:
  Backup() {
    write_file(folder_ / "line.st", kSource);
    program_ = st::compile({folder_ / "line.st"}, {.cache_folder = folder_});
  }

  /// The backup of a new controller into which `text` was restored.
  std::string after_restoring(const std::string& text) {
    Bytes image(program_->initial_image().begin(), program_->initial_image().end());
    wire::apply_patches(read_backup(*program_, text).patches, image, [](Region) {});
    return format_backup(*program_, image);
  }

  std::shared_ptr<const st::Program> program_;
};

TEST_F(Backup, EveryRetainedValueComesBackAsItWasSaved) {
  const std::string text = R"(// Of the PROGRAM Line
Motors[1..2][0..0].Hours := [1, -2];
Label := 'a; // $'b$' $0A';
State := Fill;
Steps[1..2].Volume := [0.1, -1.0e+30];
Steps[1..2].Hold := [T#1s500ms, T#0ms];
Small := -128;
First := FALSE;
Second := TRUE;
// The type of Motors is MOTOR
// The program's blocks are MOTOR
)";
  EXPECT_EQ(after_restoring(text), text);
  EXPECT_THAT(read_backup(*program_, text).untouched, IsEmpty());
}

TEST_F(Backup, OneWithUnpackedBitsAndIntCountersComesBack) {
  write_file(
      folder_ / "caps.st",
      "TYPE Bits : STRUCT a, b, c : BIT; END_STRUCT END_TYPE PROGRAM Line VAR RETAIN One : Bits; "
      "Many : ARRAY[1..2] OF Bits; Left : CTD; END_VAR Left(PV := 40000); END_PROGRAM");
  program_ = st::compile({folder_ / "caps.st"}, {.cache_folder = folder_});
  const std::string bits = R"(// Of the PROGRAM Line
One := (a := FALSE, b := TRUE, c := TRUE);
Many[1..2].a := [TRUE, FALSE];
Many[1..2].b := [FALSE, TRUE];
Many[1..2].c := [TRUE, TRUE];
)";
  EXPECT_EQ(after_restoring(bits + "Left := (PV := -25536, Q := TRUE, CV := 0);"),
            bits +
                "Left := (CD := FALSE, LD := FALSE, PV := 40000, Q := TRUE, CV := 0, M := FALSE);\n"
                "// The type of Left is CTD (library)\n");
  EXPECT_THAT(read_backup(*program_, "Left := (CV := -3);").misfits,
              testing::ElementsAre(testing::HasSubstr("-3 is outside the range of WORD")));
  EXPECT_THAT(read_backup(*program_, "One := (b := TRUE);").untouched,
              testing::Contains("the rest of One"));
}

TEST_F(Backup, ARealThatIsNoNumberComesBackInsideAnArray) {
  const std::string text = "Steps[1..2].Volume := [nan, -inf];\n";
  EXPECT_THAT(after_restoring(text), HasSubstr(text));
}

TEST_F(Backup, AnEnumerationWithNoNameComesBackAlsoFromAnOlderBackup) {
  EXPECT_THAT(after_restoring(after_restoring("State := 7;")), HasSubstr("State := INT#7;"));
}

TEST_F(Backup, OneOfAnEarlierReleaseComesBackWhole) {
  const std::string text =
      "Motors[1][0].Hours := 1;\nMotors[2][0].Hours := -2;\n"
      "Steps := [(Volume := nan, Hold := T#1s), (Volume := -inf, Hold := T#0ms)];\n";
  EXPECT_THAT(after_restoring(text),
              testing::AllOf(HasSubstr("Hours := [1, -2];"), HasSubstr("Volume := [nan, -inf];"),
                             HasSubstr("Hold := [T#1s, T#0ms];")));
}

TEST_F(Backup, OneWithNoIndexesFillsNoArrayThatHasGrownSince) {
  const std::string heading = "// Retained values of line, after cycle 36, at 2027-01-05. " +
                              std::string(kByPosition) + '\n';
  const std::string value = " := [(Volume := 1.0, Hold := T#1s)];\n";
  const Restoration grown = read_backup(*program_, heading + "Steps" + value);
  EXPECT_THAT(grown.misfits, testing::ElementsAre(HasSubstr("line 2: an array has grown")));
  EXPECT_THAT(grown.patches, IsEmpty());
  EXPECT_THAT(after_restoring(heading + "Steps[2..2]" + value), HasSubstr("Volume := [0.0, 1.0]"));
  const Restoration whole = read_backup(*program_, heading + "Steps := [2((Hold := T#1s))];");
  EXPECT_THAT(whole.misfits, IsEmpty());
}

TEST_F(Backup, AnEditedFileMeansTheSame) {
  EXPECT_EQ(
      after_restoring("\xEF\xBB\xBF(* F\xFCller; *)\r\n\r\n\tsmall:=\r\n 5 ; first := true; // x"),
      after_restoring("Small := 5;\nFirst := TRUE;\n"));
}

TEST_F(Backup, NamesWhatDoesNotFitAndWhatIsMissing) {
  const Restoration restoration = read_backup(
      *program_, "Small := 300;\nGone := 1;\nScratch := 1;\nFirst := 1;\nSteps[2].Volume := 2.0;");
  EXPECT_EQ(restoration.values, 2);
  EXPECT_THAT(restoration.misfits,
              ElementsAre(HasSubstr("line 1: Small"), HasSubstr("line 2: Gone"),
                          HasSubstr("line 3: Scratch is not a retained")));
  EXPECT_THAT(restoration.untouched,
              ElementsAre("Motors[1..2][0..0].Hours", "Label", "State",
                          "the rest of Steps[1..2].Volume", "Steps[1..2].Hold", "Small", "Second"));
}

TEST_F(Backup, ADamagedFileIsRefusedWithItsCause) {
  const auto reading = [&](const std::string& text) {
    return [this, text] { read_backup(*program_, text); };
  };
  EXPECT_THAT(reading("First := TRUE;\nSmall := 12"), refuses("2:1: error: this has no ';'"));
  EXPECT_THAT(reading("Small = 1;"), refuses("expected NAME := VALUE;"));
  EXPECT_THAT(reading("Small := ;"), refuses("expected NAME := VALUE;"));
  EXPECT_THAT(reading("// Nothing."), refuses("holds no values"));
  EXPECT_THAT(reading({"\xFF\xFES\0m\0", 6}), refuses("UTF-16"));
}

TEST_F(Backup, WhatAValueLeavesOutStaysAsItIsAndIsNamed) {
  const std::string whole = "Steps := [2((Volume := 1.0, Hold := T#1s))];";
  const std::string part = "Steps := [(Hold := T#0ms)];";
  EXPECT_THAT(after_restoring(whole + part),
              HasSubstr("Volume := [1.0, 1.0];\nSteps[1..2].Hold := [T#0ms, T#1s];"));
  EXPECT_THAT(read_backup(*program_, part).untouched,
              testing::Contains("the rest of Steps[1..2].Hold"));
}

TEST_F(Backup, LeavesOutTheNonRetainMembersOfARetainedInstance) {
  write_file(folder_ / "pump.st",
             "FUNCTION_BLOCK Pump VAR Hours : INT; END_VAR VAR NON_RETAIN Running : BOOL; END_VAR "
             "END_FUNCTION_BLOCK PROGRAM Line VAR RETAIN Feed : Pump; END_VAR END_PROGRAM");
  program_ = st::compile({folder_ / "pump.st"}, {.cache_folder = folder_});
  EXPECT_EQ(after_restoring("Feed.Hours := 3;"),
            "// Of the PROGRAM Line\nFeed.Hours := 3;\n// The type of Feed is PUMP\n"
            "// The program's blocks are PUMP\n");
}

class ChangedProgram : public Backup {
 protected:
  void change_to(const std::string& source) {
    write_file(folder_ / "changed.st", source);
    program_ = st::compile({folder_ / "changed.st"}, {.cache_folder = folder_});
  }
  void retain(const std::string& variables, const std::string& before = "") {
    change_to(before + " PROGRAM P VAR RETAIN " + variables + " END_VAR END_PROGRAM");
  }
};

TEST_F(ChangedProgram, GetsEachElementAtItsOwnIndex) {
  const auto with = [&](const std::string& range) {
    retain("a : ARRAY[" + range + "] OF S;",
           "TYPE S : STRUCT b : ARRAY[" + range + "] OF INT; END_STRUCT; END_TYPE");
  };
  with("1..2");
  const std::string saved = after_restoring("a := [(b := [11, 12]), (b := [21, 22])];");
  with("0..2");
  EXPECT_THAT(after_restoring(saved),
              HasSubstr("a[0..2].b[0..2] := [0, 0, 0, 0, 11, 12, 0, 21, 22];"));
  with("2..3");
  EXPECT_THAT(read_backup(*program_, saved).misfits, ElementsAre(HasSubstr("lacks 3 of these")));
  EXPECT_THAT(after_restoring(saved), HasSubstr("[22, 0, 0, 0]"));
}

TEST_F(ChangedProgram, KeepsItsConstantsWhateverAnOlderBackupSays) {
  retain("f : F;",
         "FUNCTION_BLOCK F VAR CONSTANT Table : ARRAY[1..1] OF SINT := [33]; END_VAR "
         "VAR n : SINT; END_VAR END_FUNCTION_BLOCK");
  Bytes image(program_->initial_image().begin(), program_->initial_image().end());
  wire::apply_patches(read_backup(*program_, "f := (Table := [50], n := 4);").patches, image,
                      [](Region) {});
  const st::Tag tag = program_->find_tag("f");
  EXPECT_EQ(program_->format(tag, ByteView(image).subspan(tag.region.offset)),
            "(Table := [33], n := 4)");
  EXPECT_THAT(format_backup(*program_, image), testing::Not(HasSubstr("Table")));
}

TEST_F(ChangedProgram, GivesANewGlobalNothingOfItsNamesake) {
  retain("Count : INT;");
  const std::string saved = after_restoring("Count := 4711;");
  retain("Count : INT;", "VAR_GLOBAL RETAIN Count : INT; END_VAR");
  EXPECT_EQ(after_restoring(saved),
            "// Of the whole controller, in the list changed\nCount := 0;\n// Of the whole "
            "controller\nP.Count := 4711;\n");
}

TEST_F(ChangedProgram, GivesAnotherProgramsVariableNothingOfOneThatIsGone) {
  retain("Count : INT;");
  const std::string saved = after_restoring("Count := 4711;");
  change_to(
      "PROGRAM P Alarms(); END_PROGRAM PROGRAM Alarms VAR RETAIN Count : INT; END_VAR END_PROGRAM");
  EXPECT_THAT(read_backup(*program_, saved).misfits, ElementsAre(HasSubstr("no variable 'Count'")));
}

TEST_F(ChangedProgram, TakesBackACounterThatALoopLeftPastItsRange) {
  change_to(
      "PROGRAM P VAR RETAIN i : INT(1..9); END_VAR FOR i := 1 TO 9 DO ; END_FOR; END_PROGRAM");
  Bytes image(program_->initial_image().begin(), program_->initial_image().end());
  Bytes marks(image.size());
  program_->scan(image.data(), {}, marks.data());
  const std::string saved = format_backup(*program_, image);
  EXPECT_EQ(after_restoring(saved), saved);
  EXPECT_THAT(read_backup(*program_, "i := 10;").misfits, ElementsAre(HasSubstr("outside")));
}

TEST_F(ChangedProgram, HasATimerGoOnFromItsElapsedTime) {
  change_to(
      "PROGRAM P VAR RETAIN t : ARRAY[1..1] OF TON; END_VAR t[1](IN := TRUE, PT := T#4s); "
      "END_PROGRAM");
  Bytes image(program_->initial_image().begin(), program_->initial_image().end());
  Bytes marks(image.size());
  for (const int second : {1000, 1001})
    program_->scan(image.data(), std::chrono::seconds(second), marks.data());
  const std::string saved = format_backup(*program_, image);
  wire::apply_patches(read_backup(*program_, saved, std::chrono::seconds(5)).patches, image,
                      [](Region) {});
  program_->scan(image.data(), std::chrono::seconds(7), marks.data());
  EXPECT_THAT(format_backup(*program_, image), HasSubstr("t[1..1].ET := [T#3s];"));
}

TEST_F(ChangedProgram, SavesTheLocatedVariablesOfBlocks) {
  change_to(
      "FUNCTION_BLOCK F VAR RETAIN n AT %MD8 : DINT; END_VAR END_FUNCTION_BLOCK "
      "PROGRAM P VAR f : F; END_VAR f(); END_PROGRAM");
  EXPECT_EQ(after_restoring("F.n := 3;"), "// Of the whole controller\nF.n := 3;\n");
}

TEST_F(ChangedProgram, ListsEnumerationsAsNumbersOnlyIfTheirNamesWouldNotFit) {
  const std::string type = "TYPE V : BYTE (RejectedAtTheFillLevelInspection, Good); END_TYPE";
  retain("x : ARRAY[1..2] OF V;", type);
  EXPECT_THAT(after_restoring("x[1] := Good;"), HasSubstr("[Good, Rejected"));
  retain("x : ARRAY[1..65000] OF V;", type);
  EXPECT_THAT(after_restoring(after_restoring("x[1] := Good;")), HasSubstr(":= [1, 0, 0,"));
}

TEST_F(ChangedProgram, IsSavedWheneverItsTextCanBeRestored) {
  retain("Table : ARRAY[1..450000] OF LINT;");
  const std::string saved = after_restoring("Table[450000] := 5;");
  EXPECT_TRUE(saved.ends_with("0, 5];\n"));
  EXPECT_TRUE(after_restoring(saved) == saved);
  for (const char* more :
       {"Table : ARRAY[1..520000] OF INT;", "Table : ARRAY[1..900000] OF INT;"}) {
    retain(more);
    EXPECT_THAT([&] { after_restoring("Table[1] := 5;"); }, refuses("too many for a backup"));
  }
}

TEST_F(ChangedProgram, IsSavedAndRestoredAtTheLimitOfSizeWhateverItsNames) {
  retain("Records : ARRAY[1..65536] OF S;",
         "TYPE S : STRUCT TheBottleWasRejectedAtTheInspection : BOOL; Trim : SINT := -100; "
         "TheHeadThatFilledTheBottle : INT; END_STRUCT; END_TYPE");
  const std::string saved = after_restoring("Records[65536].Trim := 5;");
  EXPECT_TRUE(after_restoring(saved) == saved);
  EXPECT_LT(read_backup(*program_, saved).patches.size(), (256U << 10) + 100);
}

}  // namespace
}  // namespace vplc::api
