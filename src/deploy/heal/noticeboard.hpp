// What every host of a plant is to know for healing. Hosts copy it from each other, in any order.
#pragma once

#include <atomic>
#include <mutex>

#include "deploy/heal/amendment.hpp"

namespace vplc::deploy {

struct Notices {
  std::vector<Amendment> amendments;
  /// By host, how often it has been drained or put back. So it is drained while that is odd.
  std::map<std::string, std::uint64_t> drains;
  /// The Noticeboard::stamp that they go up to.
  std::uint64_t stamp = 0;
  /// For a command: the identity of the revision that the host runs, or kMissedRevision. Empty if
  /// it runs none.
  std::string revision;
};

/// The host knows that the plant runs another revision than its own.
inline constexpr const char* kMissedRevision = "missed";

/// Thread-safe. Only `save` waits for the disk.
class Noticeboard {
 public:
  /// Begins with what was saved in that folder. If that is damaged, other hosts have it too.
  explicit Noticeboard(const std::filesystem::path& data_folder);

  /// Keeps those that are later than its own.
  void take(const Notices& notices);
  /// A seat here knows of that wire::Birth. From now on it takes no amendment of an earlier one, as
  /// from a disk from before a rebuild.
  void note_birth(const std::string& controller, std::uint64_t birth);
  /// Whether it has been offered such an amendment for that layout, and has no later one that
  /// would take its place on other hosts.
  [[nodiscard]] bool has_refused(const std::string& controller, const Placement& layout) const;
  /// Only the host itself says so.
  void note_drained(const std::string& host, bool is_drained);
  /// Forgets the amendments that a deploy has made void.
  void discard_void(const plant::Plant& plant);
  /// Throws std::system_error.
  void save();
  [[nodiscard]] bool is_saved() const { return saved_ == stamp(); }

  /// It changes with each notice, and no other process has the same.
  [[nodiscard]] std::uint64_t stamp() const;
  /// All, unless that stamp is one of its own.
  [[nodiscard]] Notices since(std::uint64_t stamp) const;
  [[nodiscard]] std::vector<Amendment> amendments() const { return since(0).amendments; }
  /// The one that is for this controller, if any.
  [[nodiscard]] std::optional<Amendment> amendment_of(const plant::Controller& controller) const;
  [[nodiscard]] bool is_drained(const std::string& host) const;

 private:
  template <typename Notice>
  struct Stamped {
    Notice notice{};
    std::uint64_t stamp = 0;
  };
  /// The controller's name, and the founding and `seated_in` that it is for.
  using Key = std::tuple<std::string, std::uint64_t, std::uint64_t>;

  const std::filesystem::path file_;
  const std::uint64_t first_stamp_;
  std::atomic<std::uint64_t> saved_ = 0;
  mutable std::mutex mutex_;
  std::uint64_t stamp_ = first_stamp_;
  std::map<Key, Stamped<Amendment>> amendments_;
  std::map<std::string, Stamped<std::uint64_t>> drains_;
  std::map<std::string, std::uint64_t> births_;
  std::set<Key> refused_;
};

}  // namespace vplc::deploy
