// From a revision to the plant that it describes, and back.
#pragma once

#include "deploy/revision/revision.hpp"

namespace vplc::deploy {

/// Of a plant that was placed as if it had no past.
Placement placement_of(const plant::Plant& plant, const plant::Controller& controller);
/// Throws std::runtime_error if the plant lacks one of its hosts.
void put(const Placement& placement, const plant::Plant& plant, plant::Controller& controller);
/// The same, for a caller that need not search the plant for each host.
using IndexOfHost = std::function<std::uint32_t(const std::string&)>;
/// `plant` must outlive it.
IndexOfHost remembering_indexes(const plant::Plant& plant);
void put_by(const Placement& placement, const IndexOfHost& index_of_host,
            plant::Controller& controller);

/// Names get the addresses that they have now, whichever they had when the map was stored.
IoMap with_addresses(IoMap stored, const IoMap& described);

/// What the files of a plant that was just loaded say. It has no number. Throws InputError.
Revision revision_of_files(const plant::Plant& plant);

/// For a text whose rules are not known, and matter little: it is read by the newest that take it.
/// If none does, this throws what the newest say.
plant::Plant read_by_any_rules(const std::filesystem::path& file, std::string_view text,
                               const plant::Wanted& wanted);

/// The plant of a description's text, placed as if it had no past. What belongs to this machine
/// comes from `local`: its folders, and where the revisions are.
plant::Plant read_beside(const plant::Plant& local, std::string_view text,
                         const plant::Wanted& wanted, std::optional<Level> rules = {});

/// `local` itself if the revision has no description. `wanted` sees the revision's seats. Programs
/// still name the user's files: see `apply`.
plant::Plant plant_of(const Revision& revision, const plant::Plant& local,
                      const plant::Wanted& wanted);

}  // namespace vplc::deploy
