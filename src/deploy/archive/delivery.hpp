// A host that starts while etcd is down goes by its own disk. So a deploy that finds a controller's
// hosts stopped leaves the revision in their data folders, if those are on its machine.
#pragma once

#include "deploy/archive/archive.hpp"

namespace vplc::deploy {

class Delivery {
 public:
  /// `newest` is that of `archive`, and `plant` has its description. All must outlive this.
  /// Only in a plant that `is_yet_to_run` does a missing data folder prove that a host has none.
  Delivery(const plant::Plant& plant, const Archive& archive, const Revision& newest,
           bool is_yet_to_run)
      : plant_(plant), archive_(archive), newest_(newest), is_yet_to_run_(is_yet_to_run) {}

  /// Whether that host, which does not run, would now start no other program of the controller.
  bool reach(const plant::Host& host, const std::string& controller);

 private:
  /// What the host would start from. Nothing if that is not known.
  std::optional<Revision> leave_with(const plant::Host& host) const;
  void leave_code(const std::string& host, Archive& kept) const;

  const plant::Plant& plant_;
  const Archive& archive_;
  const Revision& newest_;
  const bool is_yet_to_run_;
  std::map<std::string, std::optional<Revision>> hosts_;
};

/// Its place in a host's folder of revisions.
std::filesystem::path delivered_in(const std::filesystem::path& folder);
/// For a host that cannot reach the archive: makes what was left in its folder of revisions the
/// newest there, and returns whether there was any. Throws ArchiveDown if that is of another line
/// than `own`, which must be judged against the archive.
bool take_delivery(const std::filesystem::path& folder, const Revision& own);
/// For one that has started.
void drop_delivery(const std::filesystem::path& folder);

}  // namespace vplc::deploy
