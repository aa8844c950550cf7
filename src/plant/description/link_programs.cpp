#include "plant/description/link_programs.hpp"

#include <fmt/core.h>

#include <algorithm>

#include "st/declarations.hpp"
#include "st/links.hpp"
#include "st/types/type.hpp"

namespace vplc::plant {
namespace {

bool overlap(const st::LinkEnd& one, const st::LinkEnd& other) {
  return one.region.offset < other.region.end() && other.region.offset < one.region.end() &&
         (one.mask & other.mask) != 0;
}

void about(const IncomingLink& link, const Controller& receiver, const auto& action) {
  try {
    action();
  } catch (const InputError& error) {
    throw LinkError(link.line,
                    fmt::format("link {}: {}", name_of(link, receiver.name), error.what()));
  }
}

st::Tag find_value(const st::Program& program, const std::string& path) {
  st::Tag tag = program.find_tag(path);
  const st::Type& type = *tag.type;
  if (type.is(st::Kind::pointer) || type.is(st::Kind::block) || type.holds_pointers ||
      type.holds_instances) {
    throw InputError(
        fmt::format("{} has a reference or a function block in it. Link its members", tag.name));
  }
  return tag;
}

st::Tag find_target(const st::Program& program, const std::string& path) {
  st::Tag tag = st::before_scan(find_value(program, path));
  if (tag.constant) throw InputError(tag.name + " is a constant");
  return tag;
}

/// See st::Outlet::sent.
std::optional<st::LinkEnd> sent_flag_of(const st::Program& program, const st::Tag& tag) {
  const std::size_t at = tag.name.find(":Message.Request");
  if (at == std::string::npos || st::rules_of(program) < Level::k0_9) return std::nullopt;
  return st::link_end_of(program.find_tag(tag.name.substr(0, at) + ":Sent"));
}

/// The variables that links write, so that none is written by two.
class Targets {
 public:
  void add(const st::Tag& tag) {
    const st::LinkEnd end = st::link_end_of(tag);
    for (const auto& [other, name] : taken_) {
      if (overlap(end, other)) throw InputError(fmt::format("a link already writes {}", name));
    }
    taken_.emplace_back(end, tag.name);
  }

 private:
  std::vector<std::pair<st::LinkEnd, std::string>> taken_;
};

void add_inlet(const IncomingLink& link, const st::Program& program, st::Feed& feed,
               Targets& targets) {
  const st::Tag tag = find_target(program, link.to);
  targets.add(tag);
  st::Inlet inlet{.key = st::wanted_key_of(program, link.from, tag),
                  .name = tag.name,
                  .own_key = st::link_key_of(tag.name, tag),
                  .end = st::link_end_of(tag),
                  .watchdog = link.watchdog,
                  .vital = link.is_vital()};
  if (!link.substitute.empty()) inlet.substitute = program.parse(tag, link.substitute);
  if (!link.initial.empty()) inlet.initial = program.parse(tag, link.initial);
  auto place = feed.inlets.end();
  if (!link.valid.empty()) {
    const st::Tag flag = find_target(program, link.valid);
    if (!flag.type->is(st::Kind::boolean)) {
      throw InputError(
          fmt::format("`valid` must be a BOOL, and {} is {}", flag.name, flag.type_name));
    }
    inlet.valid = st::link_end_of(flag);
    inlet.valid_name = flag.name;
    place = std::ranges::find(feed.inlets, inlet.valid, &st::Inlet::valid);
    if (place == feed.inlets.end()) targets.add(flag);
  }
  feed.inlets.insert(place, std::move(inlet));
  std::size_t bytes = 0;
  for (const st::Inlet& each : feed.inlets) bytes += each.end.region.size;
  if (bytes > kMaxLinkedBytes) {
    throw InputError(
        fmt::format("the links from one controller carry at most {} KB", kMaxLinkedBytes >> 10));
  }
}

void refuse_wired(const st::Tag& tag, const st::Program& program, const IoMap& io) {
  const auto is_in = [&](Region part) {
    const Region area = program.inputs();
    const Region place{area.offset + part.offset, part.size};
    return overlap(st::link_end_of(tag), {place}) && overlap(st::link_end_of(tag), {area}) &&
           part.size > 0;
  };
  for (const std::size_t index : Bits(io.in_use())) {
    const CouplerMap& coupler = io.couplers[index];
    if (is_in(coupler.inputs) || (coupler.status_offset && is_in({*coupler.status_offset, 1}))) {
      throw InputError(fmt::format("{} is an input of coupler '{}'", tag.name, coupler.name));
    }
  }
}

}  // namespace

std::string name_of(const IncomingLink& link, std::string_view receiver) {
  return fmt::format("{}.{} -> {}.{}", link.sender, link.from, receiver, link.to);
}

std::shared_ptr<const st::Program> with_links(const Controller& controller,
                                              std::shared_ptr<const st::Program> program) {
  if (controller.links.empty()) return program;
  st::Links links;
  for (const auto& [path, line] : controller.links.outgoing) {
    try {
      const st::Tag tag = find_value(*program, path);
      links.outlets.push_back({.key = st::link_key_of(path, tag),
                               .end = st::link_end_of(tag),
                               .sent = sent_flag_of(*program, tag)});
      if (const std::uint64_t named = st::named_key_of(path, tag);
          named != links.outlets.back().key)
        links.outlets.push_back({.key = named, .end = st::link_end_of(tag), .is_alias = true});
    } catch (const InputError& error) {
      throw LinkError(line,
                      fmt::format("link from {}.{}: {}", controller.name, path, error.what()));
    }
  }
  Targets targets;
  for (const IncomingLink& link : controller.links.incoming) {
    if (links.feeds.empty() || links.feeds.back().name != link.sender) {
      links.feeds.push_back(
          {link.sender, controller_id(link.sender), link.senders_period, link.ring});
    }
    about(link, controller, [&] { add_inlet(link, *program, links.feeds.back(), targets); });
  }
  return st::with_links(program, std::move(links));
}

void check_links(const Controller& controller,
                 const std::function<const st::Program&(const std::string&)>& program_of) {
  for (const IncomingLink& link : controller.links.incoming) {
    about(link, controller, [&] {
      const st::Program& program = program_of(controller.name);
      const st::Tag from = find_value(program_of(link.sender), link.from);
      const st::Tag to = find_target(program, link.to);
      if (st::link_type_of(from) != st::link_type_of(to)) {
        throw InputError(from.type_name == to.type_name
                             ? fmt::format("the two programs declare {} differently", to.type_name)
                             : fmt::format("{} is {}, but {} is {}", from.name, from.type_name,
                                           to.name, to.type_name));
      }
      if (!st::offers_key(link.from, from, st::wanted_key_of(program, link.from, to))) {
        throw InputError(fmt::format(
            "the elements of {} have the names of an enumeration, and those of {} have others or "
            "none. Give both the same bounds, or give the receiver's as numbers",
            to.name, from.name));
      }
      refuse_wired(to, program, controller.io);
      if (!link.valid.empty()) refuse_wired(program.find_tag(link.valid), program, controller.io);
    });
  }
}

}  // namespace vplc::plant
