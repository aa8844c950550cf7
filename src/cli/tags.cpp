// The commands that list, read, watch and write a controller's variables.
#include <fmt/format.h>

#include <thread>

#include "base/error.hpp"
#include "base/file.hpp"
#include "cli/session.hpp"
#include "cli/single_copy.hpp"
#include "cli/table.hpp"
#include "client/limits.hpp"

namespace vplc::cli {
namespace {

constexpr Duration kShortestInterval = std::chrono::milliseconds(10);

std::string plant_file;
std::string controller_name;
std::vector<std::string> tags;
std::string tag;
std::string value;
std::string id;
Duration interval = std::chrono::milliseconds(500);
std::uint64_t count = 0;

int list() {
  const Session session(plant_file, plant::Access::read_only);
  const client::Reply reply =
      require_done(session.client.tags(session.plant.controller_index(controller_name)));
  std::vector<Row> rows{{"TAG", "RETAINED", "WRITABLE", "TYPE"}};
  for (const client::TagInfo& each : reply.tags) {
    rows.push_back(
        {each.name, each.retained ? "yes" : "no", each.writable ? "yes" : "no", each.type});
  }
  print_table(rows);
  return kDone;
}

int read() {
  const Session session(plant_file, plant::Access::read_only);
  const client::Reply reply =
      require_done(session.client.read(session.plant.controller_index(controller_name), tags));
  fmt::print("{}\n", fmt::join(reply.values, "\n"));
  return kDone;
}

/// A deploy may have moved the controller to a host that this session does not know.
void read_plant_again(std::unique_ptr<Session>& session) try {
  session = std::make_unique<Session>(plant_file, plant::Access::read_only);
} catch (const std::runtime_error& error) {
  // The plant as it was serves until the next try.
  fmt::print(stderr, "vplc: {}\n", error.what());
}

int watch() {
  if (interval < kShortestInterval) {
    throw InputError("--interval must be at least " + format_duration(kShortestInterval));
  }
  auto session = std::make_unique<Session>(plant_file, plant::Access::read_only);
  int status = kDone;
  for (std::uint64_t round = 0; count == 0 || round < count; ++round) {
    if (round > 0) std::this_thread::sleep_for(interval);
    client::Reply reply =
        session->client.read(session->plant.controller_index(controller_name), tags);
    if (reply.result == client::Result::unavailable || reply.result == client::Result::busy) {
      fmt::print(stderr, "vplc: {}\n", reply.message);
      status = kFailed;
      if (reply.result == client::Result::unavailable) read_plant_again(session);
      continue;
    }
    reply = require_done(std::move(reply));
    fmt::print("cycle {}", reply.scan.cycle);
    for (std::size_t index = 0; index < tags.size(); ++index) {
      fmt::print("  {} = {}", tags[index], reply.values[index]);
    }
    fmt::print("\n");
    if (std::fflush(stdout) == 0) continue;
    // A reader that has gone wants no more.
    if (errno == EPIPE) break;
    throw std::system_error(errno, std::generic_category(), "cannot write the output");
  }
  return status;
}

int print_id() {
  const Session session(plant_file, plant::Access::operate);
  const std::uint32_t controller = session.plant.controller_index(controller_name);
  fmt::print("{}\n", require_done(session.client.id(controller)).id);
  return kDone;
}

int write() {
  if (value.starts_with('@')) {
    const std::string file = value.substr(1);
    value = plain_text(read_file(file, client::kMaxValueBytes), file);
  }
  const Session session(plant_file, plant::Access::operate);
  client::Reply reply =
      session.client.write(session.plant.controller_index(controller_name), tag, value, id);
  if (reply.unsaved) {
    fmt::print(stderr, "vplc: {} With --id {}, it counts once\n", reply.message, reply.id);
    return kNotSaved;
  }
  if (reply.result == client::Result::unknown && !reply.forgotten && !reply.unseen) {
    reply.message += fmt::format(". Repeat the write with --id {}, and it counts once", reply.id);
  }
  warn_of_single_copy(require_done(reply), controller_name);
  return kDone;
}

const Argument kTagsArgument{"TAG", &tags, "A variable or part of one, such as Recipe[3]", true};

const Registration kTags({
    "tags",
    "List a running controller's variables",
    {plant_argument(plant_file), controller_argument(controller_name)},
    list,
});

const Registration kRead({
    "read",
    "Print the values of variables, one to a line, all from one scan",
    {plant_argument(plant_file), controller_argument(controller_name), kTagsArgument},
    read,
});

const Registration kWatch({
    "watch",
    "Print the values of variables again and again",
    {
        plant_argument(plant_file),
        controller_argument(controller_name),
        kTagsArgument,
        {"--interval", &interval, "Pause between two readings"},
        {"--count", &count, "Stop after this many readings; 0 for never"},
    },
    watch,
});

const Registration kId({
    "id",
    "Print an id for one write, with which it can be repeated and still counts once",
    {plant_argument(plant_file), controller_argument(controller_name)},
    print_id,
});

const Registration kWrite({
    "write",
    "Set a variable, and return once the value is saved",
    {
        plant_argument(plant_file),
        controller_argument(controller_name),
        {"TAG", &tag, kTagsArgument.help, true},
        {"VALUE", &value, "As in Structured Text, or @FILE to take it from a file", true},
        {"--id", &id, "From `vplc id`, or from a write with no outcome. Its repeats count once"},
    },
    write,
});

}  // namespace
}  // namespace vplc::cli
