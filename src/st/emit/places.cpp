// Finding, reading, writing and marking things in memory.
#include "base/error.hpp"
#include "st/emit/emitter.hpp"
#include "st/halt_mark.hpp"

namespace vplc::st {
namespace {

constexpr std::uint32_t kBytesPerOperation = 16;

std::uint64_t mask_of(const Type& part) {
  return static_cast<std::uint64_t>(part.high);
}

}  // namespace

Emitter::Place Emitter::place(const Expression& source) {
  switch (source.op) {
    case Op::variable:
      return variable_place(*source.variable);
    case Op::self:
      return {"(*s)", source.type, Marking::in_instance, {0, source.type->size}};
    case Op::member:
      return member_place(place(source.operands[0]), *source.variable);
    case Op::index:
      return source.operands[0].type->is(Kind::open_array) ? open_element_place(source)
                                                           : element_place(source);
    case Op::part: {
      Place part = checked_place(source.operands[0]);
      if (part.whole == nullptr) part.whole = part.type;
      part.type = source.type;
      part.first_bit += static_cast<std::uint32_t>(source.value.integer);
      return part;
    }
    case Op::dereference: {
      follows_pointers_ = true;
      const std::string offset = temporary("u32", value(source.operands[0]));
      if (source.operands[0].type->binding == Binding::raw) {
        line("CHECK_POINTER({}, {});", site(source.position), offset);
      } else {
        line("REQUIRE(IS_BOUND({}), FAULT_REFERENCE, {});", offset,
             site(source.position, kUnbound));
      }
      return {.lvalue = fmt::format("AT({}, {})", types_.stored(*source.type), offset),
              .type = source.type,
              .marking = Marking::at_run_time,
              .unchecked = source.position,
              .reach = Reach::anywhere};
    }
    default: {
      // A part of a result, as in F(x).member.
      const std::string result = value(source);
      if (!source.type->is(Kind::string)) return {result, source.type};
      Place copy = scratch(*source.type);
      write(copy, result);
      return copy;
    }
  }
}

/// Only the part that is used must lie in the image: code often points to a huge array type.
Emitter::Place Emitter::checked_place(const Expression& source) {
  Place result = place(source);
  if (const std::optional<Position> position = std::exchange(result.unchecked, std::nullopt)) {
    line("CHECK_PLACE({}, {});", site(*position), result.lvalue);
  }
  return result;
}

Emitter::Place Emitter::variable_place(const Variable& variable) {
  const Type& type = *variable.type;
  if (variable.storage == Storage::local || variable.storage == Storage::reference) {
    return locals_.at(&variable);
  }
  std::uint32_t offset = variable.offset;
  if (variable.storage == Storage::located) {
    // A call may name a parameter of a base block, which has no offset unless it runs itself.
    const Region area = plan_.area(variable.location.area);
    offset = area.offset + variable.location.offset;
    // Then no instance has it, and the call faults.
    if (offset + type.size > area.end()) return scratch(type);
  }
  std::optional<std::uint8_t> bit = variable.location.bit;
  if (const auto shared = plan_.in_members.find(&variable); shared != plan_.in_members.end()) {
    offset = shared->second.offset;
    bit = shared->second.bit;
  }
  Place result{"", &type, Marking::in_image, {offset, type.size}};
  if (variable.storage == Storage::member) {
    result.lvalue = types_.member("(*s)", *pou_->instance_type, variable);
    result.marking = Marking::in_instance;
    result.aligned = pou_->kind == PouKind::program;
    return result;
  }
  VPLC_INVARIANT(offset >= kLineBytes || offset == kLostPulseAt || offset == kHaltMarkAt);
  result.lvalue = fmt::format("AT({}, {})", types_.stored(type), offset);
  result.aligned = offset % type.alignment == 0;
  if (plan_.over_members.contains(&variable)) result.reach = Reach::address;
  if (bit) {
    result.whole = &elementary("BYTE");
    result.first_bit = *bit;
  }
  return result;
}

Emitter::Place Emitter::member_place(Place owner, const Variable& member) {
  owner.lvalue = types_.member(owner.lvalue, *owner.type, member);
  owner.aligned = owner.aligned && owner.type->alignment >= member.type->alignment &&
                  member.offset % member.type->alignment == 0;
  owner.type = member.type;
  if (const auto bit = member.location.bit) {
    owner.whole = &elementary("BYTE");
    owner.first_bit = *bit;
  }
  if (owner.exact) owner.extent = {owner.extent.offset + member.offset, member.type->size};
  return owner;
}

Emitter::Place Emitter::element_place(const Expression& source) {
  Place result = place(source.operands[0]);
  const Type& array = *source.operands[0].type;
  const Expression& index = source.operands[1];
  result.type = source.type;
  const bool is_fixed =
      result.marking == Marking::in_instance || result.marking == Marking::in_image;
  if (is_fixed && array.size > kSmallBytes) {
    const bool swept =
        array.size <= std::min<std::uint64_t>(kSweptBytes, known_rounds_ * kLineBytes);
    result.marking = swept ? Marking::before_loop : Marking::at_run_time;
    result.swept = result.lvalue;
  }
  if (index.is_constant()) {
    const auto number = static_cast<std::uint32_t>(index.value.integer - array.low);
    result.lvalue += fmt::format(".e[{}]", number);
    if (result.exact)
      result.extent = {result.extent.offset + number * source.type->size, source.type->size};
    return result;
  }
  const std::string wanted = value(index);
  result.lvalue += fmt::format(
      ".e[{}]",
      temporary("u64", fmt::format("INDEX({}, {}, {}LL, {}LL)", site(index.position), wanted,
                                   array.low, array.high + source.value.integer)));
  result.exact = false;
  return result;
}

Emitter::Place Emitter::open_element_place(const Expression& source) {
  const std::string array = place(source.operands[0]).lvalue;
  std::string number = "0";
  for (std::size_t at = 1; at < source.operands.size(); ++at) {
    const std::string wanted = value(source.operands[at]);
    number = temporary(
        "u64", fmt::format("OPEN_INDEX({}, {}, {}, {}, {})", site(source.operands[at].position),
                           wanted, array, at - 1, number));
  }
  return {.lvalue = fmt::format("(({} *){}.start)[{}]", types_.stored(*source.type), array, number),
          .type = source.type,
          .marking = Marking::at_run_time,
          .reach = Reach::anywhere};
}

std::string Emitter::read(const Place& place) {
  const Type& type = *place.type;
  copy_wires("from_members", place);
  if (place.whole != nullptr) {
    return fmt::format("(({})({} >> {} & {}U))", types_.stored(type), place.lvalue, place.first_bit,
                       mask_of(type));
  }
  if (type.is(Kind::boolean)) return fmt::format("((u8)({} != 0))", place.lvalue);
  if (!type.is(Kind::string)) return place.lvalue;
  routine_.cost += type.size / kBytesPerOperation;
  return fmt::format("read_text(&{}, {}, {})", place.lvalue, type.count(), type.character_size());
}

void Emitter::write(const Place& place, std::string_view value) {
  const Type& type = *place.type;
  copy_wires("from_members", place);  // The write may leave a part of the place as it is.
  mark(place);
  if (!place.in_register && starting_.contains(pou_) && pou_->name != kStarterName)
    line("TELL(wrote, {0}, sizeof {0});", place.lvalue);
  routine_.cost += type.size / kBytesPerOperation;
  if (place.whole != nullptr) {
    line("WRITE_BITS({}, {}, {}ULL, {});", place.lvalue, place.first_bit, mask_of(type), value);
  } else if (type.is_scalar()) {
    line("{} = {};", place.lvalue, value);
  } else if (type.is(Kind::string)) {
    line("write_text(&{}, {}, {});", place.lvalue, type.count(), value);
  } else {
    line("__builtin_memmove(&{}, &{}, {});", place.lvalue, value, type.size);
    // The value may be the base of an extension.
    if (type.class_mark != 0) line("*(u32 *)&{} = {}U;", place.lvalue, type.class_mark);
  }
  copy_wires("to_members", place);
}

void Emitter::initialise(const Place& place, const Bytes& bytes) {
  const Type& type = *place.type;
  routine_.cost += type.size / kBytesPerOperation;
  if (type.is_scalar()) {
    line("{} = {};", place.lvalue, c_constant(type, load(type, bytes)));
  } else if (std::ranges::all_of(bytes, [](std::uint8_t byte) { return byte == 0; })) {
    line("__builtin_memset(&{}, 0, {});", place.lvalue, type.size);
  } else {
    line("__builtin_memcpy(&{}, {}, {});", place.lvalue,
         c_bytes(std::string(bytes.begin(), bytes.end())), type.size);
  }
}

void Emitter::mark(const Place& place) {
  const Type& type = place.whole != nullptr ? *place.whole : *place.type;
  Place marked = place;
  if (type.size > kSmallBytes && marked.marking != Marking::not_needed) {
    marked.marking = Marking::at_run_time;
  }
  WriteSet all;
  all.add({0, type.is_scalar() && place.aligned ? 1 : type.size});  // It then lies in one line.
  mark_parts(marked, all);
}

void Emitter::mark_parts(const Place& place, const WriteSet& parts) {
  if (!options_.mark_writes || place.marking == Marking::not_needed) return;
  if (place.marking == Marking::before_loop) {
    swept_arrays_.insert(place.swept);
    return;
  }
  if (place.marking == Marking::at_run_time) {
    for (const Region& part : parts.regions()) {
      std::string mark =
          fmt::format("MARK((u8 *)&{} + {}, {});", place.lvalue, part.offset, part.size);
      add_line(mark);
      // The write may come in a later slice.
      if (slicing_) pauses_.live.push_back({.text = std::move(mark)});
    }
    return;
  }
  WriteSet& set = place.marking == Marking::in_image ? image_writes_ : routine_.instance_writes;
  if (place.exact) {
    set.add(parts, place.extent.offset);
  } else {
    set.add(place.extent);
  }
}

}  // namespace vplc::st
