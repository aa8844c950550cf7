#include "replica/edition.hpp"

#include <xxhash.h>

#include "st/calendar.hpp"
#include "st/drives.hpp"

namespace vplc::replica {
namespace {

std::uint64_t with_settings(std::uint64_t id, const Settings& settings) {
  const auto mix = [&](auto... values) {
    const std::array words{static_cast<std::uint64_t>(values)...};
    id = XXH3_64bits_withSeed(words.data(), sizeof words, id);
  };
  mix(settings.period.count(), settings.stop_on_standby_loss);
  for (const CouplerSettings& coupler : settings.couplers) {
    mix(coupler.watchdog.count(), coupler.poll.count(), coupler.hold_inputs);
    id = XXH3_64bits_withSeed(coupler.substitute.data(), coupler.substitute.size(), id);
  }
  return id;
}

}  // namespace

Edition make_edition(std::shared_ptr<const st::Program> program,
                     std::shared_ptr<const Bytes> initial_image, CouplerSet rewired,
                     std::shared_ptr<const Settings> settings) {
  std::uint64_t id =
      XXH3_64bits_withSeed(initial_image->data(), initial_image->size(), program->fingerprint());
  const std::size_t bytes = rewired.is_narrow() ? sizeof(std::uint64_t) : sizeof rewired;
  if (rewired != 0) id = XXH3_64bits_withSeed(&rewired, bytes, id);
  if (settings) id = with_settings(id, *settings);
  const bool reads_calendar = st::reads_calendar(program->initial_image());
  auto axes = std::make_shared<const std::vector<st::WiredAxis>>(st::wired_axes(*program));
  if (axes->empty()) axes.reset();
  return {std::move(program), std::move(initial_image), rewired, std::move(settings), id | 1,
          reads_calendar,     std::move(axes)};
}

}  // namespace vplc::replica
