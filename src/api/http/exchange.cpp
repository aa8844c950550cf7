#include "api/http/exchange.hpp"

#include <fmt/core.h>
#include <poll.h>
#include <strings.h>

#include <algorithm>
#include <utility>

#include "api/http/workers.hpp"
#include "api/response.hpp"
#include "base/error.hpp"
#include "base/number.hpp"
#include "client/limits.hpp"
#include "net/tcp_peer.hpp"
#include "os/memory.hpp"

namespace vplc::api {
namespace {

HttpResponse internal_error(std::string message) {
  constexpr int kInternalError = 500;
  HttpResponse response = respond(client::Result::unknown, std::move(message));
  response.status = kInternalError;
  return response;
}

std::string value_of(const RequestHead::Pairs& pairs, const char* name) {
  for (const auto& [key, value] : pairs) {
    if (strcasecmp(key.c_str(), name) == 0) return value;
  }
  return "";
}

std::optional<std::size_t> stated_length(const RequestHead& head) {
  // Even with an empty one, the library disregards the Content-Length.
  const auto is_encoding = [](const auto& header) {
    return strcasecmp(header.first.c_str(), "Transfer-Encoding") == 0;
  };
  if (std::ranges::any_of(head.headers, is_encoding)) return std::nullopt;
  return parse_number<std::size_t>(value_of(head.headers, "Content-Length"));
}

}  // namespace

/// A client is answered even if whoever was to do so fails.
class Exchange::Promise {
 public:
  explicit Promise(std::shared_ptr<Exchange> exchange) : exchange_(std::move(exchange)) {}
  Promise(const Promise&) = delete;
  ~Promise() {
    if (!is_kept_) contain([this] { keep(internal_error("the host could not finish the call")); });
  }

  void keep(HttpResponse response) {
    is_kept_ = true;
    exchange_->conclude(std::move(response));
  }

 private:
  std::shared_ptr<Exchange> exchange_;
  bool is_kept_ = false;
};

Exchange::Exchange(RequestHead head, int socket, std::string peer, std::function<void()> wake)
    : head_(std::move(head)),
      peer_(std::move(peer)),
      length_(stated_length(head_)),
      wake_(std::move(wake)),
      socket_(socket),
      body_wanted_(length_ && *length_ <= client::kMaxHeadBytes) {}

void Exchange::answer(const HttpHandler& handler) {
  // Otherwise each thread would keep the memory of a large body's copies for good.
  std::optional<os::MappedBlocks> mapped;
  const auto take_body = [&](std::size_t most_bytes) {
    if (length_ >= os::MappedBlocks::kLeastBytes) mapped.emplace();
    return read_body(most_bytes);
  };
  try {
    conclude(handler({.method = head_.method,
                      .path = head_.path,
                      .header = [&](const char* name) { return value_of(head_.headers, name); },
                      .query = [&](const char* name) { return value_of(head_.query, name); },
                      .read_up_to = take_body,
                      .connection = *this}));
  } catch (const std::exception& error) {
    conclude(internal_error(error.what()));
  }
}

void Exchange::conclude(HttpResponse response) {
  if (response.later) {
    const auto promise = std::make_shared<Promise>(shared_from_this());
    return response.later([promise](HttpResponse answer) { promise->keep(std::move(answer)); });
  }
  std::unique_lock lock(mutex_);
  if (socket_ < 0) {
    if (response.stream) response.stream->cut();
    return;
  }
  response_ = std::move(response);
  // The thread that wakes may take this one's CPU, and must not then wait for its lock.
  lock.unlock();
  wake_();
}

std::string Exchange::read_body(std::size_t most_bytes) {
  if (!length_ || !value_of(head_.headers, "Content-Encoding").empty())
    throw InputError("send the value uncompressed, with a Content-Length");
  const std::size_t length = *length_;
  if (length > most_bytes)
    throw InputError(fmt::format("a value may be at most {} bytes of text", most_bytes));
  std::unique_lock lock(mutex_);
  if (!std::exchange(body_wanted_, true) && socket_ >= 0) {
    body_.reserve(length);
    lock.unlock();
    wake_();
    lock.lock();
  }
  changed_.wait(lock, [&] { return received_ == length || socket_ < 0; });
  if (received_ < length) throw InputError("the value is shorter than its Content-Length");
  return std::move(body_);
}

bool Exchange::abandoned() const {
  const std::lock_guard lock(mutex_);
  pollfd hang_up{socket_, POLLRDHUP};
  return socket_ < 0 || Instant::clock::now() >= abandoned_at_ || poll(&hang_up, 1, 0) > 0;
}

Instant Exchange::came() const {
  const std::lock_guard lock(mutex_);
  return head_.is_first ? head_.follows : net::last_arrival_at(socket_);
}

Instant Exchange::sent_after() const {
  return std::min(came(), head_.follows);
}

Instant Exchange::prompt_close() const {
  const std::lock_guard lock(mutex_);
  const Duration wait = net::prompt_close(socket_, head_.follows);
  return Instant::clock::now() + wait;
}

void Exchange::abandon_at(Instant time) {
  const std::lock_guard lock(mutex_);
  abandoned_at_ = time;
}

bool Exchange::awaits_body() const {
  const std::lock_guard lock(mutex_);
  return body_wanted_ && received_ < length_;
}

bool Exchange::add_to_body(std::string_view bytes) {
  const std::lock_guard lock(mutex_);
  if (!body_wanted_ || received_ + bytes.size() > length_) return false;
  body_ += bytes;
  received_ += bytes.size();
  if (received_ == length_) changed_.notify_one();
  return true;
}

std::optional<HttpResponse> Exchange::take_response() {
  const std::lock_guard lock(mutex_);
  return std::exchange(response_, std::nullopt);
}

void Exchange::close() {
  const std::lock_guard lock(mutex_);
  socket_ = -1;
  if (response_ && response_->stream) response_->stream->cut();
  changed_.notify_one();
}

}  // namespace vplc::api
