// A primary's part in changing its controller's members: it takes them to the seats that its layout
// wants, one host in or out at a time. It keeps these invariants, which spec/members checks:
//  - Members change only in a scan, and are made known only once that is secure.
//  - Between two plain sets lies a joint one, which half of the old set and a majority of the new
//    have stored in this primary's epoch.
//  - A host comes in only when it has caught up. It goes out only with no copy and no vote, and
//    once the disks that stay have every confirmed write.
//  - No step waits for a host that is gone, which spec/steps checks.
#pragma once

#include "replica/roles/group.hpp"

namespace vplc::replica {

class Usher {
 public:
  Usher(Copy& copy, const Group& group) : copy_(copy), group_(group) {}

  /// False while there is nothing to do, which is nearly always.
  [[nodiscard]] bool is_needed() const {
    return is_busy_ || seen_version_ != copy_.context.members.version();
  }
  /// Call when the held scan has become secure.
  void on_secure();
  /// The members of the next scan, if they are to change. The held one must be secure.
  std::optional<wire::Members> next_members(bool has_unsaved_writes, Instant now);

  /// Takes those of seats that are no members too.
  void on_report(const wire::Report& report);
  void poll(Instant drained);
  [[nodiscard]] Instant deadline() const { return std::min(ask_at_, conclude_at_); }
  /// The members are plain and all in its layout, and no start could miss that.
  [[nodiscard]] bool is_settled() const;

 private:
  /// The seats that have answered one round of surveys.
  struct Answers {
    std::uint64_t heard = 0;
    std::uint64_t with_other_layout = 0;
    /// They are current, and their disks have the newest members.
    std::uint64_t stored = 0;
    /// They could come in.
    std::uint64_t ready = 0;
  };

  void publish(const wire::Members& members);
  [[nodiscard]] bool has_work() const;
  void begin_afresh(Instant now);
  void conclude_round();
  [[nodiscard]] bool is_stored() const;
  /// The seats that have a copy or a vote.
  [[nodiscard]] std::uint64_t engaged() const;
  [[nodiscard]] std::optional<wire::Members> begin_step(bool has_unsaved_writes) const;
  [[nodiscard]] std::optional<wire::Members> end_step(bool has_unsaved_writes, Instant now) const;

  Copy& copy_;
  const Group& group_;
  bool is_busy_ = false;
  std::uint32_t seen_version_ = 0;
  /// Those of the round that is open, and of the last one since anything changed.
  Answers open_;
  Answers last_;
  std::uint32_t ticket_ = 0;
  Duration interval_{};
  /// When the last round began, and the longest that a seat has taken that missed its round.
  Instant asked_at_;
  Duration slowest_answer_{};
  Instant changed_at_;
  Instant ask_at_ = kNever;
  Instant conclude_at_ = kNever;
};

}  // namespace vplc::replica
