#include "st/image/conversions.hpp"

#include <algorithm>
#include <cmath>
#include <cstring>

namespace vplc::st {
namespace {

using Conversion = CarryPlan::Conversion;

/// Calls `use` with a zero of the C++ type that stores the integer type.
Conversion with_integer(const Type& type, const auto& use) {
  const bool is_signed = type.low < 0;
  if (type.size == 1) return is_signed ? use(std::int8_t{}) : use(std::uint8_t{});
  if (type.size == 2) return is_signed ? use(std::int16_t{}) : use(std::uint16_t{});
  if (type.size == 4) return is_signed ? use(std::int32_t{}) : use(std::uint32_t{});
  return is_signed ? use(std::int64_t{}) : use(std::uint64_t{});
}

Conversion with_number(const Type& type, const auto& use) {
  if (!type.is_real()) return with_integer(type, use);
  return type.size == sizeof(float) ? use(float{}) : use(double{});
}

template <typename Number>
Number read(ByteView bytes) {
  Number number{};
  std::memcpy(&number, bytes.data(), sizeof number);
  return number;
}

template <typename To, typename From>
To fitted(From old, std::pair<Integer, Integer> range, bool keeps_bits) {
  if constexpr (std::is_floating_point_v<To>) {
    return static_cast<To>(static_cast<double>(old));
  } else if constexpr (std::is_floating_point_v<From>) {
    const double whole = std::isnan(old) ? 0 : std::clamp<double>(std::round(old), -0x1p64, 0x1p64);
    const Integer number = std::fabs(whole) < 0x1p63 ? Integer{static_cast<std::int64_t>(whole)}
                                                     : static_cast<Integer>(whole);
    return static_cast<To>(std::clamp(number, range.first, range.second));
  } else if (keeps_bits) {
    return static_cast<To>(static_cast<std::make_unsigned_t<From>>(old));
  } else {
    return static_cast<To>(std::clamp(Integer{old}, range.first, range.second));
  }
}

}  // namespace

Conversion fit_number(const Type& source, const Type& target, std::pair<Integer, Integer> range,
                      bool keeps_bits) {
  return with_number(source, [&]<typename From>(From) {
    return with_number(target, [&]<typename To>(To) -> Conversion {
      return [range, keeps_bits](ByteView before, ByteSpan after) {
        const auto old = read<From>(before);
        const To now = fitted<To>(old, range, keeps_bits);
        std::memcpy(after.data(), &now, sizeof now);
        // A long double holds every integer and every real exactly.
        using Exact = std::conditional_t<std::is_integral_v<From> && std::is_integral_v<To>,
                                         Integer, long double>;
        // NOLINTNEXTLINE(bugprone-signed-char-misuse): a SINT is a number.
        return static_cast<Exact>(now) == static_cast<Exact>(old);
      };
    });
  });
}

Conversion renumber(const Type& source, const Type& target,
                    const std::map<Integer, std::optional<Integer>>& numbers) {
  // Only those that change, which are few after most edits.
  std::vector<std::pair<Integer, std::optional<Integer>>> moves;
  std::ranges::copy_if(numbers, std::back_inserter(moves),
                       [](const auto& each) { return each.second != each.first; });
  return with_integer(source, [&]<typename From>(From) {
    return with_integer(target, [&]<typename To>(To) -> Conversion {
      return [moves, &target](ByteView before, ByteSpan after) {
        const Integer old{read<From>(before)};
        const auto move =
            std::ranges::partition_point(moves, [&](const auto& each) { return each.first < old; });
        const std::optional<Integer> number =
            move != moves.end() && move->first == old ? move->second : old;
        if (!number || !target.holds(*number)) return false;
        const auto now = static_cast<To>(*number);
        std::memcpy(after.data(), &now, sizeof now);
        return true;
      };
    });
  });
}

}  // namespace vplc::st
