// What hosts report of themselves, and the view of the whole plant that is merged from that.
#pragma once

#include <map>
#include <optional>
#include <set>
#include <string>
#include <vector>

#include "net/network_health.hpp"
#include "plant/plant.hpp"
#include "replica/status.hpp"
#include "replica/work.hpp"

namespace vplc::client {

/// A host that has not reported after this long counts as down.
inline constexpr Duration kStatusTimeout = std::chrono::milliseconds(600);
/// So many surveys must miss a host before a command is refused for that.
inline constexpr int kLooksAtSlowHosts = 4;

inline constexpr const char* kTooBusy = "it is too busy to report";

/// The part of a seat's replica::Activity that other hosts are told.
struct Totals {
  std::int64_t scan_ns = 0;
  std::uint64_t late_gaps = 0;
  std::uint64_t trips = 0;
  std::uint64_t changes = 0;
};

/// A seat with no copy, of a controller that runs elsewhere or nowhere.
struct VacantSeat {
  std::uint32_t controller = 0;
  Totals totals;
  /// It has one after all, which has lost touch, and it has yet to survey the others.
  bool has_copy = false;
};

/// By the name of a host that healing has taken a seat from, the one that has it now. Empty: none.
using StandIns = std::map<std::string, std::string>;

struct SeatReport {
  replica::SeatStatus status;
  /// "file:line:column: cause", from the primary of a faulted controller.
  std::string fault;
  /// The couplers that the primary does not hear.
  std::vector<std::string> silent_couplers;
  Totals totals;
  /// Those that it hears and drives, and that keep their outputs safe all the same.
  std::vector<std::string> locked_couplers;
  /// The senders whose links are not valid.
  std::vector<std::string> silent_links;
  /// See replica::maybe_locked.
  std::vector<std::string> maybe_locked_couplers;
  /// While it is halted: those with outputs that have not confirmed their safe values.
  std::vector<std::string> unconfirmed_couplers;
  /// Its lane is more than kStatusTimeout behind, so all this may no longer be so.
  bool stands_still = false;
  StandIns stand_ins;
  /// The one that it runs at, or would start with. Release 0.7.0 gives none.
  Duration period{};
};

/// One of a host's alarms.
inline constexpr const char* kSlowDisk = "its disk is more than a second behind";

/// Masks of seats, by controllers' ids.
using SeatsByController = std::map<std::uint32_t, std::uint64_t>;

/// `text` names the controllers first, and then the hosts of those seats. Nothing if there are
/// none.
std::optional<std::string> alarm_of(std::string_view text, const plant::Plant& plant,
                                    const SeatsByController& seats);
inline constexpr std::string_view kCannotStart =
    "{} cannot start without {}, whose disk may have a later state. Bring each back, or go on "
    "with `vplc resume`";

struct HostReport {
  std::int32_t pid = 0;
  bool draining = false;
  /// It is draining, and no controller depends on it any more.
  bool vacated = false;
  /// Summed over its lanes.
  replica::Counters counters;
  std::vector<std::string> alarms;
  std::vector<SeatReport> seats;
  /// The programs that it has, in order.
  std::vector<std::uint64_t> editions;
  std::vector<VacantSeat> vacant;
  /// As `vplc --version` gives it.
  std::string release;
  /// The plant's as far as it knows, and the newest that it can follow. Release 0.7.0 gives
  /// neither.
  Level level = Level::k0_7;
  Level newest_level = Level::k0_7;
  /// Equal for equal host keys, and tells nothing else of them. Empty: not known.
  std::string key_id;
  /// While the key is being replaced: the plant::KeyStep, the id of the other key that it takes,
  /// and by controller how long ago a coupler last sent with the old key.
  std::uint8_t key_step = 0;
  std::string spare_key_id;
  std::map<std::uint32_t, std::int64_t> old_key_ms;
  /// The controllers that it runs with an older program than the newest revision's. Other hosts
  /// are told only of the one alarm that names them.
  std::set<std::uint32_t> outdated;
  /// Its stored state was damaged when it started.
  bool disk_damaged = false;
  /// If it started with no stored state at all, how long ago that was. Otherwise 0.
  std::int64_t disk_new_ms = 0;
  /// If so, the controllers that have had no clean start since, and may lack what its old disk had.
  std::set<std::uint32_t> disk_new_for;
  replica::HostWork work;
  /// As in net::SocketCounters.
  std::uint64_t send_errors = 0;
  std::uint64_t overflows = 0;
  /// The newest that it has taken up. 0: none, or not known.
  std::uint64_t revision = 0;
  /// Tells it from others of that number.
  std::string revision_id;
  /// It knows that the plant runs a later one, so it starts no program.
  bool behind = false;
  /// By controller, why this release refuses its stored program.
  std::map<std::uint32_t, std::string> refused;
  /// A digest of the description that it was started from, until a revision replaces that.
  std::string description_id;
  /// Empty with one network.
  std::vector<net::NetworkHealth> networks;
  /// It was told to stop, and is about to. See deploy/rollout/turn.hpp.
  bool claims_turn = false;
  /// What its alarm kCannotStart is about.
  SeatsByController start_awaits;
};

enum class State : std::uint8_t {
  starting,
  protected_,
  degraded,
  faulted,
  stopped,
  lost,
  undeployed,
  /// It does not start, since this release refuses its stored program. The `fault` says why.
  refused,
  /// No host that answered runs it, but one that could not be asked may. Or it may go on by itself,
  /// on a host that is stranded or awaited.
  unknown
};

std::string_view name_of(State state);
State state_of(replica::RunState state);

/// How many the controller has when all is well. `primary` is its primary's seat.
std::uint32_t standbys_wanted(const plant::Controller& controller,
                              const replica::SeatStatus& primary);

struct ControllerStatus {
  State state = State::lost;
  /// Indices of hosts.
  std::optional<std::uint32_t> primary;
  /// Those in sync, best first.
  std::vector<std::uint32_t> standbys;
  /// Those, and any that is late but may still take over.
  std::vector<std::uint32_t> members;
  std::uint32_t standbys_wanted = 0;
  wire::Epoch epoch{};
  wire::Cycle cycle = 0;
  std::uint8_t forces = 0;
  /// The program that its primary runs. 0: not known.
  std::uint64_t edition = 0;
  std::string fault;
  std::vector<std::string> silent_couplers;
  Totals totals;
  /// A host that has yet to hear of the primary's run, and would help to start another.
  std::optional<std::uint32_t> unaware;
  /// The primary's disk may lack a confirmed write, which then only other hosts' disks have.
  bool writes_unsaved = false;
  /// As in replica::SeatStatus.
  bool lacks_inputs = false;
  std::vector<std::string> silent_links;
  bool outputs_unknown = false;
  std::vector<std::string> locked_couplers;
  std::vector<std::string> maybe_locked_couplers;
  /// As in its primary's SeatReport.
  std::vector<std::string> unconfirmed_couplers;
  bool stands_still = false;
  /// For `unknown`, the hosts that could not be asked.
  std::vector<std::uint32_t> unasked;
  /// For `unknown`, the hosts that are down or still starting. Any of them may have ended the run
  /// cleanly, which no other can know.
  std::vector<std::uint32_t> awaited;
  /// With no primary, the hosts whose copies may go on by themselves once they reach the couplers
  /// and the other hosts.
  std::vector<std::uint32_t> stranded;
  replica::Halts halts;
  /// It has a standby, but neither a coupler nor a third host would let that take over.
  bool lacks_witness = false;
  /// See plant::vital_rack.
  std::optional<std::string> stops_with_rack;
  std::uint8_t cut_off_seats = 0;
  std::uint8_t witness_seats = 0;
  /// As in its primary's replica::SeatStatus. 0 with no primary, or one of release 0.7.0.
  std::uint8_t counted_seats = 0;
  bool seats_changing = false;
  bool seats_to_change = false;
  StandIns stand_ins;
  /// The one in force. Only if no host tells it, it is the description's.
  Duration period{};

  [[nodiscard]] std::optional<std::uint32_t> standby() const {
    return standbys.empty() ? std::nullopt : std::optional(standbys.front());
  }
  /// It is protected all the same.
  [[nodiscard]] bool lacks_second_standby() const {
    return !standbys.empty() && standbys.size() < standbys_wanted;
  }
};

/// The first two lists follow the plant's.
struct PlantStatus {
  /// Nothing for a host that did not answer.
  std::vector<std::optional<HostReport>> hosts;
  std::vector<ControllerStatus> controllers;
  /// A sentence for each host that answered, but would not report.
  std::vector<std::string> refusals;
  /// The hosts whose machines refused the connection. Any other that did not answer may be running.
  std::set<std::uint32_t> not_running;
  /// Those of the refusing hosts that were only too busy.
  std::set<std::uint32_t> busy;
};

/// These hosts, and all that share a controller with one of them.
std::vector<std::uint32_t> with_partners(const plant::Plant& plant,
                                         const std::vector<std::uint32_t>& hosts);

PlantStatus merge(const plant::Plant& plant, std::vector<std::optional<HostReport>> hosts,
                  std::set<std::uint32_t> not_running = {});

/// For people: a controller is lost only if none of its hosts can run or start it by itself, and
/// one of them has found that out. `merge` says `lost` of any that has no copy in sight, and so
/// leaves that question to its caller. A primary that stands still is as good as unasked.
void mark_unknown(const plant::Plant& plant, PlantStatus& status);

/// For people: a controller that no host has is not lost, if every host answers. Until the first
/// deploy, commands go by the file, which may have gained it since the hosts started.
void mark_undeployed(const plant::Plant& plant, PlantStatus& status);

/// What `vplc status --json` prints.
std::string to_json(const plant::Plant& plant, const PlantStatus& status);

}  // namespace vplc::client
