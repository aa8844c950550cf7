// What a subscriber knows of one tag.
#pragma once

#include <string>
#include <variant>

#include "base/time.hpp"
#include "wire/ids.hpp"

namespace vplc::stream {

/// The numbers are those of the Modbus server's quality registers, and travel between hosts.
enum class Quality : std::uint8_t {
  /// No recent scan has been seen: the controller is lost, starting or out of reach.
  stale,
  good,
  /// The program runs with this value, but an operator holds it there.
  forced,
  stopped,
  faulted,
  /// An input whose coupler does not answer.
  silent_coupler,
  /// The running program has no such tag.
  bad_tag,
  /// A retained number, such as a count, of a program that only waits for inputs or a standby.
  held,
  /// The tag exists, but the subscription or its host has no room for the value.
  no_room,
};

/// Whether a running program has this value now, or will go on from it by itself.
constexpr bool is_good(Quality quality) {
  return quality == Quality::good || quality == Quality::forced || quality == Quality::held;
}

std::string_view name_of(Quality quality);

/// An array, structure or instance.
struct Compound {
  std::string json;

  bool operator==(const Compound&) const = default;
};

/// Whole numbers are signed unless they are too large for that. So are enumerations, a TIME in ms
/// and an LTIME in ns. Text is UTF-8. Dates and times of day are text, as in Structured Text.
using Value =
    std::variant<std::monostate, bool, std::int64_t, std::uint64_t, double, std::string, Compound>;

struct Reading {
  /// While the quality is not good, this is the last that is known, if any is.
  Value value;
  /// As declared, such as `Mode`, and the standard type of its values, such as `INT`. The latter is
  /// empty for a Compound. Both are empty until a value has come, and a deploy may change them.
  std::string type;
  std::string elementary;
  Quality quality = Quality::stale;
  /// For `bad_tag` and `no_room`: why.
  std::string problem;
  /// When the value or quality was first seen, since 1970. It never goes back.
  Duration time{};
  wire::ScanId scan;
  /// The program holds this text as Latin-1, so it must be written so too.
  bool is_latin1 = false;
};

}  // namespace vplc::stream
