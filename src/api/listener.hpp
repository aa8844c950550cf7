// A host's TCP port. Each connection carries one request, on a thread of low priority. Threads are
// started as they are needed, so a quiet host has two.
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
  /// Waits for the requests that are being answered.
  ~Listener();

 private:
  class Workers;
  std::unique_ptr<Workers> workers_;
};

}  // namespace vplc::api
