#include "verify/subject.hpp"

#include <strings.h>

#include <numeric>

#include "model/catalog.hpp"

namespace vplc::verify {
namespace {

bool is_named(const st::Tag& tag, const std::string& name) {
  return ::strcasecmp(tag.name.c_str(), name.c_str()) == 0;
}

}  // namespace

std::vector<Subject> subjects_of(const plant::Plant& plant, std::span<const plant::Loaded> programs,
                                 const std::vector<std::string>& watched_tags) {
  std::vector<Subject> subjects;
  for (std::uint32_t index = 0; index < plant.controllers.size(); ++index) {
    Subject subject{&plant, &plant.controllers[index], index, programs[index]};
    for (const st::Tag& tag : subject.loaded.program->tags()) {
      if (tag.retained) subject.retained.push_back(tag);
      if (tag.retained && is_named(tag, "Produced") && tag.type_name == "DINT") {
        subject.produced = tag.region;
      }
      for (const std::string& name : watched_tags) {
        if (is_named(tag, name)) subject.watched.push_back(tag.region);
      }
    }
    subject.counts_units = subject.produced && model::counts_units(subject.controller->model.kind);
    subjects.push_back(std::move(subject));
  }
  return subjects;
}

std::vector<Subject> subjects_of(const plant::Plant& plant) {
  std::vector<std::uint32_t> all(plant.controllers.size());
  std::iota(all.begin(), all.end(), 0);
  return subjects_of(plant, plant::load_programs(plant, all));
}

}  // namespace vplc::verify
