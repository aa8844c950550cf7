#include "client/role.hpp"

#include <array>

namespace vplc::client {

std::string_view name_of(Role role) {
  constexpr std::array kNames{"read", "write", "operate", "deploy", "administer"};
  return kNames[static_cast<std::size_t>(role)];
}

}  // namespace vplc::client
