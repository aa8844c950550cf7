// Plans the move of values from one image to another by their layouts, which layout.cpp writes.
#include <nlohmann/json.hpp>

#include "base/error.hpp"
#include "st/carry_plan.hpp"
#include "st/image/carried_wires.hpp"
#include "st/image/conversions.hpp"
#include "st/image/kinship.hpp"
#include "st/image/layout.hpp"
#include "st/image/located_moves.hpp"
#include "st/image/reference_targets.hpp"
#include "st/image/removed_steps.hpp"
#include "st/image/renumbering.hpp"
#include "st/image/scan_count.hpp"
#include "st/image/taken_names.hpp"
#include "st/types/value.hpp"

namespace vplc::st {
namespace {

using nlohmann::json;

class Carrier {
 public:
  Carrier(const json& old_layout, std::size_t old_bytes, const json& new_layout,
          std::size_t new_bytes, Carry carry, bool same_layout = false)
      : old_layout_(old_layout),
        new_layout_(new_layout),
        old_types_(old_layout.at("types")),
        new_types_(new_layout.at("types")),
        old_bytes_(old_bytes),
        new_bytes_(new_bytes),
        carry_(carry),
        same_layout_(same_layout) {
    if (same_layout_) return;
    dropped_ = old_layout.value("dropped", dropped_);
    if (carry == Carry::everything) {
      lasting_in_outs_ =
          new_layout.value("/declared/lasting_in_outs"_json_pointer, lasting_in_outs_);
    }
    old_writes_ = old_layout.value("outside_writes", OutsideWrites());
    added_writes_ = new_layout.value("outside_writes", OutsideWrites());
  }

  /// Each value that both layouts have, before and after. The layouts must outlive the result.
  static std::vector<Move> moves_between(const json& from, std::size_t old_bytes, const json& to,
                                         std::size_t new_bytes) {
    Carrier all(from, old_bytes, to, new_bytes, Carry::everything);
    all.moves_.emplace();
    all.variables();
    if (from.contains("untagged") && to.contains("untagged"))
      all.members({from, 0}, {to, 0}, "", "untagged");
    return std::move(*all.moves_);
  }

  /// From the old layout to that one, for all that a reference must be helped to follow.
  [[nodiscard]] std::vector<Move> targets_in(const json& layout, std::size_t bytes) const {
    std::vector<Move> moves;
    if (!same_layout_) moves = moves_between(old_layout_, old_bytes_, layout, bytes);
    const auto temporaries = "/declared/temporaries"_json_pointer;
    if (!old_layout_.contains(temporaries) || !layout.contains(temporaries)) return moves;
    for (const Move& each :
         moves_between(old_layout_[temporaries], old_bytes_, layout[temporaries], bytes))
      moves.push_back(each);
    return moves;
  }

  /// Call last. A reference follows its variable, if that fits it before and after.
  void move_references() {
    const auto retains = "/declared/retains_addresses"_json_pointer;
    const bool carries_addresses = old_layout_.contains("/declared/keeps_addresses"_json_pointer) &&
                                   (carry_ == Carry::everything || old_layout_.contains(retains) ||
                                    new_layout_.contains(retains));
    if (carries_addresses && !same_layout_) {
      plan.warn(
          "variables move, so an address that the program keeps in an integer would lead to "
          "another one: keep it in a POINTER TO, or take it anew in each scan");
    }
    if (references_.empty()) return;
    const std::vector<Move> kept = targets_in(new_layout_, new_bytes_);
    const std::vector<Move> there = targets_in(old_layout_, old_bytes_);
    const std::size_t scratch = old_layout_.value("/declared/scratch"_json_pointer, old_bytes_);
    const bool has_views = old_layout_.contains("/declared/has_views"_json_pointer);
    std::set<std::string> at_risk;
    const Type& stored = any_pointer_type();
    std::map<std::string, std::shared_ptr<ReferenceTargets>> by_type;
    for (const auto& [from, to, name] : references_) {
      if (from.type.at("size") != stored.size || to.type.at("size") != stored.size)
        throw InputError("a saved layout is damaged");
      if (same_layout_ && carry_ != Carry::everything) {
        plan.copy(read(from), write(to).offset);
        continue;
      }
      const std::string key = from.type.dump() + to.type.dump();
      std::shared_ptr<ReferenceTargets>& known = by_type[key];
      if (!known) {
        known = std::make_shared<ReferenceTargets>(from.type, to.type, kept, has_views);
        // A plain pointer may lead anywhere.
        if (from.type.contains("target") ? !known->covers(from.type, there) : !same_layout_)
          at_risk.insert(key);
      }
      const auto follow = [&stored, targets = known, stays = same_layout_, scratch,
                           end = old_bytes_](ByteView before, ByteSpan after) {
        const auto old = static_cast<std::size_t>(load(stored, before).integer);
        const auto target = stays && (old < scratch || old >= end) ? old : targets->follow(old);
        store(stored, {target.value_or(0)}, after);
        return target.has_value();
      };
      plan.convert(
          read(from), write(to), follow,
          name.empty() ? "" : name + " is now NULL: what it pointed to could not be followed");
      if (name.empty() || !at_risk.contains(key)) continue;
      plan.warn(name + " is made NULL if what it points to cannot be followed");
    }
  }

  /// Call after `variables`. The vendors run the FB_init of a new instance on the live variables.
  /// Here it has run on the initial ones, and the old values would undo what it did.
  void check_added_instances() {
    if (carry_ != Carry::everything && !kept_by_end_.empty()) {
      // An instance that is not retained is no new one for that.
      Carrier all(old_layout_, old_bytes_, new_layout_, new_bytes_, Carry::everything);
      all.variables();
      earlier_writes_ = std::move(all.earlier_writes_);
    }
    for (const auto& [instance, writes] : added_writes_) {
      for (const auto& [offset, size] : writes) {
        const std::string* const undone = undoes(instance, {offset, size});
        if (undone == nullptr) continue;
        lose_set_up(*undone);
        break;
      }
    }
  }

  /// The same for an instance that enters a new one in a list of its own, or is given it to keep.
  void check_entered_instances(ByteView initial) {
    if (same_layout_ || initial.empty()) return;
    std::optional<std::vector<Move>> back;
    std::map<std::string, ReferenceTargets> by_type;
    for (const auto& [from, to, name] : references_) {
      const auto target = static_cast<std::size_t>(
          load(any_pointer_type(), initial.subspan(write(to).offset)).integer);
      const bool is_to_instance =
          to.type.contains("target") &&
          (!to.type.contains("target_shape") ||
           has_block(new_layout_, upper(to.type["target_shape"].get<std::string>())));
      if (target == 0 || name.empty() || !is_to_instance) continue;
      if (!back) back = moves_between(new_layout_, new_bytes_, old_layout_, old_bytes_);
      const auto origins =
          by_type.try_emplace(from.type.dump() + to.type.dump(), to.type, from.type, *back, false)
              .first;
      if (!origins->second.follow(target)) lose_set_up(name);
    }
  }

  void variables() {
    const json& from = old_layout_.at("variables");
    const json& to = new_layout_.at("variables");
    std::vector<Naming> before = namings_of(old_layout_, "variables");
    const std::vector<Naming> after = namings_of(new_layout_, "variables");
    for (const std::string& unit : follow_renamed_units(old_layout_, before, new_layout_, after)) {
      if (carry_ != Carry::everything) break;
      plan.warn(fmt::format(
          "the static and located variables of {} start afresh, since several units may have "
          "taken its place: rename one unit at a time",
          unit));
    }
    const Successors successors = find_successors(before, after);
    for (std::size_t at = 0; at < before.size(); ++at) {
      const std::optional<std::size_t> next = successors[at];
      variable(from[at], next ? &to[*next] : nullptr);
    }
    if (carry_ == Carry::everything)
      warn_of_taken_names(old_layout_, new_layout_, successors, plan);
    if (leaves_doubt(before, after, successors)) note_doubt("a PROGRAM");
    for (const std::string& type : renumbered_indexes(old_layout_, new_layout_)) {
      if (!carries_by_number_) break;
      plan.warn(
          fmt::format("arrays keep their elements by number, but the values of {} that choose them "
                      "get other numbers: add new values at the end",
                      type));
    }
    plan.set_rank(UINT32_MAX);
    located_.check_meetings(plan, carry_);
    located_.check_new_types(plan, carry_);
    if (carry_ != Carry::everything) return;
    for (const json& each : to) located_.note_new(entry_of(each, new_types_));
    located_.clear_left_outputs(plan);
  }

  CarryPlan plan;
  CarriedWires wires;
  KeptSteps kept_steps;
  /// See keeping_on.
  std::vector<RemovedStep> in_the_way;
  /// What is carried in place of the old image's own values.
  std::vector<Piece> replaced;

 private:
  static LocatedMoves::Entry entry_of(const json& variable, const json& types) {
    return {variable, types.at(variable.at("type").get<std::size_t>()), types};
  }

  void lose_set_up(const std::string& name) {
    plan.lose(fmt::format(
        "{} keeps its value, so what the set-up of a new instance (FB_init) writes to it is "
        "lost: write it in the instance's first call instead, or {}",
        name, carry_ == Carry::everything ? "stop the plant for this change" : "do not retain it"));
  }

  void note_doubt(const std::string& unit) {
    if (carry_ != Carry::everything) return;
    plan.warn(
        fmt::format("some edges or feedback wires of {} cannot be told apart, and start afresh: "
                    "change one of their networks at a time",
                    unit));
  }

  /// Layouts up to release 0.6.0 do not say what an index or a numbered state stands for.
  [[nodiscard]] bool lacks_notes() const {
    return !old_layout_.contains("/declared/notes"_json_pointer);
  }

  void warn_of_numbers(const std::string& what) {
    plan.warn_if_edited(
        fmt::format("an earlier release stored the {} by number, so an edit may shift them: deploy "
                    "any edit only once the controller has run without it",
                    what));
  }

  /// `owner` ends in a dot unless it is empty.
  void members(const Item& from, const Item& to, const std::string& owner,
               const char* list = "members") {
    const auto [known, is_new] = successors_.try_emplace({&from.type, &to.type});
    if (is_new) {
      const std::vector<Naming> before = namings_of(from.type, list);
      const std::vector<Naming> after = namings_of(to.type, list);
      known->second = find_successors_within(before, after);
      if (leaves_doubt(before, after, known->second)) note_doubt(to.type.at("name"));
    }
    for (std::size_t at = 0; at < known->second.size(); ++at) {
      const std::optional<std::size_t> next = known->second[at];
      member(from.type[list][at], from, next ? &to.type[list][*next] : nullptr, to, owner);
    }
    for (std::size_t at = 0; !lasting_in_outs_.empty() && at < to.type[list].size(); ++at) {
      const json& added = to.type[list][at];
      if (!must_last(to, added) || std::ranges::count(known->second, std::optional(at)) > 0)
        continue;
      plan.warn(
          fmt::format("{}{} is NULL until its block is called, so a method that uses it sooner "
                      "faults: deploy the calls of such methods afterwards",
                      owner, added.at("name").get<std::string>()));
    }
  }

  /// For a member of a new type.
  [[nodiscard]] bool must_last(const Item& block, const json& entry) const {
    return entry.contains("in_out") &&
           lasting_in_outs_.contains(upper(block.type.value("shape", block.type.value("name", "")) +
                                           '.' + entry.value("name", "")));
  }

  /// For each byte of a structure, the bits that no member has.
  static Bytes gaps_in(const json& type, const json& types) {
    Bytes gaps(type.at("size").get<std::size_t>(), UINT8_MAX);
    for (const json& each : type["members"]) {
      const Region place =
          part(gaps.size(), {types.at(each.at("type").get<std::size_t>()), each.at("offset")});
      const unsigned mask =
          each.contains("bit") ? 1U << each["bit"].get<unsigned>() % 8 : UINT8_MAX;
      for (std::uint32_t at = place.offset; at < place.end(); ++at) gaps[at] &= ~mask;
    }
    return gaps;
  }

  void carry_gaps(const Item& from, const Item& to) {
    if (carry_ != Carry::everything && !(from.retained && to.retained)) return;
    const std::uint32_t source = read(from).offset;
    const std::uint32_t target = write(to).offset;
    const Bytes before = gaps_in(from.type, old_types_);
    const Bytes after = gaps_in(to.type, new_types_);
    for (std::uint32_t at = 0; at < std::min(before.size(), after.size()); ++at) {
      if (const std::uint8_t mask = before[at] & after[at]; mask != 0)
        plan.copy_bits(source + at, target + at, mask);
    }
  }

  /// A string of Logix is a structure, whose LEN must stay within its DATA.
  void limit_length(const Item& from, const Item& to) {
    const auto room_of = [](const json& type, const json& types) -> Integer {
      const json& members = type["members"];
      const auto size_of = [&](const json& member) {
        return types.at(member.at("type").get<std::size_t>()).at("size").get<std::uint32_t>();
      };
      const bool is_string = members.size() == 2 && members[0].at("name") == "LEN" &&
                             members[1].at("name") == "DATA" && size_of(members[0]) == 4;
      return is_string ? size_of(members[1]) : 0;
    };
    const Integer room = room_of(to.type, new_types_);
    if (room == 0 || room >= room_of(from.type, old_types_)) return;
    const Type& length = elementary("DINT");
    plan.convert({}, {write(to).offset, length.size}, [&length, room](ByteView, ByteSpan now) {
      store(length, {std::min(load(length, now).integer, room)}, now);
      return true;
    });
  }

  void variable(const json& from, const json* to) {
    const auto next = to != nullptr ? std::optional(entry_of(*to, new_types_)) : std::nullopt;
    plan.set_rank(located_.note(entry_of(from, old_types_), next));
    if (next) {
      width_ = to->contains("bit") ? 0 : next->type.at("size").get<std::uint32_t>();
      is_passed_over_ =
          to->contains("is_wire") || (carry_ == Carry::everything && to->contains("renewed"));
    }
    member(from, {from, 0}, to, {from, 0}, "");
    is_passed_over_ = false;
    if (carry_ == Carry::everything && from.contains("bit") &&
        (to == nullptr || !to->contains("bit")))
      note_left_bit(from);
  }

  /// Its bit goes nowhere, even if a wider variable that holds the bit is carried.
  void note_left_bit(const json& variable) {
    const Item item{entry_of(variable, old_types_).type, variable.at("offset")};
    plan.convert(read(item), {}, [](ByteView, ByteSpan) { return true; });
    plan.note_moved_bit(variable.value("bit", 0U) % 8, 0);
  }

  void note_carried(const Item& from, const Item& to, std::uint8_t mask = 0xff, int turn = 0) {
    const std::int64_t bytes = std::int64_t{write(to).offset} - read(from).offset;
    wires.note(from.offset,
               {write(to), mask, from.retained && to.retained, width_, 8 * bytes + turn});
  }

  /// The value of a wired BOOL is a bit of its address. `shift` is null if it gets a whole byte.
  void carry_bit(const Item& from, unsigned place, const Item& to, std::optional<unsigned> shift) {
    const auto mask = static_cast<std::uint8_t>(shift ? 1U << *shift : 0xff);
    if (shift == place) {
      plan.copy_bits(read(from).offset, write(to).offset, mask);
    } else {
      plan.convert(read(from), write(to), [=](ByteView before, ByteSpan after) {
        after[0] = (after[0] & ~mask) | (before[0] >> place & 1U) << shift.value_or(0);
        return true;
      });
      plan.note_moved_bit(place, shift.value_or(0));
    }
    note_carried(from, to, mask, static_cast<int>(shift.value_or(0)) - static_cast<int>(place));
  }

  /// A warm restart carries what both programs retain.
  void member(const json& from, const Item& old_whole, const json* to, const Item& new_whole,
              const std::string& owner) {
    // A constant gets no value, but a reference follows it.
    if (from.at("constant") && !moves_) return;
    const auto name = owner + from.at("name").get<std::string>();
    const auto item = [&](const json& types, const json& entry, const Item& whole, bool excepted) {
      return Item{types.at(entry.at("type").get<std::size_t>()),
                  whole.offset + entry.at("offset").get<std::size_t>(),
                  (whole.retained && !excepted) || entry.at("retained").get<bool>()};
    };
    const bool is_excepted = to != nullptr && to->contains("non_retain");
    // Release 0.3.0 stored no such mark, and what the library stops retaining is no user's loss.
    const bool was_excepted =
        from.contains("non_retain") || (is_excepted && (!old_layout_.contains("declared") ||
                                                        new_whole.type.value("standard", false)));
    const Item source = item(old_types_, from, old_whole, was_excepted);
    if (to == nullptr && is_action(source.type)) drop_action(from, old_whole, source.retained);
    if (to == nullptr || (to->at("constant") && !moves_)) {
      drop_actions_in(source);
      if (source.retained || holds_retained(source.type))
        plan.drop(name, name + " was dropped: it is no longer a variable");
      return;
    }
    if (!dropped_.empty() && dropped_.contains(upper(name))) return drop_actions_in(source);
    const Item target = item(new_types_, *to, new_whole, is_excepted);
    if (source.retained && target.retained && to->contains("numbered") && lacks_notes())
      warn_of_numbers("edges and feedback wires of diagrams");
    if (!from.contains("bit") && !to->contains("bit")) {
      // Each call sets a VAR_IN_OUT again, so only a method can miss it.
      value(source, target, from.contains("in_out") && !must_last(new_whole, *to) ? "" : name);
      if (is_action(source.type) && is_action(target.type))
        action(source, target, to->contains("never_stored"));
    } else if (source.type.value("stored_as", "") != target.type.value("stored_as", "")) {
      note_changed(source, target, name);
    } else if (!is_passed_over_ &&
               ((source.retained && target.retained) || carry_ == Carry::everything)) {
      note_kept(source, target, name);
      carry_bit(source, from.value("bit", 0U) % 8, target, to->value("bit", 0U) % 8);
    } else if (!is_passed_over_) {
      note_unretained(source, name);
    }
  }

  void drop_action(const json& action, const Item& whole, bool retained) {
    if (auto off = turning_off(old_layout_, action, whole.type, whole.offset))
      return replaced.push_back(std::move(*off));
    for (RemovedStep& each : keeping_on(old_layout_, action, whole.type, whole.offset)) {
      each.is_retained = retained;
      in_the_way.push_back(std::move(each));
    }
  }

  /// For a value that is not carried, such as a removed instance.
  void drop_actions_in(const Item& whole) {
    if (!has_individuals(whole.type)) return;
    if (whole.type.contains("element")) {
      const json& element = old_types_.at(whole.type["element"].get<std::size_t>());
      const std::uint32_t stride = part(old_bytes_, {element, 0}).size;
      const Region all = part(old_bytes_, whole);
      for (std::size_t offset = all.offset; offset < all.end(); offset += stride)
        drop_actions_in({element, offset, whole.retained});
    }
    if (!whole.type.contains("members")) return;
    for (const json& each : whole.type["members"]) {
      const Item member{old_types_.at(each.at("type").get<std::size_t>()),
                        whole.offset + each.at("offset").get<std::size_t>(),
                        whole.retained || each.at("retained").get<bool>()};
      is_action(member.type) ? drop_action(each, whole, member.retained) : drop_actions_in(member);
    }
  }

  /// One that stayed stored where nothing resets it would be on for good.
  void action(const Item& from, const Item& to, bool is_never_stored) {
    if (!is_never_stored) {
      kept_steps.emplace(from.offset, write(to));
      return;
    }
    for (const auto& [mark, offset] : marks_of(to.type, to.offset))
      plan.clear({static_cast<std::uint32_t>(offset), 1});
  }

  void note_unretained(const Item& from, const std::string& name) {
    note((from.retained || holds_retained(from.type)) && !name.empty() && !is_hidden(name),
         "{} was dropped: it is no longer retained", name);
  }

  template <typename... Arguments>
  void note(bool retained, fmt::format_string<Arguments...> format, Arguments&&... arguments) {
    if (retained) plan.lose(fmt::format(format, std::forward<Arguments>(arguments)...));
  }

  static std::string type_change(const Item& from, const Item& to, const std::string& name) {
    return fmt::format("{} was dropped: its type changed from {} to {}", name,
                       from.type.at("name").get<std::string>(),
                       to.type.at("name").get<std::string>());
  }

  void note_changed(const Item& from, const Item& to, const std::string& name) {
    drop_actions_in(from);
    if (from.retained || holds_retained(from.type)) plan.drop(name, type_change(from, to, name));
  }

  void note_kept(const Item& from, const Item& to, const std::string& name) {
    if (added_writes_.empty() || name.empty()) return;
    std::size_t end = write(to).end();
    for (const Repeat& repeat : repeats_) end += std::size_t{repeat.count - 1} * repeat.new_stride;
    kept_by_end_.try_emplace(end, Kept{from.offset, to.offset, name});
  }

  void note_instance(const Item& from, const Item& to) {
    if (added_writes_.empty()) return;
    const OutsideWrites::key_type instance{to.offset, to.type.at("size")};
    const auto complete = "/declared/notes_copies"_json_pointer;
    // An earlier layout may lack writes that the same set-up made then too.
    if (!old_layout_.contains(complete) && (new_layout_.contains(complete) || lacks_notes())) {
      earlier_writes_[instance] = {{0, static_cast<std::uint32_t>(old_bytes_)}};
    } else if (const auto old = old_writes_.find({from.offset, from.type.at("size")});
               old != old_writes_.end()) {
      earlier_writes_[instance] = old->second;
    }
  }

  /// The name of a carried value there which the set-up of that instance did not write before too,
  /// or null.
  [[nodiscard]] const std::string* undoes(const OutsideWrites::key_type& instance,
                                          Region written) const {
    const auto earlier = earlier_writes_.find(instance);
    for (auto each = kept_by_end_.upper_bound(written.offset);
         each != kept_by_end_.end() && each->second.to < written.end(); ++each) {
      const Kept& kept = each->second;
      const std::size_t first =
          kept.from + (std::max<std::size_t>(written.offset, kept.to) - kept.to);
      const std::size_t end =
          kept.from + (std::min<std::size_t>(written.end(), each->first) - kept.to);
      const auto covers = [&](const auto& old) {
        return old.first <= first && end <= old.first + old.second;
      };
      if (earlier == earlier_writes_.end() || std::ranges::none_of(earlier->second, covers))
        return &kept.name;
    }
    return nullptr;
  }

  static bool holds_retained(const json& type) { return type.value("holds_retained", false); }

  static Region part(std::size_t image_bytes, const Item& item) {
    const auto size = item.type.at("size").get<std::size_t>();
    if (size == 0 || item.offset > image_bytes || size > image_bytes - item.offset) {
      throw InputError("a saved image does not match its layout");
    }
    return {static_cast<std::uint32_t>(item.offset), static_cast<std::uint32_t>(size)};
  }
  [[nodiscard]] Region read(const Item& item) const {
    const Twin* twin = wires.old_twin_at(item.offset);
    if (twin == nullptr) return part(old_bytes_, item);
    return part(old_bytes_, {item.type, twin->address + (item.offset - twin->member.offset)});
  }
  [[nodiscard]] Region write(const Item& item) const { return part(new_bytes_, item); }

  void value(const Item& from, const Item& to, const std::string& name) {
    const auto has_kept = [](const Item& each) {
      return each.retained || holds_retained(each.type);
    };
    if (carry_ == Carry::retained_only && !(has_kept(from) && has_kept(to))) {
      if (!is_passed_over_) note_unretained(from, name);
      return;
    }
    const auto both = [&](const char* key) {
      return from.type.contains(key) && to.type.contains(key);
    };
    if (moves_) moves_->push_back({from, to, repeats_, keeps_bytes(from.type, to.type)});
    if (is_passed_over_ && !both("members") && !both("element")) return;
    if (both("points_to")) {
      references_.emplace_back(from, to, name);
      note_carried(from, to);
      note_kept(from, to, name);
    } else if (both("members") && are_unrelated(from.type, old_layout_, to.type, new_layout_)) {
      note_changed(from, to, name);
      // The program's own block may be a new version of the old one, whose state would be missed.
      if (is_own_block(from.type, old_layout_)) plan.warn(type_change(from, to, name));
    } else if (both("members")) {
      note_instance(from, to);
      if (is_step(from.type) && is_step(to.type)) kept_steps.emplace(from.offset, write(to));
      members(from, to, name + ".");
      if (both("solid")) carry_gaps(from, to);
      if (to.type.contains("solid")) limit_length(from, to);
    } else if (both("element")) {
      elements(from, to, name);
    } else if (both("stored_as") && scalar(from, to, name)) {
      note_kept(from, to, name);
    } else {
      note_changed(from, to, name);
    }
  }

  /// Whether each byte of a value of the old type means the same in one of the new.
  [[nodiscard]] bool keeps_bytes(const json& from, const json& to) {
    const auto [known, is_new] = keeps_bytes_.try_emplace({&from, &to});
    if (!is_new) return known->second;
    const auto agree = [](const json& one, const json& other,
                          std::initializer_list<const char*> keys) {
      return std::ranges::all_of(keys, [&](const char* key) {
        return one.value(key, json()) == other.value(key, json());
      });
    };
    const auto inner = [&](const json& one, const json& other, const char* key) {
      return keeps_bytes(old_types_.at(one.at(key).get<std::size_t>()),
                         new_types_.at(other.at(key).get<std::size_t>()));
    };
    if (!agree(from, to, {"size", "range", "indexes", "values", "stored_as", "points_to"}) ||
        from.contains("members") != to.contains("members"))
      return false;
    if (from.contains("element")) return known->second = inner(from, to, "element");
    if (!from.contains("members")) return known->second = true;
    const auto is_kept = [&](const json& one, const json& other) {
      return agree(one, other, {"name", "offset", "bit"}) && inner(one, other, "type");
    };
    return known->second = !are_unrelated(from, old_layout_, to, new_layout_) &&
                           std::ranges::equal(from["members"], to["members"], is_kept);
  }

  /// Whether it has a part that the carrier must know by its own offset.
  [[nodiscard]] bool has_individuals(const json& type) const {
    if (type.contains("element"))
      return has_individuals(old_types_.at(type["element"].get<std::size_t>()));
    if (!type.contains("members")) return type.contains("points_to");
    return is_step(type) || is_action(type) ||
           (!added_writes_.empty() && type.contains("standard")) ||
           std::ranges::any_of(type["members"], [&](const json& each) {
             return has_individuals(old_types_.at(each.at("type").get<std::size_t>()));
           });
  }

  /// By old index, the new one of each value of the array's enumeration that has another or none.
  [[nodiscard]] std::map<std::int64_t, std::optional<std::int64_t>> renumbered(const json& from,
                                                                               const json& to) {
    if (!to.contains("indexes")) return {};
    json before = from.value("indexes", json::object());
    if (lacks_notes()) {
      for (const json& type : old_types_) {
        if (type.at("name") == to["indexed_by"]) before = type.value("values", before);
      }
    }
    const json& after = to["indexes"];
    std::map<std::int64_t, std::optional<std::int64_t>> moved;
    std::set<std::int64_t> taken;
    for (const auto& each : before.items()) {
      std::optional<std::int64_t>& index = moved[each.value()];
      if (!after.contains(each.key())) continue;
      const std::int64_t next = after[each.key()];
      if (index && index != next) {
        plan.warn(
            fmt::format("the names that {} had for {} get different numbers, and its elements can "
                        "follow only one: check them afterwards",
                        to["indexed_by"].get<std::string>(), each.value().dump()));
      }
      if (!index || next == each.value()) index = next;
    }
    for (const auto& each : after.items()) taken.insert(each.value().get<std::int64_t>());
    // A rename cannot be told from a replacement, so an element stays only where no name is left.
    std::erase_if(moved, [&](const auto& each) {
      return each.first < from.at("range").at(0) || each.first > from["range"].at(1) ||
             (each.second ? each.first == *each.second : !taken.contains(each.first));
    });
    return moved;
  }

  void elements(const Item& from, const Item& to, const std::string& name) {
    using Range = std::pair<std::int64_t, std::int64_t>;
    const auto before = from.type.at("range").get<Range>();
    const auto after = to.type.at("range").get<Range>();
    const json& from_element = old_types_.at(from.type["element"].get<std::size_t>());
    const json& to_element = new_types_.at(to.type["element"].get<std::size_t>());
    const std::uint32_t old_stride = part(old_bytes_, {from_element, 0}).size;
    const std::uint32_t new_stride = part(new_bytes_, {to_element, 0}).size;
    const auto element = [&](std::int64_t old_index, std::int64_t new_index) {
      value({from_element, from.offset + (old_index - before.first) * old_stride, from.retained},
            {to_element, to.offset + (new_index - after.first) * new_stride, to.retained},
            name + "[]");
    };
    const auto drop = [&](std::int64_t index) {
      drop_actions_in(
          {from_element, from.offset + (index - before.first) * old_stride, from.retained});
    };
    const bool is_stored = from.retained || holds_retained(from.type);
    if (is_stored && to.type.contains("indexes") && lacks_notes() &&
        std::ranges::none_of(
            old_types_, [&](const json& type) { return type.at("name") == to.type["indexed_by"]; }))
      warn_of_numbers("elements of " + name);
    const auto moved = renumbered(from.type, to.type);
    if (!moved.empty() && to.type.at("named_bounds")) {
      std::set<std::optional<std::int64_t>> taken;
      for (const auto& [index, next] : moved) taken.insert(next);
      for (std::int64_t index = before.first; index <= before.second; ++index) {
        std::optional<std::int64_t> next = index;
        if (moved.contains(index)) {
          next = moved.at(index);
        } else if (taken.contains(index)) {
          next.reset();
        }
        if (next && *next >= after.first && *next <= after.second) {
          element(index, *next);
        } else {
          drop(index);
          note(is_stored || (moved.contains(index) && !moved.at(index)),
               "{}[{}] was dropped: the array no longer has that value of its enumeration", name,
               index);
        }
      }
      return;
    }
    carries_by_number_ =
        carries_by_number_ || (moved.empty() && !to.type.value("named_bounds", false));
    if (!moved.empty()) {
      plan.warn(
          fmt::format("{} keeps its elements by number, but the values of {} that choose them get "
                      "other numbers: add new values at the end",
                      name, to.type["indexed_by"].get<std::string>()));
    }
    note(is_stored && (after.first > before.first || after.second < before.second),
         "{} was narrowed: its elements outside {}..{} were dropped", name, after.first,
         after.second);
    const std::int64_t low = std::max(before.first, after.first);
    const std::int64_t high = std::min(before.second, after.second);
    const bool goes_one_by_one = has_individuals(from_element);
    for (std::int64_t index = before.first; goes_one_by_one && index <= before.second; ++index) {
      if (index < low || index > high) drop(index);
    }
    if (low > high) return;
    if (goes_one_by_one || wires.touch(part(old_bytes_, from), write(to))) {
      for (std::int64_t index = low; index <= high; ++index) element(index, index);
      return;
    }
    if (Integer{high} - before.first >= read(from).size / old_stride ||
        Integer{high} - after.first >= write(to).size / new_stride)
      throw InputError("a saved layout is damaged");
    const auto count = static_cast<std::uint32_t>(high - low + 1);
    repeats_.push_back({count, old_stride, new_stride});
    plan.repeat(repeats_.back(), [&] { element(low, low); });
    repeats_.pop_back();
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
  bool scalar(const Item& from, const Item& to, const std::string& name) {
    const Type* source = &storage_of(from);
    const Type* target = &storage_of(to);
    const bool numbers = source->is_number() && target->is_number();
    if ((source->kind != target->kind && !numbers) || source->element != target->element ||
        from.type.contains("values") != to.type.contains("values")) {
      return false;
    }
    if (const Twin* twin = wires.old_twin_at(from.offset); twin != nullptr && twin->bit) {
      carry_bit(from, *twin->bit, to, std::nullopt);
      return true;
    }
    note_carried(from, to);
    const auto agree = [&](const char* key) {
      return from.type.value(key, json()) == to.type.value(key, json());
    };
    if (source == target && agree("values") && agree("range") && agree("strict")) {
      plan.copy(read(from), write(to).offset);
    } else if (from.type.contains("values")) {
      enumerator(from, to, name);
    } else if (source->is(Kind::string)) {
      text(from, to, name);
    } else if (to.type.contains("counter_wraps") && source == &elementary("INT")) {
      to_counter_word(from, to, name);
    } else {
      resize(from, to, name);
    }
    return true;
  }

  /// What follows the closing zero is a value too, since an index or a pointer can read it.
  void text(const Item& from, const Item& to, const std::string& name) {
    const std::size_t width = storage_of(to).character_size();
    const auto fit = [width](ByteView before, ByteSpan after) {
      const std::size_t kept = std::min(before.size(), after.size()) - width;
      std::ranges::fill(after.subspan(kept), 0);
      copy_bytes(before.first(kept), after.data());
      for (std::size_t at = 0; at <= kept; at += width) {
        if ((before[at] | before[at + width - 1]) == 0) return true;
      }
      return before.size() <= after.size();
    };
    const auto type = to.type.at("name").get<std::string>();
    plan.convert(read(from), write(to), fit,
                 from.retained ? fmt::format("{} was narrowed to fit {}", name, type) : "");
    if (from.retained && write(to).size < read(from).size)
      plan.warn(fmt::format("{} is narrowed to fit {}", name, type));
  }

  /// A preset gets back the WORD that it was given.
  void to_counter_word(const Item& from, const Item& to, const std::string& name) {
    if (to.type["counter_wraps"]) return plan.copy(read(from), write(to).offset);
    if (from.retained)
      plan.warn_if_negative(read(from), fmt::format("{} is narrowed to fit WORD", name));
    resize(from, to, name);
  }

  /// The least and the greatest value of an integer.
  static std::pair<Integer, Integer> range_of(const Item& item) {
    if (!item.type.contains("range")) return {storage_of(item).low, storage_of(item).high};
    return {number_of(item, item.type["range"].at(0)), number_of(item, item.type["range"].at(1))};
  }

  /// A layout has the bits of a type's numbers as those of a LINT.
  static Integer number_of(const Item& item, const json& number) {
    const auto bits = number.get<std::int64_t>();
    return storage_of(item).low < 0 ? Integer{bits} : Integer{static_cast<std::uint64_t>(bits)};
  }

  void resize(const Item& from, const Item& to, const std::string& name) {
    const Type* source = &storage_of(from);
    const Type* target = &storage_of(to);
    const auto has = target->is_integer() ? range_of(to) : std::pair<Integer, Integer>();
    // Clamping would turn on bits that were off.
    const bool keeps_bits = (source->is(Kind::bits) || target->is(Kind::bits)) &&
                            source->is_integer() && target->is_integer() &&
                            !to.type.contains("range") && !to.type.contains("counter_wraps") &&
                            !from.type.contains("counter_wraps");
    // Any other kind of value is the same in each of its types.
    const auto same = [source, target](ByteView before, ByteSpan after) {
      const Constant value = load(*source, before);
      store(*target, value, after);
      return load(*target, after).integer == value.integer;
    };
    const CarryPlan::Conversion fit =
        source->is_number() ? fit_number(*source, *target, has, keeps_bits) : same;
    const auto type = to.type.at("name").get<std::string>();
    plan.convert(read(from), write(to), fit,
                 from.retained ? fmt::format("{} was narrowed to fit {}", name, type) : "");
    bool narrower = target->size < source->size;
    if (source->is_integer() != target->is_integer()) {
      narrower = source->is_real() || target->size <= source->size;
    } else if (source->is_integer()) {
      narrower = has.first > range_of(from).first || has.second < range_of(from).second;
    }
    if (from.retained && narrower) plan.warn(fmt::format("{} is narrowed to fit {}", name, type));
  }

  /// Goes by the value's name, since its number may have changed. One with no name stays.
  void enumerator(const Item& from, const Item& to, const std::string& name) {
    const Type* source = &storage_of(from);
    const Type* target = &storage_of(to);
    const auto type = to.type.at("name").get<std::string>();
    // A running machine must not go to its first state unannounced, retained or not. A rename
    // cannot be told from a replacement, so neither keeps the number.
    bool is_related = upper(type) == upper(from.type.at("name").get<std::string>());
    for (const auto& entry : from.type["values"].items())
      is_related = is_related || to.type["values"].contains(entry.key());
    const bool is_missed = from.retained || (is_related && !name.empty());
    std::map<Integer, std::optional<Integer>> numbers;
    for (const auto& entry : from.type["values"].items()) {
      std::optional<Integer>& number = numbers[number_of(from, entry.value())];
      if (to.type["values"].contains(entry.key())) {
        if (!number) number = number_of(to, to.type["values"][entry.key()]);
      } else if (is_missed) {
        plan.warn(
            fmt::format("{} is dropped if it is {}, which {} lacks", name, entry.key(), type));
      }
    }
    if (from.retained && (target->low > source->low || target->high < source->high))
      plan.warn(fmt::format("{} is narrowed to fit {}", name, type));
    plan.convert(
        read(from), write(to), renumber(*source, *target, numbers),
        is_missed ? fmt::format("{} was dropped: {} no longer has its value", name, type) : "");
  }

  const json& old_layout_;
  const json& new_layout_;
  const json& old_types_;
  const json& new_types_;
  std::size_t old_bytes_;
  std::size_t new_bytes_;
  Carry carry_;
  bool same_layout_;
  /// Of the variable being carried. The address of a member gets its value from that member, and a
  /// renewed variable keeps its initial one.
  bool is_passed_over_ = false;
  std::uint32_t width_ = 0;
  /// Some array keeps its elements by their numbers.
  bool carries_by_number_ = false;
  LocatedMoves located_;
  std::set<std::string> lasting_in_outs_;
  /// See with_dropped_notes.
  std::set<std::string> dropped_;
  OutsideWrites old_writes_;
  /// Those of the new program.
  OutsideWrites added_writes_;
  /// Those of the old program, by the place that their instance has now.
  OutsideWrites earlier_writes_;
  struct Kept {
    std::size_t from;
    std::size_t to;
    std::string name;
  };
  /// Each value that is carried, as long as `added_writes_` has any.
  std::map<std::size_t, Kept> kept_by_end_;
  /// Of the arrays around the value that is being carried.
  std::vector<Repeat> repeats_;
  /// Kept only for `moves_between`.
  std::optional<std::vector<Move>> moves_;
  /// Those of the members, for each pair of an old type and a new one.
  std::map<std::pair<const json*, const json*>, Successors> successors_;
  std::map<std::pair<const json*, const json*>, bool> keeps_bytes_;
  std::vector<std::tuple<Item, Item, std::string>> references_;
};

}  // namespace

CarryPlan CarryPlan::between(const std::string& old_layout, std::size_t old_bytes,
                             const std::string& new_layout, std::size_t new_bytes, Carry carry,
                             ByteView initial) {
  try {
    json from = json::parse(old_layout);
    json to = new_layout == old_layout ? from : json::parse(new_layout);
    if (from.at("version") != kLayoutVersion) {
      throw InputError(fmt::format("a saved layout has version {}, and this vplc reads version {}",
                                   from["version"].dump(), kLayoutVersion));
    }
    std::vector<Piece> unlinked = take_link_notes(from);
    take_link_notes(to);
    std::vector<RunCopy> copies = take_run_copies(from, old_bytes);
    take_run_copies(to, new_bytes);
    const bool same_layout = are_alike(from, to);
    CarriedWires wires(from, to);
    if (same_layout && !from.contains("declared")) {
      from = to;
      from["declared"].erase("notes");
    }
    from = unfold(std::move(from));
    to = unfold(std::move(to));
    Carrier carrier(from, old_bytes, to, new_bytes, carry, same_layout);
    carrier.wires = std::move(wires);
    if (carry == Carry::retained_only) carrier.replaced = std::move(unlinked);
    carrier.variables();
    carrier.check_added_instances();
    carrier.check_entered_instances(initial);
    if (carry == Carry::everything) {
      carry_scan_count(from, to, carrier.plan);
      std::vector<RemovedStep> steps = find_removed_steps(from, carrier.kept_steps);
      add_tags(from, carrier.in_the_way);
      std::ranges::move(carrier.in_the_way, std::back_inserter(steps));
      carrier.plan.remove_steps(std::move(steps));
    } else {
      restart_broken_charts(from, carrier.kept_steps, new_bytes, carrier.plan);
    }
    carrier.move_references();
    for (const Piece& piece : carrier.replaced) carrier.plan.replace(piece);
    carrier.plan.end_variables();
    carrier.wires.mirror(carrier.plan);
    carrier.plan.undo_half_runs(std::move(copies), carry);
    return std::move(carrier.plan);
  } catch (const json::exception& error) {
    throw InputError(fmt::format("a saved layout is damaged: {}", error.what()));
  }
}

}  // namespace vplc::st
