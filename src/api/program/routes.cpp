#include "api/program/routes.hpp"

#include <bit>

#include "api/program/scans.hpp"
#include "api/program/viewer.hpp"
#include "api/response.hpp"
#include "api/turn.hpp"
#include "base/error.hpp"
#include "base/number.hpp"
#include "capture/recorder.hpp"
#include "client/limits.hpp"
#include "deploy/agent/installer.hpp"
#include "host/spec.hpp"

namespace vplc::api {
namespace {

using listing::Bits;
using listing::Json;

constexpr std::string_view kPrefix = "/v1/host/controllers/";

template <typename Number>
std::optional<Number> number_in(const HttpRequest& request, const char* name) {
  const std::string text = request.query(name);
  const std::optional<Number> number = parse_number<Number>(text);
  if (!number && !text.empty()) throw InputError(fmt::format("{} must be a whole number", name));
  return number;
}

/// A link to a whole structure is followed to the same part of it.
Json link_to(const std::string& controller, const std::string& theirs, const std::string& ours,
             const std::string& picked) {
  const bool is_part = picked.starts_with(ours + '.') || picked.starts_with(ours + '[');
  return {{"controller", controller},
          {"tag", theirs + (is_part ? picked.substr(ours.size()) : "")}};
}

/// Adds the links and couplers that reach the variable from outside its program.
Json with_connections(Viewer::Variable picked, const st::Program& program,
                      const plant::Controller& controller, const plant::Plant& whole) {
  Json variable = std::move(picked.description);
  const auto touches = [&](const std::string& name) -> std::optional<st::Tag> {
    try {
      st::Tag end = program.find_tag(name);
      return picked.bits.overlaps(listing::bits_of(end)) ? std::optional(std::move(end))
                                                         : std::nullopt;
    } catch (const InputError&) {
      return std::nullopt;  // A deploy has changed the description, and not yet the program.
    }
  };
  for (const char* list : {"senders", "receivers", "couplers"}) variable[list] = Json::array();
  for (const plant::IncomingLink& link : controller.links.incoming) {
    if (const auto end = touches(link.to); end || (!link.valid.empty() && touches(link.valid)))
      variable["senders"].push_back(
          link_to(link.sender, link.from, end ? end->name : picked.name, picked.name));
  }
  for (const plant::Controller& other : whole.controllers) {
    for (const plant::IncomingLink& link : other.links.incoming) {
      if (const auto end = link.sender == controller.name ? touches(link.from) : std::nullopt)
        variable["receivers"].push_back(link_to(other.name, link.to, end->name, picked.name));
    }
  }
  const Bits address = picked.address;
  for (std::size_t at = 0; at < controller.io.couplers.size(); ++at) {
    const CouplerMap& coupler = controller.io.couplers[at];
    const auto note = [&](const char* role, Region area, Region part) {
      if (has_bit(controller.io.removed, at) || part.size == 0 || !address.overlaps({area}) ||
          !address.overlaps({{area.offset + part.offset, part.size}}))
        return;
      const std::uint32_t first = area.offset + part.offset;
      Json terminal{{"name", coupler.name},
                    {"as", role},
                    {"byte", std::max(address.region.offset, first) - first}};
      if (std::has_single_bit(address.mask)) terminal["bit"] = std::countr_zero(address.mask);
      variable["couplers"].push_back(std::move(terminal));
    };
    note("input", program.inputs(), coupler.inputs);
    note("output", program.outputs(), coupler.outputs);
    if (coupler.status_offset) note("status", program.inputs(), {*coupler.status_offset, 1});
  }
  return variable;
}

/// Of an edition that no longer runs. A host keeps the one that it began with, but not its files.
std::shared_ptr<const st::Program> replaced_program(const host::Host& host,
                                                    std::uint32_t controller,
                                                    std::uint64_t edition) {
  std::shared_ptr<const st::Program> program = host.offered(controller, edition);
  const auto is_kept = [](const std::filesystem::path& file) { return exists(file); };
  if (program && std::ranges::all_of(st::origin_of(*program).files, is_kept)) return program;
  throw InputError(
      "this scan ran an earlier program, which the host no longer has, so it can only be plotted");
}

HttpResponse response_of(const Json& answer) {
  return {.body = answer.dump(-1, ' ', false, Json::error_handler_t::replace)};
}

}  // namespace

std::optional<HttpResponse> answer_program_call(const HttpRequest& request,
                                                const plant::Plant& plant, const Backend& backend,
                                                Listings& listings) try {
  if (!request.path.starts_with(kPrefix)) return std::nullopt;
  const std::string rest = request.path.substr(kPrefix.size());
  const std::string name = rest.substr(0, rest.find('/'));
  const std::string route = rest.substr(name.size());
  if (route != "/program" && route != "/changed") return std::nullopt;
  const plant::Controller& controller = plant.controllers[plant.controller_index(name)];
  const std::shared_ptr<const plant::Loaded> loaded = backend.loaded(controller.id);
  if (loaded == nullptr && route == "/program") throw capture::NotHere("has no seat of " + name);
  const Turn turn(listings.calls, client::kMaxCaptureCalls);
  if (!turn.granted()) {
    return respond(client::Result::busy, fmt::format("a host takes {} calls for programs at once",
                                                     client::kMaxCaptureCalls));
  }
  const std::string saved = request.query("saved");
  std::optional<capture::Tidying> tidying;
  if (!saved.empty()) tidying.emplace();
  const capture::Film film = backend.host()->flight_recorder().film(
      name, saved.empty() ? 0 : capture::cycle_in_id(saved, name));
  const auto asked = number_in<capture::Cycle>(request, "cycle");
  capture::Cycle cycle = asked.value_or(saved.empty() ? film.label.last : film.label.cycle);
  if (route == "/changed") return response_of(changes_in(film, cycle));

  const std::uint64_t edition = strip_of(film, cycle).edition;
  const bool is_replaced = edition != host::edition_of(*loaded).id;
  const std::shared_ptr<const st::Program> program =
      is_replaced ? replaced_program(*backend.host(), controller.id, edition) : loaded->program;
  const std::shared_ptr<Viewer> viewer = listings.of(program);
  if (viewer == nullptr) return respond(client::Result::busy, "the host is reading the program");
  FilmedScans scans(film, *program, edition);
  const listing::Selection selection{request.query("unit"), request.query("instance"),
                                     number_in<std::uint32_t>(request, "at"),
                                     number_in<std::uint32_t>(request, "number")};
  listing::Scan scan = scans.at(cycle);
  if (const std::uint32_t ago =
          asked || !saved.empty() ? 0 : viewer->scans_since_due(selection, scan.after);
      ago > 0 && scan.ran && cycle >= film.label.first + ago) {
    // Cycles also count the periods of a stop, so that may not be the task's last run.
    scan = scans.at(cycle - ago);
    if (scan.ran && viewer->scans_since_due(selection, scan.after) == 0) {
      cycle -= ago;
    } else {
      scan = scans.at(cycle);
    }
  }
  Json answer = viewer->page_of(selection, scan);
  answer["cycle"] = cycle;
  answer["time_us"] = duration_cast<std::chrono::microseconds>(scans.time()).count();
  answer["ran"] = scan.ran;
  answer["edition"] = fmt::format("{:016x}", edition);
  answer["replaced"] = is_replaced;
  answer["live"] =
      saved.empty() && !asked && backend.seat(controller.id).role == replica::Role::primary;
  if (const std::string picked = request.query("pick"); !picked.empty()) {
    try {
      const auto whole = backend.installer() != nullptr && !controller.links.outgoing.empty()
                             ? backend.installer()->whole_plant()
                             : nullptr;
      answer["picked"] = with_connections(viewer->describe(picked, scan), *program, controller,
                                          whole ? *whole : plant);
    } catch (const InputError& error) {
      answer["picked"] = {{"problem", error.what()}};
    }
  }
  return response_of(answer);
} catch (const capture::NotYet& error) {
  return respond(client::Result::busy, fmt::format("this host {}", error.what()));
} catch (const capture::NotHere& error) {
  return respond(client::Result::refused, fmt::format("this host {}", error.what()));
} catch (const capture::Damaged& error) {
  return respond(client::Result::refused,
                 fmt::format("this host cannot read the capture: {}", error.what()));
}

}  // namespace vplc::api
