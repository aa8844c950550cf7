// A host's `malloc` keeps what is freed, and only a thread can give back what is free in its own
// heap. So a thread that has made something large stays until that thing has gone.
#pragma once

#include <functional>
#include <memory>

namespace vplc::os {

std::shared_ptr<const void> make_any_in_own_heap(
    const std::function<std::shared_ptr<const void>()>& make);

/// Returns or throws what `make` does. If that took much memory, the kernel gets back what it has
/// freed at once, and the rest when the last owner of the result lets go.
template <typename Made>
std::shared_ptr<Made> make_in_own_heap(const std::function<std::shared_ptr<Made>()>& make) {
  return std::static_pointer_cast<Made>(make_any_in_own_heap(make));
}

}  // namespace vplc::os
