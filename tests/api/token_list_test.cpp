#include "client/token_list.hpp"

#include <fmt/core.h>
#include <gmock/gmock.h>

#include "client/laggards.hpp"
#include "plant/scratch.hpp"

namespace vplc::client {
namespace {

TEST(Grant, AListedTagCoversItsPartsAndNothingThatOnlyBeginsLikeIt) {
  const Grant grant{.holder = "panel", .writes = {"line1-*.Pump", "hall.2.Recipe[1]", "oven.*"}};
  check(grant);
  EXPECT_TRUE(grant.may_write("line1-filler", "PUMP.Speed"));
  EXPECT_TRUE(grant.may_write("hall.2", "Recipe[1].Time"));
  EXPECT_TRUE(grant.may_write("oven", "Anything"));
  EXPECT_FALSE(grant.may_write("line1-filler", "Pump2"));
  EXPECT_FALSE(grant.may_write("line10-filler", "Pump"));
  EXPECT_FALSE(grant.may_write("hall.2", "Recipe"));
  EXPECT_FALSE(grant.may_write("hall.2", "Recipe[10]"));
  EXPECT_FALSE(grant.may_write("oven2", "Anything"));
}

using GrantInProgram = plant::Scratch;

TEST_F(GrantInProgram, AListedTagCoversNoVariableOfAProgramOfItsName) {
  write_file(folder_ / "line.st", R"(
PROGRAM Conveyor
VAR Conveyor : INT; MaxSpeed : INT; Steps : ARRAY[1..3] OF INT; Delay : TON; END_VAR
END_PROGRAM)");
  const auto program = st::compile({folder_ / "line.st"}, {.cache_folder = folder_});
  const Grant grant{.holder = "panel", .writes = {"line.Conveyor", "line.Steps", "line.Delay"}};
  EXPECT_FALSE(grant.may_write("line", "Conveyor.MaxSpeed", program.get()));
  for (const char* tag : {"Conveyor", "Conveyor.3", "Steps[3]", "Delay.PT", "Delay.Missing"}) {
    EXPECT_TRUE(grant.may_write("line", tag, program.get())) << tag;
  }
}

TEST(TokenList, ARevocationWinsInEitherOrder) {
  const TokenList old{{"1", {{"ann"}}}, {"2", {{"bob"}}}};
  const TokenList newer{{"1", {.grant = {"ann"}, .revoked = Signed{"then", "root"}}}};
  TokenList one = old;
  TokenList other = decode_token_news(encode(TokenNews{.entries = newer})).value().entries;
  EXPECT_EQ(merge(one, newer).size(), 1);
  EXPECT_EQ(merge(other, old).size(), 1);
  EXPECT_TRUE(other.at("1").revoked);
  EXPECT_EQ(summary_of(one), summary_of(other));
  EXPECT_NE(summary_of(one), summary_of(old));
}

TokenList::value_type trust(const std::string& id) {
  return {id, {.grant = {std::string(kEveryToken)}, .revoked = Signed{}}};
}

TEST(TokenList, ATokenIsGoodOnlyIfItWasIssuedAfterEveryTrust) {
  const auto sent = [](const TokenList& list) {
    return decode_token_news(encode(TokenNews{.entries = list})).value().entries;
  };
  TokenList list{{"before", {{"ann"}}}};
  merge(list, sent({trust("one"), {"after", {.grant = {"bob"}, .generation = 1}}}));
  merge(list, sent({{"returning", {{"cy"}}}}));
  EXPECT_TRUE(list.at("before").revoked);
  EXPECT_TRUE(list.at("returning").revoked);
  EXPECT_FALSE(list.at("after").revoked);

  TokenList apart{trust("other")};
  merge(apart, sent(list));
  merge(list, sent({trust("other")}));
  EXPECT_TRUE(list.at("after").revoked);
  EXPECT_EQ(summary_of(apart), summary_of(list));
}

TEST(Registrars, AreEnoughWithoutAnyOneOfThreeRacks) {
  plant::Plant plant;
  for (int host = 0; host < 300; ++host) {
    plant.hosts.push_back(
        {.name = fmt::format("h{:03}", host), .rack = std::to_string(host / 100)});
  }
  const Registrars registrars(plant);
  EXPECT_THAT(registrars.hosts, testing::UnorderedElementsAre(0, 1, 2, 100, 101, 200, 201));
  EXPECT_EQ(registrars.to_save(), 4);
  EXPECT_EQ(registrars.to_ask(), 4);
}

TEST(Registrars, ThoseThatAnAnswerGoesByMustSufficeToo) {
  plant::Plant plant;
  for (const char* name : {"a", "b", "c"}) plant.hosts.push_back({.name = name});
  const Registrars own(plant);
  TokenRound round{
      .answers = {{1, {.complete = true, .registrars = own.names}}, {2, {.complete = true}}}};
  EXPECT_TRUE(round.is_conclusive_for_all(plant, own));
  // The three others may have confirmed a revocation.
  round.answers[1].registrars = {"a", "b", "c", "d", "e"};
  round.answers[1] = decode_token_news(encode(round.answers[1])).value();
  EXPECT_FALSE(round.is_conclusive_for_all(plant, own));
  round.answers[0] = round.answers[1];
  EXPECT_TRUE(round.is_conclusive_for_all(plant, own));
}

TEST(Registrars, EarlierOnesAreWaitedForUntilTooFewOfThemCanBeBehind) {
  plant::Plant plant;
  for (const char* name : {"a", "b", "c", "d", "e"}) plant.hosts.push_back({.name = name});
  const std::set<std::string> before{"a", "b", "c"};
  const std::set<std::string> pair{"b", "c"};
  const TokenNews newcomer{.saved = true, .registrars = Registrars(plant).names};
  TokenNews a{.saved = true, .registrars = before};
  change_registrars(a, newcomer.registrars);
  TokenNews d = newcomer;
  follow_registrars(d, {.answers = {{0, decode_token_news(encode(a)).value()}}}, plant);
  TokenRound round{.answers = {{3, d}, {4, newcomer}}};
  EXPECT_EQ(laggards_after(round, plant), pair) << "a need not be there to tell";
  round.answers[1] = {.saved = true, .registrars = before};
  EXPECT_TRUE(laggards_after(round, plant).empty()) << "b has the revocation";
  follow_registrars(d, round, plant);
  EXPECT_EQ(laggards_of(d, plant), pair) << "but it is still behind";
  follow_registrars(d, {.answers = {{1, newcomer}}}, plant);
  EXPECT_TRUE(laggards_after({.answers = {{0, a}, {3, d}}}, plant).empty());
}

TEST(Registrars, HostsThatHaveLeftAreNotWaitedForByThemselves) {
  plant::Plant plant;
  for (const char* name : {"a", "d", "e"}) plant.hosts.push_back({.name = name});
  TokenNews d{.registrars = {"a", "b", "c"}};
  change_registrars(d, Registrars(plant).names);
  EXPECT_EQ(laggards_of(d, plant), std::set<std::string>{"a"});
  d.in_step.insert("a");
  EXPECT_TRUE(laggards_of(d, plant).empty());
}

}  // namespace
}  // namespace vplc::client
