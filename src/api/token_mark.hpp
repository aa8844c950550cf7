// What a host leaves in its machine's memory, so that its next process can tell its own list of
// tokens from an older one. A reboot or a new disk cannot bring an old mark back.
#pragma once

#include "plant/plant.hpp"

namespace vplc::api {

class TokenMark {
 public:
  explicit TokenMark(const plant::Host& host);

  /// False for a mark that another user has made.
  [[nodiscard]] bool says(std::string_view text) const;
  /// If that fails, there is no mark.
  void set(std::string_view text) const;
  void clear() const;

 private:
  std::string name_;
};

}  // namespace vplc::api
