#include "api/backup_legend.hpp"

#include <fmt/format.h>

#include <algorithm>

#include "base/error.hpp"
#include "base/number.hpp"
#include "st/declarations.hpp"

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

st::Numbering numbering_of(const st::Type& enumeration) {
  st::Numbering numbering;
  for (const st::Enumerator& each : enumeration.enumerators)
    numbering[st::upper(each.name)] = static_cast<std::int64_t>(each.value);
  return numbering;
}

/// Those that the legend has, for columns that go by member.
std::set<const st::Type*> enumerations_of(const st::Program& program,
                                          std::span<const Column> columns, bool lists_numbers) {
  std::set<const st::Type*> types;
  for (const Column& column : columns) {
    types.insert(column.indexes.begin(), column.indexes.end());
    if (lists_numbers && column.is_list && column.type->is(st::Kind::enumeration))
      types.insert(&column.type->root());
  }
  if (std::ranges::none_of(columns, &Column::is_list)) return types;
  for (const auto& [name, type] : st::declarations_of(program).loose_indexes) types.insert(type);
  return types;
}

/// Another variable of its type may be the one that the enumeration indexes.
bool goes_by_names(const st::Tag& array) {
  return array.type->indexed_by != nullptr &&
         (array.type->has_named_bounds || array.declaration->may_go_by_names);
}

}  // namespace

bool is_numbered(const Column& column) {
  return column.variable != nullptr && column.unit != nullptr && !column.variable->keys.empty() &&
         column.variable->name.starts_with("__");
}

std::string format_legend(const st::Program& program, std::span<const Column> columns,
                          bool lists_numbers) {
  std::map<std::string, std::string> meanings;
  for (const Column& column : columns) {
    if (is_numbered(column)) meanings[state_name(column)] = column.variable->keys.back();
  }
  for (const st::Type* type : enumerations_of(program, columns, lists_numbers)) {
    for (const st::Enumerator& each : type->enumerators)
      meanings[value_name(*type, each)] = fmt::format("{}", each.value);
  }
  std::string text;
  for (const auto& [name, meaning] : meanings)
    text += fmt::format("{}{}{}{}\n", kStart, name, kMiddle, meaning);
  return text;
}

Legend::Legend(std::string_view backup, const st::Program& program,
               std::span<const Column> columns) {
  const bool lists_numbers = backup.find(kListsByNumber) != std::string_view::npos;
  for (const auto& [name, type] : st::declarations_of(program).loose_indexes)
    loose_.push_back(type);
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
  for (const st::Type* type : enumerations_of(program, columns, lists_numbers)) {
    saved_names_[type];
    gone.erase(st::upper(type->name));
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

st::Numbering Legend::saved_numbering(const st::Type& enumeration) const {
  const auto known = saved_names_.find(&enumeration);
  const std::string& name = known == saved_names_.end() ? enumeration.name : known->second;
  if (name.empty() && !enumeration.name.empty()) {
    throw InputError(fmt::format(
        "several of the backup's enumerations may have become {}. Give the right one that "
        "name in the comments at its end",
        enumeration.name));
  }
  const std::string start = st::upper(name) + '#';
  st::Numbering numbering;
  for (auto each = meanings_.lower_bound(start);
       each != meanings_.end() && each->first.starts_with(start); ++each) {
    if (const auto number = parse_number<std::int64_t>(each->second))
      numbering[each->first.substr(start.size())] = *number;
  }
  return numbering;
}

std::map<std::int64_t, std::optional<std::int64_t>> Legend::moves_in(const st::Tag& array) const {
  std::map<std::int64_t, std::optional<std::int64_t>> moves;
  if (!goes_by_names(array)) return moves;
  const st::Numbering saved = saved_numbering(*array.type->indexed_by);
  const st::Numbering present = numbering_of(*array.type->indexed_by);
  std::set<std::int64_t> had_names;
  for (const auto& [name, index] : saved) {
    had_names.insert(index);
    const auto now = present.find(name);
    if (now == present.end()) continue;
    // If the names of one number have parted, nothing says whose the element is.
    const auto move = moves.try_emplace(index, now->second).first;
    if (move->second != now->second) move->second.reset();
  }
  // No name gets an element that was another's, since a rename cannot be told from a replacement.
  for (const auto& [name, index] : present) {
    if (saved.contains(name) || had_names.contains(index)) moves.try_emplace(index);
  }
  return moves;
}

const st::Type* Legend::shifts(const st::Tag& array) const {
  if (array.type->has_named_bounds) return nullptr;
  const auto found = std::ranges::find_if(loose_, [&](const st::Type* type) {
    return !(goes_by_names(array) && type == array.type->indexed_by) &&
           st::is_renumbered(saved_numbering(*type), numbering_of(*type));
  });
  return found != loose_.end() ? *found : nullptr;
}

bool Legend::confirms(const st::Type& enumeration) const {
  const st::Numbering saved = saved_numbering(enumeration);
  return !saved.empty() && !st::is_renumbered(saved, numbering_of(enumeration));
}

bool Legend::meant_another(const Column& column) const {
  if (!is_numbered(column)) return false;
  const auto saved = meanings_.find(st::upper(state_name(column)));
  return saved != meanings_.end() && saved->second != column.variable->keys.back();
}

}  // namespace vplc::api
