#include "plant/description/eds_files.hpp"

#include <fmt/core.h>

#include <map>
#include <sstream>
#include <utility>

#include "base/error.hpp"
#include "base/file.hpp"
#include "plant/description/eds_copies.hpp"
#include "plant/description/read_description.hpp"
#include "plant/description/read_gsdml.hpp"
#include "plant/description/toml_text.hpp"
#include "st/syntax/unicode.hpp"

namespace vplc::plant {
namespace {

std::vector<Value> below(std::vector<Value> values, std::initializer_list<std::string_view> keys) {
  for (const std::string_view key : keys) {
    for (const Value& value : std::exchange(values, {})) {
      const toml::table* const table = value.node().as_table();
      if (table == nullptr || !table->contains(key)) continue;
      std::ranges::copy(Value(table->at(key), key).list(), std::back_inserter(values));
    }
  }
  return values;
}

/// For a multi-line string of TOML. The format's own encoding is Latin-1.
std::string escaped(std::string_view text) {
  std::string result;
  for (const unsigned char letter : text) {
    if (letter == '\\' || (letter == '"' && result.ends_with("\"\""))) result += '\\';
    if (letter == '\n' || letter == '\t' || std::isprint(letter) != 0) {
      result += static_cast<char>(letter);
    } else if (letter != '\r') {
      result += fmt::format("\\u{:04X}", letter);
    }
  }
  return result;
}

eds::Sheet read_sheet(const Value& name, std::string_view text) {
  try {
    return eds::read_sheet(text);
  } catch (const InputError& error) {
    name.refuse(fmt::format("{}: {}", name.text(), error.what()));
  }
}

using Users = std::vector<const toml::table*>;

/// Vendors' files of one format.
struct Kind {
  std::string_view protocol;
  std::string_view key;
  std::string_view table;
  std::size_t most_bytes;
  /// What is kept of the file. It checks that, since later a message could only name a line that
  /// the user's file does not have.
  std::string (*copy_of)(const Value& name, const std::string& content, const Users& users);
};

std::string copy_of_eds(const Value& name, const std::string& content, const Users& /*users*/) {
  std::string text;
  try {
    text = plain_text(content, name.text());
  } catch (const InputError& error) {
    name.refuse(error.what());
  }
  read_sheet(name, text);
  return text;
}

constexpr std::array kKinds{Kind{"enip", "eds", "eds_file", 8U << 20, copy_of_eds},
                            Kind{"profinet", "gsdml", "gsdml_file", 64U << 20, excerpt_of_gsdml}};

/// The tables that name each file, in the order in which the files are first named.
std::vector<std::pair<Value, Users>> files_named(const toml::table& document, const Kind& kind) {
  const std::vector<Value> root{{document, ""}};
  std::vector<Value> devices = below(root, {"controller", "device"});
  std::ranges::copy(below(root, {"controller", "segment", "couplers"}),
                    std::back_inserter(devices));
  std::vector<std::pair<Value, Users>> files;
  std::map<std::string, std::size_t> numbers;
  for (const Value& user : below(devices, {kind.protocol})) {
    for (const Value& name : below({user}, {kind.key})) {
      const auto [number, is_new] = numbers.emplace(name.text(), files.size());
      if (is_new) files.emplace_back(name, Users());
      files[number->second].second.push_back(user.node().as_table());
    }
  }
  return files;
}

void append_copies(const std::filesystem::path& file, const Kind& kind, std::string& text) {
  const toml::table document = parse_toml(file, text);
  std::map<std::string, Value> copies;
  for (const Value& each : below({{document, ""}}, {kind.table})) {
    const Table table = each.table({"name", "text"});
    copies.emplace(table.require("name").text(), table.require("text"));
  }
  for (const auto& [value, users] : files_named(document, kind)) {
    const std::string& name = value.text();
    const std::filesystem::path path = full_path(file).parent_path() / name;
    const auto copy = copies.find(name);
    std::error_code unreadable;
    if (copy != copies.end() && !exists(path, unreadable)) continue;
    std::string content;
    try {
      content = read_file(path, kind.most_bytes);
    } catch (const InputError& error) {
      value.refuse(error.what());
    }
    const std::string entry =
        fmt::format("text = \"\"\"\n{}\n\"\"\"\n", escaped(kind.copy_of(value, content, users)));
    if (copy != copies.end()) {
      if (parse_toml(path, entry)["text"] == copy->second.text()) continue;
      copy->second.refuse(
          fmt::format("{} differs from this copy of it. Delete this [[{}]] table to use the "
                      "file, or move the file away",
                      name, kind.table));
    }
    std::ostringstream quoted_name;
    quoted_name << toml::toml_formatter(value.node());
    text += fmt::format("{}[[{}]]\nname = {}\n{}", kEdsCopyBegins, kind.table, quoted_name.str(),
                        entry);
  }
}

}  // namespace

void append_eds_files(const std::filesystem::path& file, std::string& text) {
  for (const Kind& kind : kKinds) {
    if (text.find(kind.protocol) != std::string::npos && text.find(kind.key) != std::string::npos)
      append_copies(file, kind, text);
  }
}

std::string copy_for(const std::filesystem::path& file, std::string_view description,
                     const std::filesystem::path& named, const std::string& content) {
  const toml::table document = parse_toml(file, description);
  for (const Kind& kind : kKinds) {
    for (const auto& [name, users] : files_named(document, kind)) {
      if (full_path(file.parent_path() / name.text()) == full_path(named))
        return kind.copy_of(name, content, users);
    }
  }
  return content;
}

std::string bytes_of_copy(std::string_view utf8) {
  std::string bytes;
  for (const unsigned char each : utf8) {
    if ((each & 0xC0) == 0x80) {
      bytes.back() = static_cast<char>(bytes.back() << 6 | (each & 0x3F));
    } else {
      bytes += static_cast<char>(each);
    }
  }
  return bytes;
}

EdsFiles read_eds_files(const Table& description, Level rules) {
  EdsFiles files;
  for (const Value& each : description.list("eds_file")) {
    const Table table = each.table({"name", "text"});
    const Value name = table.require("name");
    std::string text = table.require("text").text();
    // As in a program's strings, bytes that are valid UTF-8 are that, and others are Latin-1.
    const bool is_of_bytes =
        std::ranges::all_of(text, [](unsigned char byte) { return byte < 0xC4; });
    if (rules >= Level::k0_9 && is_of_bytes && st::to_utf16(bytes_of_copy(text)))
      text = bytes_of_copy(text);
    files.emplace(name.text(), read_sheet(name, text));
  }
  return files;
}

}  // namespace vplc::plant
