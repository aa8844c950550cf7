#include "deploy/archive/folder_guard.hpp"

#include <fmt/ranges.h>

#include "base/digest.hpp"
#include "base/file.hpp"
#include "deploy/archive/revocations.hpp"
#include "deploy/revision/base64.hpp"
#include "deploy/revision/blake2b.hpp"
#include "os/synced_file.hpp"
#include "plant/keys/keys.hpp"
#include "plant/keys/signature.hpp"

namespace vplc::deploy {
namespace {

namespace fs = std::filesystem;

constexpr std::string_view kBeforeSignature = R"({"signature":")";
constexpr std::string_view kAfterSignature = R"(",)";
constexpr std::size_t kMaxMarkBytes = 64U << 20;

std::string long_digest_of(std::string_view text) {
  return blake2b<crypto_generichash_BYTES>(text);
}

/// `members` is the unsigned text after its opening brace. The plant's name is left out, since it
/// may be that of a folder that gets renamed.
std::string signed_part(std::uint64_t number, std::string_view members) {
  return fmt::format("revision {}\n{}", number, long_digest_of(members));
}

/// Plants can share a keys folder, and a drill has revisions of its own.
fs::path mark_of(const plant::Plant& plant) {
  constexpr std::size_t kDigits = 8;
  const auto whole = [](const fs::path& path) {
    return (fs::absolute(path) / "").lexically_normal();
  };
  const fs::path way = whole(plant.revisions_folder).lexically_relative(whole(plant.keys_folder));
  return plant.keys_folder /
         fmt::format("revisions-{}.known", hex_digest(way.native()).substr(0, kDigits));
}

}  // namespace

FolderGuard::FolderGuard(const plant::Plant& plant)
    : keys_{.keys_folder = plant.keys_folder, .hosts = plant.hosts}, mark_(mark_of(plant)) {}

std::string FolderGuard::sign(std::uint64_t number, const std::string& text) const {
  const std::string_view members = std::string_view(text).substr(1);
  const std::string signature = plant::sign(keys_, signed_part(number, members));
  return fmt::format("{}{}{}{}", kBeforeSignature, to_base64(signature), kAfterSignature, members);
}

StoredSignature FolderGuard::signature_of(std::uint64_t number, std::string_view text) const {
  if (!text.starts_with(kBeforeSignature)) return {};
  text.remove_prefix(kBeforeSignature.size());
  const std::size_t end = text.find(kAfterSignature);
  if (end == std::string_view::npos) return {};
  std::string signature;
  try {
    signature = from_base64(std::string(text.substr(0, end)));
  } catch (const std::runtime_error&) {
    return {};
  }
  const std::string message = signed_part(number, text.substr(end + kAfterSignature.size()));
  return {signature, plant::is_signed(keys_, message, signature),
          fmt::format("revision {}", number)};
}

bool FolderGuard::lists(std::string_view text) const {
  return has_mark() &&
         read_file(mark_, kMaxMarkBytes).find(long_digest_of(text)) != std::string::npos;
}

bool FolderGuard::has_mark() const {
  std::error_code closed_to_this_user;
  return fs::exists(mark_, closed_to_this_user);
}

bool FolderGuard::lacks_mark() const {
  std::error_code closed_to_this_user;
  return !fs::exists(plant::signers_file(keys_), closed_to_this_user) && !closed_to_this_user &&
         !has_mark() && plant::has_host_key(keys_);
}

std::string FolderGuard::require_trusted(std::uint64_t number, std::string_view text) const {
  if (lacks_mark() || lists(text)) return "";
  const StoredSignature signature = signature_of(number, text);
  if (signature.genuine && !is_void(keys_, signature.bytes)) return signature.bytes;
  if (signature.genuine) throw VoidRevision(fmt::format("it {}", kWhyVoid));
  throw std::runtime_error(
      "it is not signed with a key that this machine knows. If it is this plant's, copy "
      "revisions.pub here or run `vplc deploy --sign` with its files, and otherwise delete it");
}

void FolderGuard::trust(const std::vector<std::string>& texts) const {
  std::string digests = has_mark() ? read_file(mark_, kMaxMarkBytes) : "";
  for (const std::string& text : texts) {
    const std::string line = long_digest_of(text) + '\n';
    if (digests.find(line) == std::string::npos) digests += line;
  }
  replace_file(mark_, digests, os::sync_file);
  // So that what is signed today stays good once the token has been replaced.
  plant::list_signer(keys_);
  os::sync_file(plant::signers_file(keys_));
  os::sync_folder(keys_.keys_folder);
}

}  // namespace vplc::deploy
