// Where the variables of calls lie, if references may lead to them or calls may come round again.
#include "st/emit/emitter.hpp"
#include "st/limits.hpp"

namespace vplc::st {
namespace {

std::uint32_t checked_end(std::uint64_t end, const Pou& pou) {
  if (end > kMaxImageBytes) {
    fail(pou.position, "the variables exceed the limit of {} bytes", kMaxImageBytes);
  }
  return end;
}

}  // namespace

bool Emitter::is_lent(const Variable& variable) const {
  return module_.has_references && variable.storage == Storage::local &&
         (variable.address_taken || variable.type->holds_instances);
}

/// Each POU has lines of its own, so that no other call makes a stale reference seem sound. One of
/// a cycle has some for each level of depth.
void Emitter::plan_loans() {
  loans_end_ = plan_.scratch;
  for (const Pou* pou : module_.call_order) {
    std::uint32_t end = 0;
    for (const Variable& variable : pou->variables) {
      if (!is_lent(variable)) continue;
      end = checked_end(align_up(end, variable.type->alignment) + variable.type->size, *pou);
    }
    const std::uint32_t size = align_up(end, kLineBytes);
    loans_[pou] = {loans_end_, size};
    loans_end_ = checked_end(loans_end_ + size * (pou->cycle != 0 ? kMaxReentry : 1), *pou);
  }
  first_frame_ = align_up(loans_end_ + (loans_end_ - plan_.scratch) / kLineBytes, kLineBytes);
}

std::span<const Pou* const> Emitter::take_group(std::span<const Pou* const>& rest) {
  std::size_t count = 1;
  while (count < rest.size() && rest[0]->cycle != 0 && rest[count]->cycle == rest[0]->cycle)
    ++count;
  return std::exchange(rest, rest.subspan(count)).first(count);
}

std::string Emitter::loan_offset(std::uint32_t within) const {
  const Region lines = loans_.at(pou_);
  return fmt::format("{}{}", lines.offset + within,
                     pou_->cycle != 0 ? fmt::format(" + d * {}", lines.size) : "");
}

Emitter::Place Emitter::loan(const Type& type) {
  const std::uint32_t within = align_up(lent_bytes_, type.alignment);
  lent_bytes_ = within + type.size;
  return {fmt::format("AT({}, {})", types_.stored(type), loan_offset(within)), &type};
}

std::string Emitter::flag_loans(bool live) const {
  if (lent_bytes_ == 0) return "";
  return fmt::format("__builtin_memset(&LOAN_FLAG({}), {:d}, {});\n", loan_offset(0), live,
                     align_up(lent_bytes_, kLineBytes) / kLineBytes);
}

/// These are written before it is known what the others do. So each is charged its own steps and
/// marks its own writes, and has a frame for each level of depth.
void Emitter::emit_cycle(std::span<const Pou* const> members) {
  const std::size_t cycle = members[0]->cycle;
  std::uint32_t base = first_frame_;
  for (const Pou* pou : members) {
    for (const auto& [callee, position] : pou->callees()) {
      if (callee->cycle != cycle) base = std::max(base, routines_.at(callee).frame_end);
    }
  }
  base = align_up(base, sizeof(std::uint64_t));
  for (const Pou* pou : members) {
    const std::size_t number = routines_.size();
    routines_[pou] = {.function = number,
                      .frame_end = base,
                      .can_fault = true,
                      .most_steps = kUnbounded,
                      .work = kUnbounded};
  }
  std::uint32_t frame = 0;
  for (const Pou* pou : members) {
    auto [parameters, body] = emit_body(*pou);
    frame =
        std::max<std::uint32_t>(frame, align_up(routine_.frame_end - base, sizeof(std::uint64_t)));
    const std::string opening = capture([&] {
      line("CHARGE({}, {});",
           site(pou->position, "these calls took the scan over its budget of steps"),
           1 + routine_.cost / kOperationsPerStep);
      if (pou->instance_type == nullptr) return;
      mark_parts({"(*s)", pou->instance_type, Marking::at_run_time}, routine_.instance_writes);
    });
    const std::string heading = fmt::format("APART u64 round{}(ENVIRONMENT, u32 d{})",
                                            routines_.at(pou).function, parameters);
    declarations_ += heading + ";\n";
    functions_.push_back({heading, opening + body, std::exchange(callees_, {}), true});
  }
  declarations_ += fmt::format("#define FRAME{} {}\n", cycle, frame);
  for (const Pou* pou : members)
    routines_.at(pou).frame_end = checked_end(base + frame * kMaxReentry, *pou);
}

std::string Emitter::call_of(const Pou& callee, Position position) {
  const std::size_t function = routine_of(callee).function;
  if (callee.cycle == 0) return call_of(function);
  if (callee.cycle != pou_->cycle) return fmt::format("round{}(c, m, k, 0", function);
  if (pou_->routes != nullptr) return fmt::format("round{}(c, m, k, d", function);
  line("REQUIRE(d + 1 < {}, FAULT_STEPS, {});", kMaxReentry,
       site(position,
            fmt::format(
                "calls that come back to the same methods nest deeper than the limit of {} levels",
                kMaxReentry)));
  return fmt::format("round{}(c, m, k, d + 1", function);
}

}  // namespace vplc::st
