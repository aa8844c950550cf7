#pragma once

#include <string>
#include <string_view>

namespace vplc {

/// XXH3's 128 bits, in hexadecimal. It tells content apart, but is no defence against forgery.
std::string hex_digest(std::string_view content);

}  // namespace vplc
