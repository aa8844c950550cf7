// Which module goes in which slot, and by the same rules, which submodule in which subslot.
#pragma once

#include "plant/gsdml/assembly.hpp"

namespace vplc::plant::gsdml {

/// What the file and the messages call the things of one level.
struct Vocabulary {
  Catalog::List list;
  const char* refs;
  const char* ref;
  const char* target;
  const char* allowed;
  const char* usual;
  const char* fixed;
  const char* thing;
  const char* place;
};

inline constexpr Vocabulary kSlots{Catalog::kModules,  "UseableModules", "ModuleItemRef",
                                   "ModuleItemTarget", "AllowedInSlots", "UsedInSlots",
                                   "FixedInSlots",     "module",         "slot"};
inline constexpr Vocabulary kSubslots{
    Catalog::kSubmodules,  "UseableSubmodules", "SubmoduleItemRef",
    "SubmoduleItemTarget", "AllowedInSubslots", "UsedInSubslots",
    "FixedInSubslots",     "submodule",         "subslot"};

struct Plugged {
  pugi::xml_node item;
  bool is_fixed = false;
  bool is_chosen = false;
  Choice choice{};
};

/// The slots of an access point, or the subslots of a module. All of this throws InputError.
class Places {
 public:
  /// They begin with what the file plugs in. `words` and `catalog` must outlive this.
  Places(const Vocabulary& words, pugi::xml_node owner, const Catalog& catalog);

  void build_in(std::uint16_t place, pugi::xml_node item) { plugged_[place] = {item, true}; }
  /// Gives all that is plugged in after these choices.
  std::map<std::uint16_t, Plugged> fill(const std::vector<Choice>& choices, Used& used);
  /// A line for each thing that can be plugged in.
  [[nodiscard]] std::string listing() const;

 private:
  struct Offer {
    pugi::xml_node ref;
    pugi::xml_node item;
  };

  [[nodiscard]] Ranges places_of(pugi::xml_node item) const;
  [[nodiscard]] std::string line_of(pugi::xml_node item) const;
  [[nodiscard]] std::vector<pugi::xml_node> items() const;
  /// These give the place that it takes.
  std::uint16_t plug(const Choice& choice, int previous);
  std::uint16_t keep_or_empty(const Choice& choice);
  Plugged& claim(std::uint16_t place, pugi::xml_node item);

  const Vocabulary& words_;
  const Catalog& catalog_;
  std::vector<Offer> offers_;
  std::map<std::uint16_t, Plugged> plugged_;
};

/// `name` may be empty if there is only one.
pugi::xml_node choose_access_point(const Catalog& catalog, const std::string& name);

std::string name_of(pugi::xml_node item, const Catalog& catalog);

/// The whole numbers among them, if they are few enough for a station.
std::vector<std::uint16_t> all_of(const Ranges& places);

}  // namespace vplc::plant::gsdml
