#pragma once

#include <list>

#include "os/thread.hpp"
#include "replica/devices/port.hpp"
#include "replica/spec.hpp"

namespace vplc::host {

/// They talk to the stock devices of one lane's controllers. Another starts when a controller finds
/// no room in any. They must outlast their ports.
class DeviceThreads {
 public:
  /// A host at a `loopback` address is a trial, and sends nothing beyond its machine.
  DeviceThreads(os::ThreadSetup setup, bool loopback);
  ~DeviceThreads();

  std::unique_ptr<replica::DevicePort> open(const replica::Spec& spec);

 private:
  struct Thread;
  class Port;

  /// Throws std::system_error if there is none, and the machine gives none.
  Thread& thread_for(double share);

  os::ThreadSetup setup_;
  bool loopback_;
  std::list<Thread> threads_;
};

}  // namespace vplc::host
