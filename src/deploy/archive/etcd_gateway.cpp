#include "deploy/archive/etcd_gateway.hpp"

#include <arpa/inet.h>
#include <fmt/format.h>

#include <nlohmann/json.hpp>

#include "base/number.hpp"
#include "client/fetch.hpp"
#include "deploy/archive/archive.hpp"
#include "deploy/revision/base64.hpp"
#include "plant/keys/keys.hpp"

namespace vplc::deploy {
namespace {

namespace fs = std::filesystem;
using namespace std::chrono_literals;

/// So long a member may be silent. It is longer than an election with etcd's default timers.
constexpr Duration kLongestSilence = 3s;
/// The kernel takes much of a request at once, and a link of 256 kbit/s then needs this long.
constexpr Duration kSilencePerByte = 32us;
constexpr Duration kJudgeEvery = 100ms;
/// After this long the next member is asked as well.
constexpr Duration kHedgeDelay = 150ms;
/// After a request has failed, members that have just elected a leader answer a read at once.
constexpr Duration kTimeForSecondLook = 400ms;
constexpr const char* kAnyRead = R"({"key":"AA==","count_only":true})";
constexpr std::size_t kMaxAnswerBytes = 64U << 20;
constexpr int kHttpOk = 200;
constexpr int kHttpNotFound = 404;
constexpr int kHttpUnavailable = 503;

client::Fetch fetch_of(const std::string& url, const std::string& request, const fs::path& keys) {
  client::Fetch fetch{.url = url,
                      .method = "POST",
                      .body = request,
                      .stall_timeout = kLongestSilence + kSilencePerByte * std::ssize(request),
                      .max_bytes = kMaxAnswerBytes};
  if (!url.starts_with("https://")) return fetch;
  if (fs::exists(keys / "etcd-ca.crt")) fetch.authority = keys / "etcd-ca.crt";
  if (fs::exists(keys / "etcd.crt")) {
    fetch.certificate = keys / "etcd.crt";
    fetch.key = keys / "etcd.key";
    plant::check_secret(fetch.key);
  }
  return fetch;
}

/// Only of a member whose URL has an address in numbers, and a port.
std::optional<Address> twin_of(const std::string& url, const Networks& networks) {
  const std::size_t start = url.find("//") + 2;
  const std::size_t colon = url.rfind(':');
  const auto port = parse_number<std::uint16_t>(url.substr(colon + 1));
  in_addr ip{};
  if (!port || inet_pton(AF_INET, url.substr(start, colon - start).c_str(), &ip) != 1)
    return std::nullopt;
  return networks.twin({ntohl(ip.s_addr), *port});
}

/// The first is etcd's own limit, and the second that of its gRPC, which is a little higher.
bool says_too_large(const std::string& answer) {
  return answer.find("request is too large") != std::string::npos ||
         answer.find("message larger than max") != std::string::npos;
}

std::string remedy_for(const client::Fetched& refusal) {
  const auto says = [&](const char* words) {
    return refusal.body.find(words) != std::string::npos;
  };
  if (says("database space exceeded")) return fmt::format(". {}", kEtcdIsFull);
  if (refusal.status == kHttpNotFound && !says("etcdserver")) {
    return ". Its gateway may be off: a --config-file needs `enable-grpc-gateway: true`";
  }
  // The gateway is itself a client of its member, and shows the member's certificate.
  if (refusal.status == kHttpUnavailable && !says("etcdserver")) {
    return ". With --client-cert-auth, the member's own certificate must allow clientAuth too";
  }
  return "";
}

/// Empty if etcd has answered.
std::string failure_of(const client::Fetched& ended) {
  if (ended.end != client::Fetched::End::answered) return ended.failure;
  if (ended.status != kHttpOk) {
    return fmt::format("HTTP {}: {:.200}{}", ended.status,
                       ended.body.substr(0, ended.body.find('\n')), remedy_for(ended));
  }
  const auto answer = nlohmann::json::parse(ended.body, nullptr, false);
  // The answer of a call that streams is wrapped.
  const bool known = answer.contains("header") || answer.contains("result");
  return known ? "" : "not an answer of etcd's";
}

}  // namespace

nlohmann::json EtcdGateway::ask(std::string_view call, const nlohmann::json& request) const try {
  return nlohmann::json::parse(ask_members(call, request.dump()));
} catch (const ArchiveDown& error) {
  // etcd drops the requests that waited for an election, just when it serves again.
  // A write that went to a leader which has died gets no answer at all.
  if (std::string_view(error.what()).find("leader changed") == std::string_view::npos &&
      (members_.size() == 1 || !serves_within(kTimeForSecondLook)))
    throw;
  return nlohmann::json::parse(ask_members(call, request.dump()));
}

std::map<std::string, std::string> EtcdGateway::entries_under(const std::string& prefix,
                                                              bool keys_only) const {
  const nlohmann::json range{{"key", to_base64(prefix)},
                             {"range_end", to_base64(prefix + '\xFF')},
                             {"keys_only", keys_only}};
  std::map<std::string, std::string> entries;
  for (const auto& entry : ask("range", range).value("kvs", nlohmann::json::array())) {
    const std::string key = from_base64(entry.value("key", ""));
    entries[key.substr(prefix.size())] = from_base64(entry.value("value", ""));
  }
  return entries;
}

bool EtcdGateway::serves_within(Duration time) const try {
  return !ask_members("range", kAnyRead, Instant::clock::now() + time).empty();
} catch (const std::runtime_error&) {
  return false;
}

bool EtcdGateway::is_silent_for(Duration time) const try {
  return ask_members("range", kAnyRead, Instant::clock::now() + time).empty();
} catch (const std::runtime_error&) {
  return false;
}

bool EtcdGateway::is_full() const {
  return ask("maintenance/status", nlohmann::json::object()).dump().find("NOSPACE") !=
         std::string::npos;
}

std::string EtcdGateway::ask_members(std::string_view call, const std::string& request,
                                     Instant give_up_at) const {
  const std::string path =
      fmt::format("/v3/{}{}", call.find('/') == std::string_view::npos ? "kv/" : "", call);
  client::Fetcher fetcher;
  std::vector<std::string> failures(members_.size());
  const std::size_t first = first_;
  Instant ask_at = Instant::min();
  for (std::size_t asked = 0, failed = 0; failed < members_.size();) {
    const Instant now = Instant::clock::now();
    if (now >= give_up_at) return {};
    if (asked < members_.size() && now >= ask_at) {
      const std::size_t member = (first + asked++) % members_.size();
      client::Fetch fetch = fetch_of(members_[member] + path, request, keys_folder_);
      fetch.twin = twin_of(members_[member], networks_);
      fetch.may_repeat = true;
      fetcher.start(member, std::move(fetch));
      ask_at = now + kHedgeDelay;
    }
    std::optional<client::Fetched> ended =
        fetcher.wait(std::min(give_up_at, asked < members_.size() ? ask_at : now + kJudgeEvery));
    if (!ended) continue;
    const std::string failure = failure_of(*ended);
    if (failure.empty()) {
      first_ = ended->key;
      return std::move(ended->body);
    }
    if (says_too_large(ended->body)) throw RequestTooLarge(failure);
    failures[ended->key] = fmt::format("{}: {}", members_[ended->key], failure);
    ++failed;
    ask_at = Instant::min();
  }
  throw ArchiveDown(fmt::format("etcd does not serve ({})", fmt::join(failures, "; ")));
}

}  // namespace vplc::deploy
