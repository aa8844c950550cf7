// DCP finds stations by their names, and gives them names and addresses. These are whole Ethernet
// frames. An answer repeats the `ticket` of its request.
#pragma once

#include <optional>
#include <string>
#include <string_view>

#include "base/bytes.hpp"

namespace vplc::profinet {

/// What a station says of itself. Its texts have only printable ASCII.
struct Identity {
  std::uint32_t ticket = 0;
  std::uint64_t mac = 0;
  std::string name;
  /// The maker's word for the product.
  std::string kind;
  std::uint16_t vendor_id = 0;
  std::uint16_t device_id = 0;
  std::uint32_t ip = 0;
  std::uint32_t mask = 0;
  std::uint32_t gateway = 0;
};

struct SetAnswer {
  std::uint32_t ticket = 0;
  std::uint64_t mac = 0;
  /// Empty if it has done as asked.
  std::string refusal;
};

/// With no name it asks every station, and those spread their answers over `spread` times 10 ms.
Bytes identify(std::uint64_t from, std::uint32_t ticket, std::string_view name,
               std::uint16_t spread = 1);
std::optional<Identity> read_identity(ByteView frame);

/// The station keeps the name for good.
Bytes set_name(std::uint64_t to, std::uint64_t from, std::uint32_t ticket, std::string_view name);
/// It keeps the address until it is switched off, and has no router.
Bytes set_address(std::uint64_t to, std::uint64_t from, std::uint32_t ticket, std::uint32_t ip,
                  std::uint32_t mask);
std::optional<SetAnswer> read_set_answer(ByteView frame);

}  // namespace vplc::profinet
