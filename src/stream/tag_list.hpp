#pragma once

#include "plant/description/scada.hpp"

namespace vplc::stream {

/// The names that a subscription follows: a client's own, or all that are exposed, which it shares
/// with the description.
class TagList {
 public:
  TagList(std::vector<plant::TagName> names) : own_(std::move(names)) {}
  TagList(plant::ExposedTags tags) : exposed_(std::move(tags)) {}
  TagList(std::initializer_list<plant::TagName> names) : own_(names) {}

  [[nodiscard]] std::size_t size() const { return own_.size() + exposed_.size(); }
  const plant::TagName& operator[](std::size_t place) const {
    return own_.empty() ? exposed_[place].name : own_[place];
  }

 private:
  std::vector<plant::TagName> own_;
  plant::ExposedTags exposed_;
};

}  // namespace vplc::stream
