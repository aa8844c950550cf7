// The plant description, read and checked. Things refer to each other by index into its vectors.
#pragma once

#include <filesystem>
#include <functional>
#include <map>
#include <memory>
#include <string>
#include <string_view>

#include "base/io_map.hpp"
#include "base/level.hpp"
#include "base/networks.hpp"
#include "base/past.hpp"
#include "plant/description/links.hpp"
#include "plant/description/scada.hpp"
#include "st/program.hpp"

namespace vplc::plant {

/// Periods fall into classes, and each class runs on threads of its own, so that slow scans do
/// not delay fast ones.
inline constexpr std::uint32_t kPeriodClasses = 3;

inline constexpr Duration kShortestPeriod = std::chrono::microseconds(500);
inline constexpr Duration kLongestPeriod = std::chrono::seconds(60);
inline constexpr std::uint32_t kMaxHosts = 2'000;
inline constexpr std::uint32_t kMaxControllers = 50'000;
inline constexpr std::uint32_t kMaxCores = 64;

struct Host {
  std::string name;
  std::string rack;
  /// Its HTTP API is on this TCP port. Lane `i` is on UDP port `address.port + i`.
  Address address;
  /// It has a lane for each core and class of periods.
  std::uint32_t cores = 1;
  std::uint64_t link_bits_per_second = 10'000'000'000;
  std::filesystem::path data_folder;
  /// The description gave the link's speed.
  bool link_stated = false;
  /// The name in its address. Empty if that is written in numbers.
  std::string machine;
  /// It votes and keeps receipts, and never has a copy.
  bool witness = false;

  /// Its name has no address just now, so it counts as down. Nothing may be sent to `address`.
  [[nodiscard]] bool is_unresolved() const { return address.ip == 0 && !machine.empty(); }
  [[nodiscard]] std::uint32_t lanes() const { return cores * kPeriodClasses; }
};

/// A process that plays couplers.
struct Field {
  std::string name;
};

/// The simulated machinery behind a controller's couplers.
struct ModelChoice {
  std::string kind;  ///< Empty: none.
  std::uint64_t seed = 0;
};

struct InitialValue {
  std::string tag;
  std::string text;

  bool operator==(const InitialValue&) const = default;
};

/// After so long with no request, that coupler's Modbus device drops its outputs by itself.
struct OwnWatchdog {
  std::string coupler;
  Duration time{};
};

/// Whether a controller's program comes from files, or from a revision.
enum class Deployed : std::uint8_t { never, by_earlier_release, by_this_release };

struct Controller {
  std::string name;
  /// From the name, so it stays the same when the description changes. Unique, and not 0.
  std::uint32_t id = 0;
  std::string line;
  Duration period{};
  /// Scans start this long after a multiple of the period.
  Duration phase{};
  /// Below kPeriodClasses. 0 holds the plant's shortest periods.
  std::uint32_t period_class = 0;
  std::vector<std::filesystem::path> program_files;
  std::string program_name;
  std::uint32_t step_budget = st::CompileOptions{}.step_budget;
  st::Dialect dialect;
  /// Patterns of the inputs that may have no address.
  std::vector<std::string> unwired;
  /// In place of those of `io`, for a program that is compiled without its couplers.
  std::optional<std::vector<st::InputEvents>> input_events;
  Deployed deployed = Deployed::never;
  std::vector<InitialValue> initial_values;
  std::uint32_t standbys = 1;
  /// Releases no scan that only one copy holds, so a death loses none. It is off because the line
  /// then stops whenever the last standby goes. Set it where a stop costs less than a lost scan.
  /// journal/three-copies.md has how often scans run with no standby.
  bool stop_on_standby_loss = false;
  /// Resumes by itself once it is lost, so nobody need come after a power cut. It is off because
  /// the machine then moves unannounced, from a state up to a second old. Set it where that is
  /// safe. See journal/unattended-restart.md.
  bool restarts_unasked = false;
  /// Expected time of one scan, for placement and capacity. 0: not given.
  Duration scan_cost{};
  /// Expected bytes of state that one scan changes, for capacity. 0: not given.
  std::uint32_t scan_bytes = 0;
  IoMap io;
  /// Those that are stated. They are no part of `io`, since a deploy may change them freely.
  std::vector<OwnWatchdog> own_watchdogs;
  std::uint32_t field = 0;
  ModelChoice model;
  /// The hosts that may hold a copy, best first: the usual primary, the usual standby, then
  /// spares. At most kMaxSeats.
  std::vector<std::uint32_t> seats;
  /// Where the description declares it.
  std::uint32_t source_line = 0;
  /// The description chose its hosts.
  bool pinned = false;
  /// A bit for each seat whose host has left the plant. `seats` leaves these out, but the protocol
  /// still counts them, so that no other seat's number changes.
  std::uint8_t empty_seats = 0;
  /// The number of each of `seats`. Empty if they are in the order of their numbers.
  std::vector<std::uint8_t> seat_numbers;
  /// A bit for each seat whose host is to leave it.
  std::uint8_t closed_seats = 0;
  /// A bit for each seat that was no member when a deploy last looked.
  std::uint8_t uncounted_seats = 0;
  /// Past::founding. 0 until a seat has changed live.
  std::uint64_t founding = 0;
  /// See deploy::Placement::seated_in.
  std::uint64_t seated_in = 0;
  Links links;
  /// By the links that are needed to start. It is no part of the program.
  Ring ring;
  /// For capacity.
  std::vector<Flow> flows;

  [[nodiscard]] Settings settings() const {
    return {period, stop_on_standby_loss, coupler_settings_of(io)};
  }
  /// The one that it was built with.
  [[nodiscard]] Duration first_period() const {
    return io.settings ? io.settings->first.period : period;
  }
  /// The longest that it may have while a deploy is under way.
  [[nodiscard]] Duration longest_period() const {
    return io.settings ? std::max(period, io.settings->former_period) : period;
  }
  /// The share of a core that is taken by spending `cost` in each of its periods.
  [[nodiscard]] double share_of_core(Duration cost) const { return to_ms(cost) / to_ms(period); }
  /// That of the program alone. `cpu_of_copies` adds the protocol's.
  [[nodiscard]] double scan_load() const { return share_of_core(scan_cost); }
  /// 0 if it is not stated.
  [[nodiscard]] Duration own_watchdog_of(std::size_t coupler) const {
    const auto found =
        std::ranges::find(own_watchdogs, io.couplers[coupler].name, &OwnWatchdog::coupler);
    return found != own_watchdogs.end() ? found->time : Duration();
  }
  /// For each seat's number, its host.
  [[nodiscard]] std::vector<std::optional<std::uint32_t>> numbered_seats() const;
  /// Nothing if the seat is empty, or there is no such seat.
  [[nodiscard]] std::optional<std::uint32_t> host_at(std::size_t seat) const;
  /// The number of that host's seat, if it has one.
  [[nodiscard]] std::optional<std::uint8_t> seat_of(std::uint32_t host) const;
};

enum class Release : std::uint8_t {
  /// Only primaries send frames. It is off because every segment must then answer both copies, and
  /// a busy field stays behind for longer. Use it where the network carries I/O traffic only from
  /// primaries. See journal/who-releases.md.
  by_primary,
  by_standby,
};

/// journal/changes-and-datagrams.md compares them.
enum class ChangeDetection : std::uint8_t {
  marks,
  /// Does not rely on the compiler's marks. It is off because it costs about 10 µs a scan for an
  /// image of 64 KB. Use it as a check on the compiler.
  compare,
  /// Needs no search for changes. It is off because it sends about 150 times the bytes, and missed
  /// the two-period bound in every run. Use it only to measure what sending changes saves.
  whole_image,
};

/// The [tuning] table. Defaults suit a plant network with round trips well under the period.
struct Tuning {
  Release release = Release::by_standby;
  ChangeDetection changes = ChangeDetection::marks;
  /// The share of a period that a copy waits for its late partner before going on alone.
  double suspicion = 0.35;
  /// The share of a period from the start of a scan until its outputs are sent.
  double lead = 0.5;
  /// Messages for one destination share a datagram.
  bool share_datagrams = true;
  /// Runs of datagrams for one destination go to the kernel in one piece (GSO and GRO).
  bool offload = true;
  /// The segments of a controller that multicast is found to reach share their frames and claims.
  bool multicast = true;
};

struct Plant {
  std::string name;
  std::filesystem::path file;
  std::filesystem::path keys_folder;
  std::filesystem::path cache_folder;
  Tuning tuning;
  std::vector<Host> hosts;
  std::vector<Field> fields;
  std::vector<Controller> controllers;
  /// Where revisions are kept, unless `etcd` has the addresses of that cluster's members.
  std::filesystem::path revisions_folder;
  std::vector<std::string> etcd;
  Scada scada;
  Networks networks;
  /// The segments that are only in the network of their address.
  std::vector<NamedAddress> one_port;
  /// Where a host gets the code of deployed programs. No part of the description.
  st::CodeSource code_source;
  /// In a host's share of a large plant, the ids of the controllers that `controllers` lacks, in
  /// order, and their packed outlines. See deploy/agent/share.hpp.
  std::vector<std::uint32_t> ids_left_out;
  std::string outlines_left_out;
  /// By a controller's id, from the revision. Most have none.
  std::map<std::uint32_t, Past> pasts;
  /// Those that the description was read by. Each controller's `dialect` has its program's.
  Level rules = kNewestLevel;
  /// The plant's, as of the revision. It is never below `rules`.
  Level level = kNewestLevel;
  /// How long a host is gone before others take its seats.
  Duration heal_after = std::chrono::minutes(10);
  /// The operator's word that no disk is put back to an older copy while another host is away. Two
  /// hosts of three, or three of four, then go on without the last. It is off because such a copy
  /// would then lose confirmed writes unseen. Turn it on where a small plant must start unattended,
  /// and nobody restores servers from snapshots. See journal/one-missing-server.md.
  bool trusts_disks = false;

  [[nodiscard]] Past past_of(const Controller& controller) const;
  /// For Past::founding, of seats with these hosts. An empty name stands for none.
  static std::uint64_t founding_of(const std::vector<std::string>& host_names);

  /// Each throws InputError, which suggests a near name.
  [[nodiscard]] std::uint32_t host_index(std::string_view host_name) const;
  [[nodiscard]] std::uint32_t field_index(std::string_view field_name) const;
  [[nodiscard]] std::uint32_t controller_index(std::string_view controller_name) const;
  /// Null if there is none. This and `controller_index` are quick for one controller after another.
  [[nodiscard]] const Controller* find_controller(std::uint32_t id) const;
  /// One that is left out counts too.
  [[nodiscard]] bool has_controller(std::uint32_t id) const;
  /// The index of every controller, in order.
  [[nodiscard]] std::vector<std::uint32_t> all_controllers() const;
};

/// Gives the IPv4 address of a machine's name, if it has one.
using Resolver = std::function<std::optional<std::uint32_t>(const std::string& name)>;
/// A name that has had an address in this process keeps the last one while it has no other. For any
/// other name it throws, but no InputError, while the name server cannot be reached.
std::optional<std::uint32_t> resolve_by_system(const std::string& name);

/// As `resolve`, but nothing also if the name server cannot be reached.
std::optional<std::uint32_t> try_to_resolve(const Resolver& resolve, const std::string& name);
/// The names of its hosts, segments and devices that have no address.
std::set<std::string> unresolved_names(const Plant& plant);
/// Those of them that now have one.
std::map<std::string, std::uint32_t> resolve_again(const Plant& plant,
                                                   const Resolver& resolve = resolve_by_system);
/// The address that its name has now, if it had another.
std::optional<std::uint32_t> moved_address(const Host& host);
void set_addresses(Plant& plant, const std::map<std::string, std::uint32_t>& by_name);

/// Reads, checks and places. Compiles nothing. Throws InputError naming file, line and cause.
Plant load(const std::filesystem::path& file, const Resolver& resolve = resolve_by_system);

/// Throws InputError.
std::string read_text(const std::filesystem::path& file);

/// Given the hosts and a controller's outline, whether the rest of it is wanted.
using Wanted = std::function<bool(const Plant&, const Controller&)>;
bool every_controller(const Plant& plant, const Controller& controller);
Wanted seated_on(std::string_view host_name);

/// As `load`, if `file` held this text. A controller that is not wanted is an outline: it has no
/// program, initial values or links, and in place of its couplers just one, with their total sizes.
Plant load_text(const std::filesystem::path& file, std::string_view text, const Wanted& wanted,
                const Resolver& resolve = resolve_by_system, Level rules = kNewestLevel);

/// What a controller is apart from its program, as a text for each aspect, by that aspect's name.
using Build = std::map<std::string, std::string>;
Build build_of(const Plant& plant, const Controller& controller);
/// What tells one run from a rebuilt one: all aspects but its couplers, with its first settings.
Build lasting_build_of(const Plant& plant, const Controller& controller);
/// The same for a host.
Build build_of(const Plant& plant, const Host& host);

/// The id of the controller with this name.
std::uint32_t controller_id(std::string_view name);

/// The lane of `host` that runs its copy of `controller`.
std::uint32_t lane_of(const Host& host, const Controller& controller);
/// 0 is the fastest.
std::uint32_t class_of_lane(std::uint32_t lane);
std::uint32_t core_of_lane(std::uint32_t lane);
Address lane_address(const Host& host, const Controller& controller);

/// A controller's program, and its image before the first scan.
struct Loaded {
  std::shared_ptr<const st::Program> program;
  /// Shared by controllers that have the same program and initial values.
  std::shared_ptr<const Bytes> initial_image;
  /// Which couplers it drives, as IoMap::rewired.
  CouplerSet rewired = 0;
  /// Null while the controller has had only its first.
  std::shared_ptr<const Settings> settings;
};

/// For Loaded::settings.
std::shared_ptr<const Settings> changed_settings_of(const IoMap& io);

std::vector<st::InputEvents> input_events(const IoMap& io, CouplerSet couplers);

/// Compiles in parallel, each distinct program once. The result follows `controllers`.
std::vector<Loaded> load_programs(const Plant& plant,
                                  const std::vector<std::uint32_t>& controllers);
/// The same without the initial images and the links, which it does not check.
std::vector<std::shared_ptr<const st::Program>> compile_programs(
    const Plant& plant, const std::vector<std::uint32_t>& controllers);

/// Refuses whatever `load_programs` would for any controller, and keeps only the programs.
std::vector<std::shared_ptr<const st::Program>> check_programs(const Plant& plant);

/// The program's own initial image, with the controller's initial values. Throws InputError.
Bytes initial_image(const Plant& plant, const Controller& controller, const st::Program& program);

}  // namespace vplc::plant
