#include "api/exposed.hpp"

#include <fmt/core.h>

#include "api/response.hpp"
#include "base/digest.hpp"
#include "deploy/agent/installer.hpp"
#include "stream/values.hpp"

namespace vplc::api {
namespace {

/// With a `writer`, a tag is writable only if that one may write it.
std::string json_of(const plant::ExposedTags& tags, const client::Grant* writer) {
  std::string out;
  for (const plant::Exposed& each : tags) {
    if (!out.empty()) out += ',';
    stream::append_quoted(out += R"({"controller":)", each.name.controller);
    stream::append_quoted(out += R"(,"tag":)", each.name.tag);
    const bool writable = each.writable && (writer == nullptr ||
                                            writer->may_write(each.name.controller, each.name.tag));
    out += writable ? R"(,"writable":true})" : R"(,"writable":false})";
  }
  return out;
}

}  // namespace

bool is_writable(const Backend& backend, const plant::Plant& plant, const plant::TagName& name) {
  const deploy::Installer* const installer = backend.installer();
  return std::ranges::any_of(
      installer != nullptr ? installer->plant()->scada.tags : plant.scada.tags,
      [&](const plant::Exposed& each) { return each.writable && each.name == name; });
}

HttpResponse list_exposed(const HttpRequest& request, const client::Grant& grant,
                          const Backend& backend, const plant::Plant& plant) {
  const deploy::Installer* const installer = backend.installer();
  if (installer != nullptr && (installer->missed_revision() != 0 || installer->has_odd_map())) {
    return respond(client::Result::unavailable,
                   "this host's description is not the one that the plant runs");
  }
  const std::string tags =
      json_of(installer != nullptr ? installer->plant()->scada.tags : plant.scada.tags,
              request.query("mine") == "1" ? &grant : nullptr);
  const std::string digest = hex_digest(tags);
  if (request.query("known") == digest)
    return {.body = fmt::format(R"({{"digest":"{}"}})", digest)};
  return {.body = fmt::format(R"({{"digest":"{}","tags":[{}]}})", digest, tags)};
}

}  // namespace vplc::api
