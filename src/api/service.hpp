// Decides who may make a call and whether there is room for it, and then answers it here or has
// the right host answer it.
#pragma once

#include "api/audit_log.hpp"
#include "api/backend.hpp"
#include "api/http.hpp"
#include "api/rate_limit.hpp"
#include "api/web/monitor.hpp"
#include "client/caller.hpp"
#include "client/limits.hpp"

namespace vplc::api {

/// Thread-safe.
class Service {
 public:
  /// Keeps references to `plant` and `backend`. With `demo`, an operator may kill this host.
  Service(const plant::Plant& plant, std::uint32_t host, Backend& backend, bool demo = false);

  HttpResponse answer(const HttpRequest& request);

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
    Share changes;
    /// Stop, start, resume and drain.
    Share commands;
  };
  static_assert(sizeof(Shares) == client::kShares * sizeof(Share));

  client::Caller* caller_for(const HttpRequest& request);
  Share& share_for(client::Verb verb, bool may_operate);
  HttpResponse admit(const HttpRequest& request, client::Caller& caller);
  /// For those of routes.hpp, once the token is known to have the role.
  HttpResponse answer_own_route(const HttpRequest& request);
  client::Reply answer_here(const client::Call& call);
  client::Reply drain(const client::Call& call);
  [[nodiscard]] client::HostReport report() const;

  const plant::Plant& plant_;
  std::uint32_t host_;
  Backend& backend_;
  AuditLog audit_;
  /// Calls are relayed with the token that they came with.
  client::Caller read_only_;
  client::Caller operate_;
  Shares shares_;
  /// By controller.
  std::vector<std::mutex> run_state_locks_;
  web::Monitor monitor_;
};

}  // namespace vplc::api
