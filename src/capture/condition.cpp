#include "capture/condition.hpp"

#include <utility>

#include "base/error.hpp"
#include "replica/state/ledger.hpp"

namespace vplc::capture {
namespace {

constexpr std::size_t kMostConditions = 8;
constexpr std::size_t kMostConditionBytes = 300;
constexpr std::string_view kSigns = "<>=";
constexpr std::array<std::string_view, 6> kRelations{"=", "<>", "<", "<=", ">", ">="};

/// A wide character gets its high byte first, so that text compares byte by byte.
st::Constant comparable(const st::Type& type, ByteView bytes) {
  st::Constant value = st::load(type, bytes);
  if (type.is(st::Kind::string) && type.character_size() == 2) {
    for (std::size_t at = 0; at < value.bytes.size(); at += 2)
      std::swap(value.bytes[at], value.bytes[at + 1]);
  }
  return value;
}

}  // namespace

std::vector<std::string> conditions_in(std::string_view text) {
  std::vector<std::string> conditions = items_in(text, kMostConditions, "conditions");
  for (std::string& condition : conditions) {
    std::ranges::replace(condition, '\t', ' ');
    const auto is_control = [](unsigned char letter) { return letter < ' '; };
    if (condition.size() <= kMostConditionBytes && std::ranges::none_of(condition, is_control))
      continue;
    throw InputError(
        fmt::format("a condition is plain text of up to {} bytes", kMostConditionBytes));
  }
  return conditions;
}

Condition::Condition(std::string_view text, const Names& names) {
  const auto refuse = [&](std::string_view cause) {
    return InputError(fmt::format(
        "{}{}Write a condition as `Jam`, `NOT Running` or `Level >= 80`, with = <> < <= > or >=",
        cause, cause.ends_with('?') ? " " : ". "));
  };
  const std::size_t sign = std::min(text.find_first_of(kSigns), text.size());
  const std::size_t value = std::min(text.find_first_not_of(kSigns, sign), text.size());
  const bool compares = sign < text.size();
  const bool negated = !compares && st::upper(text).starts_with("NOT ");
  try {
    tag_ = names.find(st::trimmed(negated ? text.substr(text.find(' ')) : text.substr(0, sign)));
  } catch (const InputError& error) {
    throw refuse(error.what());
  }
  probe_ = Probe(tag_.region, names, replica::kLedgerBytes);
  if (!compares) {
    if (!tag_.type->is(st::Kind::boolean)) throw refuse(tag_.name + " is no BOOL");
    value_.integer = negated ? 0 : 1;
    return;
  }
  relation_ = text.substr(sign, value - sign);
  if (std::ranges::count(kRelations, relation_) == 0) throw refuse(relation_ + " is no comparison");
  if (!tag_.type->is_scalar() && !tag_.type->is_text())
    throw refuse(tag_.name + " is not a single value");
  value_ = comparable(*tag_.type, st::parse_tag(tag_, st::trimmed(text.substr(value))));
}

bool Condition::holds(State& state) {
  const ByteView bytes = probe_.read(state);
  const st::Constant now =
      tag_.bit ? st::Constant{bytes[0] >> *tag_.bit & 1} : comparable(*tag_.type, bytes);
  // The members that the type does not use are equal.
  const std::partial_ordering order = std::tie(now.integer, now.real, now.bytes) <=>
                                      std::tie(value_.integer, value_.real, value_.bytes);
  if (order == std::partial_ordering::unordered) return relation_ == "<>";
  const char sign = std::is_eq(order) ? '=' : std::is_lt(order) ? '<' : '>';
  return relation_.find(sign) != std::string::npos;
}

Watch::Watch(const std::vector<std::string>& texts, std::shared_ptr<const Names> names, State state)
    : state_(std::move(state)) {
  for (const std::string& text : texts) watched_.push_back({text});
  follow(std::move(names));
  look();
}

std::vector<std::string> Watch::play(const Frame& frame,
                                     const std::shared_ptr<const Names>& names) {
  if (names != names_) follow(names);
  state_.play(frame);
  return look();
}

void Watch::follow(std::shared_ptr<const Names> names) {
  names_ = std::move(names);
  for (Watched& watched : watched_) {
    try {
      watched.condition.emplace(watched.text, *names_);
    } catch (const InputError&) {
      // The list of captures tells of it.
      watched.condition.reset();
    }
  }
}

std::vector<std::string> Watch::look() {
  std::vector<std::string> risen;
  for (Watched& watched : watched_) {
    const bool holds = watched.condition && watched.condition->holds(state_);
    if (!std::exchange(watched.holds, holds) && holds) risen.push_back(watched.text);
  }
  return risen;
}

}  // namespace vplc::capture
