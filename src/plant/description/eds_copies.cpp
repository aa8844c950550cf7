#include "plant/description/eds_copies.hpp"

#include <sstream>

#include "plant/description/eds_files.hpp"
#include "plant/description/toml_text.hpp"

namespace vplc::plant {
namespace {

constexpr std::string_view kEdsCopyEnds = "\n\"\"\"\n";

struct Copy {
  std::string table;
  std::string content;
};

std::map<std::string, Copy> take_out(std::string& description) {
  std::map<std::string, Copy> copies;
  for (std::size_t at = 0; (at = description.find(kEdsCopyBegins, at)) != std::string::npos;) {
    const std::size_t end = description.find(kEdsCopyEnds, at);
    if (end == std::string::npos) break;
    const std::string whole = description.substr(at, end + kEdsCopyEnds.size() - at);
    const toml::table copy = parse_toml("eds_file", whole);
    const auto table = copy[copy.contains("gsdml_file") ? "gsdml_file" : "eds_file"][0];
    const std::string_view text = table["text"].value_or(std::string_view("\n"));
    copies[table["name"].value_or("")] = {whole, bytes_of_copy(text.substr(0, text.size() - 1))};
    description.erase(at, whole.size());
  }
  return copies;
}

}  // namespace

std::map<std::string, std::string> take_out_eds_copies(std::string& description) {
  std::map<std::string, std::string> files;
  for (auto& [name, copy] : take_out(description)) files[name] = std::move(copy.content);
  return files;
}

std::set<std::string> borrow_eds_copies(const std::filesystem::path& file, std::string& description,
                                        std::string lender) {
  std::string rest = description;
  const std::map<std::string, Copy> own = take_out(rest);
  std::set<std::string> names;
  for (const auto& [name, copy] : take_out(lender)) {
    if (own.contains(name) || exists(file.parent_path() / name) ||
        rest.find(name) == std::string::npos)
      continue;
    description += copy.table;
    names.insert(name);
  }
  append_eds_files(file, description);
  return names;
}

std::string bare_description(const std::filesystem::path& file, std::string_view description) {
  const toml::table whole = parse_toml(file, description);
  toml::table bare = toml::parse(
      "controller = [{ name = 'none', period = '1s', program = 'none.st', standbys = 0 }]");
  for (const char* const key : {"name", "keys", "cache", "revisions", "etcd", "networks", "host"}) {
    if (const toml::node* const value = whole.get(key)) bare.insert(key, *value);
  }
  std::ostringstream text;
  text << bare;
  return text.str();
}

}  // namespace vplc::plant
