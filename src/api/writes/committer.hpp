// Makes clients' writes at this host's own seats, in groups. One thread puts all that have come
// into the audit log and gives them to their lanes. Another records all that have ended, with one
// sync.
#pragma once

#include <list>
#include <map>

#include "api/seat/visit.hpp"
#include "api/writes/pending_write.hpp"
#include "os/chore.hpp"
#include "os/wakeup.hpp"

namespace vplc::api {

/// Thread-safe. Whoever adds writes must limit their number. Its end waits for all of them.
class Committer {
 public:
  Committer();

  /// Each `audit` must be of the same file.
  void add(Backend& backend, AuditLog& audit, const plant::Plant& plant, PendingWrite write);
  /// While the result lives, only a scan's worth of further writes is taken for that controller.
  /// More could use up the id of a large change while its value is parsed, at every attempt.
  std::shared_ptr<void> make_way(std::uint32_t controller);

 private:
  struct Job {
    Backend& backend;
    AuditLog& audit;
    const plant::Plant& plant;
    PendingWrite write;
    std::shared_ptr<const plant::Loaded> loaded;
    std::unique_ptr<SeatVisit> visit;
    SeatVisit::Request request;
    std::optional<replica::Outcome> outcome;
    client::Reply reply;
  };
  using Jobs = std::list<Job>;

  void begin_added();
  /// Gives the reply if the write is not to be tried.
  std::optional<client::Reply> prepare(Job& job);
  bool take_room(const Job& job);
  /// Until none is open.
  void confirm_open();
  /// Also gives the time by which the next will have ended.
  std::pair<Jobs, Instant> take_ended();

  const std::shared_ptr<os::Wakeup> bell_ = std::make_shared<os::Wakeup>();
  std::mutex mutex_;
  Jobs added_;
  Jobs open_;
  /// Of those that have room. By the controller's id.
  std::map<std::uint32_t, std::size_t> counts_;
  std::size_t patch_bytes_ = 0;
  /// By the controller's id, how many have passed each large change that is under way.
  std::multimap<std::uint32_t, std::size_t> passed_;
  os::Chore confirmer_;
  os::Chore beginner_;
};

}  // namespace vplc::api
