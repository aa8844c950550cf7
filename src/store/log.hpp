// The latest state of each controller, kept on a Disk as a log of changes. It has no thread or
// clock of its own. It keeps these invariants:
//
// - A state that it reads back was put together with that checkpoint and time, byte for byte in the
//   parts that were named.
// - After a `flush` with no error, a crash loses nothing that was put before it.
// - If any byte of the file is unaccounted for, no state reads back as final: what is missing may
//   have been a later start. Nor is any memory whole, until its seat says so again.
// - Its origin is unknown until `format`, or until all its seats have caught up, and after damage.
// - Another plant's log is set aside whole, and counts as none.
// - Another host's log keeps its states, but vouches for as little as a damaged one. So does one
//   that is known to be an older copy.
// - A state is replaced by one of another birth, or a rival run, only once it is in a file of its
// own.
// - A removed controller's image leaves the log only once it is in a file of its own, and that
//   file goes only once the log has the image again.
#pragma once

#include <atomic>
#include <map>
#include <mutex>
#include <set>

#include "replica/platform.hpp"
#include "replica/state/ledger.hpp"
#include "store/disk.hpp"
#include "store/frames.hpp"
#include "store/position.hpp"

namespace vplc::store {

struct Entry {
  replica::OnDisk on_disk;
  /// By the calendar, since 1970.
  Duration saved_at{};
  /// The `layout()` of the program that the state belongs to.
  std::string layout;
  /// The program's image.
  Bytes image;
  /// See ledger_record.hpp. It is empty if only a start is known.
  Bytes ledger_record;
  /// Counts this controller's states. A record of changes applies only to the one before it.
  std::uint64_t serial = 0;
  /// The latest Past::move after which the host has had a seat.
  std::uint64_t move = 0;
  /// About what its last whole record has taken.
  std::size_t stored_bytes = 0;
  /// Of the file that has `layout` and `image` instead, while the plant lacks the controller.
  std::string file_digest;

  [[nodiscard]] bool is_filed() const { return !file_digest.empty(); }
  [[nodiscard]] bool has_state() const { return !ledger_record.empty(); }
  /// The stored fields, or a blank ledger if there is no state.
  [[nodiscard]] replica::Ledger ledger() const;
};

/// The plant that a log which begins so names, if any. `name` is for messages.
std::string plant_id_in(ByteView head, const std::string& name);

class Log {
 public:
  /// Reads the disk, and writes nothing yet. The file is rewritten once it is `slack_bytes` larger
  /// than eight times what it describes, or than three times and 32 MB. Throws for an unknown
  /// format version. A log that names no plant becomes that of `plant_id`, and one that names no
  /// host that of `host_name`. With no `host_name`, it is read as its own host would. `reached` is
  /// a `position` that was noted elsewhere.
  explicit Log(Disk& disk, std::size_t slack_bytes = 8 << 20, std::string plant_id = "",
               std::string host_name = "", Position reached = {});

  /// Null if nothing is known of the controller.
  [[nodiscard]] const Entry* find(std::uint32_t controller) const;
  /// Safe from any thread.
  [[nodiscard]] wire::LogOrigin origin() const { return origin_; }
  /// It was opened on a disk that had none.
  [[nodiscard]] bool is_new() const { return is_new_; }
  /// It was opened on a disk that had another plant's.
  [[nodiscard]] bool was_foreign() const { return was_foreign_; }
  /// It was opened on a disk that had the log of another host of this plant.
  [[nodiscard]] bool was_of_another_host() const {
    return !found_host_.empty() && found_host_ != host_name_;
  }
  /// It was opened behind the position that it had reached.
  [[nodiscard]] bool was_put_back() const { return was_put_back_; }
  /// As far as the disk has confirmed it. Safe from any thread.
  [[nodiscard]] Position position() const;
  /// Safe from any thread.
  [[nodiscard]] bool has_set_aside() const { return has_set_aside_; }
  /// The level whose format the file had when it was read.
  [[nodiscard]] Level found_level() const { return found_level_; }
  /// That one if a controller has run here, or any higher one since. Safe from any thread.
  [[nodiscard]] Level level() const { return level_; }
  /// From the next flush on, an earlier release cannot read the file. Safe from any thread.
  void raise_level(Level level);
  /// How the file was found.
  [[nodiscard]] Condition condition() const { return condition_; }

  /// If `parts` are given, changes to the rest of the image may be left out. If memory runs out,
  /// the state before stays whole.
  void put_state(std::uint32_t controller, const replica::Checkpoint& checkpoint, Duration saved_at,
                 std::string_view layout, ByteView image, const replica::Ledger& ledger = {},
                 const std::vector<Region>* parts = nullptr);
  void put_start(std::uint32_t controller, const replica::StartRecord& record);
  /// Copies the controller's state, if it has one, to a file of its own.
  void set_aside(std::uint32_t controller);
  /// The host takes that seat. It sets aside what it knows from before it was given the seat.
  /// It begins with `recall`.
  void take_seat(std::uint32_t controller, const Past& past, std::size_t seat);
  /// From level 0.9, the next flushes move these controllers' images to files of their own.
  void file_away(const std::function<bool(std::uint32_t)>& is_removed);
  /// Brings such an image back. If its file is missing or damaged, the controller's state counts as
  /// lost. Throws if the file cannot be read.
  void recall(std::uint32_t controller);
  /// By controller, the Entry::move of each that has run.
  [[nodiscard]] std::map<std::uint32_t, std::uint64_t> moves() const;
  /// Other hosts have the seats of the other controllers, so those may start without this disk.
  void doubt_all_but(const std::function<bool(std::uint32_t)>& is_seated);
  /// Takes the controllers of all the host's seats. A lost disk counts as recovered once each of
  /// them has caught up, or no controller that is added later could start by itself.
  void note_recovery(std::span<const std::uint32_t> seated);

  /// What has been put since the last flush waits in this much memory.
  [[nodiscard]] std::size_t unflushed_bytes() const { return batch_.size(); }
  /// Makes everything put so far durable, with one write to the disk or none. After an error,
  /// call it again later: nothing is forgotten, and memory does not grow.
  std::error_code flush();
  /// Marks the disk as new, durably. Throws, and changes nothing, if it has or may have a state.
  void format();

 private:
  /// False if the records make no sense, or follow a state that is missing.
  bool replay(ByteView records);
  /// The controller's entry, which is a new one if it had another birth or a rival run.
  Entry& entry_of(std::uint32_t controller, wire::Birth birth, const wire::Pedigree& pedigree);
  void append_start(std::uint32_t controller, const Entry& entry);
  /// A whole file that has only that state.
  Bytes log_of(std::uint32_t controller, const Entry& entry);
  void file_removed();
  void remove_recalled();
  std::error_code write_aside();
  std::error_code write_batch();
  std::error_code rewrite();

  Disk& disk_;
  std::size_t slack_bytes_;
  std::string plant_id_;
  std::string host_name_;
  /// The plant and the host that the file named when it was read.
  std::string found_id_;
  std::string found_host_;
  bool was_foreign_ = false;
  bool was_put_back_ = false;
  std::uint64_t log_id_ = 0;
  mutable std::mutex position_mutex_;
  Position position_;
  std::atomic<wire::LogOrigin> origin_ = wire::LogOrigin::unknown;
  Level found_level_ = Level::k0_7;
  std::atomic<Level> level_ = Level::k0_7;
  /// That of the file.
  std::uint32_t version_ = 0;
  std::map<std::uint32_t, Entry> entries_;
  /// Files that are yet to be written, by name.
  std::map<std::string, Bytes> aside_;
  /// The controllers whose files are yet to be written, and to be removed.
  std::set<std::uint32_t> to_file_;
  std::set<std::uint32_t> recalled_;
  std::atomic<bool> has_set_aside_ = false;
  bool is_new_ = false;
  Condition condition_ = Condition::intact;
  std::uint32_t generation_ = 0;
  /// Nothing while the file is absent or its end is in doubt. Then only a rewrite will do.
  std::optional<std::uint64_t> file_bytes_;
  /// The file's last frame, until the first flush. If its sync failed in the last process, the
  /// kernel may still show it, though the disk lacks it. Nothing is appended before it is written
  /// again.
  Bytes inherited_frame_;
  /// Room for a frame's header, then the records put since the last flush.
  Bytes batch_;
  Bytes ledger_record_;
  Bytes patches_;
  Bytes ledger_patches_;
};

}  // namespace vplc::store
