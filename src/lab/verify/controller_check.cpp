#include "lab/verify/controller_check.hpp"

#include "base/bits.hpp"

namespace vplc::verify {
namespace {

/// With this many batches behind a missing one, it is not merely late.
constexpr std::size_t kMostWaitingBatches = 32'768;
/// The same, once the field is known to have lost some.
constexpr std::size_t kMostWaitingAfterLoss = 1024;
/// The hosts' events are fed in turns, each of far less than this.
constexpr Duration kLongestTurn = std::chrono::seconds(2);
constexpr const char* kRebuilt =
    "a deploy changed its couplers' settings, period, field or standby rules";

/// Its host may not have been told yet of segments that were added.
bool lacks_samples(const record::Scanned& scan, const IoMap& io) {
  const std::size_t known = std::min(scan.sampled.size() / sizeof(Instant), io.segments.size());
  return std::ranges::any_of(std::span(io.segments).subspan(known), [&](const SegmentMap& segment) {
    return (segment.couplers & (io.original() | scan.refreshed)) != 0;
  });
}

}  // namespace

ControllerCheck::ControllerCheck(const Subject& subject, Run& run)
    : case_(subject, run),
      reference_(case_),
      notes_(case_),
      order_(case_),
      protection_(case_, notes_),
      watchdogs_(case_),
      deadlines_(case_, notes_) {
  if (subject.added) retired_in_ = 0;
  // Its hosts may have changed before its field.
  case_.has_hole = subject.rebuilt;
  if (TerminalCheck* const terminals = devices_.terminals())
    reference_.follow([terminals](const PastScan& scan) { terminals->add(scan); });
}

void ControllerCheck::feed_host(const record::Batch& batch) {
  if (given_up_) return;
  wire::Reader reader(batch.bytes);
  record::HostEvent event;
  if (!record::read_event(reader, event)) return give_up("a host's event is malformed");

  if (const auto* start = std::get_if<record::Started>(&event)) {
    reference_.started(*start);
  } else if (const auto* scan = std::get_if<record::Scanned>(&event)) {
    if (lacks_samples(*scan, case_.controller.io)) {
      return give_up("a host's scan does not fit the plant description");
    }
    reference_.scanned(*scan, batch.bytes, case_.host_of(batch.source));
  } else if (const auto* device = std::get_if<record::AtDevice>(&event)) {
    if (!devices_.add(*device)) give_up("a device's event does not fit the plant description");
  } else if (const auto* milestone = std::get_if<record::Reached>(&event)) {
    notes_.add(*milestone, case_.host_of(batch.source));
    protection_.reached(*milestone, batch.source);
    if (milestone->is(replica::Milestone::stopped_cleanly)) {
      deadlines_.stopped_cleanly(milestone->cycle);
      ++clean_stops_;
    }
    if (milestone->is(replica::Milestone::faulted)) deadlines_.faulted(milestone->cycle);
    if (milestone->is(replica::Milestone::secured)) {
      secured_.emplace(ScanId{milestone->epoch, milestone->cycle}, milestone->time);
      if (case_.run.options.hosts_in_turns && devices_.terminals() == nullptr)
        follow_secured(kLongestTurn / case_.period + 2);
    }
  }
}

void ControllerCheck::follow_secured(std::size_t left, Instant time) {
  while (secured_.size() > left && secured_.begin()->second <= time) {
    const auto secured = secured_.extract(secured_.begin());
    // A primary that has been frozen says so late.
    if (clients().in_history(secured.key())) continue;
    case_.now = secured.mapped();
    // By the next scan it was secure, whenever its own primary woke to say so.
    if (case_.run.options.shared_clock && !secured_.empty()) {
      case_.now = std::min(case_.now, secured_.begin()->second);
    }
    const PastScan* scan = reference_.reach(secured.key());
    deadlines_.secured(secured.key().cycle, case_.now, scan == nullptr || scan->ran);
    devices_.secured(secured.key(), scan);
    if (scan != nullptr && case_.controller.io.is_direct()) {
      if (std::exchange(run_, scan->run) < scan->run) protection_.run_began();
      protection_.secured(*scan, case_.now);
    }
    if (scan != nullptr) {
      case_.was_lost = case_.was_lost || scan->run > 1 + clean_stops_;
      case_.copies.released(case_.now, scan->host, case_.controller.seats.size() == 1);
    }
    notes_.forget_before(reference_.horizon());
  }
}

void ControllerCheck::feed_field(const record::Batch& batch) {
  const Place place{batch.source.life, record::FieldEvents(batch.bytes).sequence()};
  if (given_up_) return count_unchecked(batch.bytes);
  // A recorder that was killed and started again may have kept a batch twice.
  if (place < next_) return;
  if (Bytes* kept = batches_.add(place)) kept->assign(batch.bytes.begin(), batch.bytes.end());
}

void ControllerCheck::check() {
  while (is_waiting()) {
    const auto first = batches_.entries().begin();
    if (first->first.first > next_.first && first->first.second == 1) {
      next_ = first->first;
      watchdogs_.field_restarted();
    }
    if (first->first != next_) {
      const std::size_t most =
          case_.run.field_lost_events ? kMostWaitingAfterLoss : kMostWaitingBatches;
      if (!given_up_ && batches_.entries().size() < most) break;
      give_up("a batch of the couplers' record is missing");
    }
    given_up_ ? count_unchecked(first->second) : judge_batch(first->second);
    batches_.remove(first);
    ++next_.second;
  }
  notes_.forget_before(reference_.horizon());
}

void ControllerCheck::give_up(const std::string& reason) {
  if (given_up_) return;
  given_up_ = case_.has_hole = true;
  case_.run.hole(fmt::format("{}: {}, so it is not checked after {:.3f} s", case_.controller.name,
                             reason, to_ms(case_.now - case_.run.options.start) / 1000));
}

void ControllerCheck::judge_batch(ByteView batch) {
  record::FieldEvents events(batch);
  for (record::FieldEvent event; events.next(event);) {
    if (!fits(event)) return give_up("a coupler's event does not fit the plant description");
    // A simulated device records its inputs before it sends them.
    if (devices_.terminals() != nullptr) follow_secured(0, record::time_of(event));
    case_.now = record::time_of(event);
    if (retired_in_ && *retired_in_ < next_.first) {
      retired_in_.reset();
      deadlines_.arrived(case_.now);
    }
    std::visit([this](const auto& which) { this->judge(which); }, event);
  }
  if (!events.complete()) give_up("a coupler's event is malformed");
}

void ControllerCheck::count_unchecked(ByteView batch) {
  record::FieldEvents events(batch);
  for (record::FieldEvent event; events.next(event);) {
    const auto* frame = std::get_if<record::Applied>(&event);
    if (frame == nullptr || frame->scan.cycle <= newest_.cycle) continue;
    // Cycles may jump only where the epoch changes.
    const bool follows = frame->scan.epoch == newest_.epoch;
    case_.counts.scans += follows ? frame->scan.cycle - newest_.cycle : 1;
    newest_ = frame->scan;
  }
}

bool ControllerCheck::fits(const record::FieldEvent& event) const {
  const IoMap& io = case_.controller.io;
  if (const auto* frame = std::get_if<record::Applied>(&event)) {
    if (!frame->scan || frame->couplers == 0 || width_of(frame->couplers) > io.couplers.size()) {
      return false;
    }
    std::size_t bytes = 0;
    for (const std::size_t index : Bits(frame->couplers)) bytes += io.couplers[index].outputs.size;
    return bytes == frame->outputs.size();
  }
  if (const auto* safe = std::get_if<record::WentSafe>(&event)) {
    return safe->coupler < io.couplers.size();
  }
  const auto is_within = [&](const record::DeviceBytes& part, Region CouplerMap::*area) {
    return io.is_direct() && part.device < io.couplers.size() &&
           part.offset + part.bytes.size() <= (io.couplers[part.device].*area).size;
  };
  if (const auto* took = std::get_if<record::DeviceTook>(&event))
    return is_within(*took, &CouplerMap::outputs);
  if (const auto* sent = std::get_if<record::DeviceSent>(&event))
    return is_within(*sent, &CouplerMap::inputs);
  const auto* sample = std::get_if<record::Sampled>(&event);
  return sample == nullptr || sample->segment < io.segments.size();
}

void ControllerCheck::judge(const record::Applied& frame) {
  PastScan* scan = reference_.compare(frame);
  if (scan != nullptr && scan->run > run_) {
    run_ = scan->run;
    order_.run_began();
    protection_.run_began();
  }
  if (frame.scan.cycle > newest_.cycle) newest_ = frame.scan;
  order_.applied(frame);
  protection_.applied(frame, scan);
  watchdogs_.applied(frame);
  deadlines_.applied(frame, scan, protection_.last_takeover());
}

void ControllerCheck::judge(const record::DeviceTook& event) {
  if (TerminalCheck* const terminals = devices_.terminals()) terminals->add(event);
}

void ControllerCheck::judge(const record::WentSafe& event) {
  if (TerminalCheck* const terminals = devices_.terminals()) return terminals->add(event);
  if (case_.controller.io.is_direct()) return;
  watchdogs_.went_safe(event);
  deadlines_.went_safe(event);
}

void ControllerCheck::judge(const record::Retired& event) {
  if (case_.subject.rebuilt) return give_up(kRebuilt);
  retired_in_ = next_.first;
  protection_.removed(event.time);
  deadlines_.left(event.time);
}

void ControllerCheck::finish(Instant end) {
  check();
  if (devices_.terminals() == nullptr) {
    follow_secured(0);
  } else if (!given_up_ && (next_.second == 1 || case_.now < end - case_.run.options.recovery)) {
    give_up("the simulated devices' record ends too soon");
  }
  if (case_.subject.rebuilt) give_up(kRebuilt);
  if (is_waiting()) {
    // A hole after the end is only a batch that was still being written.
    record::FieldEvents events(batches_.entries().begin()->second);
    record::FieldEvent event;
    if (!events.next(event) || record::time_of(event) <= end || case_.now <= end - case_.period) {
      give_up("a batch of the couplers' record is missing");
      check();
    }
  }
  // If the field's last batches were dropped, no later one shows that they are missing.
  const bool whole = !given_up_ && !case_.run.field_lost_events;
  case_.now = end;
  if (!whole) watchdogs_.field_restarted();
  reference_.finish(whole);
  reference_.links().finish(end);
  protection_.finish(end, whole);
  watchdogs_.finish(end);
  devices_.finish(end);
  deadlines_.finish(end, whole);
  if (case_.was_lost) ++case_.counts.controllers_lost;
}

}  // namespace vplc::verify
