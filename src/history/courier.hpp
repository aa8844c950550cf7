// Takes the event of a command to a second disk before the command is answered. Hosts otherwise
// fetch events by TCP, which may fail while scans go on, and save them up to a second later.
#pragma once

#include <thread>

#include "history/history.hpp"
#include "host/post_office.hpp"

namespace vplc::history {

/// Both arguments must outlive it, and it must outlive all calls of History::await_second_disk.
class Courier {
 public:
  Courier(History& history, host::PostOffice& office);
  Courier(const Courier&) = delete;
  ~Courier() { history_.set_post({}); }

 private:
  History& history_;
  std::jthread thread_;
};

}  // namespace vplc::history
