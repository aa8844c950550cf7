#include "cli/survey.hpp"

#include <fmt/core.h>

#include <algorithm>

#include "deploy/agent/foremost.hpp"
#include "deploy/revision/ancestry.hpp"

namespace vplc::cli {
namespace {

using Timeout = std::function<Duration()>;

constexpr int kMostTries = 3;

Survey look(plant::Plant plant, plant::Access access, const Timeout& timeout) {
  Survey survey{.session = std::make_unique<Session>(deploy::as_healed(std::move(plant)), access)};
  survey.status = survey.session->client.status(timeout());
  return survey;
}

/// One value of the first answer to `call`, from a few of the hosts that run that revision.
std::optional<std::string> ask_any(const client::PlantStatus& status, std::uint64_t revision,
                                   const std::function<client::Reply(std::uint32_t)>& call) {
  int tries = 0;
  for (std::uint32_t host = 0; host < status.hosts.size() && tries < kMostTries; ++host) {
    if (!status.hosts[host] || status.hosts[host]->revision != revision) continue;
    ++tries;
    if (const client::Reply reply = call(host); reply.done() && !reply.values.empty())
      return reply.values.front();
  }
  return std::nullopt;
}

std::optional<deploy::Runners> ahead_of(const deploy::Revision& known, const Survey& survey,
                                        Duration timeout) {
  return deploy::ahead_of(known, survey.session->client, survey.status, timeout);
}

/// An operator's machine cannot read the archive, and any other may have missed a deploy.
std::optional<deploy::Revision> revision_of(const deploy::Runners& hosts, const Survey& survey,
                                            Duration timeout) try {
  return deploy::decode_revision(stored_revision_of(hosts, survey.session->client, timeout));
} catch (const std::runtime_error&) {
  return std::nullopt;
}

std::set<std::string> names_of(const auto& things) {
  std::set<std::string> names;
  for (const auto& each : things) names.insert(each.name);
  return names;
}

bool has_all_of(const plant::Plant& plant, const plant::Plant& other) {
  return std::ranges::includes(names_of(plant.hosts), names_of(other.hosts)) &&
         std::ranges::includes(names_of(plant.controllers), names_of(other.controllers));
}

/// By the word of the hosts that are ahead.
std::string difference(const Survey& survey, const deploy::Runners& ahead, const Timeout& timeout) {
  const plant::Plant& plant = survey.session->plant;
  std::set<std::uint32_t> ids;
  for (const plant::Controller& controller : plant.controllers) ids.insert(controller.id);
  std::set<std::uint32_t> others;
  for (const std::uint32_t host : ahead.hosts) {
    const std::optional<client::HostReport>& report = survey.status.hosts[host];
    if (!report) continue;
    for (const client::SeatReport& seat : report->seats) others.insert(seat.status.controller);
    for (const client::VacantSeat& seat : report->vacant) others.insert(seat.controller);
  }
  std::erase_if(others, [&](std::uint32_t id) { return ids.contains(id); });
  if (!others.empty()) return fmt::format("Controllers that are not known here: {}", others.size());
  const std::optional<std::string> text =
      ask_any(survey.status, ahead.head.number,
              [&](std::uint32_t host) { return survey.session->client.programs(host, timeout()); });
  if (!text) return "It may have other hosts";
  const std::set<std::string> hosts = deploy::decode_holdings(*text).hosts;
  return hosts == names_of(plant.hosts) ? "" : "It has other hosts";
}

/// `first` went by `revision`.
Survey checked(Survey first, const plant::Plant& local, const deploy::Revision& revision,
               plant::Access access, const Timeout& timeout) {
  if (const auto ahead = ahead_of(revision, first, timeout())) {
    if (const auto theirs = revision_of(*ahead, first, timeout());
        theirs && identity_of(*theirs) != identity_of(revision))
      return survey_plant(local, *theirs, access, timeout);
    first.outdated = true;
    const std::string differs = difference(first, *ahead, timeout);
    if (differs.empty()) return first;
    // A deploy may have come between.
    if (const deploy::Revision newest = deploy::newest_known(local);
        newest.number > revision.number && is_later(newest, revision)) {
      return survey_plant(local, newest, access, timeout);
    }
    first.doubt = fmt::format(
        "this may not cover the whole plant. The hosts run revision {}, which this machine cannot "
        "get. {}. Repeat this once it can, or on a machine that has that revision",
        ahead->head.number, differs);
    return first;
  }
  if (!revision.description.empty()) return first;
  const std::string text = ask_any(first.status, revision.number, [&](std::uint32_t host) {
                             return first.session->client.description(host, timeout());
                           }).value_or("");
  if (text.empty() || text == plant::read_text(local.file)) return first;
  plant::Plant theirs = plant::with_hasty_lookups(
      [&] { return deploy::read_beside(local, text, plant::seated_on({})); });
  // What the file has in addition is shown as not yet deployed.
  if (has_all_of(local, theirs)) return first;
  return look(std::move(theirs), access, timeout);
}

}  // namespace

void Survey::require_no_doubt() const {
  if (!doubt.empty()) throw std::runtime_error(doubt);
}

std::optional<std::string> stored_revision_of_hosts(const plant::Plant& local,
                                                    const deploy::Revision& known) {
  const Survey seen = look(deploy::plant_of(known, local, plant::seated_on({})),
                           plant::Access::read_only, [] { return client::kStatusTimeout; });
  const auto ahead = ahead_of(known, seen, client::kCallTimeout);
  if (!ahead) return std::nullopt;
  return stored_revision_of(*ahead, seen.session->client, client::kCallTimeout);
}

plant::Plant whole_plant(const std::string& plant_file) {
  const plant::Plant local = deploy::read_own(plant_file, plant::every_controller).plant;
  const deploy::Revision known = deploy::newest_known(local, deploy::Share{});
  const Timeout timeout = [] { return client::kStatusTimeout; };
  const Survey first = look(deploy::plant_of(known, local, plant::every_controller),
                            plant::Access::read_only, timeout);
  const auto ahead = ahead_of(known, first, client::kCallTimeout);
  if (!ahead) return first.session->plant;
  if (const auto theirs = revision_of(*ahead, first, client::kCallTimeout))
    return deploy::as_healed(deploy::plant_of(*theirs, local, plant::every_controller));
  throw std::runtime_error(fmt::format(
      "the hosts run revision {}, which this machine cannot get. Repeat this on a host's machine",
      ahead->head.number));
}

Known read_known(const std::string& plant_file) {
  const plant::Wanted wanted = plant::seated_on({});
  Known known;
  known.plant = plant::with_hasty_lookups([&] {
    known.local = deploy::read_own(plant_file, wanted).plant;
    known.revision = deploy::revision_in_effect(known.local);
    return deploy::plant_of(known.revision, known.local, wanted);
  });
  return known;
}

Survey survey_plant(const std::string& plant_file, plant::Access access) {
  return survey_plant(read_known(plant_file), access);
}

Survey survey_plant(Known known, plant::Access access) {
  const Timeout timeout = [] { return client::kStatusTimeout; };
  return checked(look(std::move(known.plant), access, timeout), known.local, known.revision, access,
                 timeout);
}

Survey survey_plant(const plant::Plant& local, const deploy::Revision& revision,
                    plant::Access access, const Timeout& timeout) {
  return checked(look(deploy::plant_of(revision, local, plant::seated_on({})), access, timeout),
                 local, revision, access, timeout);
}

}  // namespace vplc::cli
