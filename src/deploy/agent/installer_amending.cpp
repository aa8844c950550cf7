// The part of Installer that follows amendments, which change seats within one revision.
#include <algorithm>
#include <utility>

#include "base/error.hpp"
#include "client/client.hpp"
#include "client/credentials.hpp"
#include "client/limits.hpp"
#include "deploy/agent/installer.hpp"
#include "deploy/heal/messages.hpp"
#include "deploy/revision/layout.hpp"
#include "deploy/revision/packing.hpp"
#include "os/clock.hpp"

namespace vplc::deploy {
namespace {

/// Those whose seats or links the host has. If it is none of them, its lanes need not hear of it.
bool concerns(const plant::Plant& plant, std::uint32_t host,
              const std::map<std::string, Amendment>& amended) {
  return std::ranges::any_of(plant.controllers, [&](const plant::Controller& each) {
    const auto is_amended = [&](const plant::IncomingLink& link) {
      return amended.contains(link.sender);
    };
    return each.seat_of(host) &&
           (amended.contains(each.name) || std::ranges::any_of(each.links.incoming, is_amended));
  });
}

}  // namespace

void Installer::take_up_amendments() {
  if (amended_to_ == notices_.stamp()) return;
  const Notices news = notices_.since(amended_to_);
  if (!news.amendments.empty()) {
    const std::scoped_lock work(work_mutex_);
    const std::shared_ptr<const plant::Plant> now = plant();
    const std::uint32_t self = now->host_index(host_name_);
    const auto next = std::make_shared<plant::Plant>(*now);
    const std::map<std::string, Amendment> amended = amend(news.amendments, *next);
    const auto is_left_out = [&](const std::string& name) {
      return std::ranges::binary_search(now->ids_left_out, plant::controller_id(name));
    };
    if (seated_in(*next) != seated_in(*now) ||
        std::ranges::any_of(naming(news.amendments, host_name_), is_left_out)) {
      try {
        reseat();
      } catch (const std::exception&) {
        if (std::exchange(followed_to_, news.stamp) != news.stamp) follow_without_new_seats(next);
        throw;
      }
    } else {
      if (concerns(*next, self, amended)) host_->reshape(*next, self, true);
      const std::scoped_lock lock(mutex_);
      plant_ = next;
    }
  }
  amended_to_ = news.stamp;
}

void Installer::follow_without_new_seats(const std::shared_ptr<plant::Plant>& next) {
  const std::vector<std::uint32_t> had = seated_in(*plant());
  for (const std::uint32_t index : seated_in(*next)) {
    if (std::ranges::count(had, index) > 0) continue;
    Placement layout = layout_of(*next, next->controllers[index]);
    std::ranges::replace(layout.seats, host_name_, std::string());
    put(layout, *next, next->controllers[index]);
  }
  // It could not give up a seat, which its lanes must go on finding in the plant.
  if (seated_in(*next) != had) return;
  const std::scoped_lock lock(mutex_);
  plant_ = next;
}

void Installer::reseat() {
  Share with_layout = share();
  with_layout.layout.clear();
  const Revision revision = kept_->get(number_, with_layout);
  const auto whole = std::make_shared<plant::Plant>(*plant_for(revision));
  borrow_gained_programs(revision, *whole);
  std::shared_ptr<const plant::Plant> next = whole;
  std::map<std::string, LeftSeat> untaken = leave_seats(revision, next);
  next = narrowed(next, untaken);
  host_->reshape(*next, next->host_index(host_name_));
  {
    const std::scoped_lock lock(mutex_);
    plant_ = next;
    untaken_seats_ = std::move(untaken);
  }
  if (number_ == 0) return release_seats();
  take_up(revision, true);
  // It may be the only host left to give them to the next newcomer.
  for (const std::string& id : code_in_use()) std::ignore = find_code(id);
}

void Installer::borrow_gained_programs(const Revision& revision, plant::Plant& next) {
  Revision own;
  std::map<std::string, Revision> by_issuer;
  for (const std::uint32_t index : seated_in(next)) {
    plant::Controller& controller = next.controllers[index];
    const std::string& name = controller.name;
    if (revision.controllers.contains(name) || refusals_.contains(name)) continue;
    if (host_->loaded(controller.id) != nullptr && unrecorded_.controllers.contains(name)) {
      own.take(unrecorded_, name);
      continue;
    }
    // The files may have been edited since the plant started.
    const std::string issuer = notices_.amendment_of(controller).value_or(Amendment()).issuer;
    const auto [theirs, is_unasked] = by_issuer.try_emplace(issuer);
    if (is_unasked && std::ranges::count(next.hosts, issuer, &plant::Host::name) > 0) {
      const client::Reply reply = client::Client(next, plant::Access::read_only)
                                      .programs(next.host_index(issuer), client::kSilenceTimeout);
      if (reply.done()) theirs->second = decode_holdings(reply.values.at(0)).unrecorded;
    }
    if (theirs->second.controllers.contains(name)) {
      own.take(theirs->second, name);
      apply(own, folder_, {&controller, 1});
      continue;
    }
    try {
      own.take_files(next, {index});
    } catch (const InputError&) {
      // See `leave_seats`.
    }
  }
  const std::scoped_lock lock(mutex_);
  unrecorded_ = std::move(own);
}

std::optional<std::string> Installer::find_code(const std::string& id) const {
  std::optional<std::string> code = receiver_.find(id);
  const std::shared_ptr<const plant::Plant> now = plant();
  if (code || !now || number_ == 0) return code;
  std::set<std::string> donors;
  for (const Amendment& each : notices_.amendments()) {
    const std::vector<std::string>& seats = each.layout.seats;
    if (std::ranges::count(seats, host_name_) > 0) donors.insert(seats.begin(), seats.end());
  }
  donors.erase(host_name_);
  if (donors.empty()) return code;
  try {
    const client::Credentials credentials = client::credentials_of(*now, plant::Access::read_only);
    client::Fetcher fetcher;
    for (std::uint32_t host = 0; host < now->hosts.size(); ++host) {
      if (!donors.contains(now->hosts[host].name)) continue;
      client::Fetch fetch =
          fetch_from(*now, credentials, host, std::string(kCodePath) + "?id=" + id);
      fetch.max_bytes = kMaxRevisionBytes;
      fetcher.start(host, std::move(fetch));
    }
    const Instant give_up = os::now() + client::kSilenceTimeout;
    while (!code && !fetcher.idle()) {
      const std::optional<client::Fetched> ended = fetcher.wait(give_up);
      if (!ended) break;
      if (ended->end == client::Fetched::End::answered) code = receiver_.take(id, ended->body);
    }
  } catch (const std::runtime_error&) {
    // It compiles the program, if it can.
  }
  return code;
}

std::string Installer::parcel(const std::string& id) const {
  const auto is_plain = [](unsigned char each) { return std::isalnum(each) != 0; };
  return !id.empty() && std::ranges::all_of(id, is_plain) ? kept_->get_code(id) : "";
}

}  // namespace vplc::deploy
