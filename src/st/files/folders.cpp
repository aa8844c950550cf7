#include "st/files/folders.hpp"

#include <algorithm>
#include <fstream>
#include <set>

#include "base/error.hpp"
#include "st/limits.hpp"
#include "st/syntax/source.hpp"

namespace vplc::st {
namespace {

namespace fs = std::filesystem;

/// Projects hold much other XML.
bool is_plcopen(const fs::path& file) {
  std::string head(4096, ' ');
  std::ifstream(file).read(head.data(), std::ssize(head));
  std::erase(head, '\0');  // UTF-16 is then refused by name, and not passed over.
  return head.find("plcopen.org/xml") != std::string::npos;
}

bool is_program_file(const fs::path& file) {
  static const std::set<std::string> endings{".ST",    ".TCPOU", ".TCGVL",
                                             ".TCDUT", ".TCIO",  ".TCTTO"};
  const std::string ending = upper(file.extension().string());
  return endings.contains(ending) || (ending == ".XML" && is_plcopen(file));
}

/// Hidden, or the text that OpenPLC's editor makes of plc.xml.
bool is_passed_over(const fs::path& path) {
  if (path.extension() == ".st" && exists(path.parent_path() / "plc.xml") &&
      (path.stem() == "generated_plc" || path.stem() == "plc" ||
       exists(path.parent_path() / "beremiz.xml"))) {
    return true;
  }
  return path.filename().string().starts_with('.') ||
         (path.filename() == "build" && exists(path.parent_path() / "plc.xml"));
}

std::set<fs::path> files_in(const fs::path& folder) {
  std::set<fs::path> files;
  std::size_t seen = 0;
  for (fs::recursive_directory_iterator entry(folder), end; entry != end; ++entry) {
    if (++seen > kMaxFolderEntries) {
      throw InputError(fmt::format("{}: this folder holds more than the limit of {} files",
                                   folder.string(), kMaxFolderEntries));
    }
    if (is_passed_over(entry->path())) {
      entry.disable_recursion_pending();
    } else if (entry->is_regular_file() && is_program_file(entry->path())) {
      files.insert(entry->path());
    }
  }
  if (files.empty()) {
    throw InputError(folder.string() +
                     ": this folder holds no .st, .TcPOU, .TcGVL, .TcDUT or PLCopen .xml file");
  }
  return files;
}

}  // namespace

std::vector<fs::path> expand_folders(const std::vector<fs::path>& paths) try {
  std::vector<fs::path> files;
  for (const fs::path& path : paths) {
    if (std::error_code unknown; is_directory(path, unknown)) {
      std::ranges::copy(files_in(path), std::back_inserter(files));
    } else {
      files.push_back(path);
    }
  }
  return files;
} catch (const fs::filesystem_error& error) {
  throw InputError(error.what());
}

}  // namespace vplc::st
