// One request, given as text, through a listener of its own. The test says when its client is gone.
#pragma once

#include "api/listener.hpp"
#include "api/service.hpp"
#include "raw_client.hpp"

namespace vplc::api {

class OneRequest final : public Connection {
 public:
  explicit OneRequest(std::string_view request) : request_(request) {}

  [[nodiscard]] bool abandoned() const override { return gone(); }
  [[nodiscard]] std::string peer() const override { return "127.0.0.9"; }

  const std::string& serve(Service& service) {
    const Listener listener({INADDR_LOOPBACK, 0}, [&](const HttpRequest& real) {
      return service.answer(
          {real.method, real.path, real.header, real.query, real.read_up_to, *this});
    });
    RawClient client(listener.address());
    client.send(request_);
    client.stop_sending();
    return response = client.read_answer();
  }

  std::string response;
  std::function<bool()> gone = [] { return false; };

 private:
  std::string_view request_;
};

}  // namespace vplc::api
