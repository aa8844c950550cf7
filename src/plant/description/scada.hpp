// What the plant shows to SCADA systems and panels, which have no token of the API.
#pragma once

#include <cstdint>
#include <functional>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "base/time.hpp"

namespace vplc::plant {

/// How a value lies in Modbus registers, whatever its variable's type.
enum class RegisterType : std::uint8_t { int16, uint16, int32, uint32, real32, int64, real64 };

constexpr std::uint32_t registers_of(RegisterType type) {
  return type >= RegisterType::int64 ? 4 : type >= RegisterType::int32 ? 2 : 1;
}

constexpr bool is_real(RegisterType type) {
  return type == RegisterType::real32 || type == RegisterType::real64;
}

/// A variable of one controller, or a part of one.
struct TagName {
  std::string controller;
  std::string tag;

  [[nodiscard]] std::string full() const { return controller + '.' + tag; }
  bool operator==(const TagName&) const = default;
};

/// Where the Modbus server has a tag. Addresses count from 0.
struct ModbusPlace {
  std::optional<std::uint16_t> coil;
  std::optional<std::uint16_t> first_register;
  RegisterType type = RegisterType::int16;
  std::optional<std::uint16_t> quality_register;

  bool operator==(const ModbusPlace&) const = default;
};

/// One tag of an [[expose]] table.
struct Exposed {
  TagName name;
  /// Off, since these protocols do not say who is writing. Set it for setpoints and commands that
  /// the program checks before it acts on them. See journal/subscriptions.md.
  bool writable = false;
  /// A write of TRUE is a press: see st/presses.hpp.
  bool momentary = false;
  /// A client stops something by writing this value, and may start it by writing any other.
  std::optional<std::int32_t> stop_value;
  /// `stop_value = "none"`: no value stops anything.
  bool is_setpoint = false;
  ModbusPlace modbus;

  [[nodiscard]] bool is_for_panels_to_write() const {
    return writable && (modbus.coil || modbus.first_register);
  }
  bool operator==(const Exposed&) const = default;
};

/// A list that does not change. All equal ones in a process share their memory, since a plant's may
/// take 40 MB, and a host has several descriptions at once.
class ExposedTags {
  using List = std::shared_ptr<const std::vector<Exposed>>;

 public:
  /// It takes no memory for as long as it repeats a list that exists.
  class Builder {
   public:
    Builder();
    void add(Exposed tag);
    [[nodiscard]] std::size_t size() const { return size_; }
    ExposedTags finish() &&;

   private:
    void keep_alike(const std::function<bool(const List&)>& fits);

    /// Those that begin with the tags so far. If there is none, `own_` has the tags.
    std::vector<List> alike_;
    std::vector<Exposed> own_;
    std::size_t size_ = 0;
  };

  ExposedTags() = default;
  explicit ExposedTags(const std::vector<Exposed>& tags);

  [[nodiscard]] const Exposed* begin() const { return list_ ? list_->data() : nullptr; }
  [[nodiscard]] const Exposed* end() const { return begin() + size(); }
  [[nodiscard]] std::size_t size() const { return list_ ? list_->size() : 0; }
  [[nodiscard]] bool empty() const { return !list_; }
  const Exposed& operator[](std::size_t place) const { return (*list_)[place]; }

 private:
  List list_;
};

/// The [modbus_server] table.
struct ModbusServer {
  /// 0: there is none.
  std::uint16_t port = 0;
  bool low_word_first = false;
};

/// The [mqtt] table.
struct Mqtt {
  /// The broker's. Port 0: there is none.
  std::string machine;
  std::uint16_t port = 0;
  bool tls = false;
  /// Empty: no login.
  std::string user;
  std::string group;
  std::string node;
  /// Empty: the node is born whether or not a SCADA system is there.
  std::string primary_host;
  Duration interval{};

  bool operator==(const Mqtt&) const = default;
};

struct Scada {
  ExposedTags tags;
  ModbusServer modbus;
  /// Only with tags.
  Mqtt mqtt;
  /// For each of `tags`. They are apart, since an edit above them changes all.
  std::vector<std::uint32_t> source_lines;

  /// For one of `tags` itself, and not for a copy.
  [[nodiscard]] std::uint32_t line_of(const Exposed& tag) const {
    return source_lines.at(&tag - tags.begin());
  }
  [[nodiscard]] bool empty() const { return tags.empty() && modbus.port == 0; }
};

}  // namespace vplc::plant
