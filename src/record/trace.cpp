#include "record/trace.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <deque>
#include <system_error>
#include <utility>

#include "base/bits.hpp"
#include "base/error.hpp"
#include "record/events.hpp"
#include "st/offline/csv.hpp"

namespace vplc::record {
namespace {

using st::csv_cell;

/// A full-size plant has two million rows a second, so they are put together by hand.
class Output {
 public:
  explicit Output(std::FILE* file) : file_(file) {}

  void add(std::string_view text) { std::memcpy(extend(text.size()), text.data(), text.size()); }
  void add_hex(ByteView bytes) {
    constexpr std::string_view kDigits = "0123456789abcdef";
    char* next = extend(2 * bytes.size());
    for (const std::uint8_t byte : bytes) {
      *next++ = kDigits[byte >> 4];
      *next++ = kDigits[byte & 0xf];
    }
  }
  void end_row() {
    add("\n");
    if (text_.size() >= kBufferBytes) flush();
  }
  void flush() {
    if (std::fwrite(text_.data(), 1, text_.size(), file_) != text_.size() ||
        std::fflush(file_) != 0) {
      throw std::system_error(errno, std::generic_category(), "cannot write the trace");
    }
    text_.clear();
  }

 private:
  static constexpr std::size_t kBufferBytes = 64 << 10;

  char* extend(std::size_t size) {
    text_.resize(text_.size() + size);
    return text_.data() + text_.size() - size;
  }

  std::FILE* file_;
  fmt::memory_buffer text_;
};

/// Prints the rows of one controller.
class Tracer {
 public:
  Tracer(const Names& names, const Names::Controller& controller, Output& output)
      : names_(names), controller_(controller), output_(output) {
    for (const Names::Coupler& coupler : controller.couplers) {
      rows_.push_back({cells_for(coupler.name), coupler.renamed});
    }
  }

  void add(const Batch& batch, Duration calendar_offset) {
    if (batch.source.role == Role::host) keep(batch);
    if (batch.source.role != Role::field || ended_) return;
    calendar_offset_ = calendar_offset;
    FieldEvents events(batch.bytes);
    // A field that was down during the deploy retired nothing.
    const std::uint64_t former = std::exchange(life_, batch.source.life);
    if (FieldEvent first; former != 0 && former != life_ && FieldEvents(batch.bytes).next(first)) {
      ended_ = time_of(first).time_since_epoch() + calendar_offset >=
               controller_.rewired.value_or(Duration::max());
      if (ended_) return;
    }
    if (last_sequence_ != 0 && events.sequence() > last_sequence_ + 1) ++holes_;
    last_sequence_ = events.sequence();
    for (FieldEvent event; events.next(event);) std::visit(*this, event);
    if (events.complete()) return;
    throw InputError("the recording is damaged: an event of " + controller_.name + " is malformed");
  }
  /// Those of devices come from several hosts, so they are in no order until now.
  void finish() {
    if (has_own_word_) return;
    for (const auto& [time, kept] : of_devices_) {
      const auto& [event, host, outputs] = kept;
      const ByteView safe = coupler(event.device).safe_outputs;
      Row& row = rows_[event.device];
      const bool is_driven = event.what == replica::DeviceEvent::What::took_outputs;
      if (!is_driven && event.is_unconfirmed) continue;
      if (std::exchange(row.is_driven, is_driven) && !is_driven)
        print(event.device, time, "safe", safe);
      const std::string origin = fmt::format(",{},{},{},", wire::number(event.scan.epoch),
                                             event.scan.cycle, csv_cell(host));
      if (is_driven && std::exchange(row.origin, origin) != origin)
        print(event.device, time, event.is_unconfirmed ? "sent" : "applied", outputs);
    }
  }
  [[nodiscard]] std::uint64_t holes() const { return holes_; }
  [[nodiscard]] bool has_ended() const { return ended_; }

  void operator()(const Applied& frame) {
    if (frame.epoch != epoch_ || frame.primary != primary_) {
      epoch_ = frame.epoch;
      primary_ = frame.primary;
      host_ = csv_cell(names_.host_at(primary_, frame.time.time_since_epoch() + calendar_offset_));
    }
    const std::string origin =
        fmt::format(",{},{},{},", wire::number(frame.epoch), frame.scan.cycle, host_);
    const std::string more =
        fmt::format(",{:d},{},", frame.degraded, frame.sampled.time_since_epoch().count());
    wire::Reader outputs(frame.outputs);
    for (const std::size_t index : Bits(frame.couplers)) {
      const ByteView bytes = outputs.raw(coupler(index).safe_outputs.size());
      rows_[index].origin = origin;
      begin_row(index, frame.time, "applied", bytes);
      output_.add(more);
      output_.add_hex(inputs_at(index, frame.sampled));
      output_.end_row();
    }
  }
  void operator()(const WentSafe& event) {
    const ByteView safe = coupler(event.coupler).safe_outputs;
    if (has_own_word_ && !std::exchange(rows_[event.coupler].is_driven, false)) return;
    print(event.coupler, event.time, "safe", safe);
  }
  void operator()(const Powered& event) {
    print(event.coupler, event.time, event.on ? "power_on" : "power_off",
          coupler(event.coupler).safe_outputs);
  }
  void operator()(const Sampled& sample) {
    wire::Reader entries(sample.entries);
    std::size_t place = 0;
    for (std::size_t index = 0; index < rows_.size(); ++index) {
      if (coupler(index).segment != sample.segment || !has_bit(sample.present, place++)) continue;
      entries.raw(sizeof(wire::Life) + 1);  // And its status.
      const ByteView inputs = entries.raw(coupler(index).input_bytes);
      std::deque<Sample>& samples = rows_[index].samples;
      samples.push_back({sample.time, {inputs.begin(), inputs.end()}});
      if (samples.size() > kSamplesKept) samples.pop_front();
    }
  }
  /// A simulated stock device knows no epoch, cycle or host.
  void operator()(const DeviceTook& event) {
    has_own_word_ = true;
    const Bytes& safe = coupler(event.device).safe_outputs;
    Row& row = rows_[event.device];
    if (event.offset + event.bytes.size() > safe.size()) return;
    row.outputs.resize(safe.size());
    std::ranges::copy(event.bytes, row.outputs.begin() + event.offset);
    if (event.offset + event.bytes.size() < safe.size()) return;
    const bool is_driven = row.outputs != safe;
    if (std::exchange(row.is_driven, is_driven) || is_driven)
      print(event.device, event.time, is_driven ? "applied" : "safe", row.outputs);
  }
  void operator()(const DeviceSent& /*event*/) {}
  void operator()(const Tallied& /*tally*/) {}
  void operator()(const Retired& /*event*/) { ended_ = controller_.rewired.has_value(); }

 private:
  /// A frame whose sample is older than these is far past the input age.
  static constexpr std::size_t kSamplesKept = 256;

  struct Sample {
    Instant time;
    Bytes inputs;
  };
  struct Row {
    /// Both have a comma on either side.
    std::string names;
    /// Those of the coupler's that are still to come.
    std::map<Duration, std::string> renamed;
    /// The epoch, cycle and host of the last output.
    std::string origin = ",0,0,,";
    Instant time = Instant::min();
    /// Oldest first.
    std::deque<Sample> samples;
    /// Of a device that its controller drives itself.
    bool is_driven = false;
    Bytes outputs;
  };
  struct OfDevice {
    replica::DeviceEvent event;
    std::string host;
    Bytes outputs;
  };

  void keep(const Batch& batch) {
    wire::Reader reader(batch.bytes);
    std::variant<AtDevice> read;
    if (!read_event(reader, read)) return;
    const AtDevice& event = std::get<AtDevice>(read);
    if (event.what == replica::DeviceEvent::What::tripped) return;
    const auto host = std::ranges::find(names_.hosts, batch.source.index,
                                        [](const auto& each) { return source_id(each.name); });
    of_devices_.emplace(event.ended, OfDevice{event,
                                              host != names_.hosts.end() ? host->name : "",
                                              {event.outputs.begin(), event.outputs.end()}});
  }

  [[nodiscard]] std::string cells_for(const std::string& coupler) const {
    return fmt::format(",{},{},", csv_cell(controller_.name), csv_cell(coupler));
  }

  [[nodiscard]] const Names::Coupler& coupler(std::size_t index) const {
    if (index < controller_.couplers.size()) return controller_.couplers[index];
    throw InputError("the recording is damaged: " + controller_.name + " has no such coupler");
  }

  /// What the coupler itself sent then. Empty if it sent nothing.
  [[nodiscard]] ByteView inputs_at(std::size_t index, Instant time) const {
    const std::deque<Sample>& samples = rows_[index].samples;
    const auto found = std::ranges::find(samples.rbegin(), samples.rend(), time, &Sample::time);
    return found == samples.rend() ? ByteView() : found->inputs;
  }

  void print(std::size_t index, Instant time, std::string_view event, ByteView outputs) {
    begin_row(index, time, event, outputs);
    output_.add(",,,");
    output_.end_row();
  }

  void begin_row(std::size_t index, Instant time, std::string_view event, ByteView outputs) {
    // A frame may wait in the socket while its coupler's power is switched.
    Row& row = rows_[index];
    row.time = std::max(row.time, time);
    while (!row.renamed.empty() &&
           row.renamed.begin()->first <= row.time.time_since_epoch() + calendar_offset_) {
      row.names = cells_for(row.renamed.extract(row.renamed.begin()).mapped());
    }
    const fmt::format_int digits(row.time.time_since_epoch().count());
    output_.add({digits.data(), digits.size()});
    output_.add(row.names);
    output_.add(event);
    output_.add(row.origin);
    output_.add_hex(outputs);
  }

  const Names& names_;
  const Names::Controller& controller_;
  Output& output_;
  std::vector<Row> rows_;
  std::multimap<Instant, OfDevice> of_devices_;
  Duration calendar_offset_{};
  std::uint64_t life_ = 0;
  std::uint64_t last_sequence_ = 0;
  std::uint64_t holes_ = 0;
  /// Its later events are of other couplers than those named.
  bool ended_ = false;
  /// Its devices have kept a record, so the hosts' word for them is not needed.
  bool has_own_word_ = false;
  /// Of the last frame.
  wire::Epoch epoch_{};
  Address primary_;
  std::string host_;
};

}  // namespace

std::string print_trace(const Recording& recording, std::string_view only, std::FILE* file) {
  const Names& names = recording.all_names();
  if (!only.empty() && std::ranges::count(names.controllers, only, &Names::Controller::name) == 0) {
    throw InputError(fmt::format("the recording has no controller named '{}'", only));
  }
  Output output(file);
  output.add(
      "time_ns,controller,coupler,event,epoch,cycle,host,outputs,degraded,sampled_ns,inputs\n");
  std::uint64_t holes = 0;
  std::string lacks;
  for (const Names::Controller& controller : names.controllers) {
    if (!only.empty() && controller.name != only) continue;
    Tracer tracer(names, controller, output);
    recording.read(controller.id, [&](const Batch& batch, std::uint32_t number) {
      tracer.add(batch, recording.calendar_offset(number));
    });
    tracer.finish();
    holes += tracer.holes();
    if (!tracer.has_ended()) continue;
    lacks += fmt::format(
        "A deploy gave {} other couplers, so its trace ends there. A new recording would follow "
        "them.\n",
        controller.name);
  }
  output.flush();
  if (holes == 0) return lacks;
  return lacks +
         fmt::format("The recording lacks events in {} places, which look like long gaps here.\n",
                     holes);
}

}  // namespace vplc::record
