// One life of the edge node: from connecting, through births, data and commands, to its death.
#pragma once

#include "mqtt/devices.hpp"
#include "mqtt/errands.hpp"
#include "stream/subscription.hpp"

namespace vplc::mqtt {

/// For one thread.
class Session {
 public:
  using Refused = std::function<void(const std::string& what, const std::string& cause)>;

  /// `number` is its bdSeq. `errands` must outlive it.
  Session(stream::PlantSource source, std::uint8_t number, Errands& errands, Refused refused);
  ~Session();

  /// Does what there is to do, and waits 20 ms at the most.
  void step();
  /// Publishes a tag again, so that SCADA does not go on showing what it failed to write.
  void repeat(const plant::TagName& name);

  [[nodiscard]] std::uint8_t number() const { return number_; }
  /// Once this is not empty, it is over.
  [[nodiscard]] const std::string& failure() const { return connection_.failure(); }
  [[nodiscard]] bool was_accepted() const { return connection_.was_ready(); }
  /// The SCADA system that it serves has gone, so it is to end.
  [[nodiscard]] bool dismissed() const { return dismissed_; }
  [[nodiscard]] bool lacks_devices() const;

 private:
  void follow_plant();
  void receive(const Message& message);
  void hear_state(std::string_view payload);
  void obey(const std::string& device, const Command& command);

  stream::PlantSource source_;
  std::shared_ptr<const plant::Plant> plant_;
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
};

}  // namespace vplc::mqtt
