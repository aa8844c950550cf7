#pragma once

#include <atomic>

#include "os/seqlock.hpp"
#include "replica/calls/request.hpp"
#include "replica/start/start_leave.hpp"
#include "store/changed_stretches.hpp"
#include "store/kept_stops.hpp"
#include "store/log.hpp"

namespace vplc::store {

/// Carries one controller's states from its lane to the thread that writes the log, and the
/// confirmations back. Neither side ever waits for the other. Times are by the calendar.
class Slot {
 public:
  /// Takes up what `log` holds for the controller, and plans the present program's warm restarts.
  /// `rewired` is that edition's.
  Slot(std::uint32_t controller, std::shared_ptr<const st::Program> program,
       std::shared_ptr<const Bytes> initial_image, const Log& log, CouplerSet rewired = 0,
       std::shared_ptr<const Settings> settings = nullptr, const Past& past = {});

  [[nodiscard]] std::uint32_t controller() const { return controller_; }
  [[nodiscard]] const replica::OnDisk& on_disk() const { return on_disk_; }
  /// A sentence for each stored value that the present program cannot take as it is.
  [[nodiscard]] const std::vector<std::string>& losses() const { return losses_; }

  /// Touches the buffer now, so that the first `save` takes no page faults.
  void prefault();
  /// Takes the memory for an offer's state, and plans the warm restarts that it makes likely, so
  /// that the lane need not. Call it before the lane gets the offer, from one thread at a time.
  void prepare_offer(const replica::Request& offer);
  /// Call from that thread, once the lane has forgotten the edition.
  void forget_offer(std::uint64_t edition) { prepared_.remove(edition); }

  // For any thread.
  /// The largest image for which it has taken its memory.
  [[nodiscard]] std::size_t room() const { return room_; }
  void hold_starts(bool held) { starts_held_ = held; }
  /// A run of that edition may drop or narrow stored values, and the Stop presses that are kept
  /// now.
  void accept_loss(std::uint64_t edition) {
    kept_stops_.accept_loss();
    loss_accepted_for_ = edition;
  }
  /// What a run of `next` may lose, if the last start was refused for that. Not at the same time
  /// as `forget_offer`.
  [[nodiscard]] std::vector<std::string> unaccepted_losses(const st::Program& next) const;
  [[nodiscard]] bool awaits_consent() const { return awaits_consent_; }
  /// The same, whether or not a start was tried.
  [[nodiscard]] std::vector<std::string> risks(const st::Program& next) const;

  // For the lane. The first three are as in replica::Platform.
  bool save(const replica::Checkpoint& checkpoint, ByteView state, Duration time);
  void save_start(const replica::StartRecord& record);
  [[nodiscard]] std::optional<replica::Restored> restore(Duration time) const;
  replica::StartLeave leave_to_start();
  /// Ledger::revision of the state that is held now, or 0.
  [[nodiscard]] std::uint64_t stored_revision() const;
  /// Call with each request to the seat, so that this has all of the seat's editions.
  void take_offer(replica::Request& request);
  /// Each gives what has reached the disk since it last gave anything.
  std::optional<replica::Checkpoint> take_saved() { return saved_.take(); }
  std::optional<replica::StartRecord> take_start_saved() { return start_saved_.take(); }

  // For the writer.
  /// Puts whatever is waiting into the log. After std::bad_alloc, that is still waiting.
  void collect(Log& log);
  /// Call once the log has been flushed. Returns whether the lane has something to take.
  bool confirm();

 private:
  enum class Turn : std::uint8_t { idle, filling, waiting, collecting };

  /// The latest value that one thread has left for one other.
  template <typename Value>
  class Note {
   public:
    void leave(const Value& value) { value_.store(value); }
    /// Nothing if it has been taken, or another is just being left.
    std::optional<Value> take() {
      const std::uint64_t version = value_.version();
      if (version == version_taken_) return std::nullopt;
      const std::optional<Value> value = value_.try_load();
      if (value) version_taken_ = version;
      return value;
    }

   private:
    os::Seqlock<Value> value_;
    std::uint64_t version_taken_ = 0;
  };

  [[nodiscard]] bool has_state() const { return saved_at_ && checkpoint_.birth == birth_; }

  [[nodiscard]] std::size_t state_bytes() const {
    return replica::kLedgerBytes + editions_.newest().initial_image->size();
  }
  /// Only while `filling`. False if there is no memory for it.
  bool copy_state(ByteView state);
  /// Only while `collecting`.
  void put_state(Log& log);
  /// From the state that is held now.
  const st::CarryPlan& plan_for(const st::Program& next) const;
  /// The same, for the Stop presses that it keeps.
  [[nodiscard]] std::optional<std::string> loss_of_stops(const st::Program& next) const;
  /// The state after a warm restart of the newest program. `losses` may be null.
  Bytes warm(std::vector<std::string>* losses) const;

  std::uint32_t controller_;
  /// Only for the lane.
  replica::Editions editions_;
  /// The same, for `prepare_offer`.
  replica::Editions prepared_;
  replica::OnDisk on_disk_;
  /// Only for the lane. A state of another birth has been set aside.
  wire::Birth birth_ = 0;
  /// Of the state in the log, if that is not the first program's.
  std::string logged_layout_;
  std::size_t logged_image_bytes_ = 0;
  std::vector<std::string> losses_;

  // Only the lane writes these, and only while `filling`.
  Bytes state_;
  /// The writer empties this while `collecting`.
  ChangedStretches changed_;
  /// The program that `state_` belongs to. It is one of `editions_`, or null for `logged_layout_`.
  std::atomic<const st::Program*> program_;
  replica::Checkpoint checkpoint_;
  std::optional<Duration> saved_at_;
  KeptStops kept_stops_;

  /// A larger buffer for `state_`, which the lane takes once it needs it. It only tries the lock.
  Bytes larger_;
  std::mutex larger_mutex_;
  /// Only for `prepare_offer`: the capacity of the larger of those two.
  std::size_t prepared_bytes_ = 0;
  std::atomic<std::size_t> room_ = 0;
  std::atomic<bool> starts_held_ = false;
  std::atomic<std::uint64_t> loss_accepted_for_ = 0;
  std::atomic<bool> awaits_consent_ = false;

  std::atomic<Turn> turn_ = Turn::idle;
  Note<replica::StartRecord> start_waiting_;
  Note<replica::StartRecord> start_saved_;
  Note<replica::Checkpoint> saved_;

  /// Only for the writer: what a warm restart takes from the state in the log. Nothing if the log
  /// may have more of that state.
  std::optional<std::vector<Region>> retained_;

  /// Only for the writer: taken from the lane, and not yet in the log.
  std::optional<replica::StartRecord> start_due_;

  // In the log, and not yet confirmed.
  std::optional<replica::Checkpoint> collected_;
  std::optional<replica::StartRecord> start_collected_;
};

}  // namespace vplc::store
