// What every kind of call needs at this host's seat of a controller: the seat's status, and
// requests to its lane.
#pragma once

#include "api/audit_log.hpp"
#include "api/backend.hpp"
#include "net/tcp_peer.hpp"

namespace vplc::api {

/// One call's dealings with the seat. It keeps references to all that it is given.
class SeatVisit {
 public:
  using Request = std::shared_ptr<host::Call>;

  SeatVisit(Backend& backend, AuditLog& audit, const plant::Plant& plant,
            const plant::Loaded& loaded, const client::Call& call);

  [[nodiscard]] Backend& backend() const { return backend_; }
  [[nodiscard]] const plant::Plant& plant() const { return plant_; }
  [[nodiscard]] const plant::Controller& controller() const { return controller_; }
  [[nodiscard]] const plant::Loaded& loaded() const { return loaded_; }
  [[nodiscard]] const st::Program& program() const { return *loaded_.program; }
  [[nodiscard]] const client::Call& call() const { return call_; }
  /// That of `loaded`. The description has another while a deploy is under way.
  [[nodiscard]] Duration period() const { return period_in_force(controller_, loaded_); }
  /// As it was last looked at.
  [[nodiscard]] const replica::SeatStatus& seat() const { return seat_; }
  /// Once the change is done: an earlier attempt had made it, and the scan that this one entered.
  [[nodiscard]] bool repeated() const { return repeated_; }
  [[nodiscard]] wire::Cycle entered() const { return entered_; }

  /// The published status can be older than a change that was just confirmed. So this passes an
  /// empty read through the controller, and waits for a status that is at least as new.
  client::Reply refresh_seat();
  /// False if the status is still not as `wanted` after a few seconds.
  bool await_seat(const std::function<bool()>& wanted);
  /// False while the published status is older than the request's stop, or that is more recent than
  /// kDoubtOfArrival. Its answer must wait for both, or a start that follows it could be refused.
  [[nodiscard]] bool shows_stop_of(const replica::Request& request) const;
  /// Once that is true: tells a write's sender where its stop lies among the controller's stops.
  void place_stop_of(const replica::Request& request, client::Reply& reply) const;

  /// What else was so in the scan that an image is from.
  struct SameScan {
    std::vector<replica::Force> forces;
    Duration time{};
  };
  /// Whether the program has a sliced task that the host cannot hold back.
  [[nodiscard]] bool may_never_rest() const;
  /// It is from a scan that leaves no sliced task in the middle of a run, unless the program is
  /// halted, or `may_never_rest` and has not done so for some seconds.
  client::Reply fetch_image(Bytes& image, SameScan* scan = nullptr);
  client::Reply change(Bytes patches, replica::RunCommand command);

  [[nodiscard]] Request new_request(replica::Request::Kind kind) const;
  [[nodiscard]] Instant deadline() const;
  /// Labels a change, and records it in the audit log. `make` is to perform the request.
  client::Reply submit(const Request& request, const std::function<client::Reply()>& make);
  client::Reply perform(const Request& request);
  /// A controller with several hosts calls a change that only one disk has `unsaved`, and not done.
  [[nodiscard]] client::Reply confirm_on_two_disks(
      client::Reply reply, std::string_view change,
      std::string_view risk = "fails, the values go back, though they are in effect now") const;
  /// Gives a change what makes it count once, and only in time.
  void label(replica::Request& request) const;
  client::Reply reply_to(const replica::Request& request, replica::Outcome outcome);

 private:
  client::Reply fetch(Region region, Bytes& memory, SameScan* scan = nullptr);

  Backend& backend_;
  AuditLog& audit_;
  const plant::Plant& plant_;
  const plant::Controller& controller_;
  const plant::Loaded& loaded_;
  const client::Call& call_;
  replica::SeatStatus seat_;
  bool repeated_ = false;
  wire::Cycle entered_ = 0;
};

/// How long a request may take besides its wait for the next scans. A restart spends a second on
/// hosts that are gone.
inline constexpr Duration kSeatPatience = std::chrono::seconds(3);

/// A request may have reached this machine so much earlier than the kernel says.
inline constexpr Duration kDoubtOfArrival = 2 * net::kLongestTick;

/// Fills in the offer's ticket, and the calendar that the caller is to state its times by.
void tell_time(client::Reply& offer);

/// Gives the reply that message, if it is done.
client::Reply saying(client::Reply reply, std::string message);

}  // namespace vplc::api
