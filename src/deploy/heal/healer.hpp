// Heals the controllers whose primary is on this host, and keeps the host up with the amendments
// of all others. See docs/internals/healing.md.
#pragma once

#include <condition_variable>
#include <thread>

#include "client/status.hpp"
#include "deploy/heal/lookout.hpp"
#include "os/chore.hpp"

namespace vplc::deploy {

class Installer;

/// Thread-safe.
class Healer {
 public:
  /// Is told of each change, in words that read on from the controller's name.
  using Teller = std::function<void(const std::string& controller, const std::string& message)>;

  Healer(Installer& installer, std::string host_name, Teller tell);

  /// Call once the API serves, and before any run may start: it first finds out whether the host
  /// still has its seats. It goes on until the result ends.
  [[nodiscard]] std::jthread start();

  // These never wait for another host or a disk.

  /// For kAmendmentsPath. `answer` throws InputError.
  [[nodiscard]] std::string amendments() const;
  [[nodiscard]] std::string answer(const std::string& body, bool may_give_seats);
  [[nodiscard]] std::string alarm() const;
  void add_stand_ins(client::HostReport& report) const;

  /// The host has been drained or put back. It may be switched off next, so this waits a moment
  /// for other hosts to hear of it.
  void tell_of_drain();

 private:
  /// Which host may give this one seats.
  struct Turn {
    std::string holder;
    /// From then on the next round ends it.
    Instant ends_at;
  };

  /// Asks all its neighbours if that is due or it has news for them, and otherwise only its
  /// callers. Returns how long to wait for the next.
  Duration round(bool may_heal);
  [[nodiscard]] std::set<std::uint32_t> take_callers(const plant::Plant& plant);
  [[nodiscard]] std::set<std::uint32_t> neighbours_in(const plant::Plant& plant) const;
  void note_presence();
  void note_births(const plant::Plant& plant);
  void save();
  /// Saves the notices, and gives the host its seats.
  void take_up();
  void renew_offer(const plant::Plant& plant, const Sightings& sightings);

  struct Case {
    Patient patient;
    std::uint64_t epoch = 0;
    std::optional<Amendment> last;
    /// For Amendment::birth.
    std::uint64_t birth = 0;
  };
  [[nodiscard]] std::vector<Case> cases_in(const plant::Plant& plant);
  /// Issues the seats that it has, if an amendment of an earlier birth is about. Returns whether
  /// so.
  bool restate(const plant::Plant& plant, const Case& each);
  /// Returns whether any has changed, or is about to.
  bool heal(const plant::Plant& plant, const std::set<std::uint32_t>& asked, Sightings sightings);
  /// By each host that it has asked in this round, whether that has given it the turn.
  using Turns = std::map<std::uint32_t, bool>;
  void treat(const plant::Plant& plant, const Case& each, const std::set<std::uint32_t>& asked,
             Sightings& sightings, Turns& turns);
  void issue(const Case& each, const Change& change);

  Installer& installer_;
  Noticeboard& notices_;
  const std::string host_name_;
  const Teller tell_;
  const Instant began_;
  Lookout lookout_;

  // Only for its own thread.
  /// By controller.
  std::map<std::uint32_t, Instant> in_transit_since_;
  /// Where it looks for room, while it does.
  std::optional<std::uint32_t> search_from_;
  std::string failure_;
  /// When it next asks all its neighbours, and its stamp and plant when it last did.
  Instant ask_all_at_;
  std::uint64_t told_ = 0;
  std::weak_ptr<const plant::Plant> asked_in_;

  mutable std::mutex mutex_;
  std::condition_variable_any news_;
  /// The hosts that have notices for it. Its own name stands for news of its own.
  std::set<std::string> callers_;
  /// The last of its stamps that another host has fetched.
  std::uint64_t fetched_ = 0;
  std::optional<Turn> turn_;
  Offer offer_;
  std::string alarm_;
  std::string save_failure_;
  /// It comes last, since it uses the rest until it has ended.
  os::Chore saver_;
};

}  // namespace vplc::deploy
