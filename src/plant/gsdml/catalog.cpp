#include "plant/gsdml/catalog.hpp"

#include <fmt/core.h>

#include <algorithm>
#include <bit>
#include <sstream>

#include "base/error.hpp"
#include "plant/gsdml/excerpt_mark.hpp"

namespace vplc::plant::gsdml {
namespace {

using Names = std::set<std::string_view>;

/// Some files say UTF-8, and are not.
bool is_utf8(std::string_view text) {
  int owed = 0;
  for (const unsigned char byte : text) {
    if (((byte & 0xC0) == 0x80) != (owed > 0)) return false;
    owed = owed > 0 ? owed - 1 : std::max(std::countl_one(byte) - 1, 0);
  }
  return owed == 0;
}

/// Files that say ISO-8859-1 often have the further letters of this one.
std::u16string from_windows_1252(std::string_view bytes) {
  constexpr std::u16string_view kFrom128 = u"€?‚ƒ„…†‡ˆ‰Š‹Œ?Ž??‘’“”•–—˜™š›œ?žŸ";
  static_assert(kFrom128.size() == 32);
  std::u16string text;
  for (const unsigned char byte : bytes)
    text += byte >= 0x80 && byte < 0xA0 ? kFrom128[byte - 0x80] : char16_t{byte};
  return text;
}

pugi::xml_parse_result load(pugi::xml_document& document, std::string_view bytes) {
  if (bytes.starts_with("PK\3\4"))
    throw InputError("this is a ZIP archive. Unpack it, and name the XML file that is in it");
  const bool is_wide = bytes.find('\0') != std::string_view::npos;
  if (is_wide || is_utf8(bytes)) return document.load_buffer(bytes.data(), bytes.size());
  const std::u16string text = from_windows_1252(bytes);
  return document.load_buffer(text.data(), text.size() * sizeof(char16_t), pugi::parse_default,
                              pugi::encoding_utf16);
}

class Excerpt {
 public:
  Excerpt(const Catalog& catalog, Used used) : catalog_(catalog), used_(std::move(used)) {}

  /// The texts are copied last, since only then is it known which are needed.
  std::string write(pugi::xml_node body) {
    pugi::xml_document document;
    pugi::xml_node copy = document.append_child("ISO15745Profile").append_child("ProfileBody");
    copy_children(body, copy, 0);
    pugi::xml_node texts = copy.child("ApplicationProcess")
                               .append_child("ExternalTextList")
                               .append_child("PrimaryLanguage");
    for (const std::string_view id : texts_) {
      if (const pugi::xml_node text = catalog_.find(Catalog::kTexts, id)) copy_element(text, texts);
    }
    std::wostringstream wide;
    document.save(wide, "", pugi::format_indent | pugi::format_no_declaration);
    std::string text(kExcerptBegins);
    for (const wchar_t letter : wide.str())
      text += letter >= 0 && letter < 0x7F
                  ? std::string(1, static_cast<char>(letter))
                  : fmt::format("&#{};", static_cast<std::uint32_t>(letter));
    return text;
  }

 private:
  static constexpr int kDeepest = 12;

  static pugi::xml_node copy_element(pugi::xml_node from, pugi::xml_node parent) {
    pugi::xml_node copy = parent.append_child(from.name());
    for (const pugi::xml_attribute each : from.attributes()) {
      const std::string_view name = each.name();
      if (name == "TextId" && is_data(from)) continue;
      if (std::ranges::all_of(name, [](unsigned char letter) { return letter < 0x7F; }))
        copy.append_copy(each);
    }
    return copy;
  }

  /// There are many of those, and nothing needs their names.
  static bool is_data(pugi::xml_node element) {
    return std::string_view(element.name()) == "DataItem";
  }

  void copy_children(pugi::xml_node from, pugi::xml_node to, int depth) {
    static const Names kIfUsed{
        "DeviceAccessPointItem", "ModuleItem",        "ModuleItemRef", "SubmoduleItem",
        "SubmoduleItemRef",      "PortSubmoduleItem", "ValueItem"};
    static const Names kAlways{"DeviceIdentity",
                               "ApplicationProcess",
                               "DeviceAccessPointList",
                               "ModuleList",
                               "SubmoduleList",
                               "ValueList",
                               "ModuleInfo",
                               "Name",
                               "OrderNumber",
                               "UseableModules",
                               "UseableSubmodules",
                               "VirtualSubmoduleList",
                               "VirtualSubmoduleItem",
                               "SystemDefinedSubmoduleList",
                               "InterfaceSubmoduleItem",
                               "ApplicationRelations",
                               "TimingProperties",
                               "IOData",
                               "Input",
                               "Output",
                               "DataItem",
                               "RecordDataList",
                               "ParameterRecordDataItem",
                               "ParameterRecordDataRef",
                               "Const",
                               "Ref",
                               "MenuList",
                               "MenuItem",
                               "ParameterRef",
                               "Assignments",
                               "Assign"};
    if (depth > kDeepest) return;
    for (const pugi::xml_node child : from.children()) {
      if (!kAlways.contains(child.name()) &&
          !(kIfUsed.contains(child.name()) && used_.contains(child)))
        continue;
      if (!is_data(child)) texts_.insert(child.attribute("TextId").value());
      copy_children(child, copy_element(child, to), depth + 1);
    }
  }

  const Catalog& catalog_;
  Used used_;
  Names texts_;
};

}  // namespace

Catalog::Catalog(std::string_view bytes, Level rules)
    : is_excerpt_(bytes.starts_with(kExcerptBegins)), rules_(rules) {
  const pugi::xml_parse_result result = load(document_, bytes);
  if (!result) {
    const std::string_view before = bytes.substr(0, result.offset);
    throw InputError(fmt::format("this is not well-formed XML, at about line {}: {}",
                                 std::ranges::count(before, '\n') + 1, result.description()));
  }
  body_ = document_.child("ISO15745Profile").child("ProfileBody");
  if (access_points().empty())
    throw InputError("this is not a GSDML file: it describes no device access point");
  const pugi::xml_node process = body_.child("ApplicationProcess");
  const auto index = [&](List list, const char* path, const char* element, const char* key) {
    for (const pugi::xml_node each : process.first_element_by_path(path).children(element))
      lists_.at(list).emplace(each.attribute(key).value(), each);
  };
  index(kModules, "ModuleList", "ModuleItem", "ID");
  index(kSubmodules, "SubmoduleList", "SubmoduleItem", "ID");
  index(kSubmodules, "SubmoduleList", "PortSubmoduleItem", "ID");
  index(kRecords, "RecordDataList", "ParameterRecordDataItem", "ID");
  index(kValues, "ValueList", "ValueItem", "ID");
  index(kTexts, "ExternalTextList/PrimaryLanguage", "Text", "TextId");
}

std::vector<pugi::xml_node> Catalog::access_points() const {
  const auto all = body_.child("ApplicationProcess")
                       .child("DeviceAccessPointList")
                       .children("DeviceAccessPointItem");
  return {all.begin(), all.end()};
}

pugi::xml_node Catalog::find(List list, std::string_view id) const {
  const auto found = lists_.at(list).find(id);
  return found == lists_.at(list).end() ? pugi::xml_node() : found->second;
}

std::string Catalog::text_of(pugi::xml_node element) const {
  const char* const id = element.attribute("TextId").value();
  std::istringstream words(find(kTexts, id).attribute("Value").as_string(id));
  std::string text;
  for (std::string word; words >> word;) text += (text.empty() ? "" : " ") + word;
  return text;
}

std::string Catalog::excerpt(const Used& used) const {
  return Excerpt(*this, used).write(body_);
}

}  // namespace vplc::plant::gsdml
