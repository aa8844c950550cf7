#include "deploy/agent/share.hpp"

#include <future>
#include <thread>

#include "deploy/revision/packing.hpp"
#include "os/clock.hpp"
#include "os/memory.hpp"
#include "plant/description/archive.hpp"
#include "plant/description/plant_cache.hpp"

namespace vplc::deploy {
namespace {

using PlantPointer = std::shared_ptr<const plant::Plant>;

/// So many outlines take about a megabyte.
constexpr std::size_t kLeastToLeaveOut = 1000;
constexpr Duration kKeptFor = std::chrono::seconds(20);

plant::Plant unpacked(const plant::Plant& share) {
  plant::Plant whole = plant::without_controllers(share);
  whole.controllers.resize(share.controllers.size() + share.ids_left_out.size());
  const std::string outlines = unpack(share.outlines_left_out);
  plant::ArchiveReader read(outlines);
  auto own = share.controllers.begin();
  for (plant::Controller& controller : whole.controllers) {
    bool is_left_out = false;
    read(is_left_out);
    if (is_left_out) {
      read(controller);
    } else {
      controller = *own++;
    }
  }
  return whole;
}

/// Memory can be given back only by the thread that took it, so that one outlives the plant.
void lend_unpacked(const plant::Plant& share, const std::function<void(plant::Plant&)>& finish,
                   std::promise<PlantPointer> result) {
  try {
    plant::Plant whole = unpacked(share);
    if (finish) finish(whole);
    const auto unused = std::make_shared<std::promise<void>>();
    result.set_value({&whole, [unused](const plant::Plant*) { unused->set_value(); }});
    unused->get_future().wait();
  } catch (const std::exception&) {
    result.set_exception(std::current_exception());
    return;
  }
  os::give_back_freed();
}

}  // namespace

PlantPointer share_of(PlantPointer whole, const std::string& host,
                      const std::set<std::string>& also) {
  const std::uint32_t self = whole->host_index(host);
  std::set<std::string> kept;
  for (const plant::Controller& each : whole->controllers) {
    if (std::ranges::count(each.seats, self) == 0 && !also.contains(each.name)) continue;
    kept.insert(each.name);
    for (const plant::IncomingLink& link : each.links.incoming) kept.insert(link.sender);
  }
  for (const plant::Exposed& tag : whole->scada.tags) kept.insert(tag.name.controller);
  if (whole->controllers.size() < kept.size() + kLeastToLeaveOut) return whole;

  auto share = std::make_shared<plant::Plant>(plant::without_controllers(*whole));
  share->controllers.reserve(kept.size());
  plant::ArchiveWriter write;
  for (const plant::Controller& each : whole->controllers) {
    const bool is_left_out = !kept.contains(each.name);
    write(is_left_out);
    if (is_left_out) {
      write(each);
      share->ids_left_out.push_back(each.id);
    } else {
      share->controllers.push_back(each);
    }
  }
  std::ranges::sort(share->ids_left_out);
  share->outlines_left_out = pack(write.bytes, Effort::least);
  return share;
}

PlantPointer WholePlant::of(const PlantPointer& share,
                            const std::function<void(plant::Plant&)>& finish) {
  if (share->ids_left_out.empty()) return share;
  const std::scoped_lock lock(mutex_);
  if (share != share_) {
    std::promise<PlantPointer> promise;
    std::future<PlantPointer> result = promise.get_future();
    std::thread(lend_unpacked, std::cref(*share), finish, std::move(promise)).detach();
    whole_ = result.get();
    share_ = share;
  }
  asked_at_ = os::now();
  return whole_;
}

bool WholePlant::keeps(const plant::Plant& whole, const plant::Plant& share) const {
  const std::scoped_lock lock(mutex_);
  return whole_.get() == &whole && share_.get() == &share;
}

void WholePlant::forget_if_idle() {
  const std::scoped_lock lock(mutex_);
  if (os::now() > asked_at_ + kKeptFor) whole_ = share_ = nullptr;
}

}  // namespace vplc::deploy
