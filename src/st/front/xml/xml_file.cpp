#include "st/front/xml/xml_file.hpp"

#include <algorithm>

#include "st/front/text/unsupported.hpp"
#include "st/limits.hpp"
#include "st/syntax/findings.hpp"

namespace vplc::st {
namespace {

constexpr std::size_t kMilestoneBytes = 128;

Position after(Position position, std::string_view text) {
  for (const char byte : text) position.pass(byte);
  return position;
}

struct DepthCheck : pugi::xml_tree_walker {
  bool for_each(pugi::xml_node& node) override {
    last = node;
    return depth() < kMaxXmlDepth;
  }
  pugi::xml_node last;
};

/// `first` becomes the first node that holds text.
void collect_text(pugi::xml_node element, std::string& text, pugi::xml_node& first) {
  for (const pugi::xml_node node : element) {
    if (node.type() != pugi::node_element) {
      if (first.empty()) first = node;
      text += node.value();
      continue;
    }
    collect_text(node, text, first);
    // XHTML's line breaks end a // comment.
    if (!text.empty() && !text.ends_with('\n')) text += '\n';
  }
}

}  // namespace

XmlFile::XmlFile(std::string_view text, std::uint32_t file, Tool tool, Order order, Level rules)
    : text_(text), tool_(tool), order_(order), rules_(rules), milestones_{{file}} {
  for (std::size_t at = 0; at < text.size(); at += kMilestoneBytes) {
    milestones_.push_back(after(milestones_.back(), text.substr(at, kMilestoneBytes)));
  }
  // With no conversion, offsets are those of the file, and strings keep its bytes.
  const pugi::xml_parse_result result =
      document_.load_buffer(text.data(), text.size(), pugi::parse_default, pugi::encoding_utf8);
  if (result.status != pugi::status_ok) {
    fail(position_at(result.offset), "this XML is damaged ({}); save it again from its editor",
         result.description());
  }
  if (DepthCheck check; !document_.traverse(check)) {
    fail(position(check.last), "nested deeper than the limit of {} levels", kMaxXmlDepth);
  }
}

Position XmlFile::position_at(std::ptrdiff_t offset) const {
  const std::size_t at = std::clamp<std::ptrdiff_t>(offset, 0, std::ssize(text_));
  const std::size_t beyond = at % kMilestoneBytes;
  return after(milestones_[at / kMilestoneBytes], text_.substr(at - beyond, beyond));
}

Position XmlFile::position(pugi::xml_node node) const {
  return position_at(node.offset_debug());
}

Passage XmlFile::text_of(pugi::xml_node element) const {
  Passage passage;
  pugi::xml_node first;
  collect_text(element, passage.text, first);
  passage.start = position(first.empty() ? element : first);
  return passage;
}

void XmlFile::refuse_unsupported(pugi::xml_node element) const {
  const std::string word = word_of(element);
  if (is_unsupported(word)) fail_unsupported(position(element), word);
}

std::string XmlFile::word_of(pugi::xml_node element) {
  return fmt::format("<{}>", upper(element.name()));
}

/// The header does not tell: OpenPLC puts the user's own product there, and CODESYS is sold under
/// many names. But each writes its own version of the format.
Tool XmlFile::tool() const {
  const std::string_view format = root().attribute("xmlns").value();
  if (std::string_view(root().name()) == "TcPlcObject" || format.ends_with("tc6_0200"))
    return Tool::codesys;
  return format.ends_with("tc6_0201") ? Tool::openplc : tool_;
}

void note_unread(pugi::xml_node diagram, Diagnostics& diagnostics) {
  if (diagnostics.findings() == nullptr) return;
  std::size_t count = 0;
  diagram.find_node([&](pugi::xml_node node) {
    const bool is_element = !node.attribute("ID").empty() || !node.attribute("localId").empty() ||
                            std::string_view(node.attribute("n").value()) == "Bounds";
    count += is_element ? 1 : 0;
    return false;
  });
  diagnostics.findings()->skip(std::max<std::size_t>(count, 1));
}

}  // namespace vplc::st
