// What one machine notes of its part in a drill on several machines, beside its recording: one line
// of JSON for each entry. Times count from the agreed one, as Instant{}, on the drill's clock.
#pragma once

#include <filesystem>
#include <mutex>
#include <optional>

#include "lab/verify/stalls.hpp"
#include "os/descriptor.hpp"

namespace vplc::verify {

/// Written each time that the machine begins.
struct PartHead {
  /// Equal on all machines of one drill.
  std::string schedule;
  /// The agreed time, since 1970.
  Duration at{};
  Duration duration{};
  /// The IP addresses of this machine, and those of all that take part.
  std::vector<std::string> addresses;
  std::vector<std::string> all_addresses;
  std::vector<std::string> hosts;
  std::vector<std::string> fields;
  std::string ring_folder;
};

/// One moment on three clocks. It also shows that the machine was alive.
struct Tick {
  Instant time;
  Instant monotonic;
  Duration calendar{};
};

/// Noted as it strikes, and again when it has healed.
struct PartFault {
  std::string kind;
  std::string target;
  Interval time;
  /// Those of this machine that it struck.
  std::vector<std::string> hosts;
  std::vector<std::string> controllers;
};

/// What the probes found.
struct Hitch {
  enum class Kind : std::uint8_t {
    /// The machine's own probing thread did not run.
    stall,
    /// No other machine answered.
    silence,
    /// `peer` answered late, or not at all.
    path,
  };

  Kind kind = Kind::stall;
  Interval time;
  std::string peer;
};

struct ProbeTotals {
  std::uint64_t sent = 0;
  std::uint64_t lost = 0;
  Duration median_round_trip{};
};

/// Thread-safe. Each call throws std::system_error.
class DrillLog {
 public:
  DrillLog(const std::filesystem::path& folder, const PartHead& head);

  void add(const Tick& tick);
  void add(const PartFault& fault);
  void add(const Hitch& hitch);
  /// Every controller has a primary, which was not so at the last look.
  void add_running(Instant time);
  void add_complaint(const std::string& text);
  void add_end(const ProbeTotals& totals);
  void sync() const;

 private:
  void write(const std::string& line);

  std::mutex mutex_;
  os::Descriptor file_;
};

struct LoggedPart {
  /// The last.
  PartHead head;
  std::size_t beginnings = 0;
  /// In order.
  std::vector<Tick> ticks;
  /// From the last tick of a life that did not end in order, to the first of the next or kNever.
  std::vector<Interval> outages;
  std::vector<PartFault> faults;
  std::vector<Hitch> hitches;
  std::vector<Instant> running;
  std::vector<std::string> complaints;
  /// Nothing unless it came to its end.
  std::optional<ProbeTotals> totals;
};

/// Nothing if the folder has no such log. A line that a crash has cut short is passed over.
std::optional<LoggedPart> read_drill_log(const std::filesystem::path& folder);

}  // namespace vplc::verify
