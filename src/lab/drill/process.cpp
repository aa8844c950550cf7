#include "lab/drill/process.hpp"

#include <fcntl.h>
#include <fmt/core.h>
#include <sched.h>
#include <sys/prctl.h>
#include <sys/stat.h>
#include <sys/wait.h>

#include <csignal>
#include <cstring>
#include <fstream>

#include "os/clock.hpp"
#include "os/descriptor.hpp"

namespace vplc::drill {
namespace {

constexpr int kCannotExecute = 127;
constexpr Duration kLookEvery = std::chrono::microseconds(500);

/// `posix_spawn` cannot ask for a signal at the parent's death, and `fork` would pause the checker
/// while its pages are marked for copying. The child makes only system calls.
pid_t spawn(char* const* arguments, int log) {
  const pid_t parent = getpid();
  sigset_t none;
  sigemptyset(&none);
  const pid_t child = vfork();
  if (child != 0) return child;
  // The parent may have died just before the request.
  if (prctl(PR_SET_PDEATHSIG, SIGKILL) == 0 && getppid() == parent) {
    dup2(log, STDERR_FILENO);
    setpgid(0, 0);
    sigprocmask(SIG_SETMASK, &none, nullptr);
    execv(arguments[0], arguments);
  }
  _exit(kCannotExecute);
}

/// The last thread to end frees the process's memory, which takes milliseconds. It must not do that
/// on a CPU where another host spins.
void bring_threads_here(pid_t process) {
  cpu_set_t here;
  if (sched_getaffinity(0, sizeof here, &here) != 0) return;
  std::error_code gone;
  for (std::filesystem::directory_iterator each(fmt::format("/proc/{}/task", process), gone);
       each != std::filesystem::directory_iterator(); each.increment(gone)) {
    const pid_t thread = std::stoi(each->path().filename());
    const sched_param ordinary{};
    sched_setaffinity(thread, sizeof here, &here);
    sched_setscheduler(thread, SCHED_OTHER, &ordinary);
  }
}

/// Of those whose names begin so.
Duration cpu_of_threads(pid_t pid, std::string_view name) {
  Duration sum{};
  std::error_code gone;
  for (std::filesystem::directory_iterator task(fmt::format("/proc/{}/task", pid), gone), end;
       task != end; task.increment(gone)) {
    std::string own_name;
    std::int64_t nanoseconds = 0;
    if (std::ifstream(task->path() / "comm") >> own_name && own_name.starts_with(name))
      std::ifstream(task->path() / "schedstat") >> nanoseconds;
    sum += Duration(nanoseconds);
  }
  return sum;
}

}  // namespace

void Usage::add(const Usage& other) {
  cpu += other.cpu;
  device_cpu += other.device_cpu;
  peak_resident_bytes = std::max(peak_resident_bytes, other.peak_resident_bytes);
}

Process::Process(std::vector<std::string> words, const std::filesystem::path& log) {
  const os::Descriptor file(os::checked(
      open(log.c_str(), O_WRONLY | O_CREAT | O_APPEND | O_CLOEXEC, DEFFILEMODE), log.string()));
  std::vector<char*> arguments(words.size() + 1);
  for (std::size_t i = 0; i < words.size(); ++i) arguments[i] = words[i].data();
  pid_ = os::checked(spawn(arguments.data(), file.get()), "cannot start a process");
}

Process::~Process() {
  if (status_) return;
  bring_threads_here(pid_);
  signal(SIGKILL);
  waitpid(pid_, nullptr, 0);
}

void Process::signal(int number) const {
  // Once it has been waited for, its id may be another process's.
  if (!status_) kill(pid_, number);
}

std::optional<int> Process::ended() {
  int status = 0;
  if (!status_ && waitpid(pid_, &status, WNOHANG) == pid_) status_ = status;
  return status_;
}

std::optional<int> Process::ended_by(Instant deadline) {
  while (!ended() && os::now() < deadline) os::sleep_until(os::now() + kLookEvery);
  return ended();
}

Usage Process::usage() const {
  clockid_t clock{};
  timespec used{};
  if (status_ || clock_getcpuclockid(pid_, &clock) != 0 || clock_gettime(clock, &used) != 0) {
    return {};
  }
  std::uint64_t peak_kib = 0;
  std::uint64_t shared_kib = 0;
  std::ifstream file(fmt::format("/proc/{}/status", pid_));
  for (std::string word; file >> word;) {
    if (word == "VmHWM:") file >> peak_kib;
    if (word == "RssShmem:") file >> shared_kib;
  }
  return {std::chrono::seconds(used.tv_sec) + Duration(used.tv_nsec),
          cpu_of_threads(pid_, "device"), (peak_kib - std::min(peak_kib, shared_kib)) << 10};
}

std::string describe_end(int status) {
  if (WIFEXITED(status)) return fmt::format("exited with status {}", WEXITSTATUS(status));
  return fmt::format("was ended by signal {} ({})", WTERMSIG(status), strsignal(WTERMSIG(status)));
}

}  // namespace vplc::drill
