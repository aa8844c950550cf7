// A host's part in the plant's history: what it records, and what it serves to others.
#pragma once

#include "history/feed.hpp"
#include "history/repeats.hpp"
#include "os/chore.hpp"
#include "plant/plant.hpp"

namespace vplc::history {

inline std::filesystem::path folder_of(const plant::Host& host) {
  return host.data_folder / "history";
}

/// The event of a command, on its way to the other hosts of that controller.
struct Dispatch {
  std::uint32_t controller = 0;
  Id id;
  std::string line;
};

/// Thread-safe. No call waits for the disk, except `save`, `keep`, `tidy` and `close`.
class History {
 public:
  /// Records the host's start.
  explicit History(const plant::Host& host);

  [[nodiscard]] Log& log() { return log_; }
  [[nodiscard]] const std::string& host() const { return host_; }

  /// The event's time and host are now and this one, unless they are given. A note is dropped if
  /// its topic is in that state already. Those of one `series` may be folded, as those of a topic
  /// are.
  void record(Note note, std::string series = {});
  [[nodiscard]] std::string state_of(const std::string& topic) const;

  /// Whether that life of a host answers.
  void record_host(const std::string& host, std::uint64_t life, bool up, Time time);
  /// A host that this one has never heard from does not answer.
  void record_unseen_host_down(const std::string& host, Time time);
  /// This host did nothing in that time, and perhaps no other was there to see it.
  void record_stall(Time from, Time until);

  /// Once it has what other hosts recorded while it was away, or none of them answers. Records
  /// the end of any earlier life that no other host saw end, as in a power cut.
  void set_caught_up();
  bool await_caught_up(Duration timeout) const;

  /// For any reader but a keeper, it calls `keep`.
  FeedPage feed(const FeedRequest& request);
  /// Another host will soon ask, so `await_copy` is to wait for it.
  void expect_keeper();
  /// Waits a moment for another host to have all that is recorded so far, if any is asking. If one
  /// is known to be up, it waits longer, even if none has asked lately. Says whether one has it.
  bool await_copy(bool another_is_up = false) const;
  /// As `await_copy`, but it also posts the event until another host has saved it. That a host has
  /// fetched it counts only after half a second.
  bool await_second_disk(const Dispatch& dispatch, bool another_is_up);
  /// `post` sends one, and says whether there was anybody to send it to. See courier.hpp.
  void set_post(std::function<bool(const Dispatch&)> post);
  void note_receipt(Id id);
  /// Call before showing what has been read, so that it outlives this process. Unless another host
  /// has all that is recorded so far, this does as `save`.
  void keep();

  /// Waits for the disk to have all that is recorded so far, unless it hangs.
  void save() { saver_.run(); }
  /// Call every second or so.
  void tidy();
  /// Records that the host stops, and saves everything.
  void close(std::string message);

 private:
  /// Call it with the mutex held.
  [[nodiscard]] Duration patience(bool another_is_up) const;
  void append(Note note);
  void append_folded(std::vector<Note> notes);

  const std::string host_;
  const std::uint64_t life_;
  /// When the process before this one last wrote to the disk.
  const Time last_sign_of_life_;
  Log log_;

  mutable std::mutex mutex_;
  mutable std::condition_variable changed_;
  std::uint64_t recorded_ = 0;
  Repeats repeats_;
  bool caught_up_ = false;
  Position copied_;
  Instant copied_at_ = Instant::min();
  std::function<bool(const Dispatch&)> post_;
  /// An entry for each call that waits, and whether its receipt has come.
  std::multimap<Id, bool> receipts_;
  os::Chore saver_{std::chrono::seconds(2), [this] { log_.flush(); }};
};

}  // namespace vplc::history
