// Talks to a running plant. Calls go straight to the hosts concerned and follow takeovers. They
// may be made from many threads at once, and report failure in their result.
#pragma once

#include <memory>

#include "client/change_id.hpp"
#include "client/reply.hpp"
#include "client/status.hpp"
#include "plant/keys/keys.hpp"

namespace vplc::client {

inline constexpr Duration kCallTimeout = std::chrono::seconds(10);

/// The name that this process gives for the audit log.
std::string login_name();

class Caller;

struct Resumption {
  /// It leaves a controller as it is unless that is lost.
  bool only_if_lost = false;
  /// Even from an old state, or none, while a host that may have a newer one is down.
  bool force = false;
  /// With `force`: the couplers that are switched off, with commas between them.
  std::string couplers_off;
  /// See replica::Request::starts.
  bool starts = false;
};

/// Hosts and controllers are indices into the plant's lists.
class Client {
 public:
  /// `plant` must outlive it. Throws InputError if the token or certificate cannot be read.
  /// If all its calls carry out one order, none undoes what came after that was `given`.
  Client(const plant::Plant& plant, plant::Access access, std::optional<Instant> given = {});
  ~Client();

  /// Asks all hosts at once. One that has not answered after `timeout` counts as down.
  [[nodiscard]] PlantStatus status(Duration timeout = kStatusTimeout) const;
  /// The same for these hosts. To the result, the others are silent.
  [[nodiscard]] PlantStatus status_of(std::span<const std::uint32_t> hosts) const;
  [[nodiscard]] std::optional<HostReport> report(std::uint32_t host,
                                                 Duration timeout = kStatusTimeout) const;

  [[nodiscard]] Reply tags(std::uint32_t controller, Duration timeout = kCallTimeout) const;
  /// All values come from one scan, which survives the loss of a standby or its primary.
  [[nodiscard]] Reply read(std::uint32_t controller, const std::vector<std::string>& tags,
                           Duration timeout = kCallTimeout) const;
  /// Gives the `id` for one change.
  [[nodiscard]] Reply id(std::uint32_t controller, Duration timeout = kCallTimeout) const;
  /// Takes effect once, however often it is repeated with the same `id`. With none, it is new.
  [[nodiscard]] Reply write(std::uint32_t controller, const std::string& tag,
                            const std::string& value, const std::string& id = {},
                            Duration timeout = kCallTimeout) const;

  /// Gives the text of a backup as its one value.
  [[nodiscard]] Reply backup(std::uint32_t controller) const;
  [[nodiscard]] Reply restore(std::uint32_t controller, const std::string& text,
                              bool partial) const;

  /// Gives `tags`, and their forced `values`.
  [[nodiscard]] Reply forces(std::uint32_t controller) const;
  [[nodiscard]] Reply force(std::uint32_t controller, const std::string& tag,
                            const std::string& value) const;
  [[nodiscard]] Reply release(std::uint32_t controller, const std::string& tag) const;
  [[nodiscard]] Reply release_all(std::uint32_t controller) const;
  /// Releases the lock that the device had in the scan `seen`. With no name, those of all devices.
  [[nodiscard]] Reply reset(std::uint32_t controller, wire::ScanId seen,
                            const std::string& device) const;

  [[nodiscard]] Reply stop(std::uint32_t controller, Duration timeout = kCallTimeout) const;
  /// For a stopped controller.
  [[nodiscard]] Reply start(std::uint32_t controller, Duration timeout = kCallTimeout) const;
  /// For a lost or faulted controller. Also done if it is neither, and one that was stopped stays
  /// so.
  [[nodiscard]] Reply resume(std::uint32_t controller, Duration timeout = kCallTimeout,
                             const Resumption& how = {}) const;

  /// A call on a host fails as `settled` if that host is gone or silent, and not merely slow.
  ///
  /// The one value of these two is a deploy::Holdings. `prepare` has the host compile a revision.
  [[nodiscard]] Reply programs(std::uint32_t host, Duration timeout = kCallTimeout) const;
  [[nodiscard]] Reply prepare(std::uint32_t host, std::uint64_t revision, Duration timeout) const;
  /// The text that the host was started from. Empty if it goes by that of a revision.
  [[nodiscard]] Reply description(std::uint32_t host, Duration timeout = kCallTimeout) const;
  /// Changes a running controller to its program in the newest revision, which must be this one.
  [[nodiscard]] Reply deploy(std::uint32_t controller, std::uint64_t revision) const;

  /// Has the host record that the controller's next run begins stopped.
  [[nodiscard]] Reply hold(std::uint32_t host, const std::string& controller,
                           Duration timeout) const;
  [[nodiscard]] Reply keep_hold(std::uint32_t host, const std::string& order,
                                Duration timeout) const;
  /// Has the host record a deploy::Submission. An empty one only asks whether it would.
  [[nodiscard]] Reply record(std::uint32_t host, const std::string& submission,
                             Duration timeout) const;

  /// Returns once the host has begun. Its `report` says when it is vacated.
  [[nodiscard]] Reply drain(std::uint32_t host, Duration timeout = kCallTimeout) const;
  [[nodiscard]] Reply undrain(std::uint32_t host, Duration timeout = kCallTimeout) const;
  /// Returns once the host has ended its runs. A message says what it had to leave undone, and
  /// the values name the hosts that it has left controllers with.
  [[nodiscard]] Reply shut_down(std::uint32_t host, Duration timeout) const;

 private:
  std::unique_ptr<Caller> caller_;
};

}  // namespace vplc::client
