#include "plant/description/eds_copies.hpp"

#include "plant/description/toml_text.hpp"

namespace vplc::plant {
namespace {

constexpr std::string_view kEdsCopyEnds = "\n\"\"\"\n";

/// The copy has a character for each byte of the file.
std::string bytes_of(std::string_view utf8) {
  std::string bytes;
  for (const unsigned char each : utf8) {
    if ((each & 0xC0) == 0x80) {
      bytes.back() = static_cast<char>(bytes.back() << 6 | (each & 0x3F));
    } else {
      bytes += static_cast<char>(each);
    }
  }
  return bytes;
}

}  // namespace

std::map<std::string, std::string> take_out_eds_copies(std::string& description) {
  std::map<std::string, std::string> files;
  for (std::size_t at = 0; (at = description.find(kEdsCopyBegins, at)) != std::string::npos;) {
    const std::size_t end = description.find(kEdsCopyEnds, at);
    if (end == std::string::npos) break;
    const std::size_t length = end + kEdsCopyEnds.size() - at;
    const toml::table copy = parse_toml("eds_file", description.substr(at, length));
    const auto table = copy[copy.contains("gsdml_file") ? "gsdml_file" : "eds_file"][0];
    const std::string_view text = table["text"].value_or(std::string_view("\n"));
    files[table["name"].value_or("")] = bytes_of(text.substr(0, text.size() - 1));
    description.erase(at, length);
  }
  return files;
}

}  // namespace vplc::plant
