// The token and the certificate that this process calls a plant with.
#pragma once

#include "client/transport.hpp"
#include "plant/keys/keys.hpp"

namespace vplc::client {

/// Names the file of a named token, which commands then use in place of the plant's own two.
inline constexpr const char* kTokenVariable = "VPLC_TOKEN_FILE";

bool uses_named_token();
/// For a process that is part of the plant, whoever started it. Call it before any thread starts.
void use_no_named_token();

/// Throws InputError if the token or the certificate cannot be read.
Credentials credentials_of(const plant::Plant& plant, plant::Access access);

/// For a host, whose keys folder may hang: reads the plant's own, and has `credentials_of` give
/// those from now on, and read no file. Throws InputError.
void keep_credentials(const plant::Plant& plant);
/// Reads them again, if this process keeps them. Throws InputError, and then has those that it had.
void renew_kept_credentials(const plant::Plant& plant);

/// For a host: its certificate now has that key. Other hosts may still serve one that it had
/// before, so it goes on trusting those until it ends.
void trust_key(const std::string& pin);
/// That key and all of `trust_key`, with the one to ask for last. None for an empty `pin`.
std::vector<std::string> trusted_with(const std::string& pin);

}  // namespace vplc::client
