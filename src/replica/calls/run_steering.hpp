// The barrier between the runs of sliced tasks. A change of program, a backup, a restore and the
// end of a controller's run all wait for a scan with no run under way. See journal/run-barrier.md.
#pragma once

#include "replica/state/image.hpp"
#include "st/run_copy.hpp"
#include "st/task_runs.hpp"

namespace vplc::replica {

/// Whether a run is under way that the program will go on with by itself, now or after a wait. Only
/// an operator's stop or a fault lets a run be given up.
bool has_run_to_end(Image& image);

/// Whether the patches set any of the variables that the copy is of.
bool writes_variable_of(const st::RunCopy& copy, ByteView patches);

/// What a primary tells the tasks that run in slices. It speaks by patches of the image, as a
/// client's write does, so that a replay does the same.
class RunSteering {
 public:
  /// Makes the next scan lead the tasks of the `running` edition towards the barrier. Once they
  /// are there, they stay only if the run `is_ending`, so that no stream of calls can starve them.
  void await_rest(const Edition& running, Duration period, bool is_ending);
  /// Until the next `steer`.
  [[nodiscard]] bool awaits_rest() const { return !tasks_.empty(); }
  [[nodiscard]] bool is_ending() const { return is_ending_; }

  /// Has the tasks give up their runs after a fault, wind down, or hurry in a scan that has a
  /// `late_mark`. Applies the patches and returns them. They are empty in nearly every scan, and
  /// last until the next call.
  ByteView steer(Image& image, std::optional<std::uint32_t> late_mark);

  /// No restart may undo a client's write or force, take back what a link has passed on, or bring a
  /// press back. So this gives up any st::RunCopy that would. It applies and returns its patches as
  /// `steer` does.
  ByteView spoil_copies(Image& image, const st::Program& program, std::span<const ByteView> writes);

 private:
  /// Any further sliced tasks are held whenever another one is.
  static constexpr std::size_t kMostSteered = 32;

  /// A record's `slices_of_last_run` that has been made 1 for a scan, so that its task is not held.
  struct Exemption {
    std::uint32_t offset = 0;
    std::uint32_t slices = 0;
  };

  void wind_down(Image& image, wire::Writer& patches);
  void end_exemptions(Image& image, wire::Writer& patches);

  /// Set only from `await_rest` until `steer`.
  std::span<const st::SlicedTask> tasks_;
  /// The edition that `tasks_` and `exemptions_` belong to.
  std::uint64_t edition_ = 0;
  /// A run that needs more scans than this to end is given whole slices.
  std::uint32_t longest_wait_ = 0;
  bool is_ending_ = false;
  /// The last scan held tasks back.
  bool has_held_ = false;
  std::size_t exemption_count_ = 0;
  std::array<Exemption, kMostSteered> exemptions_{};
  std::array<std::uint8_t, 64 * (kMostSteered + 1)> patches_{};
  std::array<std::uint8_t, 16 * st::kMostRunCopies> spoiling_patches_{};
};

}  // namespace vplc::replica
