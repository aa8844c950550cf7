// Calls to many hosts at once on one thread, so that a frozen host costs a socket and nothing else.
#pragma once

#include <optional>

#include "client/call.hpp"
#include "client/fetch.hpp"

namespace vplc::client {

struct Credentials {
  std::string token;
  /// Of the plant's certificate. Empty: no TLS.
  std::string pin;
};

/// A GET of `path` that this very host is to answer.
Fetch fetch_from(const plant::Plant& plant, const Credentials& credentials, std::uint32_t host,
                 std::string_view path);

struct Answer {
  std::uint32_t host = 0;
  /// Nothing if no whole answer came.
  std::optional<std::string> body;
  /// Otherwise, why not.
  std::string failure;
  /// The host may have received the request.
  bool sent = false;
  /// A crowded host drops connections that it has taken, and is worth asking again.
  bool dropped = false;
  /// The host did not present the plant's certificate.
  bool untrusted = false;
  /// Its machine says that nothing listens at its port.
  bool port_closed = false;
};

/// `call` must outlive the request.
Fetch fetch_of(const plant::Plant& plant, const Credentials& own, std::uint32_t host,
               const Call& call);
Answer answer_in(const plant::Plant& plant, std::uint32_t host_index, Fetched ended);

/// What a Search sends its calls by.
class Sender {
 public:
  virtual ~Sender() = default;

  /// Each host may have one call open. `call` must outlive it.
  virtual void send(std::uint32_t host, const Call& call) = 0;
  [[nodiscard]] virtual bool awaits(std::uint32_t host) const = 0;
  [[nodiscard]] virtual bool idle() const = 0;
  /// A call that is still open may have reached its host.
  [[nodiscard]] virtual bool any_sent() const = 0;
};

/// Destroying it closes whatever is still open.
class Transport final : public Sender {
 public:
  Transport(const plant::Plant& plant, const Credentials& credentials)
      : plant_(plant), credentials_(credentials) {}

  void send(std::uint32_t host, const Call& call) override {
    fetcher_.start(host, fetch_of(plant_, credentials_, host, call));
  }
  [[nodiscard]] bool awaits(std::uint32_t host) const override { return fetcher_.awaits(host); }
  [[nodiscard]] bool idle() const override { return fetcher_.idle(); }
  [[nodiscard]] bool any_sent() const override { return fetcher_.any_sent(); }

  /// The next call to end, or nothing if none does by `until`.
  std::optional<Answer> wait(Instant until);

 private:
  const plant::Plant& plant_;
  const Credentials& credentials_;
  Fetcher fetcher_;
};

}  // namespace vplc::client
