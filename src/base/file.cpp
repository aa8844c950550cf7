#include "base/file.hpp"

#include <fmt/core.h>
#include <unistd.h>

#include <array>
#include <cstring>
#include <fstream>

#include "base/error.hpp"

namespace vplc {

std::string read_file(const std::filesystem::path& path, std::size_t max_bytes) {
  std::ifstream file(path, std::ios::binary);
  std::string content;
  std::error_code unknown;
  const std::uintmax_t size = std::filesystem::file_size(path, unknown);
  if (!unknown && size <= max_bytes) content.reserve(size);
  std::array<char, 65536> chunk;
  while (file && content.size() <= max_bytes) {
    file.read(chunk.data(), chunk.size());
    content.append(chunk.data(), static_cast<std::size_t>(file.gcount()));
  }
  if (content.size() > max_bytes) {
    throw InputError(
        fmt::format("{}: larger than the limit of {} bytes", path.string(), max_bytes));
  }
  if (!file.eof()) throw InputError(fmt::format("{}: {}", path.string(), std::strerror(errno)));
  return content;
}

std::string_view plain_text(std::string_view content, std::string_view file_name) {
  constexpr std::string_view kMark = "\xEF\xBB\xBF";
  if (content.find('\0') != std::string_view::npos) {
    throw InputError(
        fmt::format("{}: this is UTF-16 or not a text file; save it as UTF-8", file_name));
  }
  return content.substr(content.starts_with(kMark) ? kMark.size() : 0);
}

void write_file(const std::filesystem::path& path, std::string_view content) {
  std::ofstream file(path, std::ios::binary);
  file << content;
  file.close();
  if (!file) throw std::system_error(errno, std::generic_category(), path.string());
}

void replace_file(const std::filesystem::path& path, std::string_view content,
                  const std::function<void(const std::filesystem::path&)>& finish) {
  const std::filesystem::path draft = fmt::format("{}.{}", path.native(), gettid());
  try {
    write_file(draft, content);
    if (finish) finish(draft);
    std::filesystem::rename(draft, path);
  } catch (const std::system_error& error) {
    std::error_code missing;
    std::filesystem::remove(draft, missing);
    throw std::system_error(error.code(), path.string());
  }
}

}  // namespace vplc
