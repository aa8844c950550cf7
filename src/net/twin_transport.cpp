#include "net/twin_transport.hpp"

#include <sys/epoll.h>

#include <algorithm>

#include "net/path_probe.hpp"

namespace vplc::net {
namespace {

/// A network that has been silent for so long may be dead. The other is then read, flooded or not.
constexpr Duration kSilenceOfTheDead = std::chrono::seconds(2);
/// A rest lasts until a whole read is paid for.
constexpr Duration kTimePerRead = TwinTransport::kTimePerDatagram * int{ReceiveBuffer::kSlots};

}  // namespace

OnePortSet::OnePortSet(const Networks& networks)
    : networks_(networks), words_(networks.are_two() ? ~networks.subnets[0].mask / 64 + 1 : 0) {}

void OnePortSet::assign(std::span<const NamedAddress> addresses) {
  std::vector<std::uint64_t> words(words_.size());
  for (const NamedAddress& address : addresses) {
    if (!networks_.index_of(address.ip)) continue;
    const std::uint32_t number = address.ip & ~networks_.subnets[0].mask;
    words[number / 64] |= std::uint64_t{1} << number % 64;
  }
  for (std::size_t i = 0; i < words.size(); ++i) words_[i] = words[i];
}

TwinTransport::TwinTransport(const Networks& networks, Address address, const Opener& open,
                             const OnePortSet* one_port)
    : networks_(networks),
      home_(networks.index_of(address.ip).value_or(0)),
      one_port_(one_port),
      epoll_(os::checked(epoll_create1(EPOLL_CLOEXEC), "epoll_create1")) {
  for (const std::size_t network : {home_, 1 - home_}) {
    sides_[network].transport = open(networks.in(network, address));
  }
  received_.reserve(4 * ReceiveBuffer::kMostDatagrams);
}

std::span<const Received> TwinTransport::receive(ReceiveBuffer& buffer) {
  read_at_ = os::now();
  const auto read = [&](Side& side, ReceiveBuffer& room) -> std::span<const Received> {
    if (side.resting && read_at_ < side.paid_at + kTimePerRead) return {};
    const std::span<const Received> got = side.transport->receive(room);
    if (got.empty()) return got;
    side.heard_at = read_at_;
    side.paid_at = std::max(side.paid_at, read_at_ - kTimePerDatagram * kBurst) +
                   kTimePerDatagram * std::ssize(got);
    return got;
  };
  const std::span<const Received> first = read(sides_[0], buffer);
  const std::span<const Received> second = read(sides_[1], second_buffer_);
  received_.clear();
  std::ranges::merge(first, second, std::back_inserter(received_), {}, &Received::arrived,
                     &Received::arrived);
  std::erase_if(received_, [this](const Received& each) { return echo(each); });
  last_arrival_ = std::max(last_arrival_, read_until_);
  for (Received& each : received_)
    last_arrival_ = each.arrived = std::max(each.arrived, last_arrival_);
  advance_time();
  return received_;
}

bool TwinTransport::echo(const Received& datagram) {
  const std::optional<std::uint32_t> number = PathProbe::read(PathProbe::kQuestion, datagram.bytes);
  if (!number) return false;
  if (const std::optional<std::size_t> network = networks_.index_of(datagram.source.ip)) {
    sides_[*network].transport->reply(PathProbe{PathProbe::kEcho, *number}.to(datagram.source));
  }
  return true;
}

void TwinTransport::vouch(std::uint64_t total) {
  const auto useful = static_cast<std::int64_t>(total - std::exchange(vouched_, total));
  for (Side& side : sides_) side.paid_at -= kTimePerDatagram * useful;
  const auto is_flooded = [&](const Side& side) {
    // One that rests has a backlog of old junk, which is not waited for either.
    return side.paid_at > read_at_ || (side.resting && !side.transport->drained());
  };
  const std::array flooded{is_flooded(sides_[0]), is_flooded(sides_[1])};
  for (const std::size_t network : {0, 1}) {
    set_resting(sides_[network], flooded[network] && !flooded[1 - network] &&
                                     sides_[1 - network].heard_at > read_at_ - kSilenceOfTheDead);
  }
  advance_time();
}

void TwinTransport::advance_time() {
  Instant until = kNever;
  drained_ = true;
  for (const Side& side : sides_) {
    if (side.resting) continue;
    until = std::min(until, side.transport->read_until());
    drained_ = drained_ && side.transport->drained();
  }
  read_until_ = std::max(read_until_, until);
}

void TwinTransport::set_resting(Side& side, bool resting) {
  if (std::exchange(side.resting, resting) != resting && watching_)
    watch(side, resting ? EPOLL_CTL_DEL : EPOLL_CTL_ADD);
}

void TwinTransport::watch(const Side& side, int operation) const {
  epoll_event readable{EPOLLIN};
  os::checked(epoll_ctl(epoll_.get(), operation, side.transport->descriptor(), &readable),
              "epoll_ctl");
}

std::vector<int> TwinTransport::sockets() const {
  std::vector<int> all;
  for (const Side& side : sides_) {
    const std::vector<int> own = side.transport->sockets();
    if (own.empty()) return {};
    all.insert(all.end(), own.begin(), own.end());
  }
  return all;
}

int TwinTransport::descriptor() const {
  if (!std::exchange(watching_, true)) {
    for (const Side& side : sides_) {
      if (!side.resting) watch(side, EPOLL_CTL_ADD);
    }
  }
  return epoll_.get();
}

Instant TwinTransport::next_due() const {
  Instant due = kNever;
  for (const Side& side : sides_) {
    due = std::min(due, side.resting ? side.paid_at + kTimePerRead : side.transport->next_due());
  }
  return due;
}

void TwinTransport::send(std::span<const wire::Datagram> datagrams) {
  for (const std::size_t network : {home_, 1 - home_}) send_on(network, datagrams);
}

void TwinTransport::send_on(std::size_t network, std::span<const wire::Datagram> datagrams) {
  const auto takes = [&](const wire::Datagram& datagram) {
    const std::uint32_t ip = datagram.destination.ip;
    const std::optional<std::size_t> own = networks_.index_of(ip);
    if (!own) return network == home_ || is_multicast(datagram.destination);
    return own == network || one_port_ == nullptr || !one_port_->has(ip);
  };
  for (auto first = datagrams.begin(); first != datagrams.end();) {
    const auto end = std::find_if_not(first, datagrams.end(), takes);
    if (end != first) sides_[network].transport->send({first, end});
    first = std::find_if(end, datagrams.end(), takes);
  }
}

const SocketCounters& TwinTransport::counters() const {
  const SocketCounters& one = sides_[0].transport->counters();
  const SocketCounters& other = sides_[1].transport->counters();
  return counters_ = {one.sent + other.sent,
                      one.received + other.received,
                      one.send_errors + other.send_errors,
                      one.overflows + other.overflows,
                      std::max(one.last_send_error, other.last_send_error),
                      std::max(one.last_overflow, other.last_overflow)};
}

std::unique_ptr<Transport> open_on(const Networks& networks, Address address,
                                   const TwinTransport::Opener& open, const OnePortSet* one_port) {
  if (!networks.twin(address)) return open(address);
  return std::make_unique<TwinTransport>(networks, address, open, one_port);
}

}  // namespace vplc::net
