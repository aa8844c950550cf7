// Conversion functions, which are recognised by the form of their names.
#include <array>

#include "st/check/functions/functions.hpp"

namespace vplc::st {
namespace {

enum class Method : std::uint8_t { value, truncate, from_bcd, to_bcd };

struct Conversion {
  Method method = Method::value;
  const Type* from = nullptr;  ///< Null for any.
  const Type* to = nullptr;    ///< Null for the integer type that the context wants.
};

std::optional<Conversion> read_name(std::string_view name) {
  if (name == "TRUNC") return Conversion{Method::truncate};
  constexpr std::array<std::pair<std::string_view, Method>, 4> kMiddles{
      {{"_BCD_TO_", Method::from_bcd},
       {"_TO_BCD_", Method::to_bcd},
       {"_TRUNC_", Method::truncate},
       {"_TO_", Method::value}}};
  const std::string padded = "_" + std::string(name);
  for (const auto& [middle, method] : kMiddles) {
    const std::size_t at = padded.find(middle);
    if (at == std::string::npos) continue;
    const Type* from = at == 0 ? nullptr : find_elementary(name.substr(0, at - 1));
    const Type* to = find_elementary(padded.substr(at + middle.size()));
    if (to == nullptr || to->is_untyped() || (at != 0 && (from == nullptr || from->is_untyped())))
      continue;
    if (method == Method::value || to->is_integer()) return Conversion{method, from, to};
  }
  return std::nullopt;
}

Expression check_conversion(StandardCall& call) {
  const auto [method, from, to] = read_name(call.name).value_or(Conversion{});
  Expression value = std::move(call.operands[0]);
  value = from != nullptr ? convert(std::move(value), *from) : settle(std::move(value), nullptr);
  if (method == Method::value) return convert_explicitly(std::move(value), *to);
  if (method != Method::truncate) {
    return make_intrinsic(method == Method::to_bcd ? "TO_BCD" : "FROM_BCD", *to,
                          list_of(require_integer(std::move(value), "IN")));
  }
  const bool hinted =
      call.hint != nullptr && call.hint->is(Kind::signed_integer) && call.hint->size > 4;
  const Type& type = to != nullptr ? *to : elementary(hinted ? "LINT" : "DINT");
  Expression result =
      make_intrinsic("TRUNC", type, list_of(require_real(std::move(value), nullptr)));
  if (to == nullptr && call.hint != nullptr && call.hint->is_integer() &&
      call.hint->size < type.size) {
    result.narrow_type = &call.hint->root();
  }
  return result;
}

}  // namespace

std::optional<StandardFunction> find_conversion(std::string_view name) {
  const std::optional<Conversion> conversion = read_name(name);
  if (!conversion) return std::nullopt;
  return StandardFunction{"IN", check_conversion, 0, conversion->from, true};
}

}  // namespace vplc::st
