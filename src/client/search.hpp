// Finds the host that can answer one call, and gets its answer.
#pragma once

#include "client/caller.hpp"

namespace vplc::client {

/// A read is offered to one host after another until one answers it. A change is not: hosts are
/// first asked for an id, and it goes only to one that answers as the primary. A change with no id
/// takes that one, and keeps it from the first attempt that may have taken effect.
class Search {
 public:
  struct Terms {
    Instant deadline;
    /// No host is to take a change after this time, nor after the `lease`.
    Instant expires;
    Caller::Lease lease;
    /// A restart becomes a `resume` if a primary answers before any attempt has been made.
    bool may_resume = false;
    /// Other searches may be given the same answers.
    bool shares_offers = false;
  };

  /// Keeps references to all but `call` and `terms`. `first` is the place in `hosts` to begin at.
  Search(const plant::Plant& plant, Sender& transport, Call call,
         const std::vector<std::uint32_t>& hosts, std::size_t first, Terms terms);

  /// The reply to a change has the id to repeat it with, if it has got one.
  /// Call it with each answer, and with none by `next_step`, until it gives the reply. It does so
  /// at once unless that is still `wanted`.
  std::optional<Reply> step(const std::optional<Answer>& answer, bool wanted);
  [[nodiscard]] Instant next_step() const { return std::min(ask_at_, terms_.deadline); }
  /// Takes all steps. `transport` is its own.
  Reply run(Transport& transport, const Caller::Wanted& wanted);

  /// The place in `hosts` of the last to answer.
  [[nodiscard]] std::size_t answered() const { return answered_; }

 private:
  /// How much a failure tells the user.
  enum class Weight : std::uint8_t { none, unreachable, no_copy, not_now, busy };

  struct Place {
    Instant asked_at;
    Instant answered_at;
    Instant not_before;
    /// What it has yet to answer is the change itself.
    bool attempting = false;
    bool settled = false;
    /// The host has answered, or is known not to be running.
    bool accounted_for = false;
    Weight weight = Weight::none;
    Reply failure;
    /// The host's calendar is at least so far ahead of this machine's steady clock.
    std::optional<Duration> ahead;
  };

  std::optional<Reply> advance(const std::optional<Answer>& answer, bool wanted);
  void ask(Place& place, Instant now);
  /// Returns when to ask another.
  Instant ask_next(Instant now);
  void send_change(Place& place);
  /// Gives the reply if it ends the search.
  std::optional<Reply> take(const Answer& answer);
  [[nodiscard]] Reply interpret(const Answer& answer, bool of_attempt) const;
  [[nodiscard]] bool invites_change(const Reply& to_question) const;
  /// Asks again if only the time that the offer took leaves a stop in doubt.
  bool looks_again(Place& place, const Reply& offer);
  /// The same if a panel's connection would seem older by the time that the offer took.
  bool compares_clocks_again(Place& place);
  void attempt(Place& place, const Reply& invitation);
  /// The place of the host that the reply says to ask.
  [[nodiscard]] std::optional<std::size_t> named_by(const Reply& reply) const;
  /// The host that has the newest state knows best why a restart failed.
  [[nodiscard]] const Place& last_word(const Place& place) const;
  void remember(Reply reply, bool from_host);
  Reply give_up();
  /// A controller that runs nowhere has its id from the newest state that is stored.
  [[nodiscard]] std::optional<Reply> id_of_stored_state() const;

  [[nodiscard]] bool is_attempting() const;
  /// No attempt so far has taken effect, or still can.
  [[nodiscard]] bool is_clean() const { return !doubt_ && !is_attempting(); }
  [[nodiscard]] bool asked_lately(std::size_t place) const;
  [[nodiscard]] std::string silent_host() const;

  const plant::Plant& plant_;
  Call call_;
  const Call question_;
  /// With its times by this machine's clock.
  const std::optional<replica::PanelCommand> panel_ = call_.panel;
  /// The caller may have made attempts of its own with that id.
  const bool id_is_given_;
  Terms terms_;
  bool lapsed_ = false;
  const std::vector<std::uint32_t>& hosts_;
  Sender& transport_;
  Instant ask_at_;
  std::vector<Place> places_;
  std::size_t next_;
  std::size_t answered_ = 0;
  bool attempted_ = false;
  int second_looks_ = 0;
  Duration leeway_{};
  /// After an attempt that was turned away.
  Duration pause_{};
  /// Why the change may have been made although no host has confirmed it.
  std::optional<std::string> doubt_;
};

}  // namespace vplc::client
