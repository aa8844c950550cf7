// A host that has missed a deploy goes by the registrars from before it. If most of those have
// missed it too, they renew each other's leases, and never hear of a revocation. So hosts remember
// earlier registrars until enough of those have been heard to go by the present ones, and tell each
// other.
#pragma once

#include "client/token_round.hpp"

namespace vplc::client {

/// Makes `own` go by these registrars.
void change_registrars(TokenNews& own, const std::set<std::string>& registrars);

/// Takes what the answers tell of who goes by which registrars, and drops from `own.earlier` those
/// that nobody could get a lease from any more.
void follow_registrars(TokenNews& own, const TokenRound& round, const plant::Plant& plant);

/// The hosts of the plant that may still get a lease from each other, by `own.earlier`.
std::set<std::string> laggards_of(const TokenNews& own, const plant::Plant& plant);

/// The same for a command's round. A host that has saved what it was told is no danger.
std::set<std::string> laggards_after(const TokenRound& round, const plant::Plant& plant);

}  // namespace vplc::client
