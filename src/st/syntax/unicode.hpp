#pragma once

#include <optional>
#include <string>
#include <string_view>

namespace vplc::st {

/// UTF-8 to the bytes of UTF-16LE. Nothing if the text is not valid.
std::optional<std::string> to_utf16(std::string_view utf8);

}  // namespace vplc::st
