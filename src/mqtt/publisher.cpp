#include "mqtt/publisher.hpp"

#include <algorithm>
#include <future>
#include <numeric>

#include "base/digest.hpp"
#include "base/error.hpp"
#include "client/client.hpp"
#include "mqtt/election.hpp"
#include "mqtt/scada_state.hpp"
#include "mqtt/session.hpp"
#include "mqtt/topics.hpp"
#include "os/clock.hpp"
#include "stream/background.hpp"

namespace vplc::mqtt {
namespace {

using namespace std::chrono_literals;

constexpr Duration kLookEvery = 500ms;
constexpr Duration kConnectEvery = 500ms;
constexpr Duration kListenFor = 100ms;
/// A node that has lived so long shows that the broker's rejection of an earlier one is over.
constexpr Duration kSteadyAfter = 15s;
/// Such a life counts as a rejection, whatever the broker has taken.
constexpr Duration kShortLife = 3s;
constexpr Duration kLongestRest = 16s;
/// More than this are counted, and not logged.
constexpr std::uint32_t kRefusalsPerSecond = 20;
/// Sparkplug has no reply, so a refusal is an alarm, until there has been none for so long.
constexpr Duration kRefusalShownFor = 30s;
constexpr std::size_t kLoggedBytes = 200;

/// Whatever the text, it stays one value of one line.
std::string quoted_value(std::string_view text) {
  return fmt::format("{:?}", text.substr(0, kLoggedBytes));
}

/// At least 1. All hosts may count at once, so those of a large plant go by one sample.
std::uint32_t count_hosts_in_reach(const plant::Plant& plant) {
  constexpr std::size_t kMostAsked = 32;
  std::vector<std::uint32_t> asked(plant.hosts.size());
  std::iota(asked.begin(), asked.end(), 0);
  // Any rule of places in the description could pick a single rack.
  std::ranges::sort(asked, {},
                    [&](std::uint32_t host) { return hex_digest(plant.hosts[host].name); });
  asked.resize(std::min(asked.size(), kMostAsked));
  const client::PlantStatus status =
      client::Client(plant, plant::Access::read_only).status_of(asked);
  const std::size_t answered =
      std::ranges::count(status.hosts, true, &std::optional<client::HostReport>::has_value);
  return std::max<std::uint32_t>(answered * plant.hosts.size() / asked.size(), 1);
}

/// Counts the hosts that answer, in the background.
class Reach {
 public:
  /// The latest count, or 0 before the first. A new one is begun now and then.
  std::uint32_t get(const std::shared_ptr<const plant::Plant>& plant) {
    if (counting_.valid() && counting_.wait_for(0s) == std::future_status::ready) {
      count_ = counting_.get();
    }
    if (counting_.valid() || os::now() < count_at_) return count_;
    count_at_ = os::now() + kCountEvery;
    counting_ = std::async(std::launch::async, [plant] { return count_hosts_in_reach(*plant); });
    return count_;
  }

  std::uint32_t forget() { return count_ = 0; }

 private:
  static constexpr Duration kCountEvery = 2s;

  std::future<std::uint32_t> counting_;
  Instant count_at_;
  std::uint32_t count_ = 0;
};

}  // namespace

/// Lasts while the [mqtt] table stays the same.
class Publisher::Term {
 public:
  Term(Publisher& owner, plant::Mqtt mqtt)
      : owner_(owner), mqtt_(std::move(mqtt)), election_(owner.host_) {}

  void run(const std::stop_token& stop) {
    while (!stop.stop_requested() && is_in_effect()) {
      if (!listener_) listen();
      take_part();
      if (!listener_->failure().empty()) {
        owner_.set_alarm(broker_trouble(listener_->failure()));
        listener_.reset();
        detour_ = detour_.are_two() ? Networks{} : plant_->networks;
        forget_rejection();
        end_session("the broker is out of reach");
        stream::rest_until(os::now() + kConnectEvery, stop);
        continue;
      }
      serve();
      if (listening_) owner_.set_alarm(trouble());
    }
  }

 private:
  bool is_in_effect() {
    const stream::Description description = owner_.source_();
    plant_ = description.plant;
    return plant_->scada.mqtt == mqtt_ && !lateness_.is_lasting(description, os::now());
  }

  void listen() {
    listening_ = false;
    published_when_heard_ = 0;
    Connection::Terms terms{.client_id = node_name(mqtt_) + '/' + owner_.host_,
                            .subscriptions = {node_name(mqtt_), topic_of(mqtt_, "NDEATH")},
                            .patience = patience_,
                            .detour = detour_};
    if (!mqtt_.primary_host.empty()) terms.subscriptions.push_back(state_topic(mqtt_));
    listener_.emplace(mqtt_, plant_->keys_folder, std::move(terms));
  }

  void take_part() {
    const std::vector<Message> messages = listener_->pump(session_ ? 0s : kListenFor);
    patience_ = listener_->patience_needed();
    if (!listener_->ready()) return;
    if (!std::exchange(listening_, true)) election_.listen(os::now());
    for (const Message& message : messages) hear(message);
    const bool is_unheard = election_.unheard(os::now());
    listener_->doubt(is_unheard);
    if (!is_unheard) published_when_heard_ = listener_->published();
    if (const std::optional<Word> word = election_.speak(os::now(), reach())) {
      // A node that cannot publish falls silent, so that it is replaced.
      if (session_ && session_->stalled()) return;
      // The broker keeps the last claim, so bdSeq goes on when all hosts have restarted.
      listener_->publish({node_name(mqtt_), encode(*word), word->claim});
    }
  }

  void hear(const Message& message) {
    if (message.topic == node_name(mqtt_)) {
      if (const auto word = decode_word(message.payload)) {
        election_.hear(*word, message.retained, os::now());
        if (word->claim) claimed_at_ = os::now();
        if (!word->claim && os::now() > claimed_at_ + kSteadyAfter) forget_rejection();
      }
      return;
    }
    if (message.topic == state_topic(mqtt_)) {
      if (const auto state = decode_state(message.payload)) {
        state_time_ = std::max(state_time_, state->time);
      }
      return;
    }
    try {
      for (const Command& metric : decode_commands(message.payload)) {
        const auto* const number = std::get_if<std::uint64_t>(&metric.value);
        if (metric.name == kBirthNumber && number != nullptr)
          election_.hear_death(*number, os::now());
      }
    } catch (const InputError& error) {
      refuse(message.topic, error.what());
    }
  }

  /// Others count only when the node has lost most hosts, since each count calls them all.
  std::uint32_t reach() {
    const bool needed = session_ ? session_->lacks_devices()
                                 : election_.node_reach() != 0 &&
                                       2 * election_.node_reach() <= plant_->hosts.size();
    return needed ? reach_.get(plant_) : reach_.forget();
  }

  void serve() {
    if (!election_.elected()) end_session("another host has taken over");
    if (election_.elected() && !session_) {
      session_.emplace(
          owner_.source_,
          Session::Outset{election_.number(), state_time_, patience_, detour_, keep_alive_},
          owner_.errands_, [this](const auto& what, const auto& cause) { refuse(what, cause); });
      session_began_ = os::now();
      owner_.log_(fmt::format("node=true bdSeq={}", election_.number()));
    }
    for (const auto& [write, cause] : owner_.errands_.take_failures()) {
      refuse(plant::TagName{write.controller, write.assignments.front().tag}.full(), cause);
      if (session_) session_->repeat(write);
    }
    if (!session_) return;
    owner_.errands_.allow_until(election_.lease_end(os::now()));
    try {
      session_->step();
    } catch (const InputError& error) {
      return reject(fmt::format("it cannot publish with MQTT: {}", error.what()), error.what());
    }
    if (session_->dismissed()) return end_session(mqtt_.primary_host + " is offline");
    const std::string failure = session_->failure();
    if (failure.empty() && keep_alive_ != 0s && session_->was_born_quickly()) {
      // Or the broker would be slow to notice the death of the whole plant.
      keep_alive_ = 0s;
      return end_session("its births no longer need a long keep-alive");
    }
    if (failure.empty()) return;
    // No ping can pass a single birth, and the keep-alive is set once for a connection.
    if (session_->births().wait(os::now()) > std::max(keep_alive_, patience_) / 2)
      keep_alive_ = keep_alive_ == 0s ? 1min : 5min;
    if (session_->was_accepted() && os::now() > session_began_ + kShortLife)
      return end_session(failure);
    reject(broker_trouble("it does not keep the edge node: " + failure), failure);
  }

  /// The next try is likely to end alike, and each costs SCADA a death and a birth.
  void reject(std::string alarm, const std::string& cause) {
    rejection_ = std::move(alarm);
    election_.resign(os::now(), rest_);
    rest_ = std::min(2 * rest_, kLongestRest);
    end_session(cause);
  }

  void forget_rejection() {
    rejection_.clear();
    rest_ = Election::kStandBack;
  }

  void end_session(const std::string& cause) {
    election_.resign(os::now());
    if (!session_) return;
    owner_.log_("node=false cause=" + quoted_value(cause));
    session_.reset();
  }

  void refuse(const std::string& what, const std::string& cause) {
    // The text stays the same through a run of refusals, which is thus one event in the history.
    if (os::now() >= std::exchange(refusal_shown_until_, os::now() + kRefusalShownFor)) {
      refusal_ =
          fmt::format("it has refused an MQTT command for {}: {}. Its log has any later ones",
                      quoted_value(what), quoted_value(cause));
    }
    if (os::now() >= refusals_since_ + 1s) {
      if (refusals_ > kRefusalsPerSecond) {
        owner_.log_(fmt::format("more_refused={}", refusals_ - kRefusalsPerSecond));
      }
      refusals_since_ = os::now();
      refusals_ = 0;
    }
    if (++refusals_ > kRefusalsPerSecond) return;
    owner_.log_(fmt::format("refused={} cause={}", quoted_value(what), quoted_value(cause)));
  }

  [[nodiscard]] std::string broker_trouble(const std::string& cause) const {
    return fmt::format("it cannot use the MQTT broker at {}:{}: {}", mqtt_.machine, mqtt_.port,
                       cause);
  }

  [[nodiscard]] std::string trouble() const {
    if (!rejection_.empty()) return rejection_;
    // Only a broker that still answers can have dropped the words.
    if (election_.unheard(os::now()) && listener_ &&
        listener_->confirmed() > published_when_heard_) {
      return broker_trouble("it must be allowed to read and write the topic " + node_name(mqtt_));
    }
    if (session_ && session_->is_kept_waiting()) {
      return fmt::format(
          "it publishes nothing until the topic {} says that SCADA is online, with a timestamp "
          "that has not gone back",
          state_topic(mqtt_));
    }
    if (const std::string topic = session_ ? session_->dropped_birth() : ""; !topic.empty()) {
      return broker_trouble(fmt::format(
          "the birth on {} did not come back. Allow the hosts to write and read that topic, and "
          "raise any limit on the size of messages. Then have SCADA ask for a rebirth",
          topic));
    }
    return os::now() < refusal_shown_until_ ? refusal_ : "";
  }

  Publisher& owner_;
  const plant::Mqtt mqtt_;
  std::shared_ptr<const plant::Plant> plant_;
  stream::Lateness lateness_;
  Election election_;
  /// For the election, under a client id of this host's own.
  std::optional<Connection> listener_;
  bool listening_ = false;
  /// As Connection::published counts.
  std::uint64_t published_when_heard_ = 0;
  Duration patience_ = Connection::kLeastPatience;
  /// Not 0 once a birth has outlasted the node's keep-alive.
  Duration keep_alive_{};
  /// After each failure, the other network is tried.
  Networks detour_;
  /// Every host follows the STATE, so that a new node knows an outdated one.
  std::uint64_t state_time_ = 0;
  Reach reach_;
  /// The alarm for this host's last failure as the node.
  std::string rejection_;
  Duration rest_ = Election::kStandBack;
  /// By any host.
  Instant claimed_at_;
  Instant session_began_;
  Instant refusals_since_;
  std::uint32_t refusals_ = 0;
  std::string refusal_;
  Instant refusal_shown_until_;
  std::optional<Session> session_;
};

Publisher::Publisher(stream::DescriptionSource source, std::string host, Log log)
    : source_(std::move(source)),
      host_(std::move(host)),
      log_(std::move(log)),
      thread_([this](const std::stop_token& stop) { run(stop); }) {}

void Publisher::run(const std::stop_token& stop) {
  stream::enter_background("mqtt");
  do {
    try {
      if (const stream::Description description = source_();
          description.plant->scada.mqtt.port != 0 && !description.outdated) {
        Term(*this, description.plant->scada.mqtt).run(stop);
      }
      set_alarm("");
    } catch (const std::exception& error) {
      set_alarm(fmt::format("it cannot publish with MQTT: {}", error.what()));
    }
  } while (stream::rest_until(os::now() + kLookEvery, stop));
}

void Publisher::end() {
  thread_.request_stop();
  errands_.close();
}

std::string Publisher::alarm() const {
  const std::scoped_lock lock(mutex_);
  return alarm_;
}

void Publisher::set_alarm(const std::string& text) {
  std::unique_lock lock(mutex_);
  if (std::exchange(alarm_, text) == text) return;
  lock.unlock();
  log_("alarm=" + quoted_value(text));
}

}  // namespace vplc::mqtt
