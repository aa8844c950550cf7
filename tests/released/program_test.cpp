// Hosts pair, and recordings name their programs, by ids that cover the generated C. These tests
// hold the ids and the results that release 0.2.0 gave. README.md says what to do if one fails.
#include <fmt/core.h>
#include <gtest/gtest.h>

#include <fstream>

#include "base/digest.hpp"
#include "base/file.hpp"
#include "released/platform.hpp"
#include "replica/edition.hpp"
#include "st/runtime/temporary_folder.hpp"

namespace vplc {
namespace {

namespace fs = std::filesystem;

struct Released {
  std::string id;
  std::string results;
  std::string file;
};

std::ostream& operator<<(std::ostream& out, const Released& released) {
  return out << released.file;
}

std::vector<Released> released_programs() {
  std::ifstream table(VPLC_ROOT "/tests/released/programs.txt");
  std::vector<Released> rows;
  for (Released row; table >> row.id >> row.results >> row.file;) rows.push_back(row);
  return rows;
}

/// A digest of the whole image after each of 300 scans.
std::string results_of(const st::Program& program) {
  Bytes image(program.initial_image().begin(), program.initial_image().end());
  Bytes marks(image.size() / st::kLineBytes);
  std::string digest;
  for (int scan = 0; scan < 300; ++scan) {
    EXPECT_FALSE(program.scan(image.data(), scan * std::chrono::milliseconds(10), marks.data()));
    digest = hex_digest(digest.append(image.begin(), image.end()));
  }
  return digest.substr(0, 16);
}

void expect_as_released(const Released& released, std::uint64_t rewired = 0) {
  const auto program =
      st::compile({fs::path(VPLC_ROOT) / released.file}, {.dialect = {.rules = Level::k0_7}});
  EXPECT_EQ(results_of(*program), released.results)
      << released.file << " would compute other values after a takeover from a released host";
  if (!is_released_platform()) return;
  const ByteView initial = program->initial_image();
  const replica::Edition edition =
      replica::make_edition(program, std::make_shared<Bytes>(initial.begin(), initial.end()),
                            CouplerSet({rewired, 0, 0}));
  EXPECT_EQ(fmt::format("{:016x}", edition.id), released.id)
      << released.file << " would not pair with a released host. See tests/released/README.md";
}

/// These use what later releases mended, which gives them other C with the same results.
std::optional<std::string> later_id(const std::string& file) {
  if (file == "tests/released/language.st") return "98ca67a118e8fa11";
  if (file == "tests/released/conversions.st") return "3cbeabbb64acd459";
  if (file == "bench/st/earlier/shift_report.st") return "5a544f3b6c1807ab";
  return std::nullopt;
}

using ReleasedProgram = testing::TestWithParam<Released>;

TEST_P(ReleasedProgram, KeepsItsIdAndItsResults) {
  const Released& released = GetParam();
  Released present = released;
  if (const auto id = later_id(released.file)) present.id = *id;
  expect_as_released(present);
}

INSTANTIATE_TEST_SUITE_P(Table, ReleasedProgram, testing::ValuesIn(released_programs()));

TEST(ReleasedEdition, KeepsItsIdWithOtherCouplers) {
  expect_as_released({"a93ae047ad8008f7", "e0fcc8002af1d02d", "tests/released/line.st"}, 0b10);
}

TEST(ReleasedEdition, KeepsItsIdWhenItIsDividedAmongFunctionsAndUnits) {
  std::string arms;
  std::string sums;
  for (int arm = 0; arm < 300; ++arm) {
    arms += fmt::format("{0}: a[{0}] := a[n] * 3 + {0}; IF n = 77 THEN RETURN; END_IF;\n", arm);
    sums += fmt::format("sum := sum * 31 + a[{}];\n", arm);
  }
  const st::TemporaryFolder folder;
  write_file(folder.path() / "large.st",
             "PROGRAM P VAR n, sum : DINT; a : ARRAY[0..299] OF DINT; END_VAR\n"
             "n := (n + 7) MOD 300; CASE n OF\n" +
                 arms + "END_CASE;\n" + sums + "END_PROGRAM");
  expect_as_released({"efa0d914d96ca2f9", "fbe8c18c805112d8", folder.path() / "large.st"});
}

}  // namespace
}  // namespace vplc
