#include "history/captures.hpp"

#include <fmt/ranges.h>

#include "base/number.hpp"

namespace vplc::history {
namespace {

std::string conditions_topic(const std::string& controller) {
  return "conditions/" + controller;
}

/// An empty state could not be told from a topic whose file has gone.
constexpr const char* kNoConditions = ";";

/// A state that is recorded again begins with "@TIME;", so that it cannot pass for a newer one.
struct Conditions {
  std::string text;
  Time set_at{};
};

Conditions conditions_of(const Log::Topic& topic) {
  const std::string& state = topic.state;
  if (!state.starts_with('@')) return {state == kNoConditions ? "" : state, topic.time};
  const std::size_t end = state.find(';');
  return {state.substr(end + 1),
          Time(parse_number<Time::rep>(state.substr(1, end - 1)).value_or(0))};
}

void record_capture(History& history, Event event, const std::string& capture) {
  event.kind = "capture";
  const Id id = id_for(fmt::format("capture {} {}", capture, event.message));
  // What an operator has done is never folded, and nor is one condition into another.
  const std::string series =
      event.user.empty() ? fmt::format("capture/{}/{}", event.controller, event.message) : "";
  history.record({.event = std::move(event), .id = id}, series);
}

}  // namespace

capture::Hooks capture_hooks(History& history) {
  auto conditions = [&history, known = std::map<std::string, Conditions>()](
                        const std::string& controller) mutable {
    const std::string topic = conditions_topic(controller);
    Conditions& last = known[controller];
    if (Conditions kept = conditions_of(history.log().topic(topic)); kept.set_at >= last.set_at) {
      last = std::move(kept);
    } else {
      // Their file has made way for newer events, or a host that was away has brought older ones.
      history.record(
          {.topic = topic, .state = fmt::format("@{};{}", last.set_at.count(), last.text)});
    }
    return last.text;
  };
  const auto on_met = [&history](const capture::Met& met) {
    const capture::Label& label = met.label;
    const capture::Label kept{.controller = label.controller, .cycle = met.kept_as};
    record_capture(history,
                   {.controller = label.controller,
                    .message = "met the condition " + label.detail,
                    .time = duration_cast<Time>(label.time),
                    .cycle = label.cycle,
                    .capture = met.kept_as != 0 ? kept.id() : ""},
                   label.id());
  };
  return {std::move(conditions), on_met};
}

void record_conditions(History& history, const std::string& controller,
                       const std::vector<std::string>& conditions, const std::string& user,
                       std::string_view call) {
  const std::string text = fmt::to_string(fmt::join(conditions, "; "));
  history.record(
      {.topic = conditions_topic(controller), .state = text.empty() ? kNoConditions : text});
  history.record({.event = {.kind = "conditions",
                            .controller = controller,
                            .message = text.empty() ? "has no conditions for a capture"
                                                    : "keeps a capture when " + text,
                            .user = user},
                  .id = id_for(fmt::format("conditions {} {} {}", controller, call, text))});
  history.save();
  history.await_copy();
}

void record_kept(History& history, const std::string& controller, const std::string& id,
                 const std::string& user) {
  record_capture(
      history,
      {.controller = controller, .message = "had its last scans kept", .capture = id, .user = user},
      id);
  history.save();
  history.await_copy();
}

}  // namespace vplc::history
