// Moves values from one image to another by their layouts, which layout.cpp writes.
#include <nlohmann/json.hpp>
#include <set>

#include "base/error.hpp"
#include "st/image/layout.hpp"
#include "st/types/value.hpp"

namespace vplc::st {
namespace {

using nlohmann::json;

/// A value in one of the two images.
struct Item {
  const json& type;
  std::size_t offset;
};

class Carrier {
 public:
  Carrier(const json& old_layout, ByteView old_image, const json& new_layout, ByteSpan new_image,
          Carry carry)
      : old_types_(old_layout.at("types")),
        new_types_(new_layout.at("types")),
        old_image_(old_image),
        new_image_(new_image),
        carry_(carry),
        same_layout_(old_layout == new_layout) {
    const auto is_reference = [](const json& type) { return type.contains("points_to"); };
    if (std::any_of(old_types_.begin(), old_types_.end(), is_reference)) moves_.emplace();
  }

  /// Call last. A reference follows the variable of its own type that it pointed to.
  void move_references() {
    const Type& stored = any_pointer_type();
    for (const auto& [from, to, name] : references_) {
      if (from.type.at("size") != stored.size || to.type.at("size") != stored.size)
        throw InputError("a saved layout is damaged");
      Integer target = load(stored, read(from)).integer;
      if (target != 0 && !same_layout_ && moves_) {
        const auto move = moves_->find({target, from.type["points_to"]});
        target = move == moves_->end() ? 0 : move->second;
        note(target == 0, "{} is now NULL: what it pointed to could not be followed", name);
      }
      store(stored, {target}, write(to));
    }
  }

  /// `owner` ends in a dot unless it is empty. A value is carried if the old program retained it.
  void members(const json& from, std::size_t from_offset, const json& to, std::size_t to_offset,
               const std::string& owner, bool retained) {
    std::map<std::string, const json*> targets;
    for (const json& member : to) targets[upper(member.at("name").get<std::string>())] = &member;
    for (const json& member : from) {
      if (member.at("constant")) continue;
      const auto name = member.at("name").get<std::string>();
      const bool kept = retained || member.at("retained").get<bool>();
      const Item source{old_types_.at(member.at("type").get<std::size_t>()),
                        from_offset + member.at("offset").get<std::size_t>()};
      const auto match = targets.find(upper(name));
      if (match == targets.end() || match->second->at("constant")) {
        note(kept || holds_retained(source.type), "{}{} was dropped: it is no longer a variable",
             owner, name);
        continue;
      }
      const json& other = *match->second;
      const Item target{new_types_.at(other.at("type").get<std::size_t>()),
                        to_offset + other.at("offset").get<std::size_t>()};
      if (!member.contains("bit") && !other.contains("bit")) {
        value(source, target, owner + name, kept);
      } else if (source.type.value("stored_as", "") != target.type.value("stored_as", "")) {
        note_changed(source, target, owner + name, kept);
      } else if (kept || carry_ == Carry::everything) {
        const unsigned bit = (read(source)[0] >> member.value("bit", 0U) % 8) & 1U;
        const unsigned shift = other.value("bit", 0U) % 8;
        write(target)[0] = (write(target)[0] & ~(1U << shift)) | bit << shift;
      }
    }
  }

  std::vector<std::string> notes;

 private:
  template <typename... Arguments>
  void note(bool retained, fmt::format_string<Arguments...> format, Arguments&&... arguments) {
    if (!retained) return;
    std::string text = fmt::format(format, std::forward<Arguments>(arguments)...);
    if (noted_.insert(text).second) notes.push_back(std::move(text));
  }

  void note_changed(const Item& from, const Item& to, const std::string& name, bool retained) {
    note(retained || holds_retained(from.type), "{} was dropped: its type changed from {} to {}",
         name, from.type.at("name").get<std::string>(), to.type.at("name").get<std::string>());
  }

  static bool holds_retained(const json& type) { return type.value("holds_retained", false); }

  template <typename Span>
  static Span part(Span image, const Item& item) {
    const auto size = item.type.at("size").get<std::size_t>();
    if (size == 0 || item.offset > image.size() || size > image.size() - item.offset) {
      throw InputError("a saved image does not match its layout");
    }
    return image.subspan(item.offset, size);
  }
  [[nodiscard]] ByteView read(const Item& item) const { return part(old_image_, item); }
  [[nodiscard]] ByteSpan write(const Item& item) const { return part(new_image_, item); }

  void value(const Item& from, const Item& to, const std::string& name, bool retained) {
    if (carry_ == Carry::retained_only && !retained && !holds_retained(from.type)) return;
    const auto both = [&](const char* key) {
      return from.type.contains(key) && to.type.contains(key);
    };
    if (moves_) moves_->try_emplace({from.offset, from.type.at("name")}, to.offset);
    if (both("points_to")) {
      references_.emplace_back(from, to, name);
    } else if (both("members")) {
      members(from.type["members"], from.offset, to.type["members"], to.offset, name + ".",
              retained);
    } else if (both("element")) {
      elements(from, to, name, retained);
    } else if (!both("stored_as") || !scalar(from, to, name, retained)) {
      note_changed(from, to, name, retained);
    }
  }

  void elements(const Item& from, const Item& to, const std::string& name, bool retained) {
    using Range = std::pair<std::int64_t, std::int64_t>;
    const auto [from_low, from_high] = from.type.at("range").get<Range>();
    const auto [to_low, to_high] = to.type.at("range").get<Range>();
    const json& from_element = old_types_.at(from.type["element"].get<std::size_t>());
    const json& to_element = new_types_.at(to.type["element"].get<std::size_t>());
    note((retained || holds_retained(from.type)) && (to_low > from_low || to_high < from_high),
         "{} was narrowed: its elements outside {}..{} were dropped", name, to_low, to_high);
    for (auto index = std::max(from_low, to_low); index <= std::min(from_high, to_high); ++index) {
      value({from_element,
             from.offset + (index - from_low) * from_element.at("size").get<std::size_t>()},
            {to_element, to.offset + (index - to_low) * to_element.at("size").get<std::size_t>()},
            name + "[]", retained);
    }
  }

  /// The standard type that stores a scalar or string.
  static const Type& storage_of(const Item& item) {
    const Type* type = find_elementary(item.type["stored_as"].get<std::string>());
    if (type != nullptr && type->is(Kind::character) && item.type.contains("range")) {
      type = &string_type(type->size, item.type["range"].at(1));
    }
    if (type == nullptr || type->size != item.type.at("size"))
      throw InputError("a saved layout is damaged");
    return *type;
  }

  /// Returns false if the types have nothing in common.
  bool scalar(const Item& from, const Item& to, const std::string& name, bool retained) {
    const Type* source = &storage_of(from);
    const Type* target = &storage_of(to);
    const bool integers = source->is_integer() && target->is_integer();
    if ((source->kind != target->kind && !integers) || source->element != target->element ||
        from.type.contains("values") != to.type.contains("values")) {
      return false;
    }
    if (source == target && from.type == to.type) {
      std::ranges::copy(read(from), write(to).begin());
      return true;
    }
    const Constant before = load(*source, read(from));
    Constant after = before;
    if (from.type.contains("values")) return enumerator(from, to, *target, before, name, retained);
    if (integers) after.integer = std::clamp(after.integer, target->low, target->high);
    if (integers && to.type.contains("range")) {
      after.integer = std::max<Integer>(after.integer, to.type["range"].at(0).get<std::int64_t>());
      after.integer = std::min<Integer>(after.integer, to.type["range"].at(1).get<std::int64_t>());
    }
    store(*target, after, write(to));
    after = load(*target, write(to));
    note(retained && (after.integer != before.integer || after.real != before.real ||
                      after.bytes != before.bytes),
         "{} was narrowed to fit {}", name, to.type.at("name").get<std::string>());
    return true;
  }

  /// Goes by the value's name, since its number may have changed.
  bool enumerator(const Item& from, const Item& to, const Type& target, const Constant& before,
                  const std::string& name, bool retained) {
    for (const auto& entry : from.type["values"].items()) {
      if (entry.value() != static_cast<std::int64_t>(before.integer) ||
          !to.type["values"].contains(entry.key()))
        continue;
      store(target, {to.type["values"][entry.key()].get<std::int64_t>()}, write(to));
      return true;
    }
    note(retained, "{} was dropped: {} no longer has its value", name,
         to.type.at("name").get<std::string>());
    return true;
  }

  const json& old_types_;
  const json& new_types_;
  ByteView old_image_;
  ByteSpan new_image_;
  Carry carry_;
  std::set<std::string> noted_;

  bool same_layout_;
  /// Where each value went, by its old offset and type. Kept only if there are references.
  std::optional<std::map<std::pair<std::size_t, std::string>, std::size_t>> moves_;
  std::vector<std::tuple<Item, Item, std::string>> references_;
};

}  // namespace

std::vector<std::string> carry_over(const std::string& old_layout, ByteView old_image,
                                    const std::string& new_layout, ByteSpan new_image,
                                    Carry carry) {
  try {
    const json from = json::parse(old_layout);
    const json to = json::parse(new_layout);
    if (from.at("version") != kLayoutVersion) {
      throw InputError(fmt::format("a saved layout has version {}, and this vplc reads version {}",
                                   from["version"].dump(), kLayoutVersion));
    }
    Carrier carrier(from, old_image, to, new_image, carry);

    carrier.members(from.at("variables"), 0, to.at("variables"), 0, "", false);
    carrier.move_references();
    return std::move(carrier.notes);
  } catch (const json::exception& error) {
    throw InputError(fmt::format("a saved layout is damaged: {}", error.what()));
  }
}

}  // namespace vplc::st
