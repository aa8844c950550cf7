#include "deploy/agent/foremost.hpp"

#include <algorithm>
#include <span>

#include "deploy/revision/base64.hpp"
#include "os/clock.hpp"

namespace vplc::deploy {
namespace {

constexpr std::ptrdiff_t kMostTries = 3;

bool is_on_line_of(const Revision& known, const client::HostReport& report) {
  if (report.revision_id.empty()) return report.revision <= known.number;
  return report.revision_id == identity_of(known) ||
         std::ranges::count(known.ancestors, report.revision_id) > 0;
}

std::vector<Runners> grouped(const Revision& known, const client::PlantStatus& status) {
  std::map<std::pair<std::uint64_t, std::string>, Runners> groups;
  for (std::uint32_t host = 0; host < status.hosts.size(); ++host) {
    const std::optional<client::HostReport>& report = status.hosts[host];
    if (!report || is_on_line_of(known, *report)) continue;
    Runners& runners = groups[{report->revision, report->revision_id}];
    runners.head.number = report->revision;
    runners.identity = report->revision_id;
    runners.hosts.push_back(host);
    runners.are_behind = runners.are_behind && report->behind;
  }
  std::vector<Runners> all;
  all.reserve(groups.size());
  for (auto& [revision, runners] : groups) all.push_back(std::move(runners));
  return all;
}

std::span<const std::uint32_t> a_few_of(const Runners& runners) {
  return std::span(runners.hosts).first(std::min(std::ssize(runners.hosts), kMostTries));
}

void ask_for_head(Runners& runners, const client::Client& client, Duration timeout) {
  for (const std::uint32_t host : a_few_of(runners)) {
    const client::Reply reply = client.programs(host, timeout);
    if (!reply.done()) continue;
    Holdings holdings = decode_holdings(reply.values.at(0));
    runners.left = std::move(holdings.left);
    runners.stored_at = std::move(holdings.stored_at);
    runners.calendar = holdings.calendar;
    if (holdings.head) runners.head = std::move(*holdings.head);
    return;
  }
}

}  // namespace

Contender Runners::contender() const {
  return {head, stored_at, calendar.value_or(os::calendar_now()), hosts.size()};
}

Contender contender_of(const Revision& known, const client::PlantStatus& status,
                       const std::string& stored_at) {
  const std::size_t hosts = std::ranges::count_if(status.hosts, [&](const auto& report) {
    return report && report->revision != 0 && is_on_line_of(known, *report);
  });
  return {known, stored_at, os::calendar_now(), hosts};
}

std::vector<Runners> others_than(const Revision& known, const client::Client& client,
                                 const client::PlantStatus& status, Duration timeout) {
  std::vector<Runners> others = grouped(known, status);
  for (Runners& runners : others) ask_for_head(runners, client, timeout);
  return others;
}

std::optional<Runners> ahead_of(const Revision& known, const client::Client& client,
                                const client::PlantStatus& status, Duration timeout) {
  // A machine that cannot read the archive comes here with each command.
  if (std::vector<Runners> all = grouped(known, status); known.number == 0 && all.size() == 1)
    return std::move(all.front());
  const Contender own = contender_of(known, status);
  const bool is_run = own.hosts > 0;
  std::optional<Runners> foremost;
  for (Runners& each : others_than(known, client, status, timeout)) {
    // What no host runs has no say against another line, however late it was recorded.
    const bool is_refused = !is_run && !each.are_behind && !each.head.time.empty() &&
                            each.head.number + known.ancestors.size() >= known.number;
    if (!prevails(each.contender(), own) && !is_refused) continue;
    if (!foremost || prevails(each.contender(), foremost->contender())) foremost = std::move(each);
  }
  return foremost;
}

std::string stored_revision_of(const Runners& runners, const client::Client& client,
                               Duration timeout) {
  for (const std::uint32_t host : a_few_of(runners)) {
    const client::Reply reply = client.description(host, timeout);
    if (reply.done() && reply.values.size() > 1) return from_base64(reply.values[1]);
  }
  return "";
}

}  // namespace vplc::deploy
