#include "api/http/priority.hpp"

#include <atomic>

#include "os/stop_signals.hpp"
#include "os/thread.hpp"

namespace vplc::api {
namespace {

constexpr int kLowNice = 10;
/// Linux gives such a thread the share of nine ordinary programs.
constexpr int kUrgentNice = -10;

std::atomic<int> urgent_nice = kLowNice;

}  // namespace

Priority priority_of(std::string_view method, std::string_view path) {
  // What follows the name of a controller or a host. A tag may be called `stop` too.
  const auto action_under = [&](std::string_view prefix) {
    const std::size_t slash = path.find('/', prefix.size());
    return path.starts_with(prefix) && slash != std::string_view::npos ? path.substr(slash) : "";
  };
  const std::string_view of_controller = action_under("/v1/controllers/");
  const std::string_view of_host = action_under("/v1/hosts/");
  const bool is_urgent =
      (method == "GET" && (path == "/v1/status" || path == "/v1/host" ||
                           path == "/v1/host/amendments" || of_controller == "/id")) ||
      (method == "POST" && of_controller == "/stop") ||
      (method == "PUT" && (of_host == "/hold" || of_host == "/keep-hold"));
  return is_urgent ? Priority::urgent : Priority::low;
}

void outrank_other_programs() {
  urgent_nice = kUrgentNice;
}

int nice_of(Priority priority) {
  return priority == Priority::urgent ? urgent_nice.load() : kLowNice;
}

void enter_api_thread(Priority priority) {
  // With SIGPIPE blocked, a closed peer is an error to return.
  os::block_all_signals();
  os::set_up_thread({.name = "api", .nice = nice_of(priority)});
}

}  // namespace vplc::api
