#include "api/backup_legend.hpp"

#include <fmt/format.h>

#include <algorithm>

#include "base/error.hpp"
#include "base/number.hpp"
#include "st/types/type.hpp"

namespace vplc::api {
namespace {

constexpr std::string_view kStart = "// Here ";
constexpr std::string_view kMiddle = " stands for ";

std::string state_name(const Column& column) {
  return column.unit->name + '.' + column.variable->name;
}

std::string value_name(const st::Type& type, const st::Enumerator& value) {
  return type.name + '#' + value.name;
}

}  // namespace

bool is_numbered(const Column& column) {
  return column.variable != nullptr && column.unit != nullptr && !column.variable->keys.empty() &&
         column.variable->name.starts_with("__");
}

std::string format_legend(std::span<const Column> columns) {
  std::map<std::string, std::string> meanings;
  std::set<const st::Type*> indexes;
  for (const Column& column : columns) {
    if (is_numbered(column)) meanings[state_name(column)] = column.variable->keys.back();
    indexes.insert(column.indexes.begin(), column.indexes.end());
  }
  for (const st::Type* type : indexes) {
    for (const st::Enumerator& each : type->enumerators)
      meanings[value_name(*type, each)] = fmt::format("{}", each.value);
  }
  std::string text;
  for (const auto& [name, meaning] : meanings)
    text += fmt::format("{}{}{}{}\n", kStart, name, kMiddle, meaning);
  return text;
}

Legend::Legend(std::string_view backup, std::span<const Column> columns) {
  for (std::size_t at = 0; (at = backup.find(kStart)) != std::string_view::npos;) {
    backup.remove_prefix(at + kStart.size());
    const std::string_view line = backup.substr(0, backup.find_first_of("\r\n"));
    backup.remove_prefix(line.size());
    if (const std::size_t middle = line.find(kMiddle); middle != std::string_view::npos)
      meanings_[st::upper(line.substr(0, middle))] = line.substr(middle + kMiddle.size());
  }
  std::set<std::string> gone;
  for (const auto& [name, meaning] : meanings_) {
    if (const std::size_t sign = name.find('#'); sign != name.npos)
      gone.insert(name.substr(0, sign));
  }
  for (const Column& column : columns) {
    for (const st::Type* type : column.indexes) {
      if (saved_names_.try_emplace(type).second) gone.erase(st::upper(type->name));
    }
  }
  for (auto& [type, name] : saved_names_) name = saved_name(*type, gone);
}

std::string Legend::saved_name(const st::Type& enumeration,
                               const std::set<std::string>& gone) const {
  const auto shared_with = [&](const std::string& name) {
    return std::ranges::count_if(enumeration.enumerators, [&](const st::Enumerator& each) {
      return meanings_.contains(st::upper(name + '#' + each.name));
    });
  };
  if (shared_with(enumeration.name) > 0) return enumeration.name;
  const auto best = std::ranges::max_element(gone, {}, shared_with);
  if (best == gone.end() || shared_with(*best) == 0) return enumeration.name;
  const auto is_rival = [&](const std::string& other) {
    return shared_with(other) == shared_with(*best) &&
           std::ranges::any_of(enumeration.enumerators, [&](const st::Enumerator& each) {
             return saved_index(other, each) != saved_index(*best, each);
           });
  };
  return std::ranges::any_of(gone, is_rival) ? "" : *best;
}

std::optional<std::int64_t> Legend::saved_index(const std::string& enumeration,
                                                const st::Enumerator& value) const {
  const auto saved = meanings_.find(st::upper(enumeration + '#' + value.name));
  return saved == meanings_.end() ? std::nullopt : parse_number<std::int64_t>(saved->second);
}

std::map<std::int64_t, std::optional<std::int64_t>> Legend::moves_in(const st::Type& array) const {
  std::map<std::int64_t, std::optional<std::int64_t>> moves;
  if (array.indexed_by == nullptr) return moves;
  std::vector<std::int64_t> taken;
  const auto known = saved_names_.find(array.indexed_by);
  const std::string& name = known == saved_names_.end() ? array.indexed_by->name : known->second;
  if (name.empty() && !array.indexed_by->name.empty()) {
    throw InputError(fmt::format(
        "several of the backup's enumerations may have become {}. Give the right one that "
        "name in the comments at its end",
        array.indexed_by->name));
  }
  for (const st::Enumerator& each : array.indexed_by->enumerators) {
    const std::optional<std::int64_t> index = saved_index(name, each);
    if (!index) continue;
    // If the names of one number have parted, nothing says whose the element is.
    const auto move = moves.try_emplace(*index, each.value).first;
    if (move->second != each.value) move->second.reset();
    taken.push_back(each.value);
  }
  for (const std::int64_t index : taken) moves.try_emplace(index);
  return moves;
}

bool Legend::meant_another(const Column& column) const {
  if (!is_numbered(column)) return false;
  const auto saved = meanings_.find(st::upper(state_name(column)));
  return saved != meanings_.end() && saved->second != column.variable->keys.back();
}

}  // namespace vplc::api
