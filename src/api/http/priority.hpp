// Stops and the status must get through on a CPU that other programs keep busy, however many reads
// are waiting. So they have threads of their own. Those, and the thread that attends all clients,
// rank above ordinary programs, wherever that cannot take the CPU from a scan.
#pragma once

#include <cstdint>
#include <string_view>

namespace vplc::api {

enum class Priority : std::uint8_t { low, urgent };

/// Stops, holds and the status are urgent, and so are the calls that they are made of.
Priority priority_of(std::string_view method, std::string_view path);

/// Call it before any listener starts, if the lanes have real-time priority. Otherwise urgent
/// threads rank no higher than the others.
void outrank_other_programs();
int nice_of(Priority priority);

/// Makes this one of the API's threads, which take no signals.
void enter_api_thread(Priority priority);

}  // namespace vplc::api
