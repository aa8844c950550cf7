#include "stream/modbus/map.hpp"

#include <bit>
#include <cmath>
#include <limits>

namespace vplc::stream {
namespace {

using plant::RegisterType;

/// It holds every 64-bit integer exactly.
using Number = long double;
static_assert(std::numeric_limits<Number>::digits >= 64);
constexpr int kWordBits = 16;

std::optional<Number> number_in(const Value& value) {
  return std::visit(
      [](const auto& held) -> std::optional<Number> {
        if constexpr (std::is_arithmetic_v<std::remove_cvref_t<decltype(held)>>) return held;
        return std::nullopt;
      },
      value);
}

template <typename Whole>
std::optional<std::uint64_t> whole_bits(Number number) {
  const Number rounded = std::round(number);
  if (rounded >= std::numeric_limits<Whole>::min() &&
      rounded <= std::numeric_limits<Whole>::max()) {
    return static_cast<std::uint64_t>(static_cast<std::int64_t>(rounded));
  }
  return std::nullopt;
}

std::optional<std::uint64_t> bits_of(Number number, RegisterType type) {
  switch (type) {
    case RegisterType::int16:
      return whole_bits<std::int16_t>(number);
    case RegisterType::uint16:
      return whole_bits<std::uint16_t>(number);
    case RegisterType::int32:
      return whole_bits<std::int32_t>(number);
    case RegisterType::uint32:
      return whole_bits<std::uint32_t>(number);
    case RegisterType::int64:
      return whole_bits<std::int64_t>(number);
    case RegisterType::real32:
      if (std::isfinite(number) && std::isinf(static_cast<float>(number))) return std::nullopt;
      return std::bit_cast<std::uint32_t>(static_cast<float>(number));
    case RegisterType::real64:
      break;
  }
  return std::bit_cast<std::uint64_t>(static_cast<double>(number));
}

/// Whether it is a bit string of that very size. Having no sign, it then fits whatever its value.
bool fills(std::string_view elementary, RegisterType type) {
  const std::uint32_t count = registers_of(type);
  return !is_real(type) && elementary == (count == 1 ? "WORD" : count == 2 ? "DWORD" : "LWORD");
}

Value value_in(std::uint64_t bits, RegisterType type) {
  if (type == RegisterType::int16) return std::int64_t{static_cast<std::int16_t>(bits)};
  if (type == RegisterType::int32) return std::int64_t{static_cast<std::int32_t>(bits)};
  if (type == RegisterType::real64) return std::bit_cast<double>(bits);
  if (type == RegisterType::real32) {
    return double{std::bit_cast<float>(static_cast<std::uint32_t>(bits))};
  }
  return static_cast<std::int64_t>(bits);
}

}  // namespace

bool Slot::is_stop(const Value& written) const {
  return stop_value && number_in(written) == *stop_value;
}

ModbusMap::ModbusMap(const plant::Scada& scada) : low_word_first_(scada.modbus.low_word_first) {
  for (const plant::Exposed& exposed : scada.tags) {
    const plant::ModbusPlace& place = exposed.modbus;
    if (place == plant::ModbusPlace{}) continue;
    const auto tag = static_cast<std::uint32_t>(tags_.size());
    tags_.push_back(exposed.name);
    if (const auto at = place.coil) {
      coils_[*at] = {.tag = tag,
                     .first = *at,
                     .writable = exposed.writable,
                     .stop_value = exposed.stop_value,
                     .is_setpoint = exposed.is_setpoint};
    }
    if (const auto at = place.first_register) {
      registers_[*at] = {tag,
                         Slot::Holds::number,
                         place.type,
                         *at,
                         exposed.writable,
                         exposed.stop_value,
                         exposed.is_setpoint};
    }
    if (const auto at = place.quality_register) {
      registers_[*at] = {.tag = tag, .holds = Slot::Holds::quality, .first = *at};
    }
  }
}

std::vector<Slot> ModbusMap::slots(bool bits, std::uint32_t first, std::uint32_t count) const {
  const std::map<std::uint32_t, Slot>& table = bits ? coils_ : registers_;
  std::vector<Slot> found;
  for (auto at = table.find(first); at != table.end() && at->first < first + count; ++at) {
    found.push_back(at->second);
  }
  if (!found.empty() && found.back().first + found.back().size() != first + count) found.clear();
  return found;
}

bool ModbusMap::put(const Slot& slot, const Reading& reading, std::span<Word> words) const {
  const Value& value = reading.value;
  if (slot.holds == Slot::Holds::bit && !std::holds_alternative<bool>(value)) return false;
  std::optional<Number> number = number_in(value);
  // A REAL comes as the shortest decimal that names it, which is not quite its value.
  if (number && reading.elementary == "REAL") number = static_cast<float>(*number);
  if (!number) return false;
  const std::optional<std::uint64_t> bits = fills(reading.elementary, slot.type)
                                                ? static_cast<std::uint64_t>(*number)
                                                : bits_of(*number, slot.type);
  if (!bits) return false;
  for (std::uint32_t word = 0; word < slot.size(); ++word) {
    words[low_word_first_ ? word : slot.size() - 1 - word] =
        static_cast<Word>(*bits >> (kWordBits * word));
  }
  return true;
}

Value ModbusMap::get(const Slot& slot, std::span<const Word> words) const {
  if (slot.holds == Slot::Holds::bit) return words[0] != 0;
  std::uint64_t bits = 0;
  for (std::uint32_t word = 0; word < slot.size(); ++word) {
    bits |= std::uint64_t{words[low_word_first_ ? word : slot.size() - 1 - word]}
            << (kWordBits * word);
  }
  return value_in(bits, slot.type);
}

}  // namespace vplc::stream
