// One request, as it passes between the thread that attends all clients and the one that answers
// it.
#pragma once

#include <condition_variable>

#include "api/http.hpp"
#include "api/http/priority.hpp"

namespace vplc::api {

struct RequestHead {
  using Pairs = std::vector<std::pair<std::string, std::string>>;

  std::string method;
  std::string path;
  Pairs headers;
  Pairs query;
  /// When its connection was opened, if it `is_first`, and else when that had its last answer.
  Instant follows = kNever;
  bool is_first = false;
};

/// Thread-safe.
class Exchange final : public Connection, public std::enable_shared_from_this<Exchange> {
 public:
  /// `socket` stays open until `close`. `wake` is called when the body is wanted, and when the
  /// answer is made, even just after `close`.
  Exchange(RequestHead head, int socket, std::string peer, std::function<void()> wake);

  /// Runs the handler on this thread.
  void answer(const HttpHandler& handler);
  [[nodiscard]] bool abandoned() const override;
  [[nodiscard]] std::string peer() const override { return peer_; }
  [[nodiscard]] Instant came() const override;
  [[nodiscard]] Instant sent_after() const override;
  [[nodiscard]] Instant prompt_close() const override;

  [[nodiscard]] Priority priority() const { return priority_of(head_.method, head_.path); }
  /// The body is small enough to be taken before its token has been checked, or is wanted.
  [[nodiscard]] bool awaits_body() const;
  /// Keeps none of them, and returns false, if they are more than is awaited.
  [[nodiscard]] bool add_to_body(std::string_view bytes);
  std::optional<HttpResponse> take_response();
  /// From then on it counts as abandoned, though its answer may still go out.
  void abandon_at(Instant time);
  void close();

 private:
  class Promise;

  std::string read_body(std::size_t most_bytes);
  void conclude(HttpResponse response);

  const RequestHead head_;
  const std::string peer_;
  /// Nothing unless the head states it.
  const std::optional<std::size_t> length_;
  const std::function<void()> wake_;

  mutable std::mutex mutex_;
  std::condition_variable changed_;
  /// -1 once closed.
  int socket_;
  Instant abandoned_at_ = kNever;
  bool body_wanted_;
  std::size_t received_ = 0;
  std::string body_;
  std::optional<HttpResponse> response_;
};

}  // namespace vplc::api
