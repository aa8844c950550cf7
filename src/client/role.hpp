// What a token must have for a call.
#pragma once

#include <cstdint>
#include <string_view>

namespace vplc::client {

/// Every token may `read`. Only the plant's own `operate.token` may `administer`.
enum class Role : std::uint8_t { read, write, operate, deploy, administer };

std::string_view name_of(Role role);

/// A route's role. It has no default, so a route that names none does not compile.
struct Needs {
  constexpr Needs(Role needed) : role(needed) {}  // NOLINT(google-explicit-constructor)

  Role role;
};

}  // namespace vplc::client
