#pragma once

#include "st/emit/emitter.hpp"
#include "st/emit/task_inputs.hpp"
#include "st/front/diagram/diagram.hpp"
#include "st/front/l5x/l5x.hpp"
#include "st/image/late_sources.hpp"
#include "st/meanings.hpp"

namespace vplc::st {

/// A program as far as it gets without the C compiler.
struct Translation {
  std::unique_ptr<Module> module;
  ImagePlan plan;
  std::vector<SlowTask> slow_tasks;
  EmittedProgram emitted;
  std::vector<Warning> warnings;
  std::vector<std::string> changes;
  Meanings meanings;
  std::vector<std::string> unwired_inputs;
  /// See find_late_sources.
  std::vector<LateSource> late_sources;
  /// The names of the places that fault sites have.
  std::map<std::uint32_t, std::string> places;
  std::vector<diagram::Diagram> diagrams;
  logix::Names logix_names;
  std::vector<sfc::Outline> charts;
};

/// Parses, checks and emits. Throws InputError with every diagnostic.
Translation translate(const std::vector<Source>& sources, const CompileOptions& options);

/// Throws InputError.
std::vector<Source> read_sources(const std::vector<std::filesystem::path>& files);

}  // namespace vplc::st
