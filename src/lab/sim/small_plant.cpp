#include "lab/sim/small_plant.hpp"

#include <fmt/core.h>

#include <map>
#include <mutex>

#include "base/file.hpp"
#include "base/random.hpp"
#include "plant/description/link_programs.hpp"
#include "st/runtime/temporary_folder.hpp"

namespace vplc::sim {
namespace {

constexpr std::uint32_t kCouplerBytes = 2;

constexpr std::string_view kSource = R"(
PROGRAM Hasher
VAR
    Status AT %IB0 : ARRAY[0..{slots} - 1] OF BYTE;
    Inputs AT %IW{slots} : ARRAY[0..{inputs} - 1] OF UINT;
    Outputs AT %QW0 : ARRAY[0..{slots} - 1] OF UINT;
    {variables}
    Clock : TON;
    Closed : BOOL;
    Churn : DINT := 1;
    Changeover : BOOL;
    Divisor : UDINT := 1;
END_VAR
VAR RETAIN
    Digest : UDINT;
    Produced : DINT;
    Trips : {trips};
    BatchTarget : DINT;
    Recipe : ARRAY[0..{recipe} - 1] OF UDINT;
END_VAR
VAR_TEMP Index, Place : DINT; END_VAR
    Clock(IN := TRUE, PT := T#1h);
    Digest := Digest / Divisor + DINT_TO_UDINT(TIME_TO_DINT(Clock.ET) + BatchTarget);
    IF Inputs[0] MOD 2 = 1 AND NOT Closed THEN Produced := Produced + 1; END_IF;
    Closed := Inputs[0] MOD 2 = 1;
    IF (Status[0] AND 4) <> 0 THEN Trips := Trips + 1; END_IF;
    {statements}

    Place := UDINT_TO_DINT(Digest MOD {recipe});
    FOR Index := 1 TO SEL(Changeover, Churn, {recipe}) DO
        Digest := Digest * 1664525 + Recipe[(Place + Index) MOD {recipe}];
        Recipe[(Place + Index) MOD {recipe}] := Digest;
    END_FOR;
    Changeover := FALSE;
    FOR Index := 0 TO {slots} - 1 DO
        Digest := Digest * 69069 + UINT_TO_UDINT(Inputs[Index MOD {inputs}]) + BYTE_TO_UDINT(Status[Index]) + 1;
        Outputs[Index] := UDINT_TO_UINT(Digest / 65536);
    END_FOR;
END_PROGRAM
)";

struct Version {
  /// 0: one for each slot.
  std::uint32_t inputs;
  std::string_view trips;
  std::string_view variables;
  std::string_view statements;
};

/// The later two move every variable. One has more inputs than are wired, and one has fewer.
constexpr std::array kVersions{
    Version{0, "DINT"},
    Version{0, "LINT", "Far AT %IB{} : BYTE; Table : ARRAY[0..399] OF UDINT := [400(7)];",
            "Table[Digest MOD 400] := Digest + Table[Digest MOD 397];"
            "Digest := Digest + Table[Digest MOD 400] + LINT_TO_UDINT(Trips + Produced);"},
    Version{2, "SINT", "Table : ARRAY[5..20] OF UINT := [16(9)];",
            "Digest := Digest + Table[5 + Digest MOD 16] + DINT_TO_UDINT(Trips + Produced);"},
};

constexpr Version kLinked{
    0, "DINT", "Heard : UDINT; HeardValid : BOOL; Flags : BYTE; Copy : ARRAY[0..{1} - 1] OF UDINT;",
    "Digest := Digest + Heard + Copy[Heard MOD 512] + BYTE_TO_UDINT(Flags) + "
    "BOOL_TO_UDINT(HeardValid);"
    "Copy[7] := 0; Copy[Digest MOD 512] := Digest; Heard := Heard + 1; Flags := NOT Flags;"};

/// How many couplers the program has room for.
std::uint32_t slots_of(const Shape& shape) {
  return shape.couplers > kMostSmallCouplers ? kMaxCouplersPerController : kMostSmallCouplers;
}

plant::Loaded compile(const Version& version, std::uint32_t slots, bool large, bool mark_writes) {
  const int recipe = large ? 16384 : 512;
  const st::TemporaryFolder temporary;
  const std::filesystem::path& folder = temporary.path();
  write_file(folder / "hasher.st",
             fmt::format(kSource, fmt::arg("recipe", recipe), fmt::arg("slots", slots),
                         fmt::arg("inputs", version.inputs != 0 ? version.inputs : slots),
                         fmt::arg("trips", version.trips),
                         fmt::arg("variables", fmt::format(fmt::runtime(version.variables),
                                                           3 * slots + 180, recipe)),
                         fmt::arg("statements", version.statements)));
  const auto program =
      st::compile({folder / "hasher.st"}, {.mark_writes = mark_writes, .cache_folder = folder});
  const ByteView image = program->initial_image();
  return {program, std::make_shared<Bytes>(image.begin(), image.end())};
}

plant::Loaded program_for(const Shape& shape, const Version& version) {
  static std::mutex mutex;
  static std::map<std::tuple<const Version*, std::uint32_t, bool, bool>, plant::Loaded> compiled;
  const bool marks = shape.tuning.changes == plant::ChangeDetection::marks;
  const std::lock_guard lock(mutex);
  plant::Loaded& loaded = compiled[{&version, slots_of(shape), shape.large, marks}];
  if (!loaded.program) loaded = compile(version, slots_of(shape), shape.large, marks);
  return loaded;
}

/// A coupler that deploys add.
struct Extra {
  /// Which part of %I and %Q it has. If an original has it too, the one replaces the other.
  std::uint32_t slot = 0;
  /// It joins this segment if that exists and has room, and otherwise gets its own.
  std::size_t segment = 0;
};

void append(IoMap& io, const Shape& shape, std::uint32_t controller, Extra where) {
  const std::size_t number = io.couplers.size();
  const std::uint32_t slot = where.slot;
  // A coupler that is removed trips, so it would come back locked.
  const bool stay_safe = shape.stay_safe && (number == 0 || !shape.rewires);
  // The loopback model has no room for two bytes from each of so many.
  const std::uint32_t output_bytes = shape.couplers > kMostSmallCouplers ? 1 : kCouplerBytes;
  io.couplers.push_back(
      {.name = fmt::format("io{}", number),
       .inputs = {slots_of(shape) + slot * kCouplerBytes, kCouplerBytes},
       .outputs = {slot * kCouplerBytes, output_bytes},
       .safe_outputs = Bytes(output_bytes),
       .substitute = Bytes(shape.substitute && slot > 0 ? kCouplerBytes : 0, 0x5a),
       .watchdog = 2 * shape.period,
       .status_offset = shape.unmarked && slot > 0 ? std::nullopt : std::optional(slot),
       .stay_safe = stay_safe});
  if (where.segment < io.segments.size() &&
      io.segments[where.segment].size() < kMaxCouplersPerSegment) {
    io.segments[where.segment].couplers |= only(number);
  } else {
    io.segments.push_back(
        {{0x0a010000 + controller, static_cast<std::uint16_t>(5000 + number)}, only(number)});
  }
}

IoMap io_for(const Shape& shape, std::uint32_t controller, std::span<const Extra> extras) {
  IoMap io;
  for (std::uint32_t i = 0; i < shape.couplers; ++i)
    append(io, shape, controller, {i, i / shape.segment});
  io.couplers.front().latched_bits = {0};
  for (const Extra extra : extras) {
    io.added |= only(io.couplers.size());
    append(io, shape, controller, extra);
  }
  io.removed = io.added;
  return io;
}

std::vector<Extra> draw_extras(const Shape& shape, Random& random) {
  std::vector<Extra> extras(1 + random.below(kMostExtraCouplers));
  const std::size_t segments = (shape.couplers + shape.segment - 1) / shape.segment;
  for (std::uint32_t free_slot = shape.couplers; Extra & extra : extras) {
    const bool replaces = free_slot == slots_of(shape) || (free_slot > 1 && random.chance(0.3));
    extra.slot = replaces ? 1 + random.below(free_slot - 1) : free_slot++;
    extra.segment = random.chance(0.5) ? random.below(segments + 1) : SIZE_MAX;
  }
  return extras;
}

/// Any couplers that do not overlap, and always the first.
CouplerSet draw_rewiring(const IoMap& io, Random& random) {
  const double kept = std::min(1.0, 0.2 + random.fraction());
  std::map<std::uint32_t, std::size_t> by_slot{{0, 0}};
  for (std::size_t number = 1; number < io.couplers.size(); ++number) {
    if (!random.chance(has_bit(io.added, number) ? 0.6 : kept)) continue;
    by_slot[*io.couplers[number].status_offset] = number;
  }
  CouplerSet couplers = 0;
  for (const auto& [slot, number] : by_slot) couplers |= only(number);
  return couplers ^ io.original();
}

void add_a_network(const Shape& shape, plant::Plant& plant) {
  plant.networks = {{Subnet::of(0x0a00'0000, 15), Subnet::of(0x0a02'0000, 15)}};
  const auto move = [&](Address& address) { address = plant.networks.in(1, address); };
  for (std::size_t i = 1; i < plant.hosts.size(); i += 2) move(plant.hosts[i].address);
  for (plant::Controller& controller : plant.controllers) {
    for (std::size_t i = 1; i < controller.io.segments.size(); i += 2) {
      move(controller.io.segments[i].address);
      if (shape.one_port) plant.one_port.push_back(controller.io.segments[i].address);
    }
  }
}

void link_in_a_ring(const Shape& shape, Setup& setup) {
  const bool vital = shape.linking == Linking::vital;
  const bool held = shape.linking == Linking::held;
  for (std::uint32_t i = 0; i < shape.controllers; ++i) {
    plant::Controller& controller = setup.plant.controllers[i];
    const plant::Controller& sender =
        setup.plant.controllers[(i + shape.controllers - 1) % shape.controllers];
    for (const auto& [from, to, initial] : {std::tuple{"Closed", "Flags.3", "TRUE"},
                                            {"Digest", "Heard", "77"},
                                            {"Recipe", "Copy", "[5]"}}) {
      controller.links.outgoing.push_back({from});
      controller.links.incoming.push_back(
          {.sender = sender.name,
           .from = from,
           .to = to,
           .valid = vital || held ? "" : "HeardValid",
           .hold_inputs = held,
           .watchdog = shortest_link_watchdog(sender.period, controller.period),
           .senders_period = sender.period,
           .ring = vital ? shape.controllers : 0,
           .initial = held && i == 0 ? initial : ""});
    }
    const auto program = plant::with_links(controller, setup.programs[i].program);
    const ByteView image = program->initial_image();
    setup.programs[i] = {program, std::make_shared<Bytes>(image.begin(), image.end())};
  }
}

}  // namespace

std::shared_ptr<Settings> settings_at(const plant::Controller& controller, Duration period) {
  auto settings = std::make_shared<Settings>(controller.settings());
  settings->period = period;
  for (CouplerSettings& coupler : settings->couplers) {
    coupler.watchdog = coupler.watchdog / controller.period * period;
    coupler.poll = coupler.poll * period.count() / controller.period.count();
  }
  return settings;
}

Setup small_plant(const Shape& shape, std::uint64_t seed) {
  Setup setup{.plant = {.name = "small", .tuning = shape.tuning, .fields = {{"field"}}},
              .seed = seed,
              .latency = shape.latency};
  setup.plant.trusts_disks = shape.trusts_disks;
  Random random(seed);
  const std::vector<Extra> extras =
      shape.rewires ? draw_extras(shape, random) : std::vector<Extra>();
  for (std::uint32_t i = 0; i < shape.hosts; ++i) {
    setup.plant.hosts.push_back({.name = fmt::format("h{}", i),
                                 .rack = fmt::format("r{}", i % 3),
                                 .address = {0x0a000001 + i, 4000},
                                 .cores = shape.reshapes == Deploys::none ? 1 : i + 1,
                                 .link_bits_per_second = shape.link_bits_per_second});
  }
  for (std::uint32_t i = 0; i < shape.controllers; ++i) {
    const std::string name = fmt::format("c{}", i + 1);
    plant::Controller controller{
        .name = name,
        .id = shape.linking == Linking::none ? i + 1 : plant::controller_id(name),
        .period = shape.period * (i < shape.machines() ? 1 : shape.coordinators_periods),
        .phase = Duration(random.below(shape.period.count())),
        .standbys = std::min(i < shape.machines() ? shape.standbys : shape.coordinators_standbys,
                             shape.hosts - 1),
        .stop_on_standby_loss = shape.stop_on_standby_loss,
        .restarts_unasked = shape.restarts_unasked,
        .scan_cost = shape.scan_cost,
        .io = i < shape.machines() ? io_for(shape, i, extras) : IoMap(),
        .model = {"loopback"}};
    for (std::uint32_t seat = 0; seat < shape.hosts; ++seat) {
      controller.seats.push_back((i + seat) % shape.hosts);
    }
    setup.plant.controllers.push_back(std::move(controller));
    setup.programs.push_back(
        program_for(shape, shape.linking == Linking::none ? kVersions[0] : kLinked));
  }
  if (shape.two_networks) add_a_network(shape, setup.plant);
  if (shape.linking != Linking::none) link_in_a_ring(shape, setup);
  for (std::size_t i = 1; shape.deploys != Deploys::none && i < kVersions.size(); ++i) {
    setup.other_programs.push_back(program_for(shape, kVersions[i]));
  }
  if (shape.rewires || shape.retimes) setup.other_programs.push_back(setup.programs.front());
  const plant::Controller& first = setup.plant.controllers.front();
  for (plant::Loaded& loaded : setup.other_programs) {
    if (shape.rewires) loaded.rewired = draw_rewiring(first.io, random);
    if (!shape.retimes) continue;
    const Duration shortest = shape.period / kMostSpeedUp;
    loaded.settings =
        settings_at(first, shortest * std::array{1, 1, 2, 3, 7, 9}.at(random.below(6)));
  }
  return setup;
}

}  // namespace vplc::sim
