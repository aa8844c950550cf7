#include "plant/eds/offer.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <bit>
#include <charconv>
#include <cmath>
#include <sstream>

#include "base/enip_connection.hpp"
#include "base/error.hpp"
#include "base/number.hpp"

namespace vplc::plant::eds {
namespace {

// The places of fields in their entries. A flow's size and format follow its RPI.
enum OfConnection : std::uint8_t {
  kTransport = 0,
  kAbilities = 1,
  kOutputFlow = 2,
  kInputFlow = 5,
  kProxyConfig = 8,
  kTargetConfig = 10,
  kConnectionName = 12,
  kPath = 14
};
enum OfParameter : std::uint8_t {
  kType = 4,
  kParameterSize = 5,
  kParameterName = 6,
  kLeast = 9,
  kMost = 10,
  kDefault = 11
};
enum OfAssembly : std::uint8_t { kAssemblySize = 2, kMembers = 6 };

constexpr std::uint32_t kCyclicClass1 = 1U << 1 | 1U << 16;
constexpr std::uint32_t kInputOnly = 1U << 25;
constexpr std::uint32_t kExclusiveOwner = 1U << 26;
/// A fixed size and scheduled priority each way, and unicast outputs.
constexpr std::uint32_t kNeededAbilities = 0x4404'0005;
constexpr std::uint32_t kMulticastInputs = 1U << 21;
constexpr std::uint32_t kUnicastInputs = 1U << 22;
constexpr std::uint32_t kHeaderFormat = 4;
constexpr std::uint32_t kShortInteger = 0xC2;
constexpr std::uint32_t kLongInteger = 0xC5;
constexpr std::uint32_t kReal = 0xCA;
constexpr std::uint32_t kLongReal = 0xCB;
constexpr std::uint32_t kString = 0xD0;
constexpr std::uint32_t kShortString = 0xDA;
constexpr std::uint8_t kOrCompatible = 0x80;
/// Assemblies may contain each other.
constexpr int kMostMembers = 100'000;
constexpr int kDeepest = 16;

using BitString = std::vector<bool>;

double number_in(const Entry& entry, std::string_view field) {
  const std::string text = in_lower_case(field.substr(field.starts_with('+') ? 1 : 0));
  if (text.starts_with("0x") || text.starts_with("0b")) {
    std::uint64_t number = 0;
    const char* const end = text.data() + text.size();
    const auto result = std::from_chars(text.data() + 2, end, number, text[1] == 'x' ? 16 : 2);
    if (result.ec == std::errc() && result.ptr == end) return static_cast<double>(number);
  } else if (const auto number = parse_number<double>(text); number && std::isfinite(*number)) {
    return *number;
  }
  entry.refuse(fmt::format("this needs a number where it has '{:.40}'", field));
}

/// A double holds these exactly.
bool is_whole(double number) {
  return std::trunc(number) == number && std::abs(number) < 0x1p53;
}

std::uint32_t count_in(const Entry& entry, double number, std::uint32_t most = UINT32_MAX) {
  if (!is_whole(number) || number < 0 || number > most)
    entry.refuse(fmt::format("this needs a whole number up to {} where it has {}", most, number));
  return static_cast<std::uint32_t>(number);
}

std::uint32_t count_at(const Entry& entry, std::size_t field, std::uint32_t most = UINT32_MAX) {
  return count_in(entry, number_in(entry, entry[field]), most);
}

BitString bits_of(const Entry& entry, double number, std::uint32_t type, std::size_t count) {
  const double span = std::ldexp(1, static_cast<int>(std::min<std::size_t>(count, 64)));
  const double least = type >= kShortInteger && type <= kLongInteger ? -span / 2 : 0;
  std::uint64_t word = 0;
  if (type == kLongReal) {
    word = std::bit_cast<std::uint64_t>(number);
  } else if (type == kReal && std::abs(number) <= std::numeric_limits<float>::max()) {
    word = std::bit_cast<std::uint32_t>(static_cast<float>(number));
  } else if (is_whole(number) && number >= least && number < (count % 8 == 0 ? least : 0) + span) {
    word = static_cast<std::int64_t>(number);
  } else {
    entry.refuse(fmt::format("{} is no whole number that fits into {} bits", number, count));
  }
  BitString bits(count);
  for (std::size_t bit = 0; bit < count && word != 0; ++bit, word >>= 1) bits[bit] = word % 2 != 0;
  return bits;
}

/// A parameter's default text, after its length.
BitString text_of(const Entry& parameter, std::uint32_t type, std::size_t count) {
  const std::string_view text = parameter[kDefault];
  BitString bits =
      bits_of(parameter, static_cast<double>(text.size()), 0, type == kString ? 16 : 8);
  for (const unsigned char letter : text) {
    if (letter > INT8_MAX) parameter.refuse("this text is not ASCII: give the bytes as 'config'");
    std::ranges::copy(bits_of(parameter, letter, 0, 8), std::back_inserter(bits));
  }
  if (bits.size() > count) parameter.refuse("this text is longer than its place");
  bits.resize(count);
  return bits;
}

void append(Bytes& bytes, const BitString& bits) {
  for (std::size_t bit = 0; bit < bits.size(); ++bit) {
    if (bit % 8 == 0) bytes.push_back(0);
    if (bits[bit]) bytes.back() |= 1U << bit % 8;
  }
}

bool is_usable(const Entry& connection, std::uint32_t kinds, std::uint32_t inputs) {
  const std::uint32_t transport = count_at(connection, kTransport);
  const std::uint32_t abilities = count_at(connection, kAbilities);
  return (transport & kCyclicClass1) == kCyclicClass1 && (transport & kinds) != 0 &&
         (abilities & kNeededAbilities) == kNeededAbilities && (abilities & inputs) != 0 &&
         std::max(abilities >> 8 & 7, abilities >> 12 & 7) <= kHeaderFormat;
}

class Resolver {
 public:
  Resolver(const Sheet& sheet, const Choices& choices) : sheet_(sheet), choices_(choices) {}

  Offer resolve() {
    const Entry& connection = choose_connection();
    for (const auto& [name, value] : choices_.parameters) choose_value(name, value);
    const std::uint32_t abilities = count_at(connection, kAbilities);
    Offer offer{{size_at(connection, kOutputFlow + 1), (abilities >> 8 & 7) == kHeaderFormat},
                {size_at(connection, kInputFlow + 1), (abilities >> 12 & 7) == kHeaderFormat},
                path_of(connection),
                choices_.config ? *choices_.config : config_of(connection)};
    for (const std::size_t flow : {kOutputFlow, kInputFlow}) {
      const Entry* const rpi = parameter(connection[flow]);
      const auto time = [&](std::size_t field) -> Duration {
        return std::chrono::microseconds(count_at(*rpi, field));
      };
      if (rpi == nullptr) continue;
      if (!(*rpi)[kLeast].empty()) offer.shortest_rpi = std::max(offer.shortest_rpi, time(kLeast));
      if (!(*rpi)[kMost].empty()) offer.longest_rpi = std::min(offer.longest_rpi, time(kMost));
    }
    for (const auto& [entry, chosen] : chosen_) {
      if (chosen.is_used) continue;
      entry->refuse(
          fmt::format("this connection does not send '{}' as a number", (*entry)[kParameterName]));
    }
    return offer;
  }

 private:
  struct Chosen {
    double value = 0;
    bool is_used = false;
  };
  using Found = std::vector<const Section::value_type*>;

  [[nodiscard]] const Section& section(const std::string& name) const {
    static const Section none;
    const auto found = sheet_.find(name);
    return found != sheet_.end() ? found->second : none;
  }

  [[nodiscard]] const Entry* find(const std::string& name, std::string_view key) const {
    const auto found = section(name).find(in_lower_case(key));
    return found != section(name).end() ? &found->second : nullptr;
  }

  [[nodiscard]] const Entry* parameter(std::string_view key) const { return find("params", key); }

  /// Those of the entries such as Param1 that `fits` accepts, in the order of the file.
  Found numbered(const std::string& name, std::string_view stem, const auto& fits) const {
    Found found;
    for (const auto& each : section(name)) {
      if (each.first.starts_with(stem) && parse_number<int>(each.first.substr(stem.size())) &&
          fits(each.first, each.second)) {
        found.push_back(&each);
      }
    }
    std::ranges::sort(found, {}, [](const auto* each) { return each->second.line; });
    return found;
  }

  [[nodiscard]] Found called(const std::string& name, std::string_view stem, std::size_t field,
                             const std::string& wanted) const {
    return numbered(name, stem, [&](const std::string& key, const Entry& entry) {
      return key == in_lower_case(wanted) || entry[field] == wanted;
    });
  }

  static std::string list(const Found& found, std::size_t field) {
    constexpr std::size_t kMostListed = 20;
    std::vector<std::string> names;
    for (const auto* each : std::span(found).first(std::min(found.size(), kMostListed)))
      names.push_back(fmt::format("{} (\"{}\")", each->first, each->second[field]));
    return fmt::format("{}{}", fmt::join(names, ", "), found.size() > kMostListed ? ", ..." : "");
  }

  [[nodiscard]] const Entry& choose_connection() const {
    std::uint32_t inputs = kUnicastInputs;
    const auto of_kinds = [&](std::uint32_t kinds) {
      return numbered("connection manager", "connection", [&](const auto&, const Entry& entry) {
        return is_usable(entry, kinds, inputs);
      });
    };
    // So `multicast` alone never chooses another connection.
    if (choices_.multicast &&
        (!choices_.connection.empty() || of_kinds(kExclusiveOwner | kInputOnly).empty()))
      inputs |= kMulticastInputs;
    const Found usable = of_kinds(kExclusiveOwner | kInputOnly);
    if (usable.empty()) {
      throw InputError(
          "it offers no exclusive-owner or input-only connection that is cyclic, class 1, unicast, "
          "scheduled and of a fixed size. One with only multicast inputs needs 'multicast = true'");
    }
    Found found = of_kinds(kExclusiveOwner);
    if (found.empty()) found = usable;
    if (!choices_.connection.empty())
      found = called("connection manager", "connection", kConnectionName, choices_.connection);
    if (found.size() == 1 && std::ranges::count(usable, found[0]) > 0) return found[0]->second;
    throw InputError("'connection' must be the key or the name of one of these: " +
                     list(usable, kConnectionName));
  }

  void choose_value(const std::string& name, double value) {
    const Found found = called("params", "param", kParameterName, name);
    if (found.empty()) throw InputError(fmt::format("it has no parameter '{}'", name));
    if (found.size() > 1)
      throw InputError("name one of these by its key: " + list(found, kParameterName));
    const Entry& entry = found[0]->second;
    if ((!entry[kLeast].empty() && value < number_in(entry, entry[kLeast])) ||
        (!entry[kMost].empty() && value > number_in(entry, entry[kMost]))) {
      entry.refuse(fmt::format("'{}' must be in {}..{}", name, entry[kLeast], entry[kMost]));
    }
    if (!chosen_.emplace(&entry, Chosen{value}).second)
      entry.refuse(fmt::format("'{}' is given twice", name));
  }

  double value_of(const Entry& parameter) {
    if (const auto chosen = chosen_.find(&parameter); chosen != chosen_.end()) {
      chosen->second.is_used = true;
      return chosen->second.value;
    }
    return parameter[kDefault].empty() ? 0 : number_in(parameter, parameter[kDefault]);
  }

  /// A field that holds a size, or names the parameter that does.
  std::optional<std::size_t> stated_size(const Entry& entry, std::size_t field) {
    if (entry[field].empty()) return std::nullopt;
    const Entry* const named = parameter(entry[field]);
    return named != nullptr ? count_in(*named, value_of(*named), UINT16_MAX)
                            : count_at(entry, field, UINT16_MAX);
  }

  /// An indirect parameter's value is the number of the one that inputs or outputs have for it.
  const Entry& selected_by(const Entry& member) {
    constexpr std::size_t kDescriptor = 3;
    constexpr std::uint32_t kIndirect = 1U << 10U;
    if (member[kDescriptor].empty() || (count_at(member, kDescriptor) & kIndirect) == 0)
      return member;
    const std::string key = fmt::format("param{}", count_in(member, value_of(member), UINT16_MAX));
    const Entry* const selected = parameter(key);
    if (selected == nullptr)
      member.refuse(fmt::format("it selects '{}', which the file lacks", key));
    return *selected;
  }

  /// What a field of `user` refers to, in so many bits or else its own number of them. Only a
  /// configuration `has_values`: for inputs and outputs, all are zero.
  BitString content(const Entry& user, std::size_t field, std::optional<std::size_t> count,
                    bool has_values, int depth = 0) {
    if (++members_ > kMostMembers || depth > kDeepest)
      user.refuse("its assemblies nest too deeply");
    const std::string_view reference = user[field];
    if (reference.empty() || (count && !has_values)) return BitString(count.value_or(0));
    if (const Entry* const named = parameter(reference)) {
      if (!count)
        count = std::size_t{8} *
                count_at(has_values ? *named : selected_by(*named), kParameterSize, UINT8_MAX);
      if (!has_values) return BitString(*count);
      const std::uint32_t type = count_at(*named, kType);
      return type == kString || type == kShortString
                 ? text_of(*named, type, *count)
                 : bits_of(*named, value_of(*named), type, *count);
    }
    const Entry* const assembly = find("assembly", reference);
    if (assembly == nullptr) {
      if (!count) user.refuse(fmt::format("the file has no '{:.40}'", reference));
      return bits_of(user, number_in(user, reference), 0, *count);
    }
    if (const auto bytes = count ? std::nullopt : stated_size(*assembly, kAssemblySize))
      count = 8 * *bytes;
    BitString bits(has_values ? 0 : count.value_or(0));
    for (std::size_t member = kMembers;
         member < assembly->fields.size() && bits.size() < count.value_or(SIZE_MAX); member += 2) {
      const BitString part =
          content(*assembly, member + 1, stated_size(*assembly, member), has_values, depth + 1);
      bits.insert(bits.end(), part.begin(), part.end());
      if (bits.size() > UINT16_MAX) assembly->refuse("this assembly is too large");
    }
    bits.resize(count.value_or(bits.size()));
    return bits;
  }

  /// A format follows the size.
  std::uint32_t size_at(const Entry& connection, std::size_t field) {
    const std::optional<std::size_t> stated = stated_size(connection, field);
    return stated ? *stated : (content(connection, field + 1, std::nullopt, false).size() + 7) / 8;
  }

  Bytes config_of(const Entry& connection) {
    Bytes config;
    for (const std::size_t field : {kProxyConfig, kTargetConfig}) {
      const std::size_t size = size_at(connection, field);
      if (size > 0) append(config, content(connection, field + 1, 8 * size, true));
    }
    return config;
  }

  Bytes path_of(const Entry& connection) {
    Bytes path{0x34, 4};
    for (const auto& [key, bits] : {std::pair("VendCode", 16),
                                    {"ProdType", 16},
                                    {"ProdCode", 16},
                                    {"MajRev", 7},
                                    {"MinRev", 8}}) {
      const Entry* const entry = find("device", key);
      if (entry == nullptr) throw InputError(fmt::format("its [Device] has no {}", key));
      append(path, bits_of(*entry, count_at(*entry, 0), 0, bits));
    }
    path[path.size() - 2] |= kOrCompatible;
    std::string text(connection[kPath]);
    std::ranges::replace_if(
        text, [](char sign) { return sign == '[' || sign == ']'; }, ' ');
    std::istringstream words(text);
    for (std::string word; words >> word && path.size() <= kMaxEnipPathBytes;) {
      const bool is_byte = word.size() <= 2;
      const Entry part{connection.line, {is_byte ? "0x" + word : word}};
      append(path, content(part, 0, is_byte ? std::optional<std::size_t>(8) : std::nullopt, true));
    }
    if (path.size() % 2 != 0) connection.refuse("its path has an odd number of bytes");
    return path;
  }

  const Sheet& sheet_;
  const Choices& choices_;
  std::map<const Entry*, Chosen> chosen_;
  int members_ = 0;
};

}  // namespace

Offer find_offer(const Sheet& sheet, const Choices& choices) {
  return Resolver(sheet, choices).resolve();
}

}  // namespace vplc::plant::eds
