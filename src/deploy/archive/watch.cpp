#include "deploy/archive/watch.hpp"

#include <fmt/core.h>

#include <condition_variable>
#include <utility>

#include "base/digest.hpp"
#include "base/file.hpp"
#include "deploy/agent/last_start.hpp"
#include "deploy/agent/own_description.hpp"
#include "deploy/archive/archive.hpp"
#include "deploy/archive/etcd_gateway.hpp"
#include "deploy/archive/shared_folder.hpp"
#include "deploy/revision/ancestry.hpp"
#include "os/log.hpp"

namespace vplc::deploy {
namespace {

namespace fs = std::filesystem;

constexpr Duration kLookEvery = std::chrono::milliseconds(250);

Revision get_and_keep(const plant::Plant& local, const Archive& archive, std::uint64_t number,
                      const std::optional<Share>& share = {}) {
  return local.etcd.empty() ? archive.get(number, share)
                            : archive.copy_to(cache_file_of(local), number, share);
}

/// The hosts raise the alarm for that. Any other failure may be this machine's alone.
bool is_outage(const std::exception& error) {
  return dynamic_cast<const ArchiveDown*>(&error) != nullptr;
}

/// The hosts have refused a void one, and run the one before it.
Revision last_not_void(const plant::Plant& local, const Archive& archive, std::uint64_t newest,
                       const std::optional<Share>& share) {
  for (std::uint64_t number = newest;; --number) {
    try {
      return get_and_keep(local, archive, number, share);
    } catch (const VoidRevision& error) {
      os::log(fmt::format("vplc: {}", error.what()));
    }
  }
}

struct Found {
  Revision revision;
  /// The archive's highest number, if the revision is from there.
  std::optional<std::uint64_t> newest;
};

Found find_or_take_copy(const plant::Plant& local, const std::optional<Share>& share,
                        Unsigned policy) {
  try {
    const std::unique_ptr<Archive> archive = archive_of(local, policy);
    const std::uint64_t newest = archive->newest();
    return {last_not_void(local, *archive, newest, share), newest};
  } catch (const std::runtime_error& error) {
    std::optional<Revision> copy = cached(local);
    if (!copy) throw;
    if (!is_outage(error)) {
      os::log(fmt::format("vplc: going by revision {} as it was last read: {}", copy->number,
                          error.what()));
    }
    return {std::move(*copy)};
  }
}

Found find_any(const plant::Plant& local, const std::optional<Share>& share, Unsigned policy) {
  try {
    return find_or_take_copy(local, share, policy);
  } catch (const std::runtime_error& error) {
    os::log(fmt::format("vplc: going by {}, which may not be what runs: {}",
                        local.file.filename().string(), error.what()));
    return {};
  }
}

/// Whether what was found is older than `own`.
bool has_gone_back(const Found& found, const Revision& own) {
  if (repeats_an_ancestor(found.revision, own) || lowers_the_level(found.revision, own))
    return true;
  return found.newest.value_or(found.revision.number) < own.number &&
         !supersedes(found.revision, own);
}

}  // namespace

fs::path cache_file_of(const plant::Plant& local) {
  // Plants can share a cache folder.
  return local.cache_folder / fmt::format("revision-{:.8}.json", hex_digest(local.name));
}

std::optional<Revision> cached(const plant::Plant& local) {
  if (std::optional<Revision> copy = read_copy(cache_file_of(local))) return copy;
  // Where releases up to 0.6.0 kept it.
  std::optional<Revision> copy = read_copy(local.cache_folder / "revision.json");
  return copy && !is_another_plants(*copy, local) ? copy : std::nullopt;
}

Revision newest_or_kept(const plant::Plant& local) {
  return find_or_take_copy(local, Share{}, Unsigned::refuse).revision;
}

Revision newest_known(const plant::Plant& local, const std::optional<Share>& share) {
  Revision revision = find_any(local, share, Unsigned::refuse).revision;
  require_described(revision, local);
  return revision;
}

Revision revision_in_effect(const plant::Plant& local) {
  Revision revision = newest_known(local, Share{});
  if (revision.number == 0) {
    // They may have been lost, while a host on this machine still runs one.
    revision = last_kept(local);
    if (is_another_plants(revision, local)) return {};
    require_described(revision, local);
  }
  return revision;
}

plant::Plant in_effect(const plant::Plant& local, const plant::Wanted& wanted) {
  return plant_of(revision_in_effect(local), local, wanted);
}

std::optional<Revision> kept_if_silent(const plant::Plant& local, Duration time) {
  if (local.etcd.empty() || !EtcdGateway(local).is_silent_for(time)) return std::nullopt;
  return cached(local);
}

Watch::Watch(plant::Plant local, std::optional<FieldCopy> own)
    : local_(std::move(local)), own_(std::move(own)) {
  std::error_code read_only;
  if (!local_.etcd.empty()) fs::create_directories(local_.cache_folder, read_only);
  const Unsigned policy = own_ ? Unsigned::refuse_as_field : Unsigned::refuse;
  Found found = find_any(local_, {}, policy);
  if (!own_) require_described(found.revision, local_);
  failing_ = !found.newest;
  const Revision stored = own_ ? own_->read(local_) : Revision{};
  if (has_gone_back(found, stored)) {
    os::log(fmt::format("vplc: going by revision {} in {}", stored.number, own_->file().string()));
    found.revision = stored;
    failing_ = true;
  }
  first_ = std::move(found.revision);
  position_ = {.last = head_only(first_)};
  if (first_.number != stored.number || identity_of(first_) != identity_of(stored))
    position_.unstored = first_;
  store();
  const std::shared_ptr<const Archive> archive = archive_of(local_, policy);
  thread_ = repeat(kLookEvery, [this, archive] {
    try {
      store();
      look(*archive);
    } catch (const std::exception& error) {
      failing_ = true;
      if (!is_outage(error)) say_why_it_stays(error.what());
    }
  });
}

void Watch::look(const Archive& archive) {
  // An archive may have been replaced while it did not answer.
  const std::uint64_t before = std::exchange(position_.seen, 0);
  const std::uint64_t newest = archive.newest();
  const bool hosts_went_back = newest < position_.last.number && newest == revision_of_hosts_;
  if ((newest != before && newest != 0) || hosts_went_back) {
    Revision revision = archive.get(newest);
    if (hosts_went_back ||
        (supersedes(revision, position_.last) && !lowers_the_level(revision, position_.last))) {
      if (!local_.etcd.empty()) archive.copy_to(cache_file_of(local_), newest, Share{});
      position_.unstored = revision;
      store();
      position_.last = head_only(revision);
      const std::scoped_lock lock(mutex_);
      news_ = std::move(revision);
    }
  }
  position_.seen = newest;
  failing_ = newest < position_.last.number;
  if (!failing_ || !own_) return;
  say_why_it_stays(fmt::format(
      "{} ends at revision {}. If the hosts have gone back too, delete {} and restart this field",
      archive.place(), newest, own_->file().string()));
}

void Watch::store() try {
  if (own_ && position_.unstored) own_->write(*position_.unstored);
  position_.unstored.reset();
  has_stored_ = true;
} catch (const std::system_error& error) {
  if (has_stored_.exchange(false))
    os::log(fmt::format("vplc: this field cannot store its revision: {}", error.what()));
}

void Watch::say_why_it_stays(const std::string& cause) {
  if (std::exchange(position_.said, cause) == cause) return;
  os::log(fmt::format("vplc: staying at revision {}: {}", position_.last.number, cause));
}

std::optional<Revision> Watch::take() {
  const std::scoped_lock lock(mutex_);
  return std::exchange(news_, std::nullopt);
}

std::jthread repeat(Duration interval, std::function<void()> action, bool also_at_once) {
  return std::jthread([=, action = std::move(action)](const std::stop_token& stop) {
    if (also_at_once) action();
    std::mutex idle;
    std::unique_lock lock(idle);
    std::condition_variable_any never;
    while (!never.wait_for(lock, stop, interval, [&] { return stop.stop_requested(); })) action();
  });
}

}  // namespace vplc::deploy
