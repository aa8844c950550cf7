#include "device/enip/refusal.hpp"

#include <fmt/core.h>

#include <algorithm>
#include <array>

namespace vplc::enip {
namespace {

struct Cause {
  /// Below 0x100 they are general statuses.
  std::array<std::uint16_t, 7> codes;
  std::string_view words;
};

constexpr auto kCauses = std::to_array<Cause>({
    {{0x100}, "it still has an earlier connection from this address"},
    {{0x106}, "another controller owns its outputs"},
    {{0x103, 0x108, 0x11C, 0x11D, 0x11E, 0x08}, "it offers no cyclic class 1 connection like this"},
    {{0x11F, 0x120}, "it offers no connection of a fixed size"},
    {{0x121, 0x122}, "it offers no connection of scheduled priority"},
    {{0x123, 0x124}, "it offers no unicast connection, or with 'multicast' no multicast inputs"},
    {{0x109}, "'inputs' or 'outputs' is not the size of its assembly"},
    {{0x127}, "'outputs' is not the size of its output assembly"},
    {{0x128}, "'inputs' is not the size of its input assembly"},
    {{0x126, 0x13, 0x15}, "'config' is not the size of its configuration"},
    {{0x110, 0x09, 0x20}, "it does not accept the values in 'config'"},
    {{0x111, 0x112, 0x11B}, "it does not support this 'rpi'"},
    {{0x133}, "it does not support this timeout: change 'watchdog' or 'rpi'"},
    {{0x113, 0x11A, 0x301, 0x302, 0x02}, "it has no room for another connection"},
    {{0x114, 0x115}, "it is not the product that the EDS file describes"},
    {{0x116}, "its revision does not match the EDS file"},
    {{0x118, 0x129}, "it has no such 'config_assembly', or does not accept 'config'"},
    {{0x12A}, "it has no such 'output_assembly'"},
    {{0x12B}, "it has no such 'input_assembly'"},
    {{0x117, 0x12F, 0x315, 0x04, 0x05}, "it has no connection with these assemblies"},
    {{0x119}, "these assemblies only listen to another controller's connection"},
    {{0x0C, 0x10}, "it is not ready for a connection"},
});

}  // namespace

std::string describe(Refusal refusal) {
  const auto [status, extended, detail] = refusal;
  const std::uint16_t code = status == 1 && extended > UINT8_MAX ? extended : status;
  const auto* const cause = std::ranges::find_if(
      kCauses, [&](const Cause& each) { return std::ranges::count(each.codes, code) > 0; });
  std::string text(cause != kCauses.end() ? cause->words : "its manual has the cause");
  if ((code == 0x127 || code == 0x128) && detail != 0) {
    text += fmt::format(". It expects {} bytes, of which 2 are the count and 4 any header", detail);
  }
  return fmt::format("{} (status {:#04x}, {:#06x})", text, status, extended);
}

}  // namespace vplc::enip
