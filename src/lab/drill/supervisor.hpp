// Runs a whole plant on this machine, each host and field as a process of its own.
#pragma once

#include "field/counters.hpp"
#include "lab/devices/board.hpp"
#include "lab/drill/cpu_plan.hpp"
#include "lab/drill/ethernet.hpp"
#include "lab/drill/process.hpp"
#include "os/stop_signals.hpp"

namespace vplc::drill {

struct Launch {
  /// By index.
  struct Share {
    std::vector<std::uint32_t> hosts;
    std::vector<std::uint32_t> fields;
  };

  CpuPlan cpus;
  /// Gets a file for each process, which begins empty.
  std::filesystem::path log_folder;
  // Each of these may be empty.
  std::filesystem::path ring_folder;
  /// Holds the revisions and data folders in place of the plant's own, and the fault boards.
  std::filesystem::path sandbox;
  /// Null: every process is on this machine's loopback.
  Ethernet* ethernet = nullptr;
  /// The web page may kill hosts.
  bool demo = false;
  /// As for `vplc host`.
  bool accept_loss = false;
  /// What this machine runs of a plant on several. Its hosts are started only by `restart`, and go
  /// by the revisions in etcd if the plant has that.
  std::optional<Share> share;
  /// If given, the program that fields run, and hosts until they are upgraded.
  std::filesystem::path earlier_release;

  [[nodiscard]] std::filesystem::path data_folder(std::uint32_t host) const;
  [[nodiscard]] std::filesystem::path fault_board(std::uint32_t host) const;
  [[nodiscard]] std::filesystem::path revisions_folder() const { return sandbox / "revisions"; }
};

/// Refuses a plant that is running, or has an address that is neither loopback nor on `ethernet`.
/// Creates missing keys.
void prepare_machine(const plant::Plant& plant, const Ethernet* ethernet = nullptr);
/// The same, and compiles the programs, so that the hosts find them in the cache. The
/// result follows the controllers.
std::vector<plant::Loaded> prepare(const plant::Plant& plant, const Ethernet* ethernet = nullptr);

/// Use it from the main thread only: its processes die with the thread that started them.
class Supervisor {
 public:
  /// Starts every process. `stop` is from os::catch_stop_signals. It and `plant` must outlive this.
  Supervisor(const plant::Plant& plant, Launch launch, const os::Descriptor& stop);
  /// Kills whatever still runs.
  ~Supervisor();

  /// False, at once, if this process has been asked to stop. Prints a line for each host that has
  /// died unasked, and throws if a field has.
  bool wait_until(Instant deadline);
  /// Hosts that have died unasked, and those of them that exited with an error of their own.
  [[nodiscard]] std::size_t deaths() const { return deaths_; }
  [[nodiscard]] std::size_t failures() const { return failures_; }
  /// `vplc shutdown` has ended its hosts.
  [[nodiscard]] bool is_shut_down() const;

  /// Does nothing to a dead host.
  void signal(std::uint32_t host, int number);
  /// Sends SIGTERM. If the host then ends with status 0, it has not died unasked.
  void ask_to_stop(std::uint32_t host);
  [[nodiscard]] bool runs(std::uint32_t host) const { return hosts_[host].process != nullptr; }
  /// From its next start on, it runs this program and not Launch::earlier_release.
  void upgrade(std::uint32_t host) { upgraded_.insert(hosts_[host].name); }
  /// Kills the host if need be, and starts it again.
  void restart(std::uint32_t host, bool wipe_disk);
  /// Kills the host, and starts one of that name in its place, with its CPUs and an empty disk.
  void replace(std::uint32_t host, const std::string& name);
  /// Starts again each host that died unasked at least this long ago.
  void revive_hosts(Duration downtime);

  /// Starts the hosts and fields that a later revision adds, and stops the hosts that it removes.
  void follow(const plant::Plant& revised);

  /// The hosts first, so that the couplers get their last frames. False if any had to be killed, or
  /// reported an error.
  bool stop_cleanly();
  /// Ends every process at once.
  void kill_all();

  /// Over all lives of all hosts.
  [[nodiscard]] Usage host_usage() const;
  [[nodiscard]] Usage field_usage() const;
  [[nodiscard]] Usage device_usage() const;
  /// Null if the plant has no simulated devices.
  [[nodiscard]] const devices::Board* device_board() const { return board_ ? &*board_ : nullptr; }
  /// Summed over the fields that it began with.
  [[nodiscard]] field::Counters field_counters() const;
  /// A field's admin socket can be reached only during this. It is safe in any thread.
  [[nodiscard]] NetNamespace::Visit visit_field(std::uint32_t index) const;
  [[nodiscard]] const Launch& launch() const { return launch_; }

 private:
  struct Child {
    std::string name;
    std::filesystem::path log;
    std::unique_ptr<Process> process;
    bool asked_to_stop = false;
    Instant died;
    /// The newest revision does not have it.
    bool removed = false;
  };

  [[nodiscard]] std::vector<std::string> command(const std::string& role, const std::string& name,
                                                 const os::CpuList& cpus) const;
  [[nodiscard]] Child new_child(const std::string& role, const std::string& name) const;
  /// False if this process has been asked to stop.
  bool start_fields();
  bool start_devices();
  [[nodiscard]] bool has_field(std::uint32_t index) const;
  void start_host(std::uint32_t host);
  [[nodiscard]] std::filesystem::path data_folder(std::uint32_t index,
                                                  const plant::Host& host) const;
  void start_field(const std::string& name, const os::CpuList& cpus, bool poll);
  void notice_deaths();
  static bool stop_all(std::vector<Child>& children, Duration patience);
  static Usage usage_of(const std::vector<Child>& children, Usage before);

  const plant::Plant& plant_;
  Launch launch_;
  const os::Descriptor& stop_;
  std::string program_;
  std::set<std::string> upgraded_;
  std::vector<Child> fields_;
  /// The simulated stock devices' one process, if there are any.
  std::vector<Child> devices_;
  std::optional<devices::Board> board_;
  std::vector<Child> hosts_;
  Usage former_hosts_;
  std::size_t deaths_ = 0;
  std::size_t failures_ = 0;
  bool has_shutdown_begun_ = false;
};

Duration longest_period(const plant::Plant& plant);

/// Prints a line at once, also into a pipe.
void say(const std::string& line);
/// The same, after the time that a drill has been measuring.
void say(Duration elapsed, const std::string& line);

}  // namespace vplc::drill
