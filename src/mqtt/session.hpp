// One life of the edge node: from connecting, through births, data and commands, to its death.
#pragma once

#include "mqtt/birth_queue.hpp"
#include "mqtt/devices.hpp"
#include "mqtt/errands.hpp"
#include "stream/subscription.hpp"

namespace vplc::mqtt {

/// For one thread.
class Session {
 public:
  using Refused = std::function<void(const std::string& what, const std::string& cause)>;

  /// What the host knows as the session begins.
  struct Outset {
    /// Its bdSeq.
    std::uint8_t number = 0;
    /// That of the latest ScadaState.
    std::uint64_t state_time = 0;
    Duration patience{};
    Networks detour{};
    /// See Connection::Terms.
    Duration keep_alive{};
  };

  /// `errands` must outlive it.
  Session(stream::DescriptionSource source, const Outset& outset, Errands& errands,
          Refused refused);
  ~Session();

  /// Does what there is to do, and waits 20 ms at the most.
  void step();
  /// Publishes its tags again, so that SCADA does not go on showing what it failed to write.
  void repeat(const stream::ExposedWrite& write);

  [[nodiscard]] std::uint8_t number() const { return number_; }
  /// Once this is not empty, it is over.
  [[nodiscard]] const std::string& failure() const { return connection_.failure(); }
  /// The broker has accepted the node, and has read every birth.
  [[nodiscard]] bool was_accepted() const {
    return connection_.was_ready() && births_.is_through(connection_);
  }
  [[nodiscard]] const BirthQueue& births() const { return births_; }
  /// Every device was born some time ago, and no birth has needed a long keep-alive.
  [[nodiscard]] bool was_born_quickly() const;
  [[nodiscard]] bool stalled() const { return connection_.stalled(); }
  /// The SCADA system that it serves has gone, so it is to end.
  [[nodiscard]] bool dismissed() const { return dismissed_; }
  [[nodiscard]] bool lacks_devices() const;
  /// It has waited for some time for its SCADA system to be online.
  [[nodiscard]] bool is_kept_waiting() const;
  /// The topic of a birth that the broker has read and has not passed on, or nothing.
  [[nodiscard]] std::string dropped_birth() const;

 private:
  [[nodiscard]] bool has_settled() const;
  void follow_plant();
  void receive(const Message& message);
  void take_command(const Message& message);
  void hear_state(std::string_view payload);
  void obey(const std::string& device, const std::vector<Command>& commands, Instant came_after);
  /// Throws InputError.
  [[nodiscard]] Metric metric_for(const plant::TagName& name, const Command& command) const;
  void repeat(const plant::TagName& name);

  stream::DescriptionSource source_;
  /// That which `devices_` was last compared with.
  stream::Description description_;
  const plant::Mqtt mqtt_;
  std::uint8_t number_;
  Errands& errands_;
  Refused refused_;
  Connection connection_;
  bool wanted_;
  bool dismissed_ = false;
  std::uint64_t state_time_ = 0;
  std::optional<stream::Subscription> subscription_;
  std::optional<Devices> devices_;
  /// What SCADA goes by until `devices_` are born. Their readings are gone.
  std::optional<Devices> former_;
  /// By then, whichever controllers have answered.
  Instant born_by_;
  BirthQueue births_;
  /// The topics of births that have not come back. With QoS 0, nothing else shows a refusal.
  std::set<std::string> unechoed_births_;
  /// When the connection was last not ready, or the broker behind with a birth.
  Instant settled_since_;
};

}  // namespace vplc::mqtt
