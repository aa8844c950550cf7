// The routes that give the plant's history.
#pragma once

#include <atomic>

#include "api/http.hpp"
#include "history/history.hpp"
#include "plant/plant.hpp"

namespace vplc::api {

/// Thread-safe.
class EventRoutes {
 public:
  /// Nothing if it is none of these routes. Throws InputError.
  std::optional<HttpResponse> answer(const HttpRequest& request, history::History& history,
                                     const plant::Plant& plant);

 private:
  HttpResponse list(const HttpRequest& request, history::History& history,
                    const plant::Plant& plant);
  HttpResponse feed(const HttpRequest& request, history::History& history);

  std::atomic<std::ptrdiff_t> readers_ = 0;
  std::atomic<std::ptrdiff_t> waiting_ = 0;
};

}  // namespace vplc::api
