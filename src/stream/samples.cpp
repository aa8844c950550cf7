#include "stream/samples.hpp"

#include <fmt/format.h>

#include <cmath>
#include <nlohmann/json.hpp>

#include "base/error.hpp"
#include "base/json_number.hpp"
#include "base/number.hpp"
#include "stream/subscription.hpp"
#include "stream/values.hpp"

namespace vplc::stream {
namespace {

/// Longer than any that a description takes, and short enough to reckon with.
constexpr Duration kLongestPeriod = std::chrono::hours(24);

using Json = nlohmann::json;

/// Travels as a bit of the quality.
constexpr unsigned kLatin1 = 0x100;

/// The two kinds of value that could be taken for text are wrapped in an object.
void append_value(std::string& out, const Value& value) {
  if (const auto* compound = std::get_if<Compound>(&value)) {
    out += R"({"parts":)";
    append_quoted(out, compound->json);
    out += '}';
  } else if (const auto* real = std::get_if<double>(&value); real && !std::isfinite(*real)) {
    out += R"({"real":)";
    append_json(out, value);
    out += '}';
  } else {
    append_json(out, value);
  }
}

Value read_value(const Json& json) {
  if (json.is_number_float()) return json.get<double>();
  if (json.is_number_unsigned() && json.get<std::uint64_t>() > INT64_MAX) {
    return json.get<std::uint64_t>();
  }
  if (json.is_number()) return json.get<std::int64_t>();
  if (json.is_boolean()) return json.get<bool>();
  if (json.is_string()) return json.get<std::string>();
  if (json.is_null()) return {};
  if (json.contains("parts")) return Compound{json["parts"]};
  return parse_number<double>(json.at("real").get<std::string>()).value_or(NAN);
}

void append_sample(std::string& out, const Sample& sample) {
  fmt::format_to(std::back_inserter(out),
                 R"({{"item":{},"epoch":{},"cycle":{},"time":{},"asked":{},"next":{},)"
                 R"("period":{},"whole":{},"entries":[)",
                 sample.item, number(sample.scan.epoch), sample.scan.cycle, sample.time.count(),
                 sample.asked.count(), sample.next.count(), sample.period.count(), sample.whole);
  for (const Sample::Entry& entry : sample.entries) {
    if (out.back() != '[') out += ',';
    fmt::format_to(std::back_inserter(out), "{},{},", entry.tag,
                   static_cast<unsigned>(entry.quality) | (entry.is_latin1 ? kLatin1 : 0));
    append_value(out, entry.value);
    if (!sample.whole) continue;
    for (const std::string* text : {&entry.type, &entry.elementary, &entry.problem}) {
      append_quoted(out += ',', *text);
    }
  }
  out += "]}";
}

/// The entries are one flat list, which takes far fewer allocations to parse than a list of lists.
Sample read_sample(const Json& json) {
  Sample sample{.item = whole_number(json.at("item")),
                .scan = {wire::Epoch{whole_number(json.at("epoch")).get<std::uint64_t>()},
                         whole_number(json.at("cycle"))},
                .time = Duration(whole_number(json.at("time")).get<std::int64_t>()),
                .asked = Duration(whole_number(json.at("asked")).get<std::int64_t>()),
                .next = Duration(whole_number(json.at("next")).get<std::int64_t>()),
                .whole = json.at("whole")};
  if (const auto period = json.find("period"); period != json.end())
    sample.period =
        std::clamp(Duration(whole_number(*period).get<std::int64_t>()), Duration(), kLongestPeriod);
  const Json& flat = json.at("entries");
  const std::size_t step = sample.whole ? 6 : 3;
  sample.entries.reserve(flat.size() / step);
  for (std::size_t at = 0; at < flat.size(); at += step) {
    Sample::Entry& entry = sample.entries.emplace_back();
    entry.tag = whole_number(flat.at(at));
    const auto marks = whole_number(flat.at(at + 1)).get<unsigned>();
    const unsigned quality = marks & ~kLatin1;
    entry.is_latin1 = marks != quality;
    const bool known = quality <= static_cast<unsigned>(Quality::no_room);
    entry.quality = known ? static_cast<Quality>(quality) : Quality::stale;
    entry.value = read_value(flat.at(at + 2));
    if (!sample.whole) continue;
    entry.type = flat.at(at + 3);
    entry.elementary = flat.at(at + 4);
    entry.problem = flat.at(at + 5);
  }
  return sample;
}

}  // namespace

std::string encode(const Order::Item& item) {
  std::string out = R"({"controller":)";
  append_quoted(out, item.controller);
  out += R"(,"tags":[)";
  for (const std::string& tag : item.tags) append_quoted(out.back() == '[' ? out : out += ',', tag);
  return out += "]}";
}

std::string encode_order(Duration interval, std::string_view items) {
  return fmt::format(R"({{"interval":{},"items":[{}]}})", interval.count(), items);
}

std::string encode(const Order& order) {
  std::string items;
  for (const Order::Item& item : order.items) (items += items.empty() ? "" : ",") += encode(item);
  return encode_order(order.interval, items);
}

std::string encode(const Line& line) {
  std::string out = fmt::format(R"({{"clock":{},"samples":[)", line.clock.count());
  for (const Sample& sample : line.samples) {
    if (out.back() != '[') out += ',';
    append_sample(out, sample);
  }
  out += ']';
  if (line.map) out += fmt::format(R"(,"map":[{},{}])", line.map->revision, line.map->digest);
  return out += "}\n";
}

Line decode_line(std::string_view text) {
  try {
    const Json json = Json::parse(text);
    Line line{Duration(whole_number(json.at("clock")).get<std::int64_t>())};
    for (const Json& sample : json.at("samples")) line.samples.push_back(read_sample(sample));
    if (const auto map = json.find("map"); map != json.end())
      line.map = MapEdition{whole_number(map->at(0)), whole_number(map->at(1))};
    return line;
  } catch (const Json::exception& error) {
    throw InputError(fmt::format("this is no line of samples: {:.200}", error.what()));
  }
}

}  // namespace vplc::stream
