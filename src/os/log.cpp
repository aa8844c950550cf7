#include "os/log.hpp"

#include <fmt/core.h>
#include <poll.h>
#include <pthread.h>
#include <sys/eventfd.h>

#include <deque>
#include <future>
#include <mutex>
#include <optional>
#include <thread>

#include "os/descriptor.hpp"
#include "os/stop_signals.hpp"

namespace vplc::os {
namespace {

constexpr std::size_t kMostWaitingBytes = 1 << 20;
constexpr std::chrono::seconds kLastChance(1);

/// Not through stdio, whose lock a blocked thread would hold against the process's exit.
bool write_whole(int descriptor, std::string_view text) {
  while (!text.empty()) {
    const ssize_t written = write(descriptor, text.data(), text.size());
    if (written > 0) {
      text.remove_prefix(static_cast<std::size_t>(written));
    } else if (written < 0 && errno == EAGAIN) {
      pollfd room{descriptor, POLLOUT};
      poll(&room, 1, -1);
    } else if (written == 0 || errno != EINTR) {
      return false;
    }
  }
  return true;
}

/// A thread that waits for it lends its priority to the one that has it. So a thread for devices
/// never waits while the log's thread, which has no such priority, is kept from its CPU.
class LendingMutex {
 public:
  LendingMutex() {
    pthread_mutexattr_t attributes;
    pthread_mutexattr_init(&attributes);
    pthread_mutexattr_setprotocol(&attributes, PTHREAD_PRIO_INHERIT);
    pthread_mutex_init(&mutex_, &attributes);
  }
  LendingMutex(const LendingMutex&) = delete;
  LendingMutex& operator=(const LendingMutex&) = delete;

  void lock() { pthread_mutex_lock(&mutex_); }
  void unlock() { pthread_mutex_unlock(&mutex_); }

 private:
  pthread_mutex_t mutex_{};
};

}  // namespace

class BackgroundLog::Queue {
 public:
  void add(std::string line) {
    const std::scoped_lock lock(mutex_);
    if (bytes_ + line.size() > kMostWaitingBytes) {
      ++turned_away_;
    } else {
      bytes_ += line.size();
      entries_.push_back({std::exchange(turned_away_, 0), std::move(line)});
    }
    wake();
  }

  void write_to(int descriptor) {
    std::uint64_t lost = 0;
    while (const std::optional<Entry> entry = next()) {
      lost += entry->lost_before;
      if (lost > 0 &&
          write_whole(descriptor, fmt::format("vplc: lines lost from this log: {}\n", lost))) {
        lost = 0;
      }
      if (!write_whole(descriptor, entry->line)) ++lost;
    }
  }

  void close() {
    {
      const std::scoped_lock lock(mutex_);
      closed_ = true;
      wake();
    }
    std::ignore = ended_.get_future().wait_for(kLastChance);
  }

 private:
  struct Entry {
    std::uint64_t lost_before = 0;
    std::string line;
  };

  /// A condition variable would do, but whoever signals one may have to wait for its waiter.
  void wake() {
    if (std::exchange(sleeps_, false)) eventfd_write(bell_.get(), 1);
  }

  std::optional<Entry> next() {
    for (eventfd_t rings = 0;; eventfd_read(bell_.get(), &rings)) {
      const std::scoped_lock lock(mutex_);
      if (!entries_.empty()) {
        Entry entry = std::move(entries_.front());
        entries_.pop_front();
        bytes_ -= entry.line.size();
        return entry;
      }
      if (turned_away_ > 0) return Entry{std::exchange(turned_away_, 0), ""};
      if (closed_) break;
      sleeps_ = true;
    }
    ended_.set_value();
    return std::nullopt;
  }

  LendingMutex mutex_;
  Descriptor bell_{checked(eventfd(0, EFD_CLOEXEC), "eventfd")};
  std::deque<Entry> entries_;
  std::size_t bytes_ = 0;
  /// Since the last entry was added.
  std::uint64_t turned_away_ = 0;
  bool closed_ = false;
  bool sleeps_ = false;
  std::promise<void> ended_;
};

namespace {

LendingMutex present_mutex;
std::shared_ptr<BackgroundLog::Queue> present;

std::shared_ptr<BackgroundLog::Queue> present_queue() {
  const std::scoped_lock lock(present_mutex);
  return present;
}

void make_present(std::shared_ptr<BackgroundLog::Queue> queue) {
  const std::scoped_lock lock(present_mutex);
  present = std::move(queue);
}

}  // namespace

void log(std::string line) noexcept {
  try {
    line += '\n';
    if (const std::shared_ptr<BackgroundLog::Queue> queue = present_queue()) {
      queue->add(std::move(line));
    } else {
      write_whole(STDERR_FILENO, line);
    }
  } catch (const std::exception&) {
    // There is no memory for it.
  }
}

BackgroundLog::BackgroundLog(int descriptor) : queue_(std::make_shared<Queue>()) {
  // It is never joined, since it may never return from a write.
  std::thread([queue = queue_, descriptor] {
    block_all_signals();
    pthread_setname_np(pthread_self(), "log");
    queue->write_to(descriptor);
  }).detach();
  make_present(queue_);
}

BackgroundLog::~BackgroundLog() {
  make_present(nullptr);
  queue_->close();
}

}  // namespace vplc::os
