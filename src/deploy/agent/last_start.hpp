// Until the first deploy, seats are worked out from a file that can be edited, and stored values
// lie on the seats' disks. So a host that runs from files keeps the description that it started
// from.
#pragma once

#include "deploy/revision/revision.hpp"

namespace vplc::deploy {

/// The description is as `pack` gives it, and an empty text takes the copy away. One that cannot be
/// written is no error. `sole` has the programs of which this host has the only seat, so that no
/// other host could give them back.
void note_start(const std::filesystem::path& data_folder, const std::string& packed,
                const Revision& sole = {});
bool has_started_from_files(const std::filesystem::path& data_folder);
/// Those programs. None if their copy is missing or damaged.
Revision last_sole_programs(const std::filesystem::path& data_folder);

/// The copy in that data folder. For a host that is new or has been renamed, the newest of this
/// plant's in the folders beside it.
std::optional<std::string> last_start(const plant::Plant& local,
                                      const std::filesystem::path& data_folder);
/// The same from any data folder that this machine has.
std::optional<std::string> last_start(const plant::Plant& local);

/// That of its last start on this machine, or else the description's.
std::filesystem::path data_folder_in_use(const plant::Plant& local, const plant::Host& host);

/// The newest revision that a host on this machine has a copy of. It may lack the programs.
Revision last_kept(const plant::Plant& local);

/// Remembers on this machine which data folder the description gave the host, or else `--data`.
void note_data_folder(const plant::Plant& local, const std::string& host,
                      const std::filesystem::path& folder, bool is_described);
/// Whether a host of the plant has started on this machine, wherever its data folder is now.
bool has_run_here(const plant::Plant& local);
/// Says where the host has left stored values, unless this folder has an exact copy.
std::optional<std::string> deserted_data_folder(const plant::Plant& local, const std::string& host,
                                                const std::filesystem::path& folder);

/// Keeps every controller's hosts, outside the folder of revisions.
void note_seats(const std::filesystem::path& data_folder, const Revision& revision);
bool has_had_a_revision(const std::filesystem::path& data_folder);
inline constexpr std::string_view kRunsNoFiles =
    "A host that has run a revision runs no files. If the revisions are lost, put them back, or "
    "deploy the files that last ran with `vplc deploy --stopped`";
/// As `stranded_values`, from those.
std::optional<std::string> seat_lost_since_revision(const std::filesystem::path& data_folder,
                                                    const plant::Plant& next);

}  // namespace vplc::deploy
