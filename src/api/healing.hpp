// The routes by which hosts and commands learn what healing has changed.
#pragma once

#include "api/backend.hpp"
#include "api/http.hpp"
#include "client/token_list.hpp"

namespace vplc::deploy {
class Healer;
}

namespace vplc::api {

/// Nothing for any other route, or with no healer.
std::optional<HttpResponse> answer_healing_call(const HttpRequest& request,
                                                const client::Grant& grant, const Backend& backend,
                                                deploy::Healer* healer);

}  // namespace vplc::api
