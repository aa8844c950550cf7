// What one host needs to know to take part in one controller.
#pragma once

#include <map>
#include <memory>

#include "base/io_map.hpp"
#include "base/level.hpp"
#include "base/past.hpp"
#include "st/program.hpp"
#include "wire/ids.hpp"

namespace vplc::replica {

using wire::Cycle;
using wire::Epoch;
using wire::Life;
using wire::ScanId;
using wire::SeatIndex;

struct SeatPlace {
  /// Port 0: the seat is empty, which is like a host that is down for good.
  Address lane;
  std::uint32_t rack = 0;
  /// 0 for the usual primary, 1 for the usual standby, and so on. Seats need not agree on it.
  std::uint8_t rank = 0;
  /// Its host is to leave. See Members::open.
  bool closed = false;
  /// It has a copy while all is well. Their number, less the primary, is that of the standbys.
  bool usual = false;
  /// As wire::HostId.
  std::uint32_t host = 0;
  /// It is a member, for a seat that has heard of no wire::Membership.
  bool counted = true;
  /// It votes and keeps receipts, and never has a copy.
  bool witness = false;
};

struct Sender {
  /// That of each of its seats.
  std::vector<Address> lanes;
  /// As st::Feed::ring, but with the links that are waited for only at a start.
  std::uint32_t ring = 0;
};

/// By a controller's id.
using Senders = std::map<std::uint32_t, Sender>;

struct Spec {
  std::uint32_t id = 0;
  /// In a Context, this and the other Settings are those in force, and change between scans.
  Duration period{};
  Duration phase{};
  /// The seat's first edition. Request::Kind::offer adds others.
  std::shared_ptr<const st::Program> program;
  std::shared_ptr<const Bytes> initial_image;
  CouplerSet rewired = 0;
  std::shared_ptr<const Settings> settings;
  /// Has the couplers of all its editions.
  IoMap io;
  Key coupler_key{};
  /// The layout, by number. With a single seat the controller runs with no standby.
  /// Context::members says which of them count.
  std::vector<SeatPlace> seats;
  SeatIndex seat = 0;
  bool stop_on_standby_loss = false;
  /// Until a revision says otherwise. See start/unattended.hpp.
  bool restarts_unasked = false;
  /// The same for Provenance::stopped_by.
  std::uint64_t stopped_by = 0;

  /// The standby sends a scan's outputs, which saves the hop back to the primary.
  bool standby_releases = true;
  /// Every record carries the whole image. Only for comparison.
  bool ship_whole_image = false;
  bool multicast = true;
  /// The share of a period that a copy waits for its late partner.
  double suspicion = 0.35;
  /// The share of a period from the start of a scan until its outputs are sent.
  double lead = 0.5;
  /// Where a first start begins counting.
  Cycle first_cycle = 1;
  /// Those that its links come from.
  Senders senders;
  /// For the log.
  std::string name;
  /// A digest of what else its copies must agree on, such as the field.
  std::uint64_t terms = 0;
  Past past;
  /// The plant's, until a revision says otherwise.
  Level level = kNewestLevel;
  /// The same for plant::Plant::trusts_disks.
  bool trusts_disks = false;
};

}  // namespace vplc::replica
