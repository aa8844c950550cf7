#include "st/image/byte_copies.hpp"

#include <utility>

#include "st/check/checker.hpp"

namespace vplc::st {
namespace {

const Type* element_of(const Type* type) {
  return type->is(Kind::array) ? element_of(type->element) : type;
}

bool is_behind_a_pointer(const Expression& place) {
  return place.op == Op::index ? is_behind_a_pointer(place.operands[0])
                               : place.op == Op::dereference;
}

}  // namespace

bool outlasts_call(const Expression& place) {
  if (place.op == Op::member || place.op == Op::index) return outlasts_call(place.operands[0]);
  return place.op != Op::variable || place.variable->storage != Storage::local;
}

void ByteCopies::assign(const Variable* pointer, const Expression& address) {
  if (pointer == nullptr) return;
  const Ends ends = ends_of(address);
  for (const Memory& place : ends.places) places_.emplace(pointer, place);
  for (const Variable* other : ends.pointers) {
    const Variable* const leader = leader_of(other);
    if (const Variable* const own = leader_of(pointer); own != leader) leaders_[leader] = own;
  }
}

void ByteCopies::copy(const Expression& from, const Expression& to) {
  copies_.emplace(ends_of(from), ends_of(to));
}

void ByteCopies::access(const Expression& dereference, bool writes) {
  const Ends target = ends_of(dereference.operands[0]);
  for (const Variable* pointer : target.pointers) {
    const Ends view{.places = {{pointer, element_of(dereference.type)}}};
    copies_.emplace(writes ? view : target, writes ? target : view);
  }
}

std::set<std::pair<Memory, Memory>> ByteCopies::all() {
  std::map<const Variable*, std::set<Memory>> by_leader;
  std::set<std::pair<Memory, Memory>> pairs;
  // One stands for all places of a type, so that the pairs do not grow with their square.
  for (const auto& [pointer, place] : places_) {
    const Variable* const leader = leader_of(pointer);
    const Variable* const all = &stand_ins_[leader];
    by_leader[leader].insert({all, place.type, place.lasts});
    if (place.type->fields != nullptr || place.type->is(Kind::pointer)) continue;
    pairs.emplace(Memory{place.holder, place.type}, Memory{all, place.type});
    pairs.emplace(Memory{all, place.type}, Memory{place.holder, place.type});
  }
  const auto places_of = [&](const Ends& ends) {
    std::set<Memory> places = ends.places;
    for (const Variable* pointer : ends.pointers) {
      const std::set<Memory>& more = by_leader[leader_of(pointer)];
      places.insert(more.begin(), more.end());
    }
    return places;
  };
  for (const auto& [from, to] : copies_) {
    const std::set<Memory> targets = places_of(to);
    for (const Memory& source : places_of(from)) {
      for (const Memory& target : targets) pairs.emplace(source, target);
    }
  }
  return pairs;
}

ByteCopies::Ends ByteCopies::ends_of(const Expression& address) {
  if (address.op == Op::address) {
    const Expression& place = address.operands[0];
    return {.places = {{holder_of(place), element_of(place.type), outlasts_call(place)}}};
  }
  Ends ends;
  // An address that is read through a pointer does not lead where that pointer does.
  if (is_behind_a_pointer(address)) return ends;
  if (const Variable* const holder = holder_of(address)) {
    if (address.type->is(Kind::pointer)) ends.pointers.insert(holder);
    return ends;
  }
  for (const Expression& operand : address.operands) {
    Ends more = ends_of(operand);
    ends.places.merge(more.places);
    ends.pointers.merge(more.pointers);
  }
  return ends;
}

const Variable* ByteCopies::leader_of(const Variable* pointer) {
  const Variable* leader = pointer;
  while (leaders_.contains(leader)) leader = leaders_[leader];
  while (pointer != leader) pointer = std::exchange(leaders_[pointer], leader);
  return leader;
}

}  // namespace vplc::st
