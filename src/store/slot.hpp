#pragma once

#include <atomic>

#include "controller/request.hpp"
#include "os/seqlock.hpp"
#include "store/log.hpp"

namespace vplc::store {

/// Carries one controller's states from its lane to the thread that writes the log, and the
/// confirmations back. Neither side ever waits for the other. Times are by the calendar.
class Slot {
 public:
  /// Takes up what `log` holds for the controller, converted to the present program. `rewired` is
  /// that edition's.
  Slot(std::uint32_t controller, std::shared_ptr<const st::Program> program,
       std::shared_ptr<const Bytes> initial_image, const Log& log, std::uint64_t rewired = 0);

  [[nodiscard]] std::uint32_t controller() const { return controller_; }
  [[nodiscard]] const controller::OnDisk& on_disk() const { return on_disk_; }
  /// A sentence for each stored value that the present program cannot take as it is.
  [[nodiscard]] const std::vector<std::string>& losses() const { return losses_; }

  /// Touches the buffer now, so that the first `save` takes no page faults.
  void prefault() { state_.resize(state_bytes()); }

  // For the lane. The first three are as in controller::Platform.
  bool save(const controller::Checkpoint& checkpoint, ByteView state, Duration time);
  void save_start(wire::Epoch epoch) { start_waiting_ = epoch; }
  [[nodiscard]] std::optional<controller::Restored> restore(Duration time) const;
  /// Call with each request to the seat, so that both have the same editions.
  void take_offer(const controller::Request& request) {
    if (request.kind != controller::Request::Kind::offer) return;
    editions_.add(request.offered, request.as_newest);
  }
  /// Each gives what has reached the disk since it last gave anything.
  std::optional<controller::Checkpoint> take_saved();
  std::optional<wire::Epoch> take_start_saved();

  // For the writer.
  /// Puts whatever is waiting into the log.
  void collect(Log& log);
  /// Call once the log has been flushed. Returns whether the lane has something to take.
  bool confirm();

 private:
  enum class Turn : std::uint8_t { idle, filling, waiting, collecting };

  [[nodiscard]] std::size_t state_bytes() const {
    return controller::kLedgerBytes + editions_.newest().initial_image->size();
  }
  /// The state after a warm restart of the newest program.
  Bytes warm(const std::string& layout, ByteView state, std::vector<std::string>& losses) const;

  std::uint32_t controller_;
  /// Only for the lane.
  controller::Editions editions_;
  controller::OnDisk on_disk_;
  std::vector<std::string> losses_;

  // Only the lane writes these, and only while `filling`.
  Bytes state_;
  /// The program that `state_` belongs to. It is one of `editions_`.
  const st::Program* program_;
  /// If not 0, `state_` is already that of a warm restart of this edition.
  std::uint64_t warm_for_ = 0;
  controller::Checkpoint checkpoint_;
  std::optional<Duration> saved_at_;

  std::atomic<Turn> turn_ = Turn::idle;
  std::atomic<wire::Epoch> start_waiting_{};
  std::atomic<wire::Epoch> start_saved_{};
  os::Seqlock<controller::Checkpoint> saved_;
  std::uint64_t saved_version_taken_ = 0;

  // In the log, and not yet confirmed.
  std::optional<controller::Checkpoint> collected_;
  wire::Epoch start_collected_{};
};

}  // namespace vplc::store
