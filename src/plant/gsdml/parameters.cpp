#include "plant/gsdml/parameters.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <bit>
#include <cfloat>
#include <cmath>

#include "base/error.hpp"

namespace vplc::plant::gsdml {
namespace {

/// The record that a child of a submodule's RecordDataList is, or refers to. Empty for one that the
/// rules of release 0.8.0 leave out.
pugi::xml_node record_for(pugi::xml_node child, const Catalog& catalog) {
  const std::string_view kind = child.name();
  if (kind == "ParameterRecordDataItem") return child;
  if (catalog.rules() < Level::k0_9 || child.type() != pugi::node_element) return {};
  const pugi::xml_attribute target = child.first_attribute();
  if (kind == "ParameterRecordDataRef" && std::string_view(target.name()).ends_with("Target") &&
      !target.next_attribute()) {
    if (const pugi::xml_node record = catalog.find(Catalog::kRecords, target.value()))
      return record;
  }
  throw InputError(
      fmt::format("vplc cannot tell which record its {:.40} stands for. Describe the station by "
                  "'submodules' with their 'records', in place of 'gsdml'",
                  kind));
}

std::vector<pugi::xml_node> records_of(pugi::xml_node submodule, const Catalog& catalog) {
  std::vector<pugi::xml_node> records;
  for (const pugi::xml_node child : submodule.child("RecordDataList").children()) {
    const pugi::xml_node record = record_for(child, catalog);
    std::string access = record.attribute("Access").as_string("prm");
    if (catalog.rules() >= Level::k0_9) std::ranges::replace(access, ';', ' ');
    // The others are for a program to read and write.
    if (record && std::ranges::count(words_in(access), "prm") > 0) records.push_back(record);
  }
  std::ranges::stable_sort(records, {}, [](pugi::xml_node each) {
    return whole_number(each, "TransferSequence", UINT16_MAX, 0);
  });
  return records;
}

Bytes read_bytes(std::string_view text) {
  Bytes bytes;
  for (const std::string_view word : words_in(text)) {
    const std::optional<Number> byte = parse_value(word);
    if (!byte || *byte < 0 || *byte > UINT8_MAX || *byte != std::floor(*byte))
      throw InputError(fmt::format("'{:.40}' is not a list of bytes, such as 0x01,0xFF", text));
    bytes.push_back(static_cast<std::uint8_t>(*byte));
  }
  return bytes;
}

ByteSpan room_for(pugi::xml_node element, std::size_t size, Bytes& record) {
  const std::size_t offset = whole_number(element, "ByteOffset", UINT16_MAX, 0);
  if (offset + size > record.size())
    throw InputError("the file is faulty: a parameter lies outside its record");
  return ByteSpan(record).subspan(offset, size);
}

/// A Ref: one value in a record.
class Field {
 public:
  explicit Field(pugi::xml_node ref) : ref_(ref), type_(ref.attribute("DataType").value()) {}

  [[nodiscard]] bool is_string() const {
    return type_ == "OctetString" || type_ == "VisibleString";
  }

  [[nodiscard]] bool is_whole() const { return !type_.starts_with("Float"); }

  [[nodiscard]] bool is_one_bit() const {
    return type_ == "Bit" || (type_ == "BitArea" && ref_.attribute("BitLength").as_int(1) == 1);
  }

  void put(std::string_view text, Bytes& record) const {
    if (!is_string()) {
      const std::optional<Number> number = parse_value(text);
      if (!number) throw InputError(fmt::format("'{:.40}' is not a number", text));
      return put(*number, record);
    }
    const bool is_text = type_ == "VisibleString";
    Bytes bytes = is_text ? Bytes(text.begin(), text.end()) : read_bytes(text);
    const std::size_t length = whole_number(ref_, "Length", kMaxProfinetRecordBytes);
    if (bytes.size() > length)
      throw InputError(fmt::format("it has room for only {} bytes", length));
    bytes.resize(length, is_text ? ' ' : 0);
    std::ranges::copy(bytes, room_for(ref_, length, record).begin());
  }

  void put(Number number, Bytes& record) const {
    if (type_ == "Bit" || type_ == "BitArea") {
      const int first = static_cast<int>(whole_number(ref_, "BitOffset", 7, 0));
      const int bits =
          type_ == "Bit" ? 1 : static_cast<int>(whole_number(ref_, "BitLength", 8 - first, 1));
      std::uint8_t& byte = room_for(ref_, 1, record)[0];
      byte = (byte & ~(((1U << bits) - 1) << first)) | whole(number, bits, false) << first;
    } else if (type_ == "Float32" && std::abs(number) <= FLT_MAX) {
      put_bits(std::bit_cast<std::uint32_t>(static_cast<float>(number)), 32, record);
    } else if (type_ == "Float64") {
      put_bits(std::bit_cast<std::uint64_t>(static_cast<double>(number)), 64, record);
    } else {
      for (const int bits : {8, 16, 32, 64}) {
        const bool is_signed = type_ == fmt::format("Integer{}", bits);
        if (is_signed || type_ == fmt::format("Unsigned{}", bits))
          return put_bits(whole(number, bits, is_signed), bits, record);
      }
      throw InputError(
          fmt::format("vplc cannot write {} as a {}", static_cast<double>(number), type_));
    }
  }

 private:
  static std::uint64_t whole(Number number, int bits, bool is_signed) {
    const Number least = is_signed ? -std::ldexp(1.0L, bits - 1) : 0;
    const Number most = least + std::ldexp(1.0L, bits) - 1;
    if (number < least || number > most || number != std::floor(number))
      throw InputError(fmt::format("it must be a whole number from {:.0f} to {:.0f}", least, most));
    return number < 0 ? static_cast<std::uint64_t>(static_cast<std::int64_t>(number))
                      : static_cast<std::uint64_t>(number);
  }

  void put_bits(std::uint64_t value, int bits, Bytes& record) const {
    for (std::uint8_t& byte : room_for(ref_, bits / 8, record)) byte = value >> (bits -= 8);
  }

  pugi::xml_node ref_;
  std::string_view type_;
};

/// One that an engineer may change.
struct Parameter {
  pugi::xml_node ref;
  Bytes* record = nullptr;
  std::string name;
  /// Its menu, or else its record.
  std::string group;
};

/// The names of the menus that a record has its parameters in, by the parameters' ids.
std::map<std::string_view, std::string> menus_of(pugi::xml_node record, const Catalog& catalog) {
  std::map<std::string_view, std::string> menus;
  for (const pugi::xml_node menu : record.child("MenuList").children("MenuItem")) {
    for (const pugi::xml_node each : menu.children("ParameterRef"))
      menus.emplace(each.attribute("ParameterTarget").value(), catalog.text_of(menu.child("Name")));
  }
  return menus;
}

/// A name that is not the only one of its kind gets its group's before it, or else a number.
std::vector<Parameter> parameters_of(std::span<Fitted> submodules, const Catalog& catalog) {
  std::vector<Parameter> all;
  for (Fitted& each : submodules) {
    for (std::size_t number = 0; const pugi::xml_node record : records_of(each.item, catalog)) {
      auto menus = menus_of(record, catalog);
      for (const pugi::xml_node ref : record.children("Ref")) {
        if (!ref.attribute("Changeable").as_bool(true) || !ref.attribute("Visible").as_bool(true))
          continue;
        const std::string& menu = menus[ref.attribute("ID").value()];
        all.push_back({ref, &each.submodule.records[number].data, catalog.text_of(ref),
                       menu.empty() ? catalog.text_of(record.child("Name")) : menu});
      }
      ++number;
    }
  }
  std::map<std::string, std::set<std::string>> groups;
  for (const Parameter& each : all) groups[each.name].insert(each.group);
  std::map<std::string, int> counts;
  for (Parameter& each : all) {
    if (groups[each.name].size() > 1) each.name = each.group + '/' + each.name;
    ++counts[each.name];
  }
  std::map<std::string, int> numbers;
  for (Parameter& each : all) {
    if (counts[each.name] > 1) each.name += fmt::format(" #{}", ++numbers[each.name]);
  }
  return all;
}

/// The values that have names.
class Choices {
 public:
  Choices(pugi::xml_node ref, const Catalog& catalog)
      : item_(catalog.find(Catalog::kValues, ref.attribute("ValueItemTarget").value())),
        is_bit_(Field(ref).is_one_bit()) {
    if (Field(ref).is_string()) return;
    allowed_.add(ref, "AllowedValues");
    for (const pugi::xml_node each : item_.child("Assignments").children("Assign")) {
      const std::optional<Number> number = parse_value(each.attribute("Content").value());
      if (number && allows(*number)) named_.emplace_back(catalog.text_of(each), *number);
    }
  }

  [[nodiscard]] pugi::xml_node item() const { return item_; }
  [[nodiscard]] bool allows(Number number) const {
    return allowed_.empty() || allowed_.has(number);
  }
  /// It has no values but 0 and 1.
  [[nodiscard]] bool is_switch() const {
    if (is_bit_) return true;
    if (!allowed_.empty()) return !allowed_.has(-1) && !allowed_.first_from(2);
    return !named_.empty() && std::ranges::all_of(named_, [](const auto& each) {
      return each.second == 0 || each.second == 1;
    });
  }
  [[nodiscard]] std::optional<Number> value_of(const std::string& name) const {
    const auto name_of = &std::pair<std::string, Number>::first;
    if (std::ranges::count(named_, name, name_of) != 1) return std::nullopt;
    return std::ranges::find(named_, name, name_of)->second;
  }
  [[nodiscard]] std::string text() const {
    std::vector<std::string> names;
    for (const auto& [name, number] : named_)
      names.push_back(fmt::format("\"{}\" ({})", name, static_cast<double>(number)));
    if (!names.empty()) return fmt::to_string(fmt::join(names, ", "));
    return !allowed_.empty() ? allowed_.text() : is_bit_ ? "true or false" : "a number";
  }

 private:
  pugi::xml_node item_;
  bool is_bit_;
  Ranges allowed_;
  std::vector<std::pair<std::string, Number>> named_;
};

void set(const Parameter& parameter, const Settings::mapped_type& value, const Catalog& catalog,
         Used& used) {
  const Field field(parameter.ref);
  const std::string* const text = std::get_if<std::string>(&value);
  if (field.is_string()) {
    if (text == nullptr) throw InputError("it must be a string");
    return field.put(*text, *parameter.record);
  }
  const Choices choices(parameter.ref, catalog);
  used.insert(choices.item());
  std::optional<Number> number;
  if (text != nullptr) {
    number = choices.value_of(*text);
  } else if (const bool* const flag = std::get_if<bool>(&value)) {
    if (choices.is_switch()) number = *flag ? 1 : 0;
  } else {
    number = std::get<Number>(value);
  }
  if (!number || !choices.allows(*number)) throw InputError("it takes " + choices.text());
  if (field.is_whole() && *number != std::floor(*number))
    throw InputError("it must be a whole number, and takes " + choices.text());
  field.put(*number, *parameter.record);
}

[[noreturn]] void refuse_name(const std::string& name, const std::vector<Parameter>& all,
                              const Catalog& catalog) {
  std::string text =
      fmt::format("there is no parameter '{}'. It has{}", name, all.empty() ? " none" : ":");
  for (const Parameter& each : all) {
    text += fmt::format("\n  \"{}\" = {}", each.name, each.ref.attribute("DefaultValue").value());
    if (!Field(each.ref).is_string())
      text += fmt::format("  # {:.200}", Choices(each.ref, catalog).text());
  }
  throw InputError(text);
}

}  // namespace

std::vector<ProfinetRecord> default_records(pugi::xml_node submodule, const Catalog& catalog) {
  std::vector<ProfinetRecord> records;
  for (const pugi::xml_node item : records_of(submodule, catalog)) {
    ProfinetRecord& record = records.emplace_back();
    record.index = whole_number(item, "Index", UINT16_MAX);
    const std::size_t length = whole_number(item, "Length", UINT32_MAX);
    if (length > kMaxProfinetRecordBytes) {
      throw InputError(fmt::format("its record {} has {} bytes, and vplc writes at most {}",
                                   record.index, length, kMaxProfinetRecordBytes));
    }
    record.data.resize(length);
    for (const pugi::xml_node each : item.children("Const")) {
      const Bytes bytes = read_bytes(each.attribute("Data").value());
      std::ranges::copy(bytes, room_for(each, bytes.size(), record.data).begin());
    }
    for (const pugi::xml_node each : item.children("Ref")) {
      try {
        Field(each).put(each.attribute("DefaultValue").value(), record.data);
      } catch (const InputError& error) {
        throw InputError(fmt::format("the default of {} in its record {}: {}",
                                     each.attribute("TextId").value(), record.index, error.what()));
      }
    }
  }
  return records;
}

void apply(const Settings& settings, std::span<Fitted> submodules, const Catalog& catalog,
           Used& used) {
  if (settings.empty()) return;
  const std::vector<Parameter> all = parameters_of(submodules, catalog);
  for (const auto& [name, value] : settings) {
    const auto parameter = std::ranges::find(all, name, &Parameter::name);
    if (parameter == all.end()) refuse_name(name, all, catalog);
    try {
      set(*parameter, value, catalog, used);
    } catch (const InputError& error) {
      throw InputError(fmt::format("the parameter '{}': {}", name, error.what()));
    }
  }
}

}  // namespace vplc::plant::gsdml
