#include "client/change_id.hpp"

#include <fmt/core.h>
#include <sodium.h>

#include <cstring>
#include <random>

#include "base/number.hpp"

namespace vplc::client {
namespace {

constexpr std::string_view kPrefix = "vplc-";
constexpr std::size_t kIdBytes = kPrefix.size() + 24;

}  // namespace

std::string new_id() {
  std::random_device source;
  return fmt::format("{}{:08x}{:08x}{:08x}", kPrefix, source(), source(), source());
}

bool is_given_out(std::string_view id) {
  return id.starts_with(kPrefix) && id.size() == kIdBytes;
}

bool may_need_recall(const Call& change) {
  // A stop waits for no other host, and a controller's program shows whether a deploy was made.
  return !is_given_out(change.id) && change.verb != Verb::stop && change.verb != Verb::deploy;
}

std::string id_to_repeat(const Call& call) {
  return is_given_out(call.id) && call.anchor ? fmt::format("{}-{}", call.id, *call.anchor)
                                              : call.id;
}

void take_anchor_from_id(Call& call) {
  if (!call.id.starts_with(kPrefix) || call.id.find('-', kPrefix.size()) != kIdBytes) return;
  if (const auto anchor = parse_number<std::uint64_t>(call.id.substr(kIdBytes + 1))) {
    call.anchor = anchor;
    call.id.resize(kIdBytes);
  }
}

std::uint64_t fingerprint(const Call& call, std::string_view tag) {
  // The first attempt at a resume may be a restart, and its repeat finds the controller running.
  const Verb verb = is_restart(call.verb) ? Verb::resume : call.verb;
  const std::string text = fmt::format("{} {} {}\n{}", call.id, name_of(verb), tag, call.value);
  std::array<std::uint8_t, crypto_generichash_BYTES_MIN> hash{};
  crypto_generichash(hash.data(), hash.size(), reinterpret_cast<const std::uint8_t*>(text.data()),
                     text.size(), nullptr, 0);
  std::uint64_t id = 0;
  std::memcpy(&id, hash.data(), sizeof id);
  return std::max<std::uint64_t>(id, 1);
}

}  // namespace vplc::client
