#include "plant/description/scada.hpp"

#include <mutex>

namespace vplc::plant {
namespace {

struct Lists {
  std::mutex mutex;
  std::vector<std::weak_ptr<const std::vector<Exposed>>> all;
};

/// Never destroyed, since a detached thread may read a description while the process exits.
Lists& lists() {
  static auto* const made = new Lists;
  return *made;
}

}  // namespace

ExposedTags::Builder::Builder() {
  const std::scoped_lock lock(lists().mutex);
  std::erase_if(lists().all, [](const auto& each) { return each.expired(); });
  for (const auto& each : lists().all) {
    if (List list = each.lock()) alike_.push_back(std::move(list));
  }
}

void ExposedTags::Builder::add(Exposed tag) {
  keep_alike([&](const List& list) { return size_ < list->size() && (*list)[size_] == tag; });
  if (alike_.empty()) own_.push_back(std::move(tag));
  ++size_;
}

void ExposedTags::Builder::keep_alike(const std::function<bool(const List&)>& fits) {
  if (alike_.empty()) return;
  const List last = alike_.back();
  std::erase_if(alike_, std::not_fn(fits));
  if (alike_.empty()) own_.assign(last->begin(), last->begin() + std::ptrdiff_t(size_));
}

ExposedTags ExposedTags::Builder::finish() && {
  ExposedTags tags;
  if (size_ == 0) return tags;
  keep_alike([&](const List& list) { return list->size() == size_; });
  tags.list_ = alike_.empty() ? std::make_shared<const std::vector<Exposed>>(std::move(own_))
                              : alike_.back();
  const std::scoped_lock lock(lists().mutex);
  if (alike_.empty()) lists().all.push_back(tags.list_);
  return tags;
}

ExposedTags::ExposedTags(const std::vector<Exposed>& tags) {
  Builder builder;
  for (const Exposed& each : tags) builder.add(each);
  *this = std::move(builder).finish();
}

}  // namespace vplc::plant
