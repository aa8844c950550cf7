#include "mqtt/session.hpp"

#include <algorithm>
#include <nlohmann/json.hpp>
#include <set>

#include "base/error.hpp"
#include "base/json_number.hpp"
#include "client/limits.hpp"
#include "mqtt/topics.hpp"
#include "os/clock.hpp"
#include "st/syntax/source.hpp"

namespace vplc::mqtt {
namespace {

using namespace std::chrono_literals;

constexpr Duration kStep = 20ms;
/// So that the births come together, as a rule. A slow or lost controller delays them no longer.
constexpr Duration kWaitForDevices = 500ms;
constexpr std::size_t kMaxCommandBytes = 1U << 20;

std::string state_topic(const plant::Mqtt& mqtt) {
  return "spBv1.0/STATE/" + mqtt.primary_host;
}

Connection::Terms terms_of(const plant::Mqtt& mqtt, std::uint8_t number) {
  PayloadWriter death(os::calendar_now());
  death.add(kBirthNumber, DataType::int64, std::int64_t{number});
  Connection::Terms terms{node_name(mqtt),
                          {topic_of(mqtt, "NCMD"), topic_of(mqtt, "DCMD", "+")},
                          Message{topic_of(mqtt, "NDEATH"), death.finish(std::nullopt)},
                          true};
  if (!mqtt.primary_host.empty()) terms.subscriptions.push_back(state_topic(mqtt));
  return terms;
}

bool same_tags(const plant::Scada& one, const plant::Scada& other) {
  return std::ranges::equal(one.tags, other.tags, [](const auto& left, const auto& right) {
    return left.name == right.name && left.writable == right.writable;
  });
}

}  // namespace

Session::Session(stream::DescriptionSource source, std::uint8_t number, Errands& errands,
                 Refused refused)
    : source_(std::move(source)),
      description_(source_()),
      mqtt_(description_.plant->scada.mqtt),
      number_(number),
      errands_(errands),
      refused_(std::move(refused)),
      connection_(mqtt_, description_.plant->keys_folder, terms_of(mqtt_, number)),
      wanted_(mqtt_.primary_host.empty()) {}

Session::~Session() {
  errands_.cancel();
  connection_.take_leave();
}

void Session::step() {
  const bool waits_for_broker =
      !subscription_ || connection_.congested() || retain_check_.under_way();
  for (const Message& message : connection_.pump(waits_for_broker ? kStep : 0s)) receive(message);
  if (!connection_.ready()) return;
  check_commands();
  if (!wanted_) return;
  follow_plant();
  if (!subscription_ || !devices_) return;
  for (const std::uint32_t tag : subscription_->next(os::now() + (waits_for_broker ? 0s : kStep))) {
    devices_->note_change(tag);
  }
  // While the broker is behind, changes replace each other here, and no queue grows.
  if (connection_.congested() || (os::now() < born_by_ && !subscription_->complete())) return;
  for (const Message& message : devices_->take_messages(os::calendar_now())) {
    connection_.publish(message);
    if (message.topic.find("BIRTH/") != std::string::npos) last_birth_ = connection_.published();
  }
}

void Session::follow_plant() {
  stream::Description next = source_();
  if (next.plant->scada.mqtt != mqtt_) return;
  const stream::Description before = std::exchange(description_, std::move(next));
  const plant::Scada& scada = description_.plant->scada;
  if (devices_ && (before.plant == description_.plant || same_tags(devices_->scada(), scada)))
    return;
  std::vector<plant::TagName> names;
  names.reserve(scada.tags.size());
  for (const plant::Exposed& exposed : scada.tags) names.push_back(exposed.name);
  // Only now, when the broker has dropped any earlier node, so that every value is newer than all
  // which that one has published.
  const stream::Subscription& readings =
      subscription_.emplace([this] { return source_().plant; }, std::move(names), mqtt_.interval);
  devices_.emplace(
      scada,
      number_, [&readings](std::uint32_t tag) -> const auto& { return readings.reading(tag); });
  born_by_ = os::now() + kWaitForDevices;
}

void Session::receive(const Message& message) {
  if (message.topic == state_topic(mqtt_)) return hear_state(message.payload);
  if (connection_.hides_retain_flag() && message.topic != topic_of(mqtt_, "NCMD")) {
    if (message.retained && retain_check_.under_way()) return retain_check_.hear_kept(message);
    try {
      if (!message.retained) return retain_check_.hold(message, os::now());
    } catch (const InputError& error) {
      return refused_(message.topic, error.what());
    }
  }
  take_command(message, os::now());
}

void Session::check_commands() {
  if (retain_check_.under_way() && !connection_.awaits_retained()) {
    for (const auto& [message, came_at] : retain_check_.finish()) take_command(message, came_at);
  }
  if (retain_check_.begin()) connection_.ask_for_retained(topic_of(mqtt_, "DCMD", "+"));
}

void Session::take_command(const Message& message, Instant came_at) {
  try {
    if (message.retained) throw InputError("it is retained, so it may be of any age");
    if (message.payload.size() > kMaxCommandBytes) {
      throw InputError(fmt::format("a command may be at most {} bytes", kMaxCommandBytes));
    }
    const std::vector<Command> commands = decode_commands(message.payload);
    if (message.topic != topic_of(mqtt_, "NCMD")) {
      return obey(message.topic.substr(message.topic.rfind('/') + 1), commands, came_at);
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
  try {
    const auto state = nlohmann::json::parse(payload);
    const bool online = state.at("online");
    const std::uint64_t time = whole_number(state.at("timestamp"));
    if (time < state_time_) return;
    state_time_ = time;
    dismissed_ |= wanted_ && !online;
    wanted_ = online;
  } catch (const nlohmann::json::exception&) {
    refused_(state_topic(mqtt_), "it is not a STATE of Sparkplug 3");
  }
}

void Session::obey(const std::string& device, const std::vector<Command>& commands,
                   Instant came_at) {
  if (commands.empty()) return;
  plant::TagName name{device, commands.front().name};
  try {
    if (commands.size() > client::kMaxTagsPerWrite) {
      throw InputError(fmt::format("a command may have {} metrics", client::kMaxTagsPerWrite));
    }
    std::vector<stream::ExposedWrite> writes;
    std::set<std::string> named;
    for (const Command& command : commands) {
      name.tag = command.name;
      // The program is to see each value of a metric that is named again, as in a pulse.
      if (!named.insert(st::upper(name.tag)).second || writes.empty()) {
        writes.push_back({description_, stream::kViaMqtt, "mqtt", device});
        named = {st::upper(name.tag)};
      }
      writes.back().assignments.push_back(assignment_for(name, command));
    }
    errands_.add(std::move(writes), came_at);
  } catch (const InputError& error) {
    refused_(name.full(), error.what());
    for (const Command& command : commands) repeat(plant::TagName{device, command.name});
  }
}

client::Assignment Session::assignment_for(const plant::TagName& name,
                                           const Command& command) const {
  if (!devices_ || !subscription_) throw InputError("the node is not born yet");
  const std::optional<std::uint32_t> tag = devices_->find(name);
  if (!tag) throw InputError("it is not exposed");
  if (!devices_->scada().tags[*tag].writable) throw InputError("it is not exposed as writable");
  const std::optional<std::string_view> type = devices_->born_as(*tag);
  if (!type) throw InputError("its controller is out of sight");
  return {name.tag, stream::literal_of(command.value_for(data_type_of(*type)), *type)};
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

bool Session::lacks_devices() const {
  return subscription_ && devices_ && subscription_->complete() && devices_->any_dead();
}

}  // namespace vplc::mqtt
