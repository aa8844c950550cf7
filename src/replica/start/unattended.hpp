// A restart with no operator, for `after_power_loss = "restart"` or from a clean end beside a
// silent seat. It is a plain resume that a seat asks of itself, so it needs the same proof.
#pragma once

#include "replica/calls/request.hpp"
#include "replica/start/census.hpp"

namespace vplc::replica {

class Unattended {
 public:
  /// Takes each survey that would allow one. Returns the request, if it is time for one.
  Request* ask(const Census& census, bool heard_all_couplers, Instant now);
  /// The controller runs, or may not restart.
  void rest() { lost_since_ = kNever; }
  [[nodiscard]] bool made(const Request* request) const {
    return request != nullptr && request == request_.get();
  }

 private:
  std::unique_ptr<Request> request_;
  Instant lost_since_ = kNever;
};

}  // namespace vplc::replica
