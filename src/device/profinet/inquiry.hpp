#pragma once

#include <functional>

#include "base/time.hpp"
#include "device/profinet/dcp.hpp"
#include "os/descriptor.hpp"

namespace vplc::profinet {

/// A command's DCP on one port. Unlike a driver, it waits for the answers.
class Inquiry {
 public:
  /// Throws InputError if there is no such port, and std::runtime_error without the right to it.
  explicit Inquiry(const std::string& port);

  /// By MAC address.
  std::vector<Identity> find_all(Duration patience);
  /// Throws std::runtime_error if it refuses, or does not answer.
  void give_name(std::uint64_t station, std::string_view name, Duration patience);

 private:
  /// Sends `request`, and gives `hear` each frame until that returns true, or the time is up.
  void ask(ByteView request, Duration patience, const std::function<bool(ByteView)>& hear);

  std::string port_;
  os::Descriptor socket_;
  std::uint64_t mac_ = 0;
  std::uint32_t ticket_;
};

}  // namespace vplc::profinet
