// In etcd each is a key of its own, "/vplc/mill/revoked/DIGEST", so two commands never collide.
#include "deploy/archive/revocations.hpp"

#include <unistd.h>

#include <deque>
#include <mutex>
#include <nlohmann/json.hpp>

#include "base/error.hpp"
#include "client/credentials.hpp"
#include "client/json.hpp"
#include "client/token_round.hpp"
#include "deploy/archive/etcd_gateway.hpp"
#include "deploy/revision/base64.hpp"
#include "os/clock.hpp"
#include "plant/keys/signature.hpp"

namespace vplc::deploy {
namespace {

using Json = nlohmann::json;

constexpr Duration kTimeForHosts = std::chrono::seconds(2);

std::string prefix_of(const plant::Plant& plant) {
  return "/vplc/" + plant.name + "/revoked/";
}

std::filesystem::path file_of(const plant::Plant& plant) {
  return plant.keys_folder / "revoked.json";
}

client::TokenList revoked_in(client::TokenList list) {
  std::erase_if(list, [](const auto& each) { return !each.second.revoked; });
  return list;
}

/// Each host has files of its own, so that no two processes write one. The second serves if the
/// keys are read-only.
std::array<std::filesystem::path, 2> files_of(const plant::Plant& plant, const std::string& host) {
  const std::string name = "revoked-" + host + ".json";
  return {plant.keys_folder / name, plant.cache_folder / name};
}

void note_in(const std::filesystem::path& file, const client::TokenList& list) {
  client::TokenList kept = client::read_token_file(file).entries;
  if (!merge(kept, revoked_in(list)).empty()) client::write_token_file(file, {.entries = kept});
}

/// What the registrars answer to Verb::revocations, once most have. Nothing, with no token to ask
/// by.
std::vector<std::string> ask_for_revocations(const plant::Plant& plant) try {
  const client::Registrars registrars(plant);
  const client::Credentials credentials = client::credentials_of(plant, plant::Access::read_only);
  std::deque<client::Call> calls;
  client::Transport transport(plant, credentials);
  for (const std::uint32_t host : registrars.hosts) {
    transport.send(
        host, calls.emplace_back(client::Call{.verb = client::Verb::revocations, .subject = host}));
  }
  std::vector<std::string> lines;
  const Instant deadline = os::now() + kTimeForHosts;
  for (std::size_t heard = 0;
       heard < registrars.to_save() && !transport.idle() && os::now() < deadline;) {
    const auto answer = transport.wait(deadline);
    const auto reply = answer && answer->body ? client::decode_reply(*answer->body) : std::nullopt;
    if (!reply || !reply->done()) continue;
    lines.insert(lines.end(), reply->values.begin(), reply->values.end());
    ++heard;
  }
  return lines;
} catch (const InputError&) {
  return {};
}

/// One round serves for the many signatures that a command checks in a row.
bool hosts_void(const plant::Plant& plant, const std::string& token, const std::string& id) {
  static std::mutex mutex;
  static std::vector<std::string> lines;
  static Instant good_until = Instant::min();
  const std::scoped_lock lock(mutex);
  if (os::now() >= good_until) {
    lines = ask_for_revocations(plant);
    good_until = os::now() + client::kTokenLease;
  }
  return std::ranges::any_of(lines, [&](const std::string& line) {
    return line.starts_with(token + ' ') && line.find(' ' + id) == std::string::npos;
  });
}

}  // namespace

void note_in_keys_folder(const plant::Plant& plant, const client::TokenList& list) {
  note_in(file_of(plant), list);
}

void note_for_host(const plant::Plant& plant, const std::string& host,
                   const client::TokenList& list) {
  const auto [in_keys, in_cache] = files_of(plant, host);
  try {
    note_in(in_keys, list);
  } catch (const std::runtime_error&) {
    note_in(in_cache, list);
  }
}

void note_in_etcd(const plant::Plant& plant, const client::TokenList& list) {
  if (plant.etcd.empty()) return;
  const EtcdGateway gateway(plant);
  for (const auto& [digest, entry] : revoked_in(list)) {
    const Json put{{"key", to_base64(prefix_of(plant) + digest)},
                   {"value", to_base64(encode(client::TokenNews{.entries = {{digest, entry}}}))}};
    gateway.ask("put", put);
  }
}

client::TokenList noted_revocations(const plant::Plant& plant, const std::string& host) {
  client::TokenList list = revoked_in(client::read_token_file(file_of(plant)).entries);
  for (const std::filesystem::path& file : files_of(plant, host))
    merge(list, revoked_in(client::read_token_file(file).entries));
  if (plant.etcd.empty()) return list;
  for (const auto& [key, text] : EtcdGateway(plant).entries_under(prefix_of(plant))) {
    if (const auto news = client::decode_token_news(text)) {
      client::TokenList revoked = revoked_in(news->entries);
      // Whoever can write to etcd must not make a void signature good.
      for (auto& [digest, entry] : revoked) entry.used.reset();
      list.merge(revoked);
    }
  }
  return list;
}

bool is_void(const plant::Plant& plant, std::string_view signature) {
  const std::string token(plant::token_named_by(signature));
  if (token.empty()) return false;
  const auto voids_it = [&](const std::filesystem::path& file) {
    const auto used = client::read_token_file(file).entries[token].used;
    return used && !used->contains(plant::id_of_signature(signature));
  };
  if (voids_it(file_of(plant))) return true;
  bool has_host = false;
  for (const plant::Host& host : plant.hosts) {
    const std::filesystem::path file = host.data_folder / client::kTokenFile;
    if (voids_it(file)) return true;
    has_host = has_host || access(file.c_str(), R_OK) == 0;
  }
  return !has_host && hosts_void(plant, token, plant::id_of_signature(signature));
}

}  // namespace vplc::deploy
