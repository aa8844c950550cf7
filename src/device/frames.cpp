#include "device/frames.hpp"

#include <net/ethernet.h>
#include <netpacket/packet.h>

#include <array>
#include <cstring>

#include "device/perishable.hpp"
#include "device/sockets.hpp"
#include "net/expiry.hpp"

namespace vplc::device {
namespace {

/// What waits for one device's ARP must not keep out the frames for 63 others.
constexpr int kSendBuffer = 8 << 20;
constexpr int kReceiveBuffer = 1 << 20;
/// A socket stores one error at a time, so a second one must have come just now.
constexpr int kMostErrors = 8;

struct Udp {
  using Name = sockaddr_in;
  static constexpr std::size_t kRoom = 600;

  static std::uint64_t peer_of(const Name& name) {
    return peer_at({ntohl(name.sin_addr.s_addr), ntohs(name.sin_port)});
  }
};

struct Ethernet {
  using Name = sockaddr_ll;
  static constexpr std::size_t kRoom = ETHER_MAX_LEN;

  static std::uint64_t peer_of(const Name& name) {
    std::uint64_t mac = 0;
    for (const std::uint8_t byte : std::span(name.sll_addr).first(ETH_ALEN)) mac = mac << 8U | byte;
    return mac;
  }
};

template <typename Medium>
class Inbox {
 public:
  Inbox() {
    for (std::size_t each = 0; each < Frames::kBatch; ++each) prepare(each);
  }

  std::span<const Frame> fill(int socket) {
    // An error that the socket has stored, as when its port went down, comes before the frames that
    // wait. Only EAGAIN says that there are none.
    int count = -1;
    for (int tries = 0; count < 0 && tries < kMostErrors; ++tries) {
      count = recvmmsg(socket, headers_.data(), headers_.size(), MSG_DONTWAIT, nullptr);
      if (count < 0 && errno == EAGAIN) break;
    }
    if (count <= 0) return {};
    timespec now{};
    clock_gettime(CLOCK_REALTIME, &now);
    for (std::size_t each = 0; each < static_cast<std::size_t>(count); ++each) {
      const Slot& slot = slots_[each];
      timespec came = now;
      if (const cmsghdr* const note = CMSG_FIRSTHDR(&headers_[each].msg_hdr))
        std::memcpy(&came, CMSG_DATA(note), sizeof came);
      frames_[each] = {
          Medium::peer_of(slot.name), ByteView(slot.bytes).first(headers_[each].msg_len),
          std::chrono::seconds(now.tv_sec - came.tv_sec) + Duration(now.tv_nsec - came.tv_nsec)};
      prepare(each);
    }
    return std::span(frames_).first(count);
  }

 private:
  struct Slot {
    typename Medium::Name name;
    iovec room;
    alignas(cmsghdr) std::array<char, CMSG_SPACE(sizeof(timespec))> note;
    std::array<std::uint8_t, Medium::kRoom> bytes;
  };

  void prepare(std::size_t each) {
    Slot& slot = slots_[each];
    slot.room = {slot.bytes.data(), slot.bytes.size()};
    headers_[each].msg_hdr = {&slot.name, sizeof slot.name, &slot.room,
                              1,          slot.note.data(), slot.note.size()};
  }

  std::array<mmsghdr, Frames::kBatch> headers_{};
  std::array<Slot, Frames::kBatch> slots_{};
  std::array<Frame, Frames::kBatch> frames_;
};

template <typename Medium>
class SocketFrames final : public Frames {
 public:
  explicit SocketFrames(os::Descriptor socket) : socket_(std::move(socket)) {
    set_option(socket_, SOL_SOCKET, SO_TIMESTAMPNS, 1);
    set_option(socket_, SOL_SOCKET, SO_SNDBUFFORCE, kSendBuffer);
    set_option(socket_, SOL_SOCKET, SO_RCVBUFFORCE, kReceiveBuffer);
  }

  [[nodiscard]] int descriptor() const override { return socket_.get(); }
  void note_filter() override { is_filtered_ = true; }

  std::span<const Frame> receive() override {
    thread_local const auto inbox = std::make_unique<Inbox<Medium>>();
    return inbox->fill(socket_.get());
  }

  std::uint64_t send(std::span<const Frame> batch, Instant deadline) override {
    // A lease that never ends is stamped as none, so the stamp cannot come round.
    if (is_filtered_ && deadline != expiry_) net::set_expiry(socket_, deadline);
    expiry_ = deadline;
    constexpr bool kHasNames = std::is_same_v<Medium, Udp>;
    std::array<sockaddr_in, kBatch> names;
    std::array<ByteView, kBatch> contents;
    for (std::size_t each = 0; each < batch.size(); ++each) {
      if constexpr (kHasNames) names[each] = name_of(address_of(batch[each].peer));
      contents[each] = batch[each].bytes;
    }
    // A thread that loses its CPU inside a call sends the rest of that call's frames late. So where
    // no filter would drop those, each frame has a call of its own.
    const std::size_t count = is_filtered_ ? batch.size() : 1;
    std::uint64_t sent = 0;
    for (std::size_t first = 0; first < batch.size(); first += count) {
      sent |= Perishable(std::span(contents).subspan(first, count), deadline)
                  .send(socket_, kHasNames ? &names[first] : nullptr)
              << first;
    }
    Perishable::rest();
    return sent;
  }

 private:
  os::Descriptor socket_;
  bool is_filtered_ = false;
  Instant expiry_ = Instant::min();
};

}  // namespace

std::unique_ptr<Frames> frames_over(os::Descriptor socket) {
  return std::make_unique<SocketFrames<Udp>>(std::move(socket));
}

std::unique_ptr<Frames> frames_over_ethernet(os::Descriptor socket) {
  return std::make_unique<SocketFrames<Ethernet>>(std::move(socket));
}

}  // namespace vplc::device
