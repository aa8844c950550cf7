#pragma once

#include <algorithm>
#include <limits>
#include <map>

#include "store/disk.hpp"

namespace vplc::store {

/// A disk for tests and simulation. Tear, age or damage `file` between two runs of a host.
struct MemoryDisk : Disk {
  std::optional<Bytes> file;
  std::map<std::string, Bytes> aside;
  /// Writes stop here, as on a full disk.
  std::size_t capacity = std::numeric_limits<std::size_t>::max();

  [[nodiscard]] std::string name() const override { return "memory"; }
  std::optional<Bytes> read() override { return file; }

  std::error_code append(ByteView bytes) override {
    if (!file) return std::make_error_code(std::errc::no_such_file_or_directory);
    return extend(*file, bytes);
  }

  std::error_code replace(const Pieces& pieces) override {
    Bytes next;
    for (ByteView piece = pieces(); !piece.empty(); piece = pieces()) {
      if (const std::error_code error = extend(next, piece)) return error;
    }
    file = std::move(next);
    return {};
  }

  std::error_code set_aside(const std::string& name, ByteView bytes) override {
    return extend(aside[name] = {}, bytes);
  }

  std::optional<Bytes> read_aside(const std::string& name) override {
    const auto found = aside.find(name);
    return found != aside.end() ? std::optional(found->second) : std::nullopt;
  }

  void remove_aside(const std::string& name) override { aside.erase(name); }

 private:
  std::error_code extend(Bytes& target, ByteView bytes) const {
    const std::size_t room = std::min(bytes.size(), capacity - std::min(capacity, target.size()));
    target.insert(target.end(), bytes.data(), bytes.data() + room);
    if (room < bytes.size()) return std::make_error_code(std::errc::no_space_on_device);
    return {};
  }
};

}  // namespace vplc::store
