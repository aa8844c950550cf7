#include "api/recall.hpp"

#include "base/bits.hpp"
#include "base/number.hpp"
#include "client/json.hpp"
#include "os/clock.hpp"

namespace vplc::api {
namespace {

using replica::Outcome;
using replica::Request;

/// A standby that is silent for so long has been voted out, unless only its API is out of reach.
constexpr Duration kPatience = std::chrono::seconds(1);

/// The run, the id and each alias.
std::vector<std::string> words_of(const Request& request) {
  std::vector<std::string> words{std::to_string(request.run.value_or(Duration()).count()),
                                 std::to_string(request.id)};
  for (const std::uint64_t alias : request.aliases) words.push_back(std::to_string(alias));
  return words;
}

/// The reply that knows most.
client::Reply ask_standbys(const Backend& backend, const plant::Plant& plant,
                           const client::Credentials& credentials, const client::Call& question) {
  const plant::Controller& controller = plant.controllers[question.subject];
  client::Transport transport(plant, credentials);
  for (const std::size_t seat : Bits(backend.seat(controller.id).members)) {
    if (const auto host = controller.host_at(seat)) transport.send(*host, question);
  }
  client::Reply best;
  for (const Instant deadline = os::now() + kPatience; !transport.idle();) {
    const std::optional<client::Answer> answer = transport.wait(deadline);
    if (!answer) break;
    client::Reply reply = client::decode_reply(answer->body.value_or("")).value_or(client::Reply{});
    if (!reply.values.empty()) return reply;
    if (reply.forgotten) best = std::move(reply);
  }
  return best;
}

}  // namespace

Outcome perform_recalling(Backend& backend, const plant::Plant& plant,
                          const client::Credentials& credentials, std::uint32_t subject,
                          const std::shared_ptr<host::Call>& request) {
  const std::uint32_t controller = plant.controllers[subject].id;
  const Instant began = os::now();
  Outcome outcome = backend.perform(controller, request);
  if (outcome != Outcome::forgotten || !request->run) return outcome;
  const client::Reply known =
      ask_standbys(backend, plant, credentials,
                   {.verb = client::Verb::recall, .subject = subject, .tags = words_of(*request)});
  if (known.forgotten) return Outcome::forgotten;

  const auto again = std::make_shared<host::Call>();
  static_cast<Request&>(*again) = *request;
  again->can_recall = false;
  again->recalled = !known.values.empty();
  again->deadline += os::now() - began;
  outcome = backend.perform(controller, again);
  if (outcome == Outcome::done) static_cast<Request&>(*request) = *again;
  return outcome;
}

client::Reply answer_recall(Backend& backend, const plant::Controller& controller,
                            const client::Call& call) {
  const auto request = std::make_shared<host::Call>();
  const auto word = [&](std::size_t at) { return at < call.tags.size() ? call.tags[at] : ""; };
  request->kind = Request::Kind::recall;
  request->deadline = os::now() + kPatience;
  request->run = Duration(parse_number<Duration::rep>(word(0)).value_or(0));
  request->id = parse_number<std::uint64_t>(word(1)).value_or(0);
  for (std::size_t at = 0; at < request->aliases.size(); ++at) {
    request->aliases[at] = parse_number<std::uint64_t>(word(2 + at)).value_or(0);
  }
  const Outcome outcome = backend.perform(controller.id, request);
  if (outcome != Outcome::done && outcome != Outcome::forgotten) {
    return {.message = "its lane did not answer"};
  }
  client::Reply reply{.result = client::Result::done, .forgotten = outcome == Outcome::forgotten};
  if (request->repeated) reply.values = {"made"};
  return reply;
}

}  // namespace vplc::api
