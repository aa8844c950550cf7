#pragma once

#include "deploy/archive/archive.hpp"
#include "lab/drill/injector.hpp"
#include "lab/drill/shapes.hpp"
#include "lab/drill/watcher.hpp"
#include "lab/verify/chronicle.hpp"

namespace vplc::drill {

/// Takes the plant through a round of Shapes and back, in the runbook's steps, and has other hosts
/// killed meanwhile. Use it from the supervisor's thread.
class Reshaper {
 public:
  /// What it is given must outlive it. `chronicle` may be null. The times that it prints count from
  /// `start`.
  Reshaper(const plant::Plant& plant, const Shapes& shapes, Supervisor& supervisor,
           Injector& injector, verify::Chronicle* chronicle, Instant start);

  /// Call while it is idle. Each kill lasts `kill_length`.
  void begin(Duration kill_length, Random& random);
  /// Does what is due, and says when there may be more to do.
  Instant advance();

  /// Since when no round has been under way. kNever if one is.
  [[nodiscard]] Instant idle_since() const { return idle_since_; }
  /// Why a round failed, if one did.
  [[nodiscard]] const std::string& complaint() const { return complaint_; }

 private:
  /// It is tried until it returns true. If it throws, it has yet to succeed.
  struct Step {
    /// Ends the sentence "The drill could not".
    std::string goal;
    std::function<bool()> attempt;
    /// It waits for hosts, so it runs on a thread of its own.
    bool calls = true;
  };

  /// The plant of the newest revision.
  struct View {
    View(plant::Plant revised, const os::CpuList& cpus);

    plant::Plant plant;
    client::Client client;
    Watcher watcher;
  };

  /// Each of these adds steps. `then` runs as soon as the revision is in the archive.
  void record(Shape shape, const std::string& news, std::function<void()> then = {});
  void finish(const std::string& news);
  void deploy(Shape shape, const std::string& news, std::function<void()> then = {});
  void await_whole_plant();
  void replace_host(Shape shape, const std::function<void()>& then);
  /// Kills the host of one of the added controller's copies while that changes.
  void change_live(Shape shape, const std::string& news, Duration kill_length, Random& random);
  void remove_controller(const std::function<void()>& then);

  /// Makes the result kill a host within a moment, though not the one that is replaced.
  std::function<void()> plan_kill(Duration length, Random& random);
  void kill_after(Duration delay, std::uint32_t host, Duration length);
  void publish(Shape shape);
  [[nodiscard]] bool is_whole() const;
  bool try_step(const Step& step);

  const plant::Plant& plant_;
  const Shapes& shapes_;
  Supervisor& supervisor_;
  Injector& injector_;
  verify::Chronicle* chronicle_;
  Instant start_;
  std::unique_ptr<deploy::Archive> archive_;
  std::uint32_t round_ = 0;
  std::uint64_t revision_ = 0;
  std::unique_ptr<View> view_;
  plant::Controller removed_;
  std::deque<Step> steps_;
  Instant step_began_;
  PlannedFault kill_;
  Instant kill_at_ = kNever;
  Instant idle_since_ = Instant::min();
  std::string complaint_;
  /// Last, so that it has ended before anything else is destroyed.
  std::future<bool> calling_;
};

}  // namespace vplc::drill
