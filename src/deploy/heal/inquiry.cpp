#include "deploy/heal/inquiry.hpp"

#include <fmt/core.h>

#include <algorithm>
#include <numeric>
#include <random>

#include "base/error.hpp"
#include "client/credentials.hpp"
#include "client/status.hpp"
#include "deploy/heal/messages.hpp"
#include "deploy/heal/policy.hpp"
#include "deploy/heal/seat_news.hpp"

namespace vplc::deploy {
namespace {

/// A host that has just come back may be behind, so one answer is not enough.
constexpr std::size_t kAnswersWanted = 2;
/// So long it waits for the second, and before it asks more hosts.
constexpr Duration kMoment = std::chrono::milliseconds(50);
/// A deploy is content with so many, since each of them has heard its neighbours.
constexpr std::size_t kMostAnswers = 32;

client::Credentials any_credentials(const plant::Plant& plant) try {
  return client::credentials_of(plant, plant::Access::read_only);
} catch (const InputError&) {
  return client::credentials_of(plant, plant::Access::operate);
}

}  // namespace

bool may_be_amended(const plant::Plant& plant) {
  const auto has_changed = [](const plant::Controller& each) { return each.founding != 0; };
  return plant.level >= Level::k0_8 &&
         (plant.hosts.size() > kFewestSeats || std::ranges::any_of(plant.controllers, has_changed));
}

Findings inquire(const plant::Plant& plant, Asking asking) try {
  const client::Credentials credentials = any_credentials(plant);
  std::vector<std::uint32_t> unasked(plant.hosts.size());
  std::iota(unasked.begin(), unasked.end(), 0);
  std::ranges::shuffle(unasked, std::mt19937(std::random_device()()));
  client::Fetcher fetcher;
  const auto ask = [&](std::size_t count) {
    for (; count > 0 && !unasked.empty(); --count, unasked.pop_back())
      fetcher.start(unasked.back(),
                    fetch_from(plant, credentials, unasked.back(), kAmendmentsPath));
  };
  const std::size_t wanted = asking == Asking::all_hosts ? kMostAnswers : kAnswersWanted;
  const Duration grace = asking == Asking::all_hosts ? 4 * kMoment : kMoment;
  std::size_t batch = wanted;
  ask(batch);
  Findings all;
  // Only time spent waiting counts, since handshakes are this machine's work.
  Duration patience = client::kStatusTimeout;
  for (std::size_t answers = 0;
       answers < wanted && !fetcher.idle() && fetcher.slept() < patience;) {
    const std::optional<client::Fetched> ended = fetcher.wait(Instant::clock::now() + kMoment);
    if (!ended) {
      if (answers == 0) ask(batch = std::min(2 * batch, kMostAnswers));
    } else if (std::optional<Notices> notices = decode_notices(ended->body)) {
      std::ranges::move(notices->amendments, std::back_inserter(all.amendments));
      if (!notices->revision.empty()) all.revisions.insert(notices->revision);
      if (answers++ == 0) patience = fetcher.slept() + grace;
    } else if (ended->end == client::Fetched::End::answered) {
      ++answers;  // It refuses the token, as all will. The command itself tells of that.
    } else {
      ask(1);
    }
  }
  return all;
} catch (const InputError&) {
  return {};
}

std::vector<Amendment> ask_for_amendments(const plant::Plant& plant, Asking asking) {
  return may_be_amended(plant) ? inquire(plant, asking).amendments : std::vector<Amendment>();
}

plant::Plant as_healed(plant::Plant plant) {
  amend(ask_for_amendments(plant, Asking::a_few_hosts), plant);
  return plant;
}

void require_no_news(const plant::Plant& plant, const std::map<std::string, Amendment>& known,
                     const std::map<std::string, Placement>& wanted) {
  const std::vector<Amendment> all = ask_for_amendments(plant, Asking::a_few_hosts);
  if (all.empty()) return;
  plant::Plant now = plant;
  for (const auto& [name, amendment] : amend(all, now)) {
    if (known.contains(name) && !amendment.follows(known.at(name))) continue;
    const Placement planned = layout_of(plant, plant.controllers[plant.controller_index(name)]);
    if (have_same_seats(planned, wanted.at(name))) continue;
    throw std::runtime_error(fmt::format("{}, so the revision was not recorded. Run this again",
                                         seat_news(name, planned, amendment.layout)));
  }
}

}  // namespace vplc::deploy
