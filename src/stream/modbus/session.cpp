#include "stream/modbus/session.hpp"

#include <modbus.h>
#include <sys/ioctl.h>
#include <sys/socket.h>

#include <algorithm>
#include <cmath>
#include <random>

#include "base/handle.hpp"
#include "net/tcp_peer.hpp"
#include "stream/background.hpp"
#include "stream/modbus/answers.hpp"
#include "stream/modbus/panel_write.hpp"

namespace vplc::stream {
namespace {

using namespace std::chrono_literals;

/// Transaction, protocol, length and unit.
constexpr std::size_t kHeaderBytes = 7;
constexpr int kLookEveryMs = 100;
constexpr int kQuietMs = Answers::kQuiet / 1ms;
constexpr Duration kRestOfRequest = 2s;
constexpr timeval kSendTimeout{.tv_sec = 2};
/// After such a pause, a panel may be coming back from another host.
constexpr Duration kPause = 250ms;
/// A write that has waited longer, as in a stalled host, may have been given up and overtaken.
constexpr Duration kOldestWrite = 1s;
/// A request that the network has held up comes just ahead of its connection's end.
constexpr Duration kWaitForClose = 5ms;
/// For the host to take up a revision that it has just heard of.
constexpr Duration kWaitForRevision = 700ms;
constexpr Word kCoilOn = 0xff00;

Word word_at(ByteView bytes, std::size_t at) {
  return static_cast<Word>(bytes[at] << 8 | bytes[at + 1]);
}

replica::PanelCommand origin_of(Address peer, Address own, Instant opened) {
  return {.address = peer.ip,
          .connection = std::random_device()() | 1U,
          .opened = opened,
          .host = own.ip,
          .heard = opened};
}

}  // namespace

struct ModbusSession::Request {
  bool bits = false;
  bool writes = false;
  /// The controller has refused it, and the panel is to send it again.
  bool is_to_be_repeated = false;
  std::uint32_t first = 0;
  Instant came_after;
  /// What is written, or what was read.
  std::vector<Word> words;

  /// Takes a function code and its data. Gives an exception code, or 0.
  int parse(ByteView bytes) {
    const int function = bytes[0];
    const bool single =
        function == MODBUS_FC_WRITE_SINGLE_COIL || function == MODBUS_FC_WRITE_SINGLE_REGISTER;
    const bool multiple = function == MODBUS_FC_WRITE_MULTIPLE_COILS ||
                          function == MODBUS_FC_WRITE_MULTIPLE_REGISTERS;
    writes = single || multiple;
    bits = function == MODBUS_FC_READ_COILS || function == MODBUS_FC_READ_DISCRETE_INPUTS ||
           function == MODBUS_FC_WRITE_SINGLE_COIL || function == MODBUS_FC_WRITE_MULTIPLE_COILS;
    if (!writes && !bits && function != MODBUS_FC_READ_HOLDING_REGISTERS &&
        function != MODBUS_FC_READ_INPUT_REGISTERS) {
      return MODBUS_EXCEPTION_ILLEGAL_FUNCTION;
    }
    constexpr std::size_t kFixedBytes = 5;
    if (multiple ? bytes.size() <= kFixedBytes : bytes.size() != kFixedBytes) {
      return MODBUS_EXCEPTION_ILLEGAL_DATA_VALUE;
    }
    first = word_at(bytes, 1);
    const Word number = word_at(bytes, 3);
    const bool valid = single     ? take_one(number)
                       : multiple ? take_many(number, bytes.subspan(kFixedBytes))
                                  : make_room(number);
    return valid ? 0 : MODBUS_EXCEPTION_ILLEGAL_DATA_VALUE;
  }

  bool make_room(std::size_t count) {
    const std::size_t most = writes ? (bits ? MODBUS_MAX_WRITE_BITS : MODBUS_MAX_WRITE_REGISTERS)
                                    : (bits ? MODBUS_MAX_READ_BITS : MODBUS_MAX_READ_REGISTERS);
    words.resize(std::min(count, most));
    return count >= 1 && count <= most;
  }

  bool take_one(Word value) {
    words = {value};
    return !bits || value == 0 || value == kCoilOn;
  }

  /// `data` begins with its length.
  bool take_many(std::size_t count, ByteView data) {
    const std::size_t size = bits ? (count + 7) / 8 : 2 * count;
    if (!make_room(count) || data[0] != size || data.size() != 1 + size) return false;
    for (std::size_t at = 0; at < count; ++at) {
      words[at] = bits ? data[1 + at / 8] >> at % 8 & 1 : word_at(data, 1 + 2 * at);
    }
    return true;
  }

  /// Coils and discrete inputs are one table here, and so are both kinds of register.
  int confirm(modbus_t* context, ByteView frame) {
    Bytes flags(words.begin(), words.end());
    const int count = static_cast<int>(words.size());
    const int start = static_cast<int>(first);
    modbus_mapping_t mapping{count, start, count,        start,        count,        start,
                             count, start, flags.data(), flags.data(), words.data(), words.data()};
    return modbus_reply(context, frame.data(), static_cast<int>(frame.size()), &mapping);
  }
};

ModbusSession::ModbusSession(os::Descriptor socket, Address peer, Address own, Instant empty_at,
                             DescriptionSource description, FeedSource feed)
    : socket_(std::move(socket)),
      peer_(format_address(peer)),
      origin_(origin_of(peer, own, net::opening_of(socket_.get()))),
      description_(std::move(description)),
      feed_(std::move(feed)),
      arrivals_(empty_at),
      used_at_(os::now()),
      thread_([this] {
        enter_background("modbus");
        contain("a Modbus connection", [this] { serve(); });
        close();
        ended_ = true;
      }) {}

void ModbusSession::close() {
  closed_ = true;
  shutdown(socket_.get(), SHUT_RDWR);
}

void ModbusSession::serve() {
  const Handle<modbus_t, modbus_free> context(modbus_new_tcp(nullptr, MODBUS_TCP_DEFAULT_PORT));
  if (!context) throw std::bad_alloc();
  modbus_set_socket(context.get(), socket_.get());
  setsockopt(socket_.get(), SOL_SOCKET, SO_SNDTIMEO, &kSendTimeout, sizeof kSendTimeout);
  std::array<std::uint8_t, MODBUS_TCP_MAX_ADU_LENGTH> room{};
  Answers answers;
  for (bool first = true; await_request(); first = false) {
    Request request{.came_after = arrivals_.next_came_after()};
    if (!receive(ByteSpan(room).first(kHeaderBytes), os::now() + kRestOfRequest)) return;
    const std::size_t size = kHeaderBytes - 1 + word_at(room, 4);
    if (word_at(room, 2) != 0 || size <= kHeaderBytes || size > room.size()) return;
    const ByteSpan frame = ByteSpan(room).first(size);
    if (!receive(frame.subspan(kHeaderBytes), os::now() + kRestOfRequest)) return;
    if (first || os::now() - used_at_.load() > kPause) since_ = os::now();
    origin_.arrived = os::now();
    origin_.heard = std::max(origin_.heard, answers.heard_before(request.came_after));
    int code = request.parse(frame.subspan(kHeaderBytes));
    if (code == 0 && (request.writes || !origin_.retired)) code = perform(request);
    used_at_ = os::now();
    if (origin_.retired) continue;
    pollfd next{socket_.get(), POLLIN};
    // A repeat may follow its refusal at once, so the quiet has to come before that answer.
    if (request.is_to_be_repeated && poll(&next, 1, kQuietMs) == 0) origin_.heard = used_at_;
    const int sent = code == 0 ? request.confirm(context.get(), frame)
                               : modbus_reply_exception(context.get(), frame.data(), code);
    if (sent < 0) return;
    answers.note(used_at_);
    // Requests that were held up together come together.
    if (poll(&next, 1, kQuietMs) == 0) origin_.heard = used_at_;
  }
}

bool ModbusSession::await_request() {
  pollfd watched{socket_.get(), POLLIN};
  do {
    note_arrivals();
  } while (!closed_ && poll(&watched, 1, kLookEveryMs) <= 0);
  return !closed_;
}

bool ModbusSession::receive(ByteSpan into, Instant deadline) {
  while (!into.empty() && !closed_) {
    const Instant now = os::now();
    const ssize_t count = recv(socket_.get(), into.data(), into.size(), MSG_DONTWAIT);
    if (count > 0) {
      arrivals_.take(count);
      into = into.subspan(count);
      continue;
    }
    if (count == 0 || errno != EAGAIN || now > deadline) return false;
    pollfd watched{socket_.get(), POLLIN};
    poll(&watched, 1, kLookEveryMs);
  }
  return !closed_;
}

void ModbusSession::note_arrivals() {
  const Instant now = os::now();
  int unread = 0;
  if (ioctl(socket_.get(), FIONREAD, &unread) == 0) arrivals_.note(unread, now);
}

bool ModbusSession::is_awaited(Duration after) const {
  pollfd hang_up{socket_.get(), POLLRDHUP};
  return poll(&hang_up, 1, static_cast<int>(after / 1ms)) <= 0 && !closed_;
}

int ModbusSession::perform(Request& request) {
  const Instant until = os::now() + kWaitForRevision;
  do {
    if (const std::optional<int> code = attempt(description_(), request)) return *code;
  } while (os::now() < until && is_awaited(10ms));
  return request.writes ? MODBUS_EXCEPTION_SLAVE_OR_SERVER_BUSY : MODBUS_EXCEPTION_GATEWAY_TARGET;
}

std::optional<int> ModbusSession::attempt(const Description& description, Request& request) {
  if (description.outdated) return std::nullopt;
  const std::shared_ptr<ModbusFeed> feed = feed_(description.plant);
  const std::vector<Slot> slots =
      feed->map().slots(request.bits, request.first, request.words.size());
  if (slots.empty()) return MODBUS_EXCEPTION_ILLEGAL_DATA_ADDRESS;
  if (!request.writes) {
    std::ranges::fill(request.words, 0);
    const int code = read(*feed, slots, request);
    // A host with no seat may learn of a deploy from the samples alone.
    return feed->is_replaced(description.revision) ? std::nullopt : std::optional(code);
  }
  const int exception = write(description, feed->map(), slots, request);
  feed->note_write(origin_.address);
  return exception;
}

int ModbusSession::read(ModbusFeed& feed, const std::vector<Slot>& slots, Request& request) {
  since_ = std::max(since_, feed.last_write(origin_.address));
  const std::vector<Reading> readings = feed.read(slots, since_, [this] {
    note_arrivals();
    return !closed_;
  });
  for (std::size_t at = 0; at < slots.size(); ++at) {
    const std::span<Word> words = std::span(request.words).subspan(slots[at].first - request.first);
    if (slots[at].holds == Slot::Holds::quality) {
      words[0] = static_cast<Word>(readings[at].quality);
    } else if (!is_good(readings[at].quality)) {
      return MODBUS_EXCEPTION_GATEWAY_TARGET;
    } else if (!feed.map().put(slots[at], readings[at], words)) {
      return MODBUS_EXCEPTION_SLAVE_OR_SERVER_FAILURE;
    }
  }
  return 0;
}

int ModbusSession::write(const Description& description, const ModbusMap& map,
                         const std::vector<Slot>& slots, Request& request) {
  std::size_t writable = 0;
  for (const Slot& slot : slots) writable += slot.writable ? slot.size() : 0;
  if (writable != request.words.size()) return MODBUS_EXCEPTION_ILLEGAL_DATA_ADDRESS;
  origin_.written = {request.first + (request.bits ? kFirstCoil : 0),
                     static_cast<std::uint32_t>(request.words.size())};
  PanelWrite change(description, "modbus " + peer_, origin_);
  for (const Slot& slot : slots) {
    const Value value = map.get(slot, std::span(request.words).subspan(slot.first - request.first));
    const auto* real = std::get_if<double>(&value);
    if (real != nullptr && !std::isfinite(*real)) {
      change.add_bad_value();
      continue;
    }
    const std::uint32_t place = origin_.written.offset + (slot.first - request.first);
    change.add(map.tags()[slot.tag], slot, value,
               slot.stop_value && buttons_.note(place, slot.is_stop(value), origin_.arrived));
  }
  if (origin_.retired) {
    // The panel may not have noticed the connection's end, so its stops are still made.
    change.make([this] { return !closed_; }, kNever, [] {});
    return 0;
  }
  // A stop is never too old while its panel waits for it.
  const Instant until = change.only_stops() ? kNever : request.came_after + kOldestWrite;
  const Duration for_close =
      change.only_stops() ? Duration() : net::prompt_close(socket_.get(), origin_.heard);
  if (!is_awaited(std::max(kWaitForClose, for_close)) || os::now() > until)
    return MODBUS_EXCEPTION_SLAVE_OR_SERVER_BUSY;
  const PanelWrite::Answer answer =
      change.make([this] { return is_awaited(); }, until, [this] { note_arrivals(); });
  since_ = os::now();
  request.is_to_be_repeated =
      answer.exception == MODBUS_EXCEPTION_SLAVE_OR_SERVER_BUSY && !change.only_stops();
  // Only a new connection can start anything now, so the panel is told that this one has ended.
  origin_.retired = answer.overtaken;
  if (origin_.retired) shutdown(socket_.get(), SHUT_WR);
  return answer.exception;
}

}  // namespace vplc::stream
