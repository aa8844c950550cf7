// The answer to a call on a controller or a host.
#pragma once

#include <optional>
#include <string>
#include <vector>

#include "base/time.hpp"
#include "wire/ids.hpp"

namespace vplc::client {

enum class Result : std::uint8_t {
  done,
  /// The call itself is at fault: a name, a value or a size. Nothing was changed.
  bad_input,
  /// The token does not allow it. Nothing was changed.
  denied,
  /// The plant's state does not allow it. Nothing was changed.
  refused,
  /// A limit on load was reached. Nothing was changed.
  busy,
  /// No primary was reached. Nothing was changed.
  unavailable,
  /// The change may or may not have been made. Repeat it with the same id.
  unknown,
};

struct TagInfo {
  std::string name;
  std::string type;
  bool retained = false;
  bool writable = false;
  bool constant = false;
};

/// A stop's place in the order of its controller's stops, each of which has a mark.
struct MadeStop {
  std::uint32_t mark = 0;
  /// The stop before it, which is at least `age` ago.
  std::uint32_t follows = 0;
  Duration age{};
};

struct Reply {
  Result result = Result::unavailable;
  /// For people: why not, or what was done.
  std::string message;
  /// The scan that was read, that holds the change, or that was restored.
  wire::ScanId scan;
  /// How many copies hold that scan.
  std::uint8_t copies = 0;
  /// Of a change: see replica::Request::lacks_receipt.
  bool lacks_receipt = false;
  /// Of a read: one for each tag, as text.
  std::vector<std::string> values;
  /// Of a listing.
  std::vector<TagInfo> tags;
  /// Of a change: what to repeat it with. Or the id that was asked for.
  std::string id;
  /// With `unknown`: this attempt was not made, since the controller has forgotten whether an
  /// earlier one was. No repeat will tell more.
  bool forgotten = false;
  /// With `unknown`: it is in effect, but only one disk has it. Of a shutdown: the disk fails.
  bool unsaved = false;
  /// With `unknown`: the write was made, but some task may not see its press. No repeat tells more.
  bool unseen = false;
  /// With `refused`: a stop may have been given after this start. No attempt with its id is made.
  bool overtaken = false;
  /// Of a restart that is `done`: the controller was not lost, so nothing was changed.
  bool not_lost = false;
  /// Of a shutdown that is `done`: the host was on its way out already.
  bool was_stopping = false;

  /// Of a restart, and only on the host that made it: how long ago that scan was saved.
  std::optional<Duration> age;
  /// Likewise: see replica::Request::bad_disks.
  std::uint64_t bad_disks = 0;

  /// From a host that does not own the controller: the seat to ask next.
  std::optional<wire::SeatIndex> ask;
  /// From such a host: asking it again will not help.
  bool settled = false;
  /// From a host that is asked for an id: the time by its calendar.
  std::optional<Duration> clock;
  /// Likewise: a replica::Ticket's time, by its steady clock.
  std::optional<Instant> ticket;
  /// With `unavailable`: the attempt needs a newer ticket.
  bool passed = false;
  /// From a host that is asked for an id, if a stop or fault stands, or a drain or undrain was
  /// made: that is at least so long ago.
  std::optional<Duration> stopped_for;
  /// From a primary that is asked for an id: the last stop of any kind is at least so long ago.
  std::optional<Duration> marked_for;
  /// Of a write that has made a stop.
  std::optional<MadeStop> stop;

  [[nodiscard]] bool done() const { return result == Result::done; }
};

}  // namespace vplc::client
