#include "record/trace.hpp"

#include <fmt/format.h>

#include <algorithm>

#include "base/bits.hpp"
#include "base/error.hpp"
#include "record/events.hpp"

namespace vplc::record {
namespace {

std::string csv_cell(std::string_view text) {
  if (text.find_first_of(",\"\r\n") == std::string_view::npos) return std::string(text);
  std::string cell = "\"";
  for (const char letter : text) cell.append(letter == '"' ? 2 : 1, letter);
  return cell + '"';
}

std::string hex(ByteView bytes) {
  constexpr std::string_view kDigits = "0123456789abcdef";
  std::string text;
  text.reserve(2 * bytes.size());
  for (const std::uint8_t byte : bytes) text.append({kDigits[byte >> 4], kDigits[byte & 0xf]});
  return text;
}

/// Prints the rows of one controller.
class Tracer {
 public:
  Tracer(const Names& names, const Names::Controller& controller, std::FILE* output)
      : names_(names), controller_(controller), output_(output) {
    for (const Names::Coupler& coupler : controller.couplers) {
      rows_.push_back({csv_cell(controller.name) + "," + csv_cell(coupler.name)});
    }
  }

  void operator()(const Applied& frame) {
    const std::string origin = fmt::format("{},{},{}", wire::number(frame.epoch), frame.scan.cycle,
                                           csv_cell(names_.host_at(frame.owner)));
    wire::Reader outputs(frame.outputs);
    for (const std::size_t index : Bits(frame.couplers)) {
      const ByteView bytes = outputs.raw(coupler(index).safe_outputs.size());
      rows_[index].origin = origin;
      print(index, frame.time, "applied", bytes);
    }
  }
  void operator()(const WentSafe& event) {
    print(event.coupler, event.time, "safe", coupler(event.coupler).safe_outputs);
  }
  void operator()(const Powered& event) {
    print(event.coupler, event.time, event.on ? "power_on" : "power_off",
          coupler(event.coupler).safe_outputs);
  }
  void operator()(const Sampled& /*sample*/) {}
  void operator()(const Tallied& /*tally*/) {}

 private:
  struct Row {
    std::string names;
    /// The epoch, cycle and host of the last output.
    std::string origin = "0,0,";
    Instant time = Instant::min();
  };

  [[nodiscard]] const Names::Coupler& coupler(std::size_t index) const {
    if (index < controller_.couplers.size()) return controller_.couplers[index];
    throw InputError("the recording is damaged: " + controller_.name + " has no such coupler");
  }

  void print(std::size_t index, Instant time, std::string_view event, ByteView outputs) {
    // A frame may wait in the socket while its coupler's power is switched.
    Row& row = rows_[index];
    row.time = std::max(row.time, time);
    fmt::print(output_, "{},{},{},{},{}\n", row.time.time_since_epoch().count(), row.names, event,
               row.origin, hex(outputs));
  }

  const Names& names_;
  const Names::Controller& controller_;
  std::FILE* output_;
  std::vector<Row> rows_;
};

}  // namespace

std::uint64_t print_trace(const Recording& recording, std::string_view only, std::FILE* output) {
  const Names& names = recording.names();
  if (!only.empty() && std::ranges::count(names.controllers, only, &Names::Controller::name) == 0) {
    throw InputError(fmt::format("the recording has no controller named '{}'", only));
  }
  fmt::print(output, "time_ns,controller,coupler,event,epoch,cycle,host,outputs\n");
  std::uint64_t holes = 0;
  for (const Names::Controller& controller : names.controllers) {
    if (!only.empty() && controller.name != only) continue;
    Tracer tracer(names, controller, output);
    std::uint64_t last_sequence = 0;
    for (const Recording::Entry& entry : recording.entries_of(controller.id)) {
      if (entry.batch.source.role != Role::field) continue;
      FieldEvents events(entry.batch.bytes);
      if (last_sequence != 0 && events.sequence() > last_sequence + 1) ++holes;
      last_sequence = events.sequence();
      for (FieldEvent event; events.next(event);) std::visit(tracer, event);
      if (!events.complete()) {
        throw InputError("the recording is damaged: an event of " + controller.name +
                         " is malformed");
      }
    }
  }
  return holes;
}

}  // namespace vplc::record
