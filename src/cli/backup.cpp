// The commands that save retained values in files, and put them back.
#include "api/backup.hpp"

#include <fcntl.h>
#include <fmt/chrono.h>
#include <sys/file.h>

#include <atomic>
#include <fstream>

#include "base/error.hpp"
#include "base/file.hpp"
#include "base/parallel.hpp"
#include "cli/session.hpp"
#include "cli/single_copy.hpp"
#include "cli/survey.hpp"
#include "client/limits.hpp"
#include "deploy/archive/archive.hpp"
#include "deploy/revision/plant_copy.hpp"
#include "os/descriptor.hpp"
#include "os/synced_file.hpp"
#include "st/runtime/temporary_folder.hpp"

namespace vplc::cli {
namespace {

namespace fs = std::filesystem;

/// In a backup of the whole plant, it has a file for each controller.
constexpr std::string_view kValuesFolder = "retained-values";
/// It lies beside the draft of such a backup.
constexpr std::string_view kDraftMark = "unfinished-backup";
/// Each call mostly waits for a scan. A host has room for other clients beside so many.
constexpr std::size_t kCallsForAHost = client::kMaxLocalCalls / 4;
constexpr std::size_t kMostCallsAtOnce = 128;

std::string plant_file;
std::string controller_name;
std::string file;
std::string folder;
std::string from;
bool partial = false;
bool by_position = false;

/// A backup's name ends as a program's does, so one slip could otherwise destroy a program.
void require_no_other_file() {
  std::string line;
  if (!std::filesystem::is_regular_file(file) || !std::getline(std::ifstream(file), line)) return;
  const std::optional<std::string> owner = api::other_owner(line, "");
  if (!owner) throw InputError(file + " exists, and is not a backup: choose another name");
  if (*owner != controller_name) {
    throw InputError(fmt::format("{} is a backup of {}: choose another name", file, *owner));
  }
}

/// An earlier backup stays until this one is on the disk.
void save(const std::string& text) {
  const fs::file_status earlier = fs::status(file);
  if (exists(earlier) && !is_regular_file(earlier)) return write_file(file, text);
  const fs::path target = fs::weakly_canonical(fs::absolute(file));
  replace_file(target, text, [&](const fs::path& draft) {
    if (exists(earlier)) fs::permissions(draft, earlier.permissions());
    os::sync_file(draft);
  });
  os::sync_folder(target.parent_path());
}

std::string text_of(const std::string& name, const client::Reply& reply) {
  return fmt::format("{}{}{}{}, at {:%F %T} UTC.\n{}", api::kBackupHeading, name, api::kAfterOwner,
                     reply.scan.cycle, fmt::gmtime(std::time(nullptr)), reply.values.at(0));
}

/// Says whether the whole plant is meant.
bool is_for_all() {
  if (folder.empty() ? file.empty() : !controller_name.empty()) {
    throw InputError("give either CONTROLLER and FILE, or --all FOLDER");
  }
  return !folder.empty();
}

/// One that fails is named, and holds up no other. Returns how many were done.
std::size_t for_each_controller(const Session& session, const std::vector<std::uint32_t>& indexes,
                                const std::function<std::string(std::uint32_t)>& job) {
  const client::PlantStatus status = session.client.status();
  if (!status.refusals.empty() && status.busy.empty())
    throw std::runtime_error(status.refusals.front());
  if (std::ranges::none_of(status.hosts, &std::optional<client::HostReport>::has_value)) {
    throw std::runtime_error("no host answers, so the plant may be stopped");
  }
  std::map<std::optional<std::uint32_t>, std::size_t> seen;
  std::map<std::pair<std::optional<std::uint32_t>, std::size_t>, std::vector<std::uint32_t>> dealt;
  for (const std::uint32_t index : indexes) {
    const std::optional<std::uint32_t> host = status.controllers[index].primary;
    dealt[{host, seen[host]++ % kCallsForAHost}].push_back(index);
  }
  std::vector<std::vector<std::uint32_t>> queues;
  queues.reserve(dealt.size());
  for (auto& [caller, queue] : dealt) queues.push_back(std::move(queue));
  std::atomic<std::size_t> done = 0;
  const auto work_off = [&](std::size_t at) {
    for (const std::uint32_t index : queues[at]) {
      const std::string& name = session.plant.controllers[index].name;
      try {
        // A call would look for its primary in vain, for seconds.
        if (status.controllers[index].state == client::State::lost) {
          throw std::runtime_error("no host that answers has a copy of it");
        }
        if (const std::string said = job(index); !said.empty()) fmt::print("{}: {}\n", name, said);
        ++done;
      } catch (const std::runtime_error& error) {
        fmt::print(stderr, "vplc: {}: {}\n", name, error.what());
      }
    }
  };
  in_parallel(queues.size(), work_off, kMostCallsAtOnce);
  return done;
}

/// Throws unless the draft then has what the hosts run.
deploy::PlantCopy copy_running_plant(const fs::path& draft) {
  const plant::Plant own = deploy::read_own(plant_file, plant::seated_on({})).plant;
  deploy::Revision known;
  try {
    const std::unique_ptr<deploy::Archive> archive = deploy::archive_of(own);
    known = archive->get(archive->newest(), deploy::Share{});
  } catch (const deploy::ArchiveDown&) {
    // An operator's machine has no key for etcd.
  }
  const std::optional<std::string> stored = stored_revision_of_hosts(own, known);
  if (stored && stored->empty()) {
    throw std::runtime_error(
        "the hosts run a revision which is not among the revisions here, and do not give it");
  }
  return deploy::copy_plant(plant_file, draft, stored.value_or(""));
}

/// The values come last, since a folder without them is not taken for a backup.
void move_contents(const fs::path& draft, const fs::path& target) {
  for (const fs::path& each : std::vector<fs::path>{fs::directory_iterator(draft), {}}) {
    if (each.filename() != kValuesFolder) fs::rename(each, target / each.filename());
  }
  os::sync_folder(target);
  fs::rename(draft / kValuesFolder, target / kValuesFolder);
}

/// A backup holds a lock on its draft's folder for as long as it runs. Invalid if another has it.
os::Descriptor lock_of(const fs::path& temporary) {
  os::Descriptor handle(open(temporary.c_str(), O_RDONLY | O_DIRECTORY | O_CLOEXEC));
  return flock(handle.get(), LOCK_EX | LOCK_NB) == 0 ? std::move(handle) : os::Descriptor();
}

/// Deletes what an interrupted backup has left, if the folder has nothing else.
void clear_away_draft(const fs::path& target) {
  if (!is_directory(target)) return;
  const std::vector<fs::path> all{fs::directory_iterator(target), {}};
  if (all.size() != 1 || !all.front().filename().native().starts_with("vplc-") ||
      !exists(all.front() / kDraftMark))
    return;
  if (lock_of(all.front()).get() >= 0) fs::remove_all(all.front());
}

/// It is a backup only once it is whole and on the disk, and never replaces anything.
int back_up_all() {
  const fs::path target = fs::weakly_canonical(fs::absolute(folder) / "x").parent_path();
  clear_away_draft(target);
  if (exists(target) && !(is_directory(target) && is_empty(target))) {
    throw InputError(folder + " exists, and is not an empty folder: choose another name");
  }
  // A folder that exists may be a mount point, or the only place where this user may write.
  const fs::path place = exists(target) ? target : target.parent_path();
  fs::create_directories(place);
  const st::TemporaryFolder temporary(place);
  const os::Descriptor lock = lock_of(temporary.path());
  write_file(temporary.path() / kDraftMark, "");
  const fs::path draft = temporary.path() / "draft";
  fs::create_directory(draft);
  deploy::PlantCopy copy;
  bool has_plant = true;
  try {
    copy = copy_running_plant(draft);
  } catch (const InputError&) {
    throw;
  } catch (const std::runtime_error& error) {
    // The values cannot be had from anywhere else, so they are saved all the same.
    has_plant = false;
    fs::remove_all(draft);
    copy = {running_plant(plant_file, plant::every_controller),
            fmt::format("It lacks the description, the programs, and any controller that is not "
                        "known here, because {}",
                        error.what())};
  }
  fs::create_directories(draft / kValuesFolder);
  const Session session(deploy::as_healed(std::move(copy.plant)), plant::Access::read_only);
  const std::vector<std::uint32_t> all = session.plant.all_controllers();
  const std::size_t saved = for_each_controller(session, all, [&](std::uint32_t controller) {
    const std::string& name = session.plant.controllers[controller].name;
    const client::Reply reply = require_done(session.client.backup(controller));
    replace_file(draft / kValuesFolder / (name + ".st"), text_of(name, reply));
    return reply.message;
  });
  for (const fs::path& each : fs::recursive_directory_iterator(draft)) {
    (is_directory(each) ? os::sync_folder : os::sync_file)(each);
  }
  os::sync_folder(draft);
  place == target ? move_contents(draft, target) : fs::rename(draft, target);
  os::sync_folder(place);
  fmt::print("Saved {} of {} controllers in {}\n{}\nIt has no keys, so keep a copy of those too.\n",
             saved, all.size(), folder, copy.contents);
  return has_plant && saved == all.size() ? kDone : kFailed;
}

int back_up() {
  if (is_for_all()) return back_up_all();
  require_no_other_file();
  const Session session(plant_file, plant::Access::read_only);
  const client::Reply reply =
      require_done(session.client.backup(session.plant.controller_index(controller_name)));
  save(text_of(controller_name, reply));
  fmt::print("Saved cycle {} of {} in {}\n", reply.scan.cycle, controller_name, file);
  if (!reply.message.empty()) fmt::print(stderr, "{}\n", reply.message);
  return kDone;
}

/// The text to send, once it is known to be meant for that controller.
std::string read_values(const std::string& path, const std::string& name) {
  std::string text(plain_text(read_file(path, client::kMaxValueBytes), path));
  if (const auto owner = api::other_owner(text, from.empty() ? name : from)) {
    throw InputError(fmt::format(
        "{0} is a backup of {1}, not of {2}, so nothing was restored. To give {3} those values "
        "all the same: vplc restore {4} {3} {0} --from {1}",
        path, *owner, from.empty() ? name : from, name, plant_file));
  }
  // The host makes the same check.
  for (std::size_t at = 0;
       !from.empty() && (at = text.find(api::kBackupHeading, at)) != text.npos;) {
    text.replace(at, api::kBackupHeading.size(), "// ");
  }
  return text;
}

/// The reply is done or unsaved.
client::Reply send_values(const Session& session, std::uint32_t controller, const std::string& path,
                          const std::string& text, bool is_in_order) {
  client::Reply reply = session.client.restore(
      controller, is_in_order ? fmt::format("{}\n{}\n", text, api::kByPosition) : text, partial);
  if (reply.message.starts_with(fmt::format("{}:", api::kBackupName))) {
    reply.message.replace(0, api::kBackupName.size(), path);
  }
  if (!reply.unsaved)
    warn_of_single_copy(require_done(reply), session.plant.controllers[controller].name);
  return reply;
}

/// Every file is read and checked before any is sent.
int restore_all() {
  if (!from.empty()) throw InputError("--from is for one controller, and does not go with --all");
  const fs::path values = fs::path(folder) / kValuesFolder;
  if (!is_directory(values)) throw InputError(folder + " was not made by `vplc backup --all`");
  const Session session(plant_file, plant::Access::operate);
  std::set<fs::path> unused{fs::directory_iterator(values), {}};
  std::vector<std::uint32_t> indexes;
  std::vector<std::string> texts(session.plant.controllers.size());
  const auto path_of = [&](std::uint32_t controller) {
    return values / (session.plant.controllers[controller].name + ".st");
  };
  std::string unsaved;
  for (const std::uint32_t controller : session.plant.all_controllers()) {
    const std::string& name = session.plant.controllers[controller].name;
    if (unused.erase(path_of(controller)) == 0) {
      unsaved += fmt::format("{}: not in the backup, and so unchanged\n", name);
      continue;
    }
    texts[controller] = read_values(path_of(controller), name);
    indexes.push_back(controller);
  }
  std::erase_if(unused, [](const fs::path& path) { return path.extension() != ".st"; });
  if (indexes.empty()) throw InputError(folder + " has no values of this plant's controllers");
  if (!unused.empty() && !partial) {
    throw InputError(fmt::format(
        "nothing was restored, because the plant has no controller for {}. Such files: {}. "
        "--partial restores the others",
        unused.begin()->string(), unused.size()));
  }
  for (const fs::path& path : unused)
    fmt::print("{}: left out, as the plant has no such controller\n", path.string());
  fmt::print("{}", unsaved);
  const std::set<std::string> unedited = deploy::unedited_since(folder, session.plant);
  std::atomic<int> status = kDone;
  const std::size_t restored =
      for_each_controller(session, indexes, [&](std::uint32_t controller) -> std::string {
        const std::string& text = texts[controller];
        // The backup of a program that retains nothing is a heading alone.
        if (text.starts_with(api::kBackupHeading) && text.find('\n') == text.size() - 1)
          return "It has no values to restore";
        const client::Reply reply = send_values(
            session, controller, path_of(controller), text,
            by_position || unedited.contains(session.plant.controllers[controller].name));
        if (reply.unsaved) status = kNotSaved;
        return reply.message;
      });
  fmt::print("Controllers restored: {} of {}\n", restored, indexes.size());
  return restored == indexes.size() ? status.load() : kFailed;
}

int restore() {
  if (is_for_all()) return restore_all();
  const Session session(plant_file, plant::Access::operate);
  const std::uint32_t controller = session.plant.controller_index(controller_name);
  const client::Reply reply =
      send_values(session, controller, file, read_values(file, controller_name), by_position);
  fmt::print("{}\n", reply.message);
  return reply.unsaved ? kNotSaved : kDone;
}

const Argument kController{"CONTROLLER", &controller_name, "The controller's name"};

const Registration kBackup({
    "backup",
    "Save a controller's retained values in a text file, or the whole plant in a folder",
    {
        plant_argument(plant_file),
        kController,
        {"FILE", &file, "The file to write"},
        {"--all", &folder,
         "Save every controller's values, the description and the programs in this new folder"},
    },
    back_up,
});

const Registration kRestore({
    "restore",
    "Set retained values from a backup, each controller's in one scan",
    {
        plant_argument(plant_file),
        kController,
        {"FILE", &file, "The backup"},
        {"--all", &folder, "Restore every controller from this folder of `vplc backup --all`"},
        {"--from", &from, "Allow a backup of this other controller"},
        {"--partial", &partial, "Restore the values that fit, even if others do not"},
        {"--by-position", &by_position,
         "The backup has its elements and addresses in the order that the program wants now"},
    },
    restore,
});

}  // namespace
}  // namespace vplc::cli
