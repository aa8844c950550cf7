// Runs a program with no plant: inputs come from a table, and outputs go to another.
#pragma once

#include <ostream>

#include "st/program.hpp"

namespace vplc::st {

/// How far a real may be from the expected one.
struct Tolerance {
  double difference = 0;
  double share = 0;  ///< Of the expected value.
};

struct OfflineRun {
  Duration period = std::chrono::milliseconds(10);
  /// CSV whose header names variables, with a row for each scan. If empty, `scans` are run.
  std::filesystem::path inputs;
  std::uint64_t scans = 0;
  /// The time of day in the first scan, in UTC and local time alike, as the text of a DT.
  std::string clock = "2000-01-01-00:00:00";
  /// Tags to print after the %Q variables.
  std::vector<std::string> watched;
  /// CSV of the values that variables must have after each scan. With no `inputs` and no `scans`,
  /// it says how many are run.
  std::filesystem::path expected;
  Tolerance tolerance;
};

/// Prints CSV. Throws InputError before it prints anything, and std::runtime_error at a fault
/// or at the first value that is not the expected one.
void run_offline(const Program& program, const OfflineRun& run, std::ostream& out);

}  // namespace vplc::st
