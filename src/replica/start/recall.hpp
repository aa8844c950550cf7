// Brings a seat's record of starts up to date while its controller runs, after each start of its
// host. It keeps these invariants:
//  - A seat becomes current only from seats that would know of any start that it forgot, from all
//    of them, or from a primary whose couplers have obeyed it since this seat asked. Where disks
//    are trusted, its own whole memory will do beside a seat that stays silent.
//  - A memory becomes whole only once the run has stored a scan.
//  - A state is set aside only for a run that is live, and never for an earlier birth that few
//    seats share. For a rival of its own run, that takes proof that no resume has replaced the
//    rival.
#pragma once

#include "replica/start/census.hpp"
#include "replica/start/storage.hpp"

namespace vplc::replica {

/// A copy that has stored nothing may not know its birth yet.
inline bool shows_a_run(const wire::Report& report) {
  return report.live && !report.disk.recording && report.stored;
}

class Recall {
 public:
  Recall(Context& context, Storage& storage)
      : context_(context), storage_(storage), census_(context) {}

  /// Takes every report that comes to the seat. `live` is as in its own reports. Returns a report
  /// of the run that the seat must adopt, if any.
  std::optional<wire::Report> on_report(const wire::Report& report, bool live);
  /// Only while the controller is known to run. `edition` is the one that runs, if known.
  void poll(Instant drained, std::uint64_t edition);
  [[nodiscard]] Instant deadline() const { return is_needed() ? ask_at_ : kNever; }
  /// The silent seats for whose word its memory has long been waiting.
  [[nodiscard]] std::uint8_t awaited() const { return storage_.is_current() ? 0 : awaited_; }
  /// The seats that have lately reported a rival of its run.
  [[nodiscard]] std::uint8_t rivals() const { return rivals_; }
  void outline(Footprint& lines) const;

 private:
  [[nodiscard]] bool is_needed() const {
    return !storage_.is_current() || !storage_.is_whole() || other_birth_runs_ || rivals_ != 0;
  }
  /// Whether these seats' reports show that no resume had replaced their run when this seat asked.
  [[nodiscard]] bool vouch(std::uint64_t seats) const;
  /// No answer counts that may be older than a resume which this seat knows of.
  void follow_pedigree();
  /// Call once a run of its own birth is known to be live.
  void learn();

  Context& context_;
  Storage& storage_;
  Census census_;
  bool other_birth_runs_ = false;
  std::uint8_t awaited_ = 0;
  std::uint8_t rivals_ = 0;
  wire::Pedigree pedigree_;
  std::uint32_t ticket_ = 0;
  Instant ask_at_ = Instant::min();
  Duration interval_{};
};

}  // namespace vplc::replica
