// Files on disk: sources, the cache of compiled code, and the tables of an offline run.
#include "base/file.hpp"

#include <fmt/core.h>
#include <sys/resource.h>
#include <utime.h>

#include <csignal>
#include <cstdlib>
#include <future>
#include <sstream>

#include "base/error.hpp"
#include "st/machine.hpp"
#include "st/offline/run.hpp"
#include "st/runtime/code_cache.hpp"

namespace vplc::st {
namespace {

namespace fs = std::filesystem;
using testing::HasSubstr;
using testing::ThrowsMessage;

constexpr std::string_view kCounter =
    "PROGRAM Main\nVAR n : INT; END_VAR\nn := n + 1;\nEND_PROGRAM\n";

class Files : public testing::Test {
 protected:
  fs::path saved(const std::string& name, std::string_view content) {
    write_file(folder_.path() / name, content);
    return folder_.path() / name;
  }

  std::vector<fs::path> cached_libraries() {
    std::vector<fs::path> found;
    for (const auto& entry : fs::directory_iterator(cached_.cache_folder)) {
      if (entry.path().extension() == ".so") found.push_back(entry.path());
    }
    return found;
  }

  std::string run(std::string_view table) {
    const auto program = compile_text(
        program_of("Go AT %IX0.3 : BOOL; Level AT %ID4 : REAL; Count AT %IW2 : INT; Late AT %QX0.1 "
                   ": BOOL; Sum AT %QD4 : REAL; t : TON;",
                   "t(IN := Go, PT := T#10ms, Q => Late); Sum := Level + 100 / Count;"),
        cached_);
    std::ostringstream out;
    run_offline(*program, {.inputs = saved("in.csv", table)}, out);
    return out.str();
  }

  TemporaryFolder folder_;
  CompileOptions cached_{.cache_folder = folder_.path() / "cache"};
};

TEST_F(Files, SourcesGiveOneProgramHoweverTheyAreSaved) {
  const std::uint64_t clean = compile_text(kCounter, cached_)->fingerprint();
  for (const std::string_view source :
       {"\xEF\xBB\xBFPROGRAM Main\r\nVAR n : INT; END_VAR\r\nn := n + 1; // one\r\nEND_PROGRAM",
        "program Main var n : int; end_var N := N + 1; End_Program // no newline",
        "(* F\xFCller (* nested *) \xE9 *) /* c /* d */ */ PROGRAM Main {attribute 'hide'} VAR {x} "
        "n : INT; END_VAR n :=\u00A0n + 1; END_PROGRAM"}) {
    EXPECT_EQ(compile_text(source, cached_)->fingerprint(), clean) << source;
  }
  EXPECT_EQ(cached_libraries().size(), 1);
  EXPECT_THAT([] { compile_text(std::string("\xFF\xFEP\0R\0", 6)); },
              ThrowsMessage<InputError>(HasSubstr("UTF-16")));
}

TEST_F(Files, ShippedCodeThatAFullDiskHasNoRoomForGivesWayToAnEarlierBuild) {
  std::string shipped = read_file(compile_text(kCounter, cached_)->machine_code().library, 1 << 20);
  cached_.code_source = [&](const std::string&) { return shipped; };
  const fs::path source = saved("main.st", kCounter);
  const auto on_a_full_disk = [&] {
    std::signal(SIGXFSZ, SIG_IGN);
    const rlimit nothing{};
    setrlimit(RLIMIT_FSIZE, &nothing);
    compile({source}, cached_);
    std::_Exit(0);
  };
  EXPECT_EXIT(on_a_full_disk(), testing::ExitedWithCode(0), "");
}

TEST_F(Files, ACacheThatTakesNothingKeepsNoProgramFromRunning) {
  const CompileOptions refusing{.cache_folder = saved("file", "") / "cache"};
  const auto step_of = [](const Program& program) {
    Bytes image(program.initial_image().begin(), program.initial_image().end());
    Bytes marks(image.size());
    std::ignore = program.scan(image.data(), {}, marks.data());
    return image[program.find_tag("n").region.offset];
  };
  // Each takes the descriptor of the one before, and must not get its code.
  for (const int step : {3, 4}) {
    const std::string text = program_of("n : SINT;", fmt::format("n := n + {};", step));
    auto built = compile_text(text, refusing);
    EXPECT_EQ(step_of(*built), step);
    std::string library = read_file(built->machine_code().library, kMaxLibraryBytes);
    built.reset();
    CompileOptions shipped = refusing;
    shipped.code_source = [&](const std::string&) { return library; };
    // A build of this text would give another step.
    EXPECT_EQ(step_of(*compile_text(program_of("n : SINT;", "n := n + 9;"), shipped)), step);
  }
}

TEST_F(Files, TheCacheLetsGoOfTheOldestProgramsThatNobodyHasLoaded) {
  const auto loaded = compile_text(kCounter, cached_);
  const auto date = [](const fs::path& file, std::time_t time) {
    const utimbuf times{time, time};
    utime(file.c_str(), &times);
    return file;
  };
  const fs::path in_use = date(loaded->machine_code().library, 1);
  const fs::path foreign = date(saved("cache/driver.so", "x"), 1);
  std::vector<fs::path> unused;
  for (int age = 0; age < 6; ++age) {
    unused.push_back(saved(fmt::format("cache/{:032}.so", age), ""));
    fs::resize_file(unused.back(), kMostUnusedCodeBytes / 4);
    date(unused.back(), 1000 - age);
  }
  // A process looks at one folder only now and then.
  compile_text(kCounter, {.cache_folder = folder_.path() / "other"});
  compile_text(program_of("n : INT;", "n := 2;"), cached_);
  for (int age = 0; age < 6; ++age) EXPECT_EQ(exists(unused[age]), age < 4) << age;
  EXPECT_TRUE(exists(in_use));
  EXPECT_TRUE(exists(foreign));
}

TEST_F(Files, AProgramMaySpanFilesInAnyOrder) {
  const fs::path main =
      saved("main.st", program_of("n : INT;", "n := Ratio(n);") + "PROGRAM Spare END_PROGRAM");
  const fs::path library =
      saved("library.st",
            "FUNCTION Ratio : INT VAR_INPUT n : INT; END_VAR\nRatio := 1 / n; END_FUNCTION");
  for (const auto& files : {std::vector{main, library}, std::vector{library, main}}) {
    const auto program = compile(files, {.program_name = "main", .mark_writes = false});
    Bytes image(program->initial_image().size());
    EXPECT_EQ(program->describe(program->scan(image.data(), {}, nullptr)),
              library.string() + ":2:10: division by zero");
  }
}

TEST_F(Files, TheFingerprintCoversLogicValuesAndBudget) {
  const std::set fingerprints{
      compile_text(kCounter)->fingerprint(),
      compile_text(kCounter, {.step_budget = 5})->fingerprint(),
      compile_text(program_of("n : INT;", "n := n + 2;"))->fingerprint(),
      compile_text(program_of("n : INT := 1;", "n := n + 1;"))->fingerprint()};
  EXPECT_EQ(fingerprints.size(), 4);
}

TEST_F(Files, AnotherVersionOfGccKeepsTheFingerprintAndBuildsItsOwnCode) {
  const std::uint64_t before = compile_text(kCounter, cached_)->fingerprint();
  const char* const found = std::getenv("PATH");
  const std::string path = found != nullptr ? found : "/usr/bin";
  const fs::path upgraded = saved("gcc",
                                  "#!/bin/sh\n"
                                  "[ \"$1\" = -dumpfullversion ] && exec echo 99.1.0\n"
                                  "PATH=${PATH#*:} exec gcc \"$@\"\n");
  fs::permissions(upgraded, fs::perms::owner_all);
  setenv("PATH", fmt::format("{}:{}", upgraded.parent_path().string(), path).c_str(), 1);
  EXPECT_EQ(compile_text(kCounter, cached_)->fingerprint(), before);
  setenv("PATH", path.c_str(), 1);
  EXPECT_EQ(cached_libraries().size(), 2);
}

TEST_F(Files, ManyCallersShareOneCacheEntry) {
  std::vector<std::future<std::shared_ptr<const Program>>> callers(8);
  for (auto& caller : callers)
    caller = std::async([this] { return compile_text(kCounter, cached_); });
  for (auto& caller : callers) EXPECT_NE(caller.get(), nullptr);
  ASSERT_EQ(cached_libraries().size(), 1);
  const auto built = fs::last_write_time(cached_libraries()[0]);
  compile_text(kCounter, cached_);
  EXPECT_EQ(fs::last_write_time(cached_libraries()[0]), built);
}

TEST_F(Files, ADamagedCacheEntryIsBuiltAgain) {
  compile_text(kCounter, cached_);
  const fs::path entry = cached_libraries().at(0);
  const std::string intact = read_file(entry, 1U << 24);
  std::string flipped = intact;
  flipped[intact.size() / 2] ^= 1;
  for (const std::string& damaged : {flipped, intact.substr(0, 1000), std::string()}) {
    write_file(entry, damaged);
    compile_text(kCounter, cached_);
    EXPECT_NE(read_file(entry, 1U << 24), damaged);
  }
}

TEST_F(Files, TablesGiveOneResultHoweverTheyAreSaved) {
  for (const std::string_view table :
       {"Go,Level,Count\n1,1.5,50\n1,-2,100\n",
        "\xEF\xBB\xBF\"go\",\"LEVEL\",\"count\"\r\n\"TRUE\",\"1.5\",\"50\"\r\ntrue,-2.0,100.00",
        "sep=;\nGo;Level;Count;\n1;1,5;50;\n\n1;-2;100;\n;;;\n\n",
        "cycle\tCount\tLevel\tGo\r1\t50\t1.5E+00\t1\r2\t100\t-2\t1\r",
        "\nGo , Level , Count\n1 , +1.5 , 16#32\n1, -2, 100\n"}) {
    EXPECT_EQ(run(table), "cycle,Late,Sum\n1,0,3.5\n2,1,-1.0\n") << table;
  }
}

TEST_F(Files, AMistakeInATableNamesItsLine) {
  for (const auto& entry : std::map<std::string, std::string>{
           {"Go,Levl\n",
            "in.csv:1: the header must name only variables. Levl: there is no variable 'Levl'; did "
            "you mean 'Level'?"},
           {"Go,go\n", "two columns"},
           {"Go,Count\n1,1\n1,\n", "in.csv:3: Count has no value"},
           {"Count\n1\n\n2\n", "in.csv:3: Count has no value"},
           {"Count\n1\n40000\n", "in.csv:3: Count: 40000 is outside"},
           {"Level\n\"1,5\"\n", "ambiguous"},
           {"Go;Level\n1;1.250\n", "ambiguous between semicolons"},
           {"Level\n1,5\n", "no name in the header"},
           {"Count\n1.000\n", "expected INT"},
           {"Count\n\"1\n", "not closed"},
           {"Level\n(5)\n", "not a single value"},
           {"Count\n2024-01-05\n", "not a single value"},
           {"", "empty"}}) {
    EXPECT_THAT([&] { run(entry.first); }, ThrowsMessage<InputError>(HasSubstr(entry.second)));
  }
  EXPECT_THAT([&] { run("Count\n1\n0\n"); },
              ThrowsMessage<std::runtime_error>(HasSubstr("division by zero, in cycle 2")));
}

}  // namespace
}  // namespace vplc::st
