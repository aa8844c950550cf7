// Follows tags of any controllers through takeovers and deploys. Each host that may run one of them
// is asked for a stream of samples, and the newest of those count. See journal/subscriptions.md.
#pragma once

#include <memory>

#include "plant/plant.hpp"
#include "stream/reading.hpp"
#include "stream/room.hpp"
#include "stream/samples.hpp"
#include "stream/tag_list.hpp"

namespace vplc::stream {

inline constexpr Duration kDefaultInterval = std::chrono::milliseconds(100);
inline constexpr Duration kShortestInterval = std::chrono::milliseconds(10);
inline constexpr Duration kLongestInterval = std::chrono::seconds(60);
inline constexpr std::size_t kMaxTags = 250'000;

/// Gives the plant that is in effect, and the same pointer while that stays. Thread-safe.
using PlantSource = std::function<std::shared_ptr<const plant::Plant>()>;
/// For a plant that never changes, and that outlives the result.
PlantSource fixed(const plant::Plant& plant);

/// Throws InputError if either is beyond the limits above.
void check_terms(std::size_t tags, Duration interval);

/// For one thread, which must call `next` all the time. Tags are named by their place in `tags`.
/// Every value is from a secure scan that ran after the subscription was made, so a new one never
/// goes back behind an old one.
class Subscription {
 public:
  /// Hosts have places of their own for their panels and MQTT.
  enum class For : std::uint8_t { client, host };

  /// Each tag is looked at once in an `interval`. `share` is as for a Board. Throws InputError.
  Subscription(PlantSource plant, TagList tags, Duration interval = kDefaultInterval,
               Share* share = nullptr, For whom = For::client);
  ~Subscription();

  /// Waits for samples until that time or a `wake`, and 50 ms at the most. Gives the tags whose
  /// value or quality has changed, which may be none. Every tag comes once at first, as `stale` if
  /// no host has it.
  std::vector<std::uint32_t> next(Instant until);
  /// The one call that another thread may make.
  void wake();

  [[nodiscard]] const TagList& tags() const;
  /// The readings of one controller are all as of one scan.
  [[nodiscard]] const Reading& reading(std::uint32_t tag) const;
  /// The newest sampled scan of its controller. The reading holds for that too.
  [[nodiscard]] wire::ScanId scan_of(std::uint32_t tag) const;
  /// Every tag has come at least once.
  [[nodiscard]] bool complete() const;
  /// The reading is as new as anything that any client was told before this time. With a long
  /// period it is mostly in the future.
  [[nodiscard]] Instant current_at(std::uint32_t tag) const;
  /// When its reading turns stale, unless another sample comes.
  [[nodiscard]] Instant expires_at(std::uint32_t tag) const;
  /// That of the latest revision among the hosts that have sent samples.
  [[nodiscard]] MapEdition newest_map() const;
  /// Why a host turns the subscription away. Empty if none does.
  [[nodiscard]] std::string refusal() const;
  /// Why a host has last found the token not valid. Empty if none ever has.
  [[nodiscard]] const std::string& denial() const;

 private:
  class Merger;
  std::unique_ptr<Merger> merger_;
};

}  // namespace vplc::stream
