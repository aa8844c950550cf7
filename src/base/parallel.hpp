#pragma once

#include <algorithm>
#include <functional>
#include <future>
#include <thread>
#include <vector>

namespace vplc {

/// Runs `job` for each number below `count`. Of several that throw, the lowest is reported.
inline void in_parallel(std::size_t count, const std::function<void(std::size_t)>& job,
                        std::size_t at_once = std::max(1U, std::thread::hardware_concurrency())) {
  const std::size_t threads = std::min(count, at_once);
  std::vector<std::future<void>> workers(threads);
  for (std::size_t worker = 0; worker < threads; ++worker) {
    workers[worker] = std::async(std::launch::async, [=, &job] {
      const std::size_t end = count * (worker + 1) / threads;
      for (std::size_t at = count * worker / threads; at < end; ++at) job(at);
    });
  }
  for (std::future<void>& worker : workers) worker.get();
}

}  // namespace vplc
