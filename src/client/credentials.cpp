#include "client/credentials.hpp"

#include <fmt/core.h>

#include <cstdlib>
#include <sstream>

#include "base/error.hpp"
#include "client/token_list.hpp"
#include "plant/certificate.hpp"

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

}  // namespace

bool uses_named_token() {
  return !token_file().empty();
}

void use_no_named_token() {
  unsetenv(kTokenVariable);  // NOLINT(concurrency-mt-unsafe)
}

Credentials credentials_of(const plant::Plant& plant, plant::Access access) {
  return {.token = uses_named_token() ? read_named_token() : plant::read_token(plant, access),
          .pin = plant::uses_tls(plant) ? plant::read_certificate_pin(plant) : ""};
}

}  // namespace vplc::client
