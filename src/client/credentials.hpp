// The token and the certificate that this process calls a plant with.
#pragma once

#include "client/transport.hpp"
#include "plant/keys.hpp"

namespace vplc::client {

/// Names the file of a named token, which commands then use in place of the plant's own two.
inline constexpr const char* kTokenVariable = "VPLC_TOKEN_FILE";

bool uses_named_token();
/// For a process that is part of the plant, whoever started it. Call it before any thread starts.
void use_no_named_token();

/// Throws InputError if the token or the certificate cannot be read.
Credentials credentials_of(const plant::Plant& plant, plant::Access access);

}  // namespace vplc::client
