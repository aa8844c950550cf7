// A revision states the plant's level. A plant that runs from its files has none, and still must
// keep the rules of the release that it began with, or its programs would change in an upgrade.
#pragma once

#include "client/status.hpp"

namespace vplc::deploy {

/// The lowest among the hosts that answer.
std::optional<Level> level_of_hosts(const client::PlantStatus& status);

/// For a host, which asks its `peers` if no controller has run on its disk.
Level level_of_files(const plant::Plant& peers, const std::filesystem::path& data_folder);
/// For a command, which asks the hosts, and then the data folders that this machine has.
Level level_of_files(const plant::Plant& local);

/// The store::Log::moves of a host that does not run. None if this machine cannot read its log.
std::map<std::uint32_t, std::uint64_t> runs_on_disk(const plant::Plant& plant,
                                                    const std::filesystem::path& data_folder);

/// The plant of this machine's file, read by the rules that its hosts go by. Where nothing shows
/// that it has run, those are the newest.
plant::Plant files_as_run(const plant::Plant& local);

}  // namespace vplc::deploy
