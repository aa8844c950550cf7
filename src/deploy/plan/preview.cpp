#include "deploy/plan/preview.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <future>

#include "st/carry_plan.hpp"
#include "st/drives.hpp"
#include "st/image/namesakes.hpp"
#include "st/runtime/temporary_folder.hpp"
#include "st/study.hpp"

namespace vplc::deploy {
namespace {

constexpr std::size_t kMostNames = 6;

std::string describe_links(const plant::Links& from, const plant::Links& to) {
  const auto line = [](char sign, const plant::IncomingLink& link) {
    return fmt::format("  {} link from {}.{} to {}\n", sign, link.sender, link.from, link.to);
  };
  const auto namesake = [](const plant::Links& links, const plant::IncomingLink& wanted) {
    return std::ranges::find_if(links.incoming, [&](const plant::IncomingLink& link) {
      return link.sender == wanted.sender && link.from == wanted.from && link.to == wanted.to;
    });
  };
  std::string text;
  for (const plant::IncomingLink& link : to.incoming) {
    const auto old = namesake(from, link);
    if (old == from.incoming.end() || *old != link) {
      text += line(old == from.incoming.end() ? '+' : '~', link);
    }
  }
  for (const plant::IncomingLink& link : from.incoming) {
    if (namesake(to, link) == to.incoming.end()) text += line('-', link);
  }
  if (from.outgoing != to.outgoing) text += "  the variables that links take from it\n";
  return text;
}

std::string describe_sources(const Sources& from, const Sources& to) {
  std::string text;
  for (const auto& file : to.files) {
    if (std::ranges::count(from.files, file) == 0) text += fmt::format("  file {}\n", file.first);
  }
  if (text.empty() && from.files != to.files) text += "  the list of files\n";
  if (from.program_name != to.program_name) text += "  which PROGRAM runs\n";
  if (from.step_budget != to.step_budget) text += "  the step budget\n";
  if (from.dialect.slices != to.dialect.slices) text += "  the slices of its tasks\n";
  if (from.dialect.addresses != to.dialect.addresses) text += "  what its addresses count\n";
  if (from.dialect.wired_tags != to.dialect.wired_tags) text += "  the addresses of its tags\n";
  if (from.dialect.left_out != to.dialect.left_out) text += "  the tasks that are left out\n";
  if (from.dialect.tool != to.dialect.tool) text += "  the tool whose meanings its files have\n";
  if (from.dialect.order != to.dialect.order) text += "  the order of its rungs\n";
  if (from.dialect.strings != to.dialect.strings) {
    text += "  the bytes of its text outside ASCII, which a string that is carried over keeps\n";
  }
  if (from.initial_values != to.initial_values) {
    text += "  initial values, which a variable that is carried over does not take\n";
  }
  return text + describe_links(from.links, to.links);
}

/// The places that the rules of one side's revision give another meaning than those of the other's.
std::string describe_rules(const st::Program& from, const st::Program& to) {
  const Level before = st::origin_of(from).options.dialect.rules;
  const Level after = st::origin_of(to).options.dialect.rules;
  if (before == after) return "";
  if (from.fingerprint() == to.fingerprint())
    return fmt::format("  the same program, now under the rules of {}\n", name_of(after));
  std::string text = fmt::format("  compiled by the rules of {}, and no longer by those of {}\n",
                                 name_of(after), name_of(before));
  for (const Level since : {Level::k0_8, Level::k0_9}) {
    if ((before >= since) == (after >= since)) continue;
    const std::string mark = st::mark_of_rule(since);
    for (std::string_view line : (after > before ? to : from).changes()) {
      if (!line.ends_with(mark)) continue;
      line.remove_suffix(mark.size());
      line.remove_prefix(line.rfind('/', line.find(": ")) + 1);
      text += fmt::format("  > {}{}\n", after > before ? "" : "undone at ", line);
    }
  }
  return text;
}

std::string describe_variables(const st::Program& from, const st::Program& to) {
  const std::vector<st::Tag> before = from.tags();
  const std::vector<st::Tag> after = to.tags();
  const auto namings = [](const std::vector<st::Tag>& tags) {
    std::vector<st::Naming> all;
    all.reserve(tags.size());
    for (const st::Tag& tag : tags) all.push_back(st::naming_of(tag));
    return all;
  };
  const auto successors = st::find_successors(namings(before), namings(after));
  std::vector<const st::Tag*> forerunners(after.size());
  std::string gone;
  for (std::size_t at = 0; at < before.size(); ++at) {
    if (const std::optional<std::size_t> next = successors[at]) {
      forerunners[*next] = &before[at];
    } else {
      gone += fmt::format("  - {}\n", before[at].name);
    }
  }
  std::string text;
  for (std::size_t at = 0; at < after.size(); ++at) {
    const st::Tag& tag = after[at];
    const st::Tag* const old = forerunners[at];
    if (old == nullptr) {
      text += fmt::format("  + {} : {}\n", tag.name, tag.type_name);
    } else if (old->type_name != tag.type_name) {
      text += fmt::format("  ~ {} : {}, was {}\n", tag.name, tag.type_name, old->type_name);
    } else if (old->retained != tag.retained) {
      text += fmt::format("  ~ {} is {} retained\n", tag.name, tag.retained ? "now" : "no longer");
    }
  }
  return text + gone;
}

struct Comparison {
  std::string text;
  std::vector<std::string> risks;
  std::vector<st::RemovedStep> removed_steps;
};

Comparison describe_programs(const st::Program& from, const st::Program& to, bool ends_run,
                             bool is_off) {
  const st::CarryPlan plan = st::plan_online_change(from, to);
  Comparison found{describe_rules(from, to) + describe_variables(from, to), plan.risks(),
                   plan.removed_steps()};
  for (const std::string& axis : st::rewired_axes(from, to)) {
    found.text += fmt::format(
        "  ~ the axis {} gets other addresses, so it stops and needs a reset if it has power\n",
        axis);
  }
  if (is_off) found.risks.clear();
  if (ends_run || is_off) {
    for (const std::string& risk : st::warm_restart(from, to).risks()) {
      if (std::ranges::count(found.risks, risk) == 0) found.risks.push_back(risk);
    }
  }
  for (const std::string& risk : found.risks) found.text += fmt::format("  ! {}\n", risk);
  return found;
}

std::string heading(const std::vector<std::string>& names) {
  const std::size_t shown = std::min(names.size(), kMostNames);
  return fmt::format("{}{}:\n", fmt::join(std::span(names).first(shown), ", "),
                     shown < names.size() ? fmt::format(" and {} more", names.size() - shown) : "");
}

}  // namespace

Preview preview(const plant::Plant& earlier, const plant::Plant& plant, const Revision& from,
                const Revision& to, const std::vector<std::string>& rebuilt, bool is_off) {
  std::vector<std::uint32_t> changed;
  for (std::uint32_t index = 0; index < plant.controllers.size(); ++index) {
    const auto next = to.controllers.find(plant.controllers[index].name);
    if (next == to.controllers.end()) continue;
    const auto old = from.controllers.find(next->first);
    if (old == from.controllers.end() || old->second != next->second) changed.push_back(index);
  }
  // A program is compiled for its period, which may change with it.
  std::map<std::string_view, std::uint32_t> earlier_indexes;
  for (const std::uint32_t index : earlier.all_controllers()) {
    earlier_indexes[earlier.controllers[index].name] = index;
  }
  std::vector<std::uint32_t> replaced;
  for (const std::uint32_t index : changed) {
    const auto found = earlier_indexes.find(plant.controllers[index].name);
    if (found != earlier_indexes.end()) replaced.push_back(found->second);
  }
  const st::TemporaryFolder old_folder;
  const st::TemporaryFolder new_folder;
  auto old_side = std::async(std::launch::async, [&] {
    return compile_accepted(earlier, from, replaced, old_folder.path());
  });
  const auto new_side = compile_programs(plant, to, changed, new_folder.path());
  const auto before = old_side.get();
  Preview whole;
  std::map<std::tuple<const st::Program*, const st::Program*, bool>, Comparison> known;
  std::map<std::string, std::vector<std::string>> paragraphs;
  for (const auto& [name, after] : new_side) {
    if (!before.contains(name)) {
      paragraphs[from.controllers.contains(name)
                     ? "  not compared: this release refuses its old program\n"
                     : "  not compared: no revision has it, and none of its hosts answers\n"]
          .push_back(name);
      continue;
    }
    const st::Program& old = *before.at(name);
    const bool ends_run = std::ranges::count(rebuilt, name) > 0;
    const auto [entry, fresh] = known.try_emplace({&old, after.get(), ends_run});
    if (fresh) entry->second = describe_programs(old, *after, ends_run, is_off);
    for (const std::string& risk : entry->second.risks) whole.losses[name].insert(risk);
    whole.programs[name] = {before.at(name), after};
    whole.removed_steps[name] = entry->second.removed_steps;
    paragraphs[describe_sources(from.controllers.at(name), to.controllers.at(name)) +
               entry->second.text]
        .push_back(name);
  }
  paragraphs.erase("");  // Only their couplers change.
  for (const auto& [text, names] : paragraphs) whole.text += heading(names) + text;
  return whole;
}

}  // namespace vplc::deploy
