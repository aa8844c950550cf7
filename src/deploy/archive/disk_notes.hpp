// No disk can show that it has been put back to an older copy, nor can the others if all were. So
// each host notes now and then how far its log has come: in etcd, and in its cache folder, which
// shows a data folder that was put back without the rest of its machine. No start waits for that.
#pragma once

#include <thread>

#include "plant/plant.hpp"
#include "store/position.hpp"

namespace vplc::deploy {

/// The last note of that host that can be read, if any.
store::Position noted_position(const plant::Plant& plant, const std::string& host, bool asks_etcd);

/// Notes what `position` gives until the result ends, at first within seconds and then ever less
/// often.
[[nodiscard]] std::jthread note_positions(const plant::Plant& plant, const std::string& host,
                                          std::function<store::Position()> position);

}  // namespace vplc::deploy
