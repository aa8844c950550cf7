#include "st/machine.hpp"

#include <future>
#include <sstream>

#include "base/error.hpp"
#include "base/file.hpp"
#include "listing/listing.hpp"
#include "st/meanings.hpp"
#include "st/task_runs.hpp"
#include "st/translate.hpp"

namespace vplc::st {
namespace {

template <typename Convert>
std::string map_words(const std::string& text, const Convert& convert) {
  std::istringstream words(text);
  std::string result;
  for (std::string word; words >> word;) result += (result.empty() ? "" : " ") + convert(word);
  return result;
}

}  // namespace

std::shared_ptr<const Program> compile_text(std::string_view source,
                                            const CompileOptions& options) {
  const TemporaryFolder folder;
  write_file(folder.path() / "main.st", source);
  return compile({folder.path() / "main.st"}, options);
}

Machine::Machine(std::string_view source, CompileOptions options) : period_(options.period) {
  auto marking = std::async([source, options] { return compile_text(source, options); });
  options.mark_writes = false;
  const TemporaryFolder folder;
  write_file(folder.path() / "main.st", source);
  plain_ = compile({folder.path() / "main.st"}, options);
  marking_ = marking.get();
  image_.assign(plain_->initial_image().begin(), plain_->initial_image().end());
  listing_ = std::make_shared<listing::Listing>(plain_);
  for (const auto& [name, unit] : listing_->units)
    EXPECT_FALSE(page_of(*listing_, {name}, {.after = image_, .ran = false}).empty());
}

std::string Machine::scan(int count) {
  for (; count > 0; --count, time_ += period_) {
    Bytes marked = image_;
    Bytes moved = image_;
    Bytes marks(image_.size() / kLineBytes);
    const Fault fault = marking_->scan(marked.data(), time_, marks.data());
    EXPECT_EQ(plain_->scan(moved.data(), time_, nullptr), fault);
    EXPECT_EQ(marked, moved);
    for (std::size_t at = 0; at < image_.size(); ++at) {
      if (marked[at] == image_[at] || marks[at / kLineBytes] != 0) continue;
      ADD_FAILURE() << "byte " << at << " changed, and its line was not marked";
      break;
    }
    const ImagePlan& plan = listing_->document.plan;
    EXPECT_TRUE(fault || !listing_->trace.is_whole || !plan.shared.empty() ||
                has_run_flag(moved, kRanSlice) ||
                listing::Replay(listing_->trace, plan, {moved, image_, true, time_}).is_sound())
        << "src/listing does not follow this code as the emitter does";
    marked_lines_ = marks.size() - std::ranges::count(marks, 0);
    image_ = std::move(moved);
    if (!fault) continue;
    const std::string description = marking_->describe(fault);
    return description.substr(description.find("main.st:") + 8);
  }
  return "";
}

void Machine::set(std::string_view tag, std::string_view text) {
  const Tag found = program().find_tag(tag);
  put_value(found, program().parse(found, text), image_);
}

std::string Machine::get(std::string_view tag) const {
  const Tag found = program().find_tag(tag);
  return program().format(found, ByteView(image_).subspan(found.region.offset, found.region.size));
}

std::string Machine::get_all(const std::string& tags) const {
  return map_words(tags, [this](const std::string& tag) { return get(tag); });
}

std::string Machine::unconfirmed() const {
  std::string all;
  for (const std::string& line : meanings_of(program()).unconfirmed) all += line + '\n';
  return all;
}

std::string Machine::trace(std::string_view input, const std::string& values,
                           std::string_view output) {
  return map_words(values, [&](const std::string& value) {
    set(input, value);
    EXPECT_EQ(scan(), "");
    const std::string result = get(output);
    return result == "TRUE" ? "1" : result == "FALSE" ? "0" : result;
  });
}

std::string program_of(std::string_view variables, std::string_view body) {
  return fmt::format(" PROGRAM Main VAR {} END_VAR\n{}\nEND_PROGRAM\n", variables, body);
}

void expect_values(std::string_view constants, const std::vector<Example>& examples) {
  std::string results;
  std::string body;
  for (std::size_t at = 0; at < examples.size(); ++at) {
    results += fmt::format("result{} : {}; ", at, examples[at].type);
    body += fmt::format("result{} := {};\n", at, examples[at].expression);
  }
  for (const std::string_view section : {"VAR CONSTANT", "VAR"}) {
    Machine machine(program_of(fmt::format("{} END_VAR {} {}", results, section, constants), body));
    ASSERT_EQ(machine.scan(), "");
    for (std::size_t at = 0; at < examples.size(); ++at) {
      EXPECT_EQ(machine.get(fmt::format("result{}", at)), examples[at].expected)
          << examples[at].expression << " with " << section;
    }
  }
}

std::string errors_of(std::string_view source, const CompileOptions& options) {
  try {
    translate({{"main.st", std::string(source)}}, options);
    return "";
  } catch (const InputError& error) {
    return error.what();
  }
}

}  // namespace vplc::st
