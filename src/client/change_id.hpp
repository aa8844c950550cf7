// What makes a change count once. A controller remembers only its latest ids, so an attempt also
// has an anchor: a place in that memory from before the first attempt. While the controller still
// has the anchor, it has forgotten nothing later, and an id that it lacks is new.
#pragma once

#include "client/call.hpp"

namespace vplc::client {

/// A fresh random id for a change.
std::string new_id();

/// Whether it has the form of a `new_id`.
bool is_given_out(std::string_view id);

/// Whether a primary that has missed old ids asks other hosts about this change's.
bool may_need_recall(const Call& change);

/// It lasts until the controller first forgets an id, and so comes before any attempt.
inline constexpr std::uint64_t kFirstAnchor = 0;

/// What to repeat the call with. An id from `new_id` gets the anchor added, so that no repeat with
/// it can ever count twice. A client's own stays as it is.
std::string id_to_repeat(const Call& call);
/// The reverse.
void take_anchor_from_id(Call& call);

/// What the copies remember a change by. It covers the content, so that an id used again for
/// another value is not mistaken for a retry and confirmed unwritten. Never 0. `tag` is its tag, if
/// it has one, in the spelling that is to count.
std::uint64_t fingerprint(const Call& call, std::string_view tag = {});

}  // namespace vplc::client
