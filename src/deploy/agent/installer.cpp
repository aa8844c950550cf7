#include "deploy/agent/installer.hpp"

#include <fmt/format.h>
#include <malloc.h>

#include <future>
#include <utility>

#include "base/digest.hpp"
#include "base/error.hpp"
#include "base/utc.hpp"
#include "deploy/agent/choice.hpp"
#include "deploy/agent/level_of_files.hpp"
#include "deploy/agent/peers.hpp"
#include "deploy/agent/replacement.hpp"
#include "deploy/agent/started_since.hpp"
#include "deploy/archive/acceptance.hpp"
#include "deploy/archive/delivery.hpp"
#include "deploy/archive/in_force.hpp"
#include "deploy/archive/watch.hpp"
#include "deploy/plan/device_moves.hpp"
#include "deploy/plan/lost_seats.hpp"
#include "deploy/plan/shapes.hpp"
#include "deploy/revision/ancestry.hpp"
#include "deploy/revision/base64.hpp"
#include "deploy/revision/packing.hpp"
#include "deploy/rollout/rollout.hpp"
#include "host/format.hpp"
#include "host/spec.hpp"
#include "os/clock.hpp"
#include "os/log.hpp"
#include "os/memory.hpp"
#include "os/spare_memory.hpp"
#include "plant/description/link_rings.hpp"
#include "plant/description/stand_in.hpp"
#include "plant/description/stop_values.hpp"

namespace vplc::deploy {
namespace {

constexpr Duration kLongestWaitForFields = 4 * kWordOfArchive;
constexpr Duration kLookEvery = std::chrono::seconds(1);
constexpr Duration kAcceptEvery = std::chrono::seconds(30);
/// A deploy asks every host for its holdings, so they are kept small.
constexpr std::ptrdiff_t kAncestorsTold = 100;

std::filesystem::path data_folder_of(const plant::Plant& local, const std::string& host_name) {
  const bool known = std::ranges::count(local.hosts, host_name, &plant::Host::name) > 0;
  const plant::Plant plant =
      known ? local : plant_of(newest_or_kept(local), local, plant::seated_on({}));
  return plant.hosts[plant.host_index(host_name)].data_folder;
}

std::uint64_t mark_of(const std::string& controller,
                      const std::map<std::string, std::uint64_t>& marks) {
  const auto found = marks.find(controller);
  return found != marks.end() ? found->second : 0;
}

std::string advice_on(const plant::Plant& now, const plant::Plant& next, std::uint32_t running,
                      std::uint64_t revision) {
  const auto found = std::ranges::find(now.controllers, running, &plant::Controller::id);
  const std::string name = found != now.controllers.end() ? found->name : "a controller";
  if (next.has_controller(running)) {
    return fmt::format("revision {} rebuilds {}, which is running. Stop it, with `vplc stop`",
                       revision, name);
  }
  return fmt::format("revision {} removes {}, which is running. Roll back, and stop it first",
                     revision, name);
}

bool restarts_unasked(const plant::Plant& plant, const std::string& name) {
  const auto found = std::ranges::find(plant.controllers, name, &plant::Controller::name);
  return found != plant.controllers.end() && found->restarts_unasked;
}

/// For a host whose copies were lost with the archive, so that it has none to compare with.
void require_seats_kept(const std::filesystem::path& data_folder, const Revision& revision,
                        const plant::Plant& plant) {
  const std::optional<std::string> loss = seat_lost_since_revision(data_folder, plant);
  if (!loss) return;
  throw InputError(fmt::format(
      "revision {} gives other seats than this host's last did: {}. To keep them, delete the "
      "revisions, also in the data folders, give each controller its former `hosts`, and deploy "
      "again. To give them up, start once with --accept-loss",
      revision.number, *loss));
}

/// A refused file keeps only its own controller off. But a host that can run none of its files is
/// of no use, so it throws the compiler's messages.
void require_a_program(const plant::Plant& plant, const std::vector<std::uint32_t>& seated) {
  const auto is_refused = [&](std::uint32_t index) {
    return plant::refusal_of(plant::load_with_stand_ins(plant, {index}).front()).has_value();
  };
  if (std::ranges::all_of(seated, is_refused)) plant::load_programs(plant, seated);
}

std::string text_of_lowering(std::uint64_t number, const Archive& archive) {
  return fmt::format(
      "revision {} in {} was recorded by an earlier release than the plant is committed to, so "
      "only "
      "its stops count. Run `vplc deploy` of this release, with operate.token",
      number, archive.place());
}

/// For Holdings::stored_at. A copy of the file can only make it later.
std::string stored_at(const std::filesystem::path& folder, const Revision& revision) {
  std::error_code missing;
  const auto time = last_write_time(folder / fmt::format("{}.json", revision.number), missing);
  return missing ? ""
                 : format_utc_seconds(std::chrono::file_clock::to_sys(time).time_since_epoch());
}

}  // namespace

Installer::Installer(OwnDescription own, std::string host_name,
                     const std::filesystem::path& data_folder,
                     const std::filesystem::path& revisions_folder, bool accept_loss)
    : host_name_(std::move(host_name)),
      own_description_(std::move(own.text)),
      local_(with_archive(std::move(own.plant), revisions_folder)),
      data_folder_(data_folder.empty() ? data_folder_of(local_, host_name_) : data_folder),
      folder_(data_folder_ / "revisions"),
      archive_(archive_of(local_)),
      kept_(folder_archive(folder_)),
      accept_loss_(accept_loss),
      has_described_data_(data_folder.empty()) {
  if (const auto before = deserted_data_folder(local_, host_name_, data_folder_);
      before && has_described_data_ && !accept_loss_) {
    throw InputError(
        fmt::format("its data folder is now {}, but its retained values are in {}. Copy that "
                    "folder's contents. "
                    "To give them up, start once with --accept-loss",
                    data_folder_.string(), *before));
  }
  host::claim_data_folder(local_, data_folder_);
  attempt([&] { archive_->require_signatures(); });
  std::optional<Revision> fetched;
  bool is_down = false;
  attempt([&] {
    try {
      fetched = fetch();
    } catch (const ArchiveDown&) {
      is_down = true;
      throw;
    }
  });
  began_without_archive_ = !trouble_.empty();
  began_with_news_ = fetched || (is_down && take_delivery(folder_, kept_copy(kept_->newest())));
  drop_delivery(folder_);
  const Revision revision = fetched ? std::move(*fetched) : kept_copy(kept_->newest());
  number_ = revision.number;
  head_ = head_only(revision);
  if (number_ == 0 && has_had_a_revision(data_folder_)) {
    throw ArchiveDown(
        fmt::format("{}. {}", trouble_.empty() ? "it finds no revision" : trouble_, kRunsNoFiles));
  }
  awaits_word_ = began_without_archive_ && number_ > 0;
  for (const auto& [name, number] : holds_under(revision))
    first_stops_[plant::controller_id(name)] = number;
  layout_ = layout_digest(revision);
  if (revision.description.empty()) take_rules(revision);
  plant_ = plant_for(revision);
  if (!plant_) {
    if (!trouble_.empty()) throw ArchiveDown(trouble_);
    std::ignore = local_.host_index(host_name_);
    throw InputError(fmt::format("revision {} has no host '{}'. Add it with `vplc deploy` first",
                                 revision.number, host_name_));
  }
  if (const plant::Host& self = plant_->hosts[plant_->host_index(host_name_)];
      self.is_unresolved()) {
    throw ArchiveDown(fmt::format("its name '{}' has no address", self.machine));
  }
  if (revision.description.empty()) {
    join_running_plant();
    if (borrowed_) {
      borrow_programs(revision);
      plant_ = plant_for(revision);
    }
  }
  if (has_described_data_) unheeded_data_ = unheeded_data_folder(revision, local_, host_name_);
  // One that refuses the archive's revision goes by its own, and has an alarm.
  if (revision.seats_unchecked && !accept_loss_ && (is_down || !began_without_archive_))
    require_seats_kept(data_folder_, revision, plant_of(revision, local_, plant::seated_on({})));
  require_values_kept(revision, *plant_);
  note_seats(data_folder_, revision);
  if (borrowed_ || !revision.description.empty()) untaken_seats_ = leave_seats(revision, plant_);
  plant_ = narrowed(plant_, untaken_seats_);
  if (revision.description.empty()) {
    description_id_ = hex_digest(own_description_);
    packed_description_ = pack(own_description_, Effort::least);
  }
  std::string().swap(own_description_);
  local_.controllers = std::vector<plant::Controller>();
  // What was freed is more than what is left, and a host goes on to lock its memory.
  malloc_trim(0);
  const plant::Plant& plant = *plant_;
  std::vector<std::uint32_t> from_files = seated_in(plant);
  std::erase_if(from_files, [&](std::uint32_t index) {
    const std::string& name = plant.controllers[index].name;
    return revision.controllers.contains(name) || unrecorded_.controllers.contains(name);
  });
  try {
    unrecorded_.take_files(plant, from_files);
  } catch (const InputError&) {
    plant::load_programs(plant, from_files);  // Its message says where the file is named.
    throw;
  }
  if (number_ == 0) require_a_program(plant, seated_in(plant));
  if (number_ == 0) plant::require_no_rings(plant);
}

void Installer::take_rules(const Revision& revision) {
  if (std::ranges::count(local_.hosts, host_name_, &plant::Host::name) == 0) return;
  const Level rules =
      number_ > 0 ? revision.rules : level_of_files(peers_of(local_, host_name_), data_folder_);
  if (rules != local_.rules)
    local_ = read_beside(local_, own_description_, plant::seated_on(host_name_), rules);
}

void Installer::join_running_plant() {
  const std::optional<std::string> running =
      running_description(peers_of(local_, host_name_), plant::Access::read_only, own_description_);
  if (!running || *running == own_description_) return;
  // Seats that are worked out from a file can differ from those of the revisions.
  if (running->empty()) {
    throw ArchiveDown("the other hosts run a revision, which this one cannot get: " +
                      (trouble_.empty() ? "it is not in " + archive_->place() : trouble_));
  }
  plant::Plant theirs = read_beside(local_, *running, plant::seated_on(host_name_), local_.rules);
  if (std::ranges::count(theirs.hosts, host_name_, &plant::Host::name) == 0) {
    throw ArchiveDown(
        "the running hosts were started from a description without it. Add it with `vplc deploy`");
  }
  if (!differ_in_shape(local_, theirs)) return;
  local_ = std::move(theirs);
  own_description_ = *running;
  borrowed_ = true;
}

void Installer::borrow_programs(const Revision& revision) {
  Revision running;
  try {
    running = Rollout(local_).running(revision);
  } catch (const std::runtime_error&) {
    // A host has refused. This machine's files may do.
  }
  for (const std::uint32_t index : seated_in(local_)) {
    plant::Controller& controller = local_.controllers[index];
    const std::string& name = controller.name;
    if (revision.controllers.contains(name)) continue;
    const bool is_offered = running.controllers.contains(name);
    try {
      Revision own;
      own.take_files(local_, {index});
      if (!is_offered || own.controllers.at(name) == running.controllers.at(name)) continue;
    } catch (const InputError& error) {
      if (!is_offered && controller.seats.size() > 1) continue;
      if (!is_offered) {
        if (const Revision last = last_sole_programs(data_folder_); last.controllers.contains(name))
          running.take(last, name);
      }
      if (!running.controllers.contains(name)) {
        throw ArchiveDown(fmt::format(
            "the running hosts' description has {}, and none of them gives its program. Put the "
            "file back until the edit is deployed: {}",
            name, error.what()));
      }
    }
    apply(running, folder_, {&controller, 1});
    unrecorded_.take(running, name);
  }
}

std::map<std::string, Installer::LeftSeat> Installer::leave_seats(
    const Revision& revision, std::shared_ptr<const plant::Plant>& plant) const {
  std::map<std::string, LeftSeat> left;
  for (const std::uint32_t index : seated_in(*plant)) {
    const plant::Controller& controller = plant->controllers[index];
    if (revision.controllers.contains(controller.name) ||
        unrecorded_.controllers.contains(controller.name) || controller.seats.size() == 1) {
      continue;
    }
    try {
      Revision().take_files(*plant, {index});
    } catch (const InputError& error) {
      os::log(
          fmt::format("vplc: {} takes no seat of {}, since no running host gives its program: {}",
                      host_name_, controller.name, error.what()));
      Placement placement = placement_of(*plant, controller);
      left[controller.name] = {shape_of(*plant, controller), placement};
      std::ranges::replace(placement.seats, host_name_, std::string());
      auto next = std::make_shared<plant::Plant>(*plant);
      put(placement, *next, next->controllers[index]);
      plant = std::move(next);
    }
  }
  return left;
}

void Installer::return_to_seats() try {
  if (left_seats().empty()) return;
  const std::shared_ptr<const plant::Plant> asked = plant();
  const Revision running = Rollout(*asked, plant::Access::read_only).running({.number = number_});
  const std::scoped_lock work(work_mutex_);
  if (plant() != asked) return;
  const auto next = std::make_shared<plant::Plant>(*asked);
  std::vector<std::string> names;
  for (const auto& [name, seat] : untaken_seats_) {
    if (!running.controllers.contains(name)) continue;
    plant::Controller& controller = next->controllers[next->controller_index(name)];
    put(seat.placement, *next, controller);
    apply(running, folder_, {&controller, 1});
    names.push_back(name);
  }
  if (names.empty()) return;
  host_->reshape(*next, next->host_index(host_name_));
  release_seats();
  const std::scoped_lock lock(mutex_);
  plant_ = next;
  for (const std::string& name : names) {
    unrecorded_.take(running, name);
    untaken_seats_.erase(name);
  }
} catch (const std::exception&) {
  // The alarm stays, and it asks again.
}

std::vector<std::string> Installer::left_seats() const {
  const std::scoped_lock lock(mutex_);
  std::vector<std::string> names;
  names.reserve(untaken_seats_.size());
  for (const auto& [name, seat] : untaken_seats_) names.push_back(name);
  return names;
}

void Installer::require_values_kept(const Revision& revision, const plant::Plant& next) const {
  const bool from_file = revision.description.empty();
  if (accept_loss_ || borrowed_ || !(from_file || revision.seats_unchecked)) return;
  const std::optional<std::string> last = last_start(local_, data_folder_);
  if (!last || *last == (from_file ? own_description_ : revision.description)) return;
  std::optional<std::string> loss;
  try {
    plant::Plant ran = read_beside(local_, *last, plant::seated_on({}));
    amend(notices_.amendments(), ran);
    loss = stranded_values(ran, next);
  } catch (const InputError&) {
    // The copy is damaged, and tells nothing.
  }
  if (!loss) return;
  throw InputError(fmt::format(
      "the description has changed since the plant last ran: {}. To keep them, {}. To give them "
      "up, start once with --accept-loss",
      *loss,
      from_file ? "undo the edit, and make it with `vplc deploy` while the plant runs"
                : "delete the revisions, also in the data folders, undo the edit, and deploy while "
                  "the plant runs"));
}

std::map<std::string, std::uint64_t> Installer::holds_under(const Revision& revision) const {
  std::map<std::string, std::uint64_t> holds = stray_holds_;
  holds.merge(holds_in(revision, local_.revisions_folder));
  return holds;
}

std::jthread Installer::follow(host::Host& host, bool is_drilled) {
  host_ = &host;
  Revision sole;
  for (const plant::Controller& controller : plant_->controllers) {
    const std::shared_ptr<const plant::Loaded> loaded = host.loaded(controller.id);
    if (const auto cause = loaded ? plant::refusal_of(*loaded) : std::nullopt) {
      const std::scoped_lock lock(work_mutex_, mutex_);
      refusals_[controller.name] = *cause;
      // Neither another host nor a deploy may take a refused file for what runs.
      unrecorded_.controllers.erase(controller.name);
    }
    if (controller.seats.size() == 1 && unrecorded_.controllers.contains(controller.name))
      sole.take(unrecorded_, controller.name);
  }
  note_start(data_folder_, packed_description_, sole);
  if (!is_drilled) note_data_folder(local_, host_name_, data_folder_, has_described_data_);
  host.standing().take_up(number_);
  if (number_ > 0) {
    const std::scoped_lock work(work_mutex_);
    supplied_ = false;
    attempt([&] { take_up(kept_copy(number_), true); });
  }
  os::give_back_freed();
  if (began_without_archive_) find_out_if_behind();
  // A thread apart, since other hosts can be slow to answer. It ends with the other.
  const auto finder = std::make_shared<std::jthread>(repeat(kLookEvery, [this] {
    if (awaits_word_) hear_peers();
    find_names();
    return_to_seats();
    if (const std::string id = description_id(); !id.empty())
      map_poll_.ask(*plant(), id, host_name_);
    whole_.forget_if_idle();
  }));
  return repeat(kLookEvery, [this, finder, has_failed = false]() mutable {
    look();
    const bool had_failed = std::exchange(has_failed, !trouble().empty());
    const std::scoped_lock work(work_mutex_);
    await_outdated_fields();
    pass_on_consent();  // A seat's stored state may be another by now.
    let_go_of_older_programs();
    // A look that fails again reuses what the last one freed. Each search for that makes the heap
    // grow a little, which would use up the rest of a host's limit on memory.
    if (!had_failed || !has_failed) os::give_back_freed();
  });
}

void Installer::release_starts() {
  // No line should wait twice for an archive that is down.
  // It asks again now that it serves, so that of two hosts that boot at once one hears the other.
  began_without_archive_ ? find_out_if_behind() : look();
  const std::scoped_lock work(work_mutex_);
  starts_released_ = true;
  awaits_fields_ = archive_is_behind_;
  release_seats();
}

void Installer::release_seats() {
  if (!starts_released_) return;
  std::set<std::uint32_t> held;
  for (const auto& [name, cause] : refusals_) held.insert(plant::controller_id(name));
  const std::shared_ptr<const plant::Plant> now = plant();
  for (const plant::Controller& controller : now->controllers) {
    // The seats of a host that boots answer before its API can tell of a later revision.
    if (awaits_word_ && controller.seats.size() > 2) held.insert(controller.id);
    if (awaits_fields_ && !controller.io.devices.empty()) held.insert(controller.id);
  }
  host_->release_starts(held);
}

void Installer::await_outdated_fields() {
  if (!awaits_fields_) return;
  const auto is_yet_to_show = [&] {
    try {
      return archive_is_behind_ && shown_of(local_, {kSignOfLostRevisions}).empty();
    } catch (const std::exception&) {
      return false;  // No line waits for an archive that is down.
    }
  };
  // Nor for good for one that can be read but takes no sign, such as an etcd that is full.
  const Duration wait = is_yet_to_show() ? kLongestWaitForFields : kWordOfArchive + kLookEvery;
  fields_know_at_ = std::min(fields_know_at_, os::now() + wait);
  if (os::now() < fields_know_at_) return;
  awaits_fields_ = false;
  release_seats();
}

void Installer::look() {
  attempt([&] { catch_up(); });
  if (!trouble().empty()) hear_peers();
}

void Installer::hear_peers() {
  const bool waited = awaits_word_;
  find_out_if_behind();
  if (!waited || awaits_word_) return;
  const std::scoped_lock work(work_mutex_);
  release_seats();
}

void Installer::find_out_if_behind() {
  host_->standing().hear_of(uncopied_);
  try {
    const Revision own = head();
    const WordOfPeers word = revisions_of_peers(*plant(), host_name_, own, stored_at(folder_, own),
                                                left_.apart_from(own));
    host_->standing().hear_of(word.highest);
    if (word.replacement != 0) host_->standing().hear_of_replacement(word.replacement);
    peer_has_left_own_ = word.has_left_own;
    if (word.answered) awaits_word_ = false;
  } catch (const std::runtime_error&) {
    // The token cannot be read just now. The states of its copies tell too.
    awaits_word_ = false;
  }
}

void Installer::find_names() {
  const std::map<std::string, std::uint32_t> found = names_.poll(plant(), host_name_);
  if (found.empty()) return;
  attempt([&] {
    const std::scoped_lock work(work_mutex_);
    const auto next = std::make_shared<plant::Plant>(*plant());
    plant::set_addresses(*next, found);
    host_->reshape(*next, next->host_index(host_name_));
    // A seat gets its map of couplers with each offer.
    for (const std::uint32_t index : seated_in(*next)) {
      const plant::Controller& before = plant_->controllers[index];
      if (unresolved_names(before.io).empty()) continue;
      host_->offer(before.id, *host_->loaded(before.id), false);
    }
    const std::scoped_lock lock(mutex_);
    plant_ = next;
  });
}

std::shared_ptr<const plant::Plant> Installer::plant_for(const Revision& revision) const {
  const std::vector<Amendment> amendments = notices_.amendments();
  const plant::Wanted wanted = [seated = plant::seated_on(host_name_),
                                gained = naming(amendments, host_name_)](
                                   const plant::Plant& read, const plant::Controller& each) {
    return seated(read, each) || gained.contains(each.name);
  };
  plant::Plant plant =
      revision.description.empty() && !amendments.empty()
          ? read_beside(local_, own_description().value_or(own_description_), wanted, local_.rules)
          : plant_of(revision, local_, wanted);
  notices_.discard_void(plant);
  amend(amendments, plant);
  const auto host = std::ranges::find(plant.hosts, host_name_, &plant::Host::name);
  if (host == plant.hosts.end()) return nullptr;
  host->data_folder = data_folder_;
  plant::borrow_stop_values(plant, local_);
  plant::require_stop_values(plant);
  plant.code_source = [this](const std::string& id) { return find_code(id); };
  for (const std::uint32_t index : seated_in(plant)) {
    apply(revision, folder_, {&plant.controllers[index], 1});
  }
  return std::make_shared<plant::Plant>(std::move(plant));
}

std::vector<std::uint32_t> Installer::seated_in(const plant::Plant& plant) const {
  const std::uint32_t host = plant.host_index(host_name_);
  std::vector<std::uint32_t> seated;
  for (std::uint32_t index = 0; index < plant.controllers.size(); ++index) {
    if (std::ranges::count(plant.controllers[index].seats, host) > 0) seated.push_back(index);
  }
  return seated;
}

Share Installer::share() const {
  Share share{.controllers = naming(notices_.amendments(), host_name_), .host = host_name_};
  const std::shared_ptr<const plant::Plant> now = plant();
  if (!now) return share;
  if (untaken_seats_.empty()) share.layout = layout_;
  for (const std::uint32_t index : seated_in(*now))
    share.controllers.insert(now->controllers[index].name);
  return share;
}

std::shared_ptr<const plant::Plant> Installer::narrowed(
    const std::shared_ptr<const plant::Plant>& whole,
    const std::map<std::string, LeftSeat>& left) const {
  std::set<std::string> names;
  for (const auto& [name, seat] : left) names.insert(name);
  // In another thread's heap, or it would lie all over what is about to be freed in this one.
  const auto narrow = [&] {
    std::shared_ptr<const plant::Plant> share = share_of(whole, host_name_, names);
    os::give_back_freed();
    return share;
  };
  return std::async(std::launch::async, narrow).get();
}

void Installer::reshape(const Revision& revision) {
  const std::string layout = layout_digest(revision);
  if (revision.description.empty() || (layout == layout_ && untaken_seats_.empty())) return;
  std::shared_ptr<const plant::Plant> next = plant_for(revision);
  if (!next) {
    dismissed_ = true;
    throw std::runtime_error(fmt::format("revision {} removes this host", revision.number));
  }
  const auto address_in = [&](const plant::Plant& plant) {
    return plant.hosts[plant.host_index(host_name_)].address;
  };
  if (address_in(*next) != address_in(*plant())) {
    throw std::runtime_error(
        fmt::format("revision {} needs it to restart, at another address", revision.number));
  }
  require_values_kept(revision, *next);
  std::map<std::string, LeftSeat> untaken = leave_seats(revision, next);
  next = narrowed(next, untaken);
  try {
    host_->reshape(*next, next->host_index(host_name_));
  } catch (const host::InService& obstacle) {
    throw std::runtime_error(advice_on(*plant(), *next, obstacle.controller, revision.number));
  }
  note_start(data_folder_, "");
  note_seats(data_folder_, revision);
  layout_ = layout;
  const std::scoped_lock lock(mutex_);
  plant_ = next;
  std::string().swap(packed_description_);
  description_id_.clear();
  untaken_seats_ = std::move(untaken);
}

std::shared_ptr<const plant::Plant> Installer::plant() const {
  const std::scoped_lock lock(mutex_);
  return plant_;
}

std::optional<std::string> Installer::own_description() const {
  std::unique_lock lock(mutex_);
  const std::string packed = packed_description_;
  lock.unlock();
  return packed.empty() ? std::nullopt : std::optional(unpack(packed));
}

std::string Installer::revision_for_commands() const {
  constexpr std::uintmax_t kMostBytes = 4U << 20;
  const std::uint64_t number = number_;
  std::error_code missing;
  const bool fits = file_size(folder_ / fmt::format("{}.json", number), missing) <= kMostBytes;
  return fits ? to_base64(kept_->read(number)) : "";
}

std::string Installer::description_id() const {
  const std::scoped_lock lock(mutex_);
  return description_id_;
}

void Installer::attempt(const std::function<void()>& action) {
  std::string trouble;
  try {
    action();
  } catch (const std::exception& error) {
    trouble = error.what();
  }
  const std::scoped_lock lock(mutex_);
  trouble_ = std::move(trouble);
}

std::optional<Revision> Installer::fetch() {
  const bool compared = compared_.exchange(false);
  std::uint64_t newest = archive_->newest();
  if (newest > 0) receiver_.note_archive_up();
  const bool may_follow =
      archive_is_behind_ && (newest >= kept_->newest() || host_->standing().is_replaced());
  if (!compared || may_follow) drop_copies_if_replaced(newest);
  compared_ = true;
  const std::uint64_t had = kept_->newest();
  archive_is_behind_ = newest < had;
  if (newest < had) {
    throw std::runtime_error(fmt::format("{} ends at revision {}, but {} has revision {}",
                                         archive_->place(), newest, kept_->place(), had));
  }
  uncopied_ = 0;
  stray_holds_.clear();
  passes_over_ = false;
  if (newest == had) return std::nullopt;
  // Each host fetches each revision, so the usual case reads it only once.
  const bool is_judged = !compared || newest > had + 1;
  if (is_judged) newest = last_to_follow(newest, had);
  try {
    const auto require_own_line = [&](const Revision& news) {
      const std::scoped_lock lock(mutex_);
      if (!compared || had != head_.number) return;
      if (!is_of_another_line(news, head_) && news.rebuilt_in <= had &&
          (is_judged || !lowers_the_level(news, head_)))
        return;
      compared_ = false;  // The next look judges it.
      throw std::runtime_error(fmt::format("revision {} in {} does not follow from its own",
                                           news.number, archive_->place()));
    };
    // A backup that a host gave has only the newest.
    const bool lacks_predecessor = newest > had + 1 && archive_->has(newest - 1);
    if (lacks_predecessor) archive_->copy_to(*kept_, newest - 1, share(), require_own_line);
    return archive_->copy_to(*kept_, newest, share(), [&](const Revision& news) {
      require_own_line(news);
      try {
        unpack_sources(news);
      } catch (const std::system_error&) {
        // That one is not unpacked either, so the host could not start from it.
        if (lacks_predecessor && had > 0) kept_->erase(newest - 1);
        throw;
      }
    });
  } catch (const std::system_error&) {
    uncopied_ = archive_->get(newest, share()).number;
    throw;
  }
}

void Installer::unpack_sources(const Revision& revision) const {
  std::set<std::string> names = share().controllers;
  for (const auto& [name, placement] : revision.placements) {
    if (std::ranges::count(placement.seats, host_name_) > 0) names.insert(name);
  }
  std::vector<plant::Controller> controllers;
  controllers.reserve(names.size());
  for (const std::string& name : names) controllers.push_back({.name = name});
  apply(revision, folder_, controllers);
}

std::uint64_t Installer::last_to_follow(std::uint64_t newest, std::uint64_t had) {
  Revision last;
  Revision own;
  try {
    last = archive_->get(newest, Share{});
    if (last.level < kNewestLevel) own = kept_->get(had, Share{});
  } catch (const ArchiveDown&) {
    throw;
  } catch (const std::runtime_error&) {
    // If it refuses the newest, a host that has run none must not start from the one before.
    if (had == 0) throw;
    return newest;
  }
  const std::uint64_t in_force = number_in_force(*archive_, last, own);
  if (in_force == newest) return newest;
  stray_holds_ = holds_since(in_force, last);
  compared_ = false;
  passes_over_ = true;
  if (in_force > had) return in_force;
  throw std::runtime_error(text_of_lowering(newest, *archive_));
}

bool Installer::differs_from_old_fields() const {
  const std::scoped_lock lock(mutex_);
  return passes_over_ || leaves_old_fields_behind(head_);
}

std::string Installer::alarm() const {
  const std::scoped_lock lock(mutex_);
  return trouble_.empty() && head_.passed_over != 0 ? text_of_lowering(head_.passed_over, *archive_)
                                                    : trouble_;
}

void Installer::require_fit_replacement(std::uint64_t had, std::uint64_t newest) const {
  if (accept_loss_ || peer_has_left_own_) return;
  const std::optional<std::string> loss = lost_by_replacing(
      kept_->get(had, Share{}), archive_->get(newest, Share{}), local_, notices_.amendments());
  if (!loss) return;
  throw std::runtime_error(fmt::format(
      "revision {} in {} does not follow from those that it ran, and {}. Delete the new ones, and "
      "deploy with --stopped on this host's machine. Or start it once with --accept-loss",
      newest, archive_->place(), *loss));
}

void Installer::drop_copies_if_replaced(std::uint64_t newest) {
  const std::uint64_t had = kept_->newest();
  if (newest == 0 || had == 0) return;
  const bool is_deleted = newest > had && archive_->oldest() > had;
  Revision own;
  try {
    own = kept_->get(had, share());
  } catch (const std::runtime_error&) {
    return;  // See `kept_copy`.
  }
  Revision last;
  Revision archived;
  try {
    last = archive_->get(newest, share());
    if (newest > had && !is_deleted) archived = archive_->get(had, share());
  } catch (const ArchiveDown&) {
    throw;
  } catch (const std::runtime_error&) {
    if (newest <= had) throw;
    if (last.number == 0) return;
    archived = own;  // An older one that cannot be used is no obstacle to the newest.
  }
  const Choice choice = choose({.own = own,
                                .newest = last,
                                .namesake = is_deleted ? nullptr : &archived,
                                .left = left_.apart_from(own),
                                .runs = host_ != nullptr,
                                .is_replaced = host_ != nullptr && host_->standing().is_replaced(),
                                .accepts_loss = accept_loss_});
  for (const auto& [name, hold] : choice.stray_holds) stray_holds_[name] = hold;
  if (choice.step == Choice::Step::keep) {
    if (newest > had && last.rebuilt_in > had) require_fit_replacement(had, newest);
    return;
  }
  if (choice.step == Choice::Step::refuse) {
    archive_is_behind_ = true;
    throw std::runtime_error(fmt::format(
        "revision {} in {} has programs that a later deploy has replaced. Put the newer revisions "
        "back, or start it once with --accept-loss",
        newest, archive_->place()));
  }
  require_fit_replacement(had, newest);
  if (choice.step == Choice::Step::await_peers) return;
  left_.add(own);
  for (std::uint64_t number = kept_->oldest(); number <= had; ++number) kept_->erase(number);
  supplied_ = host_ == nullptr;
}

Revision Installer::kept_copy(std::uint64_t number) {
  try {
    return kept_->get(number, share());
  } catch (const std::runtime_error& damage) {
    try {
      // First, since the archive may be this very folder.
      std::ignore = archive_->get(number, share());
    } catch (const std::runtime_error& error) {
      throw ArchiveDown(
          fmt::format("{}. Nor can it be had again: {}", damage.what(), error.what()));
    }
  }
  kept_->erase(number);
  return archive_->copy_to(*kept_, number, share());
}

void Installer::catch_up() {
  const std::scoped_lock work(work_mutex_);
  bool is_fetched = false;
  try {
    std::optional<Revision> revision = fetch();
    is_fetched = true;
    const std::uint64_t newest = revision ? revision->number : kept_->newest();
    accept_for_fields(newest);
    note_that_it_runs();
    if (newest != number_ || !supplied_) {
      take_up(revision ? *revision : kept_copy(newest), number_ + 1 < newest || !supplied_);
    }
  } catch (const std::system_error&) {
    is_refused_by_disk_ = is_fetched || uncopied_ != 0;
    throw;
  }
  is_refused_by_disk_ = false;
  host_->standing().confirm();
  peer_has_left_own_ = false;
  if (awaits_word_.exchange(false)) release_seats();
}

void Installer::note_that_it_runs() try {
  if (!has_noted_run_) note_host(local_);
  has_noted_run_ = true;
} catch (const std::runtime_error&) {
  // The next look tries again.
}

void Installer::accept_for_fields(std::uint64_t number) try {
  if (accepted_ == number && os::now() < accept_again_at_) return;
  accept(local_, *archive_, *kept_, number);
  accepted_ = number;
  accept_again_at_ = os::now() + kAcceptEvery;
} catch (const std::runtime_error&) {
  // The fields log why they wait, and the next look tries again.
}

void Installer::record(const Submission& submission) {
  const std::scoped_lock work(work_mutex_);
  std::ignore = fetch();
  sign_and_store(local_, *archive_, *kept_, submission);
  std::ignore = fetch();
}

void Installer::keep_code() {
  const std::scoped_lock work(work_mutex_);
  for (const std::string& id : code_in_use()) {
    std::ignore = find_code(id);
    receiver_.sign_again(id);
  }
}

std::set<std::string> Installer::code_in_use() const {
  std::set<std::string> ids;
  for (const auto* targets : {&targets_, &earlier_targets_}) {
    for (const auto& [name, target] : *targets)
      ids.insert(target.loaded.program->machine_code().id);
  }
  return ids;
}

void Installer::take_up(const Revision& revision, bool with_predecessor) {
  const std::uint64_t number = revision.number;
  reshape(revision);
  install(revision, true);
  {
    const std::scoped_lock lock(mutex_);
    stamp_ = {number, revision.user, revision.time};
    head_ = head_only(revision);
  }
  host_->standing().take_up(number);
  number_ = number;
  supplied_ = true;
  // A revision that did not compile here is no obstacle to the one that replaces it.
  if (with_predecessor) attempt([&] { install(kept_copy(number - 1), false); });
  pass_on_consent();
  release_seats();  // A new seat has waited for its program's provenance.
  let_go_of_older_programs();
  // What is left over does no harm, so a failure to delete it is no reason to refuse a revision.
  attempt([&] { discard_older(number); });
}

Consent Installer::consent_for(const std::string& controller) const {
  Consent consent = targets_.at(controller).consent;
  const auto earlier = earlier_targets_.find(controller);
  if (earlier != earlier_targets_.end()) consent.add(earlier->second.consent);
  return consent;
}

void Installer::pass_on_consent() {
  for (const auto& [name, target] : targets_) {
    const Consent consent = consent_for(name);
    if (!consent.is_given()) continue;
    const std::uint32_t id = plant::controller_id(name);
    const std::vector<std::string> risks = host_->risks_of_start(id, *target.loaded.program);
    if (!risks.empty() && consent.beyond(risks).empty()) host_->accept_loss(id, target.edition);
  }
}

void Installer::let_go_of_older_programs() {
  std::set<std::uint64_t> editions;
  for (const auto* targets : {&targets_, &earlier_targets_}) {
    for (const auto& [name, target] : *targets) editions.insert(target.edition);
  }
  host_->keep_only(editions);
}

void Installer::discard_older(std::uint64_t newest) {
  std::erase_if(last_uses_, [&](const auto& use) { return use.second + 1 < newest; });
  std::error_code missing;
  const bool is_archive = std::filesystem::equivalent(folder_, local_.revisions_folder, missing);
  if (is_archive || kept_->keep_only(2) == 0) return;
  kept_->keep_only_code(code_in_use());
  for (const auto& entry : std::filesystem::directory_iterator(folder_)) {
    if (entry.is_directory() && entry.path().filename() != kCodeFolder &&
        !last_uses_.contains(entry.path().filename())) {
      std::filesystem::remove_all(entry.path());
    }
  }
}

std::map<std::string, std::string> Installer::refusals() const {
  const std::scoped_lock lock(mutex_);
  return refusals_;
}

bool Installer::stays_refused(const Revision& revision, std::uint32_t index) const {
  if (!refusals_.contains(plant()->controllers[index].name)) return false;
  plant::Plant trial = *plant();
  apply(revision, folder_, {&trial.controllers[index], 1});
  return plant::refusal_of(plant::load_with_stand_ins(trial, {index}).front()).has_value();
}

std::map<std::string, Target> Installer::targets_in(const Revision& revision) const {
  const std::shared_ptr<const plant::Plant> now = plant();
  std::map<std::string, Target> targets;
  std::vector<std::uint32_t> changed;
  for (const std::uint32_t index : seated_in(*now)) {
    const plant::Controller& controller = now->controllers[index];
    const auto sources = revision.controllers.find(controller.name);
    if (sources == revision.controllers.end() || stays_refused(revision, index)) continue;
    Target& target =
        targets[controller.name] = {.consent = revision.consent_for(controller.name),
                                    .sources = sources->second,
                                    .period = controller.period,
                                    .changes = now->tuning.changes,
                                    .input_events = sources->second.input_events(controller)};
    const auto had = targets_.find(controller.name);
    if (had != targets_.end() && had->second.sources == target.sources &&
        had->second.period == target.period && had->second.changes == target.changes &&
        had->second.input_events == target.input_events) {
      target.loaded = had->second.loaded;
      target.edition = had->second.edition;
    } else {
      changed.push_back(index);
    }
  }
  // A heap never shrinks, so a program that is then refused would keep the last of the memory.
  constexpr std::uint64_t kScarceBytes = 256U << 20;
  std::optional<os::MappedBlocks> mapped;
  if (!changed.empty() && os::spare_memory() < kScarceBytes) mapped.emplace();
  for (const auto& [name, loaded] : compile(*now, revision, changed, folder_)) {
    targets.at(name).loaded = loaded;
    targets.at(name).edition = host::edition_of(loaded).id;
  }
  return targets;
}

void Installer::install(const Revision& revision, bool newest) {
  for (const auto& [digest, text] : revision.texts) {
    last_uses_[digest] = std::max(last_uses_[digest], revision.number);
  }
  std::map<std::string, Target> targets = targets_in(revision);
  const auto stopped_by = holds_under(revision);
  const std::shared_ptr<const plant::Plant> now = plant();
  for (const auto& [name, target] : targets) {
    host_->offer(plant::controller_id(name), target.loaded, newest,
                 {.revision = revision.number,
                  .left_in_epoch = mark_of(name, revision.left_in_epoch),
                  .stopped_by = mark_of(name, stopped_by),
                  .reseated_in = mark_of(name, revision.reseated_in),
                  .released = couplers_among(revision.released, *now, name),
                  .self_stopping = self_stopping_devices(*now, name),
                  .restarts_unasked = restarts_unasked(*now, name),
                  .level = revision.level,
                  .tuning = host::tuning_of(*now),
                  .trusts_disks = now->trusts_disks});
  }
  const std::scoped_lock lock(mutex_);
  if (newest)
    std::erase_if(refusals_, [&](const auto& each) { return targets.contains(each.first); });
  earlier_targets_ = newest ? std::exchange(targets_, std::move(targets)) : std::move(targets);
}

Revision Installer::head() const {
  const std::scoped_lock lock(mutex_);
  return head_;
}

std::string Installer::revision_id() const {
  const std::scoped_lock lock(mutex_);
  return head_.number > 0 ? identity_of(head_) : "";
}

Installer::Stamp Installer::stamp() const {
  const std::scoped_lock lock(mutex_);
  return stamp_;
}

void Installer::reach(std::uint64_t number) {
  if (number_ < number || !supplied_ || missed_revision() != 0) {
    catch_up();
    os::give_back_freed();
  }
  if (number_ == number) return;
  throw std::runtime_error(
      number_ > number
          ? fmt::format("revision {} has replaced revision {}", number_.load(), number)
          : fmt::format("it finds no revision {} in {}. Hosts on several machines need etcd",
                        number, archive_->place()));
}

std::optional<Target> Installer::target(std::uint64_t number, const std::string& controller) {
  reach(number);
  const std::scoped_lock lock(mutex_);
  const auto found = targets_.find(controller);
  if (found == targets_.end()) return std::nullopt;
  Target target = found->second;
  target.consent = consent_for(controller);
  return target;
}

std::vector<Laggard> Installer::laggards() const {
  // Then it cannot tell an older program from a newer.
  if (missed_revision() != 0) return {};
  const std::vector<replica::SeatStatus> seats = host_->snapshot().seats;
  std::vector<Laggard> found;
  const std::scoped_lock lock(mutex_);
  for (const auto& [name, target] : targets_) {
    const auto seat =
        std::ranges::find(seats, plant::controller_id(name), &replica::SeatStatus::controller);
    if (seat != seats.end() && seat->role == replica::Role::primary &&
        seat->edition != target.edition) {
      found.push_back({name, target.edition});
    }
  }
  return found;
}

Signs Installer::signs() const {
  Signs signs{sign_of_host(host_name_)};
  if (archive_is_behind_) signs.insert(kSignOfLostRevisions);
  return signs;
}

std::map<std::string, std::vector<std::string>> Installer::unaccepted_losses() const {
  std::map<std::string, std::vector<std::string>> by_name;
  const std::shared_ptr<const plant::Plant> now = plant();
  for (auto& [id, losses] : host_->unaccepted_losses()) {
    const auto controller = std::ranges::find(now->controllers, id, &plant::Controller::id);
    if (controller != now->controllers.end()) by_name[controller->name] = std::move(losses);
  }
  return by_name;
}

std::vector<std::string> Installer::unaccepted_risks(const std::string& controller,
                                                     bool is_being_prepared) const {
  const auto running = host_->loaded(plant::controller_id(controller));
  std::unique_lock lock(mutex_);
  if (!running || !targets_.contains(controller)) return {};
  // The deploy has compared these two, and planning that again would slow every change.
  const auto earlier = earlier_targets_.find(controller);
  if (is_being_prepared && lacked_consent_in_ != number_ && earlier != earlier_targets_.end() &&
      earlier->second.edition == host::edition_of(*running).id) {
    return {};
  }
  const plant::Loaded next = targets_.at(controller).loaded;
  const Consent consent = consent_for(controller);
  lock.unlock();
  return consent.beyond(st::plan_online_change(*running->program, *next.program).risks());
}

Holdings Installer::holdings(bool is_being_prepared) const {
  Holdings holdings{.revision = number_, .unaccepted_losses = unaccepted_losses()};
  if (archive_is_behind_) holdings.ahead_with = revision_id();
  Revision own = head();
  holdings.left = left_.apart_from(own);
  own.ancestors.erase(own.ancestors.begin(),
                      own.ancestors.end() - std::min(std::ssize(own.ancestors), kAncestorsTold));
  holdings.calendar = os::calendar_now();
  holdings.stored_at = stored_at(folder_, own);
  holdings.head = std::move(own);
  holdings.probes = archive_->probes();
  holdings.unseated = host_->unseated();
  for (const Laggard& each : laggards()) {
    if (auto risks = unaccepted_risks(each.name, is_being_prepared); !risks.empty()) {
      holdings.unaccepted_losses[each.name] = std::move(risks);
    }
  }
  const std::vector<replica::SeatStatus> seats = host_->snapshot().seats;
  const std::scoped_lock lock(mutex_);
  for (const auto& [name, sources] : unrecorded_.controllers) {
    if (!targets_.contains(name)) holdings.unrecorded.take(unrecorded_, name);
  }
  for (const auto& [name, target] : targets_)
    holdings.image_bytes = std::max(holdings.image_bytes, target.loaded.initial_image->size());
  for (const plant::Host& host : plant_->hosts) holdings.hosts.insert(host.name);
  for (const auto& [name, seat] : untaken_seats_) holdings.shapes[name] = seat.shape;
  for (const std::uint32_t index : seated_in(*plant_)) {
    const plant::Controller& controller = plant_->controllers[index];
    holdings.shapes[controller.name] = shape_of(*plant_, controller);
    const auto seat = std::ranges::find(seats, controller.id, &replica::SeatStatus::controller);
    if (seat == seats.end() || seat->role < replica::Role::learner) continue;
    const auto target = targets_.find(controller.name);
    if (target != targets_.end() && seat->edition != target->second.edition) {
      holdings.outdated.push_back(controller.name);
    } else if (seat->role > replica::Role::learner) {
      holdings.current.push_back(controller.name);
    }
  }
  return holdings;
}

std::string Installer::trouble() const {
  const std::scoped_lock lock(mutex_);
  return trouble_;
}

}  // namespace vplc::deploy
