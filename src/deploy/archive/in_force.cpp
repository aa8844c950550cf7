#include "deploy/archive/in_force.hpp"

#include "deploy/revision/ancestry.hpp"

namespace vplc::deploy {
namespace {

/// A plant that has yet to commit an upgrade must not have all its revisions read each time.
constexpr int kMostDeploysBack = 8;

}  // namespace

std::uint64_t number_in_force(const Archive& archive, const Revision& revision,
                              const Revision& known) {
  if (revision.level == kNewestLevel) return revision.number;
  const bool is_lowered = lowers_the_level(revision, known);
  int deploys = 0;
  for (std::uint64_t after = revision.number;
       after > known.number + 1 && (is_lowered || deploys < kMostDeploysBack); --after) {
    Revision earlier;
    try {
      earlier = archive.get(after - 1, Share{});
    } catch (const ArchiveDown&) {
      throw;
    } catch (const std::runtime_error&) {
      break;  // It has been deleted, or cannot be used.
    }
    if (lowers_the_level(revision, earlier)) return earlier.number;
    if (earlier.repeats == 0) ++deploys;
  }
  return is_lowered ? known.number : revision.number;
}

Revision in_force_at(const Archive& archive, std::uint64_t number, bool* is_lowered) {
  Revision revision = archive.get(number);
  const std::uint64_t in_force = number_in_force(archive, revision);
  if (is_lowered != nullptr) *is_lowered = in_force != number;
  return in_force == number ? revision : in_place_of(revision, archive.get(in_force), in_force);
}

}  // namespace vplc::deploy
