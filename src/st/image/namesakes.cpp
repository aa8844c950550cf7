#include "st/image/namesakes.hpp"

#include <algorithm>
#include <functional>
#include <map>

#include "st/syntax/source.hpp"

namespace vplc::st {
namespace {

/// Empty for one that it does not apply to.
using Key = std::function<std::string(const Naming&)>;

class Matcher {
 public:
  Matcher(const std::vector<Naming>& before, const std::vector<Naming>& after)
      : successors(before.size()), before_(before), after_(after), taken_(after.size()) {}

  /// Joins those of the rest whose keys are equal, unless that leaves a choice.
  void join(const Key& old_key, const Key& new_key) {
    std::map<std::string, std::pair<std::vector<std::size_t>, std::vector<std::size_t>>> by_key;
    for (std::size_t at = 0; at < before_.size(); ++at) {
      if (!successors[at]) by_key[upper(old_key(before_[at]))].first.push_back(at);
    }
    for (std::size_t at = 0; at < after_.size(); ++at) {
      if (!taken_[at]) by_key[upper(new_key(after_[at]))].second.push_back(at);
    }
    by_key.erase("");
    for (const auto& [key, sides] : by_key) {
      if (sides.first.size() != 1 || sides.second.size() != 1) continue;
      successors[sides.first[0]] = sides.second[0];
      taken_[sides.second[0]] = true;
    }
  }

  std::vector<std::optional<std::size_t>> successors;

 private:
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

std::string own_word(const Naming& variable) {
  return variable.path.starts_with(':') ? "" : last_word(variable.name);
}

std::string word_of_global(const Naming& variable) {
  return variable.path.find('/') != std::string::npos ? own_word(variable) : "";
}

}  // namespace

std::string last_word(const std::string& name) {
  return upper(name.starts_with('%') ? name : name.substr(name.rfind('.') + 1));
}

std::vector<std::optional<std::size_t>> find_successors(const std::vector<Naming>& before,
                                                        const std::vector<Naming>& after) {
  Matcher matcher(before, after);
  if (!before.empty() && before.front().path.empty()) {
    matcher.join(qualified_name, &Naming::name);
    matcher.join(qualified_name, full_name);
    // A plain name may have been a global's or a PROGRAM's.
    matcher.join(plain_name, own_word);
    return matcher.successors;
  }
  matcher.join(&Naming::path, &Naming::path);
  // A global may have moved to another list, and the only PROGRAM may have another name.
  matcher.join(word_of_global, word_of_global);
  matcher.join(&Naming::name, &Naming::name);
  return matcher.successors;
}

}  // namespace vplc::st
