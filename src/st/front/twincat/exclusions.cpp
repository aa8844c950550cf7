#include "st/front/twincat/exclusions.hpp"

#include <algorithm>

#include "base/error.hpp"
#include "base/file.hpp"
#include "st/front/xml/xml_file.hpp"
#include "st/limits.hpp"

namespace vplc::st {

namespace fs = std::filesystem;

bool is_twincat_project(const fs::path& file) {
  return upper(file.extension().string()) == ".PLCPROJ";
}

void Exclusions::read(std::string_view text, std::uint32_t file) {
  const XmlFile xml(text, file);
  for (const pugi::xml_node group : xml.root().children("ItemGroup")) {
    for (const pugi::xml_node item : group) {
      const pugi::xml_text mark = item.child("ExcludeFromBuild").text();
      if (mark.empty()) continue;
      std::string name = upper(item.attribute("Include").value());
      std::ranges::replace(name, '\\', '/');
      if (std::string_view(item.name()) != "SubObject") {
        paths_[name] = mark.as_bool();
      } else if (mark.as_bool()) {
        members_.insert(name);
      }
    }
  }
}

/// The nearest mark decides.
bool Exclusions::has_file(fs::path path) const {
  for (; path.has_relative_path(); path = path.parent_path()) {
    if (const auto mark = paths_.find(upper(path.string())); mark != paths_.end())
      return mark->second;
  }
  return false;
}

Exclusions exclusions_of(const fs::path& project, const std::string& content) try {
  Exclusions excluded;
  excluded.read(plain_text(content, project.string()), 0);
  return excluded;
} catch (const CompileError& error) {
  throw InputError(fmt::format("{}:{}: {}", project.string(), error.position.line, error.message));
}

void drop_excluded(std::set<fs::path>& files) {
  std::vector<fs::path> projects;
  std::ranges::copy_if(files, std::back_inserter(projects), is_twincat_project);
  for (const fs::path& project : projects) {
    const Exclusions excluded = exclusions_of(project, read_file(project, kMaxExportBytes));
    std::erase_if(files, [&](const fs::path& file) {
      return excluded.has_file(file.lexically_relative(project.parent_path()));
    });
    if (!excluded.has_members()) files.erase(project);
  }
}

}  // namespace vplc::st
