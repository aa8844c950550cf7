#pragma once

#include "sim/auditor.hpp"
#include "sim/network.hpp"

namespace vplc::sim {

/// What all the machines of one run share.
struct Surroundings {
  const Setup& setup;
  Timeline& timeline;
  Network& network;
  Auditor& auditor;
};

}  // namespace vplc::sim
