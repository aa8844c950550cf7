#include <fmt/ranges.h>

#include <algorithm>
#include <numeric>
#include <thread>

#include "base/error.hpp"
#include "base/utc.hpp"
#include "cli/survey.hpp"
#include "cli/table.hpp"
#include "client/credentials.hpp"
#include "client/laggards.hpp"
#include "client/limits.hpp"
#include "client/token_round.hpp"
#include "deploy/archive/revocations.hpp"
#include "deploy/rollout/used_signatures.hpp"
#include "os/clock.hpp"

namespace vplc::cli {
namespace {

using namespace std::chrono_literals;
using client::TokenNews;

constexpr Duration kRoundTimeout = 3s;
/// Once enough hosts have answered. It is quicker to wait out the lease of one that has not by
/// then.
constexpr Duration kTimeForTheRest = 500ms;
/// For hosts whose clocks run slow.
constexpr Duration kLeaseMargin = 100ms;
constexpr std::string_view kNoSuchController = "the plant has no such controller";

std::string plant_file;
std::string action;
std::string holder;
std::string file;
std::vector<std::string> writes;
bool operates = false;
bool deploys = false;

client::Signed signed_now() {
  return {format_utc_seconds(os::calendar_now()), client::login_name()};
}

/// The list as all hosts that answer have it between them.
class Register {
 public:
  explicit Register(const plant::Plant& plant)
      : plant_(plant),
        registrars_(plant),
        credentials_(client::credentials_of(plant, plant::Access::operate)) {
    tell({.summary = summary_of(list)});
    if (round_.answers.empty()) throw std::runtime_error("no host gave its tokens: " + failures());
  }

  [[nodiscard]] bool all_answered() const { return round_.failures.empty(); }

  /// Whether any round so far has shown that `list` lacks no token that the plant has.
  [[nodiscard]] bool is_whole() const { return is_whole_; }

  [[nodiscard]] std::string failures() const {
    std::vector<std::string> each;
    for (const auto& [host, why] : round_.failures) {
      each.push_back(fmt::format("{} ({})", plant_.hosts[host].name, why));
    }
    for (const auto& [host, news] : round_.answers) {
      if (!news.saved) each.push_back(plant_.hosts[host].name + " (its disk refuses)");
    }
    return fmt::to_string(fmt::join(each, ", "));
  }

  /// True once most hosts have saved these entries of it, and no host can still go without them.
  bool spread(const client::TokenList& entries, bool as_complete = false) {
    const auto saved_by_most = [&] {
      tell({.summary = summary_of(list), .entries = entries, .complete = as_complete});
      return round_.count(registrars_, &TokenNews::saved) >= registrars_.to_save();
    };
    if (!saved_by_most()) return false;
    if (all_answered()) return true;
    std::this_thread::sleep_for(client::kTokenLease + kLeaseMargin);
    return saved_by_most();
  }

  /// As `spread`, for revocations. Throws if etcd lacks them, once the hosts have been told.
  bool spread_revoked(const client::TokenList& entries, bool as_complete = false) {
    // The hosts refuse the token at once, however long etcd takes. But only what they confirm after
    // etcd has it counts, since a host may restart and read etcd meanwhile.
    if (!plant_.etcd.empty()) tell({.summary = summary_of(list), .entries = entries});
    try {
      deploy::note_in_keys_folder(plant_, list);
    } catch (const std::system_error& error) {
      fmt::print(stderr, "warning: this machine will not remember this: {}\n", error.what());
    }
    try {
      deploy::note_in_etcd(plant_, entries);
    } catch (const std::runtime_error& error) {
      throw std::runtime_error(fmt::format(
          "the hosts that answered have the revocation, but it holds for the plant only once etcd "
          "has it. Repeat this when etcd is back: {}",
          error.what()));
    }
    return spread(entries, as_complete);
  }

  void require_no_laggards() const {
    const std::set<std::string> laggards = laggards_after(round_, plant_);
    if (laggards.empty()) return;
    throw std::runtime_error(fmt::format(
        "the hosts that answered have the revocation. But {} may have missed a change of the "
        "plant's hosts, and may still take the token. Repeat this when they are back, or remove "
        "them from the plant",
        fmt::join(laggards, ", ")));
  }

  void require_most() const {
    if (round_.count(registrars_) >= registrars_.to_save()) return;
    throw std::runtime_error("most hosts must answer, and these do not: " + failures());
  }

  client::TokenList list;

 private:
  void tell(const TokenNews& news) {
    std::vector<std::uint32_t> all(plant_.hosts.size());
    std::iota(all.begin(), all.end(), 0);
    Instant give_up_at = kNever;
    round_ =
        client::tell_hosts(plant_, credentials_, all, news, kRoundTimeout, [&](const auto& so_far) {
          const Instant now = Instant::clock::now();
          if (so_far.count(registrars_) >= registrars_.to_save() &&
              (is_whole_ || shows_all(so_far)))
            give_up_at = std::min(give_up_at, now + kTimeForTheRest);
          return now >= give_up_at;
        });
    for (const auto& [host, answer] : round_.answers) merge(list, answer.entries);
    is_whole_ = is_whole_ || shows_all(round_);
  }

  [[nodiscard]] bool shows_all(const client::TokenRound& round) const {
    return round.count(registrars_) == registrars_.hosts.size() ||
           round.is_conclusive(plant_, registrars_);
  }

  const plant::Plant& plant_;
  client::Registrars registrars_;
  client::Credentials credentials_;
  client::TokenRound round_;
  bool is_whole_ = false;
};

bool is_held(const client::TokenList::value_type& each) {
  return each.second.grant.holder == holder;
}

bool is_held_and_good(const client::TokenList::value_type& each) {
  return is_held(each) && !each.second.revoked;
}

/// The holder's entries, and those that give them their generation.
client::TokenList held_in(client::TokenList list) {
  std::erase_if(list, [](const auto& each) {
    return !is_held(each) && each.second.grant.holder != client::kEveryToken;
  });
  return list;
}

/// Why no running controller has what the split pattern names. Empty if one has, or may have.
std::string lack_of(const plant::Plant& plant, const client::Client& hosts,
                    const std::string& pattern) {
  const std::string too_large = fmt::format("takes at most {}", client::kMaxTagBytes);
  std::string fault(kNoSuchController);
  for (std::uint32_t index = 0; index < plant.controllers.size(); ++index) {
    const std::string& name = plant.controllers[index].name;
    for (const std::string_view tag : client::tags_of(pattern, name)) {
      if (tag == "*") return "";
      const client::Reply reply = hosts.read(index, {std::string(tag)}, kRoundTimeout);
      if (reply.done() || reply.message.ends_with(too_large)) return "";
      if (reply.result != client::Result::bad_input) {
        fmt::print(stderr, "warning: '{}' could not be checked: {}\n", client::as_typed(pattern),
                   reply.message);
        return "";
      }
      fault = fmt::format("in {}, {}", name, reply.message);
    }
  }
  return fault;
}

/// The one way to split the pattern that names a tag. Throws InputError if there are none or more.
std::string settled(const plant::Plant& plant, const client::Client& hosts,
                    const std::string& pattern) {
  std::vector<std::string> meanings;
  std::string fault(kNoSuchController);
  for (const std::string& split : client::splits_of(pattern)) {
    const std::string lack = lack_of(plant, hosts, split);
    if (lack.empty()) meanings.push_back(split);
    if (lack != kNoSuchController) fault = lack;
  }
  if (meanings.size() == 1) return meanings.front();
  if (meanings.empty()) throw InputError(fmt::format("'{}' names no tag: {}", pattern, fault));
  throw InputError(
      fmt::format("'{}' has several meanings. End the controller's name with a slash: {}", pattern,
                  fmt::join(meanings, " or ")));
}

void issue(const plant::Plant& plant) {
  client::Grant grant{holder, writes, operates, deploys};
  check(grant);
  const client::Client client(plant, plant::Access::operate);
  for (std::string& pattern : grant.writes) pattern = settled(plant, client, pattern);
  if (file.empty()) file = holder + ".token";
  if (std::filesystem::exists(file)) throw InputError(file + " exists. Give another with --file");
  Register hosts(plant);
  hosts.require_most();
  if (std::ranges::any_of(hosts.list, is_held_and_good)) {
    throw std::runtime_error(holder + " has a token. Revoke that first");
  }
  const std::string token = client::new_token();
  client::TokenEntry& entry = hosts.list[client::digest_of_token(token)];
  entry = {.grant = grant, .issued = signed_now(), .generation = generation_of(hosts.list)};
  if (encode(TokenNews{.entries = hosts.list}).size() > client::kMaxTokenListBytes) {
    throw InputError(
        fmt::format("the list of tokens may be at most {} bytes", client::kMaxTokenListBytes));
  }
  plant::write_secret(file, token + '\n');
  if (!hosts.spread(held_in(hosts.list))) {
    std::filesystem::remove(file);
    throw std::runtime_error(fmt::format(
        "too few hosts saved it: {}. Revoke {} before you try again", hosts.failures(), holder));
  }
  fmt::print("{} may {}. The token is in {}, and nowhere else\n", holder, grant.describe(), file);
}

/// A repeat adds nothing to what an earlier command has found, since the holder may have stored
/// more since.
void void_unused_signatures(const plant::Plant& plant, Register& hosts, client::TokenList revoked) {
  std::erase_if(revoked,
                [](const auto& each) { return !each.second.grant.deploys || each.second.used; });
  try {
    // A host may take what is stored before it has heard of this, so that must count too.
    while (!revoked.empty()) {
      deploy::find_used_signatures(plant, revoked);
      if (merge(hosts.list, revoked).empty()) return;
      if (!hosts.spread_revoked(revoked))
        throw std::runtime_error("too few hosts answered: " + hosts.failures());
    }
  } catch (const std::runtime_error& error) {
    for (const auto& [digest, entry] : revoked) {
      fmt::print(stderr,
                 "warning: until you revoke {} again, they can store a revision that was signed "
                 "before: {}\n",
                 entry.grant.holder, error.what());
    }
  }
}

void revoke(const plant::Plant& plant) {
  Register hosts(plant);
  if (std::ranges::none_of(hosts.list, is_held)) {
    if (hosts.is_whole()) throw InputError(holder + " has no token");
    throw std::runtime_error(
        fmt::format("no host that answers knows {}. Not asked: {}", holder, hosts.failures()));
  }
  // A host that answers only now may know of a token that the others did not.
  for (bool more = true; more; more = std::ranges::any_of(hosts.list, is_held_and_good)) {
    for (auto& each : hosts.list) {
      if (is_held_and_good(each)) each.second.revoked = signed_now();
    }
    if (!hosts.spread_revoked(held_in(hosts.list))) {
      throw std::runtime_error(fmt::format(
          "the hosts that answered refuse the token from now on, but they are too few to speak "
          "for the plant. Repeat this when more are back: {}",
          hosts.failures()));
    }
  }
  if (!hosts.is_whole()) {
    throw std::runtime_error(fmt::format(
        "every token of {} that the answering hosts know is revoked. But they have not caught up, "
        "so there may be another. Repeat this when more are back: {}",
        holder, hosts.failures()));
  }
  void_unused_signatures(plant, hosts, held_in(hosts.list));
  hosts.require_no_laggards();
}

void list(const plant::Plant& plant) {
  const Register hosts(plant);
  std::vector<Row> rows;
  for (const auto& [digest, entry] : hosts.list) {
    const auto when = [](const client::Signed& step) { return step.time + " by " + step.by; };
    rows.push_back({entry.grant.holder, when(entry.issued),
                    entry.revoked ? when(*entry.revoked) : "-", entry.grant.describe()});
  }
  std::ranges::sort(rows);
  rows.insert(rows.begin(), {"HOLDER", "ISSUED", "REVOKED", "MAY"});
  print_table(rows);
  if (!hosts.is_whole()) {
    throw std::runtime_error("the list may be incomplete without " + hosts.failures());
  }
}

/// The hosts that answer may lack any revocation, so none of their tokens can be kept.
void trust(const plant::Plant& plant) {
  Register hosts(plant);
  hosts.require_most();
  try {
    std::ignore = deploy::noted_revocations(plant);
  } catch (const std::runtime_error& error) {
    throw std::runtime_error(
        fmt::format("nothing was changed, since this needs etcd: {}", error.what()));
  }
  const client::Signed step = signed_now();
  const client::TokenList entry{{client::digest_of_token(client::new_token()),
                                 {{std::string(client::kEveryToken)}, step, step}}};
  const client::TokenList voided = merge(hosts.list, entry);
  if (!hosts.spread_revoked(entry, true)) {
    throw std::runtime_error("too few hosts saved it. Repeat this when more are back: " +
                             hosts.failures());
  }
  void_unused_signatures(plant, hosts, voided);
  hosts.require_no_laggards();
  fmt::print("Every named token is revoked, and the hosts take new ones\n");
  for (const auto& [digest, each] : voided) {
    if (entry.contains(digest)) continue;
    fmt::print("{} had one to {}\n", each.grant.holder, each.grant.describe());
  }
}

int run() {
  const std::map<std::string, void (*)(const plant::Plant&)> actions{
      {"issue", issue}, {"revoke", revoke}, {"list", list}, {"trust", trust}};
  if (!actions.contains(action)) {
    throw InputError(fmt::format("ACTION is issue, revoke, list or trust, not '{}'", action));
  }
  if (holder.empty() == (action == "issue" || action == "revoke")) {
    throw InputError("give a HOLDER with issue and revoke, and only then");
  }
  if (action != "issue" && (operates || deploys || !writes.empty() || !file.empty())) {
    throw InputError("the options are for issue. To change a token, revoke it and issue another");
  }
  Survey survey = survey_plant(plant_file, plant::Access::operate);
  const plant::Plant& plant = survey.session->plant;
  if (survey.outdated && survey.doubt.empty() &&
      client::Registrars(plant).hosts.size() < plant.hosts.size()) {
    survey.doubt =
        "the hosts run a revision that this machine has not read, whose racks may give other "
        "registrars. Repeat this once it can get that revision";
  }
  // Most of the registrars that are known here need not be most of the plant's. A revocation is
  // worth telling them all the same.
  if (action == "issue" || action == "trust") survey.require_no_doubt();
  actions.at(action)(plant);
  survey.require_no_doubt();
  if (action == "revoke") fmt::print("No host takes the token of {} any more\n", holder);
  return kDone;
}

const Registration kToken({
    "token",
    "Issue, revoke or list the named tokens of a running plant",
    {
        plant_argument(plant_file),
        {"ACTION", &action, "issue, revoke, list, or trust, which revokes all and starts afresh",
         true},
        {"HOLDER", &holder, "Whose token: a person or a system. Every token may read"},
        {"--write", &writes, "It may write CONTROLLER.TAG, such as line01-*.BatchTarget"},
        {"--operate", &operates, "It may write any tag, force, stop, start, restore and drain"},
        {"--deploy", &deploys, "It may change programs and the description"},
        {"--file", &file, "Put the new token here, not in HOLDER.token"},
    },
    run,
});

}  // namespace
}  // namespace vplc::cli
