#include "history/courier.hpp"

#include <set>

namespace vplc::history {
namespace {

void take_memos(History& history, host::PostOffice& office) {
  std::set<std::pair<std::uint32_t, std::uint64_t>> taken;
  office.collect([&](std::uint32_t controller, const wire::Memo& memo) {
    if (memo.line.empty()) return history.note_receipt({memo.event.value});
    history.log().add(std::string(memo.line.begin(), memo.line.end()));
    taken.emplace(controller, memo.event.value);
  });
  if (taken.empty()) return;
  history.save();
  if (history.log().failing()) return;
  for (const auto& [controller, event] : taken) office.send(controller, {{event}});
}

}  // namespace

Courier::Courier(History& history, host::PostOffice& office)
    : history_(history), thread_([&history, &office](const std::stop_token& stop) {
        const std::stop_callback wake(stop, [&] { office.wake(); });
        while (!stop.stop_requested()) take_memos(history, office);
      }) {
  history.set_post([&office](const Dispatch& dispatch) {
    const Bytes line(dispatch.line.begin(), dispatch.line.end());
    return office.send(dispatch.controller, {{dispatch.id.stream}, line});
  });
}

}  // namespace vplc::history
