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
  /// After an error or a crash, the file is either the old one or the new one.
  virtual std::error_code replace(const Pieces& pieces) = 0;
  /// An error if somebody else has removed, renamed or cut the file.
  virtual std::error_code check() { return {}; }
  /// The time by the file system's clock, and when anybody last wrote, copied or moved the file by
  /// that clock. Zero: not known.
  virtual Duration now() { return {}; }
  virtual Duration changed_at() { return {}; }
  /// Whether anything but `changed_at` shows that the file has been put in place since its last
  /// write. `stamp` is the time of that, and nothing for a file of a format that has none.
  virtual bool was_put_back(std::optional<Duration> /*stamp*/) { return false; }
  /// Makes the next start doubt the file too, even if the disk is full until then.
  virtual void keep_doubt() {}
  /// Notes that the write of that time was the last. The next write undoes this.
  virtual void seal(Duration /*stamp*/) {}
  /// If so, the file is the latest, whatever has happened to its owner or mode.
  virtual bool is_sealed(Duration /*stamp*/) { return false; }
  /// Writes another file beside it, which is never read.
  virtual std::error_code set_aside(const std::string& name, ByteView bytes) = 0;
};

}  // namespace vplc::store
