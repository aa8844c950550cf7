// How commands, fields and `vplc up` learn the newest revision. With etcd they keep a copy of it in
// the cache folder, and go by that while etcd is down.
#pragma once

#include <atomic>
#include <mutex>
#include <thread>

#include "deploy/archive/archive.hpp"
#include "deploy/archive/field_copy.hpp"
#include "deploy/revision/layout.hpp"

namespace vplc::deploy {

/// It may lack the programs. Throws std::runtime_error if the archive fails and there is no copy.
Revision newest_or_kept(const plant::Plant& local);
/// If it can get none, it says so on standard error, and gives revision 0.
Revision newest_known(const plant::Plant& local, const std::optional<Share>& share = {});
std::filesystem::path cache_file_of(const plant::Plant& local);
/// The copy, if there is one.
std::optional<Revision> cached(const plant::Plant& local);
/// The copy, if there is one and etcd is silent for that long. It may be out of date.
std::optional<Revision> kept_if_silent(const plant::Plant& local, Duration time);

/// As `newest_known`, or with none there, the newest that a host on this machine has kept.
Revision revision_in_effect(const plant::Plant& local);
/// The plant as the hosts run it, where `local` is this machine's description.
plant::Plant in_effect(const plant::Plant& local, const plant::Wanted& wanted);

/// Looks for new revisions on a thread of its own.
class Watch {
 public:
  /// A field's watch keeps its revision in `own`, so that a restart does not take it back with an
  /// archive that was put back.
  explicit Watch(plant::Plant local, std::optional<FieldCopy> own = std::nullopt);

  [[nodiscard]] const plant::Plant& local() const { return local_; }
  /// The newest when the watch began.
  [[nodiscard]] const Revision& first() const { return first_; }
  /// The newest, if there has been another since the last call. Never waits for the archive.
  std::optional<Revision> take();
  /// Its last look failed, which may be the one for `first`, or found only older revisions. Once
  /// this is false again, `take` has any news.
  [[nodiscard]] bool is_failing() const { return failing_; }
  /// Its own copy has the last revision that it gave, or a later one.
  [[nodiscard]] bool has_stored() const { return has_stored_; }
  /// The revision that hosts are heard to run. It follows them back to the archive's newest.
  void set_revision_of_hosts(std::optional<std::uint64_t> number) {
    revision_of_hosts_ = number.value_or(kNotHeard);
  }

 private:
  static constexpr std::uint64_t kNotHeard = UINT64_MAX;

  /// For the thread alone.
  struct Position {
    /// The head of the last revision that it gave.
    Revision last;
    /// The archive's highest number at the last look, or 0 if that failed.
    std::uint64_t seen = 0;
    std::string said;
    std::optional<Revision> unstored;
  };

  void look(const Archive& archive);
  void store();
  void say_why_it_stays(const std::string& cause);

  plant::Plant local_;
  std::optional<FieldCopy> own_;
  Position position_;
  std::atomic<std::uint64_t> revision_of_hosts_ = kNotHeard;
  Revision first_;
  std::mutex mutex_;
  std::optional<Revision> news_;
  std::atomic<bool> failing_ = false;
  std::atomic<bool> has_stored_ = true;
  std::jthread thread_;
};

/// Calls `action` each time that `interval` has passed, until the result ends.
std::jthread repeat(Duration interval, std::function<void()> action, bool also_at_once = false);

}  // namespace vplc::deploy
