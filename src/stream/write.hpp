// Writes that come from SCADA systems and panels.
#pragma once

#include "client/caller.hpp"
#include "st/program.hpp"
#include "stream/description.hpp"
#include "stream/reading.hpp"

namespace vplc::stream {

/// For client::Call::via.
inline constexpr const char* kViaModbus = "modbus";
inline constexpr const char* kViaMqtt = "mqtt";

/// In replica::PanelCommand::written.
inline constexpr std::uint32_t kFirstCoil = UINT16_MAX + 1;

/// Values for one controller. All enter one scan, or none does.
struct ExposedWrite {
  /// By which the tags were found writable.
  Description description;
  std::string via;
  /// For the audit log.
  std::string user;
  std::string controller;
  std::vector<client::Assignment> assignments;
  /// Only for Modbus.
  std::optional<replica::PanelCommand> panel;
  /// The value that a BOOL of `assignments` is to keep. The other is then only a press.
  std::vector<client::Assignment> pulse_ends;
  /// Numbers and texts that are to be written next. Nothing is written if one of them is bad.
  std::vector<client::Assignment> later_values;
  /// See replica::Request::needs_no_standby.
  bool needs_no_standby = false;
  /// If it has waited in a queue: a start is refused if any stop has been made since this time.
  std::optional<Instant> asked;
  /// See client::Call::own_stop.
  std::optional<std::uint32_t> own_stop;
};

/// Takes ExposedWrite::pulse_ends out of the value of a call that has come from a host.
void take_pulse_ends(client::Call& call);

/// The value as a literal for a tag of that Reading::elementary type. Throws InputError for
/// nothing, and for a Compound.
std::string literal_of(const Value& value, std::string_view elementary, bool is_latin1 = false);

/// Rounds the numbers of a panel's write, for the variables that hold no fraction. A bit string
/// gets the bits of a signed number of its own size.
void convert_values(client::Call& call, const st::Program& program, const plant::Plant& plant);

/// See replica::PanelCommand::map.
std::uint64_t map_of(const std::vector<client::Assignment>& assignments,
                     const std::string& controller, const plant::Plant& plant);

/// Returns once it is saved, which may take seconds, so keep it off a Subscription's thread. Such a
/// client cannot recall a write, so none is begun after its `lease`, or once it is not `wanted`.
client::Reply write_exposed(const ExposedWrite& write, const client::Caller::Wanted& wanted,
                            const client::Caller::Lease& lease);

/// Why the primary does not make such a write, if it does not. Its host has `plant`, from the
/// revision `own`. `missed` is a later one that the plant runs, or 0.
std::optional<client::Reply> judge_write(const client::Call& call, const std::string& controller,
                                         std::uint64_t own, std::uint64_t missed,
                                         const plant::Plant& plant);

/// A digest of the whole Modbus map.
std::uint64_t map_of(const plant::Scada& scada);

/// For stops that were refused together, as when the button of one is forced. None for one alone.
std::vector<ExposedWrite> one_by_one(const ExposedWrite& stops);

}  // namespace vplc::stream
