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

/// Whether each byte of a string, a number or an array of those means what it did.
bool keeps_its_bytes(const Move& move) {
  const auto shape_of = [](const json& type) -> std::string {
    return type.value("shape", type.at("name"));
  };
  const std::string shape = shape_of(move.from.type);
  // Elements follow the names of their indexes, and only the outermost ones are at hand.
  if (shape.find("..") != shape.rfind("..") ||
      move.from.type.value("indexes", json()) != move.to.type.value("indexes", json()))
    return false;
  const std::size_t element = shape.find_first_not_of("'-.0123456789 ");
  return shape == shape_of(move.to.type) && element != std::string::npos &&
         find_elementary(shape.substr(element)) != nullptr;
}

}  // namespace

ReferenceTargets::ReferenceTargets(const json& from, const json& to,
                                   const std::vector<Move>& kept) {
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
    const bool may_hold = move.from.type.contains("range") || from["target"].contains("stored_as");
    if (may_hold && room >= size && keeps_its_bytes(move))
      runs_.push_back({move.from.offset, move.to.offset, move.repeats, room - size});
  }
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
    return !may_lead_to(from, move.from.type) || (follow(move.from.offset) && follow(last));
  });
}

}  // namespace vplc::st
