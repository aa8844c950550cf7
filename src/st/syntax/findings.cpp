#include "st/syntax/findings.hpp"

#include <algorithm>
#include <utility>

namespace vplc::st {

Findings::Statement::Statement(Findings* findings, Position position) : findings_(findings) {
  if (findings == nullptr) return;
  is_sound_ = &findings->is_sound_.try_emplace(position, true).first->second;
  outer_ = std::exchange(findings->present_, is_sound_);
}

Findings::Statement::~Statement() {
  if (findings_ != nullptr) findings_->present_ = outer_;
}

void Findings::add(const CompileError& error) {
  has_errors_ = true;
  if (present_ != nullptr) *present_ = false;
  if (!error.missing.empty()) {
    Gap& gap = miss({error.missing, error.position});
    if (error.message.ends_with('?'))
      gap.suggestion = error.message.substr(error.message.rfind("; ") + 2);
  } else if (!error.message.empty() && !follows_from_loss(error.message)) {
    errors_.try_emplace(error.position, Error{error.message, error.unsupported});
  }
}

bool Findings::follows_from_loss(std::string_view message) const {
  for (const std::string_view part : {"member", "parameter", "global"}) {
    const std::string lack = fmt::format(" has no {} '", part);
    const std::size_t at = message.find(lack);
    if (at == std::string_view::npos) continue;
    const std::string_view rest = message.substr(at + lack.size());
    return is_lost(rest.substr(0, rest.find('\'')));
  }
  return false;
}

Gap& Findings::miss(syntax::Name name) {
  has_errors_ = true;
  const std::size_t dot = name.text.ends_with('.') ? std::string_view::npos : name.text.rfind('.');
  const std::string_view own = name.text.substr(dot + 1);
  Gap& gap = gaps_.try_emplace(upper(own), Gap{std::string(own)}).first->second;
  gap.places.insert(name.position);
  if (dot == std::string_view::npos) return gap;
  const std::string library(name.text.substr(0, dot));
  gap.libraries.insert(library);
  gaps_.try_emplace(upper(library), Gap{library}).first->second.is_library = true;
  return gap;
}

Gap* Findings::find_gap(std::string_view name) {
  const auto found = gaps_.find(upper(name));
  return found == gaps_.end() ? nullptr : &found->second;
}

void Findings::keep_statements_if(const std::function<bool(Position)>& is_own) {
  std::erase_if(is_sound_, [&](const auto& entry) { return !is_own(entry.first); });
}

std::set<Position> Findings::counted() const {
  std::set<Position> positions;
  for (const auto& [position, is_sound] : is_sound_) positions.insert(positions.end(), position);
  return positions;
}

void Findings::name_places(const Diagnostics& diagnostics) {
  for (const auto& [position, error] : errors_)
    places_[position.place] = diagnostics.place_of(position);
  for (const auto& [key, gap] : gaps_) {
    for (const Position position : gap.places)
      places_[position.place] = diagnostics.place_of(position);
  }
}

std::size_t Findings::sound_statements() const {
  return std::ranges::count_if(is_sound_, [](const auto& entry) { return entry.second; });
}

}  // namespace vplc::st
