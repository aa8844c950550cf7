// What a data sheet says about one connection.
#pragma once

#include <optional>

#include "base/bytes.hpp"
#include "base/time.hpp"
#include "plant/eds/sheet.hpp"

namespace vplc::plant::eds {

struct Choices {
  /// Its name or its key, such as "Connection2". It may be empty if only one is likely.
  std::string connection{};
  /// In place of their defaults, each by its name or its key.
  std::map<std::string, double> parameters{};
  /// In place of what the parameters make up.
  std::optional<Bytes> config{};
  /// Its inputs are to go to a group.
  bool multicast = false;
};

struct Offer {
  struct Flow {
    std::uint32_t bytes = 0;
    bool has_header = false;
  };

  Flow outputs{};
  Flow inputs{};
  /// The electronic key and the assemblies.
  Bytes path{};
  Bytes config{};
  Duration shortest_rpi{};
  Duration longest_rpi = Duration::max();
};

/// Throws InputError.
Offer find_offer(const Sheet& sheet, const Choices& choices);

}  // namespace vplc::plant::eds
