#include "client/json.hpp"

#include <map>
#include <nlohmann/json.hpp>

#include "base/bits.hpp"
#include "base/number.hpp"
#include "client/lone_stop.hpp"
#include "client/silent_fields.hpp"

namespace vplc::replica {

NLOHMANN_JSON_SERIALIZE_ENUM(Role, {{Role::vacant, "vacant"},
                                    {Role::starting, "starting"},
                                    {Role::lost, "lost"},
                                    {Role::learner, "learner"},
                                    {Role::standby, "standby"},
                                    {Role::candidate, "claimant"},
                                    {Role::primary, "owner"}})
NLOHMANN_JSON_SERIALIZE_ENUM(RunState, {{RunState::starting, "starting"},
                                        {RunState::protected_, "protected"},
                                        {RunState::degraded, "degraded"},
                                        {RunState::faulted, "faulted"},
                                        {RunState::stopped, "stopped"}})
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(Counters, scans, degraded_scans, missed_periods, datagrams_sent,
                                   replication_bytes, received, milestones)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(Work, program_ns, kernel_ns, own_ns, waiting_ns, scans, sent,
                                   sent_bytes, received, received_bytes)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(HostWork, lanes, background_ns)

/// Calls `visit` with the API's name for each member that every report has.
void visit_reported(auto& seat, const auto& visit) {
  visit("controller", seat.controller);
  visit("role", seat.role);
  visit("epoch", seat.epoch);
  visit("cycle", seat.cycle);
  visit("owner", seat.primary);
  visit("state", seat.state);
  visit("standby", seat.standby);
  visit("forces", seat.forces);
}

void to_json(nlohmann::json& json, const SeatStatus& seat) {
  visit_reported(seat, [&](const char* key, const auto& value) { json[key] = value; });
}

void from_json(const nlohmann::json& json, SeatStatus& seat) {
  visit_reported(seat, [&](const char* key, auto& value) { json.at(key).get_to(value); });
}

}  // namespace vplc::replica

namespace vplc::net {

NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(NetworkHealth, name, paths_up, paths_down, probes_lost)

}  // namespace vplc::net

namespace vplc::client {

using Json = nlohmann::json;

namespace {

void put_unless_empty(Json& json, const char* key, const auto& value) {
  if (!value.empty()) json[key] = value;
}

/// Leaves out zeros, which most are.
void put_totals(Json& json, const Totals& totals) {
  if (totals.scan_ns != 0) json["scan_ns"] = totals.scan_ns;
  if (totals.late_gaps != 0) json["late_gaps"] = totals.late_gaps;
  if (totals.trips != 0) json["trips"] = totals.trips;
  if (totals.changes != 0) json["changes"] = totals.changes;
}

void take_if_present(const Json& json, const char* key, auto& target) {
  if (json.contains(key)) json[key].get_to(target);
}

constexpr std::array<std::pair<std::string_view, bool replica::Halts::*>, 5> kHalts{{
    {"operator", &replica::Halts::by_operator},
    {"fault", &replica::Halts::fault},
    {"inputs", &replica::Halts::inputs},
    {"link", &replica::Halts::link},
    {"standby", &replica::Halts::standby},
}};

void put_halts(Json& json, const replica::Halts& halts) {
  for (const auto& [name, holds] : kHalts) {
    if (halts.*holds) json["halts"].push_back(name);
  }
}

void take_halts(const Json& json, replica::Halts& halts) {
  std::vector<std::string> names;
  take_if_present(json, "halts", names);
  for (const auto& [name, holds] : kHalts) halts.*holds = std::ranges::count(names, name) > 0;
}

void take_totals(const Json& json, Totals& totals) {
  take_if_present(json, "scan_ns", totals.scan_ns);
  take_if_present(json, "late_gaps", totals.late_gaps);
  take_if_present(json, "trips", totals.trips);
  take_if_present(json, "changes", totals.changes);
}

}  // namespace

// A name that this release does not know reads as the first entry.
NLOHMANN_JSON_SERIALIZE_ENUM(Result, {{Result::unknown, "unknown"},
                                      {Result::done, "done"},
                                      {Result::bad_input, "bad_input"},
                                      {Result::denied, "denied"},
                                      {Result::refused, "refused"},
                                      {Result::busy, "busy"},
                                      {Result::unavailable, "unavailable"}})
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(TagInfo, name, type, retained, writable, constant)

void to_json(Json& json, const SeatReport& seat) {
  json = seat.status;
  json["level"] = seat.status.level;
  put_unless_empty(json, "fault", seat.fault);
  put_unless_empty(json, "silent_couplers", seat.silent_couplers);
  put_unless_empty(json, "silent_links", seat.silent_links);
  put_unless_empty(json, "stand_ins", seat.stand_ins);
  put_halts(json, seat.status.halts);
  if (seat.status.lacks_inputs) json["lacks_inputs"] = true;
  if (seat.status.may_be_deposed) json["may_be_deposed"] = true;
  if (seat.status.owes_removed) json["owes_removed"] = true;
  if (seat.status.outputs_unknown) json["outputs_unknown"] = true;
  put_unless_empty(json, "locked_couplers", seat.locked_couplers);
  put_unless_empty(json, "maybe_locked_couplers", seat.maybe_locked_couplers);
  put_unless_empty(json, "unconfirmed_couplers", seat.unconfirmed_couplers);
  if (seat.stands_still) json["stands_still"] = true;
  put_totals(json, seat.totals);
  if (seat.period != Duration()) json["period_ns"] = seat.period.count();
  if (seat.status.role == replica::Role::primary) json["edition"] = seat.status.edition;
  if (seat.status.second_standby != wire::kNoSeat)
    json["second_standby"] = seat.status.second_standby;
  if (seat.status.members != 0) json["members"] = seat.status.members;
  if (seat.status.stranded) json["stranded"] = true;
  if (seat.status.misses_seats) json["misses_seats"] = true;
  if (seat.status.claims) json["claims"] = true;
  if (seat.status.awaited_witnesses != 0) json["awaited_witnesses"] = seat.status.awaited_witnesses;
  if (seat.status.awaited_copies != 0) json["awaited_copies"] = seat.status.awaited_copies;
  if (seat.status.cut_off != 0) json["cut_off"] = seat.status.cut_off;
  if (seat.status.witnesses != 0) json["witnesses"] = seat.status.witnesses;
  if (seat.status.lacks_witness) json["lacks_witness"] = true;
  if (seat.status.writes_unsaved) json["writes_unsaved"] = true;
  if (seat.status.counted != 0) json["counted"] = seat.status.counted;
  if (seat.status.seats_changing) json["seats_changing"] = true;
  if (seat.status.seats_to_change) json["seats_to_change"] = true;
}

void from_json(const Json& json, SeatReport& seat) {
  json.get_to(seat.status);
  take_if_present(json, "level", seat.status.level);
  seat.period = Duration(json.value("period_ns", Duration::rep{}));
  take_if_present(json, "edition", seat.status.edition);
  take_if_present(json, "second_standby", seat.status.second_standby);
  take_if_present(json, "members", seat.status.members);
  take_if_present(json, "stranded", seat.status.stranded);
  take_if_present(json, "misses_seats", seat.status.misses_seats);
  take_if_present(json, "claims", seat.status.claims);
  take_if_present(json, "awaited_witnesses", seat.status.awaited_witnesses);
  take_if_present(json, "awaited_copies", seat.status.awaited_copies);
  take_if_present(json, "cut_off", seat.status.cut_off);
  take_if_present(json, "witnesses", seat.status.witnesses);
  take_if_present(json, "lacks_witness", seat.status.lacks_witness);
  take_if_present(json, "writes_unsaved", seat.status.writes_unsaved);
  take_if_present(json, "counted", seat.status.counted);
  take_if_present(json, "seats_changing", seat.status.seats_changing);
  take_if_present(json, "seats_to_change", seat.status.seats_to_change);
  take_if_present(json, "fault", seat.fault);
  take_if_present(json, "silent_couplers", seat.silent_couplers);
  take_if_present(json, "silent_links", seat.silent_links);
  take_if_present(json, "stand_ins", seat.stand_ins);
  take_halts(json, seat.status.halts);
  take_if_present(json, "lacks_inputs", seat.status.lacks_inputs);
  take_if_present(json, "may_be_deposed", seat.status.may_be_deposed);
  take_if_present(json, "owes_removed", seat.status.owes_removed);
  take_if_present(json, "outputs_unknown", seat.status.outputs_unknown);
  take_if_present(json, "locked_couplers", seat.locked_couplers);
  take_if_present(json, "maybe_locked_couplers", seat.maybe_locked_couplers);
  take_if_present(json, "unconfirmed_couplers", seat.unconfirmed_couplers);
  take_if_present(json, "stands_still", seat.stands_still);
  take_totals(json, seat.totals);
}

void to_json(Json& json, const VacantSeat& seat) {
  json = {{"controller", seat.controller}};
  if (seat.has_copy) json["has_copy"] = true;
  put_totals(json, seat.totals);
}

void from_json(const Json& json, VacantSeat& seat) {
  json.at("controller").get_to(seat.controller);
  take_if_present(json, "has_copy", seat.has_copy);
  take_totals(json, seat.totals);
}

void to_json(Json& json, const HostReport& report) {
  json = {{"pid", report.pid},           {"draining", report.draining}, {"vacated", report.vacated},
          {"counters", report.counters}, {"alarms", report.alarms},     {"seats", report.seats}};
  json["protocol"] = wire::kHostProtocol;
  put_unless_empty(json, "release", report.release);
  json["level"] = report.level;
  json["newest_level"] = report.newest_level;
  put_unless_empty(json, "editions", report.editions);
  put_unless_empty(json, "revision_id", report.revision_id);
  put_unless_empty(json, "description_id", report.description_id);
  put_unless_empty(json, "key_id", report.key_id);
  if (report.key_step != 0) json["key_step"] = report.key_step;
  put_unless_empty(json, "spare_key_id", report.spare_key_id);
  put_unless_empty(json, "old_key_ms", report.old_key_ms);
  if (report.disk_damaged) json["disk_damaged"] = true;
  if (report.disk_new_ms > 0) json["disk_new_ms"] = report.disk_new_ms;
  put_unless_empty(json, "disk_new_for", report.disk_new_for);
  json["vacant"] = report.vacant;
  if (!report.work.lanes.empty()) json["work"] = report.work;
  json["send_errors"] = report.send_errors;
  json["overflows"] = report.overflows;
  put_unless_empty(json, "networks", report.networks);
  if (report.revision != 0) json["revision"] = report.revision;
  if (report.claims_turn) json["claims_turn"] = true;
  if (report.behind) json["behind"] = true;
  if (!report.start_awaits.empty()) json["start_awaits"] = report.start_awaits;
  if (!report.refused.empty()) json["refused"] = report.refused;
}

void from_json(const Json& json, HostReport& report) {
  json.at("pid").get_to(report.pid);
  json.at("draining").get_to(report.draining);
  json.at("vacated").get_to(report.vacated);
  Json counters = json.at("counters");
  // A host counts only the milestones that its release has.
  counters.at("milestones").get_ref<Json::array_t&>().resize(replica::kMilestones, 0);
  counters.get_to(report.counters);
  json.at("alarms").get_to(report.alarms);
  json.at("seats").get_to(report.seats);
  take_if_present(json, "release", report.release);
  take_if_present(json, "level", report.level);
  take_if_present(json, "newest_level", report.newest_level);
  take_if_present(json, "editions", report.editions);
  take_if_present(json, "revision_id", report.revision_id);
  take_if_present(json, "description_id", report.description_id);
  take_if_present(json, "key_id", report.key_id);
  take_if_present(json, "key_step", report.key_step);
  take_if_present(json, "spare_key_id", report.spare_key_id);
  take_if_present(json, "old_key_ms", report.old_key_ms);
  take_if_present(json, "disk_damaged", report.disk_damaged);
  take_if_present(json, "disk_new_ms", report.disk_new_ms);
  take_if_present(json, "disk_new_for", report.disk_new_for);
  take_if_present(json, "vacant", report.vacant);
  take_if_present(json, "work", report.work);
  take_if_present(json, "send_errors", report.send_errors);
  take_if_present(json, "overflows", report.overflows);
  take_if_present(json, "networks", report.networks);
  take_if_present(json, "revision", report.revision);
  take_if_present(json, "claims_turn", report.claims_turn);
  take_if_present(json, "behind", report.behind);
  take_if_present(json, "start_awaits", report.start_awaits);
  take_if_present(json, "refused", report.refused);
}

namespace {

constexpr std::size_t kAuditedValueBytes = 256;

/// Releases up to 0.5.0 state none.
int protocol_in(const Json& report) {
  return report.value("protocol", 1);
}

/// Messages quote what a client sent, which need not be UTF-8.
std::string dump(const Json& json) {
  return json.dump(-1, ' ', false, Json::error_handler_t::replace) + '\n';
}

Json describe(const Reply& reply) {
  Json json{{"result", reply.result}};
  put_unless_empty(json, "message", reply.message);
  put_unless_empty(json, "values", reply.values);
  put_unless_empty(json, "tags", reply.tags);
  put_unless_empty(json, "id", reply.id);
  if (reply.scan) {
    json["epoch"] = reply.scan.epoch;
    json["cycle"] = reply.scan.cycle;
  }
  if (reply.copies > 0) json["copies"] = reply.copies;
  if (reply.ask) json["ask"] = *reply.ask;
  if (reply.settled) json["settled"] = true;
  if (reply.forgotten) json["forgotten"] = true;
  if (reply.unseen) json["unseen"] = true;
  if (reply.unsaved) json["unsaved"] = true;
  if (reply.lacks_receipt) json["lacks_receipt"] = true;
  if (reply.overtaken) json["overtaken"] = true;
  if (reply.not_lost) json["not_lost"] = true;
  if (reply.clock) json["clock"] = reply.clock->count();
  if (reply.ticket) json["ticket"] = reply.ticket->time_since_epoch().count();

  if (reply.passed) json["passed"] = true;
  if (reply.was_stopping) json["was_stopping"] = true;
  if (reply.stop) {
    json["stop"] = {{"mark", reply.stop->mark},
                    {"follows", reply.stop->follows},
                    {"age", reply.stop->age.count()}};
  }
  if (reply.stopped_for) json["stopped_for"] = reply.stopped_for->count();
  if (reply.marked_for) json["marked_for"] = reply.marked_for->count();
  return json;
}

Reply read_reply(const Json& json) {
  Reply reply;
  json.at("result").get_to(reply.result);
  take_if_present(json, "message", reply.message);
  take_if_present(json, "values", reply.values);
  take_if_present(json, "tags", reply.tags);
  take_if_present(json, "id", reply.id);
  take_if_present(json, "epoch", reply.scan.epoch);
  take_if_present(json, "cycle", reply.scan.cycle);
  take_if_present(json, "copies", reply.copies);
  take_if_present(json, "settled", reply.settled);
  take_if_present(json, "forgotten", reply.forgotten);
  take_if_present(json, "unseen", reply.unseen);
  take_if_present(json, "unsaved", reply.unsaved);
  take_if_present(json, "lacks_receipt", reply.lacks_receipt);
  take_if_present(json, "overtaken", reply.overtaken);
  take_if_present(json, "not_lost", reply.not_lost);
  if (json.contains("ask")) json["ask"].get_to(reply.ask.emplace());
  if (json.contains("clock")) reply.clock = Duration(json["clock"].get<Duration::rep>());
  if (json.contains("ticket"))
    reply.ticket = Instant(Duration(json["ticket"].get<Duration::rep>()));
  reply.passed = json.value("passed", false);
  reply.was_stopping = json.value("was_stopping", false);
  if (const auto stop = json.find("stop"); stop != json.end()) {
    reply.stop = {stop->at("mark").get<std::uint32_t>(), stop->at("follows").get<std::uint32_t>(),
                  std::max(Duration(stop->at("age").get<Duration::rep>()), Duration())};
  }
  const auto take_age = [&](const char* key, std::optional<Duration>& age) {
    if (json.contains(key)) age = std::max(Duration(json[key].get<Duration::rep>()), Duration());
  };
  take_age("stopped_for", reply.stopped_for);
  take_age("marked_for", reply.marked_for);
  return reply;
}

template <typename Value>
std::optional<Value> decode(std::string_view text, auto&& read) {
  // The library would cast a fraction or a huge number to an integer unchecked. No answer has one.
  const auto blank_floats = [](int /*depth*/, Json::parse_event_t /*event*/, Json& parsed) {
    if (parsed.is_number_float()) parsed = nullptr;
    return true;
  };
  try {
    return read(Json::parse(text, blank_floats));
  } catch (const Json::exception&) {
    return std::nullopt;
  }
}

Json describe(const plant::Host& host, const std::optional<HostReport>& report) {
  Json json{{"name", host.name}, {"rack", host.rack}, {"up", report.has_value()}, {"pid", nullptr}};
  if (report) {
    json["pid"] = report->pid;
    json["draining"] = report->draining;
    put_unless_empty(json, "release", report->release);
    json["alarms"] = report->alarms;
    json["send_errors"] = report->send_errors;
    json["overflows"] = report->overflows;
    put_unless_empty(json, "networks", report->networks);
  }
  return json;
}

Json describe(const plant::Plant& plant, const plant::Controller& controller,
              const ControllerStatus& status) {
  const auto host_name = [&](std::optional<std::uint32_t> host) {
    return host ? Json(plant.hosts[*host].name) : Json();
  };
  const double period = to_ms(status.period);
  const auto whole_period = static_cast<std::int64_t>(period);
  Json json;
  json["name"] = controller.name;
  json["line"] = controller.line;
  json["period_ms"] = period == whole_period ? Json(whole_period) : Json(period);
  json["state"] = name_of(status.state);
  json["primary"] = host_name(status.primary);
  json["standby"] = host_name(status.standby());
  json["standbys"] = Json::array();
  for (const std::uint32_t host : status.standbys) json["standbys"].push_back(host_name(host));
  json["standbys_wanted"] = status.standbys_wanted;
  json["epoch"] = status.epoch;
  json["cycle"] = status.cycle;
  if (controller.restarts_unasked) json["restarts_by_itself"] = true;
  if (status.forces > 0) json["forces"] = status.forces;
  put_unless_empty(json, "fault", status.fault);
  put_unless_empty(json, "silent_couplers", status.silent_couplers);
  put_unless_empty(json, "silent_links", status.silent_links);
  put_unless_empty(json, "stand_ins", status.stand_ins);
  put_halts(json, status.halts);
  if (status.lacks_inputs) json["lacks_inputs"] = true;
  if (status.lacks_witness) json["lacks_witness"] = true;
  if (has_lone_stop(controller, status)) json["stop_on_one_disk"] = true;
  if (status.stops_with_rack) json["stops_with_rack"] = *status.stops_with_rack;
  if (status.seats_changing || status.seats_to_change) json["seats_changing"] = true;
  if (status.outputs_unknown) json["outputs_unknown"] = true;
  put_unless_empty(json, "locked_couplers", status.locked_couplers);
  put_unless_empty(json, "maybe_locked_couplers", status.maybe_locked_couplers);
  for (const std::uint32_t host : status.unasked) json["unasked"].push_back(host_name(host));
  for (const std::uint32_t host : status.awaited) json["awaited"].push_back(host_name(host));
  for (const std::uint32_t host : status.stranded) json["stranded"].push_back(host_name(host));
  return json;
}

Json describe(const plant::Plant& plant, const PlantStatus& status) {
  Json hosts = Json::array();
  for (std::size_t index = 0; index < plant.hosts.size(); ++index) {
    Json& host = hosts.emplace_back(describe(plant.hosts[index], status.hosts[index]));
    if (status.busy.contains(index)) {
      host["up"] = true;
      host["alarms"] = {kTooBusy};
    } else if (!status.hosts[index] && !status.not_running.contains(index)) {
      host["unasked"] = true;
    }
  }
  Json controllers = Json::array();
  for (std::size_t index = 0; index < plant.controllers.size(); ++index) {
    controllers.push_back(describe(plant, plant.controllers[index], status.controllers[index]));
  }
  Json json{{"hosts", std::move(hosts)}, {"controllers", std::move(controllers)}};
  put_unless_empty(json, "silent_fields", silent_fields(plant, status));
  return json;
}

}  // namespace

std::string encode(const Reply& reply) {
  return dump(describe(reply));
}

std::string encode(const HostReport& report) {
  return dump(report);
}

std::optional<Reply> decode_reply(std::string_view text) {
  return decode<Reply>(text, read_reply);
}

std::optional<HostReport> decode_report(std::string_view text) {
  return decode<HostReport>(text, [](const Json& json) {
    return protocol_in(json) == wire::kHostProtocol ? std::optional(json.get<HostReport>())
                                                    : std::nullopt;
  });
}

std::optional<std::string> refusal_of_release(std::string_view report) {
  return decode<std::string>(report, [](const Json& json) -> std::optional<std::string> {
    if (!json.contains("pid") || protocol_in(json) == wire::kHostProtocol) return std::nullopt;
    return "it runs release " + json.value("release", "0.5.0 or earlier") +
           ", which this vplc cannot work with. Use that release's vplc, or upgrade with a stop";
  });
}

std::string encode_audit(const plant::Plant& plant, std::string_view time, const Call& call,
                         const Reply* reply, std::string_view action) {
  Json json = reply != nullptr ? describe(*reply) : Json{{"result", "begun"}};
  json["time"] = time;
  json["user"] = call.user;
  json["holder"] = call.holder;
  json["action"] = action.empty() ? name_of(call.verb) : action;
  json["id"] = call.id;
  if (action.empty() && subject_of(call.verb) == Subject::host) {
    json["host"] = plant.hosts[call.subject].name;
  } else {
    json["controller"] = plant.controllers[call.subject].name;
  }
  if (!call.tags.empty()) json["tag"] = call.tags.front();
  if (!action.empty() || takes_value(call.verb)) {
    json["value"] = call.value.substr(0, kAuditedValueBytes);
    if (call.value.size() > kAuditedValueBytes) json["value_bytes"] = call.value.size();
  }
  return dump(json);
}

std::string to_json(const plant::Plant& plant, const PlantStatus& status) {
  return dump(describe(plant, status));
}

std::string encode_overview(const plant::Plant& plant, const PlantStatus& status, bool demo,
                            const std::function<bool(const plant::Controller&)>& tripped_lately) {
  Json json = describe(plant, status);
  json["plant"] = plant.name;
  json["description"] = plant.file.filename().string();
  json["demo"] = demo;
  for (std::size_t index = 0; index < plant.hosts.size(); ++index) {
    Json& host = json["hosts"][index];
    host["address"] = format_address(plant.hosts[index].address);
    if (const auto twin = plant.networks.twin(plant.hosts[index].address))
      host["other_address"] = format_address(*twin);
    host["cores"] = plant.hosts[index].cores;
  }
  for (std::size_t index = 0; index < plant.controllers.size(); ++index) {
    Json& controller = json["controllers"][index];
    if (const std::uint32_t field = plant.controllers[index].field;
        field < plant.fields.size() && !plant.controllers[index].io.segments.empty()) {
      controller["field"] = plant.fields[field].name;
    }
    controller["model"] = plant.controllers[index].model.kind;
    if (tripped_lately(plant.controllers[index])) controller["tripped_lately"] = true;
    const ControllerStatus& seen = status.controllers[index];
    put_unless_empty(controller, "unconfirmed_couplers", seen.unconfirmed_couplers);
    if (seen.edition != 0) controller["edition"] = std::to_string(seen.edition);
    put_totals(controller, seen.totals);
  }
  return dump(json);
}

std::string encode_seat(const plant::Controller& controller, const replica::SeatStatus& seat) {
  Json couplers = Json::array();
  const IoMap& io = controller.io;
  for (const std::size_t index : Bits(io.in_use())) {
    const CouplerMap& coupler = io.couplers[index];
    const NamedAddress& address =
        io.is_direct() ? io.device_of(index)->address : io.segments[io.segment_of(index)].address;
    couplers.push_back({{"name", coupler.name},
                        {"address", format_address(address)},
                        {"input_bytes", coupler.inputs.size},
                        {"output_bytes", coupler.outputs.size},
                        {"watchdog_ms", to_ms(coupler.watchdog)},
                        {"heard", has_bit(seat.valid_couplers, index)},
                        {"locked", has_bit(seat.activity.locked_couplers, index)}});
  }
  return dump({{"primary", seat.role == replica::Role::primary},
               {"gap_edges_percent", replica::kGapEdges},
               {"gap_limit_percent", replica::kGapLimit},
               {"gaps", seat.activity.gaps},
               {"longest_gap_ns", seat.activity.longest_gap_ns},
               {"couplers", std::move(couplers)}});
}

}  // namespace vplc::client
