// The files of the web page and the API's description. They say nothing of a plant, and a browser
// must load them before it can ask for a token, so they need none.
#pragma once

#include "api/http.hpp"

namespace vplc::api::web {

/// Answers a request for such a file, and a browser's question whether a page from another host
/// may call this one. Nothing for any other request.
std::optional<HttpResponse> serve_page(const HttpRequest& request);

}  // namespace vplc::api::web
