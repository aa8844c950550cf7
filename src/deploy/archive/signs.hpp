// What running processes tell each other through the place of the revisions, which all of them
// reach even if they cannot reach each other. A sign is a line of text, and ends with its process:
// in etcd it has a lease, and beside a folder it is a lock. No scan or start depends on one.
#pragma once

#include <set>
#include <thread>

#include "plant/plant.hpp"

namespace vplc::deploy {

using Signs = std::set<std::string>;

/// By then the signs of a process that has ended are gone, even after an election in etcd.
inline constexpr Duration kSignsLinger = std::chrono::seconds(9);

/// That host runs.
std::string sign_of_host(std::string_view host);
/// Some host drives outputs of that field.
std::string sign_of_field(std::string_view field);
/// A host has a later revision than the archive has.
inline constexpr const char* kSignOfLostRevisions = "revisions are lost";
/// A field that no primary has spoken to uses its devices for so long after it began a look that
/// did not find that sign. So a host that shows it waits longer before it starts a controller.
inline constexpr Duration kWordOfArchive = std::chrono::seconds(5);

/// Shows what `present` gives, which is asked twice a second, until the result ends. `holder` names
/// this process among those of the plant.
[[nodiscard]] std::jthread show_signs(const plant::Plant& local, const std::string& holder,
                                      std::function<Signs()> present);

/// Those of `asked` that some process shows. Throws std::runtime_error if etcd does not answer.
Signs shown_of(const plant::Plant& local, Signs asked);

// One sign lasts, and only etcd has it: some host of the plant has run. Both of these throw
// std::runtime_error if etcd does not answer.
void note_host(const plant::Plant& local);
bool has_had_a_host(const plant::Plant& local);

}  // namespace vplc::deploy
