// A vendor's GSDML file, which describes a family of PROFINET stations and their modules.
#pragma once

#include <array>
#include <map>
#include <pugixml.hpp>
#include <set>
#include <string>
#include <vector>

#include "base/level.hpp"

namespace vplc::plant::gsdml {

/// The elements of a catalog that some stations rest on.
using Used = std::set<pugi::xml_node>;

class Catalog {
 public:
  enum List : std::uint8_t { kModules, kSubmodules, kValues, kTexts, kRecords };

  /// `bytes` are in the encoding that they declare. Throws InputError.
  Catalog(std::string_view bytes, Level rules);

  [[nodiscard]] Level rules() const { return rules_; }
  [[nodiscard]] pugi::xml_node identity() const { return body_.child("DeviceIdentity"); }
  [[nodiscard]] std::vector<pugi::xml_node> access_points() const;
  /// Empty if that list has none with this id.
  [[nodiscard]] pugi::xml_node find(List list, std::string_view id) const;
  /// In the primary language, the text that the element's TextId refers to.
  [[nodiscard]] std::string text_of(pugi::xml_node element) const;

  /// A GSDML file in ASCII with only what is `used`. Those stations come out the same from it, and
  /// so does the excerpt.
  [[nodiscard]] std::string excerpt(const Used& used) const;
  [[nodiscard]] bool is_excerpt() const { return is_excerpt_; }

 private:
  pugi::xml_document document_;
  pugi::xml_node body_;
  std::array<std::map<std::string_view, pugi::xml_node>, kRecords + 1> lists_;
  bool is_excerpt_;
  Level rules_;
};

}  // namespace vplc::plant::gsdml
