#include <fmt/core.h>

#include "base/error.hpp"
#include "cli/session.hpp"
#include "cli/table.hpp"

namespace vplc::cli {
namespace {

std::string plant_file;
std::string controller_name;
std::string tag;
std::string value;
bool release = false;
bool release_all = false;

int list() {
  const Session session(plant_file, plant::Access::read_only);
  const client::Reply reply =
      require_done(session.client.forces(session.plant.controller_index(controller_name)));
  if (reply.tags.empty()) {
    fmt::print("{} has no forces\n", controller_name);
    return kDone;
  }
  std::vector<Row> rows{{"TAG", "TYPE", "FORCED TO"}};
  for (std::size_t index = 0; index < reply.tags.size(); ++index) {
    rows.push_back({reply.tags[index].name, reply.tags[index].type, reply.values.at(index)});
  }
  print_table(rows);
  return kDone;
}

int run() {
  if (tag.empty() && !release && !release_all) return list();
  if (release_all ? !tag.empty() || release : tag.empty() || value.empty() != release) {
    throw InputError("give TAG VALUE, or TAG --release, or --release-all, or nothing for a list");
  }
  const Session session(plant_file, plant::Access::operate);
  const client::Client& client = session.client;
  const std::uint32_t controller = session.plant.controller_index(controller_name);
  const client::Reply reply = release_all ? client.release_all(controller)
                              : release   ? client.release(controller, tag)
                                          : client.force(controller, tag, value);
  fmt::print("{}\n", reply.unsaved ? reply.message : require_done(reply).message);
  return reply.unsaved ? kNotSaved : kDone;
}

const Registration kForce({
    "force",
    "Hold an input, output or variable at a value, release it, or list what is held",
    {
        plant_argument(plant_file),
        controller_argument(controller_name),
        {"TAG", &tag, "A number, bit, time or enumeration. Without it, list the forces"},
        {"VALUE", &value, "As in Structured Text"},
        {"--release", &release, "Let go of TAG"},
        {"--release-all", &release_all, "Let go of everything in this controller"},
    },
    run,
});

}  // namespace
}  // namespace vplc::cli
