#include "plant/description/scada.hpp"

#include <mutex>

namespace vplc::plant {

ExposedTags::ExposedTags(std::vector<Exposed> tags) {
  if (tags.empty()) return;
  static std::mutex mutex;
  // Never destroyed, since a detached thread may read a description while the process exits.
  static auto& alive = *new std::vector<std::weak_ptr<const std::vector<Exposed>>>;
  const std::scoped_lock lock(mutex);
  std::erase_if(alive, [](const auto& each) { return each.expired(); });
  for (const auto& each : alive) {
    list_ = each.lock();
    if (list_ && *list_ == tags) return;
  }
  alive.push_back(list_ = std::make_shared<const std::vector<Exposed>>(std::move(tags)));
}

}  // namespace vplc::plant
