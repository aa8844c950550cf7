// A field's part in the signs. It shows whether it is driven, which revision it has stored and
// which devices it has let go of. It learns whether revisions are lost.
#pragma once

#include <atomic>
#include <mutex>

#include "deploy/archive/signs.hpp"
#include "deploy/revision/revision.hpp"

namespace vplc::deploy {

/// That field has stored this revision and taken it up, and has let go of the `device`, if one is
/// named.
std::string sign_of_progress(std::string_view field, const Revision& revision,
                             std::string_view device = {});

/// Whether the field has work to do. Every plant has one by name.
bool has_couplers(const plant::Plant& plant, const plant::Field& field);
/// By the name of each that has couplers, the newest level of the release that it shows. That is
/// Level::k0_7 for one that shows none: it runs 0.7.0, or is not seen at all.
std::map<std::string, Level> levels_of_fields(const plant::Plant& plant);

/// Only the constructor and `follow` wait for etcd, and only if that `answers`.
class FieldSigns {
 public:
  FieldSigns(const plant::Plant& plant, std::string field, bool answers);

  /// Call with the plant of each new revision.
  void follow(const plant::Plant& plant, bool answers);
  void set_driven(bool driven) { driven_ = driven; }
  void set_progress(const Revision& revision, const std::set<std::string>& devices_let_go);
  [[nodiscard]] bool are_revisions_lost() const;
  /// Whether a look has found them whole within kWordOfArchive, or it has no devices.
  [[nodiscard]] bool is_fresh() const;

 private:
  void look();

  const std::string field_;
  /// Only what says where the revisions are.
  const plant::Plant local_;
  std::atomic<bool> driven_ = false;
  /// Held for a whole look, so that an earlier one never replaces a later.
  std::mutex look_mutex_;
  mutable std::mutex mutex_;
  bool has_devices_ = false;
  bool are_lost_ = false;
  Instant fresh_until_;
  Signs progress_;
  std::jthread showing_;
  std::jthread looking_;
};

}  // namespace vplc::deploy
