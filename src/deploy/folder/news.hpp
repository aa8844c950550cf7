// What has been deployed since a folder's base, and whether its files would undo that.
#pragma once

#include "deploy/folder/base.hpp"

namespace vplc::deploy {

/// By path, the revisions after the base that have changed each of these, and who made them.
std::map<std::string, std::string> authors_of(const std::set<std::string>& paths,
                                              const Snapshot& base, const Past& past);

/// Throws if the revision of the folder's files lacks a change that was deployed since its base.
/// With `overwrite` it only prints those.
void require_nothing_undone(const Past& past, const Revision& wanted, bool overwrite);

}  // namespace vplc::deploy
