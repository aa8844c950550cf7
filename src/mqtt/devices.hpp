// The exposed tags as Sparkplug sees them: a device for each controller, and a metric for each tag.
// This works out the births, deaths and data that bring SCADA up to the present readings.
#pragma once

#include <functional>
#include <memory>
#include <set>
#include <unordered_map>

#include "mqtt/connection.hpp"
#include "mqtt/payload.hpp"

namespace vplc::mqtt {

/// A tag is named by its place in Scada::tags.
class Devices {
 public:
  using Readings = std::function<const stream::Reading&(std::uint32_t tag)>;

  /// `number` is the session's bdSeq.
  Devices(std::shared_ptr<const plant::Scada> scada, std::uint8_t number, Readings readings);

  void note_change(std::uint32_t tag);
  void ask_rebirth() { born_ = false; }
  /// Changes that were noted since the last call come as one.
  std::vector<Message> take_messages(Duration time);

  [[nodiscard]] std::optional<std::uint32_t> find(const plant::TagName& name) const;
  /// As in a Reading.
  struct Form {
    std::string_view elementary;
    bool is_latin1 = false;
  };
  /// What SCADA goes by. Nothing while its device is dead.
  [[nodiscard]] std::optional<Form> born_as(const plant::TagName& name) const;
  [[nodiscard]] bool any_dead() const;
  [[nodiscard]] const plant::Scada& scada() const { return *scada_; }
  /// It must have the same tags. The one before can then be freed.
  void follow(std::shared_ptr<const plant::Scada> scada) { scada_ = std::move(scada); }

 private:
  /// Of a type: as it is declared, and the elementary one.
  using Naming = std::pair<std::string, std::string>;
  struct Metric {
    std::uint32_t device = 0;
    DataType type = DataType::unknown;
    /// As in its birth. Types that Sparkplug does not tell apart may differ in their unit.
    const Naming* naming = nullptr;
    /// As last published.
    stream::Quality quality = stream::Quality::stale;
    Duration time{};
    bool is_latin1 = false;
    bool changed = false;
  };
  struct Device {
    std::string name;
    std::vector<std::uint32_t> tags;
    std::vector<std::uint32_t> changed;
    bool alive = false;
    /// By the tag in upper case. Its first command fills it, so that a birth need not.
    mutable std::unordered_map<std::string, std::uint32_t> by_name;
  };

  [[nodiscard]] bool in_sight(const Device& device) const;
  [[nodiscard]] bool has_new_type(std::uint32_t tag) const;
  Message node_birth(Duration time);
  Message birth(Device& device, Duration time);
  Message data(const Device& device, Duration time);

  std::shared_ptr<const plant::Scada> scada_;
  std::uint8_t number_;
  Readings readings_;
  std::vector<Metric> metrics_;
  std::vector<Device> devices_;
  std::unordered_map<std::string, std::uint32_t> places_;
  /// All that metrics have had.
  std::set<Naming> namings_;
  bool born_ = false;
  std::uint8_t seq_ = 0;
};

}  // namespace vplc::mqtt
