// A fault that a fault routine of Logix leaves standing. The reference run repeats its scan.
#include "base/file.hpp"
#include "sim/scenario.hpp"
#include "st/logix_export.hpp"
#include "st/runtime/temporary_folder.hpp"

namespace vplc::sim {
namespace {

namespace l5x = st::l5x;

TEST(KeptScan, WhatAFaultRoutineWritesOutlastsItsFaultAndATakeover) {
  std::string text =
      l5x::Project{.tags = l5x::tags("No,Dose,Auto,Later:DINT Table:DINT:5"),
                   .routines = l5x::ladder({"MOV(Table[No],Dose)", "MOV(No,Later)"}) +
                               l5x::ladder({"CLR(Auto)"}, "Trouble")}
          .text();
  text.insert(text.find("Name='P'"), "FaultRoutineName='Trouble' ");
  const Shape shape{.clients = 0};
  const st::TemporaryFolder folder;
  write_file(folder.path() / "line.L5X", text);
  const auto program =
      st::compile({folder.path() / "line.L5X"}, {.period = shape.period,
                                                 .dialect = {.wired_tags = {{"Dose", "%QD0"}}},
                                                 .cache_folder = folder.path()});
  sim::Setup setup = small_plant(shape, 1);
  const ByteView image = program->initial_image();
  setup.programs = {{program, std::make_shared<Bytes>(image.begin(), image.end())}};
  Scenario plant(shape, std::move(setup));
  plant.world.excuse_deadlines();
  ASSERT_EQ(write_tag(plant.world, 0, "Auto", 1), Outcome::done);
  ASSERT_EQ(write_tag(plant.world, 0, "No", 9), Outcome::done);
  plant.host(0).crash();
  EXPECT_TRUE(plant.stays_safe());
  EXPECT_EQ(plant.world.status(0).state, replica::RunState::faulted);
  EXPECT_EQ(read_tag(plant.world, 0, "Auto"), 0U);
  EXPECT_EQ(read_tag(plant.world, 0, "Later"), 0U);
}

}  // namespace
}  // namespace vplc::sim
