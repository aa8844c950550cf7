// What a deploy does to a link whose description stays as it is.
#include <fmt/format.h>

#include "plant/description/link_programs.hpp"
#include "plant/scratch.hpp"
#include "st/carry_plan.hpp"
#include "st/links.hpp"

namespace vplc::plant {
namespace {

class ChangedLink : public Scratch {
 protected:
  /// It both sends and receives `Volume`.
  std::shared_ptr<const st::Program> linked(const std::string& source, Level rules = kNewestLevel) {
    write_file(folder_ / "p.st", source);
    return with_links(controller_, st::compile({folder_ / "p.st"}, {.dialect = {.rules = rules},
                                                                    .cache_folder = folder_}));
  }
  static std::string with_volumes(std::string_view names, std::string_view bounds = "Milk..Beer") {
    return fmt::format(
        "TYPE Product : (Milk, {}, Beer); END_TYPE PROGRAM P VAR Volume : ARRAY[{}] OF "
        "SINT; END_VAR END_PROGRAM",
        names, bounds);
  }
  static const st::Inlet& inlet_of(const st::Program& program) {
    return program.links()->feeds[0].inlets[0];
  }
  static bool serves(const st::Program& sender, const st::Program& receiver) {
    return sender.links()->find_outlet(inlet_of(receiver).key) != nullptr;
  }
  /// Has `value` arrive, and gives the image after a deploy.
  static Bytes deployed(const st::Program& before, const st::Program& after,
                        std::string_view value) {
    Bytes old(before.initial_image().begin(), before.initial_image().end());
    const st::Tag tag = before.find_tag("Volume");
    st::put_value(tag, before.parse(tag, value), old);
    old[inlet_of(before).state_at] = 1;
    Bytes image(after.initial_image().begin(), after.initial_image().end());
    st::plan_online_change(before, after).apply(old, image, nullptr);
    return image;
  }

  void SetUp() override {
    controller_.name = "k";
    controller_.links.outgoing = {{"Volume"}};
    controller_.links.incoming = {{.sender = "a", .from = "Volume", .to = "Volume"}};
  }

  Controller controller_;
};

TEST_F(ChangedLink, GivesNoElementToAnotherNameWhileOnlyOneEndHasChanged) {
  const auto before = linked(with_volumes("Water, Juice"));
  const auto after = linked(with_volumes("Juice, Water"));
  EXPECT_TRUE(serves(*after, *after));
  EXPECT_FALSE(serves(*before, *after));
  EXPECT_FALSE(serves(*after, *before));
  EXPECT_THAT(
      [&] {
        check_links(controller_, [&](const std::string& name) -> const st::Program& {
          return name == "k" ? *after : *before;
        });
      },
      refuses("the names of an enumeration"));
  const st::Tag tag = after->find_tag("Volume");
  const Bytes image = deployed(*before, *after, "[1, 2, 3, 4]");
  EXPECT_EQ(after->format(tag, ByteView(image).subspan(tag.region.offset)), "[1, 3, 2, 4]");
}

TEST_F(ChangedLink, StillServesAReceiverThatGoesByNumbersOrByEarlierRules) {
  const auto sender = linked(with_volumes("Water, Juice"));
  EXPECT_TRUE(serves(*sender, *linked(with_volumes("Water, Juice", "0..3"))));
  EXPECT_TRUE(serves(*sender, *linked(with_volumes("Water, Juice"), Level::k0_8)));
}

TEST_F(ChangedLink, StaysValidWhileOnlyOneEndHasOtherRules) {
  const auto earlier = linked(with_volumes("Water, Juice"), Level::k0_8);
  const auto later = linked(with_volumes("Water, Juice"));
  EXPECT_TRUE(serves(*earlier, *later));
  EXPECT_EQ(deployed(*earlier, *later, "[1, 2, 3, 4]")[inlet_of(*later).state_at], 1);
  EXPECT_EQ(deployed(*later, *earlier, "[1, 2, 3, 4]")[inlet_of(*earlier).state_at], 1);
  const auto reordered = linked(with_volumes("Juice, Water"));
  EXPECT_FALSE(serves(*earlier, *reordered));
  EXPECT_EQ(deployed(*earlier, *reordered, "[1, 2, 3, 4]")[inlet_of(*reordered).state_at], 0);
}

TEST_F(ChangedLink, KeepsItsStateWhenASecondProgramQualifiesTheNameOfItsVariable) {
  const auto with = [&](std::string_view more) {
    return linked(
        fmt::format("PROGRAM P VAR Volume : INT; END_VAR END_PROGRAM PROGRAM Q END_PROGRAM "
                    "CONFIGURATION C PROGRAM Main : P; {} END_CONFIGURATION",
                    more));
  };
  const auto after = with("PROGRAM Other : Q;");
  EXPECT_EQ(deployed(*with(""), *after, "42")[inlet_of(*after).state_at], 1);
}

}  // namespace
}  // namespace vplc::plant
