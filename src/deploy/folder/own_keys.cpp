#include "deploy/folder/own_keys.hpp"

#include <algorithm>
#include <set>

namespace vplc::deploy {
namespace {

/// A description up to the last of its own keys.
struct Heading {
  std::size_t bytes = 0;
  std::string own;
  std::string others;
};

std::string key_in(std::string_view line) {
  std::string key(line.substr(0, line.find('=')));
  std::erase_if(
      key, [](char each) { return each == ' ' || each == '\t' || each == '"' || each == '\''; });
  return key;
}

Heading heading_of(std::string_view description) {
  static const std::set<std::string> own_keys{"name", "etcd", "revisions", "keys", "cache"};
  Heading heading;
  std::size_t read = 0;
  std::ptrdiff_t open_lists = 0;
  while (read < description.size()) {
    const std::size_t end = std::min(description.find('\n', read), description.size() - 1);
    const std::string_view line = description.substr(read, end + 1 - read);
    const std::string key = key_in(line);
    if (open_lists == 0 && key.starts_with('[')) break;
    if (open_lists > 0 || own_keys.contains(key)) {
      const std::string_view code = line.substr(0, line.find('#'));
      if (open_lists > 0 || key == "etcd")
        open_lists += std::ranges::count(code, '[') - std::ranges::count(code, ']');
      heading.others += description.substr(heading.bytes, read - heading.bytes);
      heading.own += line;
      heading.bytes = read + line.size();
    }
    read += line.size();
  }
  return heading;
}

}  // namespace

std::string without_own_keys(std::string_view description) {
  Heading heading = heading_of(description);
  return heading.others.append(description.substr(heading.bytes));
}

std::string with_own_keys(std::string_view shared, std::string_view own) {
  Heading heading = heading_of(own);
  if (!shared.starts_with(heading.others)) return heading.own.append(shared);
  return std::string(own.substr(0, heading.bytes)).append(shared.substr(heading.others.size()));
}

}  // namespace vplc::deploy
