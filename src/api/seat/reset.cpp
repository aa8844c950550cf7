#include "api/seat/reset.hpp"

#include <fmt/format.h>

#include <sstream>

#include "base/error.hpp"
#include "base/number.hpp"
#include "replica/maybe_locked.hpp"

namespace vplc::api {
namespace {

replica::LockReset reset_in(const std::string& text, const IoMap& io, const CouplerSet& driven) {
  std::istringstream words(text);
  const auto next_number = [&] {
    std::string word;
    words >> word;
    if (const auto number = parse_number<std::uint64_t>(word)) return *number;
    throw InputError("a reset begins with the epoch and the cycle of a status that shows the lock");
  };
  replica::LockReset reset{.seen = {static_cast<wire::Epoch>(next_number()), next_number()}};
  for (std::string name; words >> name;) {
    CouplerSet named = 0;
    for (const std::size_t number : Bits(driven)) {
      if (io.couplers[number].name == name) named = only(number);
    }
    if (named == 0) throw InputError(fmt::format("it has no coupler '{}'", name));
    reset.devices |= named;
  }
  if (reset.devices == 0) reset.devices = driven;
  for (const std::size_t number : Bits(driven)) {
    if (!io.couplers[number].stay_safe) reset.devices &= ~only(number);
  }
  return reset;
}

}  // namespace

client::Reply reset_locks(SeatVisit& visit) {
  const IoMap& io = visit.controller().io;
  const auto request = visit.new_request(replica::Request::Kind::write);
  const replica::LockReset& reset = request->reset.emplace(
      reset_in(visit.call().value, io, io.driven_by(visit.loaded().rewired)));
  const replica::Activity& activity = visit.seat().activity;
  const CouplerSet was_locked = activity.locked_couplers | maybe_locked(activity, reset.devices);
  return visit.submit(request, [&] {
    client::Reply made = visit.perform(request);
    if (!made.done() || reset.devices == 0)
      return saying(made, "Nothing to reset: only a coupler with stay_safe is ever locked.");
    const auto names_of = [&](const CouplerSet& devices) {
      std::vector<std::string> names;
      for (const std::size_t number : Bits(devices)) names.push_back(io.couplers[number].name);
      return names;
    };
    const CouplerSet free = reset.devices & ~reset.still_locked;
    std::vector<std::string> sentences;
    const auto tell = [&](std::string_view what, const CouplerSet& devices) {
      if (devices == 0) return;
      sentences.push_back(fmt::format("{}: {}.", what, fmt::join(names_of(devices), ", ")));
    };
    tell("Released", free & was_locked);
    tell("Not locked", free & ~was_locked);
    tell("Still locked", reset.still_locked);
    made.message = fmt::to_string(fmt::join(sentences, " "));
    if (reset.still_locked == 0) return made;
    made.values = names_of(reset.still_locked);
    if (free == 0) made.result = client::Result::refused;
    made.message += fmt::format(
        " A reset does not count for a later lock, for a silent coupler, or while the program "
        "waits for inputs.{}",
        io.is_direct() ? "" : " Another maker's coupler may need its own reset.");
    return made;
  });
}

}  // namespace vplc::api
