#include "api/seat/holding.hpp"

#include "api/seat/visit.hpp"
#include "base/error.hpp"
#include "base/number.hpp"
#include "deploy/rollout/hold.hpp"
#include "deploy/rollout/hold_count.hpp"
#include "os/clock.hpp"
#include "replica/state/holds.hpp"

namespace vplc::api {

using replica::Outcome;

client::Reply keep_hold(Backend& backend, const plant::Plant& plant, std::string_view order) {
  const std::size_t space = order.find(' ');
  const auto hold = parse_number<replica::Hold>(order.substr(0, space));
  if (!hold || space == std::string_view::npos) throw InputError("give a number and a controller");
  const std::uint32_t controller = plant::controller_id(order.substr(space + 1));
  const plant::Controller* const described = plant.find_controller(controller);
  if (described == nullptr || backend.loaded(controller) == nullptr)
    return {.result = client::Result::refused, .message = "it has no seat on this host"};
  const Instant give_up = os::now() + kSeatPatience;
  for (;; os::sleep_until(os::now() + std::chrono::milliseconds(10))) {
    const auto request = std::make_shared<host::Call>();
    request->kind = replica::Request::Kind::hold;
    request->id = replica::hold_from(*hold);
    request->deadline = os::now() + kSeatPatience;
    const Outcome outcome = backend.perform(controller, request);
    if (outcome == Outcome::not_saved && os::now() < give_up) continue;
    const char* const saved = request->lacks_receipt ? deploy::kHoldNeedsAll : deploy::kHoldIsSaved;
    const char* const word = outcome == Outcome::done        ? saved
                             : outcome == Outcome::not_saved ? deploy::kHoldIsUnsaved
                             : outcome == Outcome::running   ? deploy::kCopyRuns
                                                             : deploy::kCopyMayGoOn;
    deploy::SeatView view = deploy::view_of_layout(plant, *described);
    if (outcome != Outcome::timed_out && request->membership.members.seats != 0)
      view.membership = request->membership;
    return {.result = client::Result::done,
            .message = outcome == Outcome::done
                           ? "has a hold here, so that its next run begins stopped"
                           : "",
            .values = {word, encode(view)}};
  }
}

}  // namespace vplc::api
