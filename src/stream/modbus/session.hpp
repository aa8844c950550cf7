// One panel's connection. libmodbus makes the answers. Requests are framed here, since it ignores
// their stated length, and cannot wait on a descriptor above 1023.
#pragma once

#include <atomic>

#include "os/descriptor.hpp"
#include "replica/calls/stop_order.hpp"
#include "stream/description.hpp"
#include "stream/modbus/arrivals.hpp"
#include "stream/modbus/feed.hpp"
#include "stream/modbus/idle_buttons.hpp"

namespace vplc::stream {

class ModbusSession {
 public:
  using FeedSource =
      std::function<std::shared_ptr<ModbusFeed>(std::shared_ptr<const plant::Plant>)>;

  /// Nothing had arrived on `socket` by `empty_at`. It is served on a thread of its own.
  ModbusSession(os::Descriptor socket, Address peer, Address own, Instant empty_at,
                DescriptionSource description, FeedSource feed);
  ModbusSession(const ModbusSession&) = delete;
  ~ModbusSession() { close(); }

  /// Never waits. A request that is being worked on ends within a few seconds.
  void close();
  [[nodiscard]] bool closed() const { return closed_; }
  [[nodiscard]] bool ended() const { return ended_; }
  [[nodiscard]] std::uint32_t panel() const { return origin_.address; }
  [[nodiscard]] Instant used_at() const { return used_at_; }

 private:
  struct Request;

  void serve();
  /// Each is false once the connection is over.
  bool await_request();
  bool receive(ByteSpan into, Instant deadline);
  void note_arrivals();
  /// Whether the panel still waits for an answer, after that long. Thread-safe.
  [[nodiscard]] bool is_awaited(Duration after = {}) const;
  /// Each gives an exception code, or 0 when it is done.
  int perform(Request& request);
  int read(ModbusFeed& feed, const std::vector<Slot>& slots, Request& request);
  int write(const Description& description, const ModbusMap& map, const std::vector<Slot>& slots,
            Request& request);
  /// Nothing if that description is outdated.
  std::optional<int> attempt(const Description& description, Request& request);

  os::Descriptor socket_;
  std::string peer_;
  replica::PanelCommand origin_;
  DescriptionSource description_;
  FeedSource feed_;
  Arrivals arrivals_;
  IdleButtons buttons_;
  /// The panel may have heard another host until then, or has written something.
  Instant since_;
  std::atomic<Instant> used_at_;
  std::atomic<bool> closed_ = false;
  std::atomic<bool> ended_ = false;
  std::jthread thread_;
};

}  // namespace vplc::stream
