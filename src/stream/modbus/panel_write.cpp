#include "stream/modbus/panel_write.hpp"

#include <modbus.h>

#include <algorithm>
#include <future>
#include <thread>

#include "net/tcp_peer.hpp"
#include "os/clock.hpp"

namespace vplc::stream {
namespace {

using namespace std::chrono_literals;

constexpr std::size_t kMostWritesAtOnce = 32;

int exception_for(const std::vector<client::Reply>& replies) {
  using enum client::Result;
  const auto any = [&](client::Result wanted) {
    return std::ranges::count(replies, wanted, &client::Reply::result) > 0;
  };
  if (std::ranges::all_of(replies, &client::Reply::done)) return 0;
  if (any(done) || any(unknown)) return MODBUS_EXCEPTION_GATEWAY_TARGET;
  if (any(bad_input)) return MODBUS_EXCEPTION_ILLEGAL_DATA_VALUE;
  if (any(busy) || any(refused)) return MODBUS_EXCEPTION_SLAVE_OR_SERVER_BUSY;
  return MODBUS_EXCEPTION_GATEWAY_TARGET;
}

/// Side by side, since all have one deadline. `meanwhile` runs on the calling thread.
std::vector<client::Reply> write_all(const std::vector<ExposedWrite>& writes,
                                     const client::Caller::Wanted& wanted, Instant until,
                                     const std::function<void()>& meanwhile) {
  std::vector<client::Reply> replies(writes.size());
  std::atomic<std::size_t> next = 0;
  const auto work = [&] {
    for (std::size_t at = next++; at < writes.size(); at = next++) {
      replies[at] = write_exposed(writes[at], wanted, [until] { return until; });
    }
  };
  std::vector<std::future<void>> workers(std::min(writes.size(), kMostWritesAtOnce));
  for (std::future<void>& worker : workers) worker = std::async(std::launch::async, work);
  for (std::future<void>& worker : workers) {
    while (worker.wait_for(20ms) != std::future_status::ready) meanwhile();
    worker.get();
  }
  return replies;
}

}  // namespace

void PanelWrite::add(const plant::TagName& name, const Slot& slot, const Value& value,
                     bool is_idle) {
  const auto add_to = [&](std::vector<ExposedWrite>& writes) {
    auto write = std::ranges::find(writes, name.controller, &ExposedWrite::controller);
    if (write == writes.end()) {
      write = writes.insert(write, blank_);
      write->controller = name.controller;
    }
    write->assignments.push_back({name.tag, literal_of(value, {})});
    replica::PanelCommand command = write->panel.value_or(origin_);
    if (slot.is_stop(value)) command.idle = is_idle && (command.idle || !command.stops);
    if (slot.stop_value) (slot.is_stop(value) ? command.stops : command.starts) = true;
    command.sets = command.sets || slot.is_setpoint;
    write->panel = command;
  };
  add_to(writes_);
  if (slot.is_stop(value)) add_to(stops_);
}

bool PanelWrite::only_stops() const {
  return std::ranges::all_of(
      writes_, [](const ExposedWrite& each) { return each.panel && each.panel->only_stops(); });
}

PanelWrite::Answer PanelWrite::make(const client::Caller::Wanted& wanted, Instant until,
                                    const std::function<void()>& meanwhile) const {
  std::vector<client::Reply> replies{{.result = client::Result::bad_input}};
  if (!has_bad_value_) replies = write_all(writes_, wanted, until, meanwhile);
  std::vector<ExposedWrite> unmade = stops_;
  std::erase_if(unmade, [&](const ExposedWrite& stop) {
    if (has_bad_value_) return false;
    const auto whole = std::ranges::find(writes_, stop.controller, &ExposedWrite::controller);
    const client::Reply& reply = replies[whole - writes_.begin()];
    return !reply.overtaken && (reply.done() || reply.result == client::Result::unknown ||
                                whole->assignments.size() == stop.assignments.size());
  });
  // A refusal has taken a scan, which may be longer than all the time that the request had.
  std::ranges::move(write_all(unmade, wanted, kNever, meanwhile), std::back_inserter(replies));
  std::vector<ExposedWrite> single;
  for (const ExposedWrite& stop : stops_) {
    const auto again = std::ranges::find(unmade, stop.controller, &ExposedWrite::controller);
    const auto whole = std::ranges::find(writes_, stop.controller, &ExposedWrite::controller);
    const client::Reply& last = again != unmade.end() ? *(replies.end() - (unmade.end() - again))
                                                      : replies[whole - writes_.begin()];
    if (last.result == client::Result::refused)
      std::ranges::move(one_by_one(stop), std::back_inserter(single));
  }
  std::ranges::move(write_all(single, wanted, kNever, meanwhile), std::back_inserter(replies));
  // Or a connection that is opened just after the answer could seem to be older than the write.
  std::this_thread::sleep_for(net::kLongestTick);
  return {exception_for(replies), std::ranges::any_of(replies, &client::Reply::overtaken)};
}

}  // namespace vplc::stream
