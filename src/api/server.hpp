// One host's HTTP API.
#pragma once

#include <thread>

#include "api/listener.hpp"
#include "api/program/listings.hpp"
#include "api/service.hpp"
#include "api/subscriptions.hpp"

namespace vplc::api {

/// Serves for as long as it lives. `plant` must outlive it. If the backend has an installer, each
/// request is answered for the plant that is in effect when it comes.
class Server {
 public:
  Server(const plant::Plant& plant, std::uint32_t host, std::unique_ptr<Backend> backend,
         bool demo = false, std::vector<std::function<std::string()>> alarms = {},
         history::History* history = nullptr, Departure* departure = nullptr,
         deploy::Healer* healer = nullptr);

 private:
  struct Term;

  std::shared_ptr<Term> last_term();
  /// It is for the whole plant if this request needs that, or another has lately.
  std::shared_ptr<Term> present_term(const HttpRequest* request = nullptr);
  /// Makes a term for the plant and the tokens in effect, unless `old` has such a successor.
  std::shared_ptr<Term> renew(const std::shared_ptr<Term>& old, bool whole = false);
  void follow_tokens();
  void follow_tls_key(const std::string& first_pin);
  client::Result judge(const std::string& token);
  HttpHandler handler();
  /// A host that runs keeps its address, but commands go by the newest revision. So if that gives
  /// it another, it serves there too, or nobody could see or stop what it runs.
  void follow_address(const deploy::Installer& installer);

  std::string host_name_;
  bool demo_;
  Lasting lasting_;
  std::mutex renewal_mutex_;
  /// Every request takes it, so no file is read under it.
  std::mutex mutex_;
  std::shared_ptr<Term> term_;
  std::optional<Subscriptions> subscriptions_;
  Writes writes_;
  Listings listings_;
  std::optional<Listener> listener_;
  /// These two are only for `follow_address`.
  std::optional<Listener> next_listener_;
  std::uint64_t followed_ = 0;
  std::jthread follower_;
  /// The keys folder may hang, so requests do not look at the tokens' or TLS's files.
  std::jthread token_watcher_;
};

}  // namespace vplc::api
