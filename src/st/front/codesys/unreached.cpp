#include "st/front/codesys/unreached.hpp"

#include <algorithm>

#include "st/syntax/mentions.hpp"

namespace vplc::st {
namespace {

class Reach {
 public:
  Reach(const syntax::Tree& tree, std::span<const Tool> tools) : tools_(tools) {
    mentions_.add_roots(tree);
    for (std::size_t before = SIZE_MAX; before != reached_.size();) {
      before = reached_.size();
      for (const syntax::Declaration& type : tree.types) visit(type);
      for (const syntax::Pou& unit : tree.pous) visit(unit);
    }
  }

  [[nodiscard]] bool has(const void* part) const { return reached_.contains(part); }

 private:
  /// Those that the tool calls unasked count too, since they are refused by name.
  [[nodiscard]] bool is_wanted(syntax::Name name) const {
    const std::string key = upper(name.text);
    return tools_[name.position.file] != Tool::codesys || mentions_.all.contains(key) ||
           key.starts_with("CHECK");
  }

  void visit(const syntax::Declaration& type) {
    const auto is_named = [&](const syntax::Expression& value) {
      return mentions_.all.contains(upper(value.text));
    };
    const bool is_used =
        is_wanted(type.names.at(0)) || (type.type.form == syntax::TypeForm::enumeration &&
                                        std::ranges::any_of(type.type.arguments, is_named));
    if (is_used && reached_.insert(&type).second) mentions_.add(type);
  }

  void visit(const syntax::Pou& unit) {
    if (!is_wanted(unit.name)) return;
    if (reached_.insert(&unit).second) mentions_.add(unit);
    for (const syntax::Pou& member : unit.members) {
      if (member.is_action) visit(member);
    }
  }

  std::span<const Tool> tools_;
  syntax::Mentions mentions_;
  std::set<const void*> reached_;
};

}  // namespace

void drop_unreached(syntax::Tree& tree, std::span<const Tool> tools, Diagnostics& diagnostics) {
  if (tree.configurations.empty() || std::ranges::count(tools, Tool::codesys) == 0) return;
  const Reach reach(tree, tools);
  // The parts are known by their addresses, so all of a list are judged before any moves.
  const auto sift = [&]<typename Part>(std::vector<Part>& parts, const auto& name_if_unreached) {
    std::vector<Part> kept;
    for (Part& part : parts) {
      const std::optional<syntax::Name> name = name_if_unreached(part);
      if (!name) {
        kept.push_back(std::move(part));
        continue;
      }
      diagnostics.warn(name->position,
                       fmt::format("nothing uses {}, so it is left out, as in its own tool; vplc "
                                   "refuses some of the code that is not used",
                                   name->text));
    }
    parts = std::move(kept);
  };
  for (syntax::Pou& unit : tree.pous) {
    if (!reach.has(&unit)) continue;
    sift(unit.members, [&](const syntax::Pou& member) {
      return member.is_action && !reach.has(&member) ? std::optional(member.name) : std::nullopt;
    });
  }
  sift(tree.pous, [&](const syntax::Pou& unit) {
    return reach.has(&unit) ? std::nullopt : std::optional(unit.name);
  });
  sift(tree.types, [&](const syntax::Declaration& type) {
    return reach.has(&type) ? std::nullopt : std::optional(type.names.at(0));
  });
}

}  // namespace vplc::st
