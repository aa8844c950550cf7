#include "client/token_list.hpp"

#include <fmt/format.h>
#include <fnmatch.h>
#include <sodium.h>
#include <strings.h>

#include <algorithm>
#include <nlohmann/json.hpp>

#include "base/error.hpp"
#include "base/file.hpp"
#include "client/limits.hpp"
#include "os/synced_file.hpp"
#include "st/program.hpp"

namespace vplc::client {
namespace {

using Json = nlohmann::json;
using Secret = std::array<std::uint8_t, 32>;

constexpr std::string_view kPrefix = "vplc_";
constexpr std::size_t kMaxHolderBytes = 64;

std::string to_hex(const Secret& bytes) {
  return fmt::format("{:02x}", fmt::join(bytes, ""));
}

bool is_made_of(std::string_view text, std::string_view signs) {
  return !text.empty() && std::ranges::all_of(text, [&](unsigned char letter) {
    return std::isalnum(letter) != 0 || signs.find(static_cast<char>(letter)) != signs.npos;
  });
}

std::optional<st::Tag> tag_in(const st::Program& program, std::string_view name) {
  try {
    return program.find_tag_quickly(name);
  } catch (const InputError&) {
    return std::nullopt;
  }
}

/// A name that is no tag passes, so that the write's answer says so.
bool lies_within(const st::Program& program, std::string_view listed, std::string_view name) {
  const std::optional<st::Tag> tag = tag_in(program, name);
  if (listed == "*" || !tag) return true;
  const std::optional<st::Tag> whole = tag_in(program, listed);
  return whole && whole->region.offset <= tag->region.offset &&
         tag->region.end() <= whole->region.end() && (!whole->bit || whole->bit == tag->bit);
}

bool covers_tag(std::string_view listed, std::string_view tag) {
  if (listed == "*") return true;
  if (tag.size() < listed.size() || strncasecmp(tag.data(), listed.data(), listed.size()) != 0) {
    return false;
  }
  return tag.size() == listed.size() || tag[listed.size()] == '.' || tag[listed.size()] == '[';
}

std::vector<std::size_t> ends_of_controller(std::string_view pattern) {
  const char sign = pattern.find('/') != pattern.npos ? '/' : '.';
  std::vector<std::size_t> ends;
  for (auto at = pattern.find(sign); at != pattern.npos; at = pattern.find(sign, at + 1))
    ends.push_back(at);
  return ends;
}

/// True if that has changed `into`.
bool add_used(TokenEntry& into, const TokenEntry& other) {
  if (!other.used || (into.used && std::ranges::includes(*into.used, *other.used))) return false;
  if (!into.used) into.used.emplace();
  into.used->insert(other.used->begin(), other.used->end());
  return true;
}

bool begins_generation(const TokenList::value_type& each) {
  return each.second.grant.holder == kEveryToken;
}

void revoke_earlier_generations(TokenList& list, TokenList& changed) {
  const std::size_t generation = generation_of(list);
  Signed latest;
  for (const auto& each : list) {
    if (begins_generation(each) && each.second.issued.time >= latest.time)
      latest = each.second.issued;
  }
  for (auto& [digest, entry] : list) {
    if (entry.revoked || entry.generation >= generation) continue;
    entry.revoked = latest;
    changed[digest] = entry;
  }
}

Json describe(const Signed& step) {
  return {{"time", step.time}, {"by", step.by}};
}

Signed signed_of(const Json& json) {
  return {json.at("time"), json.at("by")};
}

}  // namespace

bool Grant::has(Role role) const {
  switch (role) {
    case Role::read:
      return true;
    case Role::write:
      return operates || !writes.empty();
    case Role::operate:
      return operates;
    case Role::deploy:
      return deploys;
    case Role::administer:
      return administers;
  }
  return false;
}

bool Grant::may_write(const std::string& controller, std::string_view tag,
                      const st::Program* program) const {
  const auto covers = [&](std::string_view listed) {
    return covers_tag(listed, tag) && (program == nullptr || lies_within(*program, listed, tag));
  };
  return operates || std::ranges::any_of(writes, [&](const std::string& pattern) {
           return std::ranges::any_of(tags_of(pattern, controller), covers);
         });
}

std::string Grant::describe() const {
  std::string text = "read";
  if (!writes.empty()) text += ", write";
  for (const std::string& pattern : writes) text += ' ' + as_typed(pattern);
  return text + (operates ? ", operate" : "") + (deploys ? ", deploy" : "");
}

void check(const Grant& grant) {
  // The plant's own two go by the names of their files.
  if (!is_made_of(grant.holder, "-_.@") || grant.holder.size() > kMaxHolderBytes ||
      grant.holder.ends_with(".token")) {
    throw InputError(
        fmt::format("a holder's name is 1 to {} letters, digits and - _ . @, and does not end in "
                    ".token",
                    kMaxHolderBytes));
  }
  for (const std::string_view pattern : grant.writes) {
    const std::size_t dot = pattern.find_last_of("./");
    const std::string_view last = dot == pattern.npos ? "" : pattern.substr(dot + 1);
    if (!is_made_of(pattern.substr(0, pattern.find_first_of("./")), "-_*") ||
        std::ranges::count(pattern, '/') > 1 || !is_made_of(pattern, "-_*./[],:") ||
        (last != "*" && !is_made_of(last, "_[],-:"))) {
      throw InputError(fmt::format(
          "'{}' is not CONTROLLER.TAG, such as filler.Speed, line01-*.Recipe or filler.*",
          pattern));
    }
  }
}

std::vector<std::string_view> tags_of(const std::string& pattern, const std::string& controller) {
  std::vector<std::string_view> tags;
  for (const std::size_t dot : ends_of_controller(pattern)) {
    if (fnmatch(pattern.substr(0, dot).c_str(), controller.c_str(), 0) != 0) continue;
    tags.push_back(std::string_view(pattern).substr(dot + 1));
  }
  return tags;
}

std::vector<std::string> splits_of(const std::string& pattern) {
  std::vector<std::string> splits;
  for (const std::size_t end : ends_of_controller(pattern)) splits.emplace_back(pattern)[end] = '/';
  return splits;
}

std::string as_typed(std::string pattern) {
  if (const auto first = pattern.find_first_of("./"); first != pattern.npos) pattern[first] = '.';
  return pattern;
}

std::string new_token() {
  VPLC_INVARIANT(sodium_init() >= 0);
  Secret secret;
  randombytes_buf(secret.data(), secret.size());
  return std::string(kPrefix) + to_hex(secret);
}

bool is_named_token(std::string_view token) {
  return token.starts_with(kPrefix) && token.size() == kPrefix.size() + 2 * sizeof(Secret);
}

std::string digest_of_token(std::string_view token) {
  Secret digest;
  crypto_hash_sha256(digest.data(), reinterpret_cast<const std::uint8_t*>(token.data()),
                     token.size());
  return to_hex(digest);
}

std::size_t generation_of(const TokenList& list) {
  return std::ranges::count_if(list, begins_generation);
}

TokenList merge(TokenList& into, const TokenList& other) {
  TokenList changed;
  for (const auto& [digest, entry] : other) {
    const auto [own, added] = into.try_emplace(digest, entry);
    const bool revokes = entry.revoked && !own->second.revoked;
    if (revokes) own->second.revoked = entry.revoked;
    if (add_used(own->second, entry) || added || revokes) changed.insert(*own);
  }
  revoke_earlier_generations(into, changed);
  return changed;
}

std::string summary_of(const TokenList& list) {
  std::string text;
  for (const auto& [digest, entry] : list) {
    text += digest + (entry.revoked ? '-' : '+');
    if (entry.used) text += fmt::format("({})", fmt::join(*entry.used, " "));
  }
  return digest_of_token(text);
}

std::string encode(const TokenNews& news) {
  Json tokens = Json::object();
  for (const auto& [digest, entry] : news.entries) {
    Json& json = tokens[digest] = {{"holder", entry.grant.holder},
                                   {"writes", entry.grant.writes},
                                   {"operates", entry.grant.operates},
                                   {"deploys", entry.grant.deploys},
                                   {"issued", describe(entry.issued)}};
    if (entry.revoked) json["revoked"] = describe(*entry.revoked);
    if (entry.used) json["used"] = *entry.used;
    if (entry.generation > 0) json["generation"] = entry.generation;
  }
  return Json{
      {"summary", news.summary}, {"tokens", std::move(tokens)}, {"complete", news.complete},
      {"saved", news.saved},     {"blank", news.blank},         {"keepers", news.keepers},
      {"former", news.former},   {"informed", news.informed},   {"registrars", news.registrars},
      {"earlier", news.earlier}, {"in_step", news.in_step}}
      .dump(-1, ' ', false, Json::error_handler_t::replace);
}

std::optional<TokenNews> decode_token_news(std::string_view text) {
  try {
    const Json json = Json::parse(text);
    TokenNews news{.summary = json.value("summary", ""),
                   .complete = json.value("complete", false),
                   .informed = json.value("informed", false),
                   .saved = json.value("saved", false),
                   .blank = json.value("blank", false),
                   .keepers = json.value("keepers", std::set<std::string>()),
                   .former = json.value("former", std::set<std::string>()),
                   .registrars = json.value("registrars", std::set<std::string>()),
                   .earlier = json.value("earlier", std::set<std::set<std::string>>()),
                   .in_step = json.value("in_step", std::set<std::string>())};
    for (const auto& [digest, each] : json.at("tokens").items()) {
      TokenEntry& entry = news.entries[digest];
      entry.grant = {each.at("holder"), each.at("writes"), each.at("operates"), each.at("deploys")};
      if (entry.grant.holder != kEveryToken) check(entry.grant);
      entry.issued = signed_of(each.at("issued"));
      if (each.contains("revoked")) entry.revoked = signed_of(each.at("revoked"));
      if (each.contains("used")) each.at("used").get_to(entry.used.emplace());
      entry.generation = each.value("generation", std::size_t{0});
    }
    return news;
  } catch (const Json::exception&) {
    return std::nullopt;
  } catch (const InputError&) {
    return std::nullopt;
  }
}

TokenNews read_token_file(const std::filesystem::path& file) try {
  return decode_token_news(read_file(file, kMaxValueBytes)).value_or(TokenNews{.blank = true});
} catch (const InputError&) {
  return {.blank = true};
}

void write_token_file(const std::filesystem::path& file, const TokenNews& news) {
  // It holds no secret, and a host may run as another user than a command.
  replace_file(file, encode(news), os::sync_file);
  os::sync_folder(file.parent_path());
}

}  // namespace vplc::client
