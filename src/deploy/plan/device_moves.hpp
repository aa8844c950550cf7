// A Modbus device obeys any client, so it gets a new master only once the last has let go of it.
#pragma once

#include "deploy/revision/revision.hpp"

namespace vplc::deploy {

/// A PROFINET station is known by its name, whatever address it is given.
bool is_same_station(const DeviceMap& one, const DeviceMap& other);

/// A line for each Modbus device that would pass to another controller at another field. Fields do
/// not hear of each other, so it would have two masters for a time.
std::vector<std::string> device_moves(const plant::Plant& from, const plant::Plant& to);

/// Another controller has the device of one of its removed couplers.
bool passes_on_a_device(const plant::Plant& plant, const plant::Controller& controller);

/// The devices that fields have in `from`, or have yet to let go of by `earlier`, and lack in `to`.
DevicesByField released_between(const plant::Plant& from, const plant::Plant& to,
                                DevicesByField earlier);
/// The same for controllers that drive their devices themselves. A lease parts only the copies of
/// one controller.
DevicesByController given_up_between(const plant::Plant& from, const plant::Plant& to,
                                     DevicesByController earlier);

/// Of `devices`, those that the plant uses at the same field, or at all.
DevicesByField used_there(DevicesByField devices, const plant::Plant& plant);
DevicesByField used_anywhere(DevicesByField devices, const plant::Plant& plant);

/// The couplers that a controller uses whose devices are among `devices` at its field.
CouplerSet couplers_among(const DevicesByField& devices, const plant::Plant& plant,
                          const std::string& name);

/// For replica::Provenance::self_stopping.
CouplerSet self_stopping_devices(const plant::Plant& plant, const std::string& name);

}  // namespace vplc::deploy
