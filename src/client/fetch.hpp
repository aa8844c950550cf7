// Many HTTP requests at once on one thread. Only fetch.cpp includes libcurl.
#pragma once

#include <filesystem>
#include <functional>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "base/address.hpp"
#include "base/time.hpp"

namespace vplc::client {

std::string percent_encode(const std::string& text);
/// The server name by which a TLS handshake asks for that key. opcua/src/hosts.js has it too.
std::string name_of_key(std::string_view pin);

/// Makes every later Fetch of this process urgent. It is for a command that only stops.
void make_all_fetches_urgent();

struct Fetch {
  std::string url;
  std::string method = "GET";
  /// Sent with any method but GET. It must stay until the request ends, or `has_sent_body`.
  std::string_view body;
  std::vector<std::pair<std::string, std::string>> headers;
  /// 0: no limit.
  Duration timeout{};
  Duration connect_timeout{};
  /// How long no byte may pass, on top of four times what connecting took. It is judged only as
  /// often as `Fetcher::wait` is called.
  Duration stall_timeout{};
  std::size_t max_bytes = 16U << 20;
  /// If set, it gets the body of an answer with status 200 piece by piece as that comes, whatever
  /// its size. It returns false to end the request, and may call only `wake`.
  std::function<bool(std::string_view)> on_data;

  /// The SHA-256 of each public key to trust, in base 64. No authority, name or date counts. The
  /// server is asked for the last.
  std::vector<std::string> pins;
  /// In place of the system's authorities.
  std::filesystem::path authority;
  /// To present to the server.
  std::filesystem::path certificate;
  std::filesystem::path key;
  /// It fails, and is not sent again, if a connection that was kept turns out to be closed.
  bool at_most_once = false;
  /// Like a GET, it may reach the server twice.
  bool may_repeat = false;
  /// A sound server may wait so long before it answers, so that much silence causes no repeat.
  Duration usual_wait{};
  /// A connection that it opens ends with a reset. After an orderly end, the kernel would go on
  /// sending a request that was given up.
  bool resets = false;
  /// A connection that it opens goes ahead of others at a busy host.
  bool is_urgent = false;
  /// It has a connection of its own, which is not kept.
  bool connects_anew = false;
  /// For a server that offers HTTP/2, but speaks only gRPC in it.
  bool needs_http_1 = false;
  /// Fails without opening a socket.
  bool nowhere = false;
  /// The same server in another network. The request goes by whichever connects first, and fails
  /// soon if that network then dies. It goes by both only if it is a plain GET or `may_repeat`, and
  /// its answer is slow to begin.
  std::optional<Address> twin;
};

struct Fetched {
  enum class End : std::uint8_t {
    answered,
    /// The machine says that nothing listens at the port.
    port_closed,
    unreached,
    /// The server's key is not the pinned one.
    untrusted,
    broken,
  };

  std::size_t key = 0;
  End end = End::answered;
  /// Empty if it was answered.
  std::string failure;
  /// The server may have received the request.
  bool sent = false;
  /// The server took the connection and then dropped it.
  bool dropped = false;
  bool timed_out = false;
  int status = 0;
  std::string body;
};

/// Destroying it closes whatever is still open.
class Fetcher {
 public:
  /// It keeps up to so many connections for further requests. 0: a few for each open request.
  explicit Fetcher(std::size_t connections);
  Fetcher() : Fetcher(0) {}
  ~Fetcher();

  /// Does nothing if a request with that key is open. Throws InputError if it cannot be made.
  void start(std::size_t key, Fetch fetch);
  void cancel(std::size_t key);
  [[nodiscard]] bool awaits(std::size_t key) const;
  [[nodiscard]] bool idle() const;
  /// A request that is still open may have reached its server.
  [[nodiscard]] bool any_sent() const;
  [[nodiscard]] bool sent(std::size_t key) const;
  /// All of it has left, and the answer has begun.
  [[nodiscard]] bool has_sent_body(std::size_t key) const;

  /// The next request to end, or nothing if none does by `until` or by a `wake`. Throws what an
  /// `on_data` has thrown.
  std::optional<Fetched> wait(Instant until);
  /// Another that the last `wait` has seen end.
  std::optional<Fetched> take_ended();
  /// The one call that another thread may make.
  void wake();
  /// How much of all waiting so far was for the servers, and not work on this thread.
  [[nodiscard]] Duration slept() const;

 private:
  struct State;
  std::unique_ptr<State> state_;
};

}  // namespace vplc::client
