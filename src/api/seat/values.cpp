#include "api/seat/values.hpp"

#include <fmt/core.h>

#include "api/backup.hpp"
#include "api/seat/controls.hpp"
#include "api/seat/intent.hpp"
#include "api/tag_value.hpp"
#include "base/error.hpp"
#include "replica/calls/shown_forces.hpp"
#include "st/image/tags.hpp"
#include "st/links.hpp"
#include "st/task_runs.hpp"
#include "wire/patch.hpp"

namespace vplc::api {
namespace {

using Kind = replica::Request::Kind;

/// The link would overwrite that part before the program saw it.
void require_no_link(const st::Program& program, const st::Tag& tag, ByteView patches) {
  for (wire::Reader reader(patches); program.links() != nullptr && reader.more();) {
    wire::Patch patch;
    reader(patch);
    const Region region{patch.offset, static_cast<std::uint32_t>(patch.bytes.size())};
    if (const std::string* part = st::linked_within(program, {region, patch.mask})) {
      throw InputError(fmt::format("{} cannot be given this value: a link writes {}. Leave it out",
                                   tag.name, *part));
    }
  }
}

st::Tag writable_tag(const st::Program& program, const std::string& name) {
  st::Tag tag = program.find_tag(name);
  if (!tag.writable) {
    throw InputError(tag.name + " cannot be written: it is an input, a constant or a reference");
  }
  if (const st::Feed* feed = st::feed_of(program, tag)) {
    throw InputError(fmt::format("{} cannot be written: a link from {} writes it. It can be forced",
                                 tag.name, feed->name));
  }
  return tag;
}

/// Spans the addresses of the inputs that are wired to parts of these tags.
Region inputs_within(const std::vector<st::Tag>& tags) {
  std::uint32_t first = UINT32_MAX;
  std::uint32_t end = 0;
  for (const st::Tag& tag : tags) {
    for (const st::Twin& twin : tag.twins) {
      if (!twin.is_input || twin.member.end() <= tag.region.offset ||
          twin.member.offset >= tag.region.end())
        continue;
      first = std::min(first, twin.address);
      end = std::max(end, twin.address + twin.member.size);
    }
  }
  return first < end ? Region{first, end - first} : Region{};
}

/// A force would put its own value back in the scan of the restore.
void name_forced_values(const st::Program& program, std::span<const replica::Force> forces,
                        Restoration& found) {
  if (forces.empty()) return;
  Bytes image(program.initial_image().size());
  for (const replica::Force& force : forces) {
    const ByteView held(reinterpret_cast<const std::uint8_t*>(&force), sizeof force);
    replica::apply_forces(held, image, [](Region) {});
  }
  wire::apply_patches(found.patches, image, [](Region) {});
  for (const replica::Force& force : forces) {
    const auto agree = [&](std::uint8_t forced, std::uint8_t saved) {
      return ((forced ^ saved) & force.mask) == 0;
    };
    if (std::ranges::equal(std::span(force.value).first(force.size),
                           ByteView(image).subspan(force.offset, force.size), agree))
      continue;
    const std::string name(force.name.begin(), std::ranges::find(force.name, '\0'));
    found.misfits.push_back(name + " is forced to another value. Release that force first");
  }
}

}  // namespace

client::Reply list_tags(SeatVisit& visit) {
  client::Reply reply{.result = client::Result::done};
  for (const st::Tag& tag : visit.program().tags()) {
    reply.tags.push_back({tag.name, tag.type_name, tag.retained, tag.writable, tag.constant});
  }
  return reply;
}

client::Reply read_tags(SeatVisit& visit) {
  std::vector<st::Tag> tags;
  const auto request = visit.new_request(Kind::read);
  std::size_t bytes = 0;
  for (const std::string& name : visit.call().tags) {
    st::Tag& tag = tags.emplace_back(visit.program().find_tag(name));
    st::require_own_value(tag);
    // Only a scan copies an input to its member, and wiring is checked with the program stopped.
    if (!tag.writable) tag = st::before_scan(tag);
    const Region region = tag.region;
    request->more_regions.push_back(region);
    bytes += region.size;
  }
  client::check_tag_bytes(bytes);
  const Region inputs = inputs_within(tags);
  if (inputs.size != 0) request->more_regions.push_back(inputs);
  request->bytes.resize(bytes + inputs.size);
  if (!tags.empty() && !tags.front().twins.empty()) request->forces.resize(replica::kMaxForces);
  client::Reply reply = visit.perform(request);
  if (!reply.done()) return reply;
  ByteSpan rest = request->bytes;
  const ByteView last = rest.subspan(bytes, inputs.size);
  const st::Piece present{inputs.offset, UINT8_MAX, {last.begin(), last.end()}};
  for (const st::Tag& tag : tags) {
    if (inputs.size != 0) st::show_in_members(present, tag, rest);
    replica::show_forces(request->forces, tag, rest);
    reply.values.push_back(visit.program().format(tag, rest.first(tag.region.size)));
    rest = rest.subspan(tag.region.size);
  }
  return reply;
}

std::optional<client::Reply> prepare_write(const SeatVisit& visit, replica::Request& request) {
  const client::Call& call = visit.call();
  const std::vector<client::Assignment> assignments =
      call.verb == client::Verb::write
          ? std::vector<client::Assignment>{{call.tags.front(), call.value}}
          : client::assignments_in(call.value);
  request.bytes = patches_of(visit.program(), assignments);
  find_intent(visit, request);
  return refusal_if_behind(visit, request, assignments);
}

client::Reply write_tags(SeatVisit& visit) {
  const auto request = visit.new_request(Kind::write);
  if (const std::optional<client::Reply> refusal = prepare_write(visit, *request)) return *refusal;
  client::Reply reply = visit.submit(request, [&] { return visit.perform(request); });
  if (!reply.done()) return reply;
  visit.await_seat([&] { return visit.shows_stop_of(*request); });
  visit.place_stop_of(*request, reply);
  return reply;
}

Bytes patches_of(const st::Program& program, const std::vector<client::Assignment>& assignments) {
  Bytes patches;
  std::size_t bytes = 0;
  for (const auto& [name, value] : assignments) {
    const st::Tag tag = writable_tag(program, name);
    client::check_tag_bytes(bytes += tag.region.size);
    const std::size_t start = patches.size();
    append_value(patches, tag, value);
    require_no_link(program, tag, ByteView(patches).subspan(start));
  }
  return patches;
}

client::Reply back_up(SeatVisit& visit) {
  Bytes image;
  SeatVisit::SameScan scan;
  client::Reply reply = visit.fetch_image(image, &scan);
  if (!reply.done()) return reply;
  const st::Tag all{.region = {0, static_cast<std::uint32_t>(image.size())},
                    .twins = visit.program().twins()};
  replica::show_forces(scan.forces, all, image);
  reply.values = {format_backup(visit.program(), image, scan.time)};
  if (visit.seat().forces > 0)
    reply.message = "It has forces. A forced value is saved like any other";
  if (st::has_run_flag(image, st::kMidRun)) {
    reply.message += reply.message.empty() ? "" : ". ";
    reply.message +=
        "It is in the middle of a task's run, so the backup has only a part of what that run "
        "writes. ";
    reply.message +=
        visit.may_never_rest()
            ? "Its event tasks can be held back only after a deploy with the rules of 0.9"
            : "To have all of it, repeat the backup while the controller runs";
  }
  return reply;
}

client::Reply restore(SeatVisit& visit) {
  if (const auto owner = other_owner(visit.call().value, visit.controller().name)) {
    throw InputError(
        fmt::format("this is a backup of {}. To restore it into {}, delete its first line", *owner,
                    visit.controller().name));
  }
  const auto clock = visit.new_request(Kind::read);
  clock->forces.resize(replica::kMaxForces);
  if (client::Reply reply = visit.perform(clock); !reply.done()) return reply;
  Restoration found = read_backup(visit.program(), visit.call().value, clock->time);
  name_forced_values(visit.program(), clock->forces, found);
  if (found.values == 0 || (!found.misfits.empty() && visit.call().verb == client::Verb::restore)) {
    throw InputError(found.refusal());
  }
  const auto request = visit.new_request(Kind::write);
  request->between_runs = true;
  request->bytes = found.patches;
  request->moments = found.moments;
  request->time = clock->time;
  request->intent.starts = gives_a_start(visit, found.patches);
  release_buttons(visit, request->bytes);
  // A run that an operator has stopped would go on with what it read before the restore.
  if (!st::sliced_tasks_of(visit.program()).empty())
    wire::append_patch(request->bytes, {st::kRunFlagsAt, st::kMidRun, Bytes{0}});
  const client::Reply reply = visit.submit(request, [&] { return visit.perform(request); });
  return visit.confirm_on_two_disks(saying(reply, found.summary()), "restore");
}

}  // namespace vplc::api
