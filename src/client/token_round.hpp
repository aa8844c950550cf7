// One exchange of the list of named tokens with a plant's hosts, and the numbers that make a
// revocation hold. journal/access.md has the reasoning.
#pragma once

#include <functional>

#include "client/token_list.hpp"
#include "client/transport.hpp"

namespace vplc::client {

/// A host takes named tokens for this long after it began to compare its list with enough others.
inline constexpr Duration kTokenLease = std::chrono::seconds(2);

/// The hosts whose lists count: up to seven, taken from the racks in turn. So a comparison costs
/// the same in a plant of any size.
struct Registrars {
  explicit Registrars(const plant::Plant& plant);
  /// Those of an earlier description. Only the ones that `plant` still has are among `hosts`.
  Registrars(const plant::Plant& plant, std::set<std::string> earlier);

  [[nodiscard]] bool include(std::uint32_t host) const;
  /// A change counts once so many have saved it.
  [[nodiscard]] std::size_t to_save() const { return names.size() / 2 + 1; }
  /// Any so many include one of those.
  [[nodiscard]] std::size_t to_ask() const { return names.size() - to_save() + 1; }

  std::vector<std::uint32_t> hosts;
  std::set<std::string> names;
};

struct TokenRound {
  /// By host.
  std::map<std::uint32_t, TokenNews> answers;
  /// By host, why it gave none.
  std::map<std::uint32_t, std::string> failures;

  /// With no `flag`, all of them that answered.
  [[nodiscard]] std::size_t count(const Registrars& among, bool TokenNews::*flag = nullptr) const;
  /// Whether the answers between them hold every change that has counted.
  [[nodiscard]] bool is_conclusive(const plant::Plant& plant, const Registrars& registrars) const;
  /// Whether they also do so for all other registrars that some answer goes by. Those may be of a
  /// later revision, and a revocation may have counted among them.
  [[nodiscard]] bool is_conclusive_for_all(const plant::Plant& plant,
                                           const Registrars& registrars) const;
};

/// Tells those hosts, and waits until all have answered, `enough` says so, or `timeout`.
TokenRound tell_hosts(const plant::Plant& plant, const Credentials& credentials,
                      const std::vector<std::uint32_t>& hosts, const TokenNews& news,
                      Duration timeout, const std::function<bool(const TokenRound&)>& enough = {});

}  // namespace vplc::client
