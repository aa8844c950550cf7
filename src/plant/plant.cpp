#include "plant/plant.hpp"

#include <fmt/core.h>
#include <xxhash.h>

#include <algorithm>
#include <numeric>

#include "base/bits.hpp"
#include "base/error.hpp"
#include "base/suggest.hpp"

namespace vplc::plant {
namespace {

template <typename Named>
std::uint32_t index_of(const std::vector<Named>& all, std::string_view name,
                       std::string_view what) {
  const auto found = std::ranges::find(all, name, &Named::name);
  if (found != all.end()) return static_cast<std::uint32_t>(found - all.begin());
  std::vector<std::string> names;
  names.reserve(all.size());
  for (const Named& each : all) names.push_back(each.name);
  throw InputError(
      fmt::format("the plant has no {} '{}'{}", what, name, suggestion_or_list(name, names)));
}

}  // namespace

std::vector<std::optional<std::uint32_t>> Controller::numbered_seats() const {
  std::vector<std::optional<std::uint32_t>> numbered(seats.size() + std::popcount(empty_seats));
  Bits in_order(~std::uint64_t{empty_seats});
  for (std::size_t rank = 0; rank < seats.size(); ++rank, ++in_order) {
    numbered[seat_numbers.empty() ? *in_order : seat_numbers[rank]] = seats[rank];
  }
  return numbered;
}

std::optional<std::uint32_t> Controller::host_at(std::size_t seat) const {
  const std::vector<std::optional<std::uint32_t>> numbered = numbered_seats();
  return seat < numbered.size() ? numbered[seat] : std::nullopt;
}

std::optional<std::uint8_t> Controller::seat_of(std::uint32_t host) const {
  const std::vector<std::optional<std::uint32_t>> numbered = numbered_seats();
  const auto found = std::ranges::find(numbered, host);
  if (found == numbered.end()) return std::nullopt;
  return found - numbered.begin();
}

std::uint32_t Plant::host_index(std::string_view host_name) const {
  return index_of(hosts, host_name, "host");
}

std::uint32_t Plant::field_index(std::string_view field_name) const {
  return index_of(fields, field_name, "field");
}

std::uint32_t Plant::controller_index(std::string_view controller_name) const {
  const Controller* const found = find_controller(controller_id(controller_name));
  return found != nullptr && found->name == controller_name
             ? found - controllers.data()
             : index_of(controllers, controller_name, "controller");
}

const Controller* Plant::find_controller(std::uint32_t id) const {
  // A deploy goes through one plant's controllers, and looks up each in another.
  thread_local std::size_t last_place = 0;
  const auto middle =
      controllers.begin() + std::ptrdiff_t(std::min(last_place, controllers.size()));
  auto found = std::ranges::find(middle, controllers.end(), id, &Controller::id);
  if (found == controllers.end()) {
    found = std::ranges::find(controllers.begin(), middle, id, &Controller::id);
    if (found == middle) return nullptr;
  }
  last_place = found - controllers.begin();
  return &*found;
}

bool Plant::has_controller(std::uint32_t id) const {
  return find_controller(id) != nullptr || std::ranges::binary_search(ids_left_out, id);
}

std::vector<std::uint32_t> Plant::all_controllers() const {
  std::vector<std::uint32_t> indexes(controllers.size());
  std::iota(indexes.begin(), indexes.end(), 0);
  return indexes;
}

std::uint32_t controller_id(std::string_view name) {
  return std::max<std::uint32_t>(1, XXH32(name.data(), name.size(), 0));
}

std::uint64_t Plant::founding_of(const std::vector<std::string>& host_names) {
  std::uint64_t digest = 0;
  for (const std::string& name : host_names) digest = XXH64(name.data(), name.size(), digest);
  return digest << 8 | host_names.size();
}

Past Plant::past_of(const Controller& controller) const {
  Past past = pasts.contains(controller.id) ? pasts.at(controller.id) : Past();
  past.seats_change = controller.founding != 0;
  std::vector<std::string> names;
  for (const std::optional<std::uint32_t> host : controller.numbered_seats())
    names.push_back(host ? hosts[*host].name : "");
  past.founding = past.seats_change ? controller.founding : founding_of(names);
  return past;
}

std::uint32_t lane_of(const Host& host, const Controller& controller) {
  return controller.id % host.cores * kPeriodClasses + controller.period_class;
}

std::uint32_t class_of_lane(std::uint32_t lane) {
  return lane % kPeriodClasses;
}

std::uint32_t core_of_lane(std::uint32_t lane) {
  return lane / kPeriodClasses;
}

Address lane_address(const Host& host, const Controller& controller) {
  return {host.address.ip,
          static_cast<std::uint16_t>(host.address.port + lane_of(host, controller))};
}

}  // namespace vplc::plant
