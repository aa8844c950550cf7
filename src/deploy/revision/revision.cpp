#include "deploy/revision/revision.hpp"

#include <fmt/ranges.h>

#include <algorithm>
#include <nlohmann/json.hpp>
#include <numeric>
#include <set>

#include "base/error.hpp"
#include "base/file.hpp"
#include "deploy/revision/base64.hpp"
#include "deploy/revision/blake2b.hpp"
#include "deploy/revision/io_map_json.hpp"
#include "deploy/revision/links_json.hpp"
#include "deploy/revision/packing.hpp"
#include "deploy/revision/pieces.hpp"
#include "st/front/folders.hpp"
#include "st/limits.hpp"

namespace vplc::deploy {

namespace fs = std::filesystem;
using Json = nlohmann::json;

namespace {

/// A line of JSON with all but the bulk, which follows it as in packing.hpp.
constexpr int kFormatPacked = 5;
/// For one that might not fit a request to etcd. See pieces.hpp.
constexpr int kFormatInPieces = 6;
/// There, the first character of each key. The rest is a controller's name or a text's digest.
/// Sources with a map of couplers are `rewired`, and belong to the layout.
enum class Kind : char {
  additions = 'a',
  description = 'd',
  head = 'h',
  placement = 'p',
  rewired = 'r',
  sources = 's',
  text = 't'
};
/// The end of the first line, and the start of a zstd frame. No JSON has it.
constexpr std::string_view kBulkBegins = "\n\x28\xB5\x2F\xFD";
/// The older formats are all JSON, and each added to the one before. The first has no description.
constexpr int kFirstFormat = 1;
constexpr std::size_t kMaxFileBytes = st::kMaxExportBytes;

std::vector<std::uint8_t> numbers_of(const Placement& placement) {
  std::vector<std::uint8_t> numbers(placement.seats.size());
  std::iota(numbers.begin(), numbers.end(), 0);
  return numbers;
}

auto or_damaged(const auto& decode) {
  try {
    return decode();
  } catch (const Json::exception& error) {
    throw std::runtime_error(fmt::format("it is damaged: {}", error.what()));
  }
}

/// A field goes on running through an upgrade, and refuses a revision that names a level which its
/// release lacks. So each level from 0.9 on has a key of its own, which an earlier field skips.
std::string key_since(Level level, const char* key) {
  return fmt::format("{}_{}", key, name_of(level));
}

void put_level(Json& json, const char* key, Level level) {
  if (level >= Level::k0_8) json[key] = Level::k0_8;
  if (level >= Level::k0_9) json[key_since(Level::k0_9, key)] = true;
}

Level level_in(const Json& json, const char* key) {
  if (json.contains(key_since(Level::k0_9, key))) return Level::k0_9;
  const auto number = json.value(key, std::uint64_t{0});
  if (number > static_cast<std::uint64_t>(Level::k0_8))
    throw std::runtime_error("it needs a later release of vplc");
  return static_cast<Level>(number);
}

Json additions_of(const Sources& sources) {
  Json json = Json::object();
  if (sources.dialect.addresses == st::Addresses::words) json["word_addresses"] = true;
  if (sources.dialect.addresses == st::Addresses::openplc) json["openplc_addresses"] = true;
  if (!sources.dialect.wired_tags.empty()) json["tags"] = sources.dialect.wired_tags;
  if (!sources.links.empty()) json["links"] = json_of(sources.links);
  put_level(json, "rules", sources.dialect.rules);
  if (sources.dialect.tool != st::Tool::unknown) json["tool"] = sources.dialect.tool;
  if (sources.dialect.order != st::Order::unstated) json["order"] = sources.dialect.order;
  if (sources.dialect.strings != st::Strings::unstated) json["strings"] = sources.dialect.strings;
  if (!sources.dialect.left_out.empty()) json["leave_out"] = sources.dialect.left_out;
  if (!sources.dialect.slices.empty()) json["slices"] = sources.dialect.slices;
  return json;
}

void read_additions(const Json& json, Sources& sources) {
  if (json.value("word_addresses", false)) sources.dialect.addresses = st::Addresses::words;
  if (json.value("openplc_addresses", false)) sources.dialect.addresses = st::Addresses::openplc;
  if (json.contains("tags")) json["tags"].get_to(sources.dialect.wired_tags);
  if (json.contains("links")) sources.links = links_of(json["links"]);
  sources.dialect.rules = level_in(json, "rules");
  sources.dialect.tool = json.value("tool", st::Tool::unknown);
  sources.dialect.order = json.value("order", st::Order::unstated);
  sources.dialect.strings = json.value("strings", st::Strings::unstated);
  if (json.contains("leave_out")) json["leave_out"].get_to(sources.dialect.left_out);
  if (json.contains("slices")) json["slices"].get_to(sources.dialect.slices);
}

/// Many controllers share a program, and so its losses. Each group is a list of the sentences and a
/// list of the controllers.
Json grouped(const Losses& losses) {
  std::map<std::set<std::string>, std::vector<std::string>> groups;
  for (const auto& [name, sentences] : losses) groups[sentences].push_back(name);
  Json json = Json::array();
  for (const auto& [sentences, names] : groups) json.push_back(Json::array({sentences, names}));
  return json;
}

/// Releases up to 0.8.0 stored a group of two sentences and two controllers as an object, in which
/// the first of each list is the key of the second. Only a sentence has a space.
Json as_lists(const Json& group) {
  if (!group.is_object()) return group;
  Json lists = Json::array({Json::array(), Json::array()});
  for (const auto& [first, second] : group.items())
    lists[first.find(' ') != std::string::npos ? 0 : 1] = Json::array({first, second});
  return lists;
}

Losses ungrouped(const Json& groups) {
  Losses losses;
  for (const Json& group : groups) {
    const Json lists = as_lists(group);
    for (const Json& name : lists.at(1)) lists.at(0).get_to(losses[name.get<std::string>()]);
  }
  return losses;
}

Json head_of(const Revision& revision, int format) {
  Json head{{"format", format},
            {"number", revision.number},
            {"user", revision.user},
            {"time", revision.time},
            {"accepts_loss", revision.accepts_loss}};
  // Only `vplc deploy` needs it, and a release that does not know it passes over it.
  if (revision.rollback_goal != 0) head["rollback_goal"] = revision.rollback_goal;
  if (revision.is_undo) head["is_undo"] = true;
  if (revision.release >= kFirstStatedRelease) head["release"] = revision.release;
  if (revision.losses_shown) head["losses_shown"] = grouped(*revision.losses_shown);
  if (!revision.origin.empty()) head["origin"] = revision.origin;
  for (const auto& [name, io] : revision.former_maps) head["former_maps"][name] = json_of(io);
  if (!revision.id.empty()) head["id"] = revision.id;
  if (revision.repeats != 0) head["repeats"] = revision.repeats;
  if (revision.passed_over != 0) head["passed_over"] = revision.passed_over;
  if (revision.seats_unchecked) head["seats_unchecked"] = true;
  if (revision.rebuilt_in != 0) head["rebuilt_in"] = revision.rebuilt_in;
  for (const auto& [id, left] : revision.remains)
    head["remains"].push_back({{"id", id}, {"move", left.move}, {"hosts", left.hosts}});
  if (!revision.stopped_by.empty()) head["stopped_by"] = revision.stopped_by;
  if (!revision.holds.empty()) head["holds"] = revision.holds;
  if (!revision.moves.empty()) head["moves"] = revision.moves;
  if (!revision.released.empty()) head["released"] = revision.released;
  if (!revision.given_up.empty()) head["given_up"] = revision.given_up;
  if (!revision.reseated_in.empty()) head["reseated_in"] = revision.reseated_in;
  if (!revision.left_in_epoch.empty()) head["left_in_epoch"] = revision.left_in_epoch;
  if (revision.folders) head["folders"] = *revision.folders;
  if (!revision.projects.empty()) head["projects"] = revision.projects;
  if (!revision.ancestors.empty()) head["ancestors"] = revision.ancestors;
  put_level(head, "rules", revision.rules);
  put_level(head, "level", revision.level);
  return head;
}

/// Release 0.5.0 could change a stopped controller's hosts, and marked that in several ways.
void read_old_marks(const Json& json, Revision& revision) {
  using Marks = std::map<std::string, std::map<std::string, Json>>;
  const auto mark = [&](const std::string& controller, std::uint64_t number) {
    std::uint64_t& latest = revision.reseated_in[controller];
    latest = std::max(latest, number);
  };
  for (auto& [name, removal] : json.value("removals", Marks())) mark(name, removal["revision"]);
  for (const auto& [name, hosts] : json.value("joined", Marks())) {
    for (const auto& [host, number] : hosts) mark(name, number);
  }
  for (const std::string& name : json.value("have_run", std::set<std::string>())) {
    revision.reseated_in.try_emplace(name, revision.number);
  }
}

void read_head(const Json& json, Revision& revision) {
  // Release 0.5.0 gave no number, but marked the sources that followed its own rules.
  const auto has_mark = [](const Json& sources) { return sources.contains("third_rules"); };
  const Json dialects = json.value("dialects", Json::object());
  revision.release =
      json.value("release", !dialects.empty() && std::ranges::all_of(dialects, has_mark) ? 5U : 4U);
  revision.rules = level_in(json, "rules");
  revision.level = level_in(json, "level");
  json.at("number").get_to(revision.number);
  json.at("user").get_to(revision.user);
  json.at("time").get_to(revision.time);
  json.at("accepts_loss").get_to(revision.accepts_loss);
  revision.rollback_goal = json.value("rollback_goal", std::uint64_t{0});
  revision.is_undo = json.value("is_undo", false);
  if (json.contains("losses_shown")) revision.losses_shown = ungrouped(json["losses_shown"]);
  for (const auto& [name, io] : json.value("former_maps", std::map<std::string, Json>()))
    revision.former_maps[name] = io_map_of(io);
  revision.id = json.value("id", "");
  revision.repeats = json.value("repeats", std::uint64_t{0});
  revision.passed_over = json.value("passed_over", std::uint64_t{0});
  revision.origin = json.value("origin", "");
  revision.seats_unchecked = json.value("seats_unchecked", false);
  revision.rebuilt_in = json.value("rebuilt_in", std::uint64_t{0});
  for (const Json& left : json.value("remains", Json::array()))
    revision.remains[left.at("id")] = {left.at("move"), left.at("hosts")};
  if (json.contains("stopped_by")) json["stopped_by"].get_to(revision.stopped_by);
  if (json.contains("holds")) json["holds"].get_to(revision.holds);
  if (json.contains("moves")) json["moves"].get_to(revision.moves);
  if (json.contains("released")) json["released"].get_to(revision.released);
  if (json.contains("given_up")) json["given_up"].get_to(revision.given_up);
  if (json.contains("reseated_in")) json["reseated_in"].get_to(revision.reseated_in);
  read_old_marks(json, revision);
  if (json.contains("left_in_epoch")) json["left_in_epoch"].get_to(revision.left_in_epoch);
  if (json.contains("folders")) revision.folders = json["folders"].get<Folders>();
  if (json.contains("projects")) json["projects"].get_to(revision.projects);
  if (json.contains("ancestors")) json["ancestors"].get_to(revision.ancestors);
}

/// A copy's signature is not checked again. Releases up to 0.6.0 wrote no checksum.
void require_sound_head(Json head) {
  const std::string checksum = head.value("checksum", "");
  if (head.erase("checksum") == 0) return;
  head.erase("signature");
  if (checksum != digest_of(head.dump()))
    throw std::runtime_error("it is damaged: it does not match its checksum");
}

/// Digests and names become paths, and an order is used as an index.
void require_whole(const Revision& revision) {
  for (const auto& [digest, text] : revision.texts) {
    if (digest != digest_of(text)) throw std::runtime_error("one of its files is damaged");
  }
  for (const auto& [controller, sources] : revision.controllers) {
    for (const auto& [name, digest] : sources.files) {
      if (revision.texts.contains(digest) && name.find('/') == std::string::npos) continue;
      throw std::runtime_error(fmt::format("it lacks the file {}", name));
    }
  }
  for (const auto& [controller, placement] : revision.placements) {
    if (!placement.order.empty() &&
        !std::ranges::is_permutation(placement.order, numbers_of(placement))) {
      throw std::runtime_error("its order of seats is damaged");
    }
  }
}

std::string key_of(Kind kind, const std::string& name = {}) {
  return static_cast<char>(kind) + name;
}

std::string encode_in_pieces(const Revision& revision) {
  Entries entries;
  entries[key_of(Kind::head)] = head_of(revision, kFormatInPieces).dump();
  entries[key_of(Kind::description)] = revision.description;
  for (const auto& [name, sources] : revision.controllers) {
    entries[key_of(sources.io ? Kind::rewired : Kind::sources, name)] = flatten(sources);
    if (const Json additions = additions_of(sources); !additions.empty())
      entries[key_of(Kind::additions, name)] = additions.dump();
  }
  for (const auto& [name, placement] : revision.placements)
    entries[key_of(Kind::placement, name)] = flatten(placement);
  for (const auto& [digest, text] : revision.texts) entries[key_of(Kind::text, digest)] = text;
  return in_pieces({{"format", kFormatInPieces}, {"layout", layout_digest(revision)}}, entries);
}

void take_entries(Entries&& entries, Revision& revision) {
  for (auto& [key, value] : entries) {
    if (key.empty()) continue;
    const std::string name = key.substr(1);
    switch (static_cast<Kind>(key[0])) {
      case Kind::additions:
        read_additions(Json::parse(value), revision.controllers[name]);
        break;
      case Kind::description:
        revision.description = std::move(value);
        break;
      case Kind::head:
        read_head(Json::parse(value), revision);
        break;
      case Kind::placement:
        unflatten(value, revision.placements[name]);
        break;
      case Kind::rewired:
      case Kind::sources:
        unflatten(value, revision.controllers[name]);
        break;
      case Kind::text:
        revision.texts[name] = std::move(value);
    }
  }
}

void take_share(const std::vector<Piece>& pieces, Share share, bool with_layout,
                Revision& revision) {
  std::set<std::string> keys{key_of(Kind::head)};
  const auto is_of_such_a_kind = [&](const std::string& first, const std::string& /*last*/) {
    return keys.contains(first.substr(0, 1));
  };
  const auto has_such_a_key = [&](const std::string& first, const std::string& last) {
    const auto found = keys.lower_bound(first);
    return found != keys.end() && *found <= last;
  };
  if (with_layout)
    keys.insert({key_of(Kind::description), key_of(Kind::placement), key_of(Kind::rewired)});
  take_entries(entries_in(pieces, is_of_such_a_kind), revision);
  for (const auto& [name, placement] : revision.placements) {
    if (std::ranges::count(placement.seats, share.host) > 0) share.controllers.insert(name);
  }
  keys.clear();
  for (const std::string& name : share.controllers) {
    for (const Kind kind : {Kind::additions, Kind::rewired, Kind::sources})
      keys.insert(key_of(kind, name));
  }
  take_entries(entries_in(pieces, has_such_a_key), revision);
  keys.clear();
  for (const auto& [name, sources] : revision.controllers) {
    for (const auto& [file, digest] : sources.files) keys.insert(key_of(Kind::text, digest));
  }
  take_entries(entries_in(pieces, has_such_a_key), revision);
}

Revision decode_pieces(std::string_view text, const std::string& layout,
                       const std::optional<Share>& share) {
  const std::vector<Piece> pieces = pieces_of(text);
  Revision revision;
  if (share) {
    take_share(pieces, *share, share->layout != layout, revision);
  } else {
    take_entries(entries_in(pieces, [](const auto&...) { return true; }), revision);
  }
  require_whole(revision);
  return revision;
}

template <typename Compiled>
std::map<std::string, Compiled> compile_with(
    std::vector<Compiled> (*compiler)(const plant::Plant&, const std::vector<std::uint32_t>&),
    const plant::Plant& plant, const Revision& revision, const std::vector<std::uint32_t>& indexes,
    const fs::path& folder) {
  plant::Plant part{.file = plant.file,
                    .cache_folder = plant.cache_folder,
                    .tuning = plant.tuning,
                    .code_source = plant.code_source,
                    .rules = revision.rules};
  for (const std::uint32_t index : indexes) {
    const plant::Controller& controller = plant.controllers[index];
    if (!revision.controllers.contains(controller.name)) continue;
    // The controller may be that of a later revision, with another period.
    const std::optional<IoMap>& io = revision.controllers.at(controller.name).io;
    // `apply` gives it the rest of what a program is made from.
    part.controllers.push_back(
        {.name = controller.name,
         .period = io && io->settings ? io->settings->present.period : controller.first_period(),
         .source_line = controller.source_line,
         .links = controller.links});
    part.controllers.back().input_events =
        revision.controllers.at(controller.name).input_events(controller);
  }
  apply_as_approved(revision, folder, part.controllers);
  const std::vector<std::uint32_t> all = part.all_controllers();
  const std::vector<Compiled> programs = compiler(part, all);
  std::map<std::string, Compiled> by_name;
  for (const std::uint32_t index : all) by_name[part.controllers[index].name] = programs[index];
  return by_name;
}

}  // namespace

std::string as_utf8(const std::string& name) {
  return Json::parse(Json(name).dump(-1, ' ', false, Json::error_handler_t::replace));
}

std::vector<st::InputEvents> Sources::input_events(const plant::Controller& controller) const {
  return io ? plant::input_events(*io, io->in_use())
            : plant::input_events(controller.io, controller.io.original());
}

void to_json(Json& json, const Sources& sources) {
  json = {{"files", sources.files},
          {"program_name", sources.program_name},
          {"step_budget", sources.step_budget},
          {"initial_values", sources.initial_values}};
  json.update(additions_of(sources));
  if (sources.io) json["io"] = json_of(*sources.io);
}

void from_json(const Json& json, Sources& sources) {
  json.at("files").get_to(sources.files);
  json.at("program_name").get_to(sources.program_name);
  json.at("step_budget").get_to(sources.step_budget);
  json.at("initial_values").get_to(sources.initial_values);
  read_additions(json, sources);
  if (json.contains("io")) sources.io = io_map_of(json["io"]);
}

void from_json(const Json& json, Placement& placement) {
  json.at("seats").get_to(placement.seats);
  json.at("pinned").get_to(placement.pinned);
  json.at("period_class").get_to(placement.period_class);
  json.at("phase_ns").get_to(placement.phase_ns);
  if (json.contains("order")) json["order"].get_to(placement.order);
  if (json.contains("closed")) json["closed"].get_to(placement.closed);
}

// Only for a host's holdings, which have no description. Source files come in several encodings, so
// JSON holds their bytes.
void to_json(Json& json, const Revision& revision) {
  json = head_of(revision, kFirstFormat);
  json.update({{"controllers", revision.controllers}, {"texts", Json::array()}, {"packed", true}});
  for (const auto& [digest, text] : revision.texts) json["texts"].push_back(to_base64(pack(text)));
}

void from_json(const Json& json, Revision& revision) {
  const int format = json.at("format");
  if (format < kFirstFormat || format >= kFormatPacked)
    throw std::runtime_error("it has an unknown format");
  if (format != kFirstFormat) {
    json.at("description").get_to(revision.description);
    json.at("placements").get_to(revision.placements);
  }
  read_head(json, revision);
  json.at("controllers").get_to(revision.controllers);
  for (const Json& encoded : json.at("texts")) {
    std::string text = from_base64(encoded.get<std::string>());
    if (json.value("packed", false)) text = unpack(text);
    revision.texts[digest_of(text)] = text;
  }
  require_whole(revision);
}

NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(Holdings, revision, unrecorded, shapes, outdated, current,
                                   unaccepted_losses, ahead_with, left, probes, hosts, image_bytes,
                                   unseated)

std::vector<std::string> Placement::preferred() const {
  std::vector<std::string> hosts;
  for (const std::uint8_t seat : order.empty() ? numbers_of(*this) : order) {
    if (!seats[seat].empty()) hosts.push_back(seats[seat]);
  }
  return hosts;
}

void Placement::prefer(const std::vector<std::string>& hosts) {
  order = numbers_of(*this);
  std::ranges::stable_sort(
      order, {}, [&](std::uint8_t seat) { return std::ranges::find(hosts, seats[seat]); });
  if (std::ranges::is_sorted(order)) order.clear();
}

Maps Revision::maps() const {
  Maps all = former_maps;
  for (const auto& [name, sources] : controllers) {
    if (sources.io) all[name] = *sources.io;
  }
  return all;
}

Consent Revision::consent_for(const std::string& controller) const {
  if (!accepts_loss || !losses_shown) return {.to_any = accepts_loss};
  const auto found = losses_shown->find(controller);
  return found != losses_shown->end() ? Consent{found->second} : Consent{};
}

void Revision::take_files(const plant::Plant& plant, const std::vector<std::uint32_t>& indexes) {
  std::map<fs::path, std::string> digests;
  std::map<std::vector<fs::path>, decltype(Sources::files)> lists;
  for (const std::uint32_t index : indexes) {
    const plant::Controller& controller = plant.controllers[index];
    Sources sources{.program_name = controller.program_name, .step_budget = controller.step_budget};
    sources.dialect = controller.dialect;
    sources.links = controller.links;
    for (const auto& [tag, text] : controller.initial_values) {
      sources.initial_values.emplace_back(tag, text);
    }
    const auto [list, is_new] = lists.try_emplace(controller.program_files);
    for (const fs::path& file :
         is_new ? st::expand_folders(list->first, plant.rules) : std::vector<fs::path>()) {
      std::string& digest = digests[file];
      if (digest.empty()) {
        const std::string text = read_file(file, kMaxFileBytes);
        digest = digest_of(text);
        texts[digest] = text;
      }
      list->second.emplace_back(as_utf8(file.filename()), digest);
    }
    sources.files = list->second;
    controllers[controller.name] = std::move(sources);
  }
}

void Revision::take(const Revision& other, const std::string& controller) {
  const Sources& sources = controllers[controller] = other.controllers.at(controller);
  for (const auto& [name, digest] : sources.files) texts.emplace(digest, other.texts.at(digest));
}

void Revision::take_folders(const Revision& other) {
  folders = other.folders;
  for (const auto& [path, digest] : other.projects) {
    if (!other.texts.contains(digest)) continue;
    projects[path] = digest;
    texts.emplace(digest, other.texts.at(digest));
  }
}

std::string origin_of(const plant::Plant& plant) {
  return digest_of(plant.name) + '/' + digest_of(plant.file.filename().native());
}

plant::Build shape_of(const plant::Plant& plant, const plant::Controller& controller) {
  plant::Build shape = plant::build_of(plant, controller);
  shape["tuning"] = plant::build_of(plant, plant.hosts.front()).at("tuning");
  for (const std::optional<std::uint32_t> index : controller.numbered_seats()) {
    shape["hosts"] += ';';
    if (!index) continue;
    const plant::Host& host = plant.hosts[*index];
    shape["hosts"] += host.name + ' ' + format_address(plant::lane_address(host, controller));
  }
  for (auto& [aspect, text] : shape) text = digest_of(text);
  const auto is_unresolved = [&](std::uint32_t host) { return plant.hosts[host].is_unresolved(); };
  if (std::ranges::any_of(controller.seats, is_unresolved)) shape["hosts"].clear();
  if (!unresolved_names(controller.io).empty()) shape["couplers"].clear();
  return shape;
}

void apply(const Revision& revision, const fs::path& folder,
           std::span<plant::Controller> controllers) {
  std::set<fs::path> written;
  for (plant::Controller& controller : controllers) {
    const auto found = revision.controllers.find(controller.name);
    if (found == revision.controllers.end()) continue;
    const Sources& sources = found->second;
    controller.program_name = sources.program_name;
    controller.step_budget = sources.step_budget;
    controller.dialect = sources.dialect;
    if (revision.number > 0) {
      controller.deployed = revision.release < kRelease ? plant::Deployed::by_earlier_release
                                                        : plant::Deployed::by_this_release;
    }
    // Only the description's own know their lines.
    if (controller.links != sources.links) controller.links = sources.links;
    controller.initial_values.clear();
    for (const auto& [tag, text] : sources.initial_values) {
      controller.initial_values.push_back({tag, text});
    }
    controller.program_files.clear();
    for (const auto& [name, digest] : sources.files) {
      const fs::path& file = controller.program_files.emplace_back(folder / digest / name);
      if (!written.insert(file).second) continue;
      // A host must be able to restart on a full disk.
      const std::string& text = revision.texts.at(digest);
      if (fs::exists(file) && read_file(file, kMaxFileBytes) == text) continue;
      fs::create_directories(file.parent_path());
      write_file(file, text);
    }
  }
}

void apply_as_approved(const Revision& revision, const fs::path& folder,
                       std::span<plant::Controller> controllers) {
  apply(revision, folder, controllers);
  for (plant::Controller& controller : controllers)
    controller.deployed = plant::Deployed::by_this_release;
}

std::map<std::string, plant::Loaded> compile(const plant::Plant& plant, const Revision& revision,
                                             const std::vector<std::uint32_t>& indexes,
                                             const fs::path& folder) {
  std::map<std::string, plant::Loaded> programs =
      compile_with(plant::load_programs, plant, revision, indexes, folder);
  // The plant may be that of a later revision.
  for (auto& [name, loaded] : programs) {
    const std::optional<IoMap>& io = revision.controllers.at(name).io;
    loaded.rewired = io ? io->rewired() : 0;
    loaded.settings = io ? plant::changed_settings_of(*io) : nullptr;
  }
  return programs;
}

std::map<std::string, std::shared_ptr<const st::Program>> compile_programs(
    const plant::Plant& plant, const Revision& revision, const std::vector<std::uint32_t>& indexes,
    const fs::path& folder) {
  return compile_with(plant::compile_programs, plant, revision, indexes, folder);
}

std::map<std::string, std::shared_ptr<const st::Program>> compile_accepted(
    const plant::Plant& plant, const Revision& revision, const std::vector<std::uint32_t>& indexes,
    const fs::path& folder, std::set<std::string>* refusals) {
  try {
    return compile_programs(plant, revision, indexes, folder);
  } catch (const InputError& error) {
    if (indexes.size() == 1) {
      if (refusals != nullptr) refusals->insert(error.what());
      return {};
    }
  }
  std::map<std::string, std::shared_ptr<const st::Program>> programs;
  for (const std::uint32_t index : indexes)
    programs.merge(compile_accepted(plant, revision, {index}, folder, refusals));
  return programs;
}

std::string encode(const Revision& revision) {
  if (revision.description.size() > kMaxStoredBytes) return encode_in_pieces(revision);
  Json head = head_of(revision, kFormatPacked);
  // The bulk has no place for these.
  for (const auto& [name, sources] : revision.controllers) {
    if (Json additions = additions_of(sources); !additions.empty())
      head["dialects"][name] = std::move(additions);
  }
  if (!revision.id.empty()) head["checksum"] = digest_of(head.dump());
  const std::string line = head.dump() + '\n';
  const std::string bulk = flatten(revision);
  return line.size() + bulk.size() > kMaxStoredBytes ? encode_in_pieces(revision)
                                                     : line + pack(bulk);
}

std::string encode(const Holdings& holdings) {
  Json json = holdings;
  if (holdings.head) json["head"] = *holdings.head;
  json["stored_at"] = holdings.stored_at;
  if (holdings.calendar) json["calendar"] = holdings.calendar->count();
  return json.dump();
}

Revision decode_revision(std::string_view text, const std::optional<Share>& share) {
  return or_damaged([&] {
    const std::size_t end = text.find(kBulkBegins);
    const Json json = Json::parse(text.substr(0, end));
    if (json.at("format") == kFormatInPieces) return decode_pieces(text, json.at("layout"), share);
    if (json.at("format") != kFormatPacked) return json.get<Revision>();
    require_sound_head(json);
    Revision revision;
    read_head(json, revision);
    unflatten(unpack(text.substr(end + 1)), revision);
    const Json dialects = json.value("dialects", Json::object());
    for (auto& [name, sources] : revision.controllers) {
      if (dialects.contains(name)) read_additions(dialects[name], sources);
    }
    require_whole(revision);
    return revision;
  });
}

Holdings decode_holdings(std::string_view text) {
  return or_damaged([&] {
    const Json json = Json::parse(text);
    auto holdings = json.get<Holdings>();
    if (json.contains("head")) holdings.head = json["head"].get<Revision>();
    holdings.stored_at = json.value("stored_at", "");
    if (json.contains("calendar"))
      holdings.calendar = Duration(json["calendar"].get<Duration::rep>());
    return holdings;
  });
}

}  // namespace vplc::deploy
