#pragma once

#include "base/footprint.hpp"

namespace vplc::replica {

/// What a seat touches while all is well. outline.cpp has each part's share.
struct Outline {
  /// In any turn.
  Footprint control;
  /// To compute or apply a scan.
  Footprint state;
  /// To send its frames.
  Footprint frames;
};

}  // namespace vplc::replica
