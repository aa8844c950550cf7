// The named tokens of a plant. An entry is only ever added or revoked, so two copies of the list
// merge to the same result in any order, and a revocation is never undone.
#pragma once

#include <filesystem>
#include <map>
#include <optional>
#include <set>
#include <string>
#include <vector>

#include "client/role.hpp"

namespace vplc::st {
class Program;
}

namespace vplc::client {

inline constexpr std::size_t kMaxTokenListBytes = 1U << 20;
/// In a host's data folder.
inline constexpr std::string_view kTokenFile = "tokens.json";

/// Who holds a token, and what it allows besides reading.
struct Grant {
  std::string holder;
  /// Each is `CONTROLLER/TAG`. The controller may have `*` in it, and the tag may be `*`. As it is
  /// typed, and as releases before 0.7.0 stored it, it has a dot for the slash.
  std::vector<std::string> writes;
  /// Includes writing any tag.
  bool operates = false;
  bool deploys = false;
  bool administers = false;

  /// For `write`, whether it may write anything at all.
  [[nodiscard]] bool has(Role role) const;
  /// A listed tag covers its members and elements.
  /// By the names alone, unless the controller's `program` is given: `Conveyor.Speed` may be no
  /// part of the variable `Conveyor`, but a variable of that PROGRAM.
  [[nodiscard]] bool may_write(const std::string& controller, std::string_view tag,
                               const st::Program* program = nullptr) const;
  /// Such as "read, write filler.Speed, deploy".
  [[nodiscard]] std::string describe() const;
};

/// Throws InputError if the holder's name or a pattern is malformed.
void check(const Grant& grant);
/// The tag's part of a pattern in Grant::writes, for each way to split it that covers this
/// controller. One with a slash has only one.
std::vector<std::string_view> tags_of(const std::string& pattern, const std::string& controller);
/// The pattern with a slash at each place where the controller's name may end. Controllers and tags
/// both may have dots in their names.
std::vector<std::string> splits_of(const std::string& pattern);
/// With a dot for the slash, unless the controller's name has one.
std::string as_typed(std::string pattern);

struct Signed {
  std::string time;
  std::string by;
};

struct TokenEntry {
  Grant grant;
  Signed issued;
  std::optional<Signed> revoked;
  /// The `generation_of` the list that it was issued into.
  std::size_t generation = 0;
  /// The signatures for this token that were in use when it was revoked. All others are void.
  std::optional<std::set<std::string>> used;
};

/// By `digest_of_token`. It holds no secret.
using TokenList = std::map<std::string, TokenEntry>;

/// The holder of an entry that `vplc token trust` adds, which begins a generation. It revokes every
/// token that was issued without knowing of it, so a token must always be sent with these entries.
inline constexpr std::string_view kEveryToken = "every.token";
/// The number of such entries. Two that were made apart both count, so neither spares the other's
/// tokens.
std::size_t generation_of(const TokenList& list);

std::string new_token();
/// By its form alone.
bool is_named_token(std::string_view token);
std::string digest_of_token(std::string_view token);

/// Also revokes the tokens of earlier generations. Returns the entries that it added or changed.
TokenList merge(TokenList& into, const TokenList& other);
/// Equal for lists that have the same tokens and the same revocations.
std::string summary_of(const TokenList& list);

/// What two parties tell each other of their lists. A host keeps one on disk, too.
struct TokenNews {
  /// Of the sender's whole list. If it is the same as the receiver's, no entries come back.
  std::string summary;
  TokenList entries;
  /// From a host: it has caught up since it started. To a host: it is to take that for granted.
  bool complete = false;
  /// From a host: it has read the revocations in etcd since it started and the registrars changed.
  bool informed = false;
  /// From a host: its disk has the list.
  bool saved = false;
  /// From a host: it has found no list on its disk, and has not caught up since.
  bool blank = false;
  /// From a host: those that it has seen with a list on their disks. If one is blank, it lost that.
  std::set<std::string> keepers;
  /// From a host that had caught up when the registrars changed, and has not since: the old ones.
  std::set<std::string> former;
  /// From a host: the registrars of its revision. Release 0.8.0 gives none.
  std::set<std::string> registrars;
  /// From a host: see laggards.hpp. Other registrars, by which enough hosts may still go.
  std::set<std::set<std::string>> earlier;
  /// With those: the hosts that are known to go by `registrars`.
  std::set<std::string> in_step;
};

std::string encode(const TokenNews& news);
/// Nothing for a text of another shape.
std::optional<TokenNews> decode_token_news(std::string_view text);

/// A file that is missing or damaged reads as `blank`.
TokenNews read_token_file(const std::filesystem::path& file);
/// Stores it durably. Throws std::system_error.
void write_token_file(const std::filesystem::path& file, const TokenNews& news);

}  // namespace vplc::client
