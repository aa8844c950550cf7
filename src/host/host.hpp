// One server of a plant: a thread and a UDP port for each lane, and the store behind them.
#pragma once

#include <map>
#include <memory>
#include <set>

#include "capture/hooks.hpp"
#include "host/call.hpp"
#include "host/paths/path_book.hpp"
#include "host/standing.hpp"
#include "net/udp_socket.hpp"
#include "plant/keys/host_keys.hpp"
#include "plant/plant.hpp"
#include "replica/lane.hpp"
#include "replica/work.hpp"
#include "store/alarms.hpp"
#include "store/position.hpp"

namespace vplc::host {

class PostOffice;

struct Options {
  /// Where lanes report their scans. Empty: nowhere.
  std::filesystem::path record_folder;
  /// Empty: any.
  os::CpuList cpus;
  /// The lanes of this many period classes, from the fastest, spin instead of sleeping. Sleeping
  /// and waking take about 40% of a host's CPU. It is off because each such lane takes a whole CPU.
  /// Turn it on for short periods on CPUs that have no other work (journal/cpu-plan.md).
  std::uint32_t polled_classes = 0;
  /// Lanes use AF_XDP where it can be had, which was 27% cheaper on virtual links. It is off, since
  /// it needs rights, takes the card's XDP hook and passes the firewall by. Turn it on where CPU is
  /// short (journal/transport.md).
  bool xdp = false;
  /// Goes around each lane's transport. May be empty.
  net::Wrapper wrap_transport;
  /// Its seats start no run until the next `release_starts`. They do join one.
  bool hold_starts = false;
  /// By controller, its Provenance::stopped_by, which a seat must know before it answers a survey.
  std::map<std::uint32_t, std::uint64_t> stopped_by;
  /// A program that is refused as the host starts gets a stand-in, whose seat must stay held.
  bool allow_stand_ins = false;
  capture::Hooks capture_hooks;
  /// A `log_position` that was noted away from the data folder.
  store::Position log_reached;
};

/// Each part is whole, and at most about 10 ms old unless its lane is stalled.
struct Snapshot {
  /// One for each controller that has a seat here.
  std::vector<replica::SeatStatus> seats;
  /// These two are summed over the lanes.
  replica::Counters counters;
  net::SocketCounters sockets;
  replica::HostWork work;
  store::Alarms alarms;
  /// The cause of `alarms.full`.
  std::error_code disk_error;
  /// When the host started, if it had no stored state at all then.
  std::optional<Instant> new_disk_at;
  /// See wire::LogOrigin.
  bool is_formatted = false;
  /// Datagrams were lost in the last minute, before they left or after they had arrived.
  bool sends_fail = false;
  bool overflowing = false;
  /// By controller, any LaneThread::standstill of its seat's lane.
  std::map<std::uint32_t, Duration> standstills;
  PathHealth paths;
  /// The plant's, as far as this host knows.
  Level level = Level::k0_7;
};

/// A seat cannot be dropped, since the program of its copy runs or would go on by itself.
struct InService : std::runtime_error {
  explicit InService(std::uint32_t id) : runtime_error("a controller is running"), controller(id) {}
  std::uint32_t controller;
};

/// Every call is safe from any thread, and none can delay a lane. Controllers are named by id.
class Host {
 public:
  /// Loads the programs, reads the disk and starts the lanes. Keeps no reference to `plant`.
  /// Throws if the data folder or a port is in use.
  Host(const plant::Plant& plant, std::uint32_t host_index, const Options& options);
  /// Stops the lanes where they are, and flushes the store.
  ~Host();

  /// Takes the seats that it has in another plant, in which it has the same address. A seat whose
  /// number and lasting build stay is not disturbed, and learns of new couplers with the next
  /// `offer`. Any other is dropped, or begins from the disk, or else this throws InService. If it
  /// throws, it may be called again. Not at the same time as `offer`, `keep_only` or itself.
  /// With `only_seats`, the plant has the same hosts and controllers as the last.
  void reshape(const plant::Plant& plant, std::uint32_t host_index, bool only_seats = false);

  /// It may leave out a seat that has had no replica::is_news since before `since`.
  [[nodiscard]] Snapshot snapshot(Instant since = Instant::min()) const;
  /// One seat of it, or a vacant one of no controller.
  [[nodiscard]] replica::SeatStatus seat(std::uint32_t controller) const;
  /// The program of the copy here, or else the newest. Null if the controller has no seat here.
  [[nodiscard]] std::shared_ptr<const plant::Loaded> loaded(std::uint32_t controller) const;
  /// One that its seat was offered, and still has. Otherwise null.
  [[nodiscard]] std::shared_ptr<const st::Program> offered(std::uint32_t controller,
                                                           std::uint64_t edition) const;
  /// The ids of the programs that its seats have.
  [[nodiscard]] std::vector<std::uint64_t> editions() const;
  /// Lets a seat hold states of another program too. Throws if its lane does not answer.
  void offer(std::uint32_t controller, const plant::Loaded& loaded, bool as_newest,
             replica::Provenance provenance = {});
  /// Lets go of the programs that were offered, apart from these and any that a copy or a stored
  /// state still needs. A later call gets the rest. Not at the same time as `offer` or itself.
  void keep_only(const std::set<std::uint64_t>& editions);

  /// But for the seats of those controllers. A seat that was released stays so.
  void release_starts(const std::set<std::uint32_t>& held = {});
  /// Its seats start no run while it has missed a revision.
  [[nodiscard]] Standing& standing() const;
  /// What a run of that program may lose of the state that is stored now.
  [[nodiscard]] std::vector<std::string> risks_of_start(std::uint32_t controller,
                                                        const st::Program& next) const;
  /// A run of that program may drop or narrow stored values. Otherwise it does not start.
  void accept_loss(std::uint32_t controller, std::uint64_t edition);
  /// For each controller that waits for that, a sentence for each value that is at stake.
  [[nodiscard]] std::map<std::uint32_t, std::vector<std::string>> unaccepted_losses() const;
  /// A sentence for each stored value that a changed program cannot take as it is.
  [[nodiscard]] std::vector<std::string> retained_losses() const;
  /// By id, the controllers that have run here and that the plant lacks, with their Past::move.
  [[nodiscard]] std::map<std::uint32_t, std::uint64_t> unseated() const;
  /// Takes up the next step of a replacement from `host.key`, if that has one, and then returns
  /// true. Any other change to the file waits for a restart.
  bool follow_keys();
  [[nodiscard]] plant::HostKeys keys() const;
  /// See key_ring.hpp.
  [[nodiscard]] std::map<std::uint32_t, Duration> old_key_ages() const;
  [[nodiscard]] capture::Recorder& flight_recorder() const;
  [[nodiscard]] PostOffice& post_office() const;
  /// The real-time rights that were not granted.
  [[nodiscard]] const os::Shortfalls& shortfalls() const;

  /// Set the call's deadline first, by os::now. With no seat here it finishes as `not_primary`.
  /// The host keeps the call alive for as long as a lane may touch it.
  void submit(std::uint32_t controller, const std::shared_ptr<Call>& call);
  replica::Outcome submit_and_wait(std::uint32_t controller, const std::shared_ptr<Call>& call) {
    submit(controller, call);
    return call->wait();
  }

  /// A stop cannot be undone.
  void set_presence(replica::Presence presence);
  [[nodiscard]] replica::Presence presence() const;
  /// Every lane has seen the present `presence`, and no controller depends on it any more.
  [[nodiscard]] bool vacated() const;
  /// As in store::Flusher.
  [[nodiscard]] std::error_code await_flush() const;
  [[nodiscard]] store::Position log_position() const;

 private:
  struct Parts;
  std::unique_ptr<Parts> parts_;
};

}  // namespace vplc::host
