#include "st/offline/run.hpp"

#include <cmath>

#include "base/error.hpp"
#include "st/calendar.hpp"
#include "st/front/text/literals.hpp"
#include "st/offline/table.hpp"
#include "st/types/value.hpp"

namespace vplc::st {
namespace {

std::vector<Tag> output_columns(const Program& program, const OfflineRun& run) {
  std::vector<Tag> columns = program.tags();
  const Region outputs = program.outputs();
  std::erase_if(columns, [&](const Tag& tag) {
    if (tag.is_result) return false;
    return tag.of_block || tag.region.offset < outputs.offset || tag.region.offset >= outputs.end();
  });
  for (const std::string& name : run.watched) columns.push_back(program.find_tag(name));
  return columns;
}

std::string cell_of(const Program& program, const Tag& tag, ByteView image) {
  const std::string text = program.format(tag, image.subspan(tag.region.offset, tag.region.size));
  if (tag.type->is(Kind::boolean)) return text == "TRUE" ? "1" : "0";
  return csv_cell(text);
}

Duration first_time_of(const OfflineRun& run) {
  const std::string_view text = std::string_view(run.clock).substr(run.clock.find('#') + 1);
  if (const auto time = try_read_time(*find_time_prefix("DT"), text)) return Duration(*time);
  throw InputError(
      fmt::format("'{:.40}' is no date and time, such as 2027-03-28-01:59:58", run.clock));
}

/// Makes each real within `expected` the one that was `found`, if those are near enough.
void allow_for(Tolerance tolerance, const Type& type, ByteView found, ByteSpan expected) {
  if (type.is_real()) {
    const double wanted = load(type, expected).real;
    if (std::isfinite(wanted) && std::abs(load(type, found).real - wanted) <=
                                     tolerance.difference + tolerance.share * std::abs(wanted))
      std::ranges::copy(found.first(type.size), expected.begin());
  } else if (type.is(Kind::array)) {
    for (std::uint32_t at = 0; at < type.size; at += type.element->size)
      allow_for(tolerance, *type.element, found.subspan(at), expected.subspan(at));
  } else if (type.fields != nullptr) {
    for (const Variable& field : *type.fields) {
      if (field.storage != Storage::member) continue;
      allow_for(tolerance, *field.type, found.subspan(field.offset),
                expected.subspan(field.offset));
    }
  }
}

/// Values are compared as they print, so what lies behind a string's end does not count.
void compare(const Program& program, const ValueTable::Row& row, ByteView image,
             Tolerance tolerance, const std::string& where) {
  for (const auto& [tag, parts] : row.values) {
    const ByteView value = image.subspan(tag->region.offset, tag->region.size);
    Bytes expected(value.begin(), value.end());
    put_parts({.bit = tag->bit}, parts, expected);
    allow_for(tolerance, *tag->type, value, expected);
    const std::string found = program.format(*tag, value);
    const std::string wanted = program.format(*tag, expected);
    if (found == wanted) continue;
    throw std::runtime_error(fmt::format("{}: in cycle {}, {} is {}, but {} was expected", where,
                                         row.cycle, tag->name, found, wanted));
  }
}

}  // namespace

void run_offline(const Program& program, const OfflineRun& run, std::ostream& out) {
  const std::vector<Tag> columns = output_columns(program, run);
  const Duration first_time = first_time_of(run);
  Bytes image(program.initial_image().begin(), program.initial_image().end());
  Bytes marks(image.size() / kLineBytes);
  std::optional<ValueTable> inputs;
  std::optional<ValueTable> results;
  if (!run.inputs.empty()) inputs.emplace(program, run.inputs, ValueTable::Use::inputs);
  if (!run.expected.empty()) results.emplace(program, run.expected, ValueTable::Use::results);
  std::uint64_t scans = inputs ? inputs->last_cycle() : run.scans;
  if (!inputs && scans == 0 && results) scans = results->last_cycle();
  std::optional<ValueTable::Row> expected = results ? results->next_row() : std::nullopt;
  out << "cycle";
  for (const Tag& tag : columns) out << ',' << csv_cell(tag.name);
  out << '\n';
  for (std::uint64_t cycle = 1; cycle <= scans; ++cycle) {
    if (const auto row = inputs ? inputs->next_row() : std::nullopt) {
      for (const auto& [tag, parts] : row->values) put_parts(*tag, parts, image);
    }
    const Duration time = run.period * (cycle - 1);
    if (reads_calendar(image)) put_calendar(image, {first_time + time, first_time + time});
    if (const Fault fault = program.scan(image.data(), time, marks.data())) {
      throw std::runtime_error(fmt::format("{}, in cycle {}", program.describe(fault), cycle));
    }
    out << cycle;
    for (const Tag& tag : columns) out << ',' << cell_of(program, tag, image);
    out << '\n';
    if (!results || !expected || expected->cycle != cycle) continue;
    compare(program, *expected, image, run.tolerance, results->where());
    expected = results->next_row();
  }
  // Either table may have been cut short.
  if (results && results->last_cycle() != scans) {
    throw std::runtime_error(
        fmt::format("{}: this ends with cycle {}, but the run ends with cycle {}",
                    run.expected.string(), results->last_cycle(), scans));
  }
}

}  // namespace vplc::st
