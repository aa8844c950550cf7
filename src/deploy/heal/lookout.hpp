// One host's talk with the others. The same question tells it whether a host is there, what room
// that has, and its new notices.
#pragma once

#include "client/transport.hpp"
#include "deploy/heal/policy.hpp"

namespace vplc::deploy {

/// For one thread, but for `has_news`.
class Lookout {
 public:
  Lookout(std::string host_name, Noticeboard& notices)
      : host_name_(std::move(host_name)), notices_(notices) {}

  /// Asks them all at once, and puts their notices on the board. It waits a moment, but not for
  /// those that were silent the last time. Gives those that have given it their turn, if it asks.
  std::set<std::uint32_t> ask(const plant::Plant& plant, const std::set<std::uint32_t>& hosts,
                              bool wants_turn = false);
  /// Takes the answers that have come since, and does not wait. A new connection takes several
  /// round trips, and gets on only within this call or `ask`. True if any question is still open.
  bool listen();
  /// Of these hosts, which it has asked. It forgets how any others were.
  Sightings sightings_of(const plant::Plant& plant, const std::set<std::uint32_t>& hosts,
                         const std::string& revision);
  /// Whether the host that asks has notices that this one has yet to fetch.
  [[nodiscard]] bool has_news(const Question& question) const;

 private:
  struct Peer {
    std::optional<Instant> silent_since;
    Offer offer;
  };
  struct Request {
    std::string host;
    std::string body;
  };

  /// True if it has the turn.
  bool take(const client::Fetched& ended);

  const std::string host_name_;
  Noticeboard& notices_;
  const Instant began_ = Instant::clock::now();
  /// By name, since the plant may change while a question is open.
  std::map<std::string, Peer> peers_;
  /// By the host's id.
  std::map<std::size_t, Request> requests_;
  client::Fetcher fetcher_{kKeptConnections};
  mutable std::mutex mutex_;
  /// By each host that has ever answered, the last of its stamps. It changes under the mutex.
  std::map<std::string, std::uint64_t> stamps_;

  static constexpr std::size_t kKeptConnections = 64;
};

}  // namespace vplc::deploy
