#include "deploy/rollout/hold.hpp"

#include <fmt/core.h>

#include <mutex>
#include <random>

#include "base/parallel.hpp"
#include "deploy/plan/silent_hosts.hpp"
#include "deploy/rollout/repeat.hpp"
#include "replica/state/holds.hpp"

namespace vplc::deploy {
namespace {

constexpr Duration kTimeForSeat = std::chrono::seconds(8);
/// A start that is under way may yet fail.
constexpr int kMostRounds = 5;

Revision holding(const Proposal& found, const std::string& controller) {
  Revision next = repeat_of(found);
  if (!next.controllers.contains(controller))
    throw std::runtime_error(
        "its hosts are off, and only a revision could tell them. Give `vplc deploy --stopped`, and "
        "then repeat the stop");
  next.stopped_by[controller] = found.newest.number + 1;
  return next;
}

/// By host, what its seat says to the hold. Empty if it says nothing.
using Answers = std::map<std::uint32_t, std::string>;

void give_to_seats(const client::Client& client, const std::string& order, Answers& answers) {
  in_parallel(
      answers.size(),
      [&](std::size_t at) {
        auto& [host, answer] = *std::next(answers.begin(), static_cast<std::ptrdiff_t>(at));
        const client::Reply reply = client.keep_hold(host, order, kTimeForSeat);
        answer = reply.done() ? reply.values.at(0) : "";
      },
      answers.size());
}

std::set<std::uint32_t> saying(const Answers& answers, std::string_view word) {
  std::set<std::uint32_t> hosts;
  for (const auto& [host, answer] : answers) {
    if (answer == word) hosts.insert(host);
  }
  return hosts;
}

/// Says why one of them may be running all the same, if so.
std::string doubt_of(const plant::Plant& plant, const client::Client& client,
                     const std::set<std::uint32_t>& silent) try {
  const auto doubts =
      possibly_running(plant, client.status(), silent, [](std::uint32_t) { return false; });
  if (doubts.empty()) return "";
  return fmt::format("{} {}", plant.hosts[doubts.begin()->first].name, doubts.begin()->second);
} catch (const std::runtime_error& error) {
  return error.what();
}

client::Reply unconfirmed(const std::string& controller, const std::string& doubt) {
  return {.result = client::Result::unknown,
          .message = fmt::format("the next run of {} is to begin stopped, but {}. Repeat the stop "
                                 "when its hosts are back",
                                 controller, doubt),
          .unsaved = true};
}

/// It begins anew whenever another revision has got in its way.
void record_amid_others(const OwnDescription& own, const std::string& controller,
                        const std::string& user) {
  static std::mutex one_at_a_time;
  const std::scoped_lock lock(one_at_a_time);
  const std::unique_ptr<Archive> archive = archive_of(own.plant);
  for (;;) {
    const std::uint64_t newest = archive->newest();
    try {
      const Proposal found(own);
      record_repeat(found, holding(found, controller), user);
      return;
    } catch (const std::runtime_error&) {
      if (archive->newest() == newest) throw;
    }
  }
}

}  // namespace

client::Reply hold(const plant::Plant& plant, const std::function<OwnDescription()>& own,
                   const std::string& controller, const std::string& user) try {
  const client::Client client(plant, plant::Access::operate);
  std::random_device entropy;
  const std::string order = fmt::format(
      "{} {}", replica::hold_from(std::uniform_int_distribution<std::uint64_t>()(entropy)),
      controller);
  Answers answers;
  for (const std::uint32_t host : plant.controllers[plant.controller_index(controller)].seats)
    answers[host];
  give_to_seats(client, order, answers);
  client::Reply runs{.result = client::Result::refused, .message = "it runs", .not_lost = true};
  if (!saying(answers, kCopyRuns).empty()) return runs;
  // A start must hear of it even if one of those disks forgets.
  const std::size_t wary = saying(answers, kHoldNeedsAll).size();
  const std::size_t saved = saying(answers, kHoldIsSaved).size() + wary;
  if (2 * saved <= answers.size()) {
    try {
      record_amid_others(own(), controller, user);
    } catch (const std::runtime_error& error) {
      if (saying(answers, "").size() == answers.size()) throw;
      return unconfirmed(controller,
                         fmt::format("too few of its hosts know that ({})", error.what()));
    }
    return unconfirmed(controller, "too few of its hosts have that revision yet");
  }
  if (wary > 0 && saved < answers.size())
    return unconfirmed(controller, "only two of its three hosts have saved that");
  if (const std::set<std::uint32_t> silent = saying(answers, ""); !silent.empty()) {
    if (const std::string doubt = doubt_of(plant, client, silent); !doubt.empty())
      return unconfirmed(controller, doubt);
    for (const std::uint32_t host : silent) answers.erase(host);
  }
  // A seat may have begun a run after the others had answered, and died before it was asked.
  give_to_seats(client, order, answers);
  if (!saying(answers, kCopyRuns).empty()) return runs;
  for (const auto& [host, answer] : answers) {
    if (answer == kCopyMayGoOn || answer.empty())
      return unconfirmed(controller,
                         plant.hosts[host].name + " may have a copy that yet takes over");
  }
  return {.result = client::Result::done,
          .message = "Held. It has no running copy, and its next run begins stopped."};
} catch (const std::runtime_error& error) {
  return {.result = client::Result::refused, .message = error.what()};
}

client::Reply hold_or_stop(client::Reply failure, const std::function<client::Reply()>& hold,
                           const std::function<client::Reply()>& stop) {
  for (int round = 1; failure.result == client::Result::unavailable; ++round) {
    const client::Reply held = hold();
    if (held.done() || held.result == client::Result::unknown)
      return {.result = held.result, .message = held.message};
    if (!held.not_lost || round == kMostRounds) {
      failure.message += ". Its next run could not be held: " + held.message;
      break;
    }
    failure = stop();
  }
  return failure;
}

}  // namespace vplc::deploy
