#include "client/fetch.hpp"

#include <curl/curl.h>
#include <fmt/format.h>
#include <netinet/in.h>
#include <netinet/tcp.h>

#include <algorithm>
#include <atomic>
#include <cctype>
#include <map>
#include <utility>

#include "base/error.hpp"
#include "base/handle.hpp"
#include "net/tcp_peer.hpp"

namespace vplc::client {
namespace {

constexpr long kBufferBytes = 4096;
constexpr int kHttpOk = 200;
constexpr int kHttpTooManyRequests = 429;
constexpr Duration kLongestSleep = std::chrono::hours(1);
/// With no connection by then, the other network is tried as well.
constexpr Duration kHeadStart = std::chrono::milliseconds(30);
/// With no answer begun by then, likewise. A network that drops only full packets does connect.
constexpr Duration kPatienceWithAnswer = std::chrono::milliseconds(150);
/// A kernel answers for its process, however slow that is. So this silence is a network's or a
/// machine's.
constexpr int kSilenceOfTheDeadMs = 1500;

/// The way that connected last goes first, so only the first request waits for a dead network.
std::atomic<bool> twin_goes_first = false;
std::atomic<bool> all_are_urgent = false;

long whole_milliseconds(Duration time) {
  return std::chrono::ceil<std::chrono::milliseconds>(time).count();
}

curl_socket_t open_none(void* /*data*/, curlsocktype /*purpose*/, curl_sockaddr* /*address*/) {
  return CURL_SOCKET_BAD;
}

int prepare_socket(void* data, curl_socket_t socket, curlsocktype /*purpose*/) {
  const Fetch& fetch = *static_cast<const Fetch*>(data);
  if (fetch.twin) {
    setsockopt(socket, IPPROTO_TCP, TCP_USER_TIMEOUT, &kSilenceOfTheDeadMs,
               sizeof kSilenceOfTheDeadMs);
  }
  if (fetch.is_urgent || all_are_urgent) net::mark_as_urgent(socket);
  const linger at_once{1, 0};
  if (fetch.resets) setsockopt(socket, SOL_SOCKET, SO_LINGER, &at_once, sizeof at_once);
  return CURL_SOCKOPT_OK;
}

/// One request and its answer, by one network.
class Transfer {
 public:
  /// Of the transfers that share `chosen`, only the first to connect sends the request.
  Transfer(CURLM* multi, const Fetch& fetch, bool by_twin, const Transfer*& chosen)
      : multi_(multi), fetch_(fetch), chosen_(chosen), easy_(curl_easy_init()) {
    if (!easy_) throw std::bad_alloc();
    set(CURLOPT_URL, fetch_.url.c_str());
    set(CURLOPT_PATH_AS_IS, 1L);
    // A token must not go to a proxy that the environment names.
    set(CURLOPT_PROXY, "");
    set(CURLOPT_NOSIGNAL, 1L);
#if CURL_AT_LEAST_VERSION(7, 87, 0)
    // Or giving a request up would wait for a silent name server.
    set(CURLOPT_QUICK_EXIT, 1L);
#endif
    // A machine that has restarted answers new calls, and says nothing of one that it had.
    set(CURLOPT_TCP_KEEPALIVE, 1L);
    set(CURLOPT_TCP_KEEPIDLE, 5L);
    set(CURLOPT_TCP_KEEPINTVL, 5L);
    set(CURLOPT_BUFFERSIZE, kBufferBytes);
    set(CURLOPT_TIMEOUT_MS, whole_milliseconds(fetch_.timeout));
    set(CURLOPT_CONNECTTIMEOUT_MS, whole_milliseconds(fetch_.connect_timeout));
    set(CURLOPT_WRITEFUNCTION, on_bytes);
    set(CURLOPT_WRITEDATA, this);
    if (fetch_.stall_timeout != Duration()) {
      set(CURLOPT_XFERINFOFUNCTION, on_progress);
      set(CURLOPT_XFERINFODATA, this);
      set(CURLOPT_NOPROGRESS, 0L);
    }
    if (fetch_.needs_http_1) set(CURLOPT_HTTP_VERSION, long{CURL_HTTP_VERSION_1_1});
    if (fetch_.nowhere) set(CURLOPT_OPENSOCKETFUNCTION, open_none);
    set(CURLOPT_FRESH_CONNECT, long{fetch_.connects_anew});
    set(CURLOPT_FORBID_REUSE, long{fetch_.connects_anew});
    set(CURLOPT_SOCKOPTFUNCTION, prepare_socket);
    set(CURLOPT_SOCKOPTDATA, &fetch_);
    set_trust();
    set(CURLOPT_PREREQFUNCTION, on_connected);
    set(CURLOPT_PREREQDATA, this);
    if (fetch_.twin) enter_race(*fetch_.twin, by_twin);
    if (fetch_.method != "GET") {
      set(CURLOPT_CUSTOMREQUEST, fetch_.method.c_str());
      set(CURLOPT_POSTFIELDS, fetch_.body.empty() ? "" : fetch_.body.data());
      set(CURLOPT_POSTFIELDSIZE, static_cast<long>(fetch_.body.size()));
    }
    for (const auto& [name, value] : fetch_.headers) {
      headers_.reset(
          curl_slist_append(headers_.release(), fmt::format("{}: {}", name, value).c_str()));
    }
    set(CURLOPT_HTTPHEADER, headers_.get());
    curl_multi_add_handle(multi_, easy_.get());
  }

  Transfer(const Transfer&) = delete;
  Transfer& operator=(const Transfer&) = delete;
  ~Transfer() {
    curl_multi_remove_handle(multi_, easy_.get());
  }

  [[nodiscard]] bool is(const CURL* easy) const {
    return easy_.get() == easy;
  }
  [[nodiscard]] bool has_sent_body() const {
    curl_off_t bytes = 0;
    curl_easy_getinfo(easy_.get(), CURLINFO_SIZE_UPLOAD_T, &bytes);
    return bytes == std::ssize(fetch_.body) && number(CURLINFO_RESPONSE_CODE) == kHttpOk;
  }
  [[nodiscard]] bool sent() const {
    return number(CURLINFO_REQUEST_SIZE) > 0;
  }

  [[nodiscard]] bool has_begun_answer() const {
    return !body_.empty();
  }

  [[nodiscard]] Duration time_to_connect() const {
    curl_off_t connect_us = 0;
    curl_easy_getinfo(easy_.get(), CURLINFO_CONNECT_TIME_T, &connect_us);
    return std::chrono::microseconds(connect_us);
  }

  Fetched conclude(std::size_t key, CURLcode code) {
    if (thrown_) std::rethrow_exception(thrown_);
    if (code == CURLE_ABORTED_BY_CALLBACK) {
      code = fetch_.at_most_once ? CURLE_GOT_NOTHING : CURLE_OPERATION_TIMEDOUT;
    }
    const long error = number(CURLINFO_OS_ERRNO);
    return {.key = key,
            .end = end_of(code),
            .failure = code == CURLE_OK ? "" : curl_easy_strerror(code),
            .sent = sent(),
            .dropped = code == CURLE_SEND_ERROR || error == ECONNRESET || error == EPIPE,
            .timed_out = code == CURLE_OPERATION_TIMEDOUT,
            .status = static_cast<int>(number(CURLINFO_RESPONSE_CODE)),
            .body = std::move(body_)};
  }

 private:
  static std::size_t on_bytes(char* data, std::size_t /*item_size*/, std::size_t size, void* self) {
    Transfer& transfer = *static_cast<Transfer*>(self);
    try {
      return transfer.take({data, size}) ? size : 0;
    } catch (...) {
      transfer.thrown_ = std::current_exception();
      return 0;
    }
  }

  static int on_progress(void* self, curl_off_t /*to_receive*/, curl_off_t received,
                         curl_off_t /*to_send*/, curl_off_t sent) {
    return static_cast<Transfer*>(self)->has_stalled(received + sent) ? 1 : 0;
  }

  static int on_connected(void* self, char* /*server*/, char* /*own*/, int /*port*/,
                          int /*own_port*/) {
    auto* const transfer = static_cast<Transfer*>(self);
    if (transfer->fetch_.at_most_once && transfer->chosen_ != nullptr) return CURL_PREREQFUNC_ABORT;
    if (transfer->chosen_ == nullptr) transfer->chosen_ = transfer;
    return transfer->chosen_ == transfer ? CURL_PREREQFUNC_OK : CURL_PREREQFUNC_ABORT;
  }

  void enter_race(Address twin, bool by_twin) {
    if (by_twin) {
      detour_.reset(curl_slist_append(nullptr, ("::" + format_address(twin)).c_str()));
      set(CURLOPT_CONNECT_TO, detour_.get());
    }
    set(CURLOPT_TCP_KEEPIDLE, 1L);
    set(CURLOPT_TCP_KEEPINTVL, 1L);
  }

  bool has_stalled(curl_off_t bytes) {
    const Instant now = Instant::clock::now();
    if (std::exchange(bytes_moved_, bytes) != bytes) moved_at_ = now;
    return now > moved_at_ + fetch_.stall_timeout + 4 * time_to_connect();
  }

  bool take(std::string_view bytes) {
    if (fetch_.on_data && number(CURLINFO_RESPONSE_CODE) == kHttpOk) return fetch_.on_data(bytes);
    if (body_.size() + bytes.size() > fetch_.max_bytes) return false;
    body_ += bytes;
    return true;
  }

  [[nodiscard]] Fetched::End end_of(CURLcode code) const {
    using enum Fetched::End;
    if (code == CURLE_OK) return answered;
    if (code == CURLE_SSL_PINNEDPUBKEYNOTMATCH) return untrusted;
    if (code != CURLE_COULDNT_CONNECT) return broken;
    return number(CURLINFO_OS_ERRNO) == ECONNREFUSED ? port_closed : unreached;
  }

  [[nodiscard]] long number(CURLINFO which) const {
    long value = 0;
    curl_easy_getinfo(easy_.get(), which, &value);
    return value;
  }

  void set(CURLoption option, auto value) {
    if (const CURLcode code = curl_easy_setopt(easy_.get(), option, value); code != CURLE_OK) {
      throw InputError(fmt::format("cannot make the request: {}", curl_easy_strerror(code)));
    }
  }

  /// The library takes a handshake's server name from the URL alone.
  void ask_for_key(const std::string& pin) {
    std::string url = fetch_.url;
    const std::size_t start = url.find("//") + 2;
    const std::string server = url.substr(start, url.find('/', start) - start);
    set(CURLOPT_URL, url.replace(start, server.size(), name_of_key(pin)).c_str());
    detour_.reset(curl_slist_append(nullptr, ("::" + server).c_str()));
    set(CURLOPT_CONNECT_TO, detour_.get());
    headers_.reset(curl_slist_append(nullptr, ("Host: " + server).c_str()));
  }

  void set_trust() {
    if (!fetch_.pins.empty()) {
      ask_for_key(fetch_.pins.back());
      // The key is checked before anything is sent.
      set(CURLOPT_PINNEDPUBLICKEY,
          fmt::format("sha256//{}", fmt::join(fetch_.pins, ";sha256//")).c_str());
      set(CURLOPT_SSL_VERIFYPEER, 0L);
      set(CURLOPT_SSL_VERIFYHOST, 0L);
      set(CURLOPT_CAINFO, nullptr);
      set(CURLOPT_CAPATH, nullptr);
      // Most calls have their own handshake, and a system may prefer curves that cost far more.
      set(CURLOPT_SSL_EC_CURVES, "X25519:P-256");
    }
    if (!fetch_.authority.empty()) {
      set(CURLOPT_CAINFO, fetch_.authority.c_str());
      set(CURLOPT_CAPATH, nullptr);
    }
    if (!fetch_.certificate.empty()) {
      set(CURLOPT_SSLCERT, fetch_.certificate.c_str());
      set(CURLOPT_SSLKEY, fetch_.key.c_str());
    }
  }

  CURLM* multi_;
  const Fetch& fetch_;
  const Transfer*& chosen_;
  Handle<curl_slist, curl_slist_free_all> detour_;
  Handle<curl_slist, curl_slist_free_all> headers_;
  Handle<CURL, curl_easy_cleanup> easy_;
  std::string body_;
  curl_off_t bytes_moved_ = 0;
  Instant moved_at_ = Instant::clock::now();
  /// No exception may pass through libcurl.
  std::exception_ptr thrown_;
};

/// A request, and its race between two networks if its server has a twin.
class Request {
 public:
  Request(CURLM* multi, Fetch fetch) : multi_(multi), fetch_(std::move(fetch)) {
    begin(first_);
    if (!fetch_.twin) return;
    second_at_ = Instant::clock::now() + kHeadStart;
    doubt_at_ = Instant::clock::now() + kPatienceWithAnswer;
    answer_due_at_ = doubt_at_ + fetch_.usual_wait;
  }

  Request(const Request&) = delete;
  Request& operator=(const Request&) = delete;

  [[nodiscard]] bool has(const CURL* easy) const {
    return std::ranges::any_of(ways_, [&](const auto& way) { return way.second.is(easy); });
  }
  [[nodiscard]] bool sent() const {
    return std::ranges::any_of(ways_, [](const auto& way) { return way.second.sent(); });
  }

  /// A second way that is still connecting will send nothing.
  [[nodiscard]] bool has_sent_body() const {
    return std::ranges::any_of(ways_, [](const auto& way) { return way.second.has_sent_body(); });
  }

  /// Returns when it is to be called again.
  Instant advance(Instant now) {
    if (now >= second_at_) {
      second_at_ = kNever;
      if (chosen_ == nullptr && ways_.at(first_).time_to_connect() == Duration()) begin(!first_);
    }
    if (now >= doubt_at_) {
      doubt_at_ = now < answer_due_at_ ? answer_due_at_ : kNever;
      doubt_the_only_way(now);
    }
    return std::min(second_at_, doubt_at_);
  }

  /// Nothing if the other way may still succeed.
  std::optional<Fetched> conclude(std::size_t key, const CURL* easy, CURLcode code) {
    const auto way = ways_.extract(
        std::ranges::find_if(ways_, [&](const auto& each) { return each.second.is(easy); }));
    const bool by_twin = way.key();
    Fetched ended = way.mapped().conclude(key, code);
    if (!fetch_.twin) return ended;
    const bool has_worked = code == CURLE_OK || code == CURLE_WRITE_ERROR;
    // The first way may yet be answered, and its failure is the one that counts. It may itself be
    // what leaves the server no room for the repeat.
    if (by_twin == repeated_by_twin_ && (!has_worked || ended.status == kHttpTooManyRequests))
      return std::nullopt;
    if (chosen_ == &way.mapped() || by_twin == repeated_by_twin_) {
      twin_goes_first = by_twin == has_worked;
      return ended;
    }
    // A server may not listen at the twin yet, so only its own address tells that it is stopped.
    if (!by_twin && chosen_ == nullptr && ended.end == Fetched::End::port_closed) return ended;
    if (!by_twin || ended.end == Fetched::End::untrusted) {
      if (!failure_ || failure_->end != Fetched::End::untrusted) failure_ = std::move(ended);
    }
    second_at_ = kNever;
    if (begun_ == 1) begin(!first_);
    return ways_.empty() ? failure_ : std::nullopt;
  }

 private:
  void doubt_the_only_way(Instant now) {
    if (ways_.size() != 1) return;
    const auto& [by_twin, way] = *ways_.begin();
    // A handshake has full packets too.
    if (chosen_ == nullptr) return begin(!by_twin);
    const bool may_repeat =
        fetch_.may_repeat || (fetch_.method == "GET" && !fetch_.at_most_once && !fetch_.on_data);
    if (!may_repeat || now < answer_due_at_ || way.has_begun_answer()) return;
    repeated_by_twin_ = !by_twin;
    ways_.try_emplace(!by_twin, multi_, fetch_, !by_twin, repeat_);
  }

  void begin(bool by_twin) {
    ways_.try_emplace(by_twin, multi_, fetch_, by_twin, chosen_);
    ++begun_;
  }

  CURLM* multi_;
  Fetch fetch_;
  const bool first_ = fetch_.twin && twin_goes_first;
  int begun_ = 0;
  Instant second_at_ = kNever;
  Instant doubt_at_ = kNever;
  Instant answer_due_at_ = kNever;
  const Transfer* chosen_ = nullptr;
  /// The way by which the request is sent a second time, if it is, and that once it has connected.
  std::optional<bool> repeated_by_twin_;
  const Transfer* repeat_ = nullptr;
  /// By whether it goes to the twin.
  std::map<bool, Transfer> ways_;
  std::optional<Fetched> failure_;
};

CURLM* new_multi() {
  static const CURLcode started = curl_global_init(CURL_GLOBAL_DEFAULT);
  CURLM* multi = started == CURLE_OK ? curl_multi_init() : nullptr;
  if (multi == nullptr) throw std::runtime_error("libcurl did not start");
  return multi;
}

}  // namespace

void make_all_fetches_urgent() {
  all_are_urgent = true;
}

std::string percent_encode(const std::string& text) {
  const Handle<char, curl_free> encoded(
      curl_easy_escape(nullptr, text.c_str(), static_cast<int>(text.size())));
  if (!encoded) throw std::bad_alloc();
  return encoded.get();
}

std::string name_of_key(std::string_view pin) {
  std::string name;
  for (const unsigned char each : pin) {
    if (std::isalnum(each) != 0) name += static_cast<char>(std::tolower(each));
  }
  return name + ".vplc.invalid";
}

struct Fetcher::State {
  Handle<CURLM, curl_multi_cleanup> multi{new_multi()};
  std::map<std::size_t, Request> open;
  Duration slept{};
  std::atomic<bool> woken = false;

  std::optional<Fetched> take_ended() {
    int left = 0;
    while (const CURLMsg* message = curl_multi_info_read(multi.get(), &left)) {
      auto entry = open.extract(std::ranges::find_if(
          open, [&](const auto& each) { return each.second.has(message->easy_handle); }));
      if (auto ended =
              entry.mapped().conclude(entry.key(), message->easy_handle, message->data.result))
        return ended;
      open.insert(std::move(entry));
    }
    return std::nullopt;
  }
};

Fetcher::Fetcher(std::size_t connections) : state_(std::make_unique<State>()) {
  curl_multi_setopt(state_->multi.get(), CURLMOPT_MAXCONNECTS, static_cast<long>(connections));
}

Fetcher::~Fetcher() = default;

// NOLINTNEXTLINE(performance-unnecessary-value-param): it does not see the move in try_emplace.
void Fetcher::start(std::size_t key, Fetch fetch) {
  state_->open.try_emplace(key, state_->multi.get(), std::move(fetch));
}

void Fetcher::cancel(std::size_t key) {
  state_->open.erase(key);
}

bool Fetcher::awaits(std::size_t key) const {
  return state_->open.contains(key);
}

bool Fetcher::idle() const {
  return state_->open.empty();
}

bool Fetcher::any_sent() const {
  return std::ranges::any_of(state_->open, [](const auto& each) { return each.second.sent(); });
}

bool Fetcher::sent(std::size_t key) const {
  return state_->open.at(key).sent();
}

bool Fetcher::has_sent_body(std::size_t key) const {
  return awaits(key) && state_->open.at(key).has_sent_body();
}

std::optional<Fetched> Fetcher::take_ended() {
  return state_->take_ended();
}

std::optional<Fetched> Fetcher::wait(Instant until) {
  if (auto ended = state_->take_ended()) return ended;
  while (true) {
    int running = 0;
    curl_multi_perform(state_->multi.get(), &running);
    if (auto ended = state_->take_ended()) return ended;
    const Instant now = Instant::clock::now();
    Instant wake_at = until;
    for (auto& [key, request] : state_->open) wake_at = std::min(wake_at, request.advance(now));
    if (now >= until || state_->woken.exchange(false)) return std::nullopt;
    const long left = whole_milliseconds(std::min(wake_at - now, kLongestSleep));
    curl_multi_poll(state_->multi.get(), nullptr, 0, static_cast<int>(left), nullptr);
    state_->slept += Instant::clock::now() - now;
  }
}

void Fetcher::wake() {
  state_->woken = true;
  curl_multi_wakeup(state_->multi.get());
}

Duration Fetcher::slept() const {
  return state_->slept;
}

}  // namespace vplc::client
