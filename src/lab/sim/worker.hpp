// One lane's thread and socket on a simulated host.
//
// A pass (read the socket, then poll) runs within one event, on a time of its own that moves ahead
// as the pass spends it. What the pass does to the world is scheduled for that time, so a crash or
// a freeze can fall between any two of its effects.
#pragma once

#include <list>

#include "lab/sim/host.hpp"

namespace vplc::sim {

/// True while this thread runs a lane's own code, and not the simulator's.
bool inside_lane();

class Worker final : Socket, replica::Platform, replica::Observer {
 public:
  /// For the lane that `controller` runs on.
  Worker(Host& host, const plant::Controller& controller);
  ~Worker() override;
  /// The controller runs on this lane whenever the host's layout gives it a seat.
  void add(std::uint32_t controller) { controllers_.push_back(controller); }

  void start();
  void end();
  /// Runs `action` in the lane's next pass.
  void post(std::function<void(replica::Lane&)> action);
  void submit(Call call);
  /// Goes by the host's layout from its next pass on.
  void reseat();
  void offer(const Revisions& revisions);
  [[nodiscard]] bool caught_up() const { return posted_.empty(); }
  /// Tells the lane what has reached the disk.
  void take_confirmations();

  /// Only while the host is up.
  [[nodiscard]] replica::Lane& lane() { return *lane_; }
  /// The lane says so, and has sent what it had to.
  [[nodiscard]] bool vacated() const { return time_ < timeline_.now() && lane_->vacated(); }
  [[nodiscard]] replica::SeatStatus status(std::uint32_t controller) const;
  [[nodiscard]] std::uint64_t datagrams_sent() const {
    return lane_ ? lane_->counters().datagrams_sent : 0;
  }

 private:
  class Pending;

  void take_seats(const plant::Plant& layout);
  void offer(const LayoutRevision& revision);
  void offer(std::uint32_t controller, const plant::Loaded& loaded, std::size_t couplers,
             bool as_newest, const replica::Provenance& provenance);
  void wake_at(Duration time);
  void pass();
  void report_stall();
  void stretch_work();
  /// Runs `action` at the pass's present time, unless the host has crashed by then.
  void affect(std::function<void()> action);
  void count_toward_strike();
  [[nodiscard]] Instant true_time(Instant reading) const;

  void deliver(const Packet& packet) override;

  Instant now() override;
  Duration calendar() override { return time_ - host_.calendar_behind_; }
  void program_begins(replica::Overrun& overrun) override;
  void program_ended() override;
  void send(std::span<const wire::Datagram> datagrams) override;
  bool save(std::uint32_t controller, const replica::Checkpoint& checkpoint,
            ByteView state) override;
  void save_start(std::uint32_t controller, const replica::StartRecord& record,
                  bool urgent) override;
  std::optional<replica::Restored> restore(std::uint32_t controller) override;
  std::unique_ptr<replica::DevicePort> open_devices(const replica::Spec& spec) override;
  bool disk_fails() override { return host_.disk_.fails(); }
  bool is_behind(std::uint32_t /*controller*/) override { return host_.standing_->missed() != 0; }

  void started(std::uint32_t controller, wire::ScanId from, std::uint64_t edition, ByteView image,
               const IoMap& io) override;
  void scanned(const replica::ScanInput& input) override;
  void reached(std::uint32_t controller, replica::Milestone milestone, wire::Epoch epoch,
               wire::Cycle cycle, Instant time, const replica::Standbys& standbys) override;

  Host& host_;
  Timeline& timeline_;
  /// Null if it has a core to itself.
  Cpu* cpu_ = nullptr;
  replica::LaneConfig config_;
  std::vector<std::uint32_t> controllers_;
  /// Those that the lane has, in its order.
  std::vector<std::pair<std::uint32_t, wire::SeatIndex>> seats_;
  /// How far the present or last pass has got.
  Duration time_{};
  /// Its work until then has been slowed as much as its host is.
  Duration stretched_until_{};
  replica::Overrun* overrun_ = nullptr;
  Duration program_began_{};
  Duration pass_began_{};
  /// When it last got its shared CPU, and whether the next pass is part of that turn.
  Duration turn_began_{};
  bool keeps_cpu_ = false;
  Duration next_pass_ = kForever;
  std::deque<Packet> inbox_;
  std::vector<std::function<void(replica::Lane&)>> posted_;
  std::list<Pending> pending_;
  std::optional<verify::DirectSink> sink_;
  std::unique_ptr<replica::Lane> lane_;
};

}  // namespace vplc::sim
