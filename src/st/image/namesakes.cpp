#include "st/image/namesakes.hpp"

#include <fmt/core.h>

#include <algorithm>
#include <functional>
#include <map>
#include <set>

#include "st/program.hpp"
#include "st/types/type.hpp"

namespace vplc::st {
namespace {

/// Empty for one that it does not apply to.
using Key = std::function<std::string(const Naming&)>;

/// When several that have one key are joined, in their order.
enum class Several : std::uint8_t { never, if_as_many, always };

/// The instance of a PROGRAM that it belongs to, or nothing.
std::string instance_of(const Naming& variable) {
  return variable.unit.empty() ? "" : upper(variable.path.substr(0, variable.path.find('.')));
}

std::string key_at(const Naming& variable, std::size_t tier) {
  return tier < variable.keys.size() ? instance_of(variable) + ' ' + variable.keys[tier] : "";
}

class Matcher {
 public:
  Matcher(const std::vector<Naming>& before, const std::vector<Naming>& after)
      : successors(before.size()), before_(before), after_(after), taken_(after.size()) {}

  /// Joins those of the rest whose keys are equal, unless that leaves a choice.
  void join(const Key& old_key, const Key& new_key, Several several = Several::never) {
    std::map<std::string, std::pair<std::vector<std::size_t>, std::vector<std::size_t>>> by_key;
    for (std::size_t at = 0; at < before_.size(); ++at) {
      if (!successors[at]) by_key[upper(old_key(before_[at]))].first.push_back(at);
    }
    for (std::size_t at = 0; at < after_.size(); ++at) {
      if (!taken_[at]) by_key[upper(new_key(after_[at]))].second.push_back(at);
    }
    by_key.erase("");
    for (const auto& [key, sides] : by_key) {
      const auto& [from, to] = sides;
      if (several != Several::always && from.size() != to.size()) continue;
      if (several == Several::never && from.size() != 1) continue;
      for (std::size_t at = 0; at < std::min(from.size(), to.size()); ++at) {
        // The name of such state only numbers it.
        if (several == Several::never && goes_by_keys(before_[from[at]]) &&
            goes_by_keys(after_[to[at]]))
          continue;
        successors[from[at]] = to[at];
        taken_[to[at]] = true;
      }
    }
  }

  void join_by_keys() {
    std::size_t tiers = 0;
    for (const Naming& each : before_) tiers = std::max(tiers, each.keys.size());
    for (std::size_t tier = 0; tier < tiers; ++tier) {
      const Key key = [tier](const Naming& each) { return key_at(each, tier); };
      join(key, key, tier == 0 ? Several::always : Several::if_as_many);
    }
  }

  Successors successors;

 private:
  static bool goes_by_keys(const Naming& each) {
    return !each.keys.empty() && is_hidden(each.name);
  }

  const std::vector<Naming>& before_;
  const std::vector<Naming>& after_;
  std::vector<bool> taken_;
};

bool is_qualified(const Naming& variable) {
  return last_word(variable.name).size() != variable.name.size();
}

std::string qualified_name(const Naming& variable) {
  return is_qualified(variable) ? variable.name : "";
}

std::string plain_name(const Naming& variable) {
  return is_qualified(variable) ? "" : variable.name;
}

std::string full_name(const Naming& variable) {
  std::string name = variable.path;
  std::ranges::replace(name, '/', '.');
  return name;
}

std::string path_if_located(const Naming& variable) {
  return variable.path.starts_with(':') && !variable.address.empty() ? variable.path : "";
}

std::string path_and_address(const Naming& variable) {
  return path_if_located(variable).empty() ? "" : variable.path + ' ' + variable.address;
}

std::string own_word(const Naming& variable) {
  return variable.path.starts_with(':') ? "" : last_word(variable.name);
}

/// The tags of a Logix program are its own, though they are declared as globals.
std::string word_of_global(const Naming& variable) {
  const bool is_global =
      variable.path.find('/') != std::string::npos && !upper(variable.name).starts_with("PROGRAM:");
  return is_global ? own_word(variable) : "";
}

std::vector<Naming> instances_in(const std::vector<Naming>& variables) {
  std::vector<Naming> instances;
  std::set<std::string> seen{""};
  for (const Naming& each : variables) {
    if (seen.insert(instance_of(each)).second)
      instances.push_back({.name = instance_of(each), .unit = each.unit});
  }
  return instances;
}

/// Gives the paths of `before` the names that their instances have now.
void follow_instances(std::vector<Naming>& before, const std::vector<Naming>& after) {
  const std::vector<Naming> from = instances_in(before);
  const std::vector<Naming> to = instances_in(after);
  Matcher matcher(from, to);
  matcher.join(&Naming::name, &Naming::name);
  matcher.join(&Naming::unit, &Naming::unit);
  if (from.size() == 1 && to.size() == 1) matcher.successors[0] = 0;
  for (std::size_t at = 0; at < from.size(); ++at) {
    const std::optional<std::size_t> next = matcher.successors[at];
    // Of several instances of a PROGRAM, one may have gone and another come.
    if (!next || to[*next].name == from[at].name ||
        std::ranges::count(from, from[at].unit, &Naming::unit) > 1)
      continue;
    for (Naming& each : before) {
      if (instance_of(each) == from[at].name)
        each.path.replace(0, from[at].name.size(), to[*next].name);
    }
  }
}

}  // namespace

std::string last_word(const std::string& name) {
  return upper(name.starts_with('%') ? name : name.substr(name.rfind('.') + 1));
}

bool is_hidden(const std::string& name) {
  return last_word(name).find("__") != std::string::npos;
}

Naming naming_of(const Tag& tag) {
  if (tag.of_block) {
    const Location& location = tag.located->location;
    return {.name = tag.name,
            .path = tag.path,
            .address = fmt::format("{} {}", static_cast<int>(location.area),
                                   8 * location.offset + location.bit.value_or(0))};
  }
  if (tag.instance == nullptr) return {tag.name, tag.path};
  return {tag.name, tag.path, tag.instance->type->name, tag.declaration->keys};
}

Successors find_successors_within(const std::vector<Naming>& before,
                                  const std::vector<Naming>& after) {
  Matcher matcher(before, after);
  matcher.join_by_keys();
  matcher.join(&Naming::name, &Naming::name);
  return matcher.successors;
}

bool leaves_doubt(const std::vector<Naming>& before, const std::vector<Naming>& after,
                  const Successors& successors) {
  std::set<std::string> left;
  std::vector<bool> taken(after.size());
  for (std::size_t at = 0; at < before.size(); ++at) {
    if (const std::optional<std::size_t> next = successors[at]) {
      taken[*next] = true;
    } else {
      left.insert(key_at(before[at], 1));
    }
  }
  left.erase("");
  for (std::size_t at = 0; at < after.size(); ++at) {
    if (!taken[at] && left.contains(key_at(after[at], 1))) return true;
  }
  return false;
}

Successors find_successors(std::vector<Naming> before, const std::vector<Naming>& after) {
  follow_instances(before, after);
  Matcher matcher(before, after);
  if (!before.empty() && before.front().path.empty()) {
    matcher.join(qualified_name, &Naming::name);
    matcher.join(qualified_name, full_name);
    // A plain name may have been a global's or a PROGRAM's.
    matcher.join(plain_name, own_word);
    return matcher.successors;
  }
  matcher.join_by_keys();
  matcher.join(&Naming::path, &Naming::path);
  matcher.join(path_and_address, path_and_address, Several::always);
  matcher.join(path_if_located, path_if_located, Several::if_as_many);
  // A global may have moved to another list, and the only PROGRAM may have another name.
  matcher.join(word_of_global, word_of_global);
  matcher.join(&Naming::name, &Naming::name);
  return matcher.successors;
}

}  // namespace vplc::st
