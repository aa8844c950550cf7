#include "deploy/etcd_gateway.hpp"

#include <curl/curl.h>
#include <fmt/format.h>

#include <list>
#include <nlohmann/json.hpp>

#include "base/handle.hpp"
#include "deploy/archive.hpp"
#include "plant/keys.hpp"

namespace vplc::deploy {
namespace {

namespace fs = std::filesystem;

/// For each member. It is longer than an election with etcd's default timers.
constexpr long kTimeoutMs = 3000;
/// It includes the handshake of TLS.
constexpr long kConnectTimeoutMs = 1000;
/// After this long the next member is asked as well.
constexpr std::chrono::milliseconds kHedgeDelay{150};
constexpr std::size_t kMaxAnswerBytes = 64U << 20;
constexpr long kHttpOk = 200;

/// One request to one member.
class Attempt {
 public:
  Attempt(CURLM* multi, std::size_t member, const std::string& url, const std::string& request,
          const fs::path& keys_folder)
      : multi_(multi), member_(member), easy_(curl_easy_init()) {
    if (!easy_) throw std::bad_alloc();
    const curl_write_callback append = [](char* data, std::size_t, std::size_t size, void* target) {
      const bool fits =
          static_cast<std::string*>(target)->append(data, size).size() <= kMaxAnswerBytes;
      return fits ? size : 0;
    };
    set(CURLOPT_URL, url.c_str());
    set(CURLOPT_PRIVATE, this);
    set(CURLOPT_PROXY, "");
    set(CURLOPT_NOSIGNAL, 1L);
    set(CURLOPT_TIMEOUT_MS, kTimeoutMs);
    set(CURLOPT_CONNECTTIMEOUT_MS, kConnectTimeoutMs);
    set(CURLOPT_POSTFIELDS, request.c_str());
    set(CURLOPT_WRITEFUNCTION, append);
    set(CURLOPT_WRITEDATA, &answer_);
    if (url.starts_with("https://")) use_certificates(keys_folder);
    curl_multi_add_handle(multi_, easy_.get());
  }

  Attempt(const Attempt&) = delete;
  ~Attempt() { curl_multi_remove_handle(multi_, easy_.get()); }

  [[nodiscard]] std::size_t member() const { return member_; }
  std::string take_answer() { return std::move(answer_); }

  /// The first is etcd's own limit, and the second that of its gRPC, which is a little higher.
  [[nodiscard]] bool was_too_large() const {
    return answer_.find("request is too large") != std::string::npos ||
           answer_.find("message larger than max") != std::string::npos;
  }

  /// Given how it ended. Empty if etcd has answered.
  [[nodiscard]] std::string failure(CURLcode code) const {
    if (code != CURLE_OK) return curl_easy_strerror(code);
    long status = 0;
    curl_easy_getinfo(easy_.get(), CURLINFO_RESPONSE_CODE, &status);
    if (status != kHttpOk) return fmt::format("HTTP {}: {:.200}", status, answer_);
    const bool known = nlohmann::json::parse(answer_, nullptr, false).contains("header");
    return known ? "" : "not an answer of etcd's";
  }

 private:
  void set(CURLoption option, auto value) { curl_easy_setopt(easy_.get(), option, value); }

  void use_certificates(const fs::path& folder) {
    if (const fs::path authority = folder / "etcd-ca.crt"; fs::exists(authority)) {
      set(CURLOPT_CAINFO, authority.c_str());
      set(CURLOPT_CAPATH, nullptr);
    }
    if (const fs::path certificate = folder / "etcd.crt"; fs::exists(certificate)) {
      const fs::path key = folder / "etcd.key";
      plant::check_secret(key);
      set(CURLOPT_SSLCERT, certificate.c_str());
      set(CURLOPT_SSLKEY, key.c_str());
    }
  }

  CURLM* multi_;
  std::size_t member_;
  Handle<CURL, curl_easy_cleanup> easy_;
  std::string answer_;
};

}  // namespace

std::string EtcdGateway::post(std::string_view call, const std::string& request) const {
  try {
    return ask_members(call, request);
  } catch (const ArchiveDown& error) {
    // etcd drops the requests that waited for an election, just when it serves again.
    if (std::string_view(error.what()).find("leader changed") == std::string_view::npos) throw;
    return ask_members(call, request);
  }
}

std::string EtcdGateway::ask_members(std::string_view call, const std::string& request) const {
  static const CURLcode started = curl_global_init(CURL_GLOBAL_DEFAULT);
  const Handle<CURLM, curl_multi_cleanup> multi(started == CURLE_OK ? curl_multi_init() : nullptr);
  if (!multi) throw std::runtime_error("libcurl did not start");
  std::list<Attempt> attempts;
  std::vector<std::string> failures(members_.size());
  const std::size_t first = first_;
  Instant ask_at = Instant::min();
  for (std::size_t failed = 0; failed < members_.size();) {
    if (attempts.size() < members_.size() && Instant::clock::now() >= ask_at) {
      const std::size_t member = (first + attempts.size()) % members_.size();
      attempts.emplace_back(multi.get(), member, fmt::format("{}/v3/kv/{}", members_[member], call),
                            request, keys_folder_);
      ask_at = Instant::clock::now() + kHedgeDelay;
    }
    int count = 0;
    curl_multi_perform(multi.get(), &count);
    const CURLMsg* const ended = curl_multi_info_read(multi.get(), &count);
    if (ended == nullptr) {
      curl_multi_poll(multi.get(), nullptr, 0, kHedgeDelay.count(), nullptr);
      continue;
    }
    Attempt* attempt = nullptr;
    curl_easy_getinfo(ended->easy_handle, CURLINFO_PRIVATE, &attempt);
    const std::string failure = attempt->failure(ended->data.result);
    if (failure.empty()) {
      first_ = attempt->member();
      return attempt->take_answer();
    }
    if (attempt->was_too_large()) throw RequestTooLarge(failure);
    failures[attempt->member()] = fmt::format("{}: {}", members_[attempt->member()], failure);
    ++failed;
    ask_at = Instant::min();
  }
  throw ArchiveDown(fmt::format("etcd does not serve ({})", fmt::join(failures, "; ")));
}

}  // namespace vplc::deploy
