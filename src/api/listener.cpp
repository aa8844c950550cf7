#include "api/listener.hpp"

#include <fcntl.h>
#include <fmt/core.h>
#include <microhttpd.h>
#include <netinet/tcp.h>
#include <poll.h>
#include <sys/epoll.h>
#include <sys/eventfd.h>

#include <list>
#include <map>

#include "api/http/closing_socket.hpp"
#include "api/http/later_keys.hpp"
#include "api/http/lobby.hpp"
#include "api/http/visitor.hpp"
#include "base/error.hpp"
#include "base/file.hpp"
#include "base/handle.hpp"
#include "client/limits.hpp"
#include "net/tcp_peer.hpp"
#include "net/tcp_port.hpp"
#include "net/udp_socket.hpp"
#include "os/clock.hpp"
#include "os/descriptor_table.hpp"
#include "plant/keys/certificate.hpp"
#include "plant/keys/keys.hpp"

namespace vplc::api {
namespace {

using namespace std::chrono_literals;

/// The most that the library takes from the heap. Above it, each connection maps and unmaps memory,
/// which interrupts every CPU of the process.
constexpr std::size_t kConnectionBytes = 32U << 10;
/// With as many requests waiting for a thread as for their clients. More wait in the backlog.
constexpr unsigned kMaxConnections = 2 * client::kMaxWaitingConnections + client::kMaxThreads +
                                     client::kMaxStreams + 2 * client::kMaxWrites +
                                     client::kMaxKeptConnections;
/// Enough for a call that is going well to be confirmed.
constexpr Duration kClosingTime = 200ms;
constexpr int kAcceptedAtOnce = 256;
constexpr std::size_t kAdmittedAtOnce = 10;
/// Of one address. All other clients wait for these.
constexpr std::size_t kHandshakesAtOnce = 2;
constexpr Duration kAcceptAgainAfter = 50ms;
constexpr std::size_t kMaxPemBytes = 1U << 20;
constexpr const char* kTlsVersions = "NORMAL:-VERS-ALL:+VERS-TLS1.3:+VERS-TLS1.2";

struct Tls {
  std::filesystem::path certificate;
  std::filesystem::path key;
};

std::optional<Tls> tls_of(const plant::Plant& plant) {
  if (!plant::uses_tls(plant)) return std::nullopt;
  plant::check_tls_key(plant);
  return Tls{plant::certificate_file(plant), plant::tls_key_file(plant)};
}

int duplicate(int descriptor) {
  return fcntl(descriptor, F_DUPFD_CLOEXEC, 0);
}

/// How other threads tell the listener's thread that a visitor has news. They may outlive it.
struct Bell {
  void ring(int socket) {
    std::unique_lock lock(mutex);
    woken.push_back(socket);
    const bool is_first = woken.size() == 1;
    lock.unlock();
    if (is_first) eventfd_write(event.get(), 1);
  }

  std::vector<int> answer() {
    eventfd_t rings = 0;
    eventfd_read(event.get(), &rings);
    const std::lock_guard lock(mutex);
    return std::exchange(woken, {});
  }

  os::Descriptor event{os::checked(eventfd(0, EFD_NONBLOCK | EFD_CLOEXEC), "eventfd")};
  std::mutex mutex;
  std::vector<int> woken;
};

bool has_hung_up(int socket) {
  pollfd hang_up{socket, POLLRDHUP};
  return poll(&hang_up, 1, 0) > 0;
}

Visitor* visitor_of(MHD_Connection* connection) {
  return static_cast<Visitor*>(
      MHD_get_connection_info(connection, MHD_CONNECTION_INFO_SOCKET_CONTEXT)->socket_context);
}

}  // namespace

/// Runs the library in its "external" mode, and adds what that lacks: deadlines that a trickle of
/// bytes cannot extend, and room for a new client at the cost of the oldest.
class Listener::Porter {
 public:
  Porter(Address address, const std::optional<Tls>& tls, HttpHandler handler,
         const Networks& networks = {})
      : address_(address),
        uses_tls_(tls),
        workers_(handler, Priority::low),
        urgent_workers_(std::move(handler), Priority::urgent) {
    // Clients must not use up the usual 1,024 files, which the host needs for its disk too.
    os::allow_all_descriptors();
    port_ = net::listen_on(address_, false, networks);
    start(tls);
    thread_ = std::thread([this] { keep_the_door(); });
  }

  ~Porter() {
    stopping_ = true;
    eventfd_write(bell_->event.get(), 1);
    thread_.join();
  }

  [[nodiscard]] Address address() const { return address_; }

 private:
  void start(const std::optional<Tls>& tls) {
    std::vector<MHD_OptionItem> options{{MHD_OPTION_CONNECTION_MEMORY_LIMIT, kConnectionBytes},
                                        {MHD_OPTION_CONNECTION_LIMIT, kMaxConnections + 1}};
    if (tls) {
      certificate_ = read_file(tls->certificate, kMaxPemBytes);
      key_ = read_file(tls->key, kMaxPemBytes);
      options.push_back({MHD_OPTION_HTTPS_MEM_CERT, 0, certificate_.data()});
      options.push_back({MHD_OPTION_HTTPS_MEM_KEY, 0, key_.data()});
      options.push_back({MHD_OPTION_HTTPS_PRIORITIES, 0, const_cast<char*>(kTlsVersions)});
    }
    options.push_back({MHD_OPTION_END});
    // With TURBO it leaves the end of a connection to ClosingSocket.
    const unsigned flags = MHD_USE_EPOLL | MHD_ALLOW_SUSPEND_RESUME | MHD_USE_TURBO |
                           MHD_USE_NO_LISTEN_SOCKET | MHD_USE_ERROR_LOG | (tls ? MHD_USE_TLS : 0);
    daemon_.reset(MHD_start_daemon(
        flags, 0, nullptr, nullptr, on_request, nullptr, MHD_OPTION_EXTERNAL_LOGGER, on_fault, this,
        MHD_OPTION_NOTIFY_CONNECTION, on_connection, this, MHD_OPTION_URI_LOG_CALLBACK,
        on_first_line, nullptr, MHD_OPTION_NOTIFY_COMPLETED, on_completed, nullptr,
        MHD_OPTION_ARRAY, options.data(), MHD_OPTION_END));
    if (daemon_) return;
    if (!tls) throw std::runtime_error("libmicrohttpd did not start");
    throw InputError(fmt::format("{} and {} are not a certificate and its key in PEM form",
                                 tls->certificate.string(), tls->key.string()));
  }

  /// The library does not say which connection it means.
  static void on_fault(void* self, const char* /*format*/, va_list /*values*/) {
    contain([&] {
      for (auto& [socket, visitor] : static_cast<Porter*>(self)->visitors_)
        visitor.refuse_if_head_is_faulty();
    });
  }

  static void on_connection(void* self, MHD_Connection* connection, void** visitor,
                            MHD_ConnectionNotificationCode code) {
    Porter& porter = *static_cast<Porter*>(self);
    contain([&] {
      if (code == MHD_CONNECTION_NOTIFY_STARTED) {
        *visitor = &porter.admit(connection);
      } else if (*visitor != nullptr) {
        porter.see_off(*static_cast<Visitor*>(*visitor));
      }
    });
  }

  static void* on_first_line(void* /*unused*/, const char* target, MHD_Connection* connection) {
    Visitor* const visitor = visitor_of(connection);
    const bool begun = visitor != nullptr &&
                       contain([&] { visitor->begin_request(target != nullptr ? target : ""); });
    return begun ? visitor : nullptr;
  }

  static MHD_Result on_request(void* /*unused*/, MHD_Connection* /*connection*/,
                               const char* /*path*/, const char* method, const char* /*version*/,
                               const char* piece, std::size_t* size, void** visitor) {
    bool keep = false;
    contain([&] {
      keep = *visitor != nullptr &&
             static_cast<Visitor*>(*visitor)->proceed(method, {piece, std::exchange(*size, 0)});
    });
    return keep ? MHD_YES : MHD_NO;
  }

  static void on_completed(void* /*unused*/, MHD_Connection* /*connection*/, void** visitor,
                           MHD_RequestTerminationCode /*why*/) {
    if (*visitor != nullptr) static_cast<Visitor*>(*visitor)->end_request();
  }

  Visitor& admit(MHD_Connection* connection) {
    const int socket =
        MHD_get_connection_info(connection, MHD_CONNECTION_INFO_CONNECTION_FD)->connect_fd;
    offer_later_keys(connection);
    // The library does not watch a connection that is suspended.
    epoll_event hang_up{EPOLLRDHUP | EPOLLET, {.fd = socket}};
    epoll_ctl(hang_ups_.get(), EPOLL_CTL_ADD, socket, &hang_up);
    const auto wake = [bell = bell_, socket] { bell->ring(socket); };
    return visitors_.try_emplace(socket, connection, house_, wake).first->second;
  }

  void see_off(const Visitor& visitor) {
    const int socket = visitor.socket();
    visitors_.erase(socket);
    epoll_ctl(hang_ups_.get(), EPOLL_CTL_DEL, socket, nullptr);
    ClosingSocket closing(os::Descriptor(duplicate(socket)), os::now());
    if (!closing.advance(os::now())) closing_.push_back(std::move(closing));
    if (closing_.size() > client::kMaxWaitingConnections) closing_.pop_front();
  }

  void keep_the_door() {
    enter_api_thread(Priority::urgent);
    while (!stopping_) contain([this] { attend(); });
    house_.closing = true;
    port_ = {};
    lobby_.clear();
    const auto is_served = [](const auto& each) {
      return each.second.phase() == Visitor::Phase::being_answered;
    };
    const Instant last_moment = os::now() + kClosingTime;
    while (std::ranges::any_of(visitors_, is_served)) {
      for (auto& [socket, visitor] : visitors_) visitor.finish_by(last_moment);
      contain([this] { attend(); });
    }
    // The library cannot stop with a connection suspended.
    for (auto& [socket, visitor] : visitors_) visitor.drop();
    MHD_run(daemon_.get());
    daemon_.reset();
  }

  void attend() {
    if (os::now() >= accept_at_) accept_at_ = {};
    std::vector<pollfd> watches{
        {bell_->event.get(), POLLIN},
        {hang_ups_.get(), POLLIN},
        {has_room() && lobby_.has_room() && accept_at_ == Instant() ? port_.get() : -1, POLLIN},
        {MHD_get_daemon_info(daemon_.get(), MHD_DAEMON_INFO_EPOLL_FD)->epoll_fd, POLLIN}};
    for (const ClosingSocket& closing : closing_) watches.push_back({closing.socket(), POLLIN});
    for (auto& [socket, visitor] : visitors_) {
      if (uses_tls_) visitor.doze_if_silent();
      if (visitor.dozes()) watches.push_back({socket, POLLIN});
    }
    poll(watches.data(), watches.size(), milliseconds_to_wait());

    auto watch = watches.begin() + 4;
    const Instant now = os::now();
    closing_.remove_if([&](ClosingSocket& closing) {
      return ((watch++)->revents != 0 || now >= closing.deadline()) && closing.advance(now);
    });
    for (; watch != watches.end(); ++watch) {
      if (watch->revents != 0) visitors_.at(watch->fd).resume();
    }
    if (watches[0].revents != 0) resume_the_woken();
    if (watches[2].revents != 0) accept_some(now);
    admit_some();
    MHD_run(daemon_.get());
    if (watches[1].revents != 0) note_hang_ups();
    drop_the_late_and_the_oldest(now);
  }

  [[nodiscard]] bool has_room() const {
    return visitors_.size() + 2 * kAdmittedAtOnce <= kMaxConnections;
  }

  /// Once descriptors have run out, the library would accept no more until a connection closes.
  void accept_some(Instant now) {
    for (int count = 0; count < kAcceptedAtOnce && lobby_.has_room(); ++count) {
      sockaddr_in peer{};
      socklen_t size = sizeof peer;
      auto* const from = reinterpret_cast<sockaddr*>(&peer);
      const int socket = accept4(port_.get(), from, &size, SOCK_NONBLOCK | SOCK_CLOEXEC);
      if (socket < 0) {
        if (errno != EAGAIN && errno != ECONNABORTED) accept_at_ = now + kAcceptAgainAfter;
        return;
      }
      lobby_.add({socket, peer, net::is_marked_as_urgent(socket)}, now);
    }
  }

  void admit_some() {
    if (!has_room()) return;
    for (Lobby::Guest& guest :
         lobby_.take(uses_tls_ ? kHandshakesAtOnce : kAdmittedAtOnce, kAdmittedAtOnce, os::now())) {
      // Clients that give up and call again would otherwise leave no time for those that wait.
      if (uses_tls_ && has_hung_up(guest.socket)) {
        close(guest.socket);
        continue;
      }
      MHD_add_connection(daemon_.get(), guest.socket, reinterpret_cast<sockaddr*>(&guest.peer),
                         sizeof guest.peer);
    }
  }

  int milliseconds_to_wait() {
    const Instant now = os::now();
    Instant until = accept_at_ != Instant() ? accept_at_ : now + 1h;
    if (MHD_UNSIGNED_LONG_LONG limit = 0; MHD_get_timeout(daemon_.get(), &limit) == MHD_YES)
      until = now + std::chrono::milliseconds(limit);
    if (has_room()) until = std::min(until, std::max(now, lobby_.ready_at()));
    for (const auto& [socket, visitor] : visitors_) until = std::min(until, visitor.deadline());
    for (const ClosingSocket& closing : closing_) until = std::min(until, closing.deadline());
    return std::max(
        0, static_cast<int>(std::chrono::ceil<std::chrono::milliseconds>(until - now).count()));
  }

  void resume_the_woken() {
    // The number may be another connection's by now, which then just suspends again.
    for (const int socket : bell_->answer()) {
      if (const auto found = visitors_.find(socket); found != visitors_.end())
        found->second.resume();
    }
  }

  void note_hang_ups() {
    epoll_event event{};
    while (epoll_wait(hang_ups_.get(), &event, 1, 0) == 1) {
      if (const auto found = visitors_.find(event.data.fd); found != visitors_.end())
        found->second.note_hang_up();
    }
  }

  /// An answer that is still going out gives way only to other answers.
  void drop_the_late_and_the_oldest(Instant now) {
    std::vector<Visitor*> waiting;
    std::size_t unsent = 0;
    for (auto& [socket, visitor] : visitors_) {
      if (now >= visitor.deadline()) visitor.drop();
      if (!visitor.waits() ||
          (visitor.is_kept() && visitor.unsent() <= client::kMaxSmallValueBytes))
        continue;
      waiting.push_back(&visitor);
      unsent += visitor.unsent();
    }
    const auto is_full = [&] {
      return unsent > client::kMaxUnsentBytes || waiting.size() > client::kMaxWaitingConnections;
    };
    if (!is_full()) return;
    // A machine that floods the port must crowd out only itself.
    std::map<std::uint32_t, std::ptrdiff_t> by_peer;
    for (const Visitor* visitor : waiting) ++by_peer[visitor->peer()];
    while (is_full()) {
      const auto oldest = std::ranges::min_element(waiting, {}, [&](const Visitor* visitor) {
        return std::tuple((visitor->unsent() > 0) != (unsent > client::kMaxUnsentBytes),
                          -by_peer[visitor->peer()], visitor->since());
      });
      --by_peer[(*oldest)->peer()];
      unsent -= (*oldest)->unsent();
      (*oldest)->give_way();
      waiting.erase(oldest);
    }
  }

  Address address_;
  os::Descriptor port_;
  /// Set while the port rests after a failure.
  Instant accept_at_;
  const bool uses_tls_;
  std::string certificate_;
  std::string key_;
  const std::shared_ptr<Bell> bell_ = std::make_shared<Bell>();
  os::Descriptor hang_ups_{os::checked(epoll_create1(EPOLL_CLOEXEC), "epoll")};
  std::atomic<bool> stopping_ = false;

  Lobby lobby_;
  Workers workers_;
  Workers urgent_workers_;
  Visitor::House house_{workers_, urgent_workers_};
  /// By socket.
  std::map<int, Visitor> visitors_;
  std::list<ClosingSocket> closing_;
  Handle<MHD_Daemon, MHD_stop_daemon> daemon_;
  std::thread thread_;
};

Listener::Listener(const plant::Plant& plant, const plant::Host& host, HttpHandler handler)
    : porter_(std::make_unique<Porter>(host.address, tls_of(plant), handler, plant.networks)) {
  if (const std::optional<Address> twin = plant.networks.twin(host.address)) {
    twin_ = std::make_unique<Porter>(*twin, tls_of(plant), std::move(handler), plant.networks);
  }
}

Listener::Listener(Address address, HttpHandler handler)
    : porter_(std::make_unique<Porter>(address, std::nullopt, std::move(handler))) {}

Listener::~Listener() = default;

Address Listener::address() const {
  return porter_->address();
}

}  // namespace vplc::api
