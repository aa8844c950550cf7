// Which revision a rollback undoes. Many only hold a controller, or prepare a deploy.
#pragma once

#include <functional>

#include "deploy/revision/revision.hpp"

namespace vplc::deploy {

/// Whether they have the same description and programs.
bool has_same_files(const Revision& one, const Revision& other);

/// The last revision up to `newest` that completed a change of the plant, or else the first.
/// `get` gives an earlier one by its number.
Revision last_change(Revision newest, const std::function<Revision(std::uint64_t)>& get);

/// Whether a deploy has begun since `settled`, and broken off.
bool is_midway(const Revision& newest, const Revision& settled);

}  // namespace vplc::deploy
