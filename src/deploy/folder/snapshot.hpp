// A revision as the files of a folder, which is how it is compared with an engineer's own.
#pragma once

#include "deploy/archive/archive.hpp"

namespace vplc::deploy {

struct Text {
  /// See `digest_of_lines`. Empty for a file that is not there.
  std::string digest;
  /// Nothing for that, and if only the digest is known.
  std::optional<std::string> content;

  static Text of(std::string content);
  /// It differs from every text, and from none at all.
  static Text unknown() { return {"unknown", std::nullopt}; }
  [[nodiscard]] bool exists() const { return !digest.empty(); }
  bool operator==(const Text& other) const { return digest == other.digest; }
};

/// Both sides' changes to `base`, or nothing if that is not certain. To delete a file changes it.
std::optional<Text> merge(const Text& base, const Text& theirs, const Text& ours);

struct Snapshot {
  /// These six are the revision's.
  std::uint64_t number = 0;
  std::string identity;
  std::string time;
  std::string user;
  bool is_rollback = false;
  std::vector<std::string> ancestors;
  /// By `path_in` the plant: the programs, the EDS files, and the description less its own keys.
  std::map<std::string, Text> files;

  [[nodiscard]] const Text& operator[](const std::string& path) const;
};

Snapshot snapshot_without_files(const Revision& revision);
/// `plant` has the revision's description.
Snapshot snapshot_of(const plant::Plant& plant, const Revision& revision);
/// The paths whose texts differ.
std::set<std::string> differences(const Snapshot& one, const Snapshot& other);

/// The stored revisions, up to one.
class Past {
 public:
  /// All must outlive it. Revisions that were recorded after `newest` do not count.
  Past(const plant::Plant& local, const Archive& archive, const Revision& newest)
      : local_(local), archive_(archive), newest_(newest) {}

  [[nodiscard]] const plant::Plant& local() const { return local_; }
  [[nodiscard]] const Revision& newest() const { return newest_; }
  /// Nothing if it has been deleted, or cannot be used. See `in_force_at`.
  [[nodiscard]] std::optional<Revision> revision(std::uint64_t number) const;
  [[nodiscard]] Snapshot snapshot(const Revision& revision) const;
  /// Shows the revisions from the newest back, until `visit` returns false. It ends after the
  /// oldest that can be used, or after a few hundred.
  void walk(const std::function<bool(const Revision&)>& visit) const;

 private:
  const plant::Plant& local_;
  const Archive& archive_;
  const Revision& newest_;
  /// The last that was read, since few revisions change it.
  mutable std::string description_;
  mutable plant::Plant plant_;
  /// The highest that was seen to have an earlier level by right. None below it needs that check.
  mutable std::uint64_t last_before_commit_ = 0;
};

}  // namespace vplc::deploy
