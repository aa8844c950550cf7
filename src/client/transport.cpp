#include "client/transport.hpp"

#include <curl/curl.h>
#include <fmt/core.h>

#include <algorithm>
#include <map>

#include "base/error.hpp"
#include "base/handle.hpp"
#include "plant/certificate.hpp"

namespace vplc::client {
namespace {

constexpr std::size_t kMaxAnswerBytes = 16U << 20;
constexpr long kBufferBytes = 4096;

std::size_t append(char* data, std::size_t /*item_size*/, std::size_t size, void* target) {
  std::string& body = *static_cast<std::string*>(target);
  if (body.size() + size > kMaxAnswerBytes) return 0;
  body.append(data, size);
  return size;
}

curl_socket_t open_none(void* /*data*/, curlsocktype /*purpose*/, curl_sockaddr* /*address*/) {
  return CURL_SOCKET_BAD;
}

/// One request and its answer.
class Exchange {
 public:
  Exchange(CURLM* multi, const plant::Plant& plant, const Credentials& credentials,
           std::uint32_t host, const Call& call)
      : multi_(multi), easy_(curl_easy_init()) {
    if (!easy_) throw std::bad_alloc();
    const bool tls = !credentials.pin.empty();
    const std::string url =
        fmt::format("{}://{}{}", tls ? "https" : "http", format_address(plant.hosts[host].address),
                    path_of(plant, call));
    set(CURLOPT_URL, url.c_str());
    set(CURLOPT_PATH_AS_IS, 1L);
    // The token must not go to a proxy that the environment names.
    set(CURLOPT_PROXY, "");
    set(CURLOPT_NOSIGNAL, 1L);
    set(CURLOPT_BUFFERSIZE, kBufferBytes);
    set(CURLOPT_WRITEFUNCTION, append);
    set(CURLOPT_WRITEDATA, &body_);
    // An address of 0 would reach this machine.
    if (plant.hosts[host].is_unresolved()) set(CURLOPT_OPENSOCKETFUNCTION, open_none);
    if (tls) trust_only(credentials.pin);
    add_header("Authorization", "Bearer " + (call.token.empty() ? credentials.token : call.token));
    add_header(kDirectHeader, "1");
    if (is_change(call.verb)) describe_change(call);
    set(CURLOPT_HTTPHEADER, headers_.get());
    curl_multi_add_handle(multi_, easy_.get());
  }

  Exchange(const Exchange&) = delete;
  Exchange& operator=(const Exchange&) = delete;
  ~Exchange() { curl_multi_remove_handle(multi_, easy_.get()); }

  [[nodiscard]] bool is(const CURL* easy) const { return easy_.get() == easy; }

  [[nodiscard]] bool sent() const {
    long bytes = 0;
    curl_easy_getinfo(easy_.get(), CURLINFO_REQUEST_SIZE, &bytes);
    return bytes > 0;
  }

  std::string take_body() { return std::move(body_); }

 private:
  void set(CURLoption option, auto value) {
    if (const CURLcode code = curl_easy_setopt(easy_.get(), option, value); code != CURLE_OK) {
      throw InputError(fmt::format("cannot make the request: {}", curl_easy_strerror(code)));
    }
  }

  /// The key is checked before anything is sent. No authority, name or date is involved.
  void trust_only(const std::string& pin) {
    set(CURLOPT_PINNEDPUBLICKEY, ("sha256//" + pin).c_str());
    set(CURLOPT_SSL_VERIFYPEER, 0L);
    set(CURLOPT_SSL_VERIFYHOST, 0L);
    set(CURLOPT_CAINFO, nullptr);
    set(CURLOPT_CAPATH, nullptr);
    // Every call has its own handshake, and a system may prefer curves that cost far more.
    set(CURLOPT_SSL_EC_CURVES, "X25519:P-256");
  }

  void describe_change(const Call& call) {
    set(CURLOPT_CUSTOMREQUEST, std::string(method_of(call.verb)).c_str());
    set(CURLOPT_POSTFIELDS, call.value.data());
    set(CURLOPT_POSTFIELDSIZE, static_cast<long>(call.value.size()));
    add_header("Content-Type", "text/plain");
    // The server decodes the values of headers.
    add_header(kIdHeader, percent_encode(call.id));
    add_header(kUserHeader, percent_encode(call.user));
  }

  void add_header(std::string_view name, std::string_view value) {
    headers_.reset(
        curl_slist_append(headers_.release(), fmt::format("{}: {}", name, value).c_str()));
  }

  CURLM* multi_;
  Handle<curl_slist, curl_slist_free_all> headers_;
  Handle<CURL, curl_easy_cleanup> easy_;
  std::string body_;
};

CURLM* new_multi() {
  static const CURLcode started = curl_global_init(CURL_GLOBAL_DEFAULT);
  CURLM* multi = started == CURLE_OK ? curl_multi_init() : nullptr;
  if (multi == nullptr) throw std::runtime_error("libcurl did not start");
  return multi;
}

}  // namespace

std::string percent_encode(const std::string& text) {
  const Handle<char, curl_free> encoded(
      curl_easy_escape(nullptr, text.c_str(), static_cast<int>(text.size())));
  if (!encoded) throw std::bad_alloc();
  return encoded.get();
}

struct Transport::State {
  const plant::Plant& plant;
  const Credentials& credentials;
  Handle<CURLM, curl_multi_cleanup> multi{new_multi()};
  std::map<std::uint32_t, Exchange> open;
  Duration slept{};

  std::optional<Answer> take_answer() {
    int left = 0;
    const CURLMsg* message = curl_multi_info_read(multi.get(), &left);
    if (message == nullptr) return std::nullopt;
    const auto entry = std::ranges::find_if(
        open, [&](const auto& each) { return each.second.is(message->easy_handle); });
    Answer answer{.host = entry->first, .sent = entry->second.sent()};
    if (message->data.result == CURLE_OK) {
      answer.body = entry->second.take_body();
    } else if (const plant::Host& host = plant.hosts[answer.host]; host.is_unresolved()) {
      answer.failure = fmt::format("the name '{}' has no address", host.machine);
    } else if (message->data.result == CURLE_SSL_PINNEDPUBKEYNOTMATCH) {
      answer.failure = "its certificate is not " + plant::certificate_file(plant).string();
      answer.untrusted = true;
    } else if (message->data.result == CURLE_COULDNT_CONNECT) {
      answer.failure = "cannot connect. Is the host running?";
      long error = 0;
      curl_easy_getinfo(message->easy_handle, CURLINFO_OS_ERRNO, &error);
      answer.port_closed = error == ECONNREFUSED;
    } else {
      answer.failure = curl_easy_strerror(message->data.result);
    }
    open.erase(entry);
    return answer;
  }
};

Transport::Transport(const plant::Plant& plant, const Credentials& credentials)
    : state_(new State{plant, credentials}) {}

Transport::~Transport() = default;

void Transport::send(std::uint32_t host, const Call& call) {
  state_->open.try_emplace(host, state_->multi.get(), state_->plant, state_->credentials, host,
                           call);
}

bool Transport::awaits(std::uint32_t host) const {
  return state_->open.contains(host);
}

bool Transport::idle() const {
  return state_->open.empty();
}

bool Transport::any_sent() const {
  return std::ranges::any_of(state_->open, [](const auto& each) { return each.second.sent(); });
}

std::optional<Answer> Transport::wait(Instant until) {
  if (auto answer = state_->take_answer()) return answer;
  while (true) {
    int running = 0;
    curl_multi_perform(state_->multi.get(), &running);
    if (auto answer = state_->take_answer()) return answer;
    const Instant now = Instant::clock::now();
    const auto left = std::chrono::ceil<std::chrono::milliseconds>(until - now);
    if (left.count() <= 0) return std::nullopt;
    curl_multi_poll(state_->multi.get(), nullptr, 0, static_cast<int>(left.count()), nullptr);
    state_->slept += Instant::clock::now() - now;
  }
}

Duration Transport::slept() const {
  return state_->slept;
}

}  // namespace vplc::client
