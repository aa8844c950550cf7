#pragma once

#include <set>

#include "lab/devices/machine.hpp"
#include "lab/devices/profinet/nameplate.hpp"
#include "lab/devices/profinet/rpc.hpp"
#include "lab/devices/profinet/terms.hpp"

namespace vplc::devices::profinet {

/// What is wrong with a station's last submodule.
enum class Fault : std::uint8_t { none, short_circuit, bad_data, pulled };

/// A PROFINET IO device with the described modules, for one controller at a time. It takes its safe
/// values when its connection ends or its controller stops.
class Station {
 public:
  /// `map` must be a station's. It, `machine` and the plug's outbox must outlive this.
  Station(Machine& machine, const DeviceMap& map, const Plug& plug);

  void hear_frame(ByteView frame, Instant arrived);
  void hear_datagram(Address from, ByteView datagram, Instant now);
  /// Sends its inputs, and whatever else is due. It has been given all that arrived until
  /// `heard_until`.
  void take_turn(Instant heard_until, Instant now);
  void switch_power(bool is_on, Instant now);
  void suffer(Fault fault);

  [[nodiscard]] std::uint32_t ip() const { return map_.address.ip; }
  /// As described, whatever it has been given since.
  [[nodiscard]] const std::string& name() const { return described_.name; }
  [[nodiscard]] const Plug& plug() const { return plug_; }
  /// The time between its turns.
  [[nodiscard]] Duration interval() const { return interval_; }

 private:
  enum class Phase : std::uint8_t { parameters, announcing, running };

  /// A connection.
  struct Relation {
    Terms terms;
    Alarms alarms;
    std::uint32_t controller_ip = 0;
    /// Until the first outputs, that of the start.
    Instant expiry;
    Phase phase = Phase::parameters;
    /// The same for the last submodule alone, after it has been plugged in again.
    Phase plug_phase = Phase::running;
    std::uint16_t plug_alarm = 0;
    Instant announce_at{};
    std::set<const ProfinetRecord*> written{};
    /// Of the newest outputs.
    std::optional<std::uint16_t> output_counter{};
  };

  Result serve(Operation operation, ByteView blocks, std::uint32_t caller, Instant now);
  Result connect(ByteView blocks, std::uint32_t caller, Instant now);
  Result control(Relation& relation, Operation operation, ByteView blocks, Instant now);
  [[nodiscard]] Result read(ByteView blocks, bool is_implicit) const;
  Result write(Relation& relation, ByteView blocks);
  Status write_record(Relation& relation, const Place& place, std::uint16_t index,
                      ByteView data) const;
  [[nodiscard]] bool has_parameters(const Relation& relation) const;
  void announce_ready(Relation& relation, Instant now);
  void on_confirmation(Relation& relation, const Result& result, Instant now);

  void consume(Relation& relation, ByteView frame, Instant arrived);
  void produce(const Relation& relation, Instant now);
  /// Whether it gives inputs and takes outputs.
  [[nodiscard]] bool works(const Relation& relation, const Expected& submodule) const;
  [[nodiscard]] const ProfinetSubmodule* pulled() const;

  void watch(Instant heard_until);
  /// With an `ending`, it tells the controller.
  void end(Instant when, std::optional<Ending> ending = {});

  Machine& machine_;
  const DeviceMap& map_;
  const ProfinetStation& described_;
  std::span<const ProfinetSubmodule> own_;
  /// For each of those, where its inputs and outputs begin among the station's.
  std::vector<std::pair<std::size_t, std::size_t>> starts_;
  Plug plug_;
  Nameplate nameplate_;
  Rpc rpc_;
  Duration interval_;
  bool has_power_ = true;
  Fault fault_ = Fault::none;
  std::uint16_t connections_ = 0;
  std::uint32_t announcements_ = 0;
  std::optional<Relation> relation_;
  Bytes scratch_;
};

}  // namespace vplc::devices::profinet
