#include "api/exposed.hpp"

#include <fmt/core.h>

#include "api/response.hpp"
#include "api/turn.hpp"
#include "base/digest.hpp"
#include "deploy/agent/installer.hpp"
#include "os/clock.hpp"
#include "stream/values.hpp"

namespace vplc::api {
namespace {

using namespace std::chrono_literals;

constexpr std::ptrdiff_t kMostSent = 3;

/// Null if none comes within five seconds.
std::shared_ptr<const Turn> await_turn() {
  static std::atomic<std::ptrdiff_t> being_sent = 0;
  for (const Instant give_up = os::now() + 5s; os::now() < give_up;
       os::sleep_until(os::now() + 5ms)) {
    if (auto turn = std::make_shared<const Turn>(being_sent, kMostSent); turn->granted())
      return turn;
  }
  return nullptr;
}

/// With a `writer`, a tag is writable only if that one may write it.
/// Begins with `head`, and takes its memory in one piece, which is given back once it is sent.
std::string json_of(std::string_view head, const plant::ExposedTags& tags,
                    const client::Grant* writer) {
  constexpr std::size_t kAroundNames = 48;
  std::size_t bytes = head.size() + kAroundNames;
  for (const plant::Exposed& each : tags)
    bytes += each.name.controller.size() + each.name.tag.size() + kAroundNames;
  std::string out(head);
  out.reserve(bytes);
  for (const plant::Exposed& each : tags) {
    if (out.size() > head.size()) out += ',';
    stream::append_quoted(out += R"({"controller":)", each.name.controller);
    stream::append_quoted(out += R"(,"tag":)", each.name.tag);
    const bool writable = each.writable && (writer == nullptr ||
                                            writer->may_write(each.name.controller, each.name.tag));
    if (each.stop_value) out += fmt::format(R"(,"stop_value":{})", *each.stop_value);
    if (each.momentary) out += R"(,"momentary":true)";
    if (each.is_setpoint) out += R"(,"setpoint":true)";
    out += writable ? R"(,"writable":true})" : R"(,"writable":false})";
  }
  out += "]}";
  return out;
}

/// The places of the writable tags that the holder may not write.
std::string withheld_from(const client::Grant& grant, const plant::ExposedTags& tags) {
  std::string places;
  std::size_t place = 0;
  for (const plant::Exposed& each : tags) {
    if (each.writable && !grant.may_write(each.name.controller, each.name.tag))
      places += fmt::format(" {}", place);
    ++place;
  }
  return places;
}

}  // namespace

bool is_writable(const Backend& backend, const plant::Plant& plant, const plant::TagName& name) {
  const deploy::Installer* const installer = backend.installer();
  return std::ranges::any_of(
      installer != nullptr ? installer->plant()->scada.tags : plant.scada.tags,
      [&](const plant::Exposed& each) { return each.writable && each.name == name; });
}

std::string ExposedList::digest_of(const plant::ExposedTags& tags,
                                   const std::shared_ptr<const plant::Plant>& owner) {
  const std::scoped_lock lock(mutex_);
  if (digest_.empty() || digested_.lock() != owner) {
    digest_ = hex_digest(json_of("", tags, nullptr));
    digested_ = owner;
  }
  return digest_;
}

HttpResponse ExposedList::answer(const HttpRequest& request, const client::Grant& grant,
                                 const Backend& backend, const plant::Plant& plant) {
  const deploy::Installer* const installer = backend.installer();
  if (installer != nullptr && (installer->missed_revision() != 0 || installer->has_odd_map())) {
    return respond(client::Result::unavailable,
                   "this host's description is not the one that the plant runs");
  }
  const auto running = installer != nullptr ? installer->plant() : nullptr;
  const plant::ExposedTags& tags = (running ? *running : plant).scada.tags;
  const client::Grant* const writer = request.query("mine") == "1" ? &grant : nullptr;
  std::string digest = digest_of(tags, running);
  if (const std::string withheld = writer != nullptr ? withheld_from(grant, tags) : "";
      !withheld.empty())
    digest = hex_digest(digest + withheld);
  if (request.query("known") == digest)
    return {.body = fmt::format(R"({{"digest":"{}"}})", digest)};
  const std::shared_ptr<const Turn> turn = await_turn();
  if (!turn) {
    return respond(client::Result::busy,
                   fmt::format("a host sends {} lists of exposed tags at once", kMostSent));
  }
  return {.body = json_of(fmt::format(R"({{"digest":"{}","tags":[)", digest), tags, writer),
          .held = turn};
}

}  // namespace vplc::api
