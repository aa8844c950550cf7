#include "deploy/archive/shared_folder.hpp"

#include <algorithm>
#include <random>

#include "base/file.hpp"
#include "client/client.hpp"
#include "deploy/revision/layout.hpp"
#include "os/synced_file.hpp"

namespace vplc::deploy {
namespace {

namespace fs = std::filesystem;

constexpr std::string_view kProbePrefix = "probe-";

}  // namespace

bool is_another_plants(const Revision& revision, const plant::Plant& local) {
  const std::string own = origin_of(local);
  if (revision.origin.empty() || revision.origin == own || revision.description.empty())
    return false;
  const plant::Plant theirs =
      read_by_any_rules(local.file, revision.description, plant::seated_on({}));
  // A name that is not stated is that of the folder, which may have been moved.
  const bool same_name = theirs.name == local.name;
  if (same_name && revision.origin.ends_with(own.substr(own.find('/')))) return false;
  return std::ranges::none_of(theirs.hosts, [&](const plant::Host& host) {
    return std::ranges::any_of(local.hosts, [&](const plant::Host& other) {
      return host.address == other.address || (same_name && host.name == other.name);
    });
  });
}

Probe::Probe(const fs::path& folder)
    : file_(folder / (std::string(kProbePrefix) + std::to_string(std::random_device()()))) {
  if (fs::create_directories(folder)) os::sync_folder(folder / "..");
  write_file(file_, "");
}

Probe::~Probe() {
  std::error_code ignored;
  fs::remove(file_, ignored);
}

std::set<std::string> probes_in(const fs::path& folder) {
  std::set<std::string> names;
  std::error_code missing;
  for (const fs::path& file : fs::directory_iterator(folder, missing)) {
    if (file.filename().native().starts_with(kProbePrefix)) names.insert(file.filename());
  }
  return names;
}

}  // namespace vplc::deploy
