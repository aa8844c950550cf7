#include "st/image/reference_targets.hpp"

#include <algorithm>

#include "st/types/type.hpp"

namespace vplc::st {
namespace {

using nlohmann::json;

/// Whether a reference of the one type may lead to a variable of the other.
bool may_lead_to(const json& reference, const json& type) {
  const json wanted = reference.value("target_shape", reference.at("points_to"));
  if (type.value("shape", type.at("name")) == wanted) return true;
  if (const auto others = type.find("is_a"); others != type.end()) {
    return std::find(others->begin(), others->end(), wanted) != others->end();
  }
  const auto target = reference.find("target");
  return target != reference.end() && target->contains("stored_as") && type.contains("stored_as") &&
         target->at("stored_as") == type["stored_as"] && target->at("size") <= type.at("size");
}

}  // namespace

ReferenceTargets::ReferenceTargets(const json& from, const json& to, const std::vector<Move>& kept,
                                   bool has_views)
    : has_views_(has_views) {
  for (const Move& move : kept) {
    if (!may_lead_to(from, move.from.type) || !may_lead_to(to, move.to.type)) continue;
    if (move.repeats.empty()) {
      singles_.emplace(move.from.offset, move.to.offset);
    } else {
      runs_.push_back({move.from.offset, move.to.offset, move.repeats});
    }
  }
  // By way of a pointer or a string's index, a reference can lead into a value of another type.
  if (!from.contains("target") || from != to) return;
  const std::size_t size = from["target"].at("size");
  for (const Move& move : kept) {
    const std::size_t room = move.from.type.at("size");
    const bool is_viewed = may_view(from, move.from.type);
    // Layouts of earlier releases do not say whether their program has views.
    const bool may_hold =
        is_viewed || move.from.type.contains("range") || from["target"].contains("stored_as");
    if (!may_hold || room < size || !move.keeps_bytes) continue;
    runs_.push_back({move.from.offset, move.to.offset, move.repeats, room - size});
    if (is_viewed) viewed_.emplace(move.from.offset, room);
  }
}

bool ReferenceTargets::may_view(const json& reference, const json& type) const {
  // An interface has no such note.
  if (!reference.contains("target_shape") || type.at("size") < reference.at("target").at("size"))
    return false;
  const Type* const letter = find_elementary(type.value("stored_as", ""));
  const bool is_string = letter != nullptr && letter->is(Kind::character) && type.contains("range");
  const std::string target = reference["target"].value("stored_as", "");
  return has_views_ ||
         (is_string && (target == letter->name || target == (letter->size == 1 ? "BYTE" : "WORD")));
}

std::optional<std::size_t> ReferenceTargets::follow(std::size_t offset) const {
  if (const auto single = singles_.find(offset); single != singles_.end()) return single->second;
  for (const Run& run : runs_) {
    if (offset < run.from) continue;
    std::size_t rest = offset - run.from;
    std::size_t target = run.to;
    for (const Repeat& repeat : run.repeats) {
      const std::size_t index = std::min<std::size_t>(rest / repeat.old_stride, repeat.count - 1);
      rest -= index * repeat.old_stride;
      target += index * repeat.new_stride;
    }
    if (rest <= run.reach) return target + rest;
  }
  return std::nullopt;
}

bool ReferenceTargets::covers(const json& from, const std::vector<Move>& there) const {
  return std::ranges::all_of(there, [&](const Move& move) {
    std::size_t last = move.from.offset;
    for (const Repeat& repeat : move.repeats)
      last += std::size_t{repeat.count - 1} * repeat.old_stride;
    if (may_view(from, move.from.type) &&
        !viewed_.contains({move.from.offset, move.from.type.at("size")}))
      return false;
    return !may_lead_to(from, move.from.type) || (follow(move.from.offset) && follow(last));
  });
}

}  // namespace vplc::st
