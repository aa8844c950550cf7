// The calls that serve the status, the web page and Prometheus. A host never passes one of them on.
#pragma once

#include "api/backend.hpp"
#include "api/http.hpp"
#include "api/rate_limit.hpp"
#include "api/shared_answer.hpp"
#include "client/caller.hpp"

namespace vplc::history {
class History;
}  // namespace vplc::history

namespace vplc::api::web {

/// Thread-safe.
class Monitor {
 public:
  struct Sources {
    const plant::Plant& plant;
    std::uint32_t host;
    const Backend& backend;
    const client::Caller& caller;
    std::function<client::HostReport()> report;
    /// Null if the host keeps none.
    history::History* history = nullptr;
  };

  /// With `demo`, an operator may kill this host, which shows a takeover at one click. It is off
  /// because that click would spend a real line's standby. Turn it on only for a simulated plant.
  /// See journal/web.md.
  Monitor(Sources sources, bool demo) : sources_(std::move(sources)), demo_(demo) {}

  /// For a request whose token has its role. Nothing if it is none of these calls.
  std::optional<HttpResponse> answer(const HttpRequest& request);
  HttpResponse status();

 private:
  [[nodiscard]] client::PlantStatus survey() const;
  HttpResponse overview();
  HttpResponse metrics();
  [[nodiscard]] HttpResponse seat(std::string_view controller_name) const;
  [[nodiscard]] HttpResponse kill() const;

  Sources sources_;
  bool demo_;

  RateLimit scrapes_{client::kRequestsPerSecond};
  SharedAnswer status_{std::chrono::milliseconds(200)};
  SharedAnswer overview_{std::chrono::milliseconds(300)};
};

}  // namespace vplc::api::web
