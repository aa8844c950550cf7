// The C file as a whole, and one function for each POU.
#include "st/emit/emitter.hpp"

#include "st/embedded.hpp"
#include "st/limits.hpp"

namespace vplc::st {

bool is_returned(const Pou& pou, const Variable& variable) {
  return pou.kind == PouKind::function && variable.storage == Storage::local &&
         (variable.section == Section::output || &variable == pou.result);
}

EmittedProgram Emitter::emit() {
  copies_bytes_ = module_.follows_pointers || !module_.shared.empty() ||
                  std::ranges::any_of(module_.wires, [](const auto& wire) {
                    return !wire.second->location.bit && !wire.first.type->is_number();
                  });
  plan_loans();
  find_starting();
  for (std::span<const Pou* const> rest = module_.call_order; !rest.empty();) {
    const auto group = take_group(rest);
    if (group[0] == &module_.scan) emit_long_tasks();
    group[0]->cycle != 0 ? emit_cycle(group) : emit_pou(*group[0]);
  }
  // The spare room lets a pointer to a long string type read a short string at the very end.
  const std::uint32_t end = routine_.frame_end + (follows_pointers_ ? kSmallBytes : 0);
  const std::uint32_t size = align_up(end, kLineBytes);
  const Region views{size + task_bytes_, last_view_ * kLineBytes};
  if (views.end() > kMaxImageBytes) {
    fail(module_.scan.position, "the variables exceed the limit of {} bytes", kMaxImageBytes);
  }
  emit_entry();
  std::string header = fmt::format(
      "#define IMAGE_BYTES {}\n#define SCRATCH {}\n#define STEP_BUDGET {}\n#define COUNTS_STEPS "
      "{:d}\n{}{}{}{}{}{}",
      size, plan_.scratch, options_.step_budget, routine_.most_steps > options_.step_budget,
      embedded::abi_h, embedded::prelude_h, embedded::maths_h, embedded::text_h,
      embedded::calendar_h, types_.definitions());
  if (options_.dialect.rules >= Level::k0_9) header += embedded::rounding_h;
  if (module_.has_references || !module_.start.body.empty()) {
    header += fmt::format("#define LOANS_END {}\n#define START_FLAG {}\n{}", loans_end_, kStartFlag,
                          embedded::references_h);
  }
  if (uses_logix_)
    header += fmt::format("#define MARKS_WRITES {:d}\n{}", options_.mark_writes, embedded::logix_h);
  if (module_.has_phases) header += embedded::phases_h;
  if (rounds_away_) header += embedded::ties_h;
  if (uses_codesys_) header += embedded::codesys_h;
  if (uses_codesys_pc_) header += embedded::codesys_pc_h;
  if (reads_words_) header += embedded::words_h;
  if (!wire_lists_.empty()) header += embedded::wires_h;
  if (views.size != 0) {
    header += fmt::format("#define VIEWS_AT {}\n#define VIEWS_MARK {:d}\n{}", views.offset,
                          options_.mark_writes, embedded::views_h);
  }
  if (!sliced_.empty()) {
    header += slices_header();
    drop_unused_functions();
  }
  for (auto& [task, offset] : records_) offset += size;
  for (RunCopy& copy : run_copies_) copy.offset += size;
  CProgram code{header + declarations_, divide_into_units(functions_), has_diagrams_};
  code.units.back() += fmt::format("ENTRY(code{})\n", functions_.size() - 1);
  return {std::move(code),       views.end(),         std::move(sites_),
          std::move(causes_),    reads_calendar_,     std::move(stack_frames_),
          std::move(lent_),      std::move(records_), views,
          std::move(run_copies_)};
}

void Emitter::find_starting() {
  for (std::vector rest{&module_.start}; !rest.empty();) {
    const Pou* const pou = rest.back();
    rest.pop_back();
    if (!starting_.insert(pou).second) continue;
    for (const auto& [callee, position] : pou->callees()) rest.push_back(callee);
  }
}

void Emitter::emit_entry() {
  if (module_.counts_scans) image_writes_.add(kScanCount);
  if (options_.mark_writes) {
    for (const Region& region : image_writes_.regions()) {
      line("MARK(m + {}, {});", region.offset, region.size);
    }
  }
  if (!sliced_.empty()) line("begin_turns(m, k);");
  if (guarded_.empty()) {
    line("TRY({}));", call_of(routine_.function));
  } else {
    line("u64 outcome = {});\nAT(u64, {}) = 0;\nTRY(outcome);", call_of(routine_.function),
         kStackCountAt);
  }
  if (!sliced_.empty()) line("end_turns(m);");
  if (module_.counts_scans) line("++SCAN_COUNT;");
  add_function(false, "", code_ + "return 0;\n");
}

std::size_t Emitter::add_function(bool apart, std::string_view parameters, std::string body) {
  functions_.push_back({fmt::format("{}u64 code{}(ENVIRONMENT{})", apart ? "APART " : "",
                                    functions_.size(), parameters),
                        std::move(body), std::exchange(callees_, {})});
  return functions_.size() - 1;
}

std::string Emitter::call_of(std::size_t function) {
  callees_.insert(function);
  return fmt::format("code{}(c, m, k", function);
}

void Emitter::emit_pou(const Pou& pou) {
  // What only the start writes need not be marked in every scan.
  const std::optional<WriteSet> before =
      &pou == &module_.start ? std::optional(image_writes_) : std::nullopt;
  auto [parameters, body] = emit_body(pou);
  if (before) image_writes_ = *before;
  routine_.function = add_function(before.has_value(), parameters, std::move(body));
  routines_[&pou] = routine_;
}

std::pair<std::string, std::string> Emitter::emit_body(const Pou& pou) {
  pou_ = &pou;
  routine_ = {.frame_end = first_frame_};
  outlining_ = size_of(pou.body) > kLargestBody;
  keeps_locals_in_scratch_ = outlining_ || (slicing_ && has_costly_pauses(pou));
  wire_plan_ = outlining_ ? plan_wires(pou, kLargestBody / 2) : WirePlan();
  for (const auto& [callee, position] : pou.callees()) {
    routine_.frame_end = std::max(routine_.frame_end, routine_of(*callee).frame_end);
  }
  frame_top_ = routine_.frame_end;
  names_used_ = 0;
  temporary_bytes_ = largest_part_ = 0;
  lent_bytes_ = 0;
  locals_.clear();
  std::string parameters;
  if (pou.instance_type != nullptr)
    parameters = fmt::format(", {} *s", types_.stored(*pou.instance_type));
  part_parameters_ = parameters;
  part_arguments_ = parameters.empty() ? "" : ", s";
  if (pou.cycle != 0) {
    part_parameters_ += ", u32 d";
    part_arguments_ += ", d";
  }
  std::string closing;
  Pauses outer = begin_pauses();
  const std::string body = capture([&] {
    for (const Variable& variable : pou.variables)
      parameters += declare_variable(variable, closing);
    // A router passes on strings that only its first call is given.
    if (slicing_ && pou.routes == nullptr) {
      add_line(spend());
      add_line(plan_pause_here());
    }
    block(pou.body);
    if (pou.routes != nullptr) parameters = route(*pou.routes);
  });
  check_cost(routine_.cost, pou.position);
  stack_frames_[&pou] = frame_of(pou, temporary_bytes_ + largest_part_);
  return {parameters, end_pauses(std::move(outer)) + flag_loans(true) + body + "done:;\n" +
                          closing + flag_loans(false) + "return 0;\n"};
}

/// Returns the C parameter that the variable needs, if any.
std::string Emitter::declare_variable(const Variable& variable, std::string& closing) {
  if (variable.storage != Storage::local && variable.storage != Storage::reference) return "";
  if (wire_plan_.in_parts.contains(&variable)) return "";
  const Type& type = *variable.type;
  const std::string& c_type = types_.stored(type);
  const std::string parameter = fresh('p');
  if (variable.storage == Storage::reference) {
    const bool is_open = type.is(Kind::open_array);
    // The caller marks a small variable.
    const Marking marking = type.size <= kSmallBytes ? Marking::not_needed : Marking::at_run_time;
    locals_[&variable] = {is_open ? parameter : fmt::format("(*{})", parameter), &type, marking};
    locals_[&variable].reach = Reach::anywhere;
    std::string declaration = fmt::format(", {} {}{}", c_type, is_open ? "" : "*", parameter);
    part_parameters_ += declaration;
    part_arguments_ += ", " + parameter;
    return declaration;
  }
  const bool in_register = type.is_scalar() && !keeps_locals_in_scratch_ && !variable.address_taken;
  const Place& local = locals_[&variable] = in_register         ? register_place(type)
                                            : is_lent(variable) ? loan(type)
                                                                : scratch(type);
  if (!in_register && is_lent(variable) && pou_->cycle == 0)
    lent_[&variable] = loans_.at(pou_).offset + lent_bytes_ - type.size;
  if (variable.section == Section::input) {
    if (type.is_scalar() || type.is(Kind::string)) {
      if (type.is(Kind::string) && (variable.address_taken || module_.copies_whole_strings))
        initialise(local, Bytes(type.size));
      write(local, parameter);
      return fmt::format(", {} {}", types_.value(type), parameter);
    }
    write(local, "*" + parameter);
    return fmt::format(", const {} *{}", c_type, parameter);
  }
  initialise(local, initial_bytes(variable));
  if (!is_returned(*pou_, variable)) return "";
  closing += fmt::format("*{} = {};\n", parameter, local.lvalue);
  return fmt::format(", {} *{}", c_type, parameter);
}

void Emitter::check_cost(std::uint64_t cost, Position position) {
  if (cost > kMaxOperations) {
    fail(position, "one pass through this takes over the limit of {} operations", kMaxOperations);
  }
}

void Emitter::add_line(std::string_view text) {
  emitted_bytes_ += text.size();
  if (emitted_bytes_ > kMaxEmittedBytes) {
    fail(pou_->position, "the program needs over the limit of {} bytes of code", kMaxEmittedBytes);
  }
  code_.append(text) += '\n';
}

std::string Emitter::temporary(std::string_view c_type, std::string_view value) {
  std::string name = fresh('t');
  temporary_bytes_ += stack_bytes_of(c_type);
  line("{} {} = {};", c_type, name, value);
  note_variable(c_type, name);
  return name;
}

Emitter::Place Emitter::register_place(const Type& type) {
  return {.lvalue = temporary(types_.stored(type), "0"), .type = &type, .in_register = true};
}

std::uint32_t Emitter::reserve(std::uint32_t size, std::uint32_t alignment) {
  const std::uint32_t offset = align_up(frame_top_, alignment);
  frame_top_ = offset + size;
  if (frame_top_ > kMaxImageBytes) {
    fail(pou_->position, "the variables exceed the limit of {} bytes", kMaxImageBytes);
  }
  routine_.frame_end = std::max(routine_.frame_end, frame_top_);
  return offset;
}

Emitter::Place Emitter::scratch(const Type& type) {
  const std::uint32_t offset = reserve(type.size, type.alignment);
  const std::string level = pou_->cycle != 0 ? fmt::format(" + d * FRAME{}", pou_->cycle) : "";
  return {fmt::format("AT({}, {}{})", types_.stored(type), offset, level), &type};
}

std::uint32_t Emitter::site(Position position, std::string_view cause) {
  if (!cause.empty()) causes_.emplace(sites_.size(), cause);
  routine_.can_fault = true;
  sites_.push_back(position);
  return sites_.size() - 1;
}

}  // namespace vplc::st
