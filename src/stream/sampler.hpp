// A host's part in one subscription: it samples those of the order's controllers that it runs. A
// sample is a read like any other, so it is of a secure scan, and a lane only copies its bytes.
#pragma once

#include "host/host.hpp"
#include "stream/selection.hpp"
#include "stream/subscription.hpp"

namespace vplc::stream {

/// For one thread. It never waits.
class Sampler {
 public:
  /// `share` must outlive it. Its clock starts at `began`, when the subscriber had begun to send.
  Sampler(host::Host& host, PlantSource plant, Order order, Share& share, Instant began,
          bool tells_map);

  /// Takes the reads that have ended, and starts those that are due. Gives what there is to send.
  std::optional<Line> step();
  /// When to step again.
  [[nodiscard]] Instant due() const { return due_; }

 private:
  struct Watch {
    std::uint32_t controller = 0;
    std::optional<Selection> selection;
    Duration period{};
    /// It differs from the description's until a deploy has changed it.
    Duration running_period{};
    /// The read that the lane has, and when it was asked for.
    std::shared_ptr<host::Call> call;
    Instant asked;
    Instant due;
  };

  void collect(std::uint32_t item, Line& line, Instant now);
  void follow_plant();
  void ask_for_those_due(Instant now);
  /// False if the host cannot name the program that the seat has.
  bool select(std::uint32_t item, std::uint64_t edition);
  [[nodiscard]] Instant tick_after(Instant time) const;

  host::Host& host_;
  PlantSource plant_;
  Order order_;
  Share& share_;
  Instant began_;
  bool tells_map_;
  /// That of `map_` and of the watches.
  std::weak_ptr<const plant::Plant> followed_;
  MapEdition map_;
  std::vector<Watch> watches_;
  Instant due_;
  Instant heartbeat_at_;
};

}  // namespace vplc::stream
