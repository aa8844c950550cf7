// A host's TCP port, served by libmicrohttpd. One thread waits for all clients, and a request gets
// a thread of its own only while its handler runs. http/priority.hpp ranks them.
#pragma once

#include <memory>

#include "api/http.hpp"
#include "plant/plant.hpp"

namespace vplc::api {

class Listener {
 public:
  /// Throws if the port is in use, or InputError if the
  /// certificate and its key cannot be used.
  Listener(const plant::Plant& plant, const plant::Host& host, HttpHandler handler);
  /// Without TLS. Port 0 stands for any that is free.
  Listener(Address address, HttpHandler handler);
  /// Waits for the requests that are being answered, and cuts the streams.
  ~Listener();

  [[nodiscard]] Address address() const;

 private:
  class Porter;
  std::unique_ptr<Porter> porter_;
  /// For the other network, so that clients on one crowd out none on the other. May be null.
  std::unique_ptr<Porter> twin_;
};

}  // namespace vplc::api
