#include "lab/drill/supervisor.hpp"

#include <fmt/format.h>
#include <sys/wait.h>

#include <fstream>

#include "base/error.hpp"
#include "deploy/agent/last_start.hpp"
#include "field/admin_socket.hpp"
#include "host/format.hpp"
#include "lab/devices/simulator.hpp"
#include "os/housekeeping.hpp"
#include "plant/description/simulated_devices.hpp"
#include "plant/keys/keys.hpp"

namespace vplc::drill {
namespace {

using namespace std::chrono_literals;

/// The exit status of a host after `vplc shutdown`.
constexpr int kShutDown = 4;
constexpr Duration kLookEvery = 20ms;
constexpr Duration kTimeForField = 30s;
/// A host ends its runs within a few of their periods, and then flushes its disk.
constexpr Duration kTimeToStop = 30s;
constexpr int kPeriodsToStop = 20;

void require_loopback(const plant::Plant& plant, Address address, const std::string& name) {
  if (is_loopback(address)) return;
  if (address.ip == 0) {
    throw InputError(
        fmt::format("{}: {} is at a name that has no address", plant.file.string(), name));
  }
  throw InputError(fmt::format(
      "{}: {} has an address outside 127.0.0.0/8, and this command uses loopback only. Start each "
      "machine with `vplc host` or `vplc field`, drill them with `vplc drill --at`, or try the "
      "plant here with `vplc drill --ethernet`",
      plant.file.string(), name));
}

void require_loopback(const plant::Plant& plant) {
  for (const plant::Host& host : plant.hosts) require_loopback(plant, host.address, host.name);
  for (const plant::Controller& controller : plant.controllers) {
    for (const SegmentMap& segment : controller.io.segments) {
      require_loopback(plant, segment.address, controller.name);
    }
    for (const DeviceMap& device : controller.io.devices) {
      require_loopback(plant, device.address, "a stock device of " + controller.name);
    }
  }
}

/// The last few lines of a log that begin with `start`, each on a line of its own.
std::string last_words(const std::filesystem::path& log, std::string_view start = {}) {
  constexpr std::size_t kLines = 5;
  std::deque<std::string> lines;
  std::ifstream file(log);
  for (std::string line; std::getline(file, line);) {
    if (line.starts_with(start)) lines.push_back("\n  " + line);
    if (lines.size() > kLines) lines.pop_front();
  }
  return fmt::to_string(fmt::join(lines, ""));
}

std::string obituary(const std::string& name, int status, const std::filesystem::path& log) {
  const bool by_others = status == 0 || status == W_EXITCODE(0, SIGKILL);
  return fmt::format("{} {}{}", name, describe_end(status), by_others ? "" : last_words(log));
}

}  // namespace

void say(const std::string& line) {
  std::puts(line.c_str());
  std::fflush(stdout);
}

void say(Duration elapsed, const std::string& line) {
  say(fmt::format("{:7.2f} s  {}", to_ms(elapsed) / 1000, line));
}

std::filesystem::path Launch::data_folder(std::uint32_t host) const {
  return sandbox / fmt::format("data-{}", host);
}

std::filesystem::path Launch::fault_board(std::uint32_t host) const {
  return sandbox / fmt::format("faults-{}", host);
}

void prepare_machine(const plant::Plant& plant, const Ethernet* ethernet) {
  if (ethernet == nullptr) require_loopback(plant);
  for (std::uint32_t index = 0; index < plant.fields.size(); ++index) {
    if (field::ask_counters(plant, index))
      throw std::runtime_error("this plant is running already");
  }
  devices::require_playable(plant);
  plant::create_keys(plant);
}

std::vector<plant::Loaded> prepare(const plant::Plant& plant, const Ethernet* ethernet) {
  prepare_machine(plant, ethernet);
  return plant::load_programs(plant, plant.all_controllers());
}

Supervisor::Supervisor(const plant::Plant& plant, Launch launch, const os::Descriptor& stop)
    : plant_(plant),
      launch_(std::move(launch)),
      stop_(stop),
      program_(std::filesystem::read_symlink("/proc/self/exe")) {
  std::filesystem::create_directories(launch_.log_folder);
  // Children inherit this, so that one that is starting disturbs none that is running.
  os::set_up_thread({.name = "vplc", .cpus = launch_.cpus.spare});
  if (launch_.cpus.overloaded) say(launch_.cpus.overload());
  if (launch_.cpus.poll_fields) {
    os::return_cached_pages();
    if (const auto backlog = os::timer_backlog("/proc")) say("Deadlines may suffer: " + *backlog);
    if (!os::realtime_may_spin()) {
      say("Deadlines may suffer: to spin in real time, set kernel.sched_rt_runtime_us to -1");
    }
  }
  // A host that found no couplers would begin with witnesses.
  if (!start_fields() || !start_devices()) return;
  for (std::uint32_t host = 0; host < plant.hosts.size(); ++host) {
    hosts_.push_back(new_child("host", plant.hosts[host].name));
  }
  // Beside a folder that is there, one that is missing is a lost disk.
  bool is_new = true;
  for (std::uint32_t host = 0; host < hosts_.size(); ++host) {
    is_new = is_new && !exists(data_folder(host, plant.hosts[host]));
  }
  if (is_new && launch_.sandbox.empty() && deploy::has_run_here(plant)) {
    say("No host has a data folder, though the plant has run here, so no controller starts. Put "
        "the folders back. To begin from initial values, give `vplc resume --lost --force`, or "
        "stop this and run `vplc format` for each host");
    is_new = false;
  }
  if (is_new && launch_.sandbox.empty())
    say("No host has a data folder, so controllers begin from initial values");
  for (std::uint32_t host = 0; is_new && host < hosts_.size(); ++host) {
    host::format_data_folder(plant, plant.hosts[host].name, data_folder(host, plant.hosts[host]));
  }
  for (std::uint32_t host = 0; !launch_.share && host < hosts_.size(); ++host) start_host(host);
}

std::filesystem::path Supervisor::data_folder(std::uint32_t index, const plant::Host& host) const {
  return launch_.sandbox.empty() ? host.data_folder : launch_.data_folder(index);
}

Supervisor::Child Supervisor::new_child(const std::string& role, const std::string& name) const {
  Child child{name, launch_.log_folder / fmt::format("{}-{}.log", role, name)};
  std::filesystem::remove(child.log);
  return child;
}

void Supervisor::start_field(const std::string& name, const os::CpuList& cpus, bool poll) {
  Child& child = fields_.emplace_back(new_child("field", name));
  std::vector<std::string> words = command("field", name, cpus);
  if (poll) words.emplace_back("--poll");
  // It follows revisions by itself, and one may name a real device.
  if (launch_.ethernet == nullptr && !launch_.share) words.emplace_back("--loopback");
  if (!launch_.sandbox.empty()) {
    words.insert(words.end(), {"--data", launch_.sandbox / ("field-" + name)});
  }
  child.process = std::make_unique<Process>(std::move(words), child.log);
}

bool Supervisor::has_field(std::uint32_t index) const {
  return !launch_.share || std::ranges::count(launch_.share->fields, index) > 0;
}

bool Supervisor::start_fields() {
  for (std::uint32_t index = 0; index < plant_.fields.size(); ++index) {
    if (!has_field(index)) continue;
    const NetNamespace::Visit visit = visit_field(index);
    start_field(plant_.fields[index].name, launch_.cpus.fields[index], launch_.cpus.poll_fields);
  }
  for (std::uint32_t index = 0; index < plant_.fields.size(); ++index) {
    const NetNamespace::Visit visit = visit_field(index);
    // Outside a drill, a field may rightly wait for etcd.
    const Instant give_up = launch_.sandbox.empty() ? kNever : os::now() + kTimeForField;
    while (has_field(index) && field::has_couplers(plant_, index) &&
           !field::ask_counters(plant_, index)) {
      if (os::now() > give_up) {
        throw std::runtime_error(fmt::format("the plant did not start: {} did not answer in {}",
                                             plant_.fields[index].name,
                                             format_duration(kTimeForField)));
      }
      if (!wait_until(os::now() + kLookEvery)) return false;
    }
  }
  if (fields_.empty()) return true;
  // It names the real-time rights that it lacks, and the hosts lack the same.
  const Child& first = fields_.front();
  const std::string shortfalls = last_words(first.log, first.name + " runs without ");
  if (!shortfalls.empty()) say("Deadlines may suffer:" + shortfalls);
  return true;
}

bool Supervisor::start_devices() {
  if (!plant::has_simulated_devices(plant_)) return true;
  const Scratch folder(std::filesystem::temp_directory_path());
  board_.emplace(plant_, folder.path() / "board");
  std::vector<std::string> words{program_, "devices", std::filesystem::absolute(plant_.file),
                                 "--board", folder.path() / "board"};
  if (!launch_.sandbox.empty())
    words.insert(words.end(), {"--revisions", launch_.revisions_folder()});
  if (!launch_.ring_folder.empty()) words.insert(words.end(), {"--record", launch_.ring_folder});
  if (const os::CpuList& cpus = launch_.cpus.devices; !cpus.empty())
    words.insert(words.end(), {"--cpus", fmt::to_string(fmt::join(cpus, ","))});
  if (launch_.ethernet != nullptr) {
    for (const std::string& card : launch_.ethernet->cards())
      words.insert(words.end(), {"--port", card});
  }
  Child& child = devices_.emplace_back(new_child("simulated", "devices"));
  {
    std::optional<NetNamespace::Visit> visit;
    if (launch_.ethernet != nullptr) visit.emplace(launch_.ethernet->devices());
    child.process = std::make_unique<Process>(std::move(words), child.log);
  }
  while (!board_->gauges().are_ready) {
    if (!wait_until(os::now() + kLookEvery)) return false;
  }
  return true;
}

Supervisor::~Supervisor() {
  kill_all();
}

void Supervisor::kill_all() {
  // They then die side by side, not each in its turn.
  for (std::uint32_t host = 0; host < hosts_.size(); ++host) signal(host, SIGKILL);
  hosts_.clear();
  fields_.clear();
  devices_.clear();
}

std::vector<std::string> Supervisor::command(const std::string& role, const std::string& name,
                                             const os::CpuList& cpus) const {
  std::vector<std::string> words{program_, role, std::filesystem::absolute(plant_.file), name};
  if (!launch_.earlier_release.empty() && !upgraded_.contains(name))
    words.front() = launch_.earlier_release;
  if (!launch_.ring_folder.empty()) words.insert(words.end(), {"--record", launch_.ring_folder});
  if (!launch_.sandbox.empty() && (!launch_.share || plant_.etcd.empty()))
    words.insert(words.end(), {"--revisions", launch_.revisions_folder()});
  if (launch_.ethernet != nullptr && launch_.ethernet->xdp()) words.emplace_back("--xdp");
  if (!cpus.empty()) words.insert(words.end(), {"--cpus", fmt::to_string(fmt::join(cpus, ","))});
  return words;
}

void Supervisor::start_host(std::uint32_t host) {
  // A host that was added later has no CPUs to spin on.
  const bool planned = host < launch_.cpus.hosts.size();
  std::vector<std::string> words =
      command("host", hosts_[host].name, planned ? launch_.cpus.hosts[host] : launch_.cpus.spare);
  if (planned) words.insert(words.end(), {"--poll", std::to_string(launch_.cpus.polled_classes)});
  if (words.front() == program_)
    words.insert(words.end(), {"--shutdown-status", std::to_string(kShutDown)});
  if (launch_.demo) words.emplace_back("--demo");
  if (launch_.accept_loss) words.emplace_back("--accept-loss");
  if (!launch_.sandbox.empty()) {
    words.insert(words.end(),
                 {"--data", launch_.data_folder(host), "--fault-board", launch_.fault_board(host)});
  }
  std::optional<NetNamespace::Visit> visit;
  if (launch_.ethernet != nullptr) visit.emplace(launch_.ethernet->host(host));
  hosts_[host].process = std::make_unique<Process>(std::move(words), hosts_[host].log);
}

bool Supervisor::wait_until(Instant deadline) {
  do {
    if (os::asked_to_stop(stop_, std::clamp(deadline - os::now(), Duration{}, kLookEvery)))
      return false;
    notice_deaths();
  } while (os::now() < deadline);
  return true;
}

bool Supervisor::is_shut_down() const {
  return has_shutdown_begun_ &&
         std::ranges::none_of(hosts_, [](const Child& host) { return host.process != nullptr; });
}

void Supervisor::notice_deaths() {
  for (Child& host : hosts_) {
    const std::optional<int> status = host.process ? host.process->ended() : std::nullopt;
    if (!status) continue;
    host.process.reset();
    if (std::exchange(host.asked_to_stop, false) && *status == 0) continue;
    if (*status == W_EXITCODE(kShutDown, 0)) {
      say(host.name + " was shut down");
      has_shutdown_begun_ = true;
      host.died = kNever;
      continue;
    }
    say(obituary(host.name, *status, host.log));
    ++deaths_;
    failures_ += WIFEXITED(*status) && WEXITSTATUS(*status) != 0 ? 1 : 0;
    host.died = os::now();
  }
  for (const std::vector<Child>* children : {&fields_, &devices_}) {
    for (const Child& child : *children) {
      if (const std::optional<int> status = child.process->ended())
        throw std::runtime_error(obituary(child.name, *status, child.log));
    }
  }
}

void Supervisor::signal(std::uint32_t host, int number) {
  if (hosts_[host].process) hosts_[host].process->signal(number);
}

void Supervisor::ask_to_stop(std::uint32_t host) {
  if (!runs(host)) return;
  former_hosts_.add(hosts_[host].process->usage());
  hosts_[host].asked_to_stop = true;
  signal(host, SIGTERM);
}

void Supervisor::restart(std::uint32_t host, bool wipe_disk) {
  if (hosts_[host].process) former_hosts_.add(hosts_[host].process->usage());
  hosts_[host].process.reset();
  if (wipe_disk) {
    VPLC_INVARIANT(!launch_.sandbox.empty());
    std::filesystem::remove_all(launch_.data_folder(host));
  }
  start_host(host);
}

void Supervisor::replace(std::uint32_t host, const std::string& name) {
  hosts_[host].name = name;
  restart(host, true);
}

void Supervisor::revive_hosts(Duration downtime) {
  for (std::uint32_t host = 0; host < hosts_.size(); ++host) {
    if (hosts_[host].process || hosts_[host].removed || os::now() - downtime < hosts_[host].died)
      continue;
    say("Starting " + hosts_[host].name + " again");
    start_host(host);
  }
}

void Supervisor::follow(const plant::Plant& revised) {
  require_loopback(revised);
  std::vector<Child> leaving;
  for (Child& host : hosts_) {
    if (host.removed || std::ranges::count(revised.hosts, host.name, &plant::Host::name) > 0)
      continue;
    say("Stopping " + host.name + ", which has been removed");
    leaving.push_back({host.name, host.log, std::move(host.process)});
    host.removed = true;
  }
  stop_all(leaving, kTimeToStop);
  for (const plant::Field& field : revised.fields) {
    if (std::ranges::count(fields_, field.name, &Child::name) == 0)
      start_field(field.name, {}, false);
  }
  for (const plant::Host& host : revised.hosts) {
    auto child = std::ranges::find(hosts_, host.name, &Child::name);
    if (child != hosts_.end() && !std::exchange(child->removed, false)) continue;
    if (child == hosts_.end()) {
      const std::filesystem::path folder = data_folder(hosts_.size(), host);
      if (!exists(folder)) host::format_data_folder(plant_, host.name, folder);
      child = hosts_.insert(child, new_child("host", host.name));
    }
    say("Starting " + host.name + ", which has been added");
    start_host(child - hosts_.begin());
  }
}

bool Supervisor::stop_cleanly() {
  const bool hosts = stop_all(hosts_, kTimeToStop + kPeriodsToStop * longest_period(plant_));
  const bool fields = stop_all(fields_, kTimeToStop);
  return stop_all(devices_, kTimeToStop) && fields && hosts;
}

bool Supervisor::stop_all(std::vector<Child>& children, Duration patience) {
  std::erase_if(children, [](const Child& child) { return !child.process; });
  for (const Child& child : children) {
    child.process->signal(SIGTERM);
    child.process->signal(SIGCONT);
  }
  const Instant deadline = os::now() + patience;
  bool clean = true;
  for (const Child& child : children) {
    const std::optional<int> status = child.process->ended_by(deadline);
    // One that has only just started dies of the signal, with nothing to lose.
    if (status &&
        (*status == 0 || *status == W_EXITCODE(0, SIGTERM) || *status == W_EXITCODE(kShutDown, 0)))
      continue;
    say(status ? obituary(child.name, *status, child.log) : child.name + " did not stop in time");
    clean = false;
  }
  children.clear();
  return clean;
}

Usage Supervisor::usage_of(const std::vector<Child>& children, Usage before) {
  for (const Child& child : children) {
    if (child.process) before.add(child.process->usage());
  }
  return before;
}

Usage Supervisor::host_usage() const {
  return usage_of(hosts_, former_hosts_);
}

Usage Supervisor::field_usage() const {
  return usage_of(fields_, {});
}

Usage Supervisor::device_usage() const {
  return usage_of(devices_, {});
}

field::Counters Supervisor::field_counters() const {
  field::Counters total;
  for (std::uint32_t index = 0; index < plant_.fields.size(); ++index) {
    const NetNamespace::Visit visit = visit_field(index);
    const field::Counters unanswered{.watched_until =
                                         field::has_couplers(plant_, index) ? Instant() : kNever};
    total.add(field::ask_counters(plant_, index).value_or(unanswered));
  }
  return total;
}

NetNamespace::Visit Supervisor::visit_field(std::uint32_t index) const {
  if (launch_.ethernet == nullptr) return {};
  return NetNamespace::Visit(launch_.ethernet->field(index));
}

Duration longest_period(const plant::Plant& plant) {
  Duration longest{};
  for (const plant::Controller& each : plant.controllers) longest = std::max(longest, each.period);
  return longest;
}

}  // namespace vplc::drill
