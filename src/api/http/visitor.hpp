// One client's connection, as libmicrohttpd's callbacks move it from request to request. While a
// handler works or a stream has nothing to say, the connection is suspended.
#pragma once

#include "api/http/workers.hpp"

struct MHD_Connection;

namespace vplc::api {

/// For the listener's thread alone.
class Visitor {
 public:
  enum class Phase : std::uint8_t { asking, being_answered, taking, streaming, dropped };

  /// What all visitors share.
  struct House {
    Workers& workers;
    Workers& urgent_workers;
    std::size_t streams = 0;
    std::size_t kept = 0;
    bool closing = false;
  };

  /// Any thread may call `wake`, to have `resume` called.
  Visitor(MHD_Connection* connection, House& house, std::function<void()> wake);
  Visitor(const Visitor&) = delete;
  ~Visitor();

  /// The request's first line has come.
  void begin_request(std::string_view target);
  /// Called for the head, for each piece of the body, at its end, and after each `resume`.
  /// False: close the connection.
  bool proceed(const char* method, std::string_view piece);
  void end_request();
  /// Call it when the library has found a fault. Version 0.9.75 sends the head of its refusal twice
  /// for a fault in a complete head, so such a request is answered here, ahead of the library.
  void refuse_if_head_is_faulty();

  /// During a TLS handshake the library tries to read again and again, and never waits. So until
  /// its first request, a connection with nothing to read is suspended.
  void doze_if_silent();
  /// It is to be resumed when its socket is readable.
  [[nodiscard]] bool dozes() const { return suspended_ && !has_asked_; }

  void resume();
  /// The client has closed its side. That ends a stream, and leaves any other answer to go out.
  void note_hang_up();
  /// The listener is closing, and must not be kept waiting for another host or a slow body.
  void finish_by(Instant time);
  /// Has the library close the connection.
  void drop();
  /// The same, to make room. A change may be on its way, whose sender must learn that it was not
  /// made.
  void give_way();

  /// Another host has relayed a write over it, and may send the next at any moment.
  [[nodiscard]] bool is_kept() const { return is_kept_; }
  [[nodiscard]] Phase phase() const { return phase_; }
  /// It is idle, or slow to send a request or to take an answer.
  [[nodiscard]] bool waits() const { return phase_ == Phase::asking || phase_ == Phase::taking; }
  [[nodiscard]] Instant since() const { return since_; }
  [[nodiscard]] Instant deadline() const { return deadline_; }
  [[nodiscard]] std::size_t unsent() const { return body_.size(); }
  [[nodiscard]] int socket() const { return socket_; }
  /// Its IP address.
  [[nodiscard]] std::uint32_t peer() const { return peer_; }

 private:
  bool take_head(const char* method);
  /// False if a relay would keep the connection, and there is no room for that.
  bool keep_for_relay(int status);
  bool send(HttpResponse response);
  /// Answers ahead of the library, and ends this side of the connection.
  void send_last(const HttpResponse& refusal);
  ssize_t pull(std::span<char> into);
  void enter(Phase phase, Duration time);
  void suspend();

  MHD_Connection* connection_;
  House& house_;
  std::function<void()> wake_;
  int socket_;
  std::uint32_t peer_;
  /// See RequestHead.
  Instant follows_;
  bool is_first_ = true;
  Phase phase_ = Phase::asking;
  Instant since_;
  Instant deadline_;
  bool suspended_ = false;
  /// Its last request came from another host or a command.
  bool is_direct_ = false;
  bool is_relayed_write_ = false;
  bool is_kept_ = false;
  bool has_asked_ = false;
  bool awaits_head_ = false;
  bool hung_up_ = false;

  std::string path_;
  bool wants_only_head_ = false;
  std::shared_ptr<Exchange> exchange_;
  /// Of the answer that is going out.
  std::string body_;
  std::shared_ptr<const void> held_;
  std::shared_ptr<Stream> stream_;
};

}  // namespace vplc::api
