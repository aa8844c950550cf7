#include "base/error.hpp"
#include "st/logix_export.hpp"
#include "st/machine.hpp"
#include "st/translate.hpp"

namespace vplc::st::l5x {
namespace {

using testing::AllOf;
using testing::HasSubstr;

Machine scanned(const Project& project, const CompileOptions& options = {}) {
  Machine machine(project.text(), options);
  EXPECT_EQ(machine.scan(), "");
  return machine;
}

const std::string kRecipe = R"(<DataType Name='Recipe'><Members>
  <Member Name='ZZ0' DataType='SINT' Hidden='true'/>
  <Member Name='Hot' DataType='BIT' Target='ZZ0' BitNumber='0'/>
  <Member Name='Wet' DataType='BIT' Target='ZZ0' BitNumber='1'/>
  <Member Name='Type' DataType='INT'/><Member Name='Steps' DataType='SINT' Dimension='3'/>
  <Member Name='Last' DataType='SINT'/><Member Name='Flags' DataType='BOOL' Dimension='32'/>
  </Members></DataType>)";

const std::string kModules = R"(
  <Module Name='In' ParentModule='Local'><Ports><Port Address='1' Type='ICP' Upstream='true'/></Ports>
  <Communications><Connections><Connection><InputTag><Data Format='Decorated'>
  <Structure DataType='AB:DI:I:0'><DataValueMember Name='Fault' DataType='BOOL' Value='0'/>
  <DataValueMember Name='Data' DataType='INT' Value='2#0000_0100'/></Structure>
  </Data></InputTag></Connection></Connections></Communications></Module>
  <Module Name='Rack' ParentModule='Local'><Communications><Connections><Connection><OutputTag>
  <Data Format='Decorated'><Structure DataType='AB:R:O:0'>
  <ArrayMember Name='Data' DataType='SINT' Dimensions='4'/></Structure></Data>
  </OutputTag></Connection></Connections></Communications></Module>
  <Module ParentModule='Rack'><Ports><Port Address='2' Type='PointIO' Upstream='true'/></Ports>
  <Communications><Connections><RackConnection><OutAliasTag/></RackConnection></Connections>
  </Communications></Module>)";

TEST(Logix, ArithmeticGoesByTheHighestTypeWithTheDestination) {
  const std::vector<Example> examples{{"DINT", "DIV(7,2,@)", "3"},
                                      {"REAL", "DIV(7,2,@)", "3.5"},
                                      {"DINT", "DIV(7.0,2,@)", "4"},
                                      {"DINT", "MOV(2.5,@)", "2"},
                                      {"DINT", "MOV(-1.5,@)", "-2"},
                                      {"SINT", "MOV(65665,@)", "-127"},
                                      {"INT", "MOV(65665.0,@)", "129"},
                                      {"DINT", "ADD(2147483647,1,@)", "-2147483648"},
                                      {"DINT", "DIV(-2147483648,-1,@)", "-2147483648"},
                                      {"DINT", "DIV(9,0,@)", "9"},
                                      {"DINT", "MOD(9,0,@)", "9"},
                                      {"DINT", "DIV(9.0,0,@)", "-1"},
                                      {"DINT", "DIV(0.0,0,@)", "0"},
                                      {"REAL", "MOD(-7.5,2,@)", "-1.5"},
                                      {"DINT", "MOV(16#FFFF_FFFF,@)", "-1"},
                                      {"DINT", "MOV(Small,@)", "-2"},
                                      {"DINT", "AND(Small,-1,@)", "254"},
                                      {"DINT", "MOV(16#F0F,@)MVM(Small,16#1F0,@)", "3839"},
                                      {"INT", "BTD(-1,28,@,14,8)", "-16384"},
                                      {"DINT", "SWPB(16#01020304,REVERSE,@)", "67305985"},
                                      {"DINT", "SWPB(16#01020304,HIGH/LOW,@)", "33620995"},
                                      {"DINT", "SQR(-15,@)", "3"},
                                      {"DINT", "XPY(3,19,@)", "1162261467"},
                                      {"DINT", "TRN(-2.9,@)", "-2"},
                                      {"DINT", "TOD(42,@)", "66"},
                                      {"REAL", "DEG(3.14159265,@)", "180.0"},
                                      {"DINT", "CPT(@,-2**2+7/2*2)", "2"},
                                      {"DINT", "CPT(@,7/2*2.0)", "7"},
                                      {"REAL", "CPT(@,(6 AND 3)*.25)", "0.5"},
                                      {"BOOL", "CMP(6 AND 3 => 2)OTE(@)", "TRUE"},
                                      {"BOOL", "LIM(10,12,5)OTE(@)", "TRUE"},
                                      {"BOOL", "LIM(10,7,5)OTE(@)", "FALSE"},
                                      {"BOOL", "SUB(Small,0,Small)XIC(S:N)XIO(S:Z)OTE(@)", "TRUE"}};
  Project project{saved("Small", "SINT", "-2")};
  std::vector<std::string> rungs;
  for (const auto& [type, code, expected] : examples) {
    const std::string name = fmt::format("r{}", rungs.size());
    project.tags += tags(fmt::format("{}:{}", name, type));
    std::string& rung = rungs.emplace_back();
    for (const char letter : code) rung += letter == '@' ? name : std::string(1, letter);
  }
  project.routines = ladder(rungs);
  const Machine machine = scanned(project);
  for (std::size_t at = 0; at < examples.size(); ++at)
    EXPECT_EQ(machine.get(fmt::format("r{}", at)), examples[at].expected) << rungs[at];
}

TEST(Logix, TagsLieInMemoryAsInAController) {
  const Machine machine = scanned(
      {tags("R:Recipe Words:DINT:5 T:TIMER Raw:DINT:3 Row:INT:4 After:INT Grid:DINT:2,3 N:DINT"),
       ladder({"OTL(R.Wet)MOV(5,R.Type)MOV(6,R.Steps[2])MOV(7,R.Last)OTL(R.Flags[9])",
               "FLL(-1,Words,99)COP(R,Words[0],5)",
               "TON(T,70,0)COP(T,Raw,3)AND(Raw[0],16#E000_0000,Raw[0])",
               "MOV(8,Row[0])COP(Row[0],Row[1],99)", "SIZE(Grid,1,N)FLL(2.5,Grid[0,2],2)"}),
       kRecipe});
  EXPECT_EQ(machine.get("Words"), "[327682, 393216, 7, 512, -1]");
  EXPECT_EQ(machine.get("Raw"), "[-1073741824, 70, 0]");
  EXPECT_EQ(machine.get_all("Row[3] After N Grid[1,0] Grid[1,1]"), "8 0 3 2 0");
  EXPECT_EQ(machine.get_all("R.Type R.Flags[9] R.Flags[8]"), "5 TRUE FALSE");
}

TEST(Logix, SavedValuesAreReadInEachFormat) {
  const Machine machine =
      scanned({saved("A", "Recipe", "[2,16#7f,[1,2,'$03'],-4,[2#0,2#1]]") +
                   saved("S", "STRING", "[2,'a$'']") + saved("F", "REAL", "-1.50000000e+001") +
                   saved("G", "REAL", "1.#QNAN000e+000") + R"(
       <Tag Name='B' DataType='Recipe'><Data Format='Decorated'><Structure DataType='Recipe'>
       <DataValueMember Name='Wet' Value='1'/><ArrayMember Name='Steps'>
       <Element Index='[1]' Value='8#11'/></ArrayMember></Structure></Data></Tag>
       <Tag Name='C' DataType='DINT' Constant='true'><Data>0A 1E 00 00</Data></Tag>)" +
                   saved("L", "LINT", "16#0000_0000_ffff_ffff") + tags("Bad:BOOL"),
               ladder({"IsNAN(G)OTE(Bad)"}), kRecipe});
  EXPECT_EQ(
      machine.get_all("A.Hot A.Wet A.Type A.Steps[2] A.Last A.Flags[1] S.LEN S.DATA[1] F Bad"),
      "FALSE TRUE 127 3 -4 TRUE 2 39 -15.0 TRUE");
  EXPECT_EQ(machine.get_all("B.Wet B.Steps[1] C L"), "TRUE 9 7690 4294967295");
  EXPECT_TRUE(machine.program().find_tag("B").retained);
  EXPECT_FALSE(machine.program().find_tag("C").writable);
}

TEST(Logix, ThePrescanClearsCoilsAndArmsOneShotsWhereverTheyAre) {
  Machine machine = scanned(
      {saved("Coil", "BOOL", "1") + saved("Latch", "BOOL", "1") + saved("I", "DINT", "99") +
           saved("Kept", "TIMER", "[-1,50,20]") + saved("Off", "TIMER", "[-1,50,20]") +
           saved("Plain", "DINT", "4") + saved("Fleeting", "DINT", "4") +
           tags("Shot:BOOL Fired,Firsts:DINT C:COUNTER Bits:BOOL:32"),
       ladder({"AFI()JSR(Idle,0)", "ONS(Shot)ADD(Fired,1,Fired)", "CTU(C,?,?)",
               "XIC(S:FS)ADD(Firsts,1,Firsts)"}) +
           ladder({"RET()", "OTE(Coil)OTU(Latch)OTE(Bits[I])RTO(Kept,?,?)TOF(Off,?,?)JSR(Text,0)"},
                  "Idle") +
           structured("IF Coil THEN Plain := 1; Fleeting [:=] 1; END_IF;", "Text")});
  ASSERT_EQ(machine.scan(2), "");
  EXPECT_EQ(
      machine.get_all("Coil Latch Fired C.ACC Firsts Kept.ACC Kept.DN Off.ACC Plain Fleeting"),
      "FALSE TRUE 0 0 1 20 FALSE 50 4 0");
}

TEST(Logix, ATimerThatIsRestoredOrPausedGainsNoTime) {
  Machine machine = scanned({tags("Go:BOOL T:TIMER"), ladder({"XIC(Go)RTO(T,1000,0)"})});
  EXPECT_EQ(machine.trace("Go", "1 1", "T.ACC"), "0 10");
  const Bytes backup = machine.image();
  EXPECT_EQ(machine.trace("Go", "1 0 0 0", "T.ACC"), "20 20 20 20");
  const std::string& layout = machine.program().layout();
  carry_over(layout, backup, layout, machine.image(), Carry::retained_only);
  EXPECT_EQ(machine.trace("Go", "1 1", "T.ACC"), "10 20");
  EXPECT_EQ(machine.trace("T.DN", "1 1 0 0", "T.ACC"), "20 20 20 30");
}

TEST(Logix, AMajorFaultNamesTheInstruction) {
  Machine machine = scanned({tags("I,J,W:DINT A:DINT:3 Go:BOOL T:TIMER"),
                             ladder({"XIC(Go)MOV(1,A[I])", "XIC(W.[J])", "TON(T,?,?)"})});
  machine.set("I", "3");
  EXPECT_EQ(machine.scan(), "");
  machine.set("T.PRE", "-1");
  EXPECT_THAT(machine.scan(), HasSubstr("P, routine Main, rung 2, TON(T,?,?): value out of range"));
  machine.set("J", "32");
  EXPECT_THAT(machine.scan(), HasSubstr("rung 1, XIC(W.[J]): index out of range"));
  machine.set("Go", "1");
  EXPECT_THAT(machine.scan(), HasSubstr("rung 0, MOV(1,A[I]): index out of range"));
}

TEST(Logix, SubroutinesLoopsAndZones) {
  const Machine machine =
      scanned({tags("In,A,B,I,Sum,N:DINT Zoned,Free,Skipped:BOOL"),
               ladder({"JSR(Sign,1,-5,A)JSR(Sign,1,5,B)", "FOR(Round,I,1,100,2)",
                       "LBL(Again)ADD(N,1,N)LES(N,4)JMP(Again)OTL(Skipped)", "AFI()MCR()",
                       "OTE(Zoned)", "MCR()", "OTE(Free)TND()", "OTL(Skipped)"}) +
                   ladder({"SBR(In)LES(In,0)RET(-1)", "RET(In)"}, "Sign") +
                   ladder({"GRT(I,5)BRK()", "ADD(Sum,I,Sum)"}, "Round")});
  EXPECT_EQ(machine.get_all("A B I Sum N Zoned Free Skipped"), "-1 5 7 9 4 FALSE TRUE FALSE");
}

TEST(Logix, AnAddOnInstructionHasEachOfItsScanModes) {
  const std::string definition =
      "<AddOnInstructionDefinition Name='Tally' ExecutePrescan='true' ExecuteEnableInFalse='true'>"
      "<Parameters>" +
      tags("Step:DINT", "Parameter", "Usage='Input' Required='true'") +
      tags("Odd=Sum.0", "Parameter", "Usage='Output' Required='true'") +
      tags("List:DINT:1 Flag:BOOL", "Parameter", "Usage='InOut'") + "</Parameters><LocalTags>" +
      tags("Sum,Idle,Starts:DINT", "LocalTag") + "</LocalTags><Routines>" +
      ladder({"ADD(Sum,Step,Sum)FLL(Sum,List[1],9)SIZE(List,0,List[0])OTL(Flag)"}, "Logic") +
      structured("Idle := Idle + Step;", "EnableInFalse") +
      ladder({"ADD(Starts,1,Starts)"}, "Prescan") + "</Routines></AddOnInstructionDefinition>";
  Machine machine = scanned(
      {.tags = tags("Go,Out,Next:BOOL L:DINT:3 W:DINT") + saved("X", "Tally", "[1,0,100,0,0]"),
       .routines = ladder({"XIC(Go)Tally(X,3,Out,L,W.4)OTE(Next)"}),
       .add_ons = definition});
  EXPECT_EQ(machine.get_all("X.Starts X.Idle X.Sum Next"), "1 3 100 FALSE");
  EXPECT_EQ(machine.trace("Go", "1 1 1", "Out"), "1 0 1");
  EXPECT_EQ(machine.get_all("X.Starts X.Idle X.Odd Next W L[0] L[2]"), "1 3 TRUE TRUE 16 3 109");
}

TEST(Logix, StructuredText) {
  Machine machine = scanned({tags("I,Sum,Arm,N:DINT R:REAL B:BOOL T:FBD_TIMER C:FBD_COUNTER "
                                  "E:FBD_ONESHOT"),
                             structured(R"(#region first (* of two
    for I := 10 to 1 by -3 do Sum := Sum + I; end_for; (* (* not nested *)
    #endregion
    case Sum of 1, 2: Arm := 1; 20..22: Arm := 2; else Arm := 3; end_case;
    N := 0; repeat N := N + 1; if N = 3 then exit; end_if; until 0 end_repeat;
    while N < 5 do N := N + 1; end_while;
    R := 1 / 4; B := N > 4 & not B; Sum.[N] := 1;
    T.PRE := 20; TONR(T); E.InputBit := T.DN; OSRI(E); C.CUEnable := E.OutputBit; CTUD(C);)")});
  EXPECT_EQ(machine.get_all("I Sum Arm N R B"), "-2 54 2 5 0.25 TRUE");
  EXPECT_EQ(machine.trace("T.TimerEnable", "1 1 1 1 0 1 1 1", "C.ACC"), "0 0 1 1 1 1 1 2");
}

TEST(Logix, Strings) {
  const Machine machine = scanned({tags("A,B:STRING At,N:DINT Ok:BOOL:32"), structured(R"(
    A := 'lot '; DTOS(-42, B); CONCAT(A, B, B); Ok[0] := B = 'lot -42';
    STOD(B, N); FIND(B, '-4', 1, At); MID(B, 9, 2, A); Ok[1] := A = 'ot -42';
    DELETE(B, 2, 4, B); INSERT(B, '#', 4, B); UPPER(B, B); Ok[2] := B = 'LOT#42';
    Ok[3] := B > 'LOT' AND B < 'M' AND B <> A;
    RTOS(-1230.8756, A); RTOS(0.012, B); Ok[4] := A = '-1230.87561' AND B = '0.01200000';)")});
  EXPECT_EQ(machine.get_all("N At Ok[0] Ok[1] Ok[2] Ok[3] Ok[4]"),
            "-42 5 TRUE TRUE TRUE TRUE TRUE");
}

TEST(Logix, QueuesAndShiftRegistersActOnEdges) {
  Machine machine =
      scanned({tags("Put,Take:BOOL N,Old,New:DINT Q,S,Left,Right:DINT:2 CQ,CS,CL,CR:CONTROL"),
               ladder({"ADD(N,1,N)XIC(Put)FFL(N,Q[0],CQ,2,0)LFL(N,S[0],CS,2,0)",
                       "XIC(Take)FFU(Q[0],Old,CQ,?,?)LFU(S[0],New,CS,?,?)",
                       "XIC(Put)BSL(Left[0],CL,Put,2)BSR(Right[0],CR,Put,34)"})});
  EXPECT_EQ(machine.trace("Put", "1 1 0 1 0 1", "CQ.DN"), "0 0 0 1 1 1");
  EXPECT_EQ(machine.get_all("Left[0] CL.UL Right CR.UL"), "3 TRUE [-2147483648, 3] FALSE");
  EXPECT_EQ(machine.trace("Take", "1 0 1", "Old"), "2 2 5");
  EXPECT_EQ(machine.get_all("New CQ.EM"), "2 TRUE");
  EXPECT_EQ(machine.trace("Take", "0 1", "Old"), "5 0");
}

TEST(Logix, FileArithmeticRunsOnceForEachEdge) {
  Machine machine = scanned({tags("Go:BOOL A:DINT:4 C:CONTROL"),
                             ladder({"XIC(Go)FAL(C,3,0,ALL,A[C.POS],A[C.POS]+C.POS+1)"})});
  EXPECT_EQ(machine.trace("Go", "1 1 0 1", "C.POS"), "2 2 0 2");
  EXPECT_EQ(machine.get("A"), "[2, 4, 6, 0]");
}

TEST(Logix, ASearchHaltsAtEachMatchUntilItIsReleased) {
  Machine machine = scanned({tags("Go,Next:BOOL A:DINT:5 C:CONTROL"),
                             ladder({"XIC(Next)OTU(C.IN)", "XIC(Go)FSC(C,5,0,ALL,A[C.POS]=7)"})});
  machine.set("A", "[7, 0, 7, 7, 0]");
  machine.set("Go", "1");
  EXPECT_EQ(machine.trace("Next", "0 0 1 0 1", "C.POS"), "0 0 2 2 3");
  EXPECT_EQ(machine.get_all("C.FD C.IN C.DN"), "TRUE TRUE FALSE");
  EXPECT_EQ(machine.trace("Next", "1 0", "C.POS"), "4 4");
  EXPECT_EQ(machine.get_all("C.FD C.IN C.DN"), "FALSE FALSE TRUE");
  EXPECT_EQ(machine.trace("Go", "0 1 0", "C.FD"), "0 1 1");
  machine.set("Go", "1");
  EXPECT_EQ(machine.trace("Next", "1", "C.POS"), "2");
}

TEST(Logix, ASearchGoesOnAfterItsMatchIfFoundIsClearedToo) {
  Machine machine = scanned({tags("Go:BOOL A:DINT:5 C:CONTROL"),
                             ladder({"XIC(Go)FSC(C,5,0,ALL,A[C.POS]=7)OTU(C.IN)OTU(C.FD)"})});
  machine.set("A", "[7, 0, 7, 7, 0]");
  EXPECT_EQ(machine.trace("Go", "1 1 1 1", "C.POS"), "0 2 3 4");
}

TEST(Logix, ASearchThatIsResetLooksAtEveryElementInEachScan) {
  for (const char* reset : {"RES(C)", "OTU(C.IN)OTU(C.FD)OTU(C.DN)OTU(C.EN)CLR(C.POS)"}) {
    Machine machine = scanned(
        {tags("Wanted,At:DINT A:DINT:3 C:CONTROL"),
         ladder({reset, "MOV(-1,At)FSC(C,3,0,ALL,A[C.POS]=Wanted)XIC(C.FD)MOV(C.POS,At)"})});
    machine.set("A", "[4, 5, 6]");
    EXPECT_EQ(machine.trace("Wanted", "6 4 9 5 4", "At"), "2 0 -1 1 0");
  }
}

TEST(Logix, ASearchThatIsRewoundOnATrueRungFindsEntriesThatCountFromOne) {
  Machine machine = scanned({tags("Wanted,At:DINT A:DINT:5 C:CONTROL"),
                             ladder({"FSC(C,5,0,ALL,A[C.POS]=Wanted)XIC(C.FD)MOV(C.POS,At)",
                                     "OTU(C.IN)OTU(C.FD)CLR(C.POS)"})});
  machine.set("A", "[4, 4, 5, 6, 0]");
  EXPECT_EQ(machine.trace("Wanted", "6 4 5 4", "At"), "3 1 2 1");
}

TEST(Logix, AnAverageIsTakenOnceForEachEdgeAndNeverPastItsArray) {
  Machine machine = scanned({tags("Go:BOOL A:SINT:4 Mean:REAL I:DINT C:CONTROL"),
                             ladder({"XIC(Go)AVE(A[I],0,Mean,C,2,0)"})});
  machine.set("A", "[100, 101, -7, 1]");
  EXPECT_EQ(machine.trace("Go", "0 1", "Mean"), "0.0 100.5");
  machine.set("I", "2");
  EXPECT_EQ(machine.trace("Go", "1 0 1", "Mean"), "100.5 100.5 -3.0");
  machine.set("I", "3");
  EXPECT_EQ(machine.trace("Go", "0 1", "C.ER"), "0 1");
  EXPECT_EQ(machine.get_all("Mean C.DN"), "-3.0 FALSE");
  machine.set("I", "0");
  EXPECT_EQ(machine.trace("Go", "0 1", "C.ER"), "1 1");
}

TEST(Logix, SequencersKeepTheSignOfTheirSourceAndStayWithinTheirSteps) {
  const std::string all = tags("Go,Same:BOOL A:DINT:4 In:INT Out:DINT C:CONTROL");
  Machine machine =
      scanned({all, ladder({"SQI(A,-1,In,C,2,0)OTE(Same)", "XIC(Go)SQO(A,-1,Out,C,?,?)"})});
  machine.set("A", "[-2, 1, 2, 3]");
  EXPECT_EQ(machine.trace("In", "-2 2", "Same"), "1 0");
  EXPECT_EQ(machine.trace("Go", "1", "Out"), "1");
  EXPECT_EQ(machine.trace("C.POS", "3", "Out"), "1");
  EXPECT_EQ(machine.get("C.ER"), "TRUE");
  Machine loader = scanned({all, ladder({"XIC(Go)SQL(A,In,C,9,0)"})});
  loader.set("Go", "1");
  EXPECT_THAT(loader.scan(), HasSubstr("out of range"));
  EXPECT_THAT(
      [&] {
        scanned({all, ladder({"SQO(A,In,Out,C,2,0)"})});
      },
      testing::ThrowsMessage<std::exception>(HasSubstr("as the mask of SQO")));
}

TEST(Logix, ASortOrdersOnlyItsPartOfTheArray) {
  Machine machine =
      scanned({tags("Go:BOOL A:INT:1000 C:CONTROL"), ladder({"XIC(Go)SRT(A[1],0,C,?,?)"})});
  std::vector<int> numbers(1000);
  for (const int length : {0, 1, 2, 3, 4, 9, 100, 999}) {
    for (int last = length; int& each : numbers)
      each = (last = (last * 75 + 74) % 65537) % 601 - 300;
    machine.set("A", fmt::format("[{}]", fmt::join(numbers, ", ")));
    machine.set("C.LEN", fmt::to_string(length));
    EXPECT_EQ(machine.trace("Go", "1 0", "C.DN"), "1 0");
    std::sort(numbers.begin() + 1, numbers.begin() + 1 + length);
    EXPECT_EQ(machine.get("A"), fmt::format("[{}]", fmt::join(numbers, ", ")));
  }
  machine.set("C.LEN", "1000");
  machine.set("Go", "1");
  EXPECT_THAT(machine.scan(), HasSubstr("SRT(A[1],0,C,?,?): value out of range"));
}

TEST(Logix, SequencersStepOnEachEdgeAndWrapToTheirFirstStep) {
  Machine machine =
      scanned({tags("Teach,Go,Same:BOOL A:DINT:3 In,Out:DINT L,C:CONTROL"),
               ladder({"XIC(Teach)ADD(In,17,In)SQL(A[0],In,L,2,0)",
                       "XIC(Go)SQO(A[0],16#0F,Out,C,2,0)", "SQI(A,16#F0,In,C,?,?)OTE(Same)"})});
  EXPECT_EQ(machine.trace("Teach", "1 0 1 0", "L.DN"), "0 0 1 1");
  EXPECT_EQ(machine.get("A"), "[0, 17, 34]");
  machine.set("Out", "79");
  EXPECT_EQ(machine.trace("Go", "1 1 0 1 0 1", "Out"), "65 65 65 66 66 65");
  EXPECT_EQ(machine.trace("In", "31 32", "Same"), "1 0");
  EXPECT_EQ(machine.trace("C.LEN", "2 0", "C.ER"), "0 1");
}

TEST(Logix, ALoopStopsIntegratingAtItsLimitAndLeavesManualWithNoBump) {
  Machine machine = scanned({tags("L:PID PV,CV:REAL"), ladder({"PID(L,PV,0,CV,0,0,0)"})});
  EXPECT_THAT(machine.unconfirmed(), testing::HasSubstr("test this loop"));
  machine.set("L",
              "(SP := 100, KP := 2, KI := 1, UPD := 0.5, MAXS := 200, MAXI := 400, MAXO := 32, "
              "MAXCV := 1000)");
  EXPECT_EQ(machine.trace("PV", "160 160 160 160 160 200", "CV"),
            "250.0 300.0 320.0 320.0 320.0 150.0");
  machine.set("L.SO", "8");
  EXPECT_EQ(machine.trace("L.SWM", "1 0", "CV"), "80.0 80.0");
  machine.set("L.KP", "0");
  machine.set("L.KI", "0");
  machine.set("L.KD", "8");
  EXPECT_EQ(machine.trace("PV", "196 196 196", "CV"), "160.0 120.0 100.0");
}

TEST(Logix, TasksRunByPriorityAndProgramsHaveTagsOfTheirOwn) {
  Machine machine = scanned(
      {.tags = tags("N,Seen,Rate:DINT Outer=N Now:DINT:7"),
       .routines = ladder({"ADD(N,1,N)MOV(7,Outer)MOV(\\Q.N,Seen)GSV(Task,Slow,Rate,Rate)",
                           "GSV(WallClockTime,,DateTime,Now[0])"}),
       .program_tags = tags("N:DINT Low=N.0"),
       .other_programs = "<Program Name='Q' MainRoutineName='Main'><Tags>" + tags("N:DINT") +
                         "</Tags><Routines>" + ladder({"ADD(N,1,N)"}) + "</Routines></Program>",
       .other_tasks = "<Task Name='Slow' Type='PERIODIC' Rate='30' Priority='5'><ScheduledPrograms>"
                      "<ScheduledProgram Name='Q'/></ScheduledPrograms></Task>"});
  ASSERT_EQ(machine.scan(6), "");
  EXPECT_EQ(machine.get_all("N Program:P.N P.N Program:Q.N Seen Low Rate Now[0]"),
            "7 7 7 3 3 TRUE 30000 1970");
}

TEST(Logix, AnInOutArrayHasTheLengthOfItsArgument) {
  Machine machine =
      scanned({.tags = tags("Call:Seal") + saved("At", "DINT", "2") +
                       "<Tag Name='Long' DataType='DINT' Dimensions='4'>"
                       "<Data Format='L5K'>[1,1,1,1]</Data></Tag>" +
                       saved("Next", "DINT", "5"),
               .routines = ladder({"Seal(Call,Long,At)"}),
               .add_ons = "<AddOnInstructionDefinition Name='Seal'><Parameters>" +
                          tags("List:DINT:1", "Parameter", "Usage='InOut'") +
                          tags("N:DINT", "Parameter", "Usage='Input' Required='true'") +
                          "</Parameters><Routines>" +
                          ladder({"XIC(List[N].0)OTE(List[N].0)", "FLL(8,List[3],99)"}, "Logic") +
                          "</Routines></AddOnInstructionDefinition>"});
  EXPECT_EQ(machine.get_all("Long[1] Long[2] Long[3] Next"), "1 0 8 5");
  machine.set("At", "4");
  EXPECT_THAT(machine.scan(), HasSubstr("XIC(List[N].0)"));
}

TEST(Logix, TheDescriptionGivesTagsAddresses) {
  const Project project{.tags = tags("Eye=Local:1:I.Data.9 Status:DINT"),
                        .routines = ladder({"XIC(Eye)XIC(Local:1:I.Data.2)OTE(Rack:2:O.1)",
                                            "GSV(Module,In,EntryStatus,Status)"}),
                        .modules = kModules};
  CompileOptions options;
  options.dialect.wired_tags = {
      {"Eye", "%IX0.3"}, {"Rack:O.Data", "%QB0"}, {"In:Module.Connected", "%IX1.0"}};
  Machine machine = scanned(project, options);
  const Program& program = machine.program();
  EXPECT_THAT(program.warnings(),
              testing::ElementsAre(HasSubstr("no coupler reaches 'Local:1:I.Data.2';")));
  CompileOptions whole = options;
  whole.dialect.wired_tags.insert(whole.dialect.wired_tags.end(), {"Local:1:I.Data.2", "%IX0.4"});
  EXPECT_THAT(translate({{"a", project.text()}}, whole).warnings, testing::IsEmpty());
  EXPECT_EQ(machine.trace("%IX0.3", "0 1", "Rack:2:O"), "0 2");
  EXPECT_EQ(machine.trace("%IX1.0", "0 1", "Status"), "28672 16384");
  EXPECT_EQ(machine.image()[program.outputs().offset + 2], 2);
  const Tag forced = at_address(program.find_tag("local:1:i.data.9"));
  EXPECT_EQ(forced.region.offset, program.inputs().offset);
  EXPECT_EQ(forced.bit, 3);
  EXPECT_FALSE(program.find_tag("Eye").writable);
  EXPECT_TRUE(program.find_tag("Local:1:I.Data.8").writable);
  EXPECT_THAT(lines_of(translate({{"a", project.text()}}, {}).warnings),
              Contains(HasSubstr("no coupler reaches 'Local:1:I.Data.2', 'Local:1:I.Data.9';")));
  for (const auto& [tag, address, message] :
       {std::tuple("Local:1:I.Data", "%IW2", "has been given an address already"),
        {"Local:1:I", "%IB2", "does not give the bytes"},
        {"Status", "%IX4.0", "only a BOOL"},
        {"Status", "%IW4", "names 16 bits"},
        {"Status", "%QD2", "overlaps"},
        {"Statu", "%ID4", "did you mean 'Status'"}}) {
    CompileOptions wrong = options;
    wrong.dialect.wired_tags.emplace_back(tag, address);
    EXPECT_THAT(errors_of(project.text(), wrong), HasSubstr(message));
  }
  EXPECT_THAT(errors_of(program_of("", ""), options), HasSubstr("is for a Logix export"));
}

TEST(Logix, OneRunListsAllThatIsNotSupported) {
  const Project project{
      .tags = tags("M:ALARM_DIGITAL A:DINT"),
      .routines = ladder({"NOP()", "IOT(M)XIC(M.DN)MAS(X,Y,% of Maximum)", "[IOT(M),XIC(S:V)]",
                          "GSV(Axis,X,HomeMode,A)JSR(Loops,0)"}) +
                  "<Routine Name='Loops' Type='SFC'/>",
      .other_tasks = "<Task Name='Safe' Class='Safety'/>"};
  EXPECT_THAT(errors_of(project.text()),
              AllOf(HasSubstr("main.st:3:31: error: P, routine Main, rung 1, IOT(M): the "
                              "instruction IOT is not supported (the first of 2 places)"),
                    HasSubstr("MAS is not"), HasSubstr("type ALARM_DIGITAL"), HasSubstr("S:V"),
                    HasSubstr("AXIS.HOMEMODE"), HasSubstr("in SFC"), HasSubstr("safety task")));
}

TEST(Logix, MistakesAreNamed) {
  for (const auto& [rung, message] :
       {std::pair<std::string, std::string>("XIC(Stat)", "no tag 'Stat'; did you mean 'Start'"),
        {"XIC(A)", "expected a BOOL, but this is DINT[2]"},
        {"XIC(A[2].0)", "has no element 2"},
        {"XIC(A[0].32)", "only bits 0 to 31"},
        {"MOV(1)", "takes 2 operands"},
        {"MOV(1,2)", "expected a tag"},
        {"[XIC(Start)", "expected ']'"},
        {"JMP(Away)", "no label 'Away'"},
        {"JSR(Main,0)", "recursive"},
        {std::string(500, '['), "nested deeper"}}) {
    EXPECT_THAT(errors_of(Project{tags("Start:BOOL A:DINT:2"), ladder({rung})}.text()),
                HasSubstr(message));
  }
  EXPECT_THAT(errors_of(Project{tags("A=B B=A"), ladder({})}.text()), HasSubstr("back to itself"));
  const std::string circle =
      "<DataType Name='U'><Members>" + tags("a=a", "Member") + "</Members></DataType>";
  EXPECT_THAT(errors_of(Project{tags("A:U"), ladder({}), circle}.text()), HasSubstr("is no alias"));
  EXPECT_THAT(errors_of(Project{tags("A:DINT:9999999"), ladder({})}.text()), HasSubstr("1 to"));
  EXPECT_THAT(errors_of(Project{"", structured("\nx := ;")}.text()),
              HasSubstr("main.st:3:16: error: P, routine Main, line 2: expected a tag"));
}

TEST(Logix, RungsAreKeptForDrawing) {
  const Project project{tags("a,b:BOOL"), ladder({"[XIC(a),XIO(b)]OTL(b)"})};
  const auto drawn = translate({{"a", project.text()}}, {}).diagrams.at(0);
  EXPECT_EQ(drawn.name, "P, routine Main");
  ASSERT_EQ(drawn.elements.size(), 5);
  EXPECT_TRUE(drawn.elements[2].modifier.negated);
  EXPECT_EQ(drawn.elements[3].inputs[0].wires.size(), 2);
}

TEST(Logix, ReadsTheTopDigitOfANarrowNumber) {
  const Machine machine =
      scanned({tags("Wheels:INT Two:SINT A,B:DINT"),
               ladder({"TOD(9760,Wheels)FRD(Wheels,A)TOD(85,Two)CPT(B,FRD(Two))"})});
  EXPECT_EQ(machine.get_all("A B"), "9760 85");
}

TEST(Logix, BreaksOnlyTheForThatIsRunning) {
  const Machine machine =
      scanned({tags("I,Rounds,Passed,Ends:DINT"),
               ladder({"FOR(Round,I,0,9,1)", "JSR(Test,0)", "BRK()", "ADD(Ends,1,Ends)"}) +
                   ladder({"JSR(Test,0)", "ADD(Rounds,1,Rounds)"}, "Round") +
                   ladder({"EQU(I,2)BRK()", "ADD(Passed,1,Passed)"}, "Test")});
  EXPECT_EQ(machine.get_all("I Rounds Passed Ends"), "2 2 3 1");
}

TEST(Logix, PrescansEachSubroutineOnce) {
  const Machine machine = scanned(
      {.tags = tags("Log:Tally"),
       .routines = ladder({"JSR(Common,0)JSR(Other,0)"}) + ladder({"Tally(Log)"}, "Common") +
                   structured("JSR(Common,0);", "Other"),
       .add_ons = "<AddOnInstructionDefinition Name='Tally' ExecutePrescan='true'><Parameters>" +
                  tags("Starts:DINT", "Parameter", "Usage='Output'") + "</Parameters><Routines>" +
                  ladder({"NOP()"}, "Logic") + ladder({"ADD(Starts,1,Starts)"}, "Prescan") +
                  "</Routines></AddOnInstructionDefinition>"});
  EXPECT_EQ(machine.get("Log.Starts"), "1");
}

TEST(Logix, TakesAWordForWiredOnlyIfAllOfItIs) {
  CompileOptions options;
  const auto unwired = [&](const std::string& rung) {
    const Project project{
        .tags = tags("Copy:INT"), .routines = ladder({rung}), .modules = kModules};
    return translate({{"a", project.text()}}, options).unwired_inputs;
  };
  for (int bit = 0; bit < 15; ++bit)
    options.dialect.wired_tags.emplace_back(fmt::format("Local:1:I.Data.{}", bit),
                                            fmt::format("%IX{}.0", bit));
  EXPECT_THAT(unwired("XIC(Local:1:I.Data.3)OTE(Rack:2:O.1)"), testing::IsEmpty());
  EXPECT_THAT(unwired("MOV(Local:1:I.Data,Copy)"), testing::ElementsAre("Local:1:I.Data"));
  EXPECT_THAT(unwired("XIC(Local:1:I.Data.[Copy])NOP()"), testing::ElementsAre("Local:1:I.Data"));
  options.dialect.wired_tags.emplace_back("Local:1:I.Data.15", "%IX0.1");
  EXPECT_THAT(unwired("MOV(Local:1:I.Data,Copy)"), testing::IsEmpty());
}

}  // namespace
}  // namespace vplc::st::l5x
