#include "deploy/heal/policy.hpp"

#include <fmt/format.h>

#include <algorithm>

#include "base/bits.hpp"
#include "deploy/plan/seating.hpp"
#include "deploy/revision/layout.hpp"
#include "plant/placement/placement.hpp"

namespace vplc::deploy {
namespace {

using Names = std::vector<std::string>;

/// With no spare left it waits so many times less. A host that returns is on trial for as long.
constexpr int kHaste = 10;
/// A newcomer may have to compile its program.
constexpr Duration kLeastPatience = std::chrono::seconds(30);
/// Loads that are closer than this share count as equal.
constexpr double kGrainOfLoad = 0.1;

const Sighting& sighting_of(const Sightings& sightings, std::uint32_t host) {
  static const Sighting unseen;
  const auto found = sightings.find(host);
  return found != sightings.end() ? found->second : unseen;
}

bool can_keep_copy(const plant::Plant& plant, const Sightings& sightings, std::uint32_t host) {
  const Sighting& seen = sighting_of(sightings, host);
  return !seen.silent_for && !seen.is_drained && !plant.hosts[host].witness;
}

/// Its rank among the hosts that can keep a copy, and how many copies there are.
std::pair<std::size_t, std::size_t> place_of(const plant::Plant& plant,
                                             const plant::Controller& controller,
                                             std::uint32_t host, const Sightings& sightings) {
  std::vector<std::uint32_t> able = controller.seats;
  std::erase_if(able, [&](std::uint32_t each) {
    return each != host && (!can_keep_copy(plant, sightings, each) ||
                            has_bit(controller.closed_seats, *controller.seat_of(each)));
  });
  return {std::ranges::find(able, host) - able.begin(), plant::copies_of(controller, able.size())};
}

void add_copy(const plant::Plant& plant, const plant::Controller& controller, std::uint32_t host,
              std::size_t rank, std::size_t copies, plant::HostLoad& load) {
  load.add(plant, host, controller, plant::work_of(plant, controller, rank, copies));
  if (rank != 0) return;
  for (const plant::Flow& flow : controller.flows)
    load.add(plant, host, controller, plant::work_between_hosts(flow));
}

class Judge {
 public:
  Judge(const plant::Plant& plant, const Patient& patient, const Sightings& sightings)
      : plant_(plant),
        patient_(patient),
        controller_(patient.controller),
        sightings_(sightings),
        layout_(layout_of(plant, controller_)),
        due_(plant::seats_due(plant, controller_)) {
    for (const std::uint32_t host : controller_.seats) indexes_[plant.hosts[host].name] = host;
    find_posts();
  }

  Verdict run() && {
    const std::uint64_t members = patient_.members.value_or(0);
    int up = 0;
    std::size_t able = 0;
    for (const std::size_t seat : Bits(members)) {
      const std::optional<std::uint32_t> host = controller_.host_at(seat);
      up += host && !sighting_of(sightings_, *host).silent_for ? 1 : 0;
      able += host && can_keep_copy(plant_, sightings_, *host) ? 1 : 0;
    }
    if (members == 0 || 2 * up < std::popcount(members)) return {};
    verdict_.is_urgent = able <= controller_.standbys + 1 || 2 * (up - 1) <= std::popcount(members);
    if (!replace_the_gone() && !free_closed_seats() && !is_in_transit(patient_) &&
        !controller_.pinned)
      std::ignore = fill_vacancy() || bring_home() || widen();
    return std::move(verdict_);
  }

 private:
  using Filter = std::function<bool(const plant::Host&)>;

  /// The amendment's, less the hosts that have left the plant, and one for each seat that is due.
  void find_posts() {
    Names staying = layout_.preferred();
    std::erase_if(staying, [&](const std::string& host) {
      return has_bit(layout_.closed, *controller_.seat_of(indexes_.at(host)));
    });
    posts_ = patient_.posts;
    for (Post& post : posts_) {
      if (std::erase(staying, post.holder) == 0) post.holder.clear();
      if (!indexes_.contains(post.home) &&
          std::ranges::count(plant_.hosts, post.home, &plant::Host::name) == 0)
        post.home = post.holder;
    }
    for (const std::string& host : staying) posts_.push_back({host, host});
    std::erase_if(posts_, [](const Post& post) { return post.home.empty(); });
    // Until its seats have changed once, it has as many as a deploy wanted it to have.
    if (controller_.founding != 0 && posts_.size() < due_) posts_.resize(due_);
  }

  [[nodiscard]] const plant::Host& host_named(const std::string& name) const {
    return plant_.hosts[indexes_.contains(name) ? indexes_.at(name) : plant_.host_index(name)];
  }

  [[nodiscard]] std::size_t held() const {
    return posts_.size() - std::ranges::count(posts_, "", &Post::holder);
  }

  /// A newcomer may never come up.
  [[nodiscard]] std::size_t held_by_members() const {
    return std::ranges::count_if(posts_, [&](const Post& post) {
      return !post.holder.empty() &&
             has_bit(*patient_.members, *controller_.seat_of(indexes_.at(post.holder)));
    });
  }

  /// How many of the other posts are held in that rack, by hosts that answer.
  [[nodiscard]] std::ptrdiff_t company_in(const std::string& rack, const Post& but) const {
    return std::ranges::count_if(posts_, [&](const Post& post) {
      return &post != &but && !post.holder.empty() && host_named(post.holder).rack == rack &&
             !sighting_of(sightings_, indexes_.at(post.holder)).silent_for;
    });
  }

  /// Best first. The usual primary and its first standby are in different racks if they can be.
  [[nodiscard]] Names ranked(std::vector<Post> posts) const {
    std::ranges::stable_sort(posts, {}, [&](const Post& post) {
      return std::pair(!post.holder.empty() && host_named(post.holder).witness, post.is_last);
    });
    Names hosts;
    for (const Post& post : posts) {
      if (!post.holder.empty()) hosts.push_back(post.holder);
    }
    if (std::ranges::all_of(
            posts, [](const Post& post) { return post.home == post.holder && !post.home.empty(); }))
      return hosts;
    const auto apart = std::ranges::find_if(hosts, [&](const std::string& name) {
      return host_named(name).rack != host_named(hosts[0]).rack && !host_named(name).witness;
    });
    if (apart != hosts.end()) std::rotate(hosts.begin() + 1, apart, apart + 1);
    return hosts;
  }

  [[nodiscard]] Change change_to(std::vector<Post> posts) const {
    return {step_towards(layout_, ranked(posts), patient_.members), std::move(posts)};
  }

  [[nodiscard]] Change with_holder(const Post& post, const std::string& host,
                                   bool is_last = false) const {
    std::vector<Post> posts = posts_;
    Post& changed = posts[&post - posts_.data()];
    changed.holder = host;
    changed.is_last = is_last;
    if (changed.home.empty()) changed.home = host;
    return change_to(std::move(posts));
  }

  /// The busier of its cores and its link after that change. A spare needs room for a standby.
  [[nodiscard]] double usage_after(const Change& change, std::uint32_t host) const {
    plant::Controller next = controller_;
    put(change.layout, plant_, next);
    const auto [rank, copies] = place_of(plant_, next, host, sightings_);
    plant::HostLoad load = sighting_of(sightings_, host).offer.load;
    if (!plant_.hosts[host].witness)
      add_copy(plant_, next, host, std::min(rank, copies - 1), copies, load);
    const plant::Usage usage = load.usage(plant_.hosts[host]);
    return std::max(usage.cpu, usage.link);
  }

  /// Gives the post to the best host that has room, and passes the filter.
  bool give(const Post& post, const Filter& filter) {
    return give(post, filter, false) || give(post, filter, true);
  }

  bool give(const Post& post, const Filter& filter, bool is_last) {
    const bool needs_witness = !post.home.empty() && host_named(post.home).witness;
    std::optional<std::tuple<bool, std::ptrdiff_t, int, std::size_t, std::uint32_t>> best;
    for (const auto& [index, seen] : sightings_) {
      const plant::Host& host = plant_.hosts[index];
      const bool has_other_post =
          host.name != post.home && std::ranges::count(posts_, host.name, &Post::home) > 0;
      if (!seen.offer.is_fit || seen.silent_for || seen.is_drained || controller_.seat_of(index) ||
          has_other_post || host.witness != needs_witness || (is_last && host.name == post.home) ||
          !filter(host))
        continue;
      Change change = with_holder(post, host.name, is_last);
      if (std::ranges::count(change.layout.seats, host.name) == 0) continue;
      const double usage = usage_after(change, index);
      // A full host makes other lines late, so only a controller that is in danger fills one.
      const bool may_fill = (verdict_.is_urgent && is_last) || host.name == post.home;
      if (usage > (may_fill ? 1 : plant::kComfortable)) continue;
      const std::tuple drawbacks(host.name != post.home, company_in(host.rack, post),
                                 static_cast<int>(usage / kGrainOfLoad), seen.offer.seats,
                                 plant::controller_id(controller_.name + host.name));
      if (best && *best < drawbacks) continue;
      best = drawbacks;
      change.newcomer = index;
      verdict_.change = std::move(change);
    }
    if (!best) return false;
    const std::string& name = plant_.hosts[*verdict_.change->newcomer].name;
    verdict_.change->message =
        post.holder.empty() ? fmt::format("is to get a seat on {}", name)
                            : fmt::format("is to move its seat from {} to {}", post.holder, name);
    verdict_.trouble.clear();
    verdict_.seeks_host = false;
    return true;
  }

  /// For the changes that can wait until the host has been up for a while.
  [[nodiscard]] bool is_steady(const plant::Host& host) const {
    const Offer& offer = sighting_of(sightings_, &host - plant_.hosts.data()).offer;
    return std::chrono::milliseconds(offer.up_ms) >= plant_.heal_after / kHaste;
  }

  void complain(std::string trouble) {
    verdict_.seeks_host = !controller_.pinned;
    if (verdict_.trouble.empty()) verdict_.trouble = std::move(trouble);
  }

  /// With all eight numbers in use, a newcomer waits for a closed seat to be freed.
  [[nodiscard]] bool awaits_number() const {
    return controller_.seats.size() == kMaxSeats && layout_.closed != 0;
  }

  bool replace_the_gone() {
    const Duration patience = plant_.heal_after / (verdict_.is_urgent ? kHaste : 1);
    const auto any = [](const plant::Host&) { return true; };
    for (const Post& post : posts_) {
      if (post.holder.empty() || awaits_number()) continue;
      const std::uint32_t host = indexes_.at(post.holder);
      const Sighting& seen = sighting_of(sightings_, host);
      if (seen.is_drained) continue;
      const bool is_member = has_bit(*patient_.members, *controller_.seat_of(host));
      if (!seen.silent_for && !is_member &&
          patient_.waiting_for >= std::max(plant_.heal_after, kLeastPatience)) {
        if (!controller_.pinned && give(post, any)) return true;
        complain(fmt::format("waits for {} to take its seat. See that host's alarms", post.holder));
      }
      if (seen.silent_for < std::optional(patience)) continue;
      if (controller_.pinned) {
        complain(fmt::format("cannot replace {}, since its `hosts` name no other", post.holder));
        continue;
      }
      if (!give(post, any)) {
        complain(lack_of(post.holder));
        // Three that all answer outlive one more death, and three of six do not.
        if (held_by_members() - (is_member ? 1 : 0) < kFewestSeats || plant_.hosts[host].witness)
          continue;
        verdict_.change = with_holder(post, "");
        verdict_.change->message = fmt::format("is to give up its seat on {}", post.holder);
      }
      verdict_.change->message +=
          fmt::format(", since {} has not answered for {}", post.holder, format_duration(patience));
      return true;
    }
    return false;
  }

  bool free_closed_seats() {
    if (layout_.closed == 0 || (layout_.closed & *patient_.members) == layout_.closed) return false;
    verdict_.change = change_to(posts_);
    return true;
  }

  bool fill_vacancy() {
    for (const Post& post : posts_) {
      if (!post.holder.empty() || held() >= due_) continue;
      if (give(post, std::bind_front(&Judge::is_steady, this))) return true;
      complain(lack_of(post.home));
    }
    return false;
  }

  [[nodiscard]] bool is_astray(const Post& post) const {
    return !post.holder.empty() && host_named(post.holder).rack != host_named(post.home).rack;
  }

  /// A stand-in gives way to the post's own host, or else to one in that host's rack.
  bool bring_home() {
    return std::ranges::any_of(posts_, [&](const Post& post) {
      if (post.holder.empty() || post.holder == post.home || is_drained(post)) return false;
      const std::string& rack = host_named(post.home).rack;
      const bool is_elsewhere = is_astray(post);
      verdict_.seeks_host |=
          is_elsewhere && std::ranges::count(plant_.hosts, rack, &plant::Host::rack) > 1;
      return give(post, [&](const plant::Host& host) {
        return (is_elsewhere ? host.rack == rack : host.name == post.home) && is_steady(host);
      });
    });
  }

  [[nodiscard]] bool is_drained(const Post& post) const {
    return sighting_of(sightings_, indexes_.at(post.holder)).is_drained;
  }

  [[nodiscard]] std::set<std::string> racks_of(std::string Post::*which) const {
    std::set<std::string> racks;
    for (const Post& post : posts_) {
      if (!(post.*which).empty()) racks.insert(host_named(post.*which).rack);
    }
    return racks;
  }

  /// It is to have as many racks as its own hosts have, and two if the plant has.
  bool widen() {
    if (controller_.founding == 0) return false;
    const std::set<std::string> racks = racks_of(&Post::holder);
    const auto is_elsewhere = [&](const plant::Host& host) { return !racks.contains(host.rack); };
    const bool lacks_second = racks.size() == 1 && std::ranges::any_of(plant_.hosts, is_elsewhere);
    if (racks.size() >= racks_of(&Post::home).size() && !lacks_second) return false;
    for (const bool takes_home : {false, true}) {
      for (std::size_t rank = posts_.size(); rank-- > 0;) {
        const Post& post = posts_[rank];
        if (post.holder.empty() || !(takes_home ? lacks_second : is_astray(post)) ||
            is_drained(post) || company_in(host_named(post.holder).rack, post) == 0)
          continue;
        if (!give(post,
                  [&](const plant::Host& host) { return is_elsewhere(host) && is_steady(host); }))
          continue;
        // Or that host would take its seat back.
        Post& changed = verdict_.change->posts[rank];
        if (takes_home) changed.home = changed.holder;
        verdict_.change->message += ", which is in another rack";
        return true;
      }
    }
    if (held() > racks.size())
      complain("has lost a rack, and no host in another is in service with room for it");
    return false;
  }

  [[nodiscard]] static std::string lack_of(const std::string& host) {
    return fmt::format("lacks {}, and no other host is in service with room for it",
                       host.empty() ? "a seat" : host);
  }

  const plant::Plant& plant_;
  const Patient& patient_;
  const plant::Controller& controller_;
  const Sightings& sightings_;
  const Placement layout_;
  const std::size_t due_;
  /// Of the hosts in `layout_`.
  std::map<std::string, std::uint32_t> indexes_;
  std::vector<Post> posts_;
  Verdict verdict_;
};

}  // namespace

Verdict judge(const plant::Plant& plant, const Patient& patient, const Sightings& sightings) {
  return plant.level >= Level::k0_8 ? Judge(plant, patient, sightings).run() : Verdict();
}

bool is_in_transit(const Patient& patient) {
  const plant::Controller& controller = patient.controller;
  return !patient.members || controller.closed_seats != 0 ||
         std::ranges::any_of(controller.seats, [&](std::uint32_t host) {
           return !has_bit(*patient.members, *controller.seat_of(host));
         });
}

void add_load(const plant::Plant& plant, const plant::Controller& controller, std::uint32_t host,
              const Sightings& sightings, plant::HostLoad& load) {
  const auto [rank, copies] = place_of(plant, controller, host, sightings);
  if (rank < copies) add_copy(plant, controller, host, rank, copies, load);
}

}  // namespace vplc::deploy
