#pragma once

#include "plant/plant.hpp"

namespace vplc::api {

/// Turns a faulted program's `image` into a warm start's. Clients may write until the patches enter
/// a scan, so these set all that is not retained, whatever it was, and leave alone what is.
Bytes warm_restart_patches(const plant::Loaded& loaded, ByteView image);

}  // namespace vplc::api
