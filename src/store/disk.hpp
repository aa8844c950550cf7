#pragma once

#include <functional>
#include <optional>
#include <string>
#include <system_error>

#include "base/bytes.hpp"
#include "base/time.hpp"

namespace vplc::store {

/// The one file that holds a host's log, real or simulated. A write that reports no error is
/// durable.
class Disk {
 public:
  /// Gives the next piece of a file, which lasts until the next call. Empty: the end.
  using Pieces = std::function<ByteView()>;

  virtual ~Disk() = default;

  /// For messages.
  [[nodiscard]] virtual std::string name() const = 0;
  /// The whole file, or nothing if there is none. Throws if it cannot be read.
  virtual std::optional<Bytes> read() = 0;
  /// After an error or a crash, any part of `bytes` may be missing or wrong.
  virtual std::error_code append(ByteView bytes) = 0;
  /// Writes the bytes that the file ends with once more, in their place.
  virtual std::error_code write_again(ByteView /*tail*/) { return {}; }
  /// After an error or a crash, the file is either the old one or the new one.
  virtual std::error_code replace(const Pieces& pieces) = 0;
  /// An error if somebody else has removed, renamed or cut the file.
  virtual std::error_code check() { return {}; }
  /// Writes another file beside it.
  virtual std::error_code set_aside(const std::string& name, ByteView bytes) = 0;
  /// The whole of such a file, or nothing if there is none. Throws if it cannot be read.
  virtual std::optional<Bytes> read_aside(const std::string& name) = 0;
  /// After an error or a crash, it may still be there.
  virtual void remove_aside(const std::string& name) = 0;
};

}  // namespace vplc::store
