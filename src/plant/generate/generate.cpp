#include "plant/generate/generate.hpp"

#include <arpa/inet.h>
#include <fmt/format.h>
#include <toml++/toml.h>
#include <xxhash.h>

#include <algorithm>
#include <bit>
#include <fstream>
#include <map>
#include <sstream>

#include "base/error.hpp"
#include "base/file.hpp"
#include "model/wiring.hpp"
#include "plant/generate/embedded.hpp"
#include "plant/generate/interlocked_lines.hpp"
#include "plant/generate/reference_load.hpp"
#include "plant/generate/stock_io.hpp"
#include "plant/keys/keys.hpp"
#include "st/runtime/temporary_folder.hpp"

namespace vplc::plant {
namespace {

namespace fs = std::filesystem;

constexpr std::string_view kFirstLine = "# Written by `vplc generate`, which may replace it.";
constexpr std::uint32_t kRacks = 3;
constexpr std::size_t kControllersPerField = 600;
constexpr std::size_t kSegmentsPerField = 12'000;
constexpr std::uint32_t kFirstPort = 2'000;
constexpr std::uint32_t kLastPort = 16'000;
constexpr std::uint32_t kLoopbackHosts = 150;
constexpr std::uint32_t kLoopbackFields = 100;

void check_range(std::string_view option, std::uint32_t value, std::size_t least,
                 std::size_t most) {
  if (value < least || value > most) {
    throw InputError(fmt::format("{} must be from {} to {}, not {}", option, least, most, value));
  }
}

std::string quoted(const std::string& text) {
  std::ostringstream out;
  out << toml::toml_formatter(toml::value<std::string>(text),
                              toml::format_flags::allow_unicode_strings);
  return out.str();
}

/// A number or a truth value stands as it is, and anything else is text.
std::string tuning_entry(const std::string& entry) {
  const std::size_t equals = entry.find('=');
  if (equals == std::string::npos) {
    throw InputError(fmt::format("--tuning: '{}' is not like suspicion=0.5", entry));
  }
  const std::string value = entry.substr(equals + 1);
  const bool bare = value == "true" || value == "false" ||
                    (!value.empty() && value.find_first_not_of("0123456789.") == std::string::npos);
  return fmt::format("{} = {}\n", quoted(entry.substr(0, equals)), bare ? value : quoted(value));
}

/// 127.a.b.0, where a and b are particular to the folder.
std::uint32_t loopback_network(const fs::path& folder) {
  const std::string path = (fs::weakly_canonical(fs::absolute(folder)) / "").string();
  const std::uint64_t hash = XXH64(path.data(), path.size(), 0);
  return 127U << 24 | (1 + hash % 254) << 16 | (hash >> 32) % 256 << 8;
}

/// `count` addresses in that network, from `first` on.
std::vector<std::string> loopback_machines(const fs::path& folder, std::uint32_t first,
                                           std::uint32_t count) {
  const std::uint32_t network = loopback_network(folder);
  std::vector<std::string> machines;
  for (std::uint32_t last = first; last < first + count; ++last) {
    machines.push_back(format_ip(network + last));
  }
  return machines;
}

/// The smallest subnet from /24 up that has all the machines, and the one beside it.
std::string networks_entry(const GenerateOptions& options) {
  constexpr int kFewestBits = 16;
  int bits = 24;
  std::uint32_t first = 0;
  for (const auto* machines : {&options.host_addresses, &options.field_addresses}) {
    for (const std::string& machine : *machines) {
      in_addr parsed{};
      const bool is_number = inet_pton(AF_INET, machine.c_str(), &parsed) == 1;
      if (first == 0) first = ntohl(parsed.s_addr);
      bits = std::min(bits, std::countl_zero(first ^ ntohl(parsed.s_addr)));
      if (is_number && bits >= kFewestBits) continue;
      throw InputError(fmt::format(
          "--networks 2 needs all addresses in numbers and in one /{}, which '{}' is not",
          kFewestBits, machine));
    }
  }
  const std::uint32_t size = 1U << (32 - bits);
  first -= first % size;
  return fmt::format("networks = [\"{}\", \"{}\"]\n", format_subnet(Subnet::of(first, bits)),
                     format_subnet(Subnet::of(first ^ size, bits)));
}

std::size_t fields_needed(const GenerateOptions& options,
                          const std::vector<DrawnController>& controllers) {
  if (options.fields > 0) return options.fields;
  std::size_t segments = 0;
  for (const DrawnController& controller : controllers) segments += controller.segments.size();
  return std::max({(controllers.size() - 1) / kControllersPerField + 1,
                   (segments - 1) / kSegmentsPerField + 1, options.field_addresses.size()});
}

class Writer {
 public:
  Writer(const fs::path& folder, GenerateOptions options) : options_(std::move(options)) {
    if (options_.host_addresses.empty() != options_.field_addresses.empty()) {
      throw InputError("--host-addresses and --field-addresses go together");
    }
    controllers_ = draw_controllers(options_);
    if (options_.interlocks) lines_.emplace(controllers_);
    if (options_.io != IoKind::couplers) prepare_stock_io(folder);
    fields_ = stock_ ? 0 : fields_needed(options_, controllers_);
    if (options_.host_addresses.empty()) {
      options_.host_addresses = loopback_machines(folder, 1, kLoopbackHosts);
      options_.field_addresses = loopback_machines(folder, 1 + kLoopbackHosts, kLoopbackFields);
    }
  }

  std::string write() && {
    add("{}\nname = \"Harrowgate Bottling\"\npartners = 2\n", kFirstLine);
    if (options_.networks == 2) text_ += networks_entry(options_);
    if (!options_.tuning.empty()) add("\n[tuning]\n");
    for (const std::string& entry : options_.tuning) text_ += tuning_entry(entry);
    for (std::uint32_t host = 0; host < options_.hosts; ++host) {
      add("\n[[host]]\nname = \"host{:02}\"\nrack = \"rack{}\"\naddress = {}\ncores = {}\n",
          host + 1, host % kRacks + 1,
          take_ports(options_.host_addresses, host, options_.cores * kPeriodClasses),
          options_.cores);
    }
    for (std::size_t field = 0; field < fields_; ++field) {
      add("\n[[field]]\nname = \"field{}\"\n", field + 1);
    }
    for (std::size_t index = 0; index < controllers_.size(); ++index) {
      write_controller(controllers_[index], index);
    }
    if (lines_) text_ += lines_->tables(options_.standbys);
    return std::move(text_);
  }

 private:
  template <typename... Arguments>
  void add(fmt::format_string<Arguments...> format, Arguments&&... arguments) {
    text_ += fmt::format(format, std::forward<Arguments>(arguments)...);
  }

  void prepare_stock_io(const fs::path& folder) {
    if (!options_.host_addresses.empty() || options_.networks == 2 || options_.fields > 0) {
      throw InputError(
          "simulated stock devices have no field, and run on one machine and one network: leave "
          "out --fields, --networks and the addresses, or use --io couplers");
    }
    if (options_.standbys > 0 && options_.hosts < StockIo::kHosts)
      throw InputError("stock devices need --hosts 3 or more, or --standbys 0");
    stock_.emplace(options_.io, loopback_network(folder));
  }

  std::string take_ports(const std::vector<std::string>& machines, std::size_t turn,
                         std::uint32_t count) {
    const std::string& machine = machines[turn % machines.size()];
    std::uint32_t& next = next_ports_.try_emplace(machine, kFirstPort).first->second;
    if (next + count - 1 > kLastPort) {
      throw InputError(fmt::format("{} would need ports past {}: give more fields or addresses",
                                   machine, kLastPort));
    }
    return quoted(fmt::format("{}:{}", machine, std::exchange(next, next + count)));
  }

  void write_controller(const DrawnController& controller, std::size_t index) {
    add("\n[[controller]]\nname = \"{}\"\nline = \"{}\"\nperiod = \"{}\"\n", controller.name,
        controller.line, format_duration(controller.period));
    add("program = [\"programs/{}.st\", \"programs/station.st\", \"programs/{}.st\"{}]\n",
        controller.program, controller.trace_bytes > 0 ? "trace" : "no_trace",
        lines_ ? InterlockedLines::kFiles : "");
    add("scan_cost = \"{}\"\nscan_bytes = {}\n", format_duration(controller.scan_cost),
        controller.scan_bytes);
    // With stock devices, a stated second standby gets the seats that suit it best.
    if (options_.standbys != kDefaultStandbys || (stock_ && options_.hosts > StockIo::kHosts))
      add("standbys = {}\n", options_.standbys);
    if (stock_) {
      text_ += stock_->keys_of(controller);
    } else {
      add("field = \"field{}\"\n", index % fields_ + 1);
    }
    add("model = \"{}\"\nmodel_seed = {}\nstatus_at = \"%IB0\"\n", controller.model,
        controller.seed);
    write_initial_values(controller);
    if (stock_) {
      text_ += stock_->tables_of(controller);
    } else {
      write_segments(controller, index % fields_);
    }
  }

  void write_segments(const DrawnController& controller, std::size_t field) {
    for (const std::vector<CouplerSize>& segment : controller.segments) {
      std::vector<std::string> couplers;
      couplers.reserve(segment.size());
      for (const CouplerSize& size : segment) {
        couplers.push_back(fmt::format("\"{}/{}\"", size.inputs, size.outputs));
      }
      if (&segment == &controller.segments.front()) {
        couplers[0] =
            fmt::format(R"({{ name = "head", inputs = {}, outputs = {}, {} }})", segment[0].inputs,
                        segment[0].outputs, fmt::join(kKeysOfHead, ", "));
      }
      add("[[controller.segment]]\naddress = {}\ncouplers = [{}]\n",
          take_ports(options_.field_addresses, field, 1), fmt::join(couplers, ", "));
    }
  }

  void write_initial_values(const DrawnController& controller) {
    std::vector<std::uint32_t> inputs;
    std::vector<std::uint32_t> outputs;
    for (const std::vector<CouplerSize>& segment : controller.segments) {
      for (const CouplerSize& size : segment) {
        inputs.push_back(size.inputs);
        outputs.push_back(size.outputs);
      }
    }
    add("[controller.initial]\nSeed = {}\nHorizon = {}\nNextChangeover = \"T#{}ms\"\n",
        controller.seed, controller.horizon, to_ms(controller.first_changeover));
    if (controller.trace_bytes > 0) add("TraceBytes = {}\n", controller.trace_bytes);
    if (lines_) text_ += lines_->initial_values_of(controller);
    add("Couplers = {}\nInputBytes = \"[{}]\"\nOutputBytes = \"[{}]\"\n", inputs.size(),
        fmt::join(inputs, ","), fmt::join(outputs, ","));
  }

  GenerateOptions options_;
  std::vector<DrawnController> controllers_;
  std::optional<InterlockedLines> lines_;
  std::optional<StockIo> stock_;
  std::size_t fields_ = 0;
  std::map<std::string, std::uint32_t> next_ports_;
  std::string text_;
};

void write_programs(const fs::path& folder, bool interlocks) {
  write_embedded("programs", folder);
  if (interlocks) InterlockedLines::write_programs(folder);
}

/// Throws if that would replace a file which it has not written itself, with or without interlocks.
void require_no_own_programs(const fs::path& folder, bool interlocks) {
  constexpr std::size_t kMaxBytes = 16U << 20;
  const st::TemporaryFolder coming;
  const st::TemporaryFolder other;
  write_programs(coming.path(), interlocks);
  write_programs(other.path(), !interlocks);
  for (const fs::path& each : fs::directory_iterator(coming.path())) {
    const fs::path file = folder / each.filename();
    const auto equals = [&](const fs::path& ours) {
      return fs::exists(ours) && read_file(ours, kMaxBytes) == read_file(file, kMaxBytes);
    };
    if (!fs::exists(file) || equals(each) || equals(other.path() / each.filename())) continue;
    throw InputError(fmt::format("{} is someone's own work: choose another folder", file.string()));
  }
}

}  // namespace

fs::path generate(const fs::path& folder, const GenerateOptions& options) {
  check_range("--hosts", options.hosts, 1, kMaxHosts);
  check_range("--couplers", options.couplers, 1, model::kMostStationCouplers);
  check_range("--segment", options.segment, 1, kMaxCouplersPerSegment);
  check_range("--standbys", options.standbys, 0, 2);
  check_range("--fields", options.fields, 0, kMaxHosts);
  check_range("--networks", options.networks, 1, 2);
  check_range("--cores", options.cores, 1, kMaxCores);
  if (fs::exists(folder) && !fs::is_directory(folder)) {
    throw InputError(fmt::format("{} is not a folder", folder.string()));
  }
  fs::path file = folder / "plant.toml";
  if (std::string line; std::getline(std::ifstream(file), line) && line != kFirstLine) {
    throw InputError(fmt::format("{} is someone's own work: choose another folder", file.string()));
  }
  const std::string description = Writer(folder, options).write();
  require_no_own_programs(folder / "programs", options.interlocks);
  write_programs(folder / "programs", options.interlocks);
  write_file(file, description);
  // The machines' names may mean something only where the plant will run.
  std::uint32_t names = 0;
  Plant plant = load(file, [&](const std::string&) { return ++names; });
  for (Host& host : plant.hosts) {
    if (!host.machine.empty()) host.address.ip = 0;
  }
  set_addresses(plant, resolve_again(plant, options.resolve));
  create_keys(plant);
  return file;
}

}  // namespace vplc::plant
