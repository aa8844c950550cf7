// Calls that read and write a controller's variables. Each throws InputError for a tag or value
// that the program does not take.
#pragma once

#include "api/seat/visit.hpp"

namespace vplc::api {

client::Reply list_tags(SeatVisit& visit);
client::Reply read_tags(SeatVisit& visit);
client::Reply back_up(SeatVisit& visit);
client::Reply restore(SeatVisit& visit);
/// For a `write` or `write_several`. Gives the request what the call writes and presses, or returns
/// why this host cannot. Throws InputError.
std::optional<client::Reply> prepare_write(const SeatVisit& visit, replica::Request& request);
client::Reply write_tags(SeatVisit& visit);
Bytes patches_of(const st::Program& program, const std::vector<client::Assignment>& assignments);

}  // namespace vplc::api
