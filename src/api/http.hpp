// One HTTP request and its answer, as a handler sees them.
#pragma once

#include <functional>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "api/stream.hpp"
#include "base/time.hpp"
#include "client/limits.hpp"

namespace vplc::api {

class Connection {
 public:
  virtual ~Connection() = default;

  /// The peer has stopped waiting.
  [[nodiscard]] virtual bool abandoned() const = 0;
  [[nodiscard]] virtual std::string peer() const = 0;
  /// When the request, or the connection that was opened for it, reached this machine.
  [[nodiscard]] virtual Instant came() const { return Instant::clock::now(); }
  /// However long the network held the request up, it was sent after this.
  [[nodiscard]] virtual Instant sent_after() const { return came(); }
  /// By when `abandoned` is true if the peer gave up while the request was on its way.
  [[nodiscard]] virtual Instant prompt_close() const { return {}; }
};

/// It lasts until the handler returns.
struct HttpRequest {
  std::string method;
  /// Decoded, and without the query.
  std::string path;
  /// Decoded. Empty if there is no such header.
  std::function<std::string(const char* name)> header;
  /// The same for a parameter of the query.
  std::function<std::string(const char* name)> query;
  /// A large body stays unread until this is called. Throws InputError if it is too large or cut
  /// off.
  std::function<std::string(std::size_t most_bytes)> read_up_to;
  const Connection& connection;

  /// Of the size that a value may have.
  [[nodiscard]] std::string read_body() const { return read_up_to(client::kMaxValueBytes); }
};

struct HttpResponse {
  int status = 200;
  std::string body;
  std::string content_type = "application/json";
  std::vector<std::pair<std::string, std::string>> headers;
  /// If set, the answer goes on after `body` with what is sent to this.
  std::shared_ptr<Stream> stream;
  /// Lives until `body` has been sent, and its memory given back.
  std::shared_ptr<const void> held;

  /// Takes an answer, from any thread. The request's connection lasts as long as a copy of it does.
  using Conclude = std::function<void(HttpResponse)>;
  /// If set, the answer is not known yet. This is called at once, and is to see to it.
  std::function<void(Conclude)> later;
};

using HttpHandler = std::function<HttpResponse(const HttpRequest&)>;

}  // namespace vplc::api
