// Whether hosts that give a command no answer are running all the same.
#pragma once

#include "client/status.hpp"

namespace vplc::deploy {

/// For a plant of which no host has answered. A line for each sign that it is not stopped: a host
/// takes connections, or is in touch with the revisions, or a field is being driven. It may wait
/// for the signs of processes that have just ended.
std::vector<std::string> signs_of_running(const plant::Plant& plant,
                                          const client::PlantStatus& status);

/// Of these hosts, which gave no answer, those that may run all the same, each with the reason.
/// Only this machine's kernel can show that one does not, since a firewall refuses connections too.
/// It waits in the same way, and leaves out a host for which `has_confirmed` holds meanwhile.
std::map<std::uint32_t, std::string> possibly_running(
    const plant::Plant& plant, const client::PlantStatus& status,
    const std::set<std::uint32_t>& hosts, const std::function<bool(std::uint32_t)>& has_confirmed);

/// Of these hosts, which gave no answer, those that are known to run: they have their port on this
/// machine, or are in touch with the revisions. It waits in the same way.
std::set<std::uint32_t> seen_running(const plant::Plant& plant,
                                     const std::set<std::uint32_t>& hosts);

}  // namespace vplc::deploy
