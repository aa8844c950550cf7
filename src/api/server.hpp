// One host's HTTP API.
#pragma once

#include "api/listener.hpp"
#include "api/service.hpp"

namespace vplc::api {

/// Serves for as long as it lives. `plant` must outlive it.
class Server {
 public:
  Server(const plant::Plant& plant, std::uint32_t host, std::unique_ptr<Backend> backend,
         bool demo = false)
      : backend_(std::move(backend)),
        service_(plant, host, *backend_, demo),
        listener_(plant, plant.hosts[host],
                  [this](const HttpRequest& request) { return service_.answer(request); }) {}

 private:
  std::unique_ptr<Backend> backend_;
  Service service_;
  Listener listener_;
};

}  // namespace vplc::api
