// Looks up the names that had no address, and those of hosts that may have moved. A look-up cannot
// be interrupted, so it runs on a thread that nobody waits for, and holds up no exit.
#pragma once

#include <future>
#include <map>
#include <memory>

#include "plant/plant.hpp"

namespace vplc::deploy {

class NameFinder {
 public:
  using Addresses = std::map<std::string, std::uint32_t>;

  /// Begins a round unless one is under way. Gives its new addresses by name, if it ends soon.
  Addresses poll(std::shared_ptr<const plant::Plant> plant, const std::string& own_host);

 private:
  std::future<Addresses> round_;
  std::size_t next_host_ = 0;
};

}  // namespace vplc::deploy
