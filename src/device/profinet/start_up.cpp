#include "device/profinet/start_up.hpp"

#include <fmt/core.h>

#include "base/io_map.hpp"
#include "device/profinet/search.hpp"

namespace vplc::profinet {
namespace {

using namespace std::chrono_literals;

constexpr Duration kUsualReadiness = 3s;
/// The standard allows a station so long.
constexpr Duration kLongestReadiness = 300s;
/// A station ends a start-up in which no call comes for 10 s.
constexpr Duration kBetweenReminders = 3s;

void refuse_any(const std::string& difference) {
  if (!difference.empty())
    throw std::runtime_error("its modules are not as described: " + difference);
}

}  // namespace

StartUp::StartUp(const ProfinetStation& station, std::uint32_t ip, std::uint64_t mac,
                 std::size_t coupler, bool is_legacy)
    : station_(station), ip_(ip), mac_(mac), coupler_(coupler), caller_(station, ip) {
  for (const ProfinetSubmodule& each : station.submodules) {
    for (const ProfinetRecord& record : each.records) records_.emplace_back(&each, &record);
  }
  connect(is_legacy);
}

void StartUp::connect(bool is_legacy) {
  constexpr std::size_t kIdsEach = 0x3800 / kMaxDirectDevices;
  const Uuid id = new_uuid();
  const U16 session = std::max<U16>(Reader{id}.u16(), 1);
  // So a successor does not take a later connection's inputs for those of the one that it knows.
  const U16 input_id = (is_legacy ? 0xC000 : 0x8000) + coupler_ * kIdsEach + session % kIdsEach;
  offer_ = {id, session, input_id, is_legacy};
  caller_.call(Operation::connect, connect_request(station_, offer_));
}

void StartUp::await(device::Waits& waits) const {
  caller_.await(waits);
  waits.until(remind_at_);
}

bool StartUp::is_overdue(Instant now) const {
  return ended_at_ <= now - kUsualReadiness;
}

bool StartUp::step(device::Waits& waits, Instant lease, Instant now) {
  const std::optional<Answer> answer = caller_.step(waits, lease, now);
  if (answer && ended_at_ == kNever) take(*answer, now);
  if (ended_at_ == kNever) return answer.has_value();
  if (const std::optional<std::string>& difference = caller_.readiness()) {
    refuse_any(*difference);
    is_ready_ = true;
    caller_.give_up();
  } else if (now >= ended_at_ + kLongestReadiness) {
    throw std::runtime_error("it has not said that it is ready");
  } else if (now >= remind_at_) {
    // Its answer does not matter, and need not come.
    remind_at_ = now + kBetweenReminders;
    caller_.call(Operation::read, reminder_request(offer_, calls_++));
  }
  return answer.has_value();
}

void StartUp::take_grant(const Answer& answer) {
  if (faults_start_up(answer.status) && !std::exchange(has_tried_both_, true))
    return connect(!offer_.is_legacy);
  if (answer.status != 0)
    throw std::runtime_error("it refuses the connection: " + explain_refusal(answer.status));
  grant_ = read_grant(answer.blocks, offer_);
  if (!grant_) throw std::runtime_error("its answer is malformed");
  if (grant_->station != mac_) throw address_in_use(ip_, grant_->station);
  refuse_any(grant_->difference);
}

void StartUp::take(const Answer& answer, Instant now) {
  if (!grant_) {
    take_grant(answer);
    if (!grant_) return;
  } else if (calls_ > records_.size()) {
    if (answer.status != 0)
      throw std::runtime_error("it refuses its parameters: " + explain_refusal(answer.status));
    ended_at_ = now;
    remind_at_ = now + kBetweenReminders;
    return;
  } else if (answer.status != 0) {
    const auto [submodule, record] = records_[calls_ - 1];
    throw std::runtime_error(fmt::format("{} refuses its parameter record {}: {}",
                                         name_place(submodule->slot, submodule->subslot),
                                         record->index, explain_refusal(answer.status)));
  }
  if (calls_ < records_.size()) {
    const auto [submodule, record] = records_[calls_];
    caller_.call(Operation::write, write_request(offer_, calls_, *submodule, *record));
  } else {
    caller_.expect_ready(offer_);
    caller_.call(Operation::control, end_of_parameters(offer_));
  }
  ++calls_;
}

}  // namespace vplc::profinet
