#pragma once

#include "api/backend.hpp"
#include "client/reply.hpp"

namespace vplc::api {

/// Answers client::Verb::keep_hold. It waits only a few seconds for the disk.
client::Reply keep_hold(Backend& backend, const plant::Plant& plant, std::string_view order);

}  // namespace vplc::api
