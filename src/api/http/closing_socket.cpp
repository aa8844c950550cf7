#include "api/http/closing_socket.hpp"

#include <linux/sockios.h>
#include <sys/ioctl.h>
#include <sys/socket.h>

#include <array>

namespace vplc::api {
namespace {

using namespace std::chrono_literals;

/// A client that has not closed by then is waiting for the end of the stream.
constexpr Duration kPromptClose = 20ms;
constexpr Duration kLinger = 200ms;

}  // namespace

ClosingSocket::ClosingSocket(os::Descriptor socket, Instant now)
    : socket_(std::move(socket)), deadline_(now + kPromptClose) {}

/// Closing with a refused body unread would reset the connection, and lose the refusal.
bool ClosingSocket::advance(Instant now) {
  std::array<char, 65536> discarded;
  const ssize_t count = ::read(socket_.get(), discarded.data(), discarded.size());
  if (count == 0 || (count < 0 && errno != EAGAIN)) {
    if (!lingering_) leave_no_timer();
    return true;
  }
  if (now < deadline_) return false;
  if (lingering_) return true;
  shutdown(socket_.get(), SHUT_WR);
  lingering_ = true;
  deadline_ = now + kLinger;
  return false;
}

/// An orderly close leaves a TIME_WAIT timer at one end. Linux runs those in batches that stop
/// any thread for milliseconds, so a connection that has delivered everything is reset instead.
void ClosingSocket::leave_no_timer() {
  int unacknowledged = 0;
  if (ioctl(socket_.get(), SIOCOUTQ, &unacknowledged) != 0 || unacknowledged != 0) return;
  const ::linger at_once{1, 0};
  setsockopt(socket_.get(), SOL_SOCKET, SO_LINGER, &at_once, sizeof at_once);
}

}  // namespace vplc::api
