#include "deploy/heal/messages.hpp"

#include <nlohmann/json.hpp>

namespace vplc::plant {

/// Most hosts have few cores, and those that come after them are left out.
void to_json(nlohmann::json& json, const HostLoad& load) {
  std::vector<double> cores(load.cores.begin(), load.cores.end());
  while (!cores.empty() && cores.back() == 0) cores.pop_back();
  json = {{"cores", cores},
          {"bits_out", load.bits_out},
          {"bits_in", load.bits_in},
          {"lanes", load.lanes}};
}

void from_json(const nlohmann::json& json, HostLoad& load) {
  const nlohmann::json& cores = json.at("cores");
  for (std::size_t core = 0; core < cores.size(); ++core)
    cores.at(core).get_to(load.cores.at(core));
  json.at("bits_out").get_to(load.bits_out);
  json.at("bits_in").get_to(load.bits_in);
  json.at("lanes").get_to(load.lanes);
}

}  // namespace vplc::plant

namespace vplc::deploy {

using Json = nlohmann::json;

NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(Post, home, holder, is_last)

namespace {

void for_each_field(auto& amendment, const auto& visit) {
  visit("controller", amendment.controller);
  visit("epoch", amendment.epoch);
  visit("serial", amendment.serial);
  visit("issuer", amendment.issuer);
  visit("seats", amendment.layout.seats);
  visit("order", amendment.layout.order);
  visit("closed", amendment.layout.closed);
  visit("uncounted", amendment.layout.uncounted);
  visit("founding", amendment.layout.founding);
  visit("seated_in", amendment.layout.seated_in);
  visit("posts", amendment.posts);
}

template <typename Message>
std::optional<Message> decode(std::string_view text) try {
  return Json::parse(text).get<Message>();
} catch (const std::exception&) {
  return std::nullopt;
}

}  // namespace

void to_json(Json& json, const Amendment& amendment) {
  for_each_field(amendment, [&](const char* key, const auto& value) { json[key] = value; });
  if (amendment.birth != 0) json["birth"] = amendment.birth;
}

void from_json(const Json& json, Amendment& amendment) {
  for_each_field(amendment, [&](const char* key, auto& value) { json.at(key).get_to(value); });
  amendment.birth = json.value("birth", std::uint64_t{0});
  const Placement& layout = amendment.layout;
  const auto is_seat = [&](std::uint8_t seat) { return seat < layout.seats.size(); };
  if (layout.seats.size() > kMaxSeats || !std::ranges::all_of(layout.order, is_seat))
    throw std::runtime_error("an amendment is damaged");
}

void to_json(Json& json, const Notices& notices) {
  json = {{"amendments", notices.amendments}, {"drains", notices.drains}, {"stamp", notices.stamp}};
  if (!notices.revision.empty()) json["revision"] = notices.revision;
}

void from_json(const Json& json, Notices& notices) {
  json.at("amendments").get_to(notices.amendments);
  json.at("drains").get_to(notices.drains);
  json.at("stamp").get_to(notices.stamp);
  notices.revision = json.value("revision", "");
}

NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(Offer, is_fit, revision, up_ms, seats, load)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(Question, from, stamp, since, wants_turn)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(Response, notices, offer, has_turn)

std::string encode(const Notices& notices) {
  return Json(notices).dump();
}

std::string encode(const Question& question) {
  return Json(question).dump();
}

std::string encode(const Response& response) {
  return Json(response).dump();
}

std::optional<Notices> decode_notices(std::string_view text) {
  return decode<Notices>(text);
}

std::optional<Question> decode_question(std::string_view text) {
  return decode<Question>(text);
}

std::optional<Response> decode_response(std::string_view text) {
  return decode<Response>(text);
}

}  // namespace vplc::deploy
