#pragma once

#include "st/program.hpp"

namespace vplc::st {

/// Whether the scan that has faulted in this image stays as far as it got. Any other is undone.
/// That is so once a fault routine of Logix has begun, since what it wrote must not be lost.
bool keeps_faulted_scan(const Program& program, ByteView image);
/// An image no longer tells of a kept scan once it has been through a restart.
bool may_keep_faulted_scans(const Program& program);

}  // namespace vplc::st
