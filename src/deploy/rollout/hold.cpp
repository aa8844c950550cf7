#include "deploy/rollout/hold.hpp"

#include <fmt/core.h>

#include <mutex>
#include <random>

#include "base/parallel.hpp"
#include "deploy/plan/silent_hosts.hpp"
#include "deploy/rollout/hold_count.hpp"
#include "deploy/rollout/repeat.hpp"
#include "replica/state/holds.hpp"

namespace vplc::deploy {
namespace {

constexpr Duration kTimeForSeat = std::chrono::seconds(8);
/// A start that is under way may yet fail.
constexpr int kMostRounds = 5;
constexpr const char* kAskANewerHost = "Give the stop at a host that has the newest revision";

Revision holding(const Proposal& found, const std::set<std::string>& controllers) {
  Revision next = repeat_of(found);
  for (const std::string& controller : controllers) {
    if (!next.controllers.contains(controller))
      throw std::runtime_error(
          "too few of its hosts answer, and IT MAY BE RUNNING. Repeat the stop. If they are off, "
          "give `vplc deploy --stopped` first");
    next.stopped_by[controller] = found.newest.number + 1;
  }
  return next;
}

/// One hold, and what the hosts have said to it.
class Order {
 public:
  Order(const plant::Plant& plant, const client::Client& client, const std::string& controller)
      : count(plant, plant.controllers[plant.controller_index(controller)]),
        client_(client),
        of_layout_(view_of_layout(plant, plant.controllers[plant.controller_index(controller)])) {
    std::random_device entropy;
    text_ = fmt::format("{} {}",
                        replica::hold_from(std::uniform_int_distribution<std::uint64_t>()(entropy)),
                        controller);
  }

  /// Gives it to these hosts, and then to each further member that their answers name.
  void give_to(std::set<std::uint32_t> hosts) {
    while (!hosts.empty()) {
      ask({hosts.begin(), hosts.end()});
      hosts = count.hosts_to_ask();
      std::erase_if(hosts, [&](std::uint32_t host) { return words_.contains(host); });
    }
  }

  /// The empty word stands for no answer.
  [[nodiscard]] std::set<std::uint32_t> saying(
      std::initializer_list<std::string_view> words) const {
    std::set<std::uint32_t> hosts;
    for (const auto& [host, word] : words_) {
      if (std::ranges::count(words, word) > 0) hosts.insert(host);
    }
    return hosts;
  }
  [[nodiscard]] std::size_t asked() const { return words_.size(); }

  HoldCount count;

 private:
  void ask(const std::vector<std::uint32_t>& hosts) {
    std::vector<client::Reply> replies(hosts.size());
    in_parallel(
        hosts.size(),
        [&](std::size_t at) { replies[at] = client_.keep_hold(hosts[at], text_, kTimeForSeat); },
        hosts.size());
    for (std::size_t at = 0; at < hosts.size(); ++at) {
      const client::Reply& reply = replies[at];
      words_[hosts[at]] = reply.done() ? reply.values.at(0) : "";
      // Release 0.8.0 gives no view.
      if (reply.done()) count.take(decode_seat_view(reply.values.back()).value_or(of_layout_));
    }
  }

  const client::Client& client_;
  const SeatView of_layout_;
  std::string text_;
  std::map<std::uint32_t, std::string> words_;
};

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

}  // namespace

/// It begins anew whenever another revision has got in its way.
void record_holds(const OwnDescription& own, const std::set<std::string>& controllers,
                  const std::string& user) {
  static std::mutex one_at_a_time;
  const std::scoped_lock lock(one_at_a_time);
  const std::unique_ptr<Archive> archive = archive_of(own.plant);
  for (;;) {
    const std::uint64_t newest = archive->newest();
    try {
      const Proposal found(own);
      record_repeat(found, holding(found, controllers), user);
      return;
    } catch (const std::runtime_error&) {
      if (archive->newest() == newest) throw;
    }
  }
}

client::Reply hold(const plant::Plant& plant, const std::function<OwnDescription()>& own,
                   const std::string& controller, const std::string& user) try {
  const client::Client client(plant, plant::Access::operate);
  Order order(plant, client, controller);
  order.give_to(order.count.hosts_to_ask());
  client::Reply runs{.result = client::Result::refused, .message = "it runs", .not_lost = true};
  if (!order.saying({kCopyRuns}).empty()) return runs;
  if (order.count.lacks_a_member()) {
    return {.result = client::Result::refused,
            .message = controller +
                       " has hosts that are not known here, and MAY BE RUNNING there. " +
                       kAskANewerHost};
  }
  const std::set<std::uint32_t> saved = order.saying({kHoldIsSaved, kHoldNeedsAll});
  const std::set<std::uint32_t> silent = order.saying({""});
  if (!order.count.are_enough(saved)) {
    try {
      record_holds(own(), {controller}, user);
    } catch (const std::runtime_error& error) {
      if (silent.size() == order.asked()) throw;
      return unconfirmed(controller,
                         fmt::format("too few of its hosts know that ({})", error.what()));
    }
    return unconfirmed(controller, "too few of its hosts have that revision yet");
  }
  if (!order.saying({kHoldNeedsAll}).empty() && !order.count.are_all(saved))
    return unconfirmed(controller, "only two of its three hosts have saved that");
  if (const std::string doubt = silent.empty() ? "" : doubt_of(plant, client, silent);
      !doubt.empty())
    return unconfirmed(controller, doubt);
  // A seat may have begun a run after the others had answered, and died before it was asked.
  order.give_to(order.saying({kHoldIsSaved, kHoldNeedsAll, kHoldIsUnsaved, kCopyMayGoOn}));
  if (!order.saying({kCopyRuns}).empty()) return runs;
  for (const std::uint32_t host : order.saying({kCopyMayGoOn, ""})) {
    if (silent.contains(host)) continue;
    return unconfirmed(controller, plant.hosts[host].name + " may have a copy that yet takes over");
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
    // The stop has not been sent to all who may run it, so its reason may be false.
    if (held.message.ends_with(kAskANewerHost)) return {.message = held.message};
    if (!held.not_lost || round == kMostRounds) {
      failure.message += ". Its next run could not be held: " + held.message;
      break;
    }
    failure = stop();
  }
  return failure;
}

}  // namespace vplc::deploy
