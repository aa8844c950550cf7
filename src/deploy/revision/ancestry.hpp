// An archive that was emptied or put back gives numbers out again, and old revisions get deleted.
// So each revision names those that it follows, and a host can tell whether its own is among them.
#pragma once

#include "deploy/revision/revision.hpp"

namespace vplc::deploy {

std::string identity_of(const Revision& revision);
/// What these functions need of it.
Revision head_only(const Revision& revision);

/// Revision::ancestors for the revision after that one.
std::vector<std::string> ancestors_after(const Revision& revision);

/// Whether `later` is known to follow another revision of the number that `earlier` has.
bool is_of_another_line(const Revision& later, const Revision& earlier);

/// Its own, or that of the revision which it only repeats with a hold.
std::string identity_of_deploy(const Revision& revision);
/// Whether `vplc stop` recorded it in an archive that lacks a deploy which `own` has.
bool repeats_an_ancestor(const Revision& archived, const Revision& own);

/// Whether the archive's newest takes the place of `own`. An ancestor does not. Clocks decide only
/// where ancestors cannot.
bool supersedes(const Revision& archived, const Revision& own);

/// Whether `one` came after `other`, wherever each was found. Along a line the numbers tell, and
/// between two lines the clocks do.
bool is_later(const Revision& one, const Revision& other);

/// A revision, and what speaks for it besides its date.
struct Contender {
  const Revision& head;
  /// As in Holdings.
  std::string stored_at;
  /// The present, by the calendar of a machine that has it.
  Duration calendar{};
  /// Those that run it.
  std::size_t hosts = 0;
};

/// As `is_later`. But the later date counts for nothing if another clock refutes it: its own host
/// had the revision before the rival was recorded, or it lies in the rival's future. Then the line
/// with more hosts wins.
bool prevails(const Contender& one, const Contender& other);

/// Whether `later` goes on from `earlier` at a lower level. Only a command of an earlier release
/// does that, and it also leaves out all else that it does not know.
bool lowers_the_level(const Revision& later, const Revision& earlier);

/// By controller, the holds that were given in the revisions after that number, up to `revision`.
std::map<std::string, std::uint64_t> holds_since(std::uint64_t number, const Revision& revision);

/// What `sound` has, in the place of `last`, for a revision that is to follow `last` without taking
/// anything from it but the holds that came after the revision `since`.
Revision in_place_of(const Revision& last, Revision sound, std::uint64_t since);

}  // namespace vplc::deploy
