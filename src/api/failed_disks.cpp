#include "api/failed_disks.hpp"

#include <fmt/core.h>

#include <map>

#include "client/json.hpp"

namespace vplc::api {

std::string describe_failed_disks(const plant::Plant& plant, const client::Credentials& credentials,
                                  const plant::Controller& controller, Duration age) {
  const client::Call call{.verb = client::Verb::report};
  client::Transport transport(plant, credentials);
  std::map<std::uint32_t, std::string_view> troubles;
  for (const std::uint32_t host : controller.seats) {
    transport.send(host, call);
    troubles[host] = "could not be asked about its disk";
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
    } else {
      troubles.erase(answer->host);
    }
  }
  std::string text;
  for (const auto& [host, trouble] : troubles) {
    text += fmt::format(" {} {}: a confirmed write that only it had is lost.",
                        plant.hosts[host].name, trouble);
  }
  return text;
}

}  // namespace vplc::api
