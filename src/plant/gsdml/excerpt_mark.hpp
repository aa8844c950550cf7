#pragma once

#include <string_view>

namespace vplc::plant::gsdml {

inline constexpr std::string_view kExcerptBegins =
    "<!-- An excerpt with only the modules in use. For others, put the vendor's file in its place. "
    "-->\n";

}  // namespace vplc::plant::gsdml
