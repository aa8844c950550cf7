#include "api/healing.hpp"

#include "deploy/agent/installer.hpp"
#include "deploy/heal/healer.hpp"

namespace vplc::api {

std::optional<HttpResponse> answer_healing_call(const HttpRequest& request,
                                                const client::Grant& grant, const Backend& backend,
                                                deploy::Healer* healer) {
  if (healer == nullptr) return std::nullopt;
  if (request.path == deploy::kCodePath) {
    return HttpResponse{.body = backend.installer()->parcel(request.query("id")),
                        .content_type = "application/octet-stream"};
  }
  if (request.path != deploy::kAmendmentsPath) return std::nullopt;
  if (request.method == "GET") return HttpResponse{.body = healer->amendments()};
  return HttpResponse{.body = healer->answer(request.read_body(), grant.has(client::Role::deploy))};
}

}  // namespace vplc::api
