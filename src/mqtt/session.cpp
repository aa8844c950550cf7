#include "mqtt/session.hpp"

#include <algorithm>

#include "base/error.hpp"
#include "client/limits.hpp"
#include "mqtt/scada_state.hpp"
#include "mqtt/topics.hpp"
#include "os/clock.hpp"
#include "os/memory.hpp"

namespace vplc::mqtt {
namespace {

using namespace std::chrono_literals;

constexpr Duration kStep = 20ms;
/// So that the births come together, as a rule. A slow or lost controller delays them no longer.
constexpr Duration kWaitForDevices = 500ms;
constexpr std::size_t kMaxCommandBytes = 1U << 20;

Connection::Terms terms_of(const plant::Mqtt& mqtt, const Session::Outset& outset) {
  PayloadWriter death(os::calendar_now());
  death.add(kBirthNumber, DataType::int64, std::int64_t{outset.number});
  Connection::Terms terms{
      .client_id = node_name(mqtt),
      .subscriptions = {topic_of(mqtt, "NCMD"), topic_of(mqtt, "DCMD", "+")},
      .will = Message{topic_of(mqtt, "NDEATH"), death.finish(std::nullopt)},
      .as_published = true,
      .optional_subscriptions = {topic_of(mqtt, "NBIRTH"), topic_of(mqtt, "DBIRTH", "+")},
      .patience = outset.patience,
      .detour = outset.detour,
      .keep_alive = outset.keep_alive};
  if (!mqtt.primary_host.empty()) terms.subscriptions.push_back(state_topic(mqtt));
  return terms;
}

bool same_tags(const plant::Scada& one, const plant::Scada& other) {
  return std::ranges::equal(one.tags, other.tags, [](const auto& left, const auto& right) {
    return left.name == right.name && left.writable == right.writable;
  });
}

}  // namespace

Session::Session(stream::DescriptionSource source, const Outset& outset, Errands& errands,
                 Refused refused)
    : source_(std::move(source)),
      description_(source_()),
      mqtt_(description_.plant->scada.mqtt),
      number_(outset.number),
      errands_(errands),
      refused_(std::move(refused)),
      connection_(mqtt_, description_.plant->keys_folder, terms_of(mqtt_, outset)),
      wanted_(mqtt_.primary_host.empty()),
      state_time_(outset.state_time),
      settled_since_(os::now()) {}

Session::~Session() {
  errands_.cancel();
  connection_.take_leave();
}

void Session::step() {
  const bool waits_for_broker = !subscription_ || connection_.congested();
  for (const Message& message : connection_.pump(waits_for_broker ? kStep : 0s)) receive(message);
  if (!was_accepted()) settled_since_ = os::now();
  if (!connection_.ready() || !wanted_) return;
  follow_plant();
  if (!subscription_ || !devices_) return;
  for (const std::uint32_t tag : subscription_->next(os::now() + (waits_for_broker ? 0s : kStep))) {
    devices_->note_change(tag);
  }
  births_.advance(connection_, os::now());
  if (!births_.empty()) return;
  // While the broker is behind, changes replace each other here, and no queue grows.
  if (connection_.congested() || (os::now() < born_by_ && !subscription_->complete())) return;
  for (Message& message : devices_->take_messages(os::calendar_now())) {
    if (is_birth(mqtt_, message.topic)) {
      settled_since_ = os::now();
      unechoed_births_.insert(message.topic);
    } else if (births_.empty()) {
      connection_.publish(message);
      continue;
    }
    births_.add(std::move(message));
  }
  births_.advance(connection_, os::now());
  // A slow controller's first sample may come after the others' births.
  if (births_.empty() && subscription_->complete()) former_.reset();
}

bool Session::was_born_quickly() const {
  return devices_ && !devices_->any_dead() && has_settled() && unechoed_births_.empty() &&
         !connection_.congested() && births_.longest_wait() < Connection::kLeastPatience / 3;
}

void Session::follow_plant() {
  stream::Description next = source_();
  if (next.plant->scada.mqtt != mqtt_) return;
  const stream::Description before = std::exchange(description_, std::move(next));
  const plant::Scada& scada = description_.plant->scada;
  if (devices_ && (before.plant == description_.plant || same_tags(devices_->scada(), scada)))
    return devices_->follow({description_.plant, &scada});
  if (!former_) former_ = std::move(devices_);
  // Only now, when the broker has dropped any earlier node, so that every value is newer than all
  // which that one has published.
  const stream::Subscription& readings =
      subscription_.emplace([this] { return source_().plant; }, scada.tags, mqtt_.interval, nullptr,
                            stream::Subscription::For::host);
  devices_.emplace(
      std::shared_ptr<const plant::Scada>(description_.plant, &scada),
      number_, [&readings](std::uint32_t tag) -> const auto& { return readings.reading(tag); });
  unechoed_births_.clear();
  births_.clear();
  born_by_ = os::now() + kWaitForDevices;
}

void Session::receive(const Message& message) {
  if (message.topic == state_topic(mqtt_)) return hear_state(message.payload);
  if (is_birth(mqtt_, message.topic)) {
    if (unechoed_births_.erase(message.topic) > 0 && unechoed_births_.empty())
      os::give_back_freed();
    return;
  }
  take_command(message);
}

void Session::take_command(const Message& message) {
  try {
    if (message.retained) throw InputError("it is retained, so it may be of any age");
    if (message.payload.size() > kMaxCommandBytes) {
      throw InputError(fmt::format("a command may be at most {} bytes", kMaxCommandBytes));
    }
    const std::vector<Command> commands = decode_commands(message.payload);
    if (message.topic != topic_of(mqtt_, "NCMD")) {
      return obey(message.topic.substr(message.topic.rfind('/') + 1), commands, message.came_after);
    }
    for (const Command& command : commands) {
      if (command.name != kRebirth) {
        refused_(command.name, "the node has no such command");
      } else if (devices_ && command.value == stream::Value(true)) {
        devices_->ask_rebirth();
      }
    }
  } catch (const InputError& error) {
    refused_(message.topic, error.what());
  }
}

void Session::hear_state(std::string_view payload) {
  const std::optional<ScadaState> state = decode_state(payload);
  if (!state) return refused_(state_topic(mqtt_), "it is not a STATE of Sparkplug 3");
  if (state->time < state_time_) return;
  state_time_ = state->time;
  dismissed_ |= wanted_ && !state->online;
  wanted_ = state->online;
}

void Session::obey(const std::string& device, const std::vector<Command>& commands,
                   Instant came_after) {
  if (commands.empty()) return;
  plant::TagName name{device, commands.front().name};
  try {
    if (commands.size() > client::kMaxTagsPerWrite) {
      throw InputError(fmt::format("a command may have {} metrics", client::kMaxTagsPerWrite));
    }
    std::vector<Metric> metrics;
    for (const Command& command : commands) {
      name.tag = command.name;
      metrics.push_back(metric_for(name, command));
    }
    std::vector<Errand> errands =
        errands_for({description_, stream::kViaMqtt, "mqtt", device}, metrics);
    for (const Errand& errand : errands) {
      if (errand.cut_short == nullptr) continue;
      refused_(errand.cut_short->name.full(),
               "it has several values in one write, so the program may miss all but the last. "
               "Send the others as commands of their own");
    }
    const Instant now = os::now();
    errands_.add(std::move(errands), now, now - came_after);
    // A press changes no value, and SCADA may show what it has sent until it hears another.
    for (const Metric& metric : metrics) {
      if (metric.tag->momentary) repeat(metric.tag->name);
    }
  } catch (const InputError& error) {
    refused_(name.full(), error.what());
    for (const Command& command : commands) repeat(plant::TagName{device, command.name});
  }
}

Metric Session::metric_for(const plant::TagName& name, const Command& command) const {
  if (!devices_ || !subscription_) throw InputError("the node is not born yet");
  const std::optional<std::uint32_t> tag = devices_->find(name);
  if (!tag) throw InputError("it is not exposed");
  if (!description_.plant->scada.tags[*tag].writable)
    throw InputError("it is not exposed as writable");
  std::optional<Devices::Form> type = devices_->born_as(name);
  if (former_ && (!type || births_.holds(topic_of(mqtt_, "DBIRTH", name.controller))))
    type = former_->born_as(name);
  if (!type) throw InputError("its controller is out of sight");
  return {&description_.plant->scada.tags[*tag],
          stream::literal_of(command.value_for(data_type_of(type->elementary)), type->elementary,
                             type->is_latin1),
          std::string(type->elementary)};
}

void Session::repeat(const stream::ExposedWrite& write) {
  for (const client::Assignment& each : write.assignments) {
    repeat(plant::TagName{write.controller, each.tag});
  }
}

void Session::repeat(const plant::TagName& name) {
  if (!devices_) return;
  if (const std::optional<std::uint32_t> tag = devices_->find(name)) devices_->note_change(*tag);
}

bool Session::has_settled() const {
  return os::now() - settled_since_ > connection_.patience_needed();
}

bool Session::is_kept_waiting() const {
  return !wanted_ && has_settled();
}

std::string Session::dropped_birth() const {
  return !unechoed_births_.empty() && has_settled() ? *unechoed_births_.begin() : "";
}

bool Session::lacks_devices() const {
  return subscription_ && devices_ && subscription_->complete() && devices_->any_dead();
}

}  // namespace vplc::mqtt
