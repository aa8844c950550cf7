#include "client/transport.hpp"

#include <fmt/core.h>

#include "client/credentials.hpp"
#include "plant/keys/certificate.hpp"
#include "wire/envelope.hpp"

namespace vplc::client {

Fetch fetch_from(const plant::Plant& plant, const Credentials& credentials, std::uint32_t host,
                 std::string_view path) {
  return {.url = fmt::format("{}://{}{}", credentials.pin.empty() ? "http" : "https",
                             format_address(plant.hosts[host].address), path),
          .headers = {{"Authorization", "Bearer " + credentials.token}, {kDirectHeader, "1"}},
          .pins = trusted_with(credentials.pin),
          // An address of 0 would reach this machine.
          .nowhere = plant.hosts[host].is_unresolved(),
          .twin = plant.networks.twin(plant.hosts[host].address)};
}

Fetch fetch_of(const plant::Plant& plant, const Credentials& own, std::uint32_t host,
               const Call& call) {
  const Credentials credentials{call.token.empty() ? own.token : call.token, own.pin};
  Fetch fetch = fetch_from(plant, credentials, host, path_of(plant, call));
  // A change goes by the connection of the question before it.
  fetch.resets = is_change(call.verb) || asks_for_id(call.verb);
  fetch.is_urgent = is_stop(call) || call.leads_to_stop;
  // A read waits for the next scan.
  if (subject_of(call.verb) == Subject::controller)
    fetch.usual_wait = plant.controllers[call.subject].period;
  if (call.verb == Verb::programs) {
    // Before the first deploy it has all sources, in base64.
    constexpr std::size_t kMostBytes = 384U << 20;
    fetch.max_bytes = kMostBytes;
    fetch.headers.emplace_back(kProtocolHeader, std::to_string(wire::kHostProtocol));
    fetch.headers.emplace_back(kLevelHeader, name_of(kNewestLevel));
  }
  if (is_change(call.verb)) {
    fetch.method = method_of(call.verb);
    fetch.body = call.value;
    // A refusal of the second would hide that the first may have been made.
    fetch.at_most_once = true;
    fetch.headers.emplace_back("Content-Type", "text/plain");
    // The server decodes the values of headers.
    if (!call.id.empty()) fetch.headers.emplace_back(kIdHeader, percent_encode(call.id));
    fetch.headers.emplace_back(kUserHeader, percent_encode(call.user));
    if (call.expires) {
      fetch.headers.emplace_back(kExpiresHeader, std::to_string(call.expires->count()));
    }
    if (!call.via.empty()) {
      fetch.headers.emplace_back(kViaHeader, fmt::format("{} {}", call.via, call.revision));
    }
    if (call.needs_no_standby) fetch.headers.emplace_back(kNoStandbyHeader, "1");
    if (call.only_exposed) fetch.headers.emplace_back(kExposedHeader, "1");
    if (call.starts) fetch.headers.emplace_back(kStartHeader, "1");
    if (call.has_fresh_id) fetch.headers.emplace_back(kFreshIdHeader, "1");
    if (call.ticket) fetch.headers.emplace_back(kTicketHeader, text_of(*call.ticket));
    if (call.panel) fetch.headers.emplace_back(kPanelHeader, text_of(*call.panel));
  }
  return fetch;
}

Answer answer_in(const plant::Plant& plant, std::uint32_t host_index, Fetched ended) {
  Answer answer{.host = host_index,
                .sent = ended.sent,
                .dropped = ended.dropped,
                .untrusted = ended.end == Fetched::End::untrusted,
                .port_closed = ended.end == Fetched::End::port_closed};
  if (ended.end == Fetched::End::answered) {
    answer.body = std::move(ended.body);
  } else if (const plant::Host& host = plant.hosts[answer.host]; host.is_unresolved()) {
    answer.failure = fmt::format("the name '{}' has no address", host.machine);
  } else if (answer.untrusted) {
    answer.failure = "its certificate is not " + plant::certificate_file(plant).string();
  } else if (answer.port_closed || ended.end == Fetched::End::unreached) {
    answer.failure = "cannot connect. Is the host running?";
  } else {
    answer.failure = std::move(ended.failure);
  }
  return answer;
}

std::optional<Answer> Transport::wait(Instant until) {
  std::optional<Fetched> ended = fetcher_.wait(until);
  if (!ended) return std::nullopt;
  const auto host = static_cast<std::uint32_t>(ended->key);
  return answer_in(plant_, host, std::move(*ended));
}

}  // namespace vplc::client
