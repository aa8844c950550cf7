#include "api/http/visitor.hpp"

#include <fmt/core.h>
#include <gnutls/gnutls.h>
#include <microhttpd.h>
#include <netinet/in.h>
#include <netinet/tcp.h>
#include <poll.h>

#include <utility>

#include "api/response.hpp"
#include "base/address.hpp"
#include "base/handle.hpp"
#include "client/limits.hpp"
#include "net/tcp_peer.hpp"
#include "os/clock.hpp"
#include "os/memory.hpp"

namespace vplc::api {
namespace {

constexpr std::size_t kStreamBlockBytes = 4096;
constexpr Duration kNoLimit = Duration::zero();

std::string percent_decode(std::string text) {
  text.resize(MHD_http_unescape(text.data()));
  return text;
}

RequestHead::Pairs pairs_of(MHD_Connection* connection, MHD_ValueKind kind) {
  RequestHead::Pairs pairs;
  const MHD_KeyValueIterator add = [](void* list, MHD_ValueKind, const char* key,
                                      const char* value) {
    const bool added = contain([&] {
      static_cast<RequestHead::Pairs*>(list)->emplace_back(key, value != nullptr ? value : "");
    });
    return added ? MHD_YES : MHD_NO;
  };
  const int visited = MHD_get_connection_values(connection, kind, add, &pairs);
  if (std::cmp_greater(visited, pairs.size())) throw std::bad_alloc();
  return pairs;
}

std::uint32_t peer_of(MHD_Connection* connection) {
  const sockaddr* const address =
      MHD_get_connection_info(connection, MHD_CONNECTION_INFO_CLIENT_ADDRESS)->client_addr;
  return ntohl(reinterpret_cast<const sockaddr_in*>(address)->sin_addr.s_addr);
}

/// A stream has no deadline, so the kernel must notice a client whose machine has gone.
void watch_for_silence(int socket) {
  const auto set = [&](int level, int option, auto value) {
    const int number = static_cast<int>(value);
    setsockopt(socket, level, option, &number, sizeof number);
  };
  const auto limit = std::chrono::duration_cast<std::chrono::seconds>(client::kIdleTimeout).count();
  set(SOL_SOCKET, SO_KEEPALIVE, 1);
  set(IPPROTO_TCP, TCP_KEEPIDLE, limit / 3);
  set(IPPROTO_TCP, TCP_KEEPINTVL, limit / 3);
  set(IPPROTO_TCP, TCP_USER_TIMEOUT, limit * 1000);
}

}  // namespace

Visitor::Visitor(MHD_Connection* connection, House& house, std::function<void()> wake)
    : connection_(connection),
      house_(house),
      wake_(std::move(wake)),
      socket_(MHD_get_connection_info(connection, MHD_CONNECTION_INFO_CONNECTION_FD)->connect_fd),
      peer_(peer_of(connection)),
      follows_(net::opening_of(socket_)) {
  enter(Phase::asking, client::kHeadTimeout);
}

Visitor::~Visitor() {
  end_request();
  if (is_kept_) --house_.kept;
}

void Visitor::enter(Phase phase, Duration time) {
  if (phase_ == Phase::dropped) return;
  phase_ = phase;
  since_ = os::now();
  deadline_ = time == kNoLimit ? kNever : since_ + time;
}

void Visitor::begin_request(std::string_view target) {
  has_asked_ = awaits_head_ = true;
  is_relayed_write_ = false;
  deadline_ = std::min(deadline_, os::now() + client::kHeadTimeout);
  // A target may be a whole URL.
  if (!target.starts_with('/') && target.find("://") != std::string_view::npos) {
    const std::size_t path = target.find('/', target.find("://") + 3);
    target = path == std::string_view::npos ? "/" : target.substr(path);
  }
  // The library's own decoded path would end at a %00.
  path_ = percent_decode(std::string(target.substr(0, target.find('?'))));
}

bool Visitor::proceed(const char* method, std::string_view piece) {
  awaits_head_ = false;
  if (phase_ == Phase::dropped) return false;
  if (!exchange_) {
    if (house_.closing) return false;
    if (!take_head(method)) {
      return send(respond(client::Result::bad_input,
                          fmt::format("not an HTTP request with a head of at most {} bytes",
                                      client::kMaxHeadBytes)));
    }
    // An answer to this first call would end the connection, so a request with no body waits for
    // the second. One with a large body must not: that would have the library read it.
    const auto has = [&](const char* name) {
      const char* const value = MHD_lookup_connection_value(connection_, MHD_HEADER_KIND, name);
      return value != nullptr && std::string_view(value) != "0";
    };
    if (!has("Content-Length") && !has("Transfer-Encoding")) return true;
  }
  if (!piece.empty()) return exchange_->add_to_body(piece);
  if (exchange_->awaits_body()) {
    deadline_ = os::now() + client::kBodyTimeout;
    return true;
  }
  if (std::optional<HttpResponse> response = exchange_->take_response())
    return send(std::move(*response));
  if (phase_ == Phase::asking) {
    const bool is_urgent = exchange_->priority() == Priority::urgent;
    (is_urgent ? house_.urgent_workers : house_.workers).add(exchange_);
  }
  enter(Phase::being_answered, kNoLimit);
  suspend();
  return true;
}

void Visitor::refuse_if_head_is_faulty() {
  const auto info = [&](MHD_ConnectionInfoType what) {
    return MHD_get_connection_info(connection_, what);
  };
  if (!awaits_head_ || info(MHD_CONNECTION_INFO_REQUEST_HEADER_SIZE) == nullptr ||
      info(MHD_CONNECTION_INFO_HTTP_STATUS) != nullptr)
    return;
  awaits_head_ = false;
  send_last(respond(client::Result::bad_input,
                    "the Content-Length is not valid, or the head is too large"));
}

void Visitor::send_last(const HttpResponse& refusal) {
  const std::string text = fmt::format(
      "HTTP/1.1 {} {}\r\nConnection: close\r\nContent-Type: {}\r\nContent-Length: {}\r\n\r\n{}",
      refusal.status, MHD_get_reason_phrase_for(refusal.status), refusal.content_type,
      refusal.body.size(), refusal.body);
  const MHD_ConnectionInfo* const tls =
      MHD_get_connection_info(connection_, MHD_CONNECTION_INFO_GNUTLS_SESSION);
  if (tls == nullptr) {
    ::send(socket_, text.data(), text.size(), MSG_NOSIGNAL);
  } else if (has_asked_) {  // Otherwise its handshake may not have ended.
    gnutls_record_send(static_cast<gnutls_session_t>(tls->tls_session), text.data(), text.size());
  }
  shutdown(socket_, SHUT_WR);
}

void Visitor::give_way() {
  // Other clients expect an idle connection to end in silence, and then open a new one.
  if (phase_ == Phase::asking && !exchange_ && (is_first_ || is_direct_)) {
    send_last(respond(client::Result::busy, fmt::format("a host keeps {} idle connections",
                                                        client::kMaxWaitingConnections)));
  }
  drop();
}

bool Visitor::take_head(const char* method) {
  if (MHD_get_connection_info(connection_, MHD_CONNECTION_INFO_REQUEST_HEADER_SIZE)->header_size >
      client::kMaxHeadBytes)
    return false;
  // The library leaves out the body of the answer.
  wants_only_head_ = std::string_view(method) == "HEAD";
  is_direct_ =
      MHD_lookup_connection_value(connection_, MHD_HEADER_KIND, client::kDirectHeader) != nullptr;
  is_relayed_write_ = is_direct_ && std::string_view(method) == "PUT";
  RequestHead head{wants_only_head_ ? "GET" : method,
                   std::move(path_),
                   pairs_of(connection_, MHD_HEADER_KIND),
                   pairs_of(connection_, MHD_GET_ARGUMENT_KIND),
                   follows_,
                   is_first_};
  for (auto& [name, value] : head.headers) value = percent_decode(std::move(value));
  exchange_ = std::make_shared<Exchange>(std::move(head), socket_, format_ip(peer_), wake_);
  return true;
}

bool Visitor::keep_for_relay(int status) {
  if (!is_relayed_write_ || is_kept_ || status == MHD_HTTP_UNAUTHORIZED) return true;
  is_kept_ = house_.kept < client::kMaxKeptConnections;
  if (is_kept_) ++house_.kept;
  return is_kept_;
}

bool Visitor::send(HttpResponse response) {
  follows_ = os::now();
  is_first_ = false;
  if (response.stream && wants_only_head_) std::exchange(response.stream, nullptr)->cut();
  if (response.stream && house_.streams >= client::kMaxStreams) {
    response.stream->cut();
    response = respond(client::Result::busy,
                       fmt::format("a host keeps {} streams open at once", client::kMaxStreams));
  }
  Handle<MHD_Response, MHD_destroy_response> answer;
  if (response.stream) {
    stream_ = std::move(response.stream);
    ++house_.streams;
    stream_->attach(response.body, wake_);
    watch_for_silence(socket_);
    enter(Phase::streaming, kNoLimit);
    const MHD_ContentReaderCallback read = [](void* self, std::uint64_t, char* into,
                                              std::size_t size) {
      return static_cast<Visitor*>(self)->pull({into, size});
    };
    answer.reset(MHD_create_response_from_callback(MHD_SIZE_UNKNOWN, kStreamBlockBytes, read, this,
                                                   nullptr));
  } else {
    body_ = std::move(response.body);
    held_ = std::move(response.held);
    enter(Phase::taking, client::kBodyTimeout);
    answer.reset(
        MHD_create_response_from_buffer(body_.size(), body_.data(), MHD_RESPMEM_PERSISTENT));
  }
  if (!answer) return false;
  response.headers.emplace_back("Content-Type", response.content_type);
  response.headers.emplace_back("Cache-Control", "no-store");
  // A page outlives the host that served it. No cookie is used, so this gives nobody a right.
  response.headers.emplace_back("Access-Control-Allow-Origin", "*");
  if (response.status == MHD_HTTP_UNAUTHORIZED)
    response.headers.emplace_back("WWW-Authenticate", "Bearer");
  if (!keep_for_relay(response.status)) response.headers.emplace_back("Connection", "close");
  for (const auto& [name, value] : response.headers)
    MHD_add_response_header(answer.get(), name.c_str(), value.c_str());
  return MHD_queue_response(connection_, response.status, answer.get()) == MHD_YES;
}

ssize_t Visitor::pull(std::span<char> into) {
  const Stream::Taken taken = stream_->take(into);
  if (taken.bytes > 0) return static_cast<ssize_t>(taken.bytes);
  if (taken.state == Stream::State::finished) return MHD_CONTENT_READER_END_OF_STREAM;
  if (taken.state == Stream::State::broken || hung_up_) return MHD_CONTENT_READER_END_WITH_ERROR;
  suspend();
  return 0;
}

void Visitor::end_request() {
  if (exchange_) std::exchange(exchange_, nullptr)->close();
  if (stream_) {
    std::exchange(stream_, nullptr)->cut();
    --house_.streams;
  }
  constexpr std::size_t kLargeBytes = 1U << 20;
  if (held_ && body_.size() > kLargeBytes)
    os::give_back({reinterpret_cast<std::uint8_t*>(body_.data()), body_.size()});
  std::string().swap(body_);
  held_.reset();
  enter(Phase::asking, client::kIdleTimeout);
}

void Visitor::suspend() {
  suspended_ = true;
  MHD_suspend_connection(connection_);
}

void Visitor::doze_if_silent() {
  if (has_asked_ || suspended_ || phase_ != Phase::asking) return;
  pollfd state{socket_, POLLIN | POLLOUT};
  if (poll(&state, 1, 0) == 1 && state.revents == POLLOUT) suspend();
}

void Visitor::resume() {
  if (stream_ && phase_ != Phase::dropped && stream_->broken()) drop();
  if (std::exchange(suspended_, false)) MHD_resume_connection(connection_);
}

void Visitor::note_hang_up() {
  // Each shutdown below is reported as a hang-up too.
  if (std::exchange(hung_up_, true)) return;
  if (phase_ == Phase::streaming) drop();
  // The library misses an end that came together with the last bytes. This has it read again.
  if (phase_ == Phase::asking) shutdown(socket_, SHUT_RD);
}

void Visitor::finish_by(Instant time) {
  if (!exchange_) return;
  exchange_->abandon_at(time);
  if (exchange_->awaits_body()) drop();
}

void Visitor::drop() {
  enter(Phase::dropped, kNoLimit);
  if (stream_) stream_->cut();
  shutdown(socket_, SHUT_RDWR);
  if (std::exchange(suspended_, false)) MHD_resume_connection(connection_);
}

}  // namespace vplc::api
