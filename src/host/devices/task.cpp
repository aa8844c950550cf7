#include "host/devices/task.hpp"

#include <fmt/core.h>

#include "os/clock.hpp"
#include "os/log.hpp"

namespace vplc::host {
namespace {

/// For so long past its `watchdog`, a device waits for a queue in this machine.
constexpr Duration kLongestBacklog = std::chrono::seconds(1);
constexpr int kPeriodsOfTakeover = 4;
/// Longer than a busy network takes, and well within the time for which a test is followed.
constexpr Duration kLongestPing = std::chrono::milliseconds(100);
/// So many of a test's connections need not be spread out.
constexpr std::size_t kConnectionsAtOnce = 4;
constexpr const char* kClosedPort = "UDP port 2222 is closed here. Open it in this host's firewall";

bool is_trouble(const std::string& state) {
  return state.starts_with("absent") || state.starts_with("in ALARM");
}

}  // namespace

void DeviceTask::await(device::Waits& waits) const {
  steward_.await(waits);
  if (const Instant next = orders.value().next_due(); stepped_at_ < next) waits.until(next);
  knocks_.await(waits);
  for (const auto& [device, ear] : ears_) waits.until(ear->listen_by());
  if ((untested_ & pinged_) != 0) waits.at_leisure(tested_at_, device::Haste::pressing);
  if ((untested_ & ~pinged_) != 0) waits.at_leisure(connect_at_);
  if (awaited_ != 0 && (untested_ & pinged_) == 0) waits.until(awaited_until_);
  waits.until(std::min({test_judged_at_, silence_judged_at_, next_test_at_}));
  if (!is_testing_ && orders.value().watched_from == Instant::min()) return;
  for (const auto& [addresses, server] : servers_) {
    server.ways.await(waits);
    server.lookout.await(waits);
  }
}

bool DeviceTask::step(device::Drivers& drivers, device::Waits& waits, Instant now) {
  drivers_ = &drivers;
  stepped_at_ = now;
  if (is_closed) {
    steward_.take({}, now);
    return false;
  }
  const bool has_news = orders.refresh();
  follow_addresses(has_news, now);
  if (has_news && orders.value().served == 0) {
    for (const std::size_t device : Bits(report_.unheard))
      tell(*io_, device, "left to another host. It has lately sent no inputs to this host");
  }
  if (has_news) steward_.take(orders.value(), now);
  if (io_ != orders.value().io) follow_names();
  if (groups_learnt_ != orders.value().groups_learnt) join_groups(now);
  look_out(waits, now);
  for (const auto& [device, ear] : ears_) {
    if (now >= ear->listen_by()) ear->listen(now);
  }
  drafted_ = CouplerSet();
  steward_.step(waits, now);
  for (const std::size_t device : Bits(*drafted_)) reports[device].commit();
  drafted_.reset();
  drivers.flush();
  steward_.describe(report_);
  sound(now);
  judge_silences(waits.woke_at());
  test(waits, now);
  knocks_.step(drivers.stations(), orders.value(), tested_at_, now);
  report_.answers_knocks = knocks_.answered();
  paths.store(report_);
  troubles_.clear_if(
      [&](std::size_t device) { return report_.silent_since[device] == Instant::min(); });
  troubles_.publish();
  failed_ways_.publish();
  return true;
}

void DeviceTask::follow_addresses(bool has_news, Instant now) {
  if (has_news && has_names_) {
    for (auto& [addresses, server] : servers_) server.ways.unpin();
  }
  for (const std::size_t device : Bits(has_news ? orders.value().served : 0)) {
    const replica::DeviceOrder& order = orders.value().devices[device];
    if (order.ip != 0) ways_to(device).pin(order.way, order.ip);
  }
  if (!has_names_) return;
  for (auto& [addresses, server] : servers_) {
    if (server.ways.take_move()) reconnect(server, true, now);
  }
}

void DeviceTask::follow_names() {
  io_ = orders.value().io;
  for (auto& [device, state] : told_) {
    if (is_trouble(state)) tell(*io_, device, std::exchange(state, ""));
  }
}

void DeviceTask::sound(Instant now) {
  if (const std::optional<std::size_t> device = sounding_.choose(orders.value(), report_, now))
    sounding_.aim(*drivers_, *device, ways_to(*device).name_in_use().get().ip, now);
  sounding_.step(orders.value(), report_, now);
}

void DeviceTask::judge_silences(Instant looked_at) {
  silence_judged_at_ = kNever;
  for (const std::size_t device : Bits(orders.value().served)) {
    Instant& since = report_.silent_since[device];
    if (since == kNever) continue;
    // A device that is always slow would begin an urgent round with each request.
    const Duration least =
        std::clamp(2 * steward_.usual_silence(device), orders.value().least_silence(),
                   orders.value().period * 2 / 3);
    if (since + least <= looked_at) {
      const Duration watchdog = orders.value().devices[device].orders.watchdog;
      if (since < looked_at - watchdog - kLongestBacklog) continue;
      const std::uint32_t ip = ways_to(device).name_in_use().get().ip;
      if (!drivers_->filters().backlog->has_any_for(ip, orders.value().period / 3)) continue;
      // A successor's outputs would overtake that request.
      since = looked_at;
    }
    // Among many adapters one is always a little late, and it is read again within a period.
    if (!steward_.paces(device)) silence_judged_at_ = std::min(silence_judged_at_, since + least);
    since = kNever;
  }
}

Ways& DeviceTask::ways_to(std::size_t device) {
  if (ways_[device] != nullptr) return *ways_[device];
  const std::vector<NamedAddress> addresses = device::addresses_of(*orders.value().io, device);
  std::string name;
  for (const NamedAddress& address : addresses) {
    name += address.machine + ' ' + format_address(address) + ' ';
    has_names_ = has_names_ || !address.machine.empty();
  }
  const Duration patience =
      std::min(orders.value().period / 4, replica::PortOrders::kMostLeastTest);
  if (!servers_.contains(name))
    servers_.emplace(name, Server{{addresses, loopback_, patience}, {addresses, loopback_}});
  Server& server = servers_.at(name);
  server.devices |= only(device);
  ways_[device] = &server.ways;
  return server.ways;
}

std::unique_ptr<device::Driver> DeviceTask::make_driver(const IoMap& io, std::size_t device,
                                                        device::Listener& listener,
                                                        const device::Memory& inherited) {
  const std::optional<Address> address = ways_to(device).in_use(os::now());
  name_checks_[device] = {};
  if (address && is_trouble(told_[device])) told_.erase(device);
  return address ? drivers_->make(io, device, *address, listener, inherited) : nullptr;
}

void DeviceTask::publish(std::size_t device, const replica::DeviceReport& report) {
  if (!has_names_ || ways_to(device).name_in_use().get().machine.empty())
    return post(device, report);
  plant::AwaitedAddress& name = ways_to(device).name_in_use();
  replica::DeviceReport checked = report;
  checked.way = ways_to(device).number_in_use();
  checked.ip = name.get().ip;
  checked.reading.steady = name_checks_[device].passes(report.reading.steady, name, os::now());
  post(device, checked);
  if (!report.reading.steady || report.reading.written == device::Writing::outputs) return;
  if (checked.reading.steady ? told_[device] == plant::NameCheck::kFailed : name.is_in_doubt())
    tell(*orders.value().io, device,
         checked.reading.steady ? "in service" : plant::NameCheck::kFailed);
}

void DeviceTask::post(std::size_t device, const replica::DeviceReport& report) {
  if (!drafted_) return reports[device].store(report);
  reports[device].draft(report);
  *drafted_ |= only(device);
}

void DeviceTask::tell(const IoMap& io, std::size_t device, const std::string& state) {
  if (std::exchange(told_[device], state) == state) return;
  const std::string text = fmt::format("{}/{} at {} is {}", controller_, io.couplers[device].name,
                                       format_address(device::address_of(io, device)), state);
  os::log(text);
  is_trouble(state) ? troubles_.set(device, text) : troubles_.clear(device);
}

void DeviceTask::tell_event(const IoMap& io, std::size_t device, const std::string& event) {
  os::log(fmt::format("{}/{} reports {}", controller_, io.couplers[device].name, event));
  troubles_.add(
      {controller_, fmt::format("coupler {} reports {}", io.couplers[device].name, event)});
}

bool DeviceTask::prepare(std::size_t device, Instant now) {
  const IoMap& io = *orders.value().io;
  const std::optional<Address> address = ways_to(device).in_use(now);
  std::string obstacle;
  try {
    const std::uint32_t group = orders.value().devices[device].group;
    auto ear = address ? drivers_->prepare(io, device, *address, group, now) : nullptr;
    if (ear) ear->listen(now);
    ear ? void(ears_[device] = std::move(ear)) : void(ears_.erase(device));
    obstacle = why_no_inputs(device);
  } catch (const std::runtime_error& error) {
    obstacle = error.what();
  }
  if (!obstacle.empty()) tell(io, device, "out of reach: " + obstacle);
  return obstacle.empty();
}

void DeviceTask::join_groups(Instant now) {
  groups_learnt_ = orders.value().groups_learnt;
  for (std::size_t device = 0; device < orders.value().devices.size(); ++device) {
    if (orders.value().devices[device].group != 0) prepare(device, now);
  }
}

std::string DeviceTask::why_no_inputs(std::size_t device) const {
  const replica::PortOrders& wanted = orders.value();
  const auto ear = ears_.find(device);
  if (ear != ears_.end() && ear->second->is_deaf() && !has_bit(wanted.served, device)) {
    return fmt::format(
        "its multicast inputs do not come here. Let the switches and this host's firewall pass {}",
        format_ip(wanted.devices[device].group));
  }
  return has_bit(knocks_.unanswered() & wanted.knocks_answered, device) ? kClosedPort : "";
}

void DeviceTask::note_failed_way(std::size_t device, Instant now) {
  const IoMap& io = *orders.value().io;
  const std::string& name = io.couplers[device].name;
  const Ways& ways = ways_to(device);
  // A driver gives its own reasons.
  if (ways.has_failed(now) && !has_bit(orders.value().served, device)) {
    const std::string cause = why_no_inputs(device);
    failed_ways_.set(device, fmt::format("it does not reach {}/{}, and could not take it over{}",
                                         controller_, name, cause.empty() ? "" : ": " + cause));
  } else if (const std::optional<std::size_t> spare = ways.failed_spare(now)) {
    failed_ways_.set(device,
                     fmt::format("{}/{} does not answer at its spare address {}", controller_, name,
                                 format_address(device::addresses_of(io, device)[*spare])));
  }
}

void DeviceTask::look_out(device::Waits& waits, Instant now) {
  const replica::PortOrders& wanted = orders.value();
  if (wanted.watched_from == Instant::min()) return;
  for (const std::size_t device : Bits(wanted.watched)) ways_to(device);
  const bool may_take_over =
      wanted.served == 0 && now - kPeriodsOfTakeover * wanted.period < wanted.watched_from;
  for (auto& [addresses, server] : servers_) {
    const CouplerSet watched = server.devices & wanted.watched;
    server.lookout.step(drivers_->filters(), waits, may_take_over && watched != 0, now);
    if (wanted.served == 0 || !server.lookout.take_failure(wanted.watched_from)) continue;
    for (const std::size_t device : Bits(watched)) {
      steward_.reconnect(device, true, now);
      tell(*wanted.io, device,
           "absent: it took no connection in the takeover, and may have rebooted");
    }
  }
}

void DeviceTask::test(device::Waits& waits, Instant now) {
  next_test_at_ = kNever;
  if (orders.value().test == report_.test) return follow_test(waits, now);
  // A device keeps room for a handshake that is dropped halfway, and has room for only a few.
  Instant free_at = Instant::min();
  for (const std::size_t device : Bits(tested_ & orders.value().tested & ~pinged_)) {
    if (orders.value().io->device_of(device)->is_cyclic()) continue;
    ways_to(device).follow_test(waits, now);
    free_at = std::max(free_at, ways_to(device).answered_by());
  }
  if (now >= free_at) return begin_test(now);
  untested_ = 0;
  next_test_at_ = free_at;
  follow_test(waits, now);
}

void DeviceTask::begin_test(Instant now) {
  const CouplerSet served = orders.value().served;
  tested_ = 0;
  std::erase_if(ears_,
                [&](const auto& ear) { return orders.value().devices[ear.first].group == 0; });
  untested_ = orders.value().tested;
  failed_ways_.clear_if([](std::size_t) { return true; });
  for (const std::size_t device : Bits(untested_ | served)) note_failed_way(device, now);
  for (auto& [addresses, server] : servers_) {
    server.ways.end_test(now);
    if ((server.devices & served) != 0 && (server.devices & untested_) == 0)
      server.ways.begin_test(drivers_->filters(), Ways::Means::connection, now, true);
  }
  choose_means(now);
  report_.test = orders.value().test;
  report_.reached = 0;
  report_.has_waited = false;
  is_testing_ = true;
  tested_at_ = now;
  connections_ = 0;
  connect_at_ = now + orders.value().before_connections;
  least_test_ = orders.value().least_test();
  test_judged_at_ = untested_ != 0 ? kNever : now + least_test_;
}

void DeviceTask::choose_means(Instant now) {
  const auto takes_only_pings = [](const auto& each) {
    return each.second.ways.takes_only_pings();
  };
  const bool doubts_pings =
      means_.distrusts_pings(now) || std::ranges::any_of(servers_, takes_only_pings);
  pinged_ = unknown_ = awaited_ = unanswered_ = 0;
  for (const std::size_t device : Bits(untested_)) {
    const DeviceMap& map = *orders.value().io->device_of(device);
    const std::optional<bool> answers = ways_to(device).answered_last_ping();
    const bool is_pingable = map.enip && !doubts_pings && answers.value_or(true);
    pingable_ = is_pingable ? pingable_ | only(device) : pingable_ & ~only(device);
    const bool may_ping = is_pingable && !has_bit(report_.mute_to, device) &&
                          !means_.take_connection(device, drivers_->devices, now);
    if (may_ping || map.profinet) pinged_ |= only(device);
    if (may_ping && !answers) unknown_ |= only(device);
  }
}

void DeviceTask::widen_test(std::size_t device, Instant now) {
  untested_ &= ~only(device);
  Ways& ways = ways_to(device);
  if (prepare(device, now)) {
    bool is_begun = false;
    for (const std::size_t other : Bits(tested_)) is_begun = is_begun || ways_[other] == &ways;
    const Ways::Means means = has_bit(pinged_, device) ? Ways::Means::ping
                              : orders.value().io->device_of(device)->enip
                                  ? Ways::Means::both
                                  : Ways::Means::connection;
    if (!is_begun) ways.begin_test(drivers_->filters(), means, now);
    if (!is_begun && means == Ways::Means::connection && ++connections_ >= kConnectionsAtOnce)
      connect_at_ = now + orders.value().between_connections;
    tested_ |= only(device);
    if (means == Ways::Means::ping && orders.value().io->device_of(device)->enip) {
      awaited_ |= only(device);
      awaited_until_ = now + kLongestPing;
    }
    least_test_ = std::max(least_test_, ways.patience());
  } else {
    ways.fail(now);
  }
  test_judged_at_ = untested_ != 0 ? kNever : os::now() + least_test_;
}

void DeviceTask::connect_instead(const CouplerSet& adapters, device::Waits& waits, Instant now) {
  for (const std::size_t device : Bits(adapters & tested_)) {
    if (!ways_to(device).follow_test(waits, now)) untested_ |= only(device);
  }
  pinged_ &= ~untested_;
  tested_ &= ~untested_;
}

void DeviceTask::follow_test(device::Waits& waits, Instant now) {
  if (!is_testing_) return;
  if ((untested_ & pinged_) != 0 && waits.take_leisure(device::Haste::pressing)) {
    do {
      widen_test(*Bits(untested_ & pinged_), now);
    } while ((untested_ & pinged_) != 0 && os::now() < now + device::Leisure::kRoom / 2);
  } else if ((untested_ & ~pinged_) != 0 && now >= connect_at_ && waits.take_leisure()) {
    widen_test(*Bits(untested_ & ~pinged_), now);
  }
  // A thread that is behind has yet to look at its sockets.
  if (waits.woke_at() >= test_judged_at_) {
    test_judged_at_ = kNever;
    // An adapter whose first ping has had no answer may never answer any.
    connect_instead(std::exchange(unknown_, 0), waits, now);
    report_.has_waited = untested_ == 0;
  } else if (awaited_ != 0 && (untested_ & pinged_) == 0 && waits.woke_at() >= awaited_until_) {
    connect_instead(awaited_, waits, now);
    unanswered_ = std::exchange(awaited_, 0) & untested_;
  }
  is_testing_ = (tested_ | untested_) != 0 || test_judged_at_ != kNever;
  for (auto& [addresses, server] : servers_) {
    const bool is_reached = server.ways.follow_test(waits, now);
    is_testing_ = is_testing_ || server.ways.is_testing();
    const CouplerSet tested = server.devices & tested_;
    if (tested == 0) continue;
    if (is_reached) report_.reached |= tested;
    const std::string obstacle = server.ways.take_obstacle();
    bool is_silent = false;
    for (const std::size_t device : Bits(tested)) {
      if (!obstacle.empty()) tell(*orders.value().io, device, "out of reach, since " + obstacle);
      is_silent = is_silent || report_.silent_since[device] < tested_at_;
    }
    if (!report_.has_waited || !server.ways.is_decided()) continue;
    tested_ &= ~tested;
    if (is_silent && server.ways.change_over()) reconnect(server, false, now);
  }
  awaited_ &= tested_ & ~report_.reached;
  // A later connection only shows that a cut has ended.
  if ((unanswered_ & report_.reached) != 0 && now < awaited_until_ + kLongestPing)
    means_.distrust_pings(now);
}

void DeviceTask::reconnect(Server& server, bool has_moved, Instant now) {
  const std::string address = format_address(server.ways.in_use(now).value_or(Address()));
  for (const std::size_t device : Bits(server.devices)) {
    steward_.reconnect(device,
                       has_moved || server.ways.was_dark_since(report_.silent_since[device]), now);
    tell(*orders.value().io, device, "now reached at " + address);
  }
}

}  // namespace vplc::host
