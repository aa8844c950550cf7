// Reads a plant's history from outside.
#pragma once

#include "client/transport.hpp"
#include "history/entry.hpp"

namespace vplc::history {

struct Gathered {
  /// With repeats, and in no order.
  std::string lines;
  bool answered = false;
  /// A sentence for each host that answered, but would not give its history.
  std::vector<std::string> refusals;
};

/// Takes from each host what it has recorded itself, which may not have spread yet, and from two
/// everything, for the sake of the hosts that are down.
Gathered gather(const plant::Plant& plant, const client::Credentials& credentials, Time since);

/// From those of the hosts' data folders that are on this machine.
std::string read_folders(const plant::Plant& plant, Time since);

}  // namespace vplc::history
