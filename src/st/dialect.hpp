// The settings that decide what a program's text means. They are stored with that text.
#pragma once

#include <cstdint>
#include <string>
#include <string_view>
#include <vector>

#include "base/level.hpp"
#include "st/syntax/tool.hpp"

namespace vplc::st {

/// What the number in %QW3 counts: bytes, or units of the address's own size. With `openplc`, each
/// size also has a table of its own.
enum class Addresses : std::uint8_t { bytes, words, openplc };

/// The order of a diagram's elements that have no number. Beremiz goes by their positions, and
/// version 3 of OpenPLC's editor by the file. Both save the same XML.
enum class Order : std::uint8_t { unstated, by_file, by_position };

/// The bytes of a STRING's characters outside ASCII, which an option of a CODESYS project decides.
enum class Strings : std::uint8_t { unstated, windows_1252, utf8 };

struct Dialect {
  Addresses addresses = Addresses::bytes;
  /// Each tag of a Logix export that a coupler reaches, with its address.
  std::vector<std::pair<std::string, std::string>> wired_tags;
  /// Those of the revision that the program is deployed in.
  Level rules = kNewestLevel;
  /// Of each file that neither states nor shows its own.
  Tool tool = Tool::unknown;
  Order order = Order::unstated;
  Strings strings = Strings::unstated;
  /// The tasks of a Logix export that another controller runs.
  std::vector<std::string> left_out;
  /// The SLICE of each of these tasks, which a vendor's file cannot state.
  std::vector<std::pair<std::string, std::uint32_t>> slices;

  /// Takes the setting `addresses`, `tool`, `order` or `strings`, as a description or an option
  /// words it. Throws InputError, which lists the choices.
  void choose(std::string_view setting, std::string_view word);

  auto operator<=>(const Dialect&) const = default;
};

}  // namespace vplc::st
