// A `chown` changes a log's times just as a copy over it does. So a host that stops leaves a small
// file beside the log, which names the log's last write, its own birth and the folder's last
// modification. The file is made anew before the next write, so no old copy of it can be true.
#pragma once

#include <string>

#include "base/time.hpp"
#include "os/descriptor.hpp"

namespace vplc::store {

/// No failure is an error, since a log with no seal is only doubted more.
class Seal {
 public:
  /// `folder` must outlive it.
  explicit Seal(const os::Descriptor& folder) : folder_(folder) {}

  /// `write` names the log's last write.
  void set(std::string_view write);
  /// That is what it was set to, and no file has since been moved into the folder.
  [[nodiscard]] bool holds(std::string_view write) const;
  /// Call before each write to the log. It leaves the file empty.
  void lift();

  /// Makes an empty one if there is none. So it also shows that this release has written a log
  /// here.
  void create() const;
  [[nodiscard]] bool exists() const;

 private:
  /// Empty if the file system keeps no times of birth.
  [[nodiscard]] std::string text_for(const os::Descriptor& file, std::string_view write) const;

  const os::Descriptor& folder_;
  bool is_lifted_ = false;
};

}  // namespace vplc::store
