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
  /// The host did not present the plant's certificate.
  bool untrusted = false;
  /// Its machine says that nothing listens at its port.
  bool port_closed = false;
};

/// Destroying it closes whatever is still open.
class Transport {
 public:
  Transport(const plant::Plant& plant, const Credentials& credentials)
      : plant_(plant), credentials_(credentials) {}

  /// Each host may have one call open. `call` must outlive it.
  void send(std::uint32_t host, const Call& call);
  [[nodiscard]] bool awaits(std::uint32_t host) const { return fetcher_.awaits(host); }
  [[nodiscard]] bool idle() const { return fetcher_.idle(); }
  /// A call that is still open may have reached its host.
  [[nodiscard]] bool any_sent() const { return fetcher_.any_sent(); }

  /// The next call to end, or nothing if none does by `until`.
  std::optional<Answer> wait(Instant until);
  /// How much of all waiting so far was for the hosts, and not work on this thread.
  [[nodiscard]] Duration slept() const { return fetcher_.slept(); }

 private:
  const plant::Plant& plant_;
  const Credentials& credentials_;
  Fetcher fetcher_;
};

}  // namespace vplc::client
