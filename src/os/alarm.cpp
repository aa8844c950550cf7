#include "os/alarm.hpp"

#include <unistd.h>

#include <cerrno>
#include <csignal>
#include <system_error>

#include "os/clock.hpp"

namespace vplc::os {
namespace {

void on_signal(int /*number*/, siginfo_t* info, void* /*context*/) {
  if (info->si_code != SI_TIMER) return;
  const int error = errno;
  (*static_cast<std::function<void()>*>(info->si_value.sival_ptr))();
  errno = error;
}

void mask(int how) {
  sigset_t signals;
  sigemptyset(&signals);
  sigaddset(&signals, SIGRTMIN);
  pthread_sigmask(how, &signals, nullptr);
}

}  // namespace

Alarm::Alarm(std::function<void()> action) : action_(std::move(action)) {
  struct sigaction handling {};
  handling.sa_sigaction = on_signal;
  handling.sa_flags = SA_SIGINFO | SA_RESTART;
  sigaction(SIGRTMIN, &handling, nullptr);
  mask(SIG_UNBLOCK);
  sigevent event{};
  event.sigev_notify = SIGEV_THREAD_ID;
  event.sigev_signo = SIGRTMIN;
  event.sigev_value.sival_ptr = &action_;
  event._sigev_un._tid = gettid();  // glibc 2.36 has no public name for it.
  if (timer_create(CLOCK_MONOTONIC, &event, &timer_) != 0)
    throw std::system_error(errno, std::generic_category(), "cannot create a timer");
}

Alarm::~Alarm() {
  mask(SIG_BLOCK);
  timer_delete(timer_);
}

void Alarm::set(Instant time) {
  const itimerspec setting{.it_value =
                               time == kNever ? timespec{} : to_timespec(time.time_since_epoch())};
  timer_settime(timer_, TIMER_ABSTIME, &setting, nullptr);
}

}  // namespace vplc::os
