// No disk can show that it has been put back to an older copy, nor can the others if all were. So
// each host notes in etcd now and then how far its log has come. No start waits for that.
#pragma once

#include <thread>

#include "plant/plant.hpp"
#include "store/position.hpp"

namespace vplc::deploy {

/// The last note of that host. None without etcd, or if that does not answer.
store::Position noted_position(const plant::Plant& plant, const std::string& host);

/// Notes what `position` gives until the result ends, at first within seconds and then ever less
/// often.
[[nodiscard]] std::jthread note_positions(const plant::Plant& plant, const std::string& host,
                                          std::function<store::Position()> position);

}  // namespace vplc::deploy
