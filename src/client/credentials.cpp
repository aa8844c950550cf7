#include "client/credentials.hpp"

#include <fmt/core.h>

#include <algorithm>
#include <cstdlib>
#include <mutex>
#include <optional>
#include <sstream>

#include "base/error.hpp"
#include "client/token_list.hpp"
#include "plant/keys/certificate.hpp"

namespace vplc::client {
namespace {

std::string token_file() {
  const char* const file = std::getenv(kTokenVariable);  // NOLINT(concurrency-mt-unsafe)
  return file != nullptr ? file : "";
}

std::string read_named_token() {
  if (!std::filesystem::exists(token_file())) {
    throw InputError(fmt::format("{}: missing, though {} names it", token_file(), kTokenVariable));
  }
  std::string token;
  std::istringstream(plant::read_secret(token_file())) >> token;
  if (is_named_token(token)) return token;
  throw InputError(fmt::format("{}: not a token that `vplc token` has issued", token_file()));
}

Credentials read_credentials(const plant::Plant& plant, plant::Access access) {
  return {.token = uses_named_token() ? read_named_token() : plant::read_token(plant, access),
          .pin = plant::uses_tls(plant) ? plant::read_certificate_pin(plant) : ""};
}

struct Kept {
  Credentials read_only;
  Credentials operate;
};

/// No file is read under it.
std::mutex kept_mutex;
std::optional<Kept> kept;
std::vector<std::string> trusted;

std::optional<Kept> copy_of_kept() {
  const std::scoped_lock lock(kept_mutex);
  return kept;
}

}  // namespace

bool uses_named_token() {
  return !token_file().empty();
}

void use_no_named_token() {
  unsetenv(kTokenVariable);  // NOLINT(concurrency-mt-unsafe)
}

Credentials credentials_of(const plant::Plant& plant, plant::Access access) {
  const std::optional<Kept> both = copy_of_kept();
  if (!both) return read_credentials(plant, access);
  return access == plant::Access::operate ? both->operate : both->read_only;
}

void keep_credentials(const plant::Plant& plant) {
  Kept both{read_credentials(plant, plant::Access::read_only),
            read_credentials(plant, plant::Access::operate)};
  const std::scoped_lock lock(kept_mutex);
  kept = std::move(both);
}

void renew_kept_credentials(const plant::Plant& plant) {
  if (copy_of_kept()) keep_credentials(plant);
}

void trust_key(const std::string& pin) {
  const std::scoped_lock lock(kept_mutex);
  std::erase(trusted, pin);
  trusted.push_back(pin);
}

std::vector<std::string> trusted_with(const std::string& pin) {
  if (pin.empty()) return {};
  const std::scoped_lock lock(kept_mutex);
  return std::ranges::count(trusted, pin) != 0 ? trusted : std::vector{pin};
}

}  // namespace vplc::client
