#include "motion/rig.hpp"

#include <fmt/format.h>

#include <cstring>
#include <deque>
#include <sstream>

#include "base/error.hpp"
#include "base/file.hpp"
#include "st/carry_plan.hpp"
#include "st/halt_mark.hpp"
#include "st/prescan.hpp"
#include "st/runtime/temporary_folder.hpp"
#include "st/translate.hpp"

namespace vplc::motion {

std::shared_ptr<const st::Program> compile_files(const std::vector<std::string>& files,
                                                 st::CompileOptions options) {
  std::vector<std::filesystem::path> paths;
  paths.reserve(files.size());
  for (const std::string& file : files) paths.push_back(std::filesystem::path(VPLC_SOURCES) / file);
  options.period = kPeriod;
  options.cache_folder = VPLC_CACHE;
  return st::compile(paths, options);
}

std::shared_ptr<const st::Program> compile_text(const std::string& text,
                                                st::CompileOptions options) {
  // A listing reads its program's file again.
  static std::deque<st::TemporaryFolder> folders;
  const st::TemporaryFolder& folder = folders.emplace_back();
  write_file(folder.path() / "main.st", text);
  return compile_files({folder.path() / "main.st"}, std::move(options));
}

std::string errors_of(const std::string& text, const st::CompileOptions& options) {
  try {
    st::translate({{"main.st", text}}, options);
    return "";
  } catch (const InputError& error) {
    return error.what();
  }
}

Rig::Rig() : Rig(compile_files({"tests/motion/rig.st"}), {16, 8}) {
  set("OfW.", "Power.Enable=0");
  until("D.Powered");
}

Rig::Rig(std::shared_ptr<const st::Program> program, const std::vector<std::uint32_t>& couplers)
    : program_(std::move(program)),
      image_(program_->initial_image().begin(), program_->initial_image().end()) {
  for (const std::uint32_t bytes : couplers) {
    const Region region{static_cast<std::uint32_t>(outputs_.size()), bytes};
    io_.couplers.push_back({.inputs = region, .outputs = region});
    outputs_.resize(region.end());
  }
  model_ = model::make_model(couplers.empty() ? "" : "servo", 0, io_, kPeriod);
  drives = model_->initial_state();
}

const st::Tag& Rig::find(const std::string& name) {
  const auto known = tags_.find(name);
  return (known != tags_.end() ? known : tags_.emplace(name, program_->find_tag(name)).first)
      ->second;
}

void Rig::set(const std::string& prefix, const std::string& values) {
  std::istringstream words(values);
  for (std::string word; words >> word;) {
    const std::size_t sign = word.find('=');
    const st::Tag& tag = find(prefix + word.substr(0, sign));
    st::put_value(tag, program_->parse(tag, word.substr(sign + 1)), image_);
  }
}

void Rig::put(const std::string& tag, double value) {
  std::memcpy(&image_[find(tag).region.offset], &value, sizeof value);
}

std::string Rig::get(const std::string& prefix, const std::string& tags) {
  std::istringstream words(tags);
  std::vector<std::string> values;
  for (std::string word; words >> word;) {
    const st::Tag& tag = find(prefix + word);
    const std::string text =
        program_->format(tag, ByteView(image_).subspan(tag.region.offset, tag.region.size));
    values.push_back(text == "TRUE" ? "1" : text == "FALSE" ? "0" : text);
  }
  return fmt::to_string(fmt::join(values, " "));
}

double Rig::operator[](const std::string& tag) {
  const st::Tag& found = find(tag);
  const auto load = [&](auto value) {
    std::memcpy(&value, &image_[found.region.offset], sizeof value);
    return static_cast<double>(value);
  };
  if (found.region.size == 1) return (image_[found.region.offset] & st::bit_mask(found.bit)) != 0;
  if (found.type_name == "REAL") return load(0.0F);
  return found.region.size == sizeof(double) ? load(0.0) : load(std::int32_t{});
}

void Rig::drive(Duration time) {
  model_->advance(drives, drives.time + time, outputs_);
}

void Rig::scan(int count) {
  for (; count > 0; --count) {
    Bytes sensed(std::max<std::size_t>(outputs_.size(), program_->inputs().size));
    for (std::uint32_t at = 0; at < io_.couplers.size(); ++at) {
      const Region region = io_.couplers[at].inputs;
      model_->sense(drives, at, ByteSpan(sensed).subspan(region.offset, region.size));
    }
    if (inputs) std::ranges::copy(*inputs, sensed.begin());
    std::copy_n(sensed.begin(), program_->inputs().size, &image_[program_->inputs().offset]);
    before_ = image_;
    Bytes marks(image_.size() / st::kLineBytes);
    const st::Fault fault = program_->scan(image_.data(), time_ += kPeriod, marks.data());
    if (fault) throw std::runtime_error(program_->describe(fault));
    for (std::size_t line = 0; line < marks.size(); ++line) {
      const std::size_t at = line * st::kLineBytes;
      if (marks[line] == 0 && std::memcmp(&before_[at], &image_[at], st::kLineBytes) != 0)
        throw std::runtime_error(fmt::format("line {} changed, and was not marked", line));
    }
    // Outputs are applied half a period after their inputs were sampled.
    drive(kPeriod / 2);
    std::copy_n(&image_[program_->outputs().offset],
                std::min<std::size_t>(outputs_.size(), program_->outputs().size), outputs_.begin());
    drive(kPeriod / 2);
  }
}

int Rig::until(const std::string& flag, int most) {
  int scans = 0;
  for (; (*this)[flag] == 0; ++scans) {
    if (scans == most) throw std::runtime_error(flag + " stays FALSE");
    scan();
  }
  return scans;
}

void Rig::execute(const std::string& block, const std::string& values) {
  if ((*this)[block + ".Execute"] != 0) {
    set(block, ".Execute=0");
    scan();
  }
  set(block + ".", values + " Execute=1");
  scan();
}

void Rig::miss(Duration time) {
  time_ += time;
  drive(time);
}

void Rig::trip(int periods) {
  std::ranges::fill(outputs_, 0);
  for (const CouplerMap& coupler : io_.couplers) outputs_[coupler.outputs.offset] = 2;
  for (int period = 0; period < periods; ++period) drive(kPeriod);
}

void Rig::halt(int periods) {
  st::pass_over_scan(image_);
  trip(periods);
}

void Rig::prescan() {
  for (const st::Tag& tag : program_->tags()) {
    if (tag.name == st::kPrescanned) image_[tag.region.offset] = 0;
  }
}

void Rig::restore(ByteView earlier) {
  st::warm_restart(*program_, *program_).apply(earlier, image_, nullptr);
}

std::vector<std::string> Rig::losses_in_change_to(const st::Program& program) const {
  Bytes image(program.initial_image().begin(), program.initial_image().end());
  std::vector<std::string> losses;
  st::plan_online_change(*program_, program).apply(image_, image, &losses);
  return losses;
}

void Rig::change_to(std::shared_ptr<const st::Program> program, bool warm) {
  Bytes image(program->initial_image().begin(), program->initial_image().end());
  if (warm) {
    st::warm_restart(*program_, *program).apply(image_, image, nullptr);
  } else {
    st::plan_online_change(*program_, *program).apply(image_, image, nullptr);
  }
  image_ = std::move(image);
  program_ = std::move(program);
  tags_.clear();
}

}  // namespace vplc::motion
