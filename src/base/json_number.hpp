#pragma once

namespace vplc {

/// The library would cast a fraction or a huge number to an integer unchecked. This gives null in
/// their place, so that it throws instead.
template <typename Json>
const Json& whole_number(const Json& value) {
  static const Json none;
  return value.is_number_float() ? none : value;
}

}  // namespace vplc
