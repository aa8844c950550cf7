#include "lab/sim/client.hpp"

#include <cstring>

#include "wire/patch.hpp"

namespace vplc::sim {
namespace {

using namespace std::chrono_literals;
using replica::ForceCommand;
using replica::Outcome;
using replica::Request;

Region region_of(const verify::Edition& edition, std::string_view tag) {
  return edition.program().find_tag(tag).region;
}

/// In the primary's program.
Region region_of(const World& world, std::uint32_t controller, std::string_view tag) {
  return region_of(world.edition_at(world.primary(controller).value_or(0), controller), tag);
}

Bytes patch_of(Region region, ByteView value) {
  Bytes patches;
  wire::append_patch(patches, {.offset = region.offset, .bytes = value});
  return patches;
}

replica::Force force_on(Region region, std::uint32_t value) {
  replica::Force force{.offset = region.offset, .size = static_cast<std::uint8_t>(region.size)};
  std::memcpy(force.value.data(), &value, sizeof value);
  return force;
}

void prepare_read(Request& request, Region region) {
  request.region = region;
  request.bytes.resize(region.size);
}

void prepare_write(Request& request, std::uint64_t id, const Bytes& patches) {
  request.kind = Request::Kind::write;
  request.id = id;
  request.bytes = patches;
}

}  // namespace

Client::Client(World& world, std::uint32_t controller)
    : world_(world),
      controller_(controller),
      described_(world.setup().plant.controllers[controller]),
      random_(world.random().next()) {
  begin();
}

void Client::begin() {
  if (stopping_) return;
  operation_ = random_.chance(0.5)   ? Operation{}
               : random_.chance(0.2) ? draw_force()
                                     : draw_write();
  // A deposed copy is only found out by a client that asks it.
  if (random_.chance(0.3)) seat_ = random_.below(described_.seats.size());
  attempt();
}

Client::Operation Client::draw_write() {
  const std::string_view tag = random_.chance(0.1) ? "Recipe" : "BatchTarget";
  const Region described = region_of(world_.auditor().subject(controller_).editions.front(), tag);
  Bytes value(described.size);
  for (std::uint8_t& byte : value) byte = static_cast<std::uint8_t>(random_.next());
  writes_.push_back({{controller_, patch_of(described, value)}, world_.auditor().resumes()});
  return {.id = random_.next() | 1, .tag = tag, .value = std::move(value)};
}

Client::Operation Client::draw_force() {
  // Not the first input, whose pulses are counted.
  constexpr std::array kTags{"Inputs[1]", "Outputs[0]", "Recipe[0]"};
  constexpr std::array kCommands{ForceCommand::set, ForceCommand::set, ForceCommand::release,
                                 ForceCommand::release_all};
  const std::string_view tag = kTags[random_.below(kTags.size())];
  return {.id = random_.next() | 1,
          .tag = tag,
          .force_command = kCommands[random_.below(kCommands.size())],
          .forced = static_cast<std::uint32_t>(random_.next())};
}

void Client::attempt() {
  if (!operation_) return;
  const std::uint64_t number = ++attempt_;
  const Duration patience = between(random_, 2 * described_.period, 10 * described_.period + 50ms);
  const wire::Cycle released = world_.auditor().last_released(controller_);
  if (!operation_->anchor && world_.primary(controller_)) {
    operation_->anchor = world_.status(controller_).anchor;
  }
  const auto prepare = [this, &operation = *operation_](Request& request) {
    const verify::Edition& edition = world_.edition_at(described_.seats[seat_], controller_);
    const Region region = region_of(edition, operation.tag);
    request.edition = edition.id;
    if (operation.id == 0) return prepare_read(request, region);
    const bool forces = operation.force_command != ForceCommand::none;
    prepare_write(request, operation.id, forces ? Bytes() : patch_of(region, operation.value));
    request.anchor = operation.anchor;
    request.force_command = operation.force_command;
    if (forces) request.force_entry = force_on(region, operation.forced);
  };
  const auto answered = [this, number, released](Outcome outcome, const Request& request) {
    const bool done = outcome == Outcome::done;
    if (done && request.kind == Request::Kind::read) {
      world_.auditor().read(
          {controller_, request.scan, request.region.offset, request.bytes, request.edition},
          released);
    }
    if (number != attempt_) return;
    if (outcome == Outcome::forgotten) return end_operation();
    done ? complete(request) : retry();
  };
  world_.host(described_.seats[seat_]).submit({controller_, prepare, patience, answered});
  // Giving up early leaves the request alive on its host, to race with the retry.
  world_.timeline().after(between(random_, patience / 2, 2 * patience), [this, number] {
    if (number == attempt_) retry();
  });
}

void Client::retry() {
  ++attempt_;
  seat_ = (seat_ + 1) % described_.seats.size();
  world_.timeline().after(between(random_, {}, described_.period), [this] { attempt(); });
}

void Client::complete(const Request& request) {
  if (request.kind == Request::Kind::write) {
    if (!request.bytes.empty()) {
      writes_.back().told.confirmed = request.scan;
      world_.auditor().confirmed_values(controller_, request.scan.cycle);
    }
    world_.auditor().confirmed(controller_, request.scan.cycle, request.copies);
    const bool has_spare =
        described_.seats.size() > 2 && world_.layout().get() == &world_.setup().plant;
    world_.auditor().require(request.bytes.empty() || !has_spare || request.copies > 1,
                             "one disk confirmed a write");
  }
  end_operation();
}

void Client::end_operation() {
  ++attempt_;
  operation_.reset();
  world_.timeline().after(between(random_, {}, 4 * described_.period), [this] { begin(); });
}

void Client::report() {
  // A resume may restore writes with scans that no coupler applied, which the checker cannot trace.
  const std::uint32_t resumes = world_.auditor().resumes();
  for (Write& write : writes_) {
    if (write.resumes_before != resumes) write.told.confirmed = {};
    world_.auditor().checker().tell(write.told);
  }
}

std::optional<std::uint32_t> read_tag(World& world, std::uint32_t controller,
                                      std::string_view tag) {
  const std::uint32_t host = world.primary(controller).value_or(0);
  const verify::Edition& edition = world.edition_at(host, controller);
  const Region region = region_of(edition, tag);
  const auto prepare = [&](Request& request) {
    prepare_read(request, region);
    request.edition = edition.id;
  };
  std::uint32_t value = 0;
  const Outcome outcome =
      world.call(host, {controller, prepare, 1s, [&](Outcome /*outcome*/, const Request& request) {
                          std::memcpy(&value, request.bytes.data(), std::min(4U, region.size));
                        }});
  return outcome == Outcome::done ? std::optional(value) : std::nullopt;
}

Outcome write_tag(World& world, std::uint32_t controller, std::string_view tag, std::uint32_t value,
                  replica::RunCommand command) {
  const Region region = region_of(world, controller, tag);
  Bytes bytes(std::min(4U, region.size));
  std::memcpy(bytes.data(), &value, bytes.size());
  const auto prepare = [&](Request& request) {
    prepare_write(request, world.random().next() | 1, patch_of(region, bytes));
    request.command = command;
  };
  return world.call(world.primary(controller).value_or(0), {controller, prepare, 1s});
}

bool force_tag(World& world, std::uint32_t controller, ForceCommand command, std::string_view tag,
               std::uint32_t value) {
  const auto prepare = [&](Request& request) {
    prepare_write(request, world.random().next() | 1, {});
    request.force_command = command;
    request.force_entry = force_on(region_of(world, controller, tag), value);
  };
  bool refused = false;
  const auto answered = [&](Outcome /*outcome*/, const Request& request) {
    refused = request.force_refused;
  };
  return world.call(world.primary(controller).value_or(0), {controller, prepare, 1s, answered}) ==
             Outcome::done &&
         !refused;
}

}  // namespace vplc::sim
