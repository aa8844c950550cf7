#pragma once

#include "base/bytes.hpp"

namespace vplc::replica {

/// Where lanes leave each wire::Memo that comes for their host.
class Mailbox {
 public:
  /// Must neither wait nor allocate.
  virtual void put(std::uint32_t controller, ByteView body) = 0;

 protected:
  ~Mailbox() = default;
};

}  // namespace vplc::replica
