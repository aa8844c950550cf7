#pragma once

#include <sys/signalfd.h>

#include <csignal>

#include "os/descriptor.hpp"

namespace vplc::os {

/// Turns the signals that ask a process to stop into a descriptor, which is readable from the first
/// of them on. Make it before any thread, so that all of them block the signals.
inline Descriptor catch_stop_signals() {
  sigset_t signals;
  sigemptyset(&signals);
  sigaddset(&signals, SIGINT);
  sigaddset(&signals, SIGTERM);
  struct sigaction hang_up {};
  sigaction(SIGHUP, nullptr, &hang_up);
  if (hang_up.sa_handler != SIG_IGN) sigaddset(&signals, SIGHUP);  // Unless under nohup.
  pthread_sigmask(SIG_BLOCK, &signals, nullptr);
  return Descriptor(checked(signalfd(-1, &signals, SFD_CLOEXEC), "signalfd"));
}

}  // namespace vplc::os
