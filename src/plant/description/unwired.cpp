#include "plant/description/unwired.hpp"

#include <fmt/format.h>
#include <fnmatch.h>

#include <algorithm>
#include <set>

#include "plant/description/link_programs.hpp"
#include "st/links.hpp"
#include "st/syntax/warning.hpp"
#include "st/types/type.hpp"

namespace vplc::plant {
namespace {

constexpr std::size_t kMostNamed = 5;

bool overlap(Region one, Region other) {
  return std::max(one.offset, other.offset) < std::min(one.end(), other.end());
}

struct Gaps {
  std::uint32_t first = 0;
  std::uint32_t bytes = 0;
};

/// `wired` is in the order of its offsets.
Gaps gaps_in(Region place, const std::vector<Region>& wired) {
  Gaps gaps;
  std::uint32_t at = place.offset;
  const auto skip_to = [&](std::uint32_t end) {
    if (end <= at) return;
    if (gaps.bytes == 0) gaps.first = at;
    gaps.bytes += end - at;
  };
  for (const Region region : wired) {
    if (!overlap(region, place)) continue;
    skip_to(region.offset);
    at = std::max<std::uint32_t>(at, region.end());
  }
  skip_to(place.end());
  return gaps;
}

/// A device's last byte of a block of bits may have some to spare.
bool is_spare_bit(const IoMap& io, bool is_input, std::uint32_t byte, std::uint8_t bit) {
  for (const DeviceMap& device : io.devices) {
    if (has_bit(io.removed, device.coupler)) continue;
    const CouplerMap& coupler = io.couplers[device.coupler];
    std::uint32_t end = (is_input ? coupler.inputs : coupler.outputs).offset;
    for (const ModbusBlock& block : is_input ? device.reads : device.writes) {
      end += block.bytes();
      if (block.holds_bits() && byte + 1 == end) return bit > (block.count - 1) % 8;
    }
  }
  return false;
}

/// Variables, each with its first address that no coupler reaches.
struct Unwired {
  std::vector<std::string> wholly;
  std::vector<std::string> partly;
};

Unwired find_unwired(const Controller& controller, const st::Program& program) {
  const Region inputs = program.inputs();
  const Region outputs = program.outputs();
  std::vector<Region> wired_inputs;
  std::vector<Region> wired_outputs;
  for (const std::size_t number : Bits(controller.io.in_use())) {
    const CouplerMap& coupler = controller.io.couplers[number];
    wired_inputs.push_back(coupler.inputs);
    wired_outputs.push_back(coupler.outputs);
    if (coupler.status_offset) wired_inputs.push_back({*coupler.status_offset, 1});
  }
  for (const IncomingLink& link : controller.links.incoming) {
    for (const std::string& name : {link.to, link.valid}) {
      const Region place = name.empty() ? Region() : program.find_tag(name).region;
      if (overlap(place, inputs))
        wired_inputs.push_back({place.offset - inputs.offset, place.size});
    }
  }
  std::ranges::sort(wired_inputs, {}, &Region::offset);
  std::ranges::sort(wired_outputs, {}, &Region::offset);
  Unwired unwired;
  for (const st::Tag& tag : program.tags()) {
    const bool is_input = overlap(tag.region, inputs);
    if (!is_input && !overlap(tag.region, outputs)) continue;
    const Region place{tag.region.offset - (is_input ? inputs : outputs).offset, tag.region.size};
    const Gaps gaps = gaps_in(place, is_input ? wired_inputs : wired_outputs);
    if (gaps.bytes == place.size || (gaps.bytes > 0 && tag.type->is_scalar())) {
      (gaps.bytes == place.size ? unwired.wholly : unwired.partly)
          .push_back(fmt::format("{} (%{}B{})", tag.name, is_input ? 'I' : 'Q', gaps.first));
    } else if (tag.bit && is_spare_bit(controller.io, is_input, place.offset, *tag.bit)) {
      unwired.wholly.push_back(
          fmt::format("{} (%{}X{}.{})", tag.name, is_input ? 'I' : 'Q', place.offset, *tag.bit));
    }
  }
  return unwired;
}

std::string first_of(const std::vector<std::string>& names) {
  const std::size_t named = std::min(names.size(), kMostNamed);
  return fmt::format("{}{}", fmt::join(std::span(names).first(named), ", "),
                     named < names.size() ? fmt::format(" and {} more", names.size() - named) : "");
}

/// Only `*` is special, and a name covers its parts.
class Patterns {
 public:
  void add(const std::string& pattern) {
    if (pattern.find('*') == std::string::npos) return void(plain_.insert(st::upper(pattern)));
    std::string& escaped = wild_.emplace_back();
    for (const char sign : st::upper(pattern))
      escaped += sign == '*' ? std::string{sign} : std::string{'\\', sign};
  }

  [[nodiscard]] bool cover(const std::string& name) const {
    const std::string key = st::upper(name);
    for (std::size_t end = 0; end != std::string::npos;) {
      end = key.find_first_of(".[", end + 1);
      const std::string whole = key.substr(0, end);
      const auto matches = [&](const std::string& pattern) {
        return fnmatch(pattern.c_str(), whole.c_str(), 0) == 0;
      };
      if (plain_.contains(whole) || std::ranges::any_of(wild_, matches)) return true;
    }
    return false;
  }

 private:
  std::set<std::string> plain_;
  std::vector<std::string> wild_;
};

bool is_linked(const st::Program& program, const std::string& name) {
  return program.links() != nullptr && st::feed_of(program, program.find_tag(name)) != nullptr;
}

/// Gives the test of whether a variable with no address needs none.
auto needs_no_address(const Controller& controller, const st::Program& program) {
  Patterns unwired;
  for (const std::string& pattern : controller.unwired) unwired.add(pattern);
  Patterns sent;
  for (const OutgoingLink& link : controller.links.outgoing) sent.add(link.from);
  const auto inputs = program.unwired_inputs();
  return [&program, unwired, sent,
          inputs = std::set(inputs.begin(), inputs.end())](const std::string& name) {
    return unwired.cover(name) ||
           (inputs.contains(name) ? is_linked(program, name) : sent.cover(name));
  };
}

}  // namespace

std::vector<std::string> warnings_of_code(const Controller& controller,
                                          std::shared_ptr<const st::Program> program) {
  program = with_links(controller, std::move(program));
  return st::lines_of(st::warnings_in(*program), needs_no_address(controller, *program));
}

std::string find_unaddressed(const Controller& controller, const st::Program& program) {
  if (controller.io.couplers.empty() && controller.links.outgoing.empty()) return "";
  std::vector<std::string> names;
  std::ranges::remove_copy_if(program.unwired_inputs(), std::back_inserter(names),
                              needs_no_address(controller, program));
  if (names.empty()) return "";
  return fmt::format(
      "these inputs have no address, so they would keep their saved values for good: {}. Give each "
      "an "
      "address or a link. If one needs none, list it, as in unwired = [\"{}\"]",
      first_of(names), names.front());
}

std::string find_partly_wired(const Controller& controller, const st::Program& program) {
  const std::vector<std::string> names = find_unwired(controller, program).partly;
  if (names.empty()) return "";
  return fmt::format(
      "couplers reach only a part of {}, so its value would be cut. Give it a narrower type, or "
      "the coupler more bytes",
      names.front());
}

std::string warn_of_unwired(const Controller& controller, const st::Program& program) {
  const std::vector<std::string> unwired = find_unwired(controller, program).wholly;
  if (unwired.empty()) return "";
  return fmt::format("{} has no coupler for {}", controller.name, first_of(unwired));
}

}  // namespace vplc::plant
