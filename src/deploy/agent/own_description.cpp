#include "deploy/agent/own_description.hpp"

#include <fmt/core.h>

#include "base/error.hpp"
#include "base/file.hpp"
#include "base/utc.hpp"
#include "deploy/agent/last_start.hpp"
#include "deploy/archive/watch.hpp"
#include "deploy/revision/layout.hpp"
#include "os/log.hpp"

namespace vplc::deploy {
namespace {

namespace fs = std::filesystem;

/// Beside the file, since one with a mistake may not say where its other folders are.
fs::path copy_of(const fs::path& file) {
  return file.parent_path() / fmt::format(".{}.deployed", file.filename().native());
}

OwnDescription read_as(const fs::path& file, std::string text, const plant::Wanted& wanted) {
  plant::Plant plant = read_by_any_rules(file, text, wanted);
  return {std::move(text), std::move(plant)};
}

std::optional<OwnDescription> last_deployed(const fs::path& file, const plant::Wanted& wanted) {
  try {
    // Its copies of EDS files count, whatever has become of those files.
    OwnDescription own = read_as(file, read_file(copy_of(file), SIZE_MAX), wanted);
    if (newest_or_kept(own.plant).number > 0) return own;
  } catch (const std::runtime_error&) {
    // The mistake in the file itself is the one to report.
  }
  return std::nullopt;
}

}  // namespace

OwnDescription read_edited(const fs::path& file, const plant::Wanted& wanted) {
  return read_as(file, plant::read_text(file), wanted);
}

OwnDescription read_own(const fs::path& file, const plant::Wanted& wanted) {
  try {
    return read_edited(file, wanted);
  } catch (const InputError& mistake) {
    std::optional<OwnDescription> own = last_deployed(file, wanted);
    if (!own) throw;
    os::log(
        fmt::format("vplc: going by the description as it was last deployed: {}", mistake.what()));
    return std::move(*own);
  }
}

void require_described(const Revision& revision, const plant::Plant& local) {
  const auto is_stated = [&](const plant::Host& host) {
    return revision.description.find('"' + format_address(host.address)) != std::string::npos;
  };
  // The search spares most commands the reading of a second description.
  if (revision.description.empty() || std::ranges::any_of(local.hosts, is_stated) ||
      exists(copy_of(local.file))) {
    return;
  }
  const plant::Plant theirs = read_beside(local, revision.description, plant::seated_on({}));
  bool has_namesake = false;
  for (const plant::Host& host : theirs.hosts) {
    if (std::ranges::count(local.hosts, host.address, &plant::Host::address) > 0) return;
    has_namesake |= std::ranges::count(local.hosts, host.name, &plant::Host::name) > 0;
  }
  if (!has_namesake && !local.etcd.empty()) return;  // All its hosts have been replaced since.
  throw InputError(fmt::format(
      "{} shares no host's address with revision {}, so this would reach another plant than the "
      "one described. For a separate plant, delete its `revisions` folder and the key `etcd`. "
      "Otherwise put the addresses back until you deploy them",
      local.file.string(), revision.number));
}

std::string unheeded_data_folder(const Revision& revision, const plant::Plant& local,
                                 const std::string& host) {
  // The search spares most hosts a second reading.
  if (revision.description.find("data") == std::string::npos) return "";
  const plant::Plant deployed =
      read_by_any_rules(local.file, revision.description, plant::seated_on({}));
  const auto theirs = std::ranges::find(deployed.hosts, host, &plant::Host::name);
  const auto own = std::ranges::find(local.hosts, host, &plant::Host::name);
  if (theirs == deployed.hosts.end() || own == local.hosts.end()) return "";
  // A path that this machine's file states is its own choice.
  const bool is_default =
      fs::weakly_canonical(fs::absolute(own->data_folder)) ==
      fs::weakly_canonical(fs::absolute(local.file).parent_path() / "data" / host);
  return is_default && theirs->data_folder != own->data_folder ? theirs->data_folder.string() : "";
}

void require_plain_name(const plant::Plant& local) {
  if (local.etcd.empty() || local.name.find('/') == std::string::npos) return;
  throw InputError(
      fmt::format("the name '{}' has a slash, so its keys in etcd could lie among another plant's. "
                  "Choose one without",
                  local.name));
}

void require_fit_name(const plant::Plant& local) {
  if (local.etcd.empty()) return;
  require_plain_name(local);
  std::string text = last_kept(local).description;
  if (text.empty() && exists(copy_of(local.file))) text = read_file(copy_of(local.file), SIZE_MAX);
  if (text.empty()) return;
  plant::Plant former = read_by_any_rules(local.file, text, plant::seated_on({}));
  const auto is_shared = [&](const plant::Host& host) {
    return std::ranges::count(local.hosts, host.address, &plant::Host::address) > 0;
  };
  if (former.name == local.name || std::ranges::none_of(former.hosts, is_shared)) return;
  former.etcd = local.etcd;
  former.keys_folder = local.keys_folder;
  const std::unique_ptr<Archive> archive = archive_of(former);
  if (archive->newest() == 0) return;
  throw std::runtime_error(fmt::format(
      "nothing was changed: the plant's `name` was '{}', and each machine finds the revisions by "
      "the one in its own file. Put it back. Or stop the plant, change it on every machine, delete "
      "all in {}, and deploy with --stopped on a host's machine",
      former.name, archive->place()));
}

void keep_deployed(const OwnDescription& own) {
  try {
    replace_file(copy_of(own.plant.file), own.text);
  } catch (const std::system_error&) {
    // The deploy is done all the same. A file in a read-only folder is not edited in place.
  }
}

}  // namespace vplc::deploy
