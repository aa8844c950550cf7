#pragma once

#include "replica/state/members.hpp"

namespace vplc::replica {

/// The seats that vote while no coupler does. No one failure may take a copy and most voters too.
/// So the best `lone` witness will do if it is apart from the `copies`. Otherwise three of the
/// `answering` seats vote, of which any two are a majority. All three sets are masks of seats.
std::uint64_t choose_witnesses(const Spec& spec, const Members& members, SeatIndex lone,
                               std::uint64_t answering, std::uint64_t copies);

}  // namespace vplc::replica
