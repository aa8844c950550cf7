#include "history/feed.hpp"

#include <fmt/core.h>

#include <sstream>

#include "base/error.hpp"
#include "base/number.hpp"

namespace vplc::history {
namespace {

constexpr std::string_view kFormat = "vplc-history-1";

}  // namespace

std::string path_of(const FeedRequest& request) {
  const auto& [life, position] = request.after;
  return fmt::format("{}?life={}&file={}&offset={}&from={}&own={:d}&keeps={:d}&waits={:d}",
                     kFeedPath, life, position.file, position.offset, request.since.count(),
                     request.own, request.keeps, request.waits);
}

FeedRequest parse_feed_request(const std::function<std::string(const char*)>& query) {
  const auto number = [&](const char* name) {
    const std::string text = query(name);
    if (const auto value = parse_number<std::uint64_t>(text.empty() ? "0" : text)) return *value;
    throw InputError(fmt::format("{} must be a whole number", name));
  };
  return {.after = {number("life"), {number("file"), number("offset")}},
          .since = Time(number("from")),
          .own = number("own") != 0,
          .keeps = number("keeps") != 0,
          .waits = number("waits") != 0};
}

std::string encode(const FeedPage& page) {
  const auto& [life, position] = page.next;
  return fmt::format("{} {} {} {} {:d} {:d}\n{}", kFormat, life, position.file, position.offset,
                     page.more, page.caught_up, page.lines);
}

std::optional<FeedPage> decode_feed_page(std::string_view text) {
  const std::size_t end = text.find('\n');
  if (end == std::string_view::npos) return std::nullopt;
  std::istringstream head{std::string(text.substr(0, end))};
  std::string format;
  FeedPage page{.lines = std::string(text.substr(end + 1))};
  auto& [life, position] = page.next;
  head >> format >> life >> position.file >> position.offset >> page.more >> page.caught_up;
  return head && format == kFormat ? std::optional(std::move(page)) : std::nullopt;
}

}  // namespace vplc::history
