#include "gateway/modbus/gateway.hpp"

#include <fmt/core.h>
#include <poll.h>
#include <sys/eventfd.h>
#include <sys/socket.h>

#include <algorithm>
#include <array>
#include <cstring>
#include <list>
#include <map>
#include <optional>
#include <thread>

#include "gateway/modbus/client.hpp"
#include "os/clock.hpp"

namespace vplc::modbus {
namespace {

/// A frame begins with its transaction's number, the protocol's, and the length of the rest.
constexpr std::size_t kHeaderBytes = 6;
constexpr std::size_t kLongestFrame = 260;

std::uint16_t word_at(ByteView frame, std::size_t at) {
  return frame[at] << 8U | frame[at + 1];
}

/// Returns the number that it had.
std::uint16_t renumber(ByteSpan frame, std::uint16_t number) {
  const std::uint16_t before = word_at(frame, 0);
  frame[0] = number >> 8U;
  frame[1] = number & 0xFFU;
  return before;
}

bool send_whole(const os::Descriptor& socket, ByteView frame) {
  return send(socket.get(), frame.data(), frame.size(), MSG_NOSIGNAL | MSG_DONTWAIT) ==
         std::ssize(frame);
}

/// False once the other end has closed.
bool receive(const os::Descriptor& socket, Bytes& into) {
  std::array<std::uint8_t, kLongestFrame> part{};
  const ssize_t size = recv(socket.get(), part.data(), part.size(), MSG_DONTWAIT);
  if (size > 0) into.insert(into.end(), part.begin(), part.begin() + size);
  return size > 0 || (size < 0 && (errno == EAGAIN || errno == EINTR));
}

Failure local_failure() {
  return {fmt::format("cannot connect: {}", std::system_category().message(errno)), false};
}

}  // namespace

/// Lasts as long as one TCP connection. When that ends, so do the sockets of all units.
class Gateway::Relay {
 public:
  explicit Relay(os::Descriptor socket)
      : socket_(std::move(socket)), bell_(eventfd(0, EFD_CLOEXEC)) {
    if (!bell_) throw local_failure();
    thread_ = std::jthread([this](const std::stop_token& stop) { run(stop); });
  }

  /// Nothing, if the connection has ended.
  os::Descriptor add(Duration patience) {
    std::array<int, 2> ends{};
    if (socketpair(AF_UNIX, SOCK_STREAM | SOCK_CLOEXEC, 0, ends.data()) != 0) throw local_failure();
    os::Descriptor theirs(ends[0]);
    Unit unit{os::Descriptor(ends[1]), patience};
    const std::scoped_lock lock(mutex_);
    if (!socket_) return {};
    arrivals_.push_back(std::move(unit));
    eventfd_write(bell_.get(), 1);
    return theirs;
  }

 private:
  struct Unit {
    os::Descriptor socket;
    Duration patience;
    /// Not yet passed on.
    Bytes request;
    Instant asked_at{};
    /// The count of the request that awaits its answer, or 0, and the number that the unit gave it.
    std::uint64_t awaited = 0;
    std::uint16_t own_number = 0;
  };

  void run(const std::stop_token& stop) {
    const std::stop_callback wake(stop, [this] { eventfd_write(bell_.get(), 1); });
    while (!stop.stop_requested() && pass_requests() && take_events()) {
    }
    const std::scoped_lock lock(mutex_);
    socket_ = {};
    units_.clear();
    arrivals_.clear();
  }

  /// When this unit's request may go.
  [[nodiscard]] Instant turn_of(const Unit& unit) const {
    if (unit.request.empty()) return kNever;
    // One that was overtaken no longer holds the line.
    const bool is_busy = sent_ != 0 && std::ranges::count(units_, sent_, &Unit::awaited) > 0;
    return unit.asked_at + (is_busy ? unit.patience : Duration::zero());
  }

  auto next_in_turn() {
    return std::ranges::min_element(units_, {}, [this](const Unit& unit) { return turn_of(unit); });
  }

  bool pass_requests() {
    for (auto unit = next_in_turn(); unit != units_.end() && turn_of(*unit) <= os::now();
         unit = next_in_turn()) {
      unit->awaited = ++sent_;
      unit->own_number = renumber(unit->request, static_cast<std::uint16_t>(sent_));
      if (!send_whole(socket_, std::exchange(unit->request, {}))) return false;
    }
    return true;
  }

  bool take_events() {
    std::vector<pollfd> watched{{bell_.get(), POLLIN}, {socket_.get(), POLLIN}};
    for (const Unit& unit : units_) watched.push_back({unit.socket.get(), POLLIN});
    const Instant turn = units_.empty() ? kNever : turn_of(*next_in_turn());
    const Duration wait = std::clamp<Duration>(turn - os::now(), {}, std::chrono::hours(1));
    const timespec limit{wait / std::chrono::seconds(1), (wait % std::chrono::seconds(1)).count()};
    if (ppoll(watched.data(), watched.size(), &limit, nullptr) < 0) return errno == EINTR;
    if (watched[1].revents != 0 && !pass_answers()) return false;
    auto event = watched.begin() + 2;
    for (auto unit = units_.begin(); unit != units_.end(); ++event) {
      if (event->revents != 0) unit->asked_at = os::now();
      if (event->revents == 0 || receive(unit->socket, unit->request)) {
        ++unit;
        continue;
      }
      // It has given up. Unless a later request was answered, its own may still be on the way.
      if (unit->awaited > newest_answered_) return false;
      unit = units_.erase(unit);
    }
    if (eventfd_t count = 0; watched[0].revents != 0) {
      eventfd_read(bell_.get(), &count);
      const std::scoped_lock lock(mutex_);
      units_.splice(units_.end(), arrivals_);
    }
    return true;
  }

  /// An answer that nobody awaits any more is dropped.
  bool pass_answers() {
    if (!receive(socket_, answers_)) return false;
    while (answers_.size() >= kHeaderBytes) {
      const std::size_t size = kHeaderBytes + word_at(answers_, 4);
      if (size > kLongestFrame || word_at(answers_, 2) != 0) return false;
      if (answers_.size() < size) break;
      const auto asker = std::ranges::find_if(units_, [this](const Unit& unit) {
        return unit.awaited != 0 &&
               static_cast<std::uint16_t>(unit.awaited) == word_at(answers_, 0);
      });
      if (asker != units_.end()) {
        newest_answered_ = std::max(newest_answered_, std::exchange(asker->awaited, 0));
        renumber(answers_, asker->own_number);
        send_whole(asker->socket, ByteView(answers_).first(size));
      }
      answers_.erase(answers_.begin(), answers_.begin() + static_cast<std::ptrdiff_t>(size));
    }
    return true;
  }

  /// Guards `arrivals_`, and the end of `socket_`.
  std::mutex mutex_;
  os::Descriptor socket_;
  os::Descriptor bell_;
  std::list<Unit> arrivals_;
  std::list<Unit> units_;
  Bytes answers_;
  std::uint64_t sent_ = 0;
  std::uint64_t newest_answered_ = 0;
  std::jthread thread_;
};

std::shared_ptr<Gateway> Gateway::join(Address address, std::uint8_t unit) {
  static std::mutex mutex;
  static std::map<Address, std::weak_ptr<Gateway>> known;
  const std::scoped_lock lock(mutex);
  std::erase_if(known, [](const auto& entry) { return entry.second.expired(); });
  std::shared_ptr<Gateway> gateway = known[address].lock();
  if (gateway == nullptr) known[address] = gateway = std::make_shared<Gateway>(address, unit);
  if (unit != gateway->first_unit_) gateway->is_shared_ = true;
  return gateway;
}

Gateway::Gateway(Address address, std::uint8_t first_unit)
    : address_(address), first_unit_(first_unit) {}

Gateway::~Gateway() = default;

os::Descriptor Gateway::open(Duration timeout, Duration patience) {
  const Instant asked_at = os::now();
  const std::scoped_lock lock(mutex_);
  if (os::Descriptor socket = relay_ != nullptr ? relay_->add(patience) : os::Descriptor())
    return socket;
  // Those that waited for an attempt share its result, and do not each wait as long again.
  if (failed_at_ > asked_at) throw Failure(failure_, false);
  try {
    relay_ = std::make_unique<Relay>(connect_to(address_, timeout));
  } catch (const Failure& failure) {
    failure_ = failure.what();
    failed_at_ = os::now();
    throw;
  }
  if (os::Descriptor socket = relay_->add(patience)) return socket;
  throw Failure("cannot connect: the gateway closed the connection", false);
}

}  // namespace vplc::modbus
