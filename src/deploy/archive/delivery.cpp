#include "deploy/archive/delivery.hpp"

#include <fmt/core.h>
#include <sys/stat.h>
#include <unistd.h>

#include "base/file.hpp"
#include "deploy/agent/last_start.hpp"
#include "deploy/archive/field_copy.hpp"
#include "deploy/revision/ancestry.hpp"
#include "os/synced_file.hpp"
#include "st/runtime/temporary_folder.hpp"

namespace vplc::deploy {
namespace {

namespace fs = std::filesystem;

/// The host could not change what another user has made there.
bool is_own(const fs::path& folder) {
  struct stat found {};
  return stat(folder.c_str(), &found) == 0 && found.st_uid == geteuid();
}

}  // namespace

bool Delivery::reach(const plant::Host& host, const std::string& controller) {
  const auto [entry, is_new] = hosts_.try_emplace(host.name);
  if (is_new) entry->second = leave_with(host);
  if (!entry->second) return false;
  const Revision& own = *entry->second;
  if (own.number == newest_.number && identity_of(own) == identity_of(newest_)) return true;
  return own.description == newest_.description && own.controllers.contains(controller) &&
         newest_.controllers.contains(controller) && !newest_.stopped_by.contains(controller) &&
         own.controllers.at(controller) == newest_.controllers.at(controller);
}

std::optional<Revision> Delivery::leave_with(const plant::Host& host) const try {
  const fs::path data = data_folder_in_use(plant_, host);
  if (is_yet_to_run_ && !exists(data)) return head_only(newest_);
  const fs::path folder = data / "revisions";
  const std::unique_ptr<Archive> kept = folder_archive(folder);
  Revision own = kept->get(kept->newest());
  if (!supersedes(newest_, own) || !is_own(data)) return own;
  fs::create_directory(folder);
  leave_code(host.name, *kept);
  replace_file(delivered_in(folder), archive_.read(newest_.number), os::sync_file);
  os::sync_folder(folder);
  os::sync_folder(data);
  return head_only(newest_);
} catch (const std::runtime_error&) {
  return std::nullopt;
}

void Delivery::leave_code(const std::string& host, Archive& kept) const {
  std::vector<std::uint32_t> seated = plant_.all_controllers();
  std::erase_if(seated, [&](std::uint32_t index) {
    return std::ranges::none_of(plant_.controllers[index].seats, [&](std::uint32_t seat) {
      return plant_.hosts[seat].name == host;
    });
  });
  const st::TemporaryFolder sources;
  for (const auto& [name, program] : compile_accepted(plant_, newest_, seated, sources.path())) {
    const std::string& id = program->machine_code().id;
    if (!kept.get_code(id).empty()) continue;
    if (const std::string parcel = archive_.get_code(id); !parcel.empty())
      kept.put_code(id, parcel);
  }
}

fs::path delivered_in(const fs::path& folder) {
  return folder / "delivered.json";
}

bool take_delivery(const fs::path& folder, const Revision& own) {
  const std::optional<Revision> delivered = read_copy(delivered_in(folder));
  if (!delivered || !supersedes(*delivered, own) || lowers_the_level(*delivered, own)) return false;
  if (own.number > 0 && std::ranges::count(delivered->ancestors, identity_of(own)) == 0) {
    throw ArchiveDown(fmt::format(
        "a deploy has left it revision {}, which does not follow from its own, so it needs etcd",
        delivered->number));
  }
  fs::rename(delivered_in(folder), folder / fmt::format("{}.json", delivered->number));
  os::sync_folder(folder);
  return true;
}

void drop_delivery(const fs::path& folder) {
  std::error_code read_only;
  fs::remove(delivered_in(folder), read_only);
}

}  // namespace vplc::deploy
