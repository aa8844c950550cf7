#include "deploy/heal/noticeboard.hpp"

#include <random>

#include "base/file.hpp"
#include "deploy/heal/messages.hpp"
#include "deploy/revision/packing.hpp"
#include "os/synced_file.hpp"

namespace vplc::deploy {

Noticeboard::Noticeboard(const std::filesystem::path& data_folder)
    : file_(data_folder / "amendments"),
      first_stamp_(std::uint64_t{std::random_device()() | 1U} << 31) {
  try {
    if (exists(file_))
      take(decode_notices(unpack(read_file(file_, kMaxRevisionBytes))).value_or(Notices()));
  } catch (const std::runtime_error&) {
    // A layout that is out of date breaks no promise, and the first look at other hosts mends it.
  }
  saved_ = stamp_;
}

void Noticeboard::take(const Notices& notices) {
  const std::scoped_lock lock(mutex_);
  for (const Amendment& each : notices.amendments) {
    const Key key{each.controller, each.layout.founding, each.layout.seated_in};
    const auto run = births_.find(each.controller);
    if (run != births_.end() && each.birth < run->second) {
      if (!amendments_.contains(key)) refused_.insert(key);
      continue;
    }
    refused_.erase(key);
    auto& known = amendments_[key];
    if (known.stamp == 0 || each.follows(known.notice)) known = {each, ++stamp_};
  }
  for (const auto& [host, count] : notices.drains) {
    if (auto& known = drains_[host]; count > known.notice) known = {count, ++stamp_};
  }
}

void Noticeboard::note_birth(const std::string& controller, std::uint64_t birth) {
  const std::scoped_lock lock(mutex_);
  births_[controller] = birth;
}

bool Noticeboard::has_refused(const std::string& controller, const Placement& layout) const {
  const std::scoped_lock lock(mutex_);
  return refused_.contains({controller, layout.founding, layout.seated_in});
}

void Noticeboard::note_drained(const std::string& host, bool is_drained) {
  const std::scoped_lock lock(mutex_);
  auto& known = drains_[host];
  if ((known.notice % 2 == 1) != is_drained) known = {known.notice + 1, ++stamp_};
}

void Noticeboard::discard_void(const plant::Plant& plant) {
  const std::scoped_lock lock(mutex_);
  const std::size_t before = amendments_.size();
  for (const plant::Controller& each : plant.controllers) {
    amendments_.erase(amendments_.lower_bound({each.name, each.founding, 0}),
                      amendments_.lower_bound({each.name, each.founding, each.seated_in}));
  }
  // So that the file forgets them too.
  if (amendments_.size() != before) ++stamp_;
}

void Noticeboard::save() {
  if (is_saved()) return;
  const Notices all = since(0);
  replace_file(file_, pack(encode(all), Effort::least), os::sync_file);
  os::sync_folder(file_.parent_path());
  saved_ = all.stamp;
}

std::uint64_t Noticeboard::stamp() const {
  const std::scoped_lock lock(mutex_);
  return stamp_;
}

Notices Noticeboard::since(std::uint64_t stamp) const {
  const std::scoped_lock lock(mutex_);
  Notices notices{.stamp = stamp_};
  if (stamp == stamp_) return notices;
  if (stamp > stamp_) stamp = 0;
  for (const auto& [key, each] : amendments_) {
    if (each.stamp > stamp) notices.amendments.push_back(each.notice);
  }
  for (const auto& [host, each] : drains_) {
    if (each.stamp > stamp) notices.drains[host] = each.notice;
  }
  return notices;
}

std::optional<Amendment> Noticeboard::amendment_of(const plant::Controller& controller) const {
  if (controller.founding == 0) return std::nullopt;
  const std::scoped_lock lock(mutex_);
  const auto found = amendments_.find({controller.name, controller.founding, controller.seated_in});
  return found != amendments_.end() ? std::optional(found->second.notice) : std::nullopt;
}

bool Noticeboard::is_drained(const std::string& host) const {
  const std::scoped_lock lock(mutex_);
  const auto found = drains_.find(host);
  return found != drains_.end() && found->second.notice % 2 == 1;
}

}  // namespace vplc::deploy
