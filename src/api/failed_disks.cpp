#include "api/failed_disks.hpp"

#include <fmt/ranges.h>

#include <algorithm>
#include <map>
#include <set>

#include "base/bits.hpp"
#include "client/json.hpp"

namespace vplc::api {

std::string describe_failed_disks(const plant::Plant& plant, const client::Credentials& credentials,
                                  const plant::Controller& controller, Duration age,
                                  std::uint64_t blank) {
  constexpr std::string_view kNotAsked = "could not be asked about its disk";
  const client::Call call{.verb = client::Verb::report};
  client::Transport transport(plant, credentials);
  std::map<std::uint32_t, std::string_view> troubles;
  for (const std::uint32_t host : controller.seats) {
    transport.send(host, call);
    troubles[host] = kNotAsked;
  }
  const Instant deadline = Instant::clock::now() + 2 * client::kStatusTimeout;
  while (!transport.idle()) {
    const std::optional<client::Answer> answer = transport.wait(deadline);
    if (!answer) break;
    const std::optional<client::HostReport> report =
        client::decode_report(answer->body.value_or(""));
    if (!report) continue;
    if (report->disk_damaged) {
      troubles[answer->host] = "started with a damaged disk";
    } else if (report->disk_new_ms > 0 && std::chrono::milliseconds(report->disk_new_ms) < age) {
      troubles[answer->host] = "has started with an empty disk since";
    } else if (report->disk_new_ms > 0 &&
               (age < Duration() || report->disk_new_for.contains(controller.id))) {
      // The age may be too short: a clock can be behind, and a copy that thaws saves an old scan.
      troubles[answer->host] = "started with an empty disk, perhaps since";
    } else if (const auto seat = controller.seat_of(answer->host); seat && has_bit(blank, *seat)) {
      troubles[answer->host] =
          "has not caught up after an empty or damaged disk, an older copy of it, or a rival run";
    } else {
      troubles.erase(answer->host);
    }
  }
  std::string text;
  for (const auto& [host, trouble] : troubles) {
    const bool is_spared =
        trouble == kNotAsked && troubles.size() == 1 && controller.seats.size() > 2;
    text += fmt::format(
        " {} {}: {}.", plant.hosts[host].name, trouble,
        is_spared ? "the others have every confirmed write, unless one of their disks was put back"
                  : "a confirmed write that only it had is lost");
  }
  // No disk can tell that it has been put back, or that its partner went on alone.
  if (controller.seats.size() == 2) {
    text += fmt::format(
        " If {} or {} ran it alone, and its disk has since been put back or cut, a confirmed write "
        "that only it had is lost.",
        plant.hosts[controller.seats[0]].name, plant.hosts[controller.seats[1]].name);
  }
  return text;
}

void add_start_alarm(const plant::Plant& plant, std::span<const replica::SeatStatus> seats,
                     client::HostReport& report) {
  const auto add = [&](std::string_view text, const auto& concerned) {
    client::SeatsByController others;
    for (const replica::SeatStatus& seat : seats) {
      if (concerned(seat) != 0) others[seat.controller] = concerned(seat);
    }
    if (const auto alarm = client::alarm_of(text, plant, others)) report.alarms.push_back(*alarm);
    return others;
  };
  using replica::Role;
  report.start_awaits = add(client::kCannotStart, [](const auto& seat) {
    return seat.role < Role::learner ? seat.awaited : 0;
  });
  add("its log may be an old one, and cannot catch up without {1}. Until each is back, if need be "
      "with an empty disk, {0} may answer no call and drive no rebooted coupler",
      [](const auto& seat) { return seat.role >= Role::learner ? seat.awaited : 0; });
  add("it and {1} each know of a resume of {0} that the other does not, so they share no copy. "
      "Bring back any host that is down. If this lasts, see what `vplc resume` says, or stop the "
      "hosts of the earlier resume and move their retained.log away",
      [](const auto& seat) { return seat.rivals; });
}

void add_format_alarm(std::span<const replica::SeatStatus> seats, client::HostReport& report) {
  if (std::ranges::none_of(seats, &replica::SeatStatus::finds_no_run)) return;
  report.alarms.emplace_back(
      "its data folder is not formatted, so a controller that has no stored values does not start. "
      "If the folder should have data, stop the host and put that back. If the host is new, stop "
      "it and run `vplc format`. Or give `vplc resume`");
}

}  // namespace vplc::api
