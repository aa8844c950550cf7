// Both ends of the talk with a viewer. They are always of one executable.
#include "api/program/viewer.hpp"

#include "api/program/viewer_main.hpp"
#include "base/error.hpp"
#include "base/file.hpp"
#include "os/clock.hpp"
#include "os/memory.hpp"
#include "os/thread.hpp"

namespace vplc {
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(Region, offset, size)
}

namespace vplc::listing {
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(Bits, region, mask)
}

namespace vplc::api {

NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(Viewer::Variable, name, bits, address, description)

namespace {

using namespace std::chrono_literals;
using listing::Json;

constexpr Duration kPatience = 30s;
constexpr Duration kPatienceWithOpening = 2min;
constexpr std::size_t kMostLibraryBytes = 1U << 30;
constexpr int kNice = 10;

Json json_of(const listing::Selection& selection) {
  Json json{{"unit", selection.unit}, {"instance", selection.instance}};
  if (selection.at) json["at"] = *selection.at;
  if (selection.number) json["number"] = *selection.number;
  return json;
}

listing::Selection selection_in(const Json& json) {
  const auto number = [&](const char* key) {
    return json.contains(key) ? std::optional(json[key].get<std::uint32_t>()) : std::nullopt;
  };
  return {json.at("unit"), json.at("instance"), number("at"), number("number")};
}

Json json_of(const listing::Scan& scan) {
  const auto binary = [](ByteView bytes) { return Json::binary({bytes.begin(), bytes.end()}); };
  return Json::array({binary(scan.after), binary(scan.before), scan.ran, scan.time.count(),
                      scan.given, scan.forced});
}

/// It points into `json`.
listing::Scan scan_in(const Json& json) {
  return {json.at(0).get_binary(),
          json.at(1).get_binary(),
          json.at(2),
          Duration(json.at(3).get<Duration::rep>()),
          json.at(4),
          json.at(5)};
}

Json json_of(const st::Program& program) {
  const auto& [files, digests, options] = st::origin_of(program);
  const auto& [addresses, wired_tags, rules, tool, order, strings, left_out, slices] =
      options.dialect;
  Json events = Json::array();
  for (const auto& [latched, news] : options.input_events)
    events.push_back({{"latched", latched}, {"news", news}});
  return {
      {"files", std::vector<std::string>(files.begin(), files.end())},
      {"digests", digests},
      {"program", options.program_name},
      {"period", options.period.count()},
      {"step_budget", options.step_budget},
      {"dialect", std::tie(addresses, wired_tags, rules, tool, order, strings, left_out, slices)},
      {"input_events", events},
      {"mark_writes", options.mark_writes},
      {"cache", options.cache_folder.string()},
      {"code", program.machine_code().id},
      {"library", program.machine_code().library.string()}};
}

/// With the host's own machine code, since the machine may have no gcc.
std::shared_ptr<const st::Program> program_in(const Json& json) {
  const std::vector<std::string> files = json.at("files");
  const st::Origin origin{{files.begin(), files.end()}, json.at("digests")};
  std::ignore = origin.read_again();
  const auto hosts_code = [&](const std::string& id) -> std::optional<std::string> {
    if (id != json.at("code").get<std::string>())
      throw InputError("its files no longer give the program that runs");
    const std::string library = json.at("library");
    if (!std::filesystem::exists(library)) return std::nullopt;
    return read_file(library, kMostLibraryBytes);
  };
  std::vector<st::InputEvents> events;
  for (const Json& each : json.at("input_events"))
    events.push_back({each.at("latched"), each.at("news")});
  const Json& dialect = json.at("dialect");
  return st::compile(origin.files,
                     {.program_name = json.at("program"),
                      .period = Duration(json.at("period").get<Duration::rep>()),
                      .step_budget = json.at("step_budget"),
                      .dialect = {dialect.at(0), dialect.at(1), dialect.at(2), dialect.at(3),
                                  dialect.at(4), dialect.at(5), dialect.at(6), dialect.at(7)},
                      .input_events = events,
                      .mark_writes = json.at("mark_writes"),
                      .cache_folder = json.at("cache").get<std::string>(),
                      .code_source = hosts_code});
}

Json answer(const Json& question, std::optional<listing::Listing>& shown) {
  if (!shown) {
    shown.emplace(program_in(question));
    os::give_back_all_freed();
    return {};
  }
  const listing::Scan scan = scan_in(question.at("scan"));
  if (question.contains("page")) return page_of(*shown, selection_in(question["page"]), scan);
  if (question.contains("due"))
    return scans_since_due(*shown, selection_in(question["due"]), scan.after);
  const st::Tag tag = shown->find(question.at("variable"));
  return Viewer::Variable{tag.name, listing::bits_of(tag), listing::bits_of(st::at_address(tag)),
                          describe(*shown, tag, scan)};
}

}  // namespace

Viewer::Viewer(const st::Program& program, const std::stop_token& stop)
    // This is the running executable, even if an upgrade has replaced its file.
    : process_("/proc/self/exe", kViewerName, kPatience) {
  const Instant give_up = os::now() + kPatienceWithOpening;
  bool may_come = process_.channel().send(Json::to_cbor(json_of(program)));
  while (may_come && !process_.channel().await(100ms))
    may_come = !stop.stop_requested() && os::now() < give_up;
  take_answer(may_come);
}

Json Viewer::page_of(const listing::Selection& selection, const listing::Scan& scan) {
  return ask({{"page", json_of(selection)}, {"scan", json_of(scan)}});
}

std::uint32_t Viewer::scans_since_due(const listing::Selection& selection, ByteView image) {
  return ask({{"due", json_of(selection)},
              {"scan", json_of(listing::Scan{image.first(st::kScanCount.end())})}});
}

Viewer::Variable Viewer::describe(const std::string& name, const listing::Scan& scan) {
  return ask({{"variable", name}, {"scan", json_of(scan)}});
}

Json Viewer::ask(const Json& question) {
  const std::scoped_lock lock(mutex_);
  return take_answer(!has_failed_ && process_.channel().send(Json::to_cbor(question)));
}

Json Viewer::take_answer(bool may_come) {
  const std::optional<Bytes> message = may_come ? process_.channel().receive() : std::nullopt;
  if (!message) {
    has_failed_ = true;
    process_.kill();
    throw std::runtime_error(
        "the process that shows this program has failed. The controller is not affected");
  }
  Json reply = Json::from_cbor(*message);
  if (reply.contains("refusal")) throw InputError(reply["refusal"].get<std::string>());
  return std::move(reply["answer"]);
}

void run_viewer() {
  const os::Channel host = os::serve_parent();
  os::set_up_thread({.name = kViewerName, .nice = kNice});
  std::optional<listing::Listing> shown;
  while (const std::optional<Bytes> message = host.receive()) {
    Json reply;
    try {
      reply["answer"] = answer(Json::from_cbor(*message), shown);
    } catch (const std::exception& error) {
      reply["refusal"] = error.what();
    }
    if (!host.send(Json::to_cbor(reply))) return;
  }
}

}  // namespace vplc::api
