#include "plant/gsdml/places.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <functional>
#include <utility>

#include "base/error.hpp"

namespace vplc::plant::gsdml {
namespace {

constexpr std::string_view kNone = "none";

using Items = std::vector<pugi::xml_node>;
using Describe = std::function<std::string(pugi::xml_node)>;

/// In the order in which they count.
std::array<std::string, 3> names_of(pugi::xml_node item, const Catalog& catalog) {
  return {item.attribute("ID").value(), name_of(item, catalog),
          item.child("ModuleInfo").child("OrderNumber").attribute("Value").value()};
}

std::string label_of(pugi::xml_node item, const Catalog& catalog) {
  const auto [id, name, number] = names_of(item, catalog);
  return fmt::format("\"{}\": {}{}", id, name,
                     name.find(number) != std::string::npos ? "" : ", " + number);
}

std::string lines_of(const Items& items, const Describe& describe) {
  std::string text;
  for (const pugi::xml_node item : items) text += "\n  " + describe(item);
  return text;
}

/// In lower case, with blanks for all but letters and digits.
std::string gist_of(std::string text) {
  for (char& letter : text) {
    const auto code = static_cast<unsigned char>(letter);
    letter = std::isalnum(code) != 0 ? static_cast<char>(std::tolower(code)) : ' ';
  }
  return text;
}

/// Those that have the rarest word of the name. So "750-430" finds "75x-430 8DI".
Items items_like(const std::string& name, const Items& items, const Catalog& catalog) {
  const std::string gist = gist_of(name);
  Items fewest;
  for (const std::string_view word : words_in(gist)) {
    Items some = items;
    std::erase_if(some, [&](pugi::xml_node item) {
      return gist_of(label_of(item, catalog)).find(word) == std::string::npos;
    });
    if (!some.empty() && (fewest.empty() || some.size() < fewest.size())) fewest = some;
  }
  return fewest;
}

pugi::xml_node choose(const Items& items, const std::string& name, std::string_view thing,
                      const Catalog& catalog, const Describe& describe) {
  std::array<Items, 3> matches;
  for (const pugi::xml_node item : items) {
    const auto names = names_of(item, catalog);
    for (std::size_t kind = 0; kind < names.size(); ++kind) {
      if (names.at(kind) == name) matches.at(kind).push_back(item);
    }
  }
  for (const Items& some : matches) {
    if (some.size() == 1) return some[0];
    if (some.empty()) continue;
    throw InputError(fmt::format("there is more than one {} '{}'. Name one by its id:{}", thing,
                                 name, lines_of(some, describe)));
  }
  const Items alike = items_like(name, items, catalog);
  const std::string others =
      items.empty() ? "It takes none"
      : alike.empty()
          ? "It has these, which go by id, name or order number:" + lines_of(items, describe)
          : "These are like it:" + lines_of(alike, describe);
  throw InputError(fmt::format(
      "there is no {} '{}'{}. {}", thing, name,
      catalog.is_excerpt() ? " in this excerpt, so put the vendor's whole file in its place" : "",
      others));
}

}  // namespace

std::string name_of(pugi::xml_node item, const Catalog& catalog) {
  const pugi::xml_node name = item.child("ModuleInfo").child("Name");
  return catalog.text_of(name ? name : item);
}

std::vector<std::uint16_t> all_of(const Ranges& places) {
  std::vector<std::uint16_t> all;
  for (auto place = places.first_from(0); place; place = places.first_from(*place + 1)) {
    if (all.size() == kMaxProfinetFrameBytes)
      throw InputError("the file plugs in too many modules");
    all.push_back(*place);
  }
  return all;
}

pugi::xml_node choose_access_point(const Catalog& catalog, const std::string& name) {
  const Items all = catalog.access_points();
  const auto describe = [&](pugi::xml_node item) { return label_of(item, catalog); };
  if (!name.empty()) return choose(all, name, "access point", catalog, describe);
  if (all.size() > 1)
    throw InputError("name the station's head module as 'access_point'. The file has:" +
                     lines_of(all, describe));
  return all.front();
}

Places::Places(const Vocabulary& words, pugi::xml_node owner, const Catalog& catalog)
    : words_(words), catalog_(catalog) {
  for (const pugi::xml_node ref : owner.child(words.refs).children(words.ref)) {
    if (const pugi::xml_node item = catalog.find(words.list, ref.attribute(words.target).value()))
      offers_.push_back({ref, item});
  }
  for (const bool is_fixed : {false, true}) {
    for (const auto& [ref, item] : offers_) {
      for (const std::uint16_t place :
           all_of(Ranges().add(ref, is_fixed ? words.fixed : words.usual)))
        plugged_[place] = {item, is_fixed};
    }
  }
}

Ranges Places::places_of(pugi::xml_node item) const {
  Ranges places;
  for (const Offer& offer : offers_) {
    if (offer.item == item)
      places.add(offer.ref, words_.allowed)
          .add(offer.ref, words_.usual)
          .add(offer.ref, words_.fixed);
  }
  return places;
}

std::string Places::line_of(pugi::xml_node item) const {
  const Ranges places = places_of(item);
  return label_of(item, catalog_) +
         (places.empty() ? "" : fmt::format(", in {} {}", words_.place, places.text()));
}

Items Places::items() const {
  Items all;
  std::set<pugi::xml_node> seen;
  for (const Offer& offer : offers_) {
    if (seen.insert(offer.item).second) all.push_back(offer.item);
  }
  return all;
}

std::string Places::listing() const {
  return lines_of(items(), [&](pugi::xml_node item) { return line_of(item); });
}

Plugged& Places::claim(std::uint16_t place, pugi::xml_node item) {
  Plugged& plugged = plugged_[place];
  if (std::exchange(plugged.is_chosen, true))
    throw InputError(fmt::format("{} {} is described twice", words_.place, place));
  if (plugged.is_fixed && plugged.item != item)
    throw InputError(
        fmt::format("{} {} always has {}", words_.place, place, name_of(plugged.item, catalog_)));
  plugged.item = item;
  return plugged;
}

std::uint16_t Places::keep_or_empty(const Choice& choice) {
  if (!choice.place)
    throw InputError(fmt::format("an entry with no {} needs its '{}'", words_.thing, words_.place));
  const pugi::xml_node item =
      choice.name == kNone ? pugi::xml_node() : plugged_[*choice.place].item;
  if (choice.name != kNone && !item)
    throw InputError(
        fmt::format("{} {} needs a '{}':{}", words_.place, *choice.place, words_.thing, listing()));
  claim(*choice.place, item).choice = choice;
  return *choice.place;
}

std::uint16_t Places::plug(const Choice& choice, int previous) {
  const auto describe = [&](pugi::xml_node each) { return line_of(each); };
  const pugi::xml_node item = choose(items(), choice.name, words_.thing, catalog_, describe);
  const Ranges places = places_of(item);
  std::optional<std::uint16_t> place =
      choice.place ? choice.place : places.first_from(previous + 1);
  const auto is_barred = [&](std::uint16_t at) {
    const auto there = plugged_.find(at);
    return there != plugged_.end() &&
           (there->second.is_chosen || (there->second.is_fixed && there->second.item != item));
  };
  while (!choice.place && place && is_barred(*place)) place = places.first_from(*place + 1);
  if (!place) {
    throw InputError(fmt::format("'{}' goes in {} {}, and none of those is free after {} {}",
                                 choice.name, words_.place, places.text(), words_.place, previous));
  }
  if (!places.has(*place)) {
    Items fitting = items();
    std::erase_if(fitting, [&](pugi::xml_node each) { return !places_of(each).has(*place); });
    throw InputError(
        fmt::format("'{}' goes in {} {}, and not in {}{}", choice.name, words_.place, places.text(),
                    *place, fitting.empty() ? "" : ". That takes:" + lines_of(fitting, describe)));
  }
  claim(*place, item).choice = choice;
  return *place;
}

std::map<std::uint16_t, Plugged> Places::fill(const std::vector<Choice>& choices, Used& used) {
  int previous = -1;
  for (const Choice& choice : choices)
    previous = choice.name.empty() || choice.name == kNone ? keep_or_empty(choice)
                                                           : plug(choice, previous);
  std::erase_if(plugged_, [](const auto& each) { return !each.second.item; });
  std::set<pugi::xml_node> present;
  for (const auto& [place, plugged] : plugged_) present.insert(plugged.item);
  for (const Offer& offer : offers_) {
    if (present.contains(offer.item)) used.insert(offer.ref);
  }
  return std::move(plugged_);
}

}  // namespace vplc::plant::gsdml
