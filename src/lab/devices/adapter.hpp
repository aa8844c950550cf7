#pragma once

#include "lab/devices/device.hpp"
#include "lab/devices/machine.hpp"

namespace vplc::devices {

/// An EtherNet/IP adapter with one class 1 connection, for an exclusive owner. Its inputs go point
/// to point or to a multicast group, as the owner asks. It takes its fault action, which is its
/// safe values, when the connection times out, is closed, or goes idle.
class Adapter final : public Device {
 public:
  /// No packet is longer.
  static constexpr std::size_t kPacketBytes = 544;

  /// It asks for its outputs at `io_port`. `machine` and `map` must outlive it.
  Adapter(Machine& machine, const DeviceMap& map, std::uint16_t io_port);

  [[nodiscard]] std::size_t size_of_request(ByteView received) const override;
  bool answer(Client& client, ByteView request, Instant arrived, Instant now,
              Bytes& reply) override;
  void watch(Instant heard_until) override;
  void lose_power(Instant now) override;

  /// Takes a packet of outputs, or ignores it.
  void consume(std::uint32_t sender, ByteView packet, Instant arrived);
  /// Writes its next packet of inputs, and gives its size. It must have a `consumer`.
  std::size_t produce(ByteSpan packet, Instant now);

  [[nodiscard]] std::uint32_t ip() const { return map_.address.ip; }
  /// Where its inputs go, while it has a connection.
  [[nodiscard]] std::optional<Address> consumer() const;
  /// The time between its packets.
  [[nodiscard]] Duration interval() const { return interval_; }

 private:
  /// Names a connection: its serial number, and its originator's vendor and serial number.
  using Triad = std::array<std::uint8_t, 8>;

  struct Connection {
    Triad triad{};
    std::uint32_t owner = 0;
    Address consumer;
    std::uint32_t output_id = 0;
    std::uint32_t input_id = 0;
    Duration timeout{};
    Instant expiry;
    /// Of the newest outputs.
    std::optional<std::uint32_t> output_number;
    std::uint16_t output_count = 0;
    bool runs = false;
    std::uint32_t input_number = 0;
  };
  struct Opening;

  /// Appends the items of a SendRRData's reply. False if the request is malformed.
  bool route(const Client& client, ByteView items, Instant now, Bytes& reply);
  /// The extended status that refuses it, or 0.
  [[nodiscard]] std::uint16_t objection_to(const Opening& asked) const;
  void open(const Opening& asked, Address originator, Instant now, Bytes& response);
  void close(const Triad& triad, Instant now, Bytes& response);
  /// With the count, and any header.
  [[nodiscard]] std::size_t output_size() const;
  [[nodiscard]] std::size_t input_size() const;

  Machine& machine_;
  const DeviceMap& map_;
  const CouplerMap& wiring_;
  std::uint16_t io_port_;
  Duration interval_;
  std::uint32_t sessions_ = 0;
  std::uint32_t connections_ = 0;
  std::optional<Connection> connection_;
};

}  // namespace vplc::devices
