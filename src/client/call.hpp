// What a client asks for, and its form as an HTTP method and path.
#pragma once

#include <functional>
#include <optional>
#include <string>
#include <vector>

#include "client/role.hpp"
#include "plant/plant.hpp"
#include "replica/calls/stop_order.hpp"
#include "replica/calls/write_order.hpp"

namespace vplc::client {

inline constexpr const char* kIdHeader = "Idempotency-Key";
/// Who is asking, in their own words, for the audit log.
inline constexpr const char* kUserHeader = "Vplc-User";
/// The host must answer for itself, and not pass the call on.
inline constexpr const char* kDirectHeader = "Vplc-Direct";
/// The wire::kHostProtocol of a vplc that asks for a host's programs.
inline constexpr const char* kProtocolHeader = "Vplc-Protocol";
/// The name of the newest Level that it knows. Release 0.7.0 does not send it.
inline constexpr const char* kLevelHeader = "Vplc-Level";
/// Call::expires, in ns.
inline constexpr const char* kExpiresHeader = "Vplc-Expires";
/// Call::has_fresh_id.
inline constexpr const char* kFreshIdHeader = "Vplc-Fresh-Id";
/// With a call for an id: for how many ms its change has waited in the client already.
inline constexpr const char* kWaitedHeader = "Vplc-Waited";
inline constexpr const char* kOwnStopHeader = "Vplc-Own-Stop";
/// Call::starts.
inline constexpr const char* kStartHeader = "Vplc-Start";
/// Call::ticket, as two numbers of ns.
inline constexpr const char* kTicketHeader = "Vplc-Ticket";
/// Call::panel, as the numbers of `text_of`.
inline constexpr const char* kPanelHeader = "Vplc-Panel";
inline constexpr const char* kNoStandbyHeader = "Vplc-Ends-Pulse";
/// Call::via, a space and Call::revision.
inline constexpr const char* kViaHeader = "Vplc-Via";
inline constexpr const char* kExposedHeader = "Vplc-Only-Exposed";

/// The message for an unknown path begins so, in every release.
inline constexpr std::string_view kNoSuchCall = "the API has no call";

enum class Verb : std::uint8_t {
  status,
  report,
  // On a controller.
  /// Comes before each change, and changes nothing. The primary answers with an id for it.
  id,
  tags,
  read,
  write,
  /// Several tags as one change. See `text_of`.
  write_several,
  stop,
  start,
  resume,
  /// What `resume` becomes when no host reports a running copy. It restarts a lost controller, and
  /// does nothing to any other.
  restart,
  /// A restart that does not wait for a silent host which may have a newer state.
  force_restart,
  backup,
  restore,
  /// A restore that leaves out what does not fit, where the other refuses.
  restore_partial,
  forces,
  force,
  release,
  release_all,
  /// Of the locks of devices that the controller drives itself.
  reset,
  deploy,
  // On a host.
  host_id,
  drain,
  undrain,
  shutdown,
  programs,
  prepare,
  description,
  /// An exchange of the list of named tokens.
  tokens,
  /// A line for each revoked deployer: its token's digest, and then its signatures that stay good.
  revocations,
  /// See deploy/rollout/submission.hpp.
  record,
  /// Of the controller that the value names. See deploy/rollout/hold.hpp.
  hold,
  /// For one seat. The value is a replica::Hold, a space and the controller's name.
  keep_hold,
};

enum class Subject : std::uint8_t { none, controller, host };

struct Assignment {
  std::string tag;
  std::string value;
};

struct Call {
  Verb verb = Verb::report;
  /// The index of its controller or host.
  std::uint32_t subject = 0;
  std::vector<std::string> tags;
  std::string value;
  /// Of a change: empty if it is new, and else from a host. See change_id.hpp.
  std::string id;
  /// That id was fetched for this very call, by the host or command that makes it.
  bool has_fresh_id = false;
  /// It is the question before a stop.
  bool leads_to_stop = false;
  /// A write is made only while its tag is exposed as writable.
  bool only_exposed = false;
  /// Who asks.
  std::string user;
  /// Whose token it came with, as the host has verified.
  std::string holder;
  /// The digest of that token, if it is a named one and the call records a revision.
  std::string token_digest;
  /// The token to send in place of the caller's own, if it is not empty.
  std::string token;
  /// Of a change: unless it reaches the host's lane by this time, by that host's own calendar, and
  /// enters a scan within a period after it, it is not made.
  std::optional<Duration> expires;
  /// Its caller did not begin with it before this time, by this machine's clock.
  std::optional<Instant> asked;
  /// The mark of a stop that its caller has made since then, and that it is meant to follow.
  std::optional<std::uint32_t> own_stop;
  /// Of a change: whether its caller still waits.
  std::function<bool()> wanted = [] { return true; };
  /// A caller that gave up while the change was on its way may seem to wait until this time.
  Instant not_before;
  /// Of an attempt at a change.
  std::optional<replica::Ticket> ticket;
  /// Of a `force_restart`: it is not to become a `resume` if the controller turns out not to be
  /// lost.
  bool only_if_lost = false;
  /// Of a resume: see replica::Request::starts.
  bool starts = false;
  /// Of a write that a host makes for a client with no token: that client's protocol, and the
  /// revision by whose description the host has allowed it.
  std::string via;
  std::uint64_t revision = 0;
  /// Of a panel's write. An attempt has its times by the calendar of the host that it goes to.
  std::optional<replica::PanelCommand> panel;
  /// See replica::Request::needs_no_standby.
  bool needs_no_standby = false;
  /// See stream::ExposedWrite::pulse_ends.
  std::vector<Assignment> pulse_ends;
};

/// The value of a `write_several`: a line for each, with a tab between the tag and its value.
/// Both throw InputError.
std::string text_of(const std::vector<Assignment>& assignments);
std::vector<Assignment> assignments_in(std::string_view text);

std::string text_of(const replica::PanelCommand& panel);
/// Throws InputError.
replica::PanelCommand panel_command_in(const std::string& text);

std::string text_of(const replica::Ticket& ticket);
/// Throws InputError.
replica::Ticket ticket_in(const std::string& text);

std::string_view name_of(Verb verb);
std::string_view method_of(Verb verb);
Subject subject_of(Verb verb);
Role role_of(Verb verb);
bool is_change(Verb verb);
inline bool is_write(Verb verb) {
  return verb == Verb::write || verb == Verb::write_several;
}
bool asks_for_id(Verb verb);
bool is_restart(Verb verb);
/// A start, resume, drain or undrain: it counts only if nothing later has said the opposite.
bool can_be_overtaken(Verb verb);
/// Of a controller, or by a panel's `stop_value`.
bool is_stop(const Call& call);
bool takes_value(Verb verb);

/// Throws InputError if a part of the call is malformed or too large.
void check(const Call& call);
void check_value_size(std::size_t bytes);
void check_tag_bytes(std::size_t bytes);

/// The value of a `deploy` or `prepare`. Throws InputError.
std::uint64_t revision_of(const Call& call);

/// Percent-encoded.
std::string path_of(const plant::Plant& plant, const Call& call);
/// Takes a decoded path. Throws InputError if it names no call, controller or host.
Call parse_call(const plant::Plant& plant, std::string_view method, std::string_view path);

}  // namespace vplc::client
