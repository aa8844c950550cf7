#include "os/log.hpp"

#include <fmt/core.h>
#include <poll.h>

#include <condition_variable>
#include <deque>
#include <mutex>
#include <optional>
#include <thread>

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
    changed_.notify_all();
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
    std::unique_lock lock(mutex_);
    closed_ = true;
    changed_.notify_all();
    changed_.wait_for(lock, kLastChance, [this] { return ended_; });
  }

 private:
  struct Entry {
    std::uint64_t lost_before = 0;
    std::string line;
  };

  std::optional<Entry> next() {
    std::unique_lock lock(mutex_);
    changed_.wait(lock, [this] { return closed_ || !entries_.empty() || turned_away_ > 0; });
    if (!entries_.empty()) {
      Entry entry = std::move(entries_.front());
      entries_.pop_front();
      bytes_ -= entry.line.size();
      return entry;
    }
    if (turned_away_ > 0) return Entry{std::exchange(turned_away_, 0), ""};
    ended_ = true;
    changed_.notify_all();
    return std::nullopt;
  }

  std::mutex mutex_;
  std::condition_variable changed_;
  std::deque<Entry> entries_;
  std::size_t bytes_ = 0;
  /// Since the last entry was added.
  std::uint64_t turned_away_ = 0;
  bool closed_ = false;
  bool ended_ = false;
};

namespace {

std::mutex present_mutex;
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
