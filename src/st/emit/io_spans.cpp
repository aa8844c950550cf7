#include "st/emit/io_spans.hpp"

#include <algorithm>

#include "st/check/operations.hpp"
#include "st/drives.hpp"
#include "st/emit/reach.hpp"
#include "st/prescan.hpp"

namespace vplc::st {
namespace {

/// Only the axis itself uses these, before and after the tasks.
bool is_in_axis(const Expression& place) {
  return is_axis(*place.type) || (!place.operands.empty() && is_in_axis(place.operands[0]));
}

class Lister {
 public:
  explicit Lister(const ImagePlan& plan) : plan_(plan) {
    add({plan.inputs});
    add({.region = plan.outputs, .is_output = true});
  }

  void add_place(const Expression& place, bool is_output) {
    const std::optional<BitRange> bits = bits_of(place, plan_);
    if (!bits || is_in_axis(place)) return;
    const auto offset = static_cast<std::uint32_t>(bits->first / 8);
    if (bits->second == bits->first + 1)
      return add({{offset, 1}, bit_mask(bits->first % 8), is_output});
    add({.region = {offset, place.type->size}, .is_output = is_output});
    if (is_output) add_numbers(*place.type, offset);
  }

  void add_located(const auto& variables) {
    for (const Variable& variable : variables) {
      // One in code that never runs has no offset.
      if (variable.storage == Storage::located && variable.location.area == Area::output &&
          variable.offset != 0)
        add_numbers(*variable.type, variable.offset);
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

  void add_numbers(const Type& type, std::uint32_t offset) {
    if (type.is_scalar()) {
      if (!type.is(Kind::bits) && !type.is(Kind::boolean))
        add({{offset, type.size}, UINT8_MAX, true, type.size});
    } else if (type.is(Kind::array)) {
      for (std::uint32_t at = 0; at < type.size; at += type.element->size)
        add_numbers(*type.element, offset + at);
    } else if (type.fields != nullptr) {
      for (const Variable& field : *type.fields) {
        if (field.storage == Storage::member) add_numbers(*field.type, offset + field.offset);
      }
    }
  }

  const ImagePlan& plan_;
  std::vector<IoSpan> spans_;
};

}  // namespace

std::vector<IoSpan> list_io_spans(const Module& module, const ImagePlan& plan) {
  Lister lister(plan);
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
      lister.add_place(member, address->location.area == Area::output);
  }
  for (const Variable& global : module.globals) {
    if (global.name.starts_with("S:")) lister.add_place(make_variable(global, {}), false);
  }
  return lister.take();
}

}  // namespace vplc::st
