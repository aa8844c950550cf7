#pragma once

#include <poll.h>
#include <sys/signalfd.h>
#include <unistd.h>

#include <csignal>

#include "os/clock.hpp"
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

/// Whether the process has been asked to stop, after waiting up to that long for it.
inline bool asked_to_stop(const Descriptor& stop, Duration wait) {
  pollfd asked{stop.get(), POLLIN};
  const timespec limit = to_timespec(wait);
  return ppoll(&asked, 1, &limit, nullptr) > 0;
}

/// Once `asked_to_stop` has said so. It then says so again only after another signal.
inline void take_stop_signal(const Descriptor& stop) {
  signalfd_siginfo signal{};
  checked(static_cast<int>(read(stop.get(), &signal, sizeof signal)), "read");
}

/// For a helper thread, since the process's signals are for its main thread.
inline void block_all_signals() {
  sigset_t signals;
  sigfillset(&signals);
  pthread_sigmask(SIG_BLOCK, &signals, nullptr);
}

}  // namespace vplc::os
