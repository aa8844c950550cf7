#pragma once

namespace vplc::store {

struct Alarms {
  /// The disk refused the last write: it is full, read-only or failing. Writes are retried.
  bool full = false;
  /// The present or last write has taken more than a second.
  bool slow = false;
  /// The log was damaged when the host started, and some of what it held is unknown.
  bool damaged = false;
  /// A state that its controller's run does not descend from has been moved out of the log.
  bool set_aside = false;
  /// What was set aside when the host started was the whole log of another plant.
  bool foreign = false;
  /// The log was that of another host of the plant when this one started.
  bool mixed_up = false;
  /// It was an older copy then.
  bool put_back = false;

  bool operator==(const Alarms&) const = default;
};

}  // namespace vplc::store
