// Decides who may make a call and whether there is room for it, and then answers it here or has
// the right host answer it.
#pragma once

#include "api/audit_log.hpp"
#include "api/backend.hpp"
#include "api/drain_book.hpp"
#include "api/events.hpp"
#include "api/exposed.hpp"
#include "api/http.hpp"
#include "api/own_tokens.hpp"
#include "api/rate_limit.hpp"
#include "api/token_keeper.hpp"
#include "api/web/monitor.hpp"
#include "api/writes/committer.hpp"
#include "api/writes/relay.hpp"
#include "client/caller.hpp"
#include "client/limits.hpp"

namespace vplc::deploy {
class Healer;
}

namespace vplc::api {

class Departure;
class Listings;
class Subscriptions;

/// Where small writes wait.
struct Writes {
  Committer committer;
  Relay relay;
};

/// What a host has that outlasts each of its plants.
struct Lasting {
  /// May be null.
  Subscriptions* subscriptions = nullptr;
  /// Each gives an alarm of the host, or nothing. Thread-safe.
  std::vector<std::function<std::string()>> alarms;
  /// May be null.
  history::History* history = nullptr;
  /// If it is null, a service has its own.
  Writes* writes = nullptr;
  /// Null if there is no real host.
  Listings* listings = nullptr;
  Departure* departure = nullptr;
  deploy::Healer* healer = nullptr;
};

/// Thread-safe.
class Service {
 public:
  /// Keeps references to `plant` and `backend`. With `demo`, an operator may kill this host. It
  /// takes over what an `earlier` one of this host knows of the named tokens.
  Service(const plant::Plant& plant, std::uint32_t host, Backend& backend, bool demo = false,
          const Service* earlier = nullptr, Lasting lasting = {});

  /// An answer that comes later holds on to `owner`, which is to keep the service alive.
  HttpResponse answer(const HttpRequest& request, const std::shared_ptr<void>& owner = nullptr);
  OwnTokens& own_tokens() { return own_tokens_; }
  TokenKeeper::Verdict identify(const std::string& token);

 private:
  /// Room for one kind of call, which no other kind can use up.
  struct Share {
    RateLimit rate{client::kRequestsPerSecond};
    std::atomic<std::ptrdiff_t> relayed_calls = 0;
    std::atomic<std::ptrdiff_t> local_calls = 0;
  };
  struct Shares {
    Share readers;
    Share reading_operators;
    /// For tokens that may change something.
    Share ids;
    Share changes;
    /// Start, resume and drain.
    Share commands;
    Share stops;
  };
  static_assert(sizeof(Shares) == client::kShares * sizeof(Share));

  Share& share_for(const client::Call& call, const client::Grant& grant);
  HttpResponse admit(const HttpRequest& request, const client::Grant& grant,
                     const std::shared_ptr<void>& owner);
  HttpResponse write_later(const HttpRequest& request, client::Call call, bool relayed,
                           std::shared_ptr<void> kept);
  HttpResponse note_if_denied(const HttpRequest& request, const std::string& holder,
                              HttpResponse response) const;
  /// For those of routes.hpp, once the token is known to have the role.
  HttpResponse answer_own_route(const HttpRequest& request);
  [[nodiscard]] client::Reply offer_id(const client::Call& question) const;
  client::Reply answer_here(const client::Call& call, const client::Grant& grant);
  /// If it finds no running copy, it has this host hold the next run.
  client::Reply relay_stop(client::Call call, const client::Caller::Wanted& wanted);
  client::Reply drain(const client::Call& call);
  client::Reply shut_down(const client::Call& call);
  [[nodiscard]] client::HostReport report() const;

  const plant::Plant& plant_;
  std::uint32_t host_;
  Backend& backend_;
  Lasting lasting_;
  AuditLog audit_;
  ExposedList exposed_;
  std::shared_ptr<DrainBook> drains_;
  /// It relays each call with the token that it came with.
  client::Caller read_only_;
  client::Caller operate_;
  TokenKeeper tokens_;
  OwnTokens own_tokens_{plant_, read_only_.token(), operate_.token()};
  Shares shares_;
  Share small_writes_{RateLimit(client::kWritesPerSecond)};
  /// By controller.
  std::vector<std::mutex> run_state_locks_;
  web::Monitor monitor_;
  EventRoutes events_;
  std::unique_ptr<Writes> own_writes_ =
      lasting_.writes != nullptr ? nullptr : std::make_unique<Writes>();
  Writes& writes_ = own_writes_ ? *own_writes_ : *lasting_.writes;
};

}  // namespace vplc::api
