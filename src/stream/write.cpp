#include "stream/write.hpp"

#include <fmt/core.h>

#include <algorithm>
#include <cmath>
#include <locale>
#include <set>

#include "base/error.hpp"
#include "base/number.hpp"
#include "client/client.hpp"
#include "client/limits.hpp"
#include "st/syntax/source.hpp"
#include "st/syntax/unicode.hpp"
#include "st/types/type.hpp"

namespace vplc::stream {
namespace {

/// Goes before the name of each tag of ExposedWrite::pulse_ends and later_values.
constexpr char kLater = '?';

std::u16string units_of(const std::string& text) {
  std::u16string units(text.size(), 0);
  const auto* const bytes = reinterpret_cast<const char8_t*>(text.data());
  const char8_t* read = nullptr;
  char16_t* written = nullptr;
  std::mbstate_t state{};
  const auto& utf16 =
      std::use_facet<std::codecvt<char16_t, char8_t, std::mbstate_t>>(std::locale::classic());
  utf16.in(state, bytes, bytes + text.size(), read, units.data(), units.data() + units.size(),
           written);
  if (read != bytes + text.size()) throw InputError("the text is not UTF-8");
  units.resize(written - units.data());
  return units;
}

/// Text that Latin-1 cannot hold stays UTF-8.
std::string as_latin1(const std::string& text) {
  const std::u16string units = units_of(text);
  const bool fits = std::ranges::all_of(units, [](char16_t unit) { return unit <= UINT8_MAX; });
  return fits ? std::string(units.begin(), units.end()) : text;
}

std::string wide_literal(const std::string& text) {
  std::string literal = "\"";
  for (const char16_t unit : units_of(text)) {
    literal += fmt::format("${:04X}", static_cast<unsigned>(unit));
  }
  return literal + '"';
}

/// An escape is a byte, but a character that stands as itself takes the program's encoding.
std::string narrow_literal(const std::string& text, bool as_bytes) {
  std::string literal = "'";
  for (const unsigned char c : text) {
    const bool plain = c > INT8_MAX ? !as_bytes : c >= ' ' && c <= '~' && c != '$' && c != '\'';
    literal += plain ? std::string(1, static_cast<char>(c)) : fmt::format("${:02X}", c);
  }
  return literal + '\'';
}

std::vector<client::Assignment> assignments_of(const client::Call& write) {
  if (write.verb == client::Verb::write_several) return client::assignments_in(write.value);
  return {{write.tags.front(), write.value}};
}

void assign(client::Call& write, const std::vector<client::Assignment>& assignments) {
  if (assignments.size() == 1) {
    write.verb = client::Verb::write;
    write.tags = {assignments.front().tag};
    write.value = assignments.front().value;
  } else {
    write.value = client::text_of(assignments);
  }
}

/// The first of the tags that SCADA may not write.
std::optional<std::string> unwritable(const std::vector<client::Assignment>& assignments,
                                      const std::string& controller, const plant::Plant& plant) {
  std::set<std::string> unlisted;
  for (const client::Assignment& each : assignments) unlisted.insert(st::upper(each.tag));
  for (const plant::Exposed& each : plant.scada.tags) {
    if (each.writable && each.name.controller == controller)
      unlisted.erase(st::upper(each.name.tag));
  }
  for (const client::Assignment& each : assignments) {
    if (unlisted.contains(st::upper(each.tag))) return each.tag;
  }
  return std::nullopt;
}

/// The size of the whole number that the tag is exposed as, or 0.
std::uint32_t register_bytes(const plant::Plant& plant, const plant::TagName& name) {
  const auto found = std::ranges::find_if(plant.scada.tags, [&](const plant::Exposed& each) {
    return each.modbus.first_register && !is_real(each.modbus.type) && each.name == name;
  });
  return found != plant.scada.tags.end() ? 2 * registers_of(found->modbus.type) : 0;
}

std::uint64_t digest_of(const plant::Exposed& each) {
  const plant::ModbusPlace& place = each.modbus;
  const auto text = [](auto number) { return number ? std::to_string(*number) : "-"; };
  return client::hash_of(fmt::format("{} {} {} {} {} {}", each.name.full(), each.writable,
                                     text(place.coil), text(place.first_register),
                                     static_cast<int>(place.type), text(each.stop_value)));
}

}  // namespace

std::string literal_of(const Value& value, std::string_view elementary, bool is_latin1) {
  if (const auto* flag = std::get_if<bool>(&value)) return *flag ? "TRUE" : "FALSE";
  if (const auto* whole = std::get_if<std::int64_t>(&value)) {
    // With its unit, since a deploy may change the type before it is written.
    if (elementary == "TIME") return fmt::format("T#{}ms", *whole);
    if (elementary == "LTIME") return fmt::format("LT#{}ns", *whole);
    return std::to_string(*whole);
  }
  if (const auto* large = std::get_if<std::uint64_t>(&value)) return std::to_string(*large);
  if (const auto* real = std::get_if<double>(&value)) return fmt::to_string(*real);
  const auto* text = std::get_if<std::string>(&value);
  if (text == nullptr) throw InputError("only a single value can be written");
  if (elementary == "WSTRING") return wide_literal(*text);
  if (elementary != "STRING") return *text;
  return narrow_literal(is_latin1 ? as_latin1(*text) : *text, is_latin1 || !st::to_utf16(*text));
}

void take_pulse_ends(client::Call& call) {
  if (call.via != kViaMqtt || call.verb != client::Verb::write_several) return;
  std::vector<client::Assignment> now;
  for (const auto& [tag, value] : assignments_of(call)) {
    const bool is_later = tag.starts_with(kLater);
    (is_later ? call.pulse_ends : now).push_back({tag.substr(is_later ? 1 : 0), value});
  }
  if (!call.pulse_ends.empty()) assign(call, now);
}

void convert_values(client::Call& call, const st::Program& program, const plant::Plant& plant) {
  if (call.via != kViaModbus) return;
  std::vector<client::Assignment> assignments = assignments_of(call);
  for (auto& [name, value] : assignments) {
    const std::optional<double> real = parse_number<double>(value);
    const std::optional<std::int64_t> whole = parse_number<std::int64_t>(value);
    if (!real || (whole && *whole >= 0)) continue;
    try {
      const st::Tag tag = program.find_tag(name);
      const std::uint32_t size = tag.type->size;
      if (!whole && !tag.type->is_real()) {
        // The sum turns -0 into 0.
        value = fmt::format("{:.0f}", std::round(*real) + 0.0);
      } else if (whole && tag.type->is(st::Kind::bits) &&
                 size == register_bytes(plant, {plant.controllers[call.subject].name, name})) {
        value = std::to_string(static_cast<std::uint64_t>(*whole) & UINT64_MAX >> (64 - 8 * size));
      }
    } catch (const InputError&) {
      return;  // The seat says so, if it is the primary's.
    }
  }
  call.value =
      call.verb == client::Verb::write ? assignments[0].value : client::text_of(assignments);
}

std::uint64_t map_of(const std::vector<client::Assignment>& assignments,
                     const std::string& controller, const plant::Plant& plant) {
  std::set<std::string_view> tags;
  for (const client::Assignment& each : assignments) tags.insert(each.tag);
  std::uint64_t digest = static_cast<std::uint64_t>(plant.scada.modbus.low_word_first);
  for (const plant::Exposed& each : plant.scada.tags) {
    if (each.name.controller != controller || !tags.contains(each.name.tag)) continue;
    digest += digest_of(each);
  }
  return digest;
}

std::uint64_t map_of(const plant::Scada& scada) {
  std::uint64_t digest = static_cast<std::uint64_t>(scada.modbus.low_word_first);
  for (const plant::Exposed& each : scada.tags) {
    if (each.modbus.coil || each.modbus.first_register) digest += digest_of(each);
  }
  return digest;
}

std::vector<ExposedWrite> one_by_one(const ExposedWrite& stops) {
  if (stops.assignments.size() < 2) return {};
  std::vector<ExposedWrite> writes;
  ExposedWrite blank = stops;
  blank.assignments.clear();
  for (const client::Assignment& each : stops.assignments)
    writes.emplace_back(blank).assignments = {each};
  return writes;
}

client::Reply write_exposed(const ExposedWrite& write, const client::Caller::Wanted& wanted,
                            const client::Caller::Lease& lease) {
  const plant::Plant& plant = *write.description.plant;
  if (const auto tag = unwritable(write.assignments, write.controller, plant)) {
    return {.result = client::Result::denied, .message = *tag + " is not exposed as writable"};
  }
  client::Call call{.verb = client::Verb::write_several,
                    .subject = plant.controller_index(write.controller),
                    .user = write.user,
                    .via = write.via,
                    .revision = write.description.revision,
                    .panel = write.panel};
  if (call.panel) call.panel->map = map_of(write.assignments, write.controller, plant);
  call.needs_no_standby = write.needs_no_standby;
  call.asked = write.asked;
  call.own_stop = write.own_stop;
  std::vector<client::Assignment> all = write.assignments;
  for (const auto& [tag, value] : write.pulse_ends) all.push_back({kLater + tag, value});
  for (const auto& [tag, value] : write.later_values) all.push_back({kLater + tag, value});
  assign(call, all);
  return client::Caller(plant, plant::Access::operate)
      .call(std::move(call), client::kRelayTimeout, wanted, lease);
}

std::optional<client::Reply> judge_write(const client::Call& call, const std::string& controller,
                                         std::uint64_t own, std::uint64_t missed,
                                         const plant::Plant& plant) {
  const std::uint64_t running = std::max(own, missed);
  if (call.revision == running) return std::nullopt;
  // A higher number may be of a line that the plant has left, so its map is compared too.
  const bool is_higher = call.revision > running;
  if (is_higher && (!call.panel || missed != 0)) return std::nullopt;
  // An address may have gone to another tag since. A name means what it meant.
  const bool is_remapped =
      call.via == kViaModbus &&
      (!call.panel || call.panel->map != map_of(assignments_of(call), controller, plant));
  if (is_higher && !is_remapped) return std::nullopt;
  if (is_remapped || missed != 0) {
    return client::Reply{
        .result = call.via == kViaModbus ? client::Result::refused : client::Result::unavailable,
        .message = fmt::format("it was allowed by revision {}, and the plant runs {}",
                               call.revision, running)};
  }
  if (const auto tag = unwritable(assignments_of(call), controller, plant)) {
    return client::Reply{.result = client::Result::refused,
                         .message = *tag + " is no longer exposed as writable"};
  }
  return std::nullopt;
}

}  // namespace vplc::stream
