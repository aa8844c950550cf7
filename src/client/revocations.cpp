#include "client/revocations.hpp"

#include "base/error.hpp"
#include "base/file.hpp"
#include "client/limits.hpp"
#include "os/synced_file.hpp"

namespace vplc::client {
namespace {

std::filesystem::path file_of(const plant::Plant& plant) {
  return plant.keys_folder / "revoked.json";
}

TokenList revoked_in(TokenList list) {
  std::erase_if(list, [](const auto& each) { return !each.second.revoked; });
  return list;
}

TokenList revoked_in_file(const std::filesystem::path& file) {
  try {
    const auto news = decode_token_news(read_file(file, kMaxValueBytes));
    return news ? revoked_in(news->entries) : TokenList();
  } catch (const InputError&) {
    return {};
  }
}

}  // namespace

TokenList read_revocations(const plant::Plant& plant) {
  return revoked_in_file(file_of(plant));
}

TokenList read_revocations(const plant::Host& host) {
  return revoked_in_file(token_file(host));
}

std::filesystem::path token_file(const plant::Host& host) {
  return host.data_folder / "tokens.json";
}

void keep_revocations(const plant::Plant& plant, const TokenList& list) {
  TokenList kept = read_revocations(plant);
  if (merge(kept, revoked_in(list)).empty()) return;
  // It holds no secret, and a host may run as another user than the command.
  replace_file(file_of(plant), encode(TokenNews{.entries = kept}), os::sync_file);
  os::sync_folder(plant.keys_folder);
}

}  // namespace vplc::client
