#include "os/own_heap.hpp"

#include <future>
#include <thread>

#include "os/memory.hpp"

namespace vplc::os {
namespace {

using Any = std::shared_ptr<const void>;

/// Less than this is left for the next thread that starts, which uses the same heap.
constexpr std::size_t kLargeBytes = 4U << 20;

/// Whether this thread has taken much memory. If so, it gives back what is free.
bool tidy_if_large() {
  if (touched_by_thread() < kLargeBytes) return false;
  try {
    give_back_all_freed();
  } catch (const std::bad_alloc&) {  // NOLINT(bugprone-empty-catch): the pages just stay.
  }
  return true;
}

/// `make` may be used only until `promise` is kept.
void make_and_stay(const std::function<Any()>& make, std::promise<Any> promise) {
  std::future<void> is_gone;
  try {
    Any made = make();
    if (tidy_if_large()) {
      std::promise<void> gone;
      is_gone = gone.get_future();
      const void* const address = made.get();
      // A weak pointer keeps this function alive, so it must let go of `kept` by itself.
      auto let_go = [kept = std::move(made), gone = std::move(gone)](const void*) mutable {
        kept.reset();
        gone.set_value();
      };
      made = Any(address, std::move(let_go));
    }
    promise.set_value(std::move(made));
  } catch (...) {
    tidy_if_large();
    return promise.set_exception(std::current_exception());
  }
  if (!is_gone.valid()) return;
  is_gone.wait();
  tidy_if_large();
}

}  // namespace

Any make_any_in_own_heap(const std::function<Any()>& make) {
  // A further heap counts towards a limit on mappings, whether or not its pages are given back.
  if (!keeps_freed_memory() || nears_a_limit_on_mappings()) return make();
  std::promise<Any> promise;
  std::future<Any> made = promise.get_future();
  std::thread(make_and_stay, std::cref(make), std::move(promise)).detach();
  return made.get();
}

}  // namespace vplc::os
