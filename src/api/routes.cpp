#include "api/routes.hpp"

#include <fnmatch.h>

#include <array>

namespace vplc::api {
namespace {

using client::Role;

struct OwnRoute {
  std::string_view method;
  /// One that ends in '/' stands for all paths below it, and '*' for any name.
  std::string_view path;
  client::Needs needs;
};

constexpr std::array kOwnRoutes{
    OwnRoute{"GET", "/metrics", Role::read},
    OwnRoute{"GET", "/v1/changes", Role::read},
    OwnRoute{"POST", "/v1/changes", Role::read},
    OwnRoute{"GET", "/v1/controllers/*/capture", Role::read},
    OwnRoute{"POST", "/v1/controllers/*/capture", Role::read},
    OwnRoute{"GET", "/v1/controllers/*/captures", Role::read},
    OwnRoute{"POST", "/v1/controllers/*/captures", Role::operate},
    OwnRoute{"PUT", "/v1/controllers/*/captures/conditions", Role::operate},
    OwnRoute{"GET", "/v1/events", Role::read},
    OwnRoute{"GET", "/v1/exposed", Role::read},
    OwnRoute{"GET", "/v1/host/amendments", Role::read},
    OwnRoute{"POST", "/v1/host/amendments", Role::read},
    OwnRoute{"GET", "/v1/host/code", Role::read},
    OwnRoute{"GET", "/v1/host/controllers/", Role::read},
    OwnRoute{"GET", "/v1/host/events", Role::read},
    OwnRoute{"POST", "/v1/host/kill", Role::operate},
    OwnRoute{"POST", "/v1/host/samples", Role::read},
    OwnRoute{"GET", "/v1/overview", Role::read},
    OwnRoute{"GET", "/v1/token", Role::read},
};

}  // namespace

std::optional<Role> role_of_own_route(const HttpRequest& request) {
  if (request.path.find('\0') != std::string::npos) return std::nullopt;
  for (const auto& [method, path, needs] : kOwnRoutes) {
    if (request.method != method) continue;
    if (path.ends_with('/') ? request.path.starts_with(path)
                            : fnmatch(path.data(), request.path.c_str(), FNM_PATHNAME) == 0) {
      return needs.role;
    }
  }
  return std::nullopt;
}

bool needs_whole_plant(const HttpRequest& request, const plant::Plant& share) {
  if (share.ids_left_out.empty()) return false;
  std::string_view path = request.path;
  constexpr std::string_view kBeforeName = "/controllers/";
  if (const std::size_t at = path.find(kBeforeName); at != std::string_view::npos) {
    path.remove_prefix(at + kBeforeName.size());
    return std::ranges::count(share.controllers, path.substr(0, path.find('/')),
                              &plant::Controller::name) == 0;
  }
  return path == "/v1/status" || path == "/v1/overview" || path.ends_with("/drain");
}

}  // namespace vplc::api
