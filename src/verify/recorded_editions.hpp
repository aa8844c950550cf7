// A recording names programs by id. Their sources are in the description's files or in revisions.
#pragma once

#include "record/recording.hpp"
#include "verify/subject.hpp"

namespace vplc::verify {

/// Where a recording keeps revisions that the plant's archive does not have, as a drill's.
std::filesystem::path revisions_in(const std::filesystem::path& recording_folder);

/// Compiles revisions, newest first, until the subjects know every program that the recording
/// names. It looks in the recording's folders, and then in the plant's archive. Returns a line for
/// each revision or archive that it needed and could not use.
std::string add_recorded_editions(std::span<Subject> subjects, const record::Recording& recording,
                                  std::span<const std::filesystem::path> folders);

}  // namespace vplc::verify
