#include "api/online_change.hpp"

#include <fmt/format.h>

#include <deque>

#include "api/forces.hpp"
#include "deploy/agent/full_disk.hpp"
#include "deploy/agent/installer.hpp"
#include "deploy/plan/kept_forces.hpp"
#include "deploy/rollout/hold.hpp"
#include "host/spec.hpp"

namespace vplc::api {
namespace {

client::Reply refusal(std::string why) {
  return {.result = client::Result::refused, .message = std::move(why)};
}

/// Whatever `action` throws comes before any change, so it is a refusal.
client::Reply with_installer(const Backend& backend,
                             const std::function<client::Reply(deploy::Installer&)>& action) {
  if (backend.installer() == nullptr) return refusal("this host follows no revisions");
  try {
    return action(*backend.installer());
  } catch (const std::exception& error) {
    return refusal(error.what());
  }
}

/// Many controllers share a program, and planning takes longer than the rest of a change.
st::CarryPlan plan_between(const std::shared_ptr<const st::Program>& from,
                           const std::shared_ptr<const st::Program>& to) {
  struct Known {
    std::weak_ptr<const st::Program> from;
    std::weak_ptr<const st::Program> to;
    st::CarryPlan plan;
  };
  constexpr std::size_t kMostKnown = 8;
  static std::mutex mutex;
  static std::deque<Known> known;
  const std::scoped_lock lock(mutex);
  for (const Known& each : known) {
    if (each.from.lock() == from && each.to.lock() == to) return each.plan;
  }
  if (known.size() == kMostKnown) known.pop_front();
  known.push_back({from, to, st::plan_online_change(*from, *to)});
  return known.back().plan;
}

std::string and_more(std::size_t count) {
  return count > 1 ? fmt::format(" and {} more", count - 1) : "";
}

}  // namespace

void add_program_alarms(const deploy::Installer& installer, client::HostReport& report) {
  report.revision = installer.number();
  report.revision_id = installer.revision_id();
  report.description_id = installer.description_id();
  if (const std::uint64_t missed = installer.missed_revision(); missed != 0) {
    report.behind = true;
    report.alarms.push_back(fmt::format(
        "it lacks revision {}, which the plant runs, so it starts and changes no program", missed));
  }
  if (installer.is_refused_by_disk()) report.alarms.emplace_back(deploy::kDiskRefusesRevision);
  if (!installer.unheeded_data().empty()) {
    report.alarms.push_back(
        fmt::format("it does not save in the deployed `data` folder {}, since this machine's "
                    "description lacks that key. Add it, and move the folder",
                    installer.unheeded_data()));
  }
  if (installer.has_odd_map()) {
    report.alarms.emplace_back(
        "its description exposes other tags than that of other hosts, so it serves no panel and no "
        "MQTT. Restart it, or deploy");
  }
  if (installer.ignores_its_file()) {
    report.alarms.emplace_back(
        "its description differs from that of the running hosts, so it goes by theirs. Deploy the "
        "edit, or undo it");
  }
  if (const std::vector<std::string> left = installer.left_seats(); !left.empty()) {
    report.alarms.push_back(fmt::format(
        "it takes no seat of {}{} until a running host gives it the program. Or run `vplc deploy`",
        left.front(), and_more(left.size())));
  }
  for (const auto& [name, cause] : installer.refusals()) {
    report.refused[plant::controller_id(name)] = cause;
    report.alarms.push_back(fmt::format(
        "{} does not start until you mend and deploy it, and keeps its stored values: {}", name,
        cause));
  }
  for (const auto& [name, losses] : installer.unaccepted_losses()) {
    report.alarms.push_back(fmt::format(
        "{} does not start, since its program would lose stored values ({}{}). Undo the edit, or "
        "give them up with --accept-loss",
        name, losses.front(), and_more(losses.size())));
  }
  const std::vector<deploy::Laggard> laggards = installer.laggards();
  if (laggards.empty()) return;
  for (const deploy::Laggard& each : laggards)
    report.outdated.insert(plant::controller_id(each.name));
  report.alarms.push_back(fmt::format(
      "it runs {}{} with an older program than that of revision {}. If this lasts, `vplc deploy` "
      "says why",
      laggards.front().name, and_more(laggards.size()), installer.number()));
}

client::Reply report_programs(const Backend& backend, bool is_being_prepared) {
  return with_installer(backend, [&](const deploy::Installer& installer) {
    return client::Reply{.result = client::Result::done,
                         .values = {deploy::encode(installer.holdings(is_being_prepared))}};
  });
}

client::Reply report_description(const Backend& backend, bool may_deploy) {
  return with_installer(backend, [&](deploy::Installer& installer) {
    // A deploy begins with this call. A mere reader must not make the host wait for one.
    if (may_deploy) installer.note_attendance();
    return client::Reply{
        .result = client::Result::done,
        .values = {installer.own_description().value_or(""), installer.revision_for_commands()}};
  });
}

client::Reply record(const Backend& backend, const deploy::Submission& submission) {
  return with_installer(backend, [&](deploy::Installer& installer) {
    try {
      installer.record(submission);
    } catch (const deploy::ArchiveDown& error) {
      return client::Reply{.result = client::Result::unknown, .message = error.what()};
    }
    return client::Reply{.result = client::Result::done};
  });
}

client::Reply hold(const Backend& backend, const plant::Plant& plant, const client::Call& call) {
  return with_installer(backend, [&](const deploy::Installer& installer) {
    return deploy::hold(
        plant, [&] { return installer.own(); }, call.value, call.holder);
  });
}

client::Reply prepare(const Backend& backend, std::uint64_t revision) {
  return with_installer(backend, [&](deploy::Installer& installer) {
    installer.note_attendance();
    installer.reach(revision);
    installer.keep_code();
    return client::Reply{.result = client::Result::done};
  });
}

client::Reply plan_change(const Backend& backend, const plant::Controller& controller,
                          std::uint64_t revision, const plant::Loaded& running,
                          replica::Request& request) {
  return with_installer(backend, [&](deploy::Installer& installer) {
    const std::optional<deploy::Target> target = installer.target(revision, controller.name);
    if (!target) return refusal("that revision does not have " + controller.name);
    const plant::Loaded& next = target->loaded;
    replica::ProgramChange& change = request.change.emplace(replica::ProgramChange{
        host::edition_of(next).id, plan_between(running.program, next.program)});
    if (change.to == request.edition) return client::Reply{.result = client::Result::done};
    // The call's own plant may be older than the revision.
    const std::shared_ptr<const plant::Plant> plant = installer.plant();
    const IoMap& io = plant->controllers[plant->controller_index(controller.name)].io;
    const deploy::OnlineChange outlived{
        *running.program, *next.program, io,
        io.driven_by(next.rewired) & ~io.driven_by(running.rewired)};
    client::Reply forced;
    for (const replica::Force& force : request.forces) {
      add_force(*running.program, force, forced);
      const std::string& tag = forced.tags.back().name;
      const std::string& value = forced.values.back();
      if (const auto objection = deploy::objection_to_force(outlived, tag, value))
        return refusal(controller.name + ' ' + *objection);
      // By its text, since the names of an enumeration may have other numbers now.
      request.carried_forces.push_back(force_on(*next.program, next.program->find_tag(tag), value));
    }
    change.plan.give_up_steps(
        [&](const std::string& loss) { return target->consent.losses.contains(loss); });
    if (const auto risks = target->consent.beyond(change.plan.risks()); !risks.empty()) {
      installer.note_lack_of_consent();
      return refusal("no deploy with --accept-loss has shown that " + risks.front());
    }
    return client::Reply{.result = client::Result::done};
  });
}

}  // namespace vplc::api
