// The ends of a program's links to other controllers. What the runtime must remember of them lies
// behind the variables in the program's own image, so it is replicated, undone and recorded with
// them, and starts afresh with each run.
#pragma once

#include "st/program.hpp"

namespace vplc::st {

/// Where a variable lies. A link carries a BOOL as one byte, even if it is a bit at either end.
struct LinkEnd {
  Region region;
  std::uint8_t mask = 0xff;

  bool operator==(const LinkEnd&) const = default;
};

/// A variable that other controllers may ask for.
struct Outlet {
  /// Of its name and type, so that ends which disagree never meet.
  std::uint64_t key = 0;
  LinkEnd end;
  /// It offers another outlet's variable under a second key, and is no part of the program's id.
  bool is_alias = false;
  /// If it is what a Logix message writes: the BOOL that the first such message sets.
  std::optional<LinkEnd> sent;

  /// No message has written it yet, so it has no value to give. One that is not 0 has been written,
  /// by a client or by a program that had no such BOOL.
  [[nodiscard]] bool is_unsent(ByteView image) const;
};

enum class InletState : std::uint8_t {
  /// The link has given no value in this run. A vital one also comes back to this if its sender
  /// lacks the variable.
  unheard,
  behind,
  /// The variable has the value of the scan in its feed's note.
  current,
};

/// A variable that follows another controller's.
struct Inlet {
  /// That of the sender's Outlet.
  std::uint64_t key = 0;
  /// The variable's name.
  std::string name;
  /// Of that name and the type. It tells which inlet of another program this one succeeds.
  std::uint64_t own_key = 0;
  LinkEnd end;
  std::optional<LinkEnd> valid;
  std::string valid_name;
  /// What it gets while it is not valid. Empty: it keeps its value.
  Bytes substitute;
  /// What it gets while it is InletState::unheard. Empty: the same.
  Bytes initial;
  /// The age up to which a value is valid.
  Duration watchdog{};
  /// The program could not tell that the value is old, so it must not run without it.
  bool vital = false;
  /// The place of its InletState. `with_links` fills it in.
  std::uint32_t state_at = 0;
  /// The place of the variable XOR what the link gave it, as the last scan left them. It is zero
  /// unless something overwrites the variable. `with_links` fills it in.
  std::uint32_t difference_at = 0;

  /// The program could not tell its own declared value from the sender's.
  [[nodiscard]] bool is_needed_to_start() const {
    return !valid && substitute.empty() && initial.empty();
  }
  /// What the description gives it in a state that is not valid. Empty: it keeps its value.
  [[nodiscard]] const Bytes& stated_for(InletState state) const {
    return substitute.empty() && state == InletState::unheard ? initial : substitute;
  }
};

inline constexpr std::uint32_t kFeedNoteBytes = 40;

/// All links from one sender. Their values come together, from one scan.
struct Feed {
  std::string name;
  std::uint32_t sender = 0;
  /// The sender's.
  Duration period{};
  /// If sender and receiver wait for each other by vital links, how many controllers do. Else 0.
  /// See plant/description/link_rings.hpp.
  std::uint32_t ring = 0;
  /// Those that share a `valid` stand together.
  std::vector<Inlet> inlets;
  /// The place of its replica::FeedNote. `with_links` fills it in.
  std::uint32_t note_at = 0;
};

struct Links {
  std::vector<Outlet> outlets;
  std::vector<Feed> feeds;

  /// Null if there is none.
  [[nodiscard]] const Outlet* find_outlet(std::uint64_t key) const;
};

/// The senders of the feeds whose bits are set.
std::vector<std::string> senders_of(const Program& program, std::uint64_t feeds);

/// The feed that writes all of that variable, or null.
const Feed* feed_of(const Program& program, const Tag& tag);
/// The name of a variable that a link writes and that has any of those bits, or null.
const std::string* linked_within(const Program& program, const LinkEnd& bits);

LinkEnd link_end_of(const Tag& tag);
/// Equal for two types only if a link may join them: same layout, ranges and names of members.
std::string link_type_of(const Tag& tag);
/// `path` is as the description has it, in any letter case.
std::uint64_t link_key_of(std::string_view path, const Tag& tag);
/// The same, unless an enumeration bounds an array: then it also covers the names of the elements.
/// A sender offers both keys under any rules, so that a change of the rules breaks no link.
std::uint64_t named_key_of(std::string_view path, const Tag& tag);
/// The key that a receiver asks for, which is the named one from the rules of 0.9 on.
std::uint64_t wanted_key_of(const Program& receiver, std::string_view path, const Tag& tag);
/// Whether a sender with that tag at `path` has a value for the key.
bool offers_key(std::string_view path, const Tag& tag, std::uint64_t key);

/// The same program with a longer image and another fingerprint. Throws InputError if that image is
/// too long.
std::shared_ptr<const Program> with_links(const std::shared_ptr<const Program>& program,
                                          Links links);
/// What the retained variables and flags of links hold while those are not valid.
std::vector<Piece> retained_while_unlinked(const Program& program, const Links& links);
/// Adds what an online change keeps of the links that stay. Both programs must have links.
void carry_links(const Program& from, const Program& to, CarryPlan& plan);
/// Adds what becomes of the links that go: their flags are FALSE, and their variables have their
/// substitutes, as while they were not valid.
void end_links(const Links& from, const Program& to, CarryPlan& plan);

}  // namespace vplc::st
