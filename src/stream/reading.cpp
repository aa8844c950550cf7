#include "stream/reading.hpp"

#include <array>

namespace vplc::stream {

std::string_view name_of(Quality quality) {
  constexpr std::array<std::string_view, 9> kNames{"stale",   "good",    "forced",
                                                   "stopped", "faulted", "silent_coupler",
                                                   "bad_tag", "held",    "no_room"};
  return kNames.at(static_cast<std::size_t>(quality));
}

}  // namespace vplc::stream
