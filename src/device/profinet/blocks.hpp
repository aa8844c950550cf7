// What the remote calls that set up a connection say.
#pragma once

#include <string>

#include "base/profinet_station.hpp"
#include "device/profinet/rpc.hpp"

namespace vplc::profinet {

/// What the controller chooses for one connection.
struct Offer {
  Uuid id{};
  U16 session = 0;
  /// It is also the controller's end of the alarms.
  U16 input_id = 0;
  /// The start-up and the frames of stations from before PROFINET 2.3.
  bool is_legacy = false;
};

/// What the station chooses.
struct Grant {
  /// The MAC address of the station that has answered.
  std::uint64_t station = 0;
  U16 output_id = 0;
  U16 alarm_end = 0;
  /// As `difference_in`.
  std::string difference;
};

struct Block {
  U16 type = 0;
  U8 minor_version = 0;
  ByteView content;
};

Bytes block(U16 type, const Bytes& content);
/// Up to the first that is cut short.
std::vector<Block> blocks_in(ByteView bytes);

/// As in "slot 3" or "slot 0 subslot 0x8001".
std::string name_place(U16 slot, U16 subslot);

Bytes connect_request(const ProfinetStation& station, const Offer& offer);
/// Nothing if it is malformed.
std::optional<Grant> read_grant(ByteView blocks, const Offer& offer);
/// The first module that is not as described, or not to be had. Empty if there is none.
std::string difference_in(ByteView blocks);

Bytes write_request(const Offer& offer, U16 number, const ProfinetSubmodule& submodule,
                    const ProfinetRecord& record);
Bytes end_of_parameters(const Offer& offer);
/// Whether the station says with these that this connection is ready.
bool says_ready(ByteView blocks, const Offer& offer);
Bytes ready_answer(const Offer& offer);
/// For all of a station's diagnoses. It needs no connection.
Bytes diagnoses_request();
/// Reads the record that only restarts the station's time limit for a start-up.
Bytes reminder_request(const Offer& offer, U16 number);

/// The station may take the other kind of start-up.
bool faults_start_up(U32 status);
std::string explain_refusal(U32 status);

}  // namespace vplc::profinet
