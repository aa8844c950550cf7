#pragma once

#include "replica/calls/button_views.hpp"
#include "replica/calls/request.hpp"
#include "replica/calls/run_steering.hpp"
#include "replica/calls/value_writes.hpp"
#include "replica/state/image.hpp"

namespace vplc::replica {

class Devices;
struct Copy;

/// The requests that wait on a primary. Each joins a scan, and is answered only once that scan is
/// secure: it cannot be lost, and shows that the primary was current after the request came.
class Clients {
 public:
  /// Of a primary that `began` then, and whose forerunners took writes until `written`.
  explicit Clients(Instant began = Instant::min(), Instant written = Instant::min())
      : began_(began), order_(began), values_(written) {}
  Clients(const Clients&) = delete;
  Clients& operator=(const Clients&) = delete;
  /// Tells whoever still waits to ask elsewhere.
  ~Clients();

  void submit(Request& request);

  enum class Hold : std::uint8_t { no, for_half_its_time, to_its_end };
  /// Whether a change to `newest` waits. If it is held, it is kept out of the next scan.
  bool hold_changes(const Ledger& ledger, const Edition& newest, Hold hold, Instant now);
  /// Keeps out of the next scan the changes and writes that must wait for a sliced task's run to
  /// end. Whether any call needs the tasks to come to rest. Must follow `hold_changes`.
  bool hold_for_runs(Image& image, const Edition& newest);
  RunSteering& runs() { return runs_; }
  /// Turns away new writes of values, since no second disk would get them. They must not wait here,
  /// where nothing knows whether their callers still do. Must follow `hold_changes`.
  void refuse_values(Image& image);
  /// Sends waiting resets to their segments, and keeps each out of the scans until its couplers are
  /// released or half of its time is over. Must follow `hold_changes`.
  void pass_on_resets(Copy& copy, Instant now);
  /// Keeps a change of program out of the next scan while a task is being shown something that it
  /// would then see twice, or not at all: a press, or pulses in a queue that the new program lacks.
  /// Gives the latched bit of %I whose pulses a change will drop since it cannot wait for them.
  /// Must follow `hold_changes`.
  std::optional<std::uint32_t> hold_changes_for_tasks(Image& image, const Editions& editions);
  /// Keeps a change out of the scan while a drive that it leaves may move. Gives the drives that
  /// the scan must stop for that. Must follow all other holds.
  std::span<const st::LeftDrive> hold_changes_for_drives(const Image& image,
                                                         const Editions& editions);
  /// Keeps out of the next scan those that may queue, and that it has no room for.
  void queue_surplus();
  /// Makes the first waiting change of program that fits the settled image, and turns away the
  /// writes that were meant for another program than the image has then.
  void change_program(Image& image, const Editions& editions);
  /// Applies the writes that the image has not had, and returns their patches. `late_mark` is that
  /// of st/task_runs.hpp, in a scan that has no time for slices.
  std::span<const ByteView> apply_writes(Image& image, const Devices* devices, Instant now,
                                         std::optional<std::uint32_t> late_mark = {});
  /// Adds the patches by which the next scan of `program` has its presses, and returns them all.
  std::span<const ByteView> apply_presses(Image& image, const st::Program& program,
                                          std::span<const ByteView> writes);
  /// The image holds the new scan of that `cycle`, which `ran` the program or did not.
  void follow_presses(Image& image, Cycle cycle, bool ran);
  /// Every waiting request has joined `scan`.
  void joined(ScanId scan, Instant next_due);
  /// The image holds a secure scan.
  void secured(Image& image, ScanId scan, std::uint8_t copies);
  /// The disks of so many `copies` have reached `cycle`. A write of values waits for `needed`.
  /// A write of a later cycle than `known` lacks a third seat's receipt.
  /// With `only`, the other calls go on waiting.
  void saved(Cycle cycle, std::uint8_t copies, std::uint8_t needed, Cycle known,
             bool (*only)(const Request&) = nullptr);
  void expire(Instant now);

  [[nodiscard]] bool empty() const { return count_ == 0; }
  [[nodiscard]] bool holds_a_change() const;
  [[nodiscard]] bool want_secure_scan() const;
  /// The latest cycle up to `cycle` with a write that waits for its answer, or 0.
  [[nodiscard]] Cycle last_write_by(Cycle cycle) const;
  [[nodiscard]] Instant deadline() const;

 private:
  static constexpr std::size_t kMostWaiting = 64;
  /// Besides those, so that no number of other calls keeps a stop out.
  static constexpr std::size_t kRoomForStops = 4;
  /// Besides those too: one for each subscription that a host serves.
  static constexpr std::size_t kRoomForSamples = 64;

  enum class Stage : std::uint8_t { held, queued, waiting, in_scan, secure };
  struct Entry {
    Request* request = nullptr;
    Stage stage = Stage::waiting;
    /// How a write that was turned away in its scan ends, once that scan is secure.
    std::optional<Outcome> refusal;
    Instant held_until = kNever;
    /// It waits for a scan that has room, behind the others that do.
    bool queues = false;
    /// It has found no standby, so its answer does not wait for a second disk.
    bool is_alone = false;
    /// Some task has yet to see its press.
    bool is_pressing = false;
    /// The disks must reach this: the scan that it entered, or the last of its press.
    Cycle cycle = 0;
  };

  [[nodiscard]] std::span<Entry> entries() { return {entries_.data(), count_}; }
  [[nodiscard]] std::span<const Entry> entries() const { return {entries_.data(), count_}; }
  /// Finishes each request for which `outcome_of` gives an outcome.
  void finish_where(auto&& outcome_of);
  /// Whether it is a resume that undoes half a run, from an image that is outdated or soon will be.
  [[nodiscard]] bool undoes_too_much(const Request& request, Image& image,
                                     const Editions& editions) const;
  /// Why a write that is no repeat does not enter this scan, if it does not.
  std::optional<Outcome> judge(Request& request, Image& image, Instant now, bool winds_down);
  /// Makes a write that has been judged, and gives the patches that it has applied.
  ByteView make(Request& request, Image& image, Instant now);
  void obey(const Request& request, bool stops, Image& image) const;

  Instant began_;
  std::size_t count_ = 0;
  std::array<Entry, kMostWaiting + kRoomForStops + kRoomForSamples + kMostQueuedWrites> entries_{};
  std::array<ByteView, kMostWaiting + kRoomForStops + 3> applied_{};
  /// Gives one of those, in a scan that steers the tasks' runs.
  RunSteering runs_;
  /// The last of those, in a scan that has presses.
  ViewPatches press_patches_{};
  WriteOrder order_;
  ValueWrites values_;
};

}  // namespace vplc::replica
