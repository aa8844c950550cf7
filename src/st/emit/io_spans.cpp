#include "st/emit/io_spans.hpp"

#include <algorithm>

#include "st/check/operations.hpp"
#include "st/drives.hpp"
#include "st/emit/bit_fields.hpp"
#include "st/emit/reach.hpp"
#include "st/prescan.hpp"

namespace vplc::st {
namespace {

/// Only the axis itself uses these, before and after the tasks.
bool is_in_axis(const Expression& place) {
  return is_axis(*place.type) || (!place.operands.empty() && is_in_axis(place.operands[0]));
}

/// The variable or member that a place is, or is an element of.
const Variable* last_named(const Expression& place) {
  return place.op == Op::index ? last_named(place.operands[0]) : place.variable;
}

bool is_lent(const Expression& place) {
  return (place.variable != nullptr && place.variable->address_taken) ||
         (!place.operands.empty() && is_lent(place.operands[0]));
}

/// A scalar that is an output, or a copy of one.
struct Output {
  std::uint32_t offset = 0;
  std::uint32_t size = 0;
  /// Where it lies in %Q if code can reach it there too, and otherwise `offset`.
  std::uint32_t address = 0;
  /// It is a number, of which no run changes a part by this name.
  bool is_whole = false;
  /// Code may change it, or a part of it.
  bool is_assigned = false;
};

class Lister {
 public:
  Lister(const Module& module, const ImagePlan& plan, Level rules) : plan_(plan) {
    if (rules >= Level::k0_9) fields_.emplace(module);
    add({plan.inputs});
    add({.region = plan.outputs, .is_output = true});
  }

  /// `address` is that of a wired member.
  void add_place(const Expression& place, bool is_output, const Variable* address = nullptr) {
    const std::optional<BitRange> bits = bits_of(place, plan_);
    if (!bits || is_in_axis(place)) return;
    const auto offset = static_cast<std::uint32_t>(bits->first / 8);
    if (bits->second == bits->first + 1)
      return add({{offset, 1}, bit_mask(bits->first % 8), is_output});
    add({.region = {offset, place.type->size}, .is_output = is_output});
    if (!is_output) return;
    add_outputs(*place.type, last_named(place), is_lent(place),
                {.offset = offset,
                 .address = address != nullptr ? address->offset : offset,
                 .is_assigned = true});
  }

  void add_located(const auto& variables) {
    for (const Variable& variable : variables) {
      // One in code that never runs has no offset.
      if (variable.storage != Storage::located || variable.location.area != Area::output ||
          variable.offset == 0)
        continue;
      add_outputs(*variable.type, &variable, variable.address_taken,
                  {.offset = variable.offset,
                   .address = variable.offset,
                   .is_assigned = may_be_assigned(variable)});
    }
  }

  /// A number is not whole if code may assign a part of it by any name.
  void add_numbers() {
    // For each byte, the size of the smallest piece that code assigns there. That of a bit is 0.
    std::map<std::uint32_t, std::uint32_t> finest;
    for (const Output& each : outputs_) {
      const std::uint32_t piece = each.is_whole ? each.size : 0;
      for (std::uint32_t at = 0; fields_ && each.is_assigned && at < each.size; ++at) {
        const auto known = finest.try_emplace(each.address + at, piece).first;
        known->second = std::min(known->second, piece);
      }
    }
    for (const Output& each : outputs_) {
      const auto is_finer = [&](const auto& byte) { return byte.second < each.size; };
      if (each.is_whole && std::none_of(finest.lower_bound(each.address),
                                        finest.lower_bound(each.address + each.size), is_finer))
        add({{each.offset, each.size}, UINT8_MAX, true, each.size});
    }
  }

  /// Neighbours of one kind are joined.
  std::vector<IoSpan> take() {
    const auto kind = [](const IoSpan& span) {
      return std::tuple(span.is_output, span.width, span.bits);
    };
    std::ranges::sort(spans_, {}, [&](const IoSpan& span) {
      return std::tuple(kind(span), span.region.offset, span.region.size);
    });
    std::vector<IoSpan> joined;
    for (const IoSpan& span : spans_) {
      if (joined.empty() || kind(joined.back()) != kind(span) ||
          joined.back().region.end() != span.region.offset) {
        joined.push_back(span);
      } else {
        joined.back().region.size += span.region.size;
      }
    }
    return joined;
  }

 private:
  void add(IoSpan span) {
    if (span.region.size != 0) spans_.push_back(span);
  }

  void add_outputs(const Type& type, const Variable* holder, bool is_lent, Output whole) {
    const auto part_at = [&](std::uint32_t offset) {
      Output part = whole;
      part.offset += offset;
      part.address += offset;
      return part;
    };
    if (type.is_scalar()) {
      const bool is_field = fields_ && type.is_integer() && fields_->has(holder, is_lent);
      whole.size = type.size;
      whole.is_whole = !type.is(Kind::bits) && !type.is(Kind::boolean) && !is_field;
      outputs_.push_back(whole);
    } else if (type.is(Kind::array)) {
      for (std::uint32_t at = 0; at < type.size; at += type.element->size)
        add_outputs(*type.element, holder, is_lent, part_at(at));
    } else if (type.fields != nullptr) {
      for (const Variable& field : *type.fields) {
        if (field.storage == Storage::member)
          add_outputs(*field.type, &field, is_lent || field.address_taken, part_at(field.offset));
      }
    }
  }

  const ImagePlan& plan_;
  /// Empty under the rules of 0.8, which take every number whole.
  std::optional<BitFields> fields_;
  std::vector<Output> outputs_;
  std::vector<IoSpan> spans_;
};

}  // namespace

std::vector<IoSpan> list_io_spans(const Module& module, const ImagePlan& plan, Level rules) {
  Lister lister(module, plan, rules);
  lister.add_located(module.globals);
  for (const Pou& pou : module.pous) {
    lister.add_located(pou.variables);
    lister.add_located(pou.direct_variables);
    if (pou.name != kLogixInputs && pou.name != kLogixOutputs) continue;
    const bool is_output = pou.name == kLogixOutputs;
    for (const Statement& copy : pou.body) {
      if (copy.kind == StatementKind::assignment)
        lister.add_place(copy.operands[is_output ? 1 : 0], is_output);
    }
  }
  for (const auto& [member, address] : module.wires) {
    if (address->location.area != Area::memory)
      lister.add_place(member, address->location.area == Area::output, address);
  }
  for (const Variable& global : module.globals) {
    if (global.name.starts_with("S:")) lister.add_place(make_variable(global, {}), false);
  }
  lister.add_numbers();
  return lister.take();
}

}  // namespace vplc::st
