// An XML file that knows where each of its nodes stands. All here throws CompileError.
#pragma once

#include <pugixml.hpp>

#include "st/front/excerpt.hpp"
#include "st/front/plcopen/survey.hpp"

namespace vplc::st {

class XmlFile {
 public:
  /// `text` must outlive this. The last three are the settings of a Dialect.
  XmlFile(std::string_view text, std::uint32_t file, Tool tool = Tool::unknown,
          Order order = Order::unstated, Level rules = kNewestLevel);

  [[nodiscard]] pugi::xml_node root() const { return document_.document_element(); }
  [[nodiscard]] Position position(pugi::xml_node node) const;
  /// All the text within an element.
  [[nodiscard]] Passage text_of(pugi::xml_node element) const;
  /// Throws if the element stands for a feature that is not supported.
  void refuse_unsupported(pugi::xml_node element) const;
  /// The element's name as the list of such features has it: <NAME>.
  static std::string word_of(pugi::xml_node element);
  [[nodiscard]] Tool tool() const;
  [[nodiscard]] Order order() const { return order_; }
  [[nodiscard]] Level rules() const { return rules_; }
  /// Made when it is first needed.
  [[nodiscard]] const plcopen::Survey& survey() const {
    return survey_ ? *survey_ : survey_.emplace(root(), order_);
  }

 private:
  [[nodiscard]] Position position_at(std::ptrdiff_t offset) const;

  std::string_view text_;
  Tool tool_;
  Order order_;
  Level rules_;
  /// The positions of evenly spaced bytes, since a file may be one long line.
  std::vector<Position> milestones_;
  pugi::xml_document document_;
  mutable std::optional<plcopen::Survey> survey_;
};

/// The vendors' editors add a task for their own screens, which is no part of the control.
inline bool is_visualisation(std::string_view program) {
  return program.starts_with("VisuElems.");
}

inline constexpr const char* kNowExcluded = "this is excluded from the build, and is now left out";

/// Tells a survey of a diagram that is not read. Each of its elements counts as a statement.
void note_unread(pugi::xml_node diagram, Diagnostics& diagnostics);

std::vector<Excerpt> read_twincat(const XmlFile& xml, const Exclusions& excluded,
                                  Diagnostics& diagnostics);
std::vector<Excerpt> read_plcopen(const XmlFile& xml, Diagnostics& diagnostics);

}  // namespace vplc::st
