// The rigs that a field took up at one time, and the threads that serve them.
#pragma once

#include <thread>

#include "field/device_thread.hpp"
#include "field/worker.hpp"
#include "record/ring.hpp"

namespace vplc::field {

inline constexpr std::uint64_t kAllCouplers = ~std::uint64_t{0};

struct Options {
  /// Where the couplers' events go. Empty: nowhere.
  std::filesystem::path record_folder;
  /// A thread runs on each. Empty: as many threads as the load needs, on any CPU.
  os::CpuList cpus;
  /// Threads spin instead of sleeping.
  bool poll = false;
};

class Bank {
 public:
  /// Opens a socket for each segment, and starts serving.
  Bank(plant::Plant plant, std::uint32_t index, const Options& options);
  /// Sends the real devices safe, all at once.
  ~Bank();

  /// Bit `i` of `couplers` is the controller's coupler `i`. False if this field has no coupler of
  /// that controller. For one thread at a time.
  bool operate(std::uint32_t controller_id, std::uint64_t couplers, Switch position);

  /// Switches that controller's couplers off for good, and frees their addresses and devices.
  void retire(std::uint32_t controller_id);

  [[nodiscard]] Counters counters() const;
  /// The real-time rights that were not granted.
  [[nodiscard]] const os::Shortfalls& shortfalls() const { return shortfalls_; }

 private:
  record::Sink* add_ring(const Options& options, double bytes_per_second);
  void open_ports();
  void start_threads(const Options& options);
  std::jthread start(const os::ThreadSetup& setup,
                     std::function<void(const std::stop_token&)> body);

  plant::Plant plant_;
  std::uint32_t index_;
  /// A controller that comes back has new rigs, which count their batches from 1 again.
  std::uint64_t life_ = record::new_life();
  Rigs rigs_;
  std::deque<record::RingWriter> rings_;
  Draft operator_draft_;
  std::deque<Port> ports_;
  std::deque<Worker> workers_;
  /// By their controller's id, like their threads.
  std::map<std::uint32_t, std::deque<DeviceThread>> devices_;
  os::Shortfalls shortfalls_;
  std::vector<std::jthread> threads_;
  std::multimap<std::uint32_t, std::jthread> device_threads_;
};

}  // namespace vplc::field
