#include "client/token_pact.hpp"

#include <gmock/gmock.h>

#include <random>

namespace vplc::client {
namespace {

using namespace std::chrono_literals;

/// Three registrars that compare as api::TokenKeeper does, with every message open to delay. A
/// revocation is a number.
class Trio {
 public:
  struct Comparison {
    Instant began;
    /// As they were then.
    TokenNews own;
    std::set<int> counted;
    TokenRound round;
    std::set<int> entries;
  };

  struct Host {
    TokenNews own{.complete = true, .saved = true};
    PactKeeper pacts;
    std::set<int> list;
    std::array<std::optional<Comparison>, 2> open;
  };

  void begin(std::uint32_t host, std::size_t slot) {
    now += 1ms;
    hosts[host].open[slot] = {.began = now, .own = hosts[host].own, .counted = counted};
  }

  void ask(std::uint32_t host, std::size_t slot, std::uint32_t other) {
    std::optional<Comparison>& open = hosts[host].open[slot];
    if (!open || other == host || open->round.answers.contains(other)) return;
    open->round.answers[other] = hosts[other].own;
    open->entries.insert(hosts[other].list.begin(), hosts[other].list.end());
  }

  /// Whether the host takes named tokens by it.
  bool finish(std::uint32_t index, std::size_t slot) {
    Host& host = hosts[index];
    const std::optional<Comparison> open = std::exchange(host.open[slot], std::nullopt);
    if (!open) return false;
    host.list.insert(open->entries.begin(), open->entries.end());
    const PactKeeper::Comparison comparison{plant_,      registrars_, index,
                                            open->round, open->began, true};
    host.pacts.hear(comparison, now, host.own);
    TokenRound all = open->round;
    all.answers[index] = open->own;
    if (!all.is_conclusive(plant_, registrars_)) {
      if (!PactKeeper::vouches_for(comparison)) return false;
      ++vouched;
    }
    EXPECT_THAT(host.list, testing::IsSupersetOf(open->counted));
    return host.own.complete = true;
  }

  bool compare(std::uint32_t host, const std::vector<std::uint32_t>& others) {
    begin(host, 0);
    for (const std::uint32_t other : others) ask(host, 0, other);
    return finish(host, 0);
  }

  bool revoke(const std::vector<std::uint32_t>& reached) {
    TokenRound round;
    ++last_;
    for (const std::uint32_t host : reached) {
      hosts[host].list.insert(last_);
      round.answers[host] = hosts[host].own;
    }
    if (!round.confirms(plant_, registrars_)) return false;
    return counted.insert(last_).second;
  }

  /// Its disk keeps only what counts and no other has.
  void restart(std::uint32_t host) {
    std::set<int> kept = counted;
    for (const std::uint32_t other : {(host + 1) % 3, (host + 2) % 3}) {
      for (const int each : hosts[other].list) kept.erase(each);
    }
    hosts[host] = {.own = {.saved = true}, .list = kept};
  }

  void outlive_the_third() {
    for (int turn = 0; turn < 4; ++turn, now += kSilenceBeforePact) {
      compare(0, {1});
      compare(1, {0});
    }
  }

  Instant now;
  std::array<Host, 3> hosts;
  std::set<int> counted;
  int vouched = 0;

 private:
  plant::Plant plant_{.hosts = {{.name = "a"}, {.name = "b"}, {.name = "c"}}};
  Registrars registrars_{plant_};
  int last_ = 0;
};

TEST(TokenPact, TwoThatHaveOutlivedTheThirdRestartInTurn) {
  Trio trio;
  for (const std::uint32_t host : {1U, 0U, 1U}) {
    trio.outlive_the_third();
    EXPECT_TRUE(trio.revoke({0, 1}));
    trio.restart(host);
    EXPECT_TRUE(trio.compare(host, {1 - host}));
  }
}

TEST(TokenPact, AShortSilenceMakesNone) {
  Trio trio;
  for (int turn = 0; turn < 4; ++turn, trio.now += 2s) {
    trio.compare(0, {1});
    trio.compare(1, {0});
  }
  EXPECT_TRUE(trio.revoke({1, 2}));
  trio.restart(1);
  EXPECT_FALSE(trio.compare(1, {0}));
}

TEST(TokenPact, NothingCountsWithoutEitherUntilTheThirdIsHeardAgain) {
  Trio trio;
  trio.outlive_the_third();
  EXPECT_FALSE(trio.revoke({1, 2}));
  trio.restart(1);
  EXPECT_FALSE(trio.revoke({1, 2}));
  trio.compare(1, {0});
  EXPECT_FALSE(trio.revoke({1, 2}));
  trio.compare(0, {1, 2});
  trio.compare(1, {0, 2});
  EXPECT_TRUE(trio.revoke({1, 2}));
}

TEST(TokenPact, AnAnswerFromBeforeTheOfferReleasesNobody) {
  Trio trio;
  trio.begin(1, 1);
  trio.ask(1, 1, 0);
  trio.outlive_the_third();
  trio.finish(1, 1);
  EXPECT_FALSE(trio.revoke({1, 2}));
}

TEST(TokenPact, TwoThatAreCutFromEachOtherDoNotBothVouchForTheThird) {
  Trio trio;
  for (int turn = 0; turn < 4; ++turn, trio.now += kSilenceBeforePact) {
    trio.compare(0, {1});
    trio.compare(2, {1});
    trio.compare(1, {0, 2});
  }
  trio.restart(1);
  EXPECT_FALSE(trio.compare(1, {2}));
}

TEST(TokenPact, NoHistoryLosesARevocation) {
  int vouched = 0;
  for (unsigned seed = 0; seed < 2000 && !HasFailure(); ++seed) {
    SCOPED_TRACE(seed);
    std::mt19937 random(seed);
    Trio trio;
    // A bit for each host that asks, and each that it asks.
    std::uint32_t cuts = 0;
    for (int step = 0; step < 600; ++step) {
      const std::uint32_t host = random() % 3;
      const std::size_t slot = random() % 2;
      const std::uint32_t roll = random() % 100;
      trio.now += 1s;
      if (roll < 3) {
        cuts = random();
      } else if (roll < 6) {
        trio.restart(host);
      } else if (roll < 12) {
        trio.revoke({host, (host + 1) % 3});
      } else if (trio.hosts[host].open[slot]) {
        // One of its two threads is slow.
        if (slot == 0 || roll < 30) trio.finish(host, slot);
      } else {
        trio.begin(host, slot);
        for (const std::uint32_t other : {0U, 1U, 2U}) {
          if ((cuts >> (3 * host + other) & 1U) == 0) trio.ask(host, slot, other);
        }
      }
    }
    vouched += trio.vouched;
  }
  EXPECT_GT(vouched, 100);
}

}  // namespace
}  // namespace vplc::client
