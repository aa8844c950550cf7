#include "lab/drill/reshaper.hpp"

#include <fmt/core.h>

#include "deploy/rollout/rollout.hpp"
#include "field/admin_socket.hpp"
#include "plant/keys/keys.hpp"

namespace vplc::drill {
namespace {

using namespace std::chrono_literals;

constexpr Duration kTimeForStep = 60s;
constexpr Duration kRetryPause = 100ms;
/// About how long the hosts of a small plant need to take up a revision.
constexpr Duration kLatestKill = 100ms;
/// A field has a revision by then, so that a change of couplers does not wait for it.
constexpr Duration kTimeForField = 600ms;
/// New couplers are asked, admitted and then driven, and the request first waits for a scan.
constexpr int kPeriodsToRewire = 4;

bool succeeded(const client::Reply& reply) {
  if (!reply.done()) throw std::runtime_error(reply.message);
  return true;
}

}  // namespace

Reshaper::View::View(plant::Plant revised, const os::CpuList& cpus)
    : plant(std::move(revised)),
      client(plant, plant::Access::operate),
      watcher(plant, client, cpus) {}

Reshaper::Reshaper(const plant::Plant& plant, const Shapes& shapes, Supervisor& supervisor,
                   Injector& injector, verify::Chronicle* chronicle, Instant start)
    : plant_(plant),
      shapes_(shapes),
      supervisor_(supervisor),
      injector_(injector),
      chronicle_(chronicle),
      start_(start),
      archive_(
          deploy::archive_of(deploy::with_archive(plant, supervisor.launch().revisions_folder()))) {
}

void Reshaper::begin(Duration kill_length, Random& random) {
  idle_since_ = kNever;
  step_began_ = os::now();
  // What runs must be a revision, for the hosts that restart meanwhile.
  deploy(Shape::described, "changes nothing");
  deploy(Shape::with_controller, "adds a controller");
  await_whole_plant();
  replace_host(Shape::with_other_host, plan_kill(kill_length, random));
  replace_host(Shape::with_controller, [] {});
  if (shapes_.obstacle_to_coupler().empty()) {
    change_live(Shape::with_other_coupler, "changes the added controller's couplers", kill_length,
                random);
    change_live(Shape::with_coupler_back, "changes those couplers back", kill_length, random);
  } else {
    say(os::now() - start_, "This round changes no coupler: " + shapes_.obstacle_to_coupler());
  }
  if (shapes_.obstacle_to_period().empty()) {
    change_live(Shape::with_other_period, "halves the added controller's period", kill_length,
                random);
    change_live(Shape::with_period_back, "doubles that period again", kill_length, random);
  } else {
    say(os::now() - start_, "This round changes no period: " + shapes_.obstacle_to_period());
  }
  remove_controller(plan_kill(kill_length, random));
}

std::function<void()> Reshaper::plan_kill(Duration length, Random& random) {
  const std::size_t hosts = plant_.hosts.size();
  const auto host =
      static_cast<std::uint32_t>((shapes_.host_of(round_) + 1 + random.below(hosts - 1)) % hosts);
  const Duration delay(random.below(kLatestKill.count()));
  return [this, host, length, delay] { kill_after(delay, host, length); };
}

void Reshaper::kill_after(Duration delay, std::uint32_t host, Duration length) {
  kill_ = {.target = plant_.hosts[host].name, .hosts = {host}, .length = length};
  kill_at_ = os::now() + delay;
}

void Reshaper::publish(Shape shape) {
  revision_ = archive_->newest() + 1;
  deploy::Revision revision = shapes_.revision(round_, shape, archive_->get(revision_ - 1));
  revision.number = revision_;
  const std::unique_ptr<View> before = std::exchange(
      view_, std::make_unique<View>(shapes_.plant_of(revision), supervisor_.launch().cpus.spare));
  plant::create_keys(view_->plant);
  for (const plant::Controller& each : (before ? before->plant : plant_).controllers) {
    if (std::ranges::count(view_->plant.controllers, each.id, &plant::Controller::id) == 0) {
      plant::remove_key(view_->plant, each.name);
    }
  }
  if (chronicle_ != nullptr) chronicle_->keep(revision);
  if (!archive_->put(revision)) throw std::runtime_error("its number is taken");
}

void Reshaper::record(Shape shape, const std::string& news, std::function<void()> then) {
  const auto attempt = [this, shape, news, then = std::move(then)] {
    publish(shape);
    say(os::now() - start_, fmt::format("Revision {} {}", revision_, news));
    if (then) then();
    return true;
  };
  steps_.push_back({"record the revision that " + news, attempt, false});
}

void Reshaper::finish(const std::string& news) {
  steps_.push_back({"deploy the revision that " + news, [this] {
                      deploy::Rollout(view_->plant).finish(revision_);
                      return true;
                    }});
}

void Reshaper::deploy(Shape shape, const std::string& news, std::function<void()> then) {
  record(shape, news, std::move(then));
  finish(news);
}

bool Reshaper::is_whole() const {
  const client::PlantStatus status = view_->watcher.status();
  const std::optional<std::uint32_t> host = shapes_.host_of(round_);
  return view_->watcher.protected_since(std::max(step_began_, injector_.healed_since())) &&
         view_->watcher.all_hosts_up() && status.controllers.back().silent_couplers.empty() &&
         std::ranges::count(status.controllers, host, &client::ControllerStatus::primary) > 0;
}

void Reshaper::await_whole_plant() {
  steps_.push_back({"get the changed plant whole and protected",
                    [this] { return kill_at_ == kNever && is_whole(); }, false});
}

void Reshaper::replace_host(Shape shape, const std::function<void()>& then) {
  const std::uint32_t host = shapes_.host_of(round_);
  const std::string& name = plant_.hosts[host].name;
  steps_.push_back({"drain the host that is to be replaced", [this, host] {
                      const std::optional<client::HostReport> report = view_->client.report(host);
                      if (report && !report->draining) succeeded(view_->client.drain(host));
                      return report && report->draining && report->vacated;
                    }});
  deploy(shape, (shape == Shape::with_other_host ? "replaces " : "brings back ") + name,
         [this, host, then] {
           supervisor_.replace(host, view_->plant.hosts[host].name);
           then();
         });
  await_whole_plant();
}

void Reshaper::change_live(Shape shape, const std::string& news, Duration kill_length,
                           Random& random) {
  record(shape, news);
  steps_.push_back({"tell the hosts of the revision that " + news, [this] {
                      deploy::Rollout(view_->plant).announce(revision_);
                      std::this_thread::sleep_for(kTimeForField);
                      return true;
                    }});
  const auto aim = [this, kill_length, seed = random.next()] {
    const client::ControllerStatus added = view_->watcher.status().controllers.back();
    const plant::Controller& described = view_->plant.controllers.back();
    // It would be lost with its only copy.
    if (described.standbys == 0 || described.seats.size() < 2) return true;
    if (!added.primary || added.standbys.empty()) return false;
    Random draw(seed);
    const Duration delay(draw.below((described.period * kPeriodsToRewire).count()));
    const std::uint32_t victim =
        draw.chance(0.5) ? *added.primary : added.standbys[draw.below(added.standbys.size())];
    kill_after(kRetryPause + delay, victim, kill_length);
    return true;
  };
  steps_.push_back({"find the copies of the added controller", aim, false});
  finish(news);
  await_whole_plant();
}

void Reshaper::remove_controller(const std::function<void()>& then) {
  steps_.push_back({"stop the added controller", [this] {
                      removed_ = view_->plant.controllers.back();
                      return succeeded(view_->client.stop(plant_.controllers.size()));
                    }});
  deploy(Shape::described, "removes the added controller", then);
  steps_.push_back({"see the field give up the added controller", [this] {
                      const NetNamespace::Visit visit = supervisor_.visit_field(removed_.field);
                      return !field::may_have(plant_, removed_);
                    }});
}

bool Reshaper::try_step(const Step& step) {
  if (!step.calls) return step.attempt();
  if (!calling_.valid()) {
    calling_ = std::async(std::launch::async, [attempt = step.attempt] {
      std::this_thread::sleep_for(kRetryPause);
      return attempt();
    });
  }
  return calling_.wait_for(0s) == std::future_status::ready && calling_.get();
}

Instant Reshaper::advance() {
  if (os::now() >= kill_at_) {
    kill_at_ = kNever;
    injector_.strike(kill_, fmt::format(", while revision {} is deployed", revision_));
  }
  std::string obstacle;
  try {
    for (; !steps_.empty() && try_step(steps_.front()); steps_.pop_front()) step_began_ = os::now();
  } catch (const std::runtime_error& error) {
    obstacle = fmt::format(": {}", error.what());
  }
  if (steps_.empty() && kill_at_ == kNever) {
    view_.reset();
    ++round_;
    idle_since_ = os::now();
  } else if (!steps_.empty() && !calling_.valid() &&
             os::now() > step_began_ + long_enough(plant_, kTimeForStep)) {
    complaint_ = fmt::format("could not {}{}", steps_.front().goal, obstacle);
  }
  return kill_at_;
}

}  // namespace vplc::drill
