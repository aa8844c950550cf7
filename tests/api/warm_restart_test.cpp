#include "api/warm_restart.hpp"

#include "api/tag_value.hpp"
#include "plant/scratch.hpp"
#include "st/run_copy.hpp"
#include "wire/patch.hpp"

namespace vplc::api {
namespace {

class WarmRestart : public plant::Scratch {
 protected:
  WarmRestart() {
    write_file(folder_ / "line.st", R"(
PROGRAM Line
VAR Speed : DINT; Idle : DINT := 3; Lamp AT %MX0.2 : BOOL; END_VAR
VAR RETAIN Count : DINT; Kept AT %MX0.1 : BOOL; END_VAR
END_PROGRAM)");
    program_ = st::compile({folder_ / "line.st"}, {.cache_folder = folder_});
    image_.assign(program_->initial_image().begin(), program_->initial_image().end());
    loaded_ = {program_, std::make_shared<Bytes>(image_)};
  }

  void apply(ByteView patches) {
    wire::apply_patches(patches, image_, [](Region) {});
  }
  void write(std::string_view name, const std::string& value) {
    Bytes patches;
    append_value(patches, program_->find_tag(name), value);
    apply(patches);
  }
  [[nodiscard]] std::string read(std::string_view name) const {
    const st::Tag tag = program_->find_tag(name);
    return program_->format(tag, ByteView(image_).subspan(tag.region.offset, tag.region.size));
  }

  std::shared_ptr<const st::Program> program_;
  plant::Loaded loaded_;
  Bytes image_;
};

TEST_F(WarmRestart, LeavesNoPartOfAWriteThatCameSinceTheImageWasRead) {
  write("Speed", "200");
  const Bytes patches = warm_restart_patches(loaded_, image_);
  write("Speed", "1300");
  apply(patches);
  EXPECT_EQ(read("Speed"), "0");
  EXPECT_EQ(read("Idle"), "3");
}

TEST_F(WarmRestart, UndoesNoWriteToWhatIsRetained) {
  write("Lamp", "TRUE");
  const Bytes patches = warm_restart_patches(loaded_, image_);
  write("Count", "70000");
  write("Kept", "TRUE");
  apply(patches);
  EXPECT_EQ(read("Count"), "70000");
  EXPECT_EQ(read("Kept"), "TRUE");
  EXPECT_EQ(read("Lamp"), "FALSE");
}

TEST_F(WarmRestart, TouchesTheMarkOfACopyOnlyIfItUndoesARun) {
  write_file(folder_ / "line.st", R"(
PROGRAM Line VAR RETAIN Count : DINT; END_VAR
WHILE TRUE DO Count := Count + 1; END_WHILE; END_PROGRAM
CONFIGURATION C TASK T(CONTINUOUS := TRUE); PROGRAM L WITH T : Line; END_CONFIGURATION)");
  program_ = st::compile({folder_ / "line.st"}, {.cache_folder = folder_});
  image_.assign(program_->initial_image().begin(), program_->initial_image().end());
  loaded_ = {program_, std::make_shared<Bytes>(image_)};
  const std::uint32_t at = st::run_copies_of(*program_).front().offset;
  for (const st::RunCopy::Mark mark : {st::RunCopy::usable, st::RunCopy::unusable}) {
    image_[at] = mark;
    const Bytes patches = warm_restart_patches(loaded_, image_);
    image_[at] = st::RunCopy::barred;
    apply(patches);
    EXPECT_EQ(image_[at] != st::RunCopy::barred, mark == st::RunCopy::usable);
  }
}

}  // namespace
}  // namespace vplc::api
