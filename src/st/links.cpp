#include "st/links.hpp"

#include <fmt/format.h>
#include <xxhash.h>

#include <algorithm>
#include <utility>

#include "base/bits.hpp"
#include "base/error.hpp"
#include "st/carry_plan.hpp"
#include "st/declarations.hpp"
#include "st/image/stored_layout.hpp"
#include "st/types/type.hpp"
#include "st/wrapped_program.hpp"

namespace vplc::st {
namespace {

std::string text_of(const Type& type) {
  std::string text = fmt::format("{} {} {} {} {}", static_cast<int>(type.kind), type.size, type.low,
                                 type.high, type.unit);
  if (type.element != nullptr) text += fmt::format("[{}]", text_of(*type.element));
  for (const Enumerator& each : type.enumerators) {
    text += fmt::format(",{}={}", upper(each.name), each.value);
  }
  if (type.fields == nullptr) return text;
  for (const Variable& field : *type.fields) {
    text += fmt::format("({} {} {})", upper(field.name), field.offset, text_of(*field.type));
    if (type.is(Kind::structure) && field.location.bit) text += "BIT";
  }
  return text;
}

/// What the elements of its arrays stand for. Empty if they are only numbered.
std::string names_in(const Type& type) {
  std::string text;
  if (type.fields != nullptr) {
    for (const Variable& field : *type.fields) text += names_in(*field.type);
  }
  if (!type.is(Kind::array)) return text;
  std::set<std::pair<Integer, std::string>> names;
  if (type.has_named_bounds) {
    for (const Enumerator& each : type.indexed_by->enumerators) {
      if (type.holds(each.value)) names.emplace(each.value, upper(each.name));
    }
  }
  for (const auto& [index, name] : names) text += fmt::format(",{}={}", name, index);
  return text + names_in(*type.element);
}

std::uint64_t with_names(std::uint64_t key, const std::string& names) {
  return names.empty() ? key : XXH3_64bits_withSeed(names.data(), names.size(), key);
}

/// For each inlet of `from` whose variable goes on, its `own_key` under the name that it has in
/// `to`.
std::map<const Inlet*, std::uint64_t> keys_after_change(const Program& from, const Program& to) {
  const auto namings = [](const Program& program) {
    std::vector<Naming> all;
    for (const Tag& tag : program.tags()) all.push_back(naming_of(tag));
    return all;
  };
  const std::vector<Naming> before = namings(from);
  const std::vector<Naming> after = namings(to);
  const Successors successors = find_successors(before, after);
  std::map<std::string, std::string> renamed;
  for (std::size_t at = 0; at < before.size(); ++at) {
    if (const std::optional<std::size_t> next = successors[at];
        next && after[*next].name != before[at].name)
      renamed[before[at].name] = after[*next].name;
  }
  std::map<const Inlet*, std::uint64_t> keys;
  for (const Feed& feed : from.links()->feeds) {
    for (const Inlet& inlet : feed.inlets) {
      keys[&inlet] = inlet.own_key;
      const std::string name = inlet.name + '.';
      for (std::size_t end = 0; (end = name.find_first_of(".[", end + 1)) != name.npos;) {
        if (const auto root = renamed.find(name.substr(0, end)); root != renamed.end())
          keys[&inlet] =
              link_key_of(root->second + inlet.name.substr(end), from.find_tag(inlet.name));
      }
    }
  }
  return keys;
}

std::string text_of(const LinkEnd& end) {
  return fmt::format("{} {} {}", end.region.offset, end.region.size, end.mask);
}

std::uint64_t digest_of(const Links& links, std::uint64_t seed) {
  std::string text;
  for (const Outlet& outlet : links.outlets) {
    if (!outlet.is_alias) text += fmt::format("{} {};", outlet.key, text_of(outlet.end));
  }
  for (const Feed& feed : links.feeds) {
    text += fmt::format("\n{} {} {}:", feed.sender, feed.period.count(), feed.ring);
    for (const Inlet& inlet : feed.inlets) {
      text += fmt::format("{} {} {} {} {} {};", inlet.key, text_of(inlet.end),
                          text_of(inlet.valid.value_or(LinkEnd{})),
                          fmt::join(inlet.substitute, ","), inlet.watchdog.count(), inlet.vital);
      if (!inlet.initial.empty()) text += fmt::format("{};", fmt::join(inlet.initial, ","));
    }
  }
  return XXH3_64bits_withSeed(text.data(), text.size(), seed);
}

/// The variable goes with its difference, even where the rest of the plan goes by address.
void carry_value(const Inlet& from, const Inlet& to, CarryPlan& plan) {
  plan.copy({from.difference_at, from.end.region.size}, to.difference_at);
  if (from.end.mask == 0xff && to.end.mask == 0xff) {
    return plan.copy(from.end.region, to.end.region.offset);
  }
  const auto move_bit = [old_mask = from.end.mask, mask = to.end.mask](ByteView old, ByteSpan now) {
    const bool is_set = (old[0] & old_mask) != 0;
    now[0] = mask == 0xff ? static_cast<std::uint8_t>(is_set) : with_flag(now[0], mask, is_set);
    return true;
  };
  plan.convert(from.end.region, to.end.region, move_bit);
}

/// Nothing if the program has no such variable, or a link still writes it.
std::optional<Tag> find_unlinked(const Program& program, const std::string& name) {
  try {
    Tag tag = program.find_tag(name);
    if (!tag.constant && feed_of(program, before_scan(tag)) == nullptr &&
        feed_of(program, tag) == nullptr) {
      return tag;
    }
  } catch (const InputError&) {
    return std::nullopt;
  }
  return std::nullopt;
}

void assign(const Tag& tag, const Bytes& value, CarryPlan& plan) {
  const auto put = [&](const LinkEnd& end) {
    plan.convert({}, end.region, [value, mask = end.mask](ByteView, ByteSpan now) {
      if (mask == 0xff) copy_bytes(value, now.data());
      if (mask != 0xff) now[0] = with_flag(now[0], mask, value[0] != 0);
      return true;
    });
  };
  put(link_end_of(tag));
  if (const Tag wired = at_address(tag); wired.region != tag.region) put(link_end_of(wired));
}

/// What its variable and its flag hold while it is not valid.
std::vector<Piece> unlinked(const Inlet& inlet) {
  const auto piece = [](const LinkEnd& end, Bytes value) {
    if (end.mask != 0xff && value[0] != 0) value[0] = end.mask;
    return Piece{end.region.offset, end.mask, std::move(value)};
  };
  std::vector<Piece> pieces;
  if (inlet.valid) pieces.push_back(piece(*inlet.valid, {0}));
  if (!inlet.substitute.empty()) pieces.push_back(piece(inlet.end, inlet.substitute));
  return pieces;
}

bool has_namesake(const Program& program, const Inlet& old) {
  const auto is_alike = [&](const Inlet& inlet) {
    return last_word(inlet.name) == last_word(old.name) ||
           (old.valid && last_word(inlet.valid_name) == last_word(old.valid_name));
  };
  return program.links() != nullptr &&
         std::ranges::any_of(program.links()->feeds, [&](const Feed& feed) {
           return std::ranges::any_of(feed.inlets, is_alike);
         });
}

class LinkedProgram final : public WrappedProgram {
 public:
  LinkedProgram(const std::shared_ptr<const Program>& program, Links links)
      : WrappedProgram(program),
        links_(std::move(links)),
        fingerprint_(digest_of(links_, program->fingerprint())),
        image_(program->initial_image().begin(), program->initial_image().end()) {
    std::uint32_t size = image_.size();
    for (Feed& feed : links_.feeds) {
      feed.note_at = size;
      size += kFeedNoteBytes;
      for (Inlet& inlet : feed.inlets) inlet.state_at = size++;
    }
    for (Feed& feed : links_.feeds) {
      for (Inlet& inlet : feed.inlets) {
        inlet.difference_at = std::exchange(size, size + inlet.end.region.size);
      }
    }
    if (size > kMaxImageBytes) {
      throw InputError(fmt::format(
          "the variables exceed the limit of {} bytes, since those that links write count twice",
          kMaxImageBytes));
    }
    image_.resize(align_up(size, kLineBytes));
    if (const std::vector<Piece> pieces = retained_while_unlinked(*program, links_);
        !pieces.empty())
      layout_ = with_link_notes(program->layout(), pieces);
  }

  [[nodiscard]] const std::string& layout() const override {
    return layout_.empty() ? wrapped().layout() : layout_;
  }
  [[nodiscard]] ByteView initial_image() const override { return image_; }
  [[nodiscard]] const Links* links() const override { return &links_; }
  [[nodiscard]] std::uint64_t fingerprint() const override { return fingerprint_; }

 private:
  Links links_;
  std::uint64_t fingerprint_;
  Bytes image_;
  std::string layout_;
};

}  // namespace

bool Outlet::is_unsent(ByteView image) const {
  const auto is_zero = [&](const LinkEnd& place) {
    return std::ranges::all_of(image.subspan(place.region.offset, place.region.size),
                               [&](std::uint8_t byte) { return (byte & place.mask) == 0; });
  };
  return sent && is_zero(*sent) && is_zero(end);
}

const Outlet* Links::find_outlet(std::uint64_t key) const {
  const auto found = std::ranges::lower_bound(outlets, key, {}, &Outlet::key);
  return found != outlets.end() && found->key == key ? &*found : nullptr;
}

std::vector<std::string> senders_of(const Program& program, std::uint64_t feeds) {
  std::vector<std::string> names;
  for (const std::size_t feed : Bits(program.links() != nullptr ? feeds : 0)) {
    if (feed < program.links()->feeds.size()) names.push_back(program.links()->feeds[feed].name);
  }
  return names;
}

const Feed* feed_of(const Program& program, const Tag& tag) {
  if (program.links() == nullptr) return nullptr;
  const auto covers = [wanted = link_end_of(tag)](const LinkEnd& end) {
    return end.region.offset <= wanted.region.offset && wanted.region.end() <= end.region.end() &&
           (wanted.mask & ~end.mask) == 0;
  };
  for (const Feed& feed : program.links()->feeds) {
    for (const Inlet& inlet : feed.inlets) {
      if (covers(inlet.end) || (inlet.valid && covers(*inlet.valid))) return &feed;
    }
  }
  return nullptr;
}

const std::string* linked_within(const Program& program, const LinkEnd& bits) {
  if (program.links() == nullptr) return nullptr;
  const auto meets = [&](const LinkEnd& end) {
    return end.region.offset < bits.region.end() && bits.region.offset < end.region.end() &&
           (bits.mask & end.mask) != 0;
  };
  for (const Feed& feed : program.links()->feeds) {
    for (const Inlet& inlet : feed.inlets) {
      if (meets(inlet.end)) return &inlet.name;
      if (inlet.valid && meets(*inlet.valid)) return &inlet.valid_name;
    }
  }
  return nullptr;
}

LinkEnd link_end_of(const Tag& tag) {
  if (tag.type == &strict_boolean()) return {tag.region, 1};
  return {tag.region, static_cast<std::uint8_t>(tag.bit ? 1 << *tag.bit : 0xff)};
}

std::string link_type_of(const Tag& tag) {
  return text_of(*tag.type);
}

std::uint64_t link_key_of(std::string_view path, const Tag& tag) {
  const std::string text = upper(path) + ':' + link_type_of(tag);
  return XXH3_64bits(text.data(), text.size());
}

std::uint64_t named_key_of(std::string_view path, const Tag& tag) {
  return with_names(link_key_of(path, tag), names_in(*tag.type));
}

std::uint64_t wanted_key_of(const Program& receiver, std::string_view path, const Tag& tag) {
  return rules_of(receiver) >= Level::k0_9 ? named_key_of(path, tag) : link_key_of(path, tag);
}

bool offers_key(std::string_view path, const Tag& tag, std::uint64_t key) {
  return key == link_key_of(path, tag) || key == named_key_of(path, tag);
}

std::shared_ptr<const Program> with_links(const std::shared_ptr<const Program>& program,
                                          Links links) {
  std::ranges::sort(links.outlets, {}, &Outlet::key);
  return std::make_shared<LinkedProgram>(program, std::move(links));
}

std::vector<Piece> retained_while_unlinked(const Program& program, const Links& links) {
  std::vector<Piece> pieces;
  for (const Feed& feed : links.feeds) {
    for (const Inlet& inlet : feed.inlets) {
      if ((inlet.valid && program.find_tag(inlet.valid_name).retained) ||
          (!inlet.substitute.empty() && program.find_tag(inlet.name).retained))
        std::ranges::move(unlinked(inlet), std::back_inserter(pieces));
    }
  }
  return pieces;
}

void end_links(const Links& from, const Program& to, CarryPlan& plan) {
  for (const Feed& feed : from.feeds) {
    for (const Inlet& inlet : feed.inlets) {
      // Its variables may go on under other names or types.
      if (!has_namesake(to, inlet)) {
        for (const Piece& piece : unlinked(inlet)) plan.replace(piece);
      }
      const auto flag = inlet.valid ? find_unlinked(to, inlet.valid_name) : std::nullopt;
      if (flag && flag->type->is(Kind::boolean)) assign(*flag, {0}, plan);
      const auto variable = inlet.substitute.empty() ? std::nullopt : find_unlinked(to, inlet.name);
      if (variable && link_key_of(inlet.name, *variable) == inlet.own_key) {
        assign(*variable, inlet.substitute, plan);
      }
    }
  }
}

void carry_links(const Program& from, const Program& to, CarryPlan& plan) {
  if (from.links()->feeds.empty()) return;
  const auto keys = keys_after_change(from, to);
  for (const Feed& feed : to.links()->feeds) {
    for (const Feed& old : from.links()->feeds) {
      const bool same_sender = old.sender == feed.sender;
      if (same_sender) plan.copy({old.note_at, kFeedNoteBytes}, feed.note_at);
      for (const Inlet& inlet : feed.inlets) {
        const auto before = std::ranges::find(old.inlets, inlet.own_key,
                                              [&](const Inlet& each) { return keys.at(&each); });
        if (before == old.inlets.end()) continue;
        const std::string names = names_in(*to.find_tag_quickly(inlet.name).type);
        const bool has_same_names = names == names_in(*from.find_tag_quickly(before->name).type);
        const bool only_rules_differ =
            has_same_names && (with_names(before->key, names) == inlet.key ||
                               with_names(inlet.key, names) == before->key);
        if (same_sender && (before->key == inlet.key || only_rules_differ))
          plan.copy({before->state_at, 1}, inlet.state_at);
        // Otherwise the plan has moved each element with its name.
        if (has_same_names) carry_value(*before, inlet, plan);
      }
    }
  }
}

}  // namespace vplc::st
