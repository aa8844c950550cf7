// The revocations that were made from this machine, which its keys folder keeps. They serve where
// no host can vouch for the list: for `vplc token trust`, and in a plant of one host.
#pragma once

#include "client/token_list.hpp"
#include "plant/plant.hpp"

namespace vplc::client {

/// None if the file is missing or cannot be read.
TokenList read_revocations(const plant::Plant& plant);
/// The same of the list that a host keeps in `token_file`.
TokenList read_revocations(const plant::Host& host);
std::filesystem::path token_file(const plant::Host& host);
/// Adds the revoked entries of `list`. Throws std::system_error.
void keep_revocations(const plant::Plant& plant, const TokenList& list);

}  // namespace vplc::client
