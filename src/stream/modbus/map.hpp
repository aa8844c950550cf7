// Which tag lies at which Modbus address, and how its value is put there.
#pragma once

#include <map>
#include <span>

#include "plant/description/scada.hpp"
#include "stream/reading.hpp"

namespace vplc::stream {

/// A register, or a coil as 0 or 1.
using Word = std::uint16_t;

/// The addresses that hold one tag's value or quality.
struct Slot {
  enum class Holds : std::uint8_t { bit, number, quality };

  /// Its place in ModbusMap::tags.
  std::uint32_t tag = 0;
  Holds holds = Holds::bit;
  plant::RegisterType type = plant::RegisterType::uint16;
  std::uint32_t first = 0;
  bool writable = false;
  std::optional<std::int32_t> stop_value;
  bool is_setpoint = false;

  [[nodiscard]] std::uint32_t size() const { return registers_of(type); }
  [[nodiscard]] bool is_stop(const Value& written) const;
  bool operator==(const Slot&) const = default;
};

class ModbusMap {
 public:
  explicit ModbusMap(const plant::Scada& scada);

  /// The exposed tags that have an address.
  [[nodiscard]] const std::vector<plant::TagName>& tags() const { return tags_; }
  /// The slots within a range. None unless it begins and ends as a slot does.
  [[nodiscard]] std::vector<Slot> slots(bool bits, std::uint32_t first, std::uint32_t count) const;

  /// False if the slot cannot hold that value.
  [[nodiscard]] bool put(const Slot& slot, const Reading& reading, std::span<Word> words) const;
  [[nodiscard]] Value get(const Slot& slot, std::span<const Word> words) const;
  bool operator==(const ModbusMap&) const = default;

 private:
  std::vector<plant::TagName> tags_;
  std::map<std::uint32_t, Slot> coils_;
  std::map<std::uint32_t, Slot> registers_;
  bool low_word_first_;
};

}  // namespace vplc::stream
