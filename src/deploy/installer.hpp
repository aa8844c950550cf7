// Keeps one host's seats supplied with the programs of the two newest revisions, which are the only
// ones that a controller can be running. It never changes what runs.
#pragma once

#include <condition_variable>
#include <mutex>
#include <thread>

#include "deploy/archive.hpp"
#include "host/host.hpp"

namespace vplc::deploy {

/// What a controller should run.
struct Target {
  plant::Loaded loaded;
  bool accepts_loss = false;
};

/// Thread-safe. A revision is on the host's own disk before any seat is given its programs, so a
/// host can restart without the archive.
class Installer {
 public:
  /// Makes `plant`, which must outlive it, name the sources of the newest revision, if there is
  /// one.
  Installer(plant::Plant& plant, std::uint32_t host_index);

  /// Call once, with a host made from that plant. It follows the archive until the result ends.
  [[nodiscard]] std::jthread follow(host::Host& host);

  /// Throws if the host cannot get or compile that revision, or if there is a newer one.
  void reach(std::uint64_t number);
  /// Reaches the revision first. Nothing if it does not have the controller.
  std::optional<Target> target(std::uint64_t number, const std::string& controller);
  [[nodiscard]] Holdings holdings() const;

  /// These two never wait for the archive.
  [[nodiscard]] std::uint64_t number() const { return number_; }
  /// Why the last look at the archive failed. Empty if it did not.
  [[nodiscard]] std::string trouble() const;

 private:
  /// Copies the archive's two newest revisions to the host's disk.
  void fetch();
  void catch_up();
  void install(const Revision& revision, bool newest);
  /// Makes a failure the `trouble`.
  void attempt(const std::function<void()>& action);

  const plant::Plant& plant_;
  /// The controllers with a seat here.
  std::vector<std::uint32_t> seated_;
  std::filesystem::path folder_;
  std::unique_ptr<Archive> archive_;
  std::unique_ptr<Archive> kept_;
  Revision unrecorded_;
  host::Host* host_ = nullptr;

  /// Held while it fetches and compiles.
  std::mutex work_mutex_;
  std::atomic<std::uint64_t> number_ = 0;

  mutable std::mutex mutex_;
  std::map<std::string, Target> targets_;
  std::string trouble_;
};

}  // namespace vplc::deploy
