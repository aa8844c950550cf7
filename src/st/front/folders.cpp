#include "st/front/folders.hpp"

#include <algorithm>
#include <fstream>
#include <map>
#include <set>

#include "base/error.hpp"
#include "st/front/codesys/application.hpp"
#include "st/front/twincat/exclusions.hpp"
#include "st/limits.hpp"
#include "st/syntax/source.hpp"

namespace vplc::st {
namespace {

namespace fs = std::filesystem;

std::string head_of(const fs::path& file) {
  std::string head(4096, ' ');
  std::ifstream(file).read(head.data(), std::ssize(head));
  return head;
}

/// By the heading that `vplc backup` gives it.
bool is_backup(const fs::path& file) {
  const std::string head = head_of(file);
  const std::string_view line = std::string_view(head).substr(0, head.find('\n'));
  return line.find("// Retained values of ") != std::string_view::npos &&
         line.find(", after cycle ") != std::string_view::npos;
}

/// Projects hold much other XML.
bool is_exported_project(const fs::path& file) {
  std::string head = head_of(file);
  std::erase(head, '\0');  // UTF-16 is then refused by name, and not passed over.
  return head.find("plcopen.org/xml") != std::string::npos ||
         head.find("<RSLogix5000Content") != std::string::npos;
}

/// Whether version 4 of OpenPLC's editor keeps a project in it.
bool is_openplc_folder(const fs::path& folder) {
  return exists(folder / "project.json") && exists(folder / "pous");
}

/// Whether it lies `depth` levels down in that part of such a project.
bool is_in_openplc_part(fs::path path, std::string_view part, int depth) {
  for (; depth > 0; --depth) path = path.parent_path();
  return path.filename() == part && is_openplc_folder(path.parent_path());
}

/// The types and tasks of an application that CODESYS keeps as files.
bool is_application_file(const fs::path& file) {
  static const std::set<std::string> endings{".struct", ".enum", ".alias", ".union"};
  const auto is_application = [](const fs::path& part) { return part.extension() == ".iecapp^"; };
  return (endings.contains(file.extension()) || is_codesys_tasks(file)) &&
         std::ranges::any_of(weakly_canonical(file), is_application);
}

bool is_program_file(const fs::path& file) {
  const std::string ending = upper(file.extension().string());
  return is_global_list(file) || ending == ".DUT" || is_application_file(file) ||
         (ending == ".ST" && !is_backup(file)) || is_twincat_file(file) ||
         is_twincat_project(file) || ending == ".L5X" || is_openplc_unit(file) ||
         (ending == ".DT" && is_in_openplc_part(file, "datatypes", 1)) ||
         (is_openplc_project(file) && is_openplc_folder(file.parent_path())) ||
         (ending == ".XML" && is_exported_project(file));
}

/// The language of a program file that vplc cannot read, or nothing for any other file.
std::string_view foreign_language_of(const fs::path& file) {
  static const std::map<std::string_view, std::set<std::string>> endings{
      {"this kind of ladder", {".LAD"}},
      {"CFC", {".CFC"}},
      {"a sequential function chart", {".SFC"}},
      {"Instruction List", {".IL", ".AWL"}},
      {"Siemens SCL", {".SCL", ".S7DCL"}},
      {"a Rockwell project that is not exported as L5X", {".L5K"}},
      {"a program file of another kind",
       {".IECST", ".IEC", ".POU", ".EXP", ".VAR", ".TYP", ".FUN"}}};
  const std::string ending = upper(file.extension().string());
  if ((ending == ".CPP" || ending == ".PY") && is_in_openplc_part(file, "pous", 2))
    return "a block in C++ or Python";
  for (const auto& [language, own] : endings) {
    if (own.contains(ending)) return language;
  }
  return "";
}

/// What `vplc backup --all` has made or is making: a description, and a folder of backups alone.
bool is_whole_backup(const fs::path& folder) {
  const std::string parent = folder.parent_path().filename();
  if (folder.filename() == "draft" && parent.starts_with("vplc-") && parent.size() == 11)
    return true;
  const fs::path values = folder / "retained-values";
  if (std::error_code unknown; !is_directory(values, unknown)) return false;
  const auto is_description = [](const fs::path& file) { return file.extension() == ".toml"; };
  return std::ranges::any_of(fs::directory_iterator(folder), is_description) &&
         std::ranges::none_of(fs::directory_iterator(values), is_program_file);
}

/// Hidden, a folder of vplc's own copies of programs, or the text that OpenPLC's editor makes of
/// plc.xml.
bool is_passed_over(const fs::path& path) {
  if (path.extension() == ".st" && exists(path.parent_path() / "plc.xml") &&
      (path.stem() == "generated_plc" || path.stem() == "plc" ||
       exists(path.parent_path() / "beremiz.xml"))) {
    return true;
  }
  const std::string name = path.filename();
  // What that editor has built or exported.
  if ((name == "build" || path.extension() == ".xml") && is_openplc_folder(path.parent_path()))
    return true;
  return name.starts_with('.') || is_deployed_copy(path) || is_whole_backup(path) ||
         (path.filename() == "build" && exists(path.parent_path() / "plc.xml"));
}

/// Adds the links to folders, which it does not follow, to `links`.
std::set<fs::path> all_files_in(const fs::path& folder, std::vector<fs::path>& links,
                                std::vector<ForeignFile>* foreign = nullptr) {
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
    } else if (entry->is_regular_file()) {
      if (const std::string_view language = foreign_language_of(entry->path()); !language.empty()) {
        if (foreign != nullptr) {
          foreign->push_back({entry->path(), language});
          continue;
        }
        throw InputError(
            fmt::format("{}: {} is not supported, and the program would run without it; rewrite it "
                        "as Structured Text in a .st file, or move it out of the folder",
                        entry->path().string(), language));
      }
    } else if (!entry->exists() && is_program_file(entry->path())) {
      throw InputError(entry->path().string() + ": this link leads nowhere; mend it, or delete it");
    } else if (entry->is_symlink() && entry->is_directory()) {
      links.push_back(entry->path());
    }
  }
  return files;
}

std::set<fs::path> files_in(const fs::path& folder, std::vector<fs::path>& links,
                            std::vector<ForeignFile>* foreign = nullptr) {
  std::set<fs::path> files = all_files_in(folder, links, foreign);
  drop_excluded(files);
  return files;
}

void require_all_taken(const fs::path& link, const std::vector<fs::path>& files) {
  std::set<fs::path> taken;
  for (const fs::path& file : files) taken.insert(weakly_canonical(file));
  std::vector<fs::path> further;
  for (const fs::path& file : files_in(link, further)) {
    if (taken.contains(canonical(file))) continue;
    throw InputError(
        fmt::format("{}: a link to a folder is not followed, and the program would run without {}; "
                    "name that folder too, or delete the link",
                    link.string(), file.filename().string()));
  }
}

}  // namespace

bool is_twincat_file(const fs::path& file) {
  static const std::set<std::string> endings{".TCPOU", ".TCGVL", ".TCDUT", ".TCIO", ".TCTTO"};
  return endings.contains(upper(file.extension().string()));
}

bool is_openplc_unit(const fs::path& file) {
  const std::string ending = upper(file.extension().string());
  return ending == ".LD" || ending == ".FBD";
}

bool is_openplc_project(const fs::path& file) {
  return file.filename() == "project.json";
}

std::vector<fs::path> expand_folders(const std::vector<fs::path>& paths, Level rules) {
  std::vector<fs::path> files = expand_folders(paths, nullptr);
  // Release 0.7.0 passed these over in a folder, and its plants must keep their programs.
  std::erase_if(files, [&](const fs::path& file) {
    return rules < Level::k0_8 && is_application_file(file) && std::ranges::count(paths, file) == 0;
  });
  return files;
}

std::vector<fs::path> expand_folders(const std::vector<fs::path>& paths,
                                     std::vector<ForeignFile>* foreign) try {
  std::vector<fs::path> files;
  std::vector<fs::path> links;
  for (const fs::path& path : paths) {
    if (std::error_code unknown; is_directory(path, unknown)) {
      const std::set<fs::path> found = files_in(path, links, foreign);
      if (found.empty() && (foreign == nullptr || foreign->empty())) {
        throw InputError(path.string() +
                         ": this folder holds no .st, .TcPOU, .TcGVL, .TcDUT or PLCopen .xml file");
      }
      std::ranges::copy(found, std::back_inserter(files));
    } else if (foreign != nullptr && !foreign_language_of(path).empty()) {
      foreign->push_back({path, foreign_language_of(path)});
    } else {
      files.push_back(path);
    }
  }
  if (foreign != nullptr) std::ranges::sort(*foreign, {}, &ForeignFile::path);
  for (const fs::path& link : links) require_all_taken(link, files);
  return files;
} catch (const fs::filesystem_error& error) {
  throw InputError(error.what());
}

std::vector<fs::path> twincat_projects_in(const fs::path& folder) try {
  std::vector<fs::path> projects;
  std::vector<fs::path> links;
  std::ranges::copy_if(all_files_in(folder, links), std::back_inserter(projects),
                       is_twincat_project);
  return projects;
} catch (const fs::filesystem_error& error) {
  throw InputError(error.what());
}

bool is_deployed_copy(const fs::path& folder) {
  const std::string name = folder.filename();
  return folder.parent_path().filename() == "revisions" && name.size() == 32 &&
         name.find_first_not_of("0123456789abcdef") == std::string::npos;
}

}  // namespace vplc::st
