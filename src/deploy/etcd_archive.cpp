// Revisions in etcd, through the JSON gateway of its v3 API. Revision 7 of the plant "mill" is the
// key "/vplc/mill/00000000000000000007". Reads are linearizable, which is etcd's default.
#include <curl/curl.h>
#include <fmt/core.h>

#include <nlohmann/json.hpp>

#include "base/handle.hpp"
#include "deploy/archive.hpp"
#include "deploy/base64.hpp"

namespace vplc::deploy {
namespace {

using Json = nlohmann::json;

/// For each member. It is longer than an election with etcd's default timers.
constexpr long kTimeoutMs = 3000;
constexpr long kConnectTimeoutMs = 500;
constexpr long kHttpOk = 200;

/// Throws std::runtime_error with the cause.
std::string post(const std::string& url, const std::string& request) {
  static const CURLcode started = curl_global_init(CURL_GLOBAL_DEFAULT);
  const Handle<CURL, curl_easy_cleanup> easy(started == CURLE_OK ? curl_easy_init() : nullptr);
  if (!easy) throw std::runtime_error("libcurl did not start");
  std::string answer;
  const curl_write_callback append = [](char* data, std::size_t, std::size_t size, void* target) {
    static_cast<std::string*>(target)->append(data, size);
    return size;
  };
  curl_easy_setopt(easy.get(), CURLOPT_URL, url.c_str());
  curl_easy_setopt(easy.get(), CURLOPT_PROXY, "");
  curl_easy_setopt(easy.get(), CURLOPT_NOSIGNAL, 1L);
  curl_easy_setopt(easy.get(), CURLOPT_TIMEOUT_MS, kTimeoutMs);
  curl_easy_setopt(easy.get(), CURLOPT_CONNECTTIMEOUT_MS, kConnectTimeoutMs);
  curl_easy_setopt(easy.get(), CURLOPT_POSTFIELDS, request.c_str());
  curl_easy_setopt(easy.get(), CURLOPT_WRITEFUNCTION, append);
  curl_easy_setopt(easy.get(), CURLOPT_WRITEDATA, &answer);
  if (const CURLcode code = curl_easy_perform(easy.get()); code != CURLE_OK) {
    throw std::runtime_error(curl_easy_strerror(code));
  }
  long status = 0;
  curl_easy_getinfo(easy.get(), CURLINFO_RESPONSE_CODE, &status);
  if (status != kHttpOk) throw std::runtime_error(fmt::format("HTTP {}: {:.200}", status, answer));
  return answer;
}

class EtcdArchive final : public Archive {
 public:
  EtcdArchive(std::vector<std::string> members, const std::string& plant_name)
      : members_(std::move(members)), prefix_("/vplc/" + plant_name + "/") {}

  [[nodiscard]] std::uint64_t newest() const override {
    const Json answer = ask("range", {{"key", key_of(0)},
                                      {"range_end", key_of(UINT64_MAX)},
                                      {"sort_order", "DESCEND"},
                                      {"sort_target", "KEY"},
                                      {"limit", 1},
                                      {"keys_only", true}});
    if (!answer.contains("kvs")) return 0;
    return std::stoull(first_of(answer, "key").substr(prefix_.size()));
  }

  [[nodiscard]] std::string place() const override { return "etcd under " + prefix_; }

 private:
  [[nodiscard]] std::string key_of(std::uint64_t number) const {
    return to_base64(fmt::format("{}{:020}", prefix_, number));
  }

  static std::string first_of(const Json& answer, const char* field) {
    return from_base64(answer.at("kvs").at(0).at(field).get<std::string>());
  }

  [[nodiscard]] std::string read(std::uint64_t number) const override {
    const Json answer = ask("range", {{"key", key_of(number)}});
    if (answer.contains("kvs")) return first_of(answer, "value");
    throw std::runtime_error(fmt::format("{} has no revision {}", place(), number));
  }

  void create(std::uint64_t number, const std::string& text) override {
    const Json absent{
        {"key", key_of(number)}, {"target", "CREATE"}, {"result", "EQUAL"}, {"create_revision", 0}};
    const Json put{{"request_put", {{"key", key_of(number)}, {"value", to_base64(text)}}}};
    std::ignore = ask("txn", {{"compare", Json::array({absent})}, {"success", Json::array({put})}});
  }

  /// Tries each member in turn. Every request may be repeated.
  [[nodiscard]] Json ask(std::string_view call, const Json& request) const {
    std::string failures;
    for (const std::string& member : members_) {
      try {
        Json answer = Json::parse(post(fmt::format("{}/v3/kv/{}", member, call), request.dump()));
        if (answer.contains("header")) return answer;
        throw std::runtime_error("not an answer of etcd's");
      } catch (const std::exception& error) {
        failures += fmt::format("{}{}: {}", failures.empty() ? "" : "; ", member, error.what());
      }
    }
    throw std::runtime_error(fmt::format("etcd does not serve ({})", failures));
  }

  std::vector<std::string> members_;
  std::string prefix_;
};

}  // namespace

std::unique_ptr<Archive> etcd_archive(const std::vector<std::string>& members,
                                      const std::string& plant_name) {
  return std::make_unique<EtcdArchive>(members, plant_name);
}

}  // namespace vplc::deploy
