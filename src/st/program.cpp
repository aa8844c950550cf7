#include "st/program.hpp"

#include <xxhash.h>

#include "base/error.hpp"
#include "st/button_readers.hpp"
#include "st/calendar.hpp"
#include "st/carry_plan.hpp"
#include "st/declarations.hpp"
#include "st/emit/task_inputs.hpp"
#include "st/emit/task_tables.hpp"
#include "st/emit/task_views.hpp"
#include "st/front/folders.hpp"
#include "st/given_values.hpp"
#include "st/image/layout.hpp"
#include "st/image/stored_layout.hpp"
#include "st/image/tags.hpp"
#include "st/image/variables.hpp"
#include "st/input_differences.hpp"
#include "st/kept_scan.hpp"
#include "st/prescan.hpp"
#include "st/presses.hpp"
#include "st/runtime/native_code.hpp"
#include "st/study.hpp"
#include "st/task_runs.hpp"
#include "st/translate.hpp"
#include "st/wrapped_program.hpp"

namespace vplc::st {
namespace {

Fault fault_of(std::uint64_t outcome) {
  return {static_cast<FaultKind>(outcome & 0xFFU), static_cast<std::uint32_t>(outcome >> 8U)};
}

std::uint64_t digest_of(const Source& source) {
  return XXH3_64bits(source.text.data(), source.text.size());
}

bool may_use(const SlowTask& task, std::uint64_t first_bit, std::uint64_t end_bit) {
  return std::ranges::any_of(task.ranges, [&](const auto& range) {
    return range.first < end_bit && first_bit < range.second;
  });
}

class CompiledProgram final : public Program {
 public:
  CompiledProgram(Origin origin, Translation translation, const CompileOptions& options)
      : origin_(std::move(origin)),
        module_(std::move(translation.module)),
        plan_(translation.plan),
        slow_tasks_(std::move(translation.slow_tasks)),
        sliced_tasks_(list_sliced_tasks(translation.emitted, options.dialect.rules)),
        event_tasks_(list_event_tasks(*module_, plan_, translation.emitted)),
        task_records_(std::move(translation.emitted.task_records)),
        run_copies_(std::move(translation.emitted.run_copies)),
        sites_(std::move(translation.emitted.fault_sites)),
        places_(std::move(translation.places)),
        causes_(std::move(translation.emitted.causes)),
        warnings_(std::move(translation.warnings)),
        changes_(std::move(translation.changes)),
        meanings_(std::move(translation.meanings)),
        unwired_(std::move(translation.unwired_inputs)),
        late_sources_(std::move(translation.late_sources)),
        code_(translation.emitted.code, options),
        image_(st::initial_image(*module_, translation.plan, translation.emitted.image_size)),
        twins_(list_twins(*module_)),
        step_budget_(options.step_budget),
        marks_writes_(options.mark_writes) {
    if (translation.emitted.reads_calendar) image_[kReadsCalendarAt] = 1;
    const OutsideWrites writes = module_->start.body.empty() ? OutsideWrites() : start();
    if (plan_.assigns_inputs) add_input_differences();
    std::vector<Tag> tags = list_tags(*module_);
    const std::vector<Tag> of_blocks = list_located_in_blocks(*module_);
    join_twins(image_);
    Layout layout =
        describe_layout(*module_, tags, of_blocks, twins_, writes, plan_.scratch, options);
    layout_ = with_run_copies(std::move(layout.whole), run_copies_);
    tags.insert(tags.end(), of_blocks.begin(), of_blocks.end());
    separate_names(tags);
    for (Tag& tag : tags) tag.strings = options.dialect.strings;
    const std::string aliases = translation.logix_names.aliases.text();
    tags_ = TagIndex(std::move(tags), std::move(translation.logix_names.aliases));
    for (const auto& [path, address] : translation.logix_names.wired) {
      const Tag member = st::find_tag(tags_, path);
      const Tag located = st::find_tag(tags_, address);
      twins_.push_back({member.region, located.region.offset, located.bit, !located.writable, false,
                        member.bit});
    }
    list_button_readers(translation.emitted.views, options);
    const std::string text = code_.machine_code().id + layout.identifying + aliases;
    fingerprint_ =
        XXH3_64bits_withSeed(image_.data(), image_.size(), XXH3_64bits(text.data(), text.size()));
  }

  Fault scan(std::uint8_t* image, Duration time, std::uint8_t* marks) const noexcept override {
    const ByteSpan all(image, image_.size());
    if (!Presses::any_in(all)) [[likely]]
      return fault_of(code_.scan(image, time.count(), marks));
    Presses presses(all);
    presses.begin_scan(all);
    const Fault fault = fault_of(code_.scan(image, time.count(), marks));
    presses.end_scan(all, marks_writes_ ? marks : nullptr, twins_, button_readers_);
    return fault;
  }

  [[nodiscard]] ByteView initial_image() const override { return image_; }
  [[nodiscard]] Region inputs() const override { return plan_.inputs; }
  [[nodiscard]] Region outputs() const override { return plan_.outputs; }
  [[nodiscard]] bool has_slow_tasks() const override {
    return module_->counts_scans ||
           (origin_.options.dialect.rules >= Level::k0_9 && !slow_tasks_.empty());
  }
  [[nodiscard]] std::vector<std::int64_t> slow_tasks_of(const Tag& tag) const override {
    const std::uint64_t first = 8ULL * tag.region.offset + tag.bit.value_or(0);
    const std::uint64_t end = first + (tag.bit ? 1 : 8ULL * tag.region.size);
    std::vector<std::int64_t> intervals;
    for (const SlowTask& task : slow_tasks_) {
      if (task.scans > 1 && !task.has_event && may_use(task, first, end))
        intervals.push_back(task.scans);
    }
    return intervals;
  }
  [[nodiscard]] bool marks_writes() const override { return marks_writes_; }
  [[nodiscard]] std::uint64_t fingerprint() const override { return fingerprint_; }
  [[nodiscard]] const MachineCode& machine_code() const override { return code_.machine_code(); }
  [[nodiscard]] std::span<const Twin> twins() const override { return twins_; }
  [[nodiscard]] std::vector<Tag> tags() const override {
    std::vector<Tag> tags = tags_.all();
    for (Tag& tag : tags) complete(tag);
    return tags;
  }
  [[nodiscard]] std::vector<std::string> warnings() const override { return lines_of(warnings_); }
  [[nodiscard]] std::span<const Warning> all_warnings() const { return warnings_; }
  [[nodiscard]] std::vector<std::string> changes() const override { return changes_; }
  [[nodiscard]] std::span<const std::string> unwired_inputs() const override { return unwired_; }
  [[nodiscard]] const std::string& layout() const override { return layout_; }
  [[nodiscard]] const CarryPlan& warm_restart(const std::string& layout,
                                              std::size_t image_bytes) const override {
    return warm_restarts_.from(layout, image_bytes);
  }

  [[nodiscard]] std::string describe(Fault fault) const override {
    if (!fault || fault.site >= sites_.size()) return cause(fault.kind);
    const Position position = sites_[fault.site];
    std::filesystem::path file =
        position.file < origin_.files.size() ? origin_.files[position.file] : "standard library";
    if (is_deployed_copy(file.parent_path())) file = file.filename();
    return fmt::format("{}:{}:{}: {}{}", file.string(), position.line, position.column,
                       position.place != 0 ? places_.at(position.place) + ": " : "",
                       causes_.contains(fault.site) ? causes_.at(fault.site) : cause(fault.kind));
  }

  [[nodiscard]] Tag find_tag_quickly(std::string_view path) const override {
    Tag tag = st::find_tag(tags_, path, false);
    complete(tag);
    return tag;
  }

  [[nodiscard]] Tag find_tag(std::string_view path) const override {
    Tag tag = st::find_tag(tags_, path);
    complete(tag);
    return tag;
  }
  [[nodiscard]] std::string format(const Tag& tag, ByteView value) const override {
    return format_tag(tag, value);
  }
  [[nodiscard]] Bytes parse(const Tag& tag, std::string_view text) const override {
    return parse_tag(tag, text);
  }

  [[nodiscard]] bool has_fault_routines() const { return faulted_flag_ != nullptr; }
  [[nodiscard]] bool has_faulted_routine(ByteView image) const {
    return has_fault_routines() && image[faulted_flag_->offset] != 0;
  }
  [[nodiscard]] const Origin& origin() const { return origin_; }
  [[nodiscard]] const Meanings& meanings() const { return meanings_; }
  [[nodiscard]] const Module& module() const { return *module_; }
  [[nodiscard]] const ImagePlan& plan() const { return plan_; }
  [[nodiscard]] const TagIndex& index() const { return tags_; }
  [[nodiscard]] const ButtonReaders& button_readers() const { return button_readers_; }
  [[nodiscard]] const auto& task_records() const { return task_records_; }
  [[nodiscard]] std::span<const SlicedTask> sliced_tasks() const { return sliced_tasks_; }
  [[nodiscard]] std::span<const RunCopy> run_copies() const { return run_copies_; }
  [[nodiscard]] std::span<const EventTask> event_tasks() const { return event_tasks_; }

  [[nodiscard]] Bytes set_up_with(std::span<const GivenValue> values) const {
    if (values.empty() || module_->start.body.empty()) return image_;
    Bytes image = st::initial_image(*module_, plan_, static_cast<std::uint32_t>(image_.size()));
    image[kReadsCalendarAt] = image_[kReadsCalendarAt];
    for (const auto& [tag, value] : values) put_value(tag, value, image);
    const Bytes given = image;
    if (const Fault fault = fault_of(set_up(code_, image, plan_.scratch).outcome))
      throw InputError("a variable makes the set-up fault: " + describe(fault));
    std::copy_n(image_.begin(), kLineBytes, image.begin());
    const auto is_given = [&](Region part) {
      return part.size != 0 && std::ranges::any_of(values, [&](const GivenValue& each) {
               return !each.tag.bit && each.tag.region.offset <= part.offset &&
                      part.end() <= each.tag.region.end();
             });
    };
    for (const auto& [source, reader] : late_sources_) {
      if (is_given(reader)) continue;
      for (const auto& [tag, value] : values) {
        const std::uint32_t end = std::min(source.end(), tag.region.end());
        const std::uint32_t begin = std::max(source.offset, tag.region.offset);
        if (begin >= end || std::memcmp(&given[begin], &image[begin], end - begin) == 0) continue;
        throw InputError(tag.name +
                         ": it is worked out from other variables, and other initial values or an "
                         "FB_init read that result. Set those variables, or declare it with a "
                         "constant");
      }
    }
    join_twins(image);
    return image;
  }

 private:
  void list_button_readers(Region views, const CompileOptions& options) {
    button_readers_ = ButtonReaders(views);
    for (const SlowTask& task : slow_tasks_) {
      if (task.scans > 1 && task.scans > kLongestPress / options.period) continue;
      const std::uint32_t view = view_of(task.long_task, *module_, options);
      std::vector<ButtonReaders::Bits> bits(task.ranges.begin(), task.ranges.end());
      // With no view of its own, this would stretch every press for the quick tasks too.
      if (task.uses_pointers && view != 0) bits.emplace_back(0, 8ULL * image_.size());
      // A press is made at the address of a wired member.
      for (const Twin& twin : twins_) {
        if (!twin.both_ways || !may_use(task, 8ULL * twin.member.offset, 8ULL * twin.member.end()))
          continue;
        const std::uint64_t first = 8ULL * twin.address + twin.bit.value_or(0);
        bits.emplace_back(first, first + (twin.bit ? 1 : 8ULL * twin.member.size));
      }
      std::optional<std::uint32_t> record;
      for (const auto& [long_task, offset] : task_records_) {
        if (long_task == task.long_task) record = offset;
      }
      button_readers_.add({static_cast<std::uint32_t>(task.scans), view, record, std::move(bits)});
    }
  }

  void join_twins(ByteSpan image) const {
    for (const Twin& twin : twins_) {
      for (std::uint32_t at = 0; twin.both_ways && at < twin.member.size; ++at)
        image[twin.address + at] |= image[twin.member.offset + at] << twin.bit.value_or(0);
    }
    for (const Twin& twin : twins_) {
      if (twin.both_ways) refresh_member(twin, image);
    }
  }

  /// Applied last, because the other members of a structure that holds a reference stay writable.
  void complete(Tag& tag) const {
    tag.twins = twins_;
    const std::uint32_t offset = at_address(tag).region.offset;
    const bool is_input = offset >= plan_.inputs.offset && offset < plan_.inputs.end();
    tag.writable = tag.writable && !tag.type->holds_pointers && !is_input;
  }

  void add_input_differences() {
    const auto offset = static_cast<std::uint32_t>(image_.size());
    if (offset + plan_.inputs.size > kMaxImageBytes) {
      throw InputError(fmt::format(
          "the variables exceed the limit of {} bytes, since inputs count twice if one is assigned",
          kMaxImageBytes));
    }
    std::memcpy(&image_[kInputDifferencesAt], &offset, sizeof offset);
    image_.resize(align_up(offset + plan_.inputs.size, kLineBytes));
  }

  /// Completes the initial image: see check/start.cpp.
  OutsideWrites start() {
    SetUp done = set_up(code_, image_, plan_.scratch);
    if (const Fault fault = fault_of(done.outcome)) {
      throw InputError(describe(fault) + ", while the instances were being set up");
    }
    return std::move(done.writes);
  }

  [[nodiscard]] std::string cause(FaultKind kind) const {
    switch (kind) {
      case FaultKind::none:
        return "no fault";
      case FaultKind::index_out_of_range:
        return "index out of range";
      case FaultKind::division_by_zero:
        return "division by zero";
      case FaultKind::step_budget:
        return fmt::format("this loop took the scan over its budget of {} steps", step_budget_);
      case FaultKind::bad_reference:
        return "this reference is NULL, or points outside the program's memory";
      case FaultKind::value_out_of_range:
        return "value out of range";
    }
    return "unknown fault";
  }

  Origin origin_;
  std::unique_ptr<const Module> module_;  ///< Owns the types that tags point to.
  ImagePlan plan_;
  std::vector<SlowTask> slow_tasks_;
  std::vector<SlicedTask> sliced_tasks_;
  std::vector<EventTask> event_tasks_;
  decltype(EmittedProgram::task_records) task_records_;
  std::vector<RunCopy> run_copies_;
  ButtonReaders button_readers_;
  std::vector<Position> sites_;
  std::map<std::uint32_t, std::string> places_;
  std::map<std::uint32_t, std::string> causes_;
  std::vector<Warning> warnings_;
  std::vector<std::string> changes_;
  Meanings meanings_;
  std::vector<std::string> unwired_;
  std::vector<LateSource> late_sources_;
  NativeCode code_;
  Bytes image_;
  std::vector<Twin> twins_;
  TagIndex tags_;
  std::string layout_;
  std::uint32_t step_budget_;
  bool marks_writes_;
  const Variable* faulted_flag_ = module_->globals.find(kLogixFaulted);
  std::uint64_t fingerprint_ = 0;
  mutable WarmRestarts warm_restarts_{*this};
};

/// Null unless it is one, or wraps one.
const CompiledProgram* compiled_in(const Program* program) {
  while (const auto* outer = dynamic_cast<const WrappedProgram*>(program))
    program = &outer->wrapped();
  return dynamic_cast<const CompiledProgram*>(program);
}

}  // namespace

Bytes set_up_with(const Program& program, std::span<const GivenValue> values) {
  return dynamic_cast<const CompiledProgram&>(program).set_up_with(values);
}

const Meanings& meanings_of(const Program& program) {
  return dynamic_cast<const CompiledProgram&>(program).meanings();
}

std::span<const Warning> warnings_in(const Program& program) {
  const CompiledProgram* const compiled = compiled_in(&program);
  return compiled != nullptr ? compiled->all_warnings() : std::span<const Warning>();
}

const Module& declarations_of(const Program& program) {
  static const Module kNone;
  const CompiledProgram* const compiled = compiled_in(&program);
  return compiled != nullptr ? compiled->module() : kNone;
}

Level rules_of(const Program& program) {
  const CompiledProgram* const compiled = compiled_in(&program);
  return compiled != nullptr ? compiled->origin().options.dialect.rules : kNewestLevel;
}

const Origin& origin_of(const Program& program) {
  const CompiledProgram* const compiled = compiled_in(&program);
  if (compiled == nullptr) throw InputError("this host has not been able to load the program");
  return compiled->origin();
}

std::vector<Source> Origin::read_again() const {
  std::vector<Source> sources = read_sources(files);
  for (std::size_t at = 0; at < sources.size(); ++at) {
    if (digest_of(sources[at]) == digests[at]) continue;
    throw InputError(files[at].filename().string() +
                     " has been edited since the host loaded it. Deploy it, or undo the edit");
  }
  return sources;
}

std::span<const TaskQueue> task_queues(const Program& program) {
  const CompiledProgram* const compiled = compiled_in(&program);
  return compiled != nullptr ? compiled->plan().task_queues : std::span<const TaskQueue>();
}

bool keeps_faulted_scan(const Program& program, ByteView image) {
  const CompiledProgram* const compiled = compiled_in(&program);
  return compiled != nullptr && compiled->has_faulted_routine(image);
}

std::span<const SlicedTask> sliced_tasks_of(const Program& program) {
  const CompiledProgram* const compiled = compiled_in(&program);
  return compiled != nullptr ? compiled->sliced_tasks() : std::span<const SlicedTask>();
}

std::span<const RunCopy> run_copies_of(const Program& program) {
  const CompiledProgram* const compiled = compiled_in(&program);
  return compiled != nullptr ? compiled->run_copies() : std::span<const RunCopy>();
}

std::span<const EventTask> event_tasks_of(const Program& program) {
  const CompiledProgram* const compiled = compiled_in(&program);
  return compiled != nullptr ? compiled->event_tasks() : std::span<const EventTask>();
}

const ButtonReaders& button_readers_of(const Program& program) {
  static const ButtonReaders kNone;
  const CompiledProgram* const compiled = compiled_in(&program);
  return compiled != nullptr ? compiled->button_readers() : kNone;
}

bool may_keep_faulted_scans(const Program& program) {
  const CompiledProgram* const compiled = compiled_in(&program);
  return compiled != nullptr && compiled->has_fault_routines();
}

std::optional<std::uint32_t> late_mark_of(const Program& program) {
  constexpr std::uint32_t kInFirstRecord = kLineBytes - 10;  // As IS_LATE of runtime/slices.h.
  const CompiledProgram* const compiled = compiled_in(&program);
  if (compiled == nullptr || compiled->task_records().empty()) return std::nullopt;
  return compiled->task_records().front().second + kInFirstRecord;
}

std::uint32_t overrun_task(const Program& program, ByteView image) {
  const auto& records = compiled_in(&program)->task_records();
  const auto overran = [&](const auto& each) { return record_at(image, each.second).overran != 0; };
  return std::ranges::find_if(records, overran) - records.begin();
}

std::string task_name(const Program& program, std::uint32_t number) {
  const CompiledProgram* const compiled = compiled_in(&program);
  if (compiled == nullptr || number >= compiled->task_records().size()) return "";
  return compiled->task_records()[number].first->name;
}

const TagIndex* index_of(const Program* program) {
  const CompiledProgram* const compiled = compiled_in(program);
  return compiled != nullptr ? &compiled->index() : nullptr;
}

std::shared_ptr<const Program> compile(const std::vector<std::filesystem::path>& paths,
                                       const CompileOptions& options) {
  Origin origin{expand_folders(paths, options.dialect.rules), {}, options};
  origin.options.code_source = nullptr;
  const std::vector<Source> sources = read_sources(origin.files);
  std::ranges::transform(sources, std::back_inserter(origin.digests), digest_of);
  return std::make_shared<CompiledProgram>(std::move(origin), translate(sources, options), options);
}

}  // namespace vplc::st
