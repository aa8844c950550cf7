#include "mqtt/election.hpp"

#include <nlohmann/json.hpp>

#include "base/json_number.hpp"

namespace vplc::mqtt {
namespace {

using namespace std::chrono_literals;
using Json = nlohmann::json;

/// Enough to hear a node that is alive.
constexpr Duration kFirstListening = 3 * Election::kBeatEvery;
/// Longer than two counts of one death can be apart, so that only a real cut moves the node.
constexpr Duration kBetterFor = 5s;
constexpr Duration kUnheardAfter = 5s;

}  // namespace

std::string encode(const Word& word) {
  return Json{{"claim", word.claim},  {"host", word.host},
              {"bdSeq", word.number}, {"sent", word.sent.time_since_epoch().count()},
              {"reach", word.reach},  {"challenge", word.challenge}}
      .dump();
}

std::optional<Word> decode_word(std::string_view text) {
  try {
    const Json json = Json::parse(text);
    return Word{json.at("claim"),
                json.at("host"),
                whole_number(json.at("bdSeq")),
                Instant(Duration(whole_number(json.at("sent")).get<Duration::rep>())),
                whole_number(json.at("reach")),
                json.at("challenge")};
  } catch (const Json::exception&) {
    return std::nullopt;
  }
}

void Election::listen(Instant now) {
  claim_.reset();
  claim_at_ = now + kFirstListening;
  unheard_since_ = kNever;
}

void Election::hear(const Word& word, bool retained, Instant now) {
  if (retained) {
    if (!number_) number_ = word.number;
    return;
  }
  if (word.host == host_) {
    unheard_since_ = kNever;
    // One that it made before a freeze may have been overtaken in a way that it has yet to read.
    if (claim_ && word.sent == claim_->sent && now < word.sent + kSilence) {
      elected_ = true;
      number_ = word.number;
      beat_at_ = now;
      claim_.reset();
      echoed_.reset();
    }
    if (!word.claim && word.number == number_) echoed_ = std::min(word.sent, now);
    return;
  }
  if (!word.claim && !(elected_ && echoed_)) others_lease_end_ = now + kLease;
  if (elected_) {
    // A claim may come late, from a host that was cut off and has heard better since. One that wins
    // says so at once.
    if (word.claim || word.number != static_cast<std::uint8_t>(number() + 1)) return;
    others_lease_end_ = now + kLease;
    elected_ = false;
  }
  if (claim_ && (word.claim || !claim_->challenge)) claim_.reset();
  number_ = word.number;
  claim_at_ = now + kSilence;
  node_reach_ = word.claim ? 0 : word.reach;
}

void Election::hear_death(std::uint8_t number, Instant now) {
  if (!elected_ && !claim_ && number == number_ && now >= rest_until_) claim_at_ = now;
}

void Election::resign(Instant now, Duration rest) {
  if (!elected_) return;
  elected_ = false;
  claim_at_ = rest_until_ = now + rest;
}

Instant Election::lease_end(Instant now) const {
  return elected_ && echoed_ && now >= others_lease_end_ ? *echoed_ + kLease : Instant::min();
}

bool Election::wants_to_claim(Instant now, std::uint32_t reach) {
  better_since_ = node_reach_ != 0 && reach > node_reach_ ? std::min(better_since_, now) : kNever;
  if (now < rest_until_) return false;
  return now >= claim_at_ ||
         (!claim_ && better_since_ != kNever && now >= better_since_ + kBetterFor);
}

std::optional<Word> Election::speak(Instant now, std::uint32_t reach) {
  if (elected_ ? now < beat_at_ : !wants_to_claim(now, reach)) return std::nullopt;
  unheard_since_ = std::min(unheard_since_, now);
  if (elected_) {
    beat_at_ = now + kBeatEvery;
    return Word{.host = host_, .number = number(), .sent = now, .reach = reach};
  }
  claim_ = Word{.claim = true,
                .host = host_,
                .number = static_cast<std::uint8_t>(number_ ? *number_ + 1 : 0),
                .sent = now,
                .challenge = now < claim_at_};
  claim_at_ = now + kSilence;
  better_since_ = kNever;
  node_reach_ = 0;
  return claim_;
}

bool Election::unheard(Instant now) const {
  return unheard_since_ != kNever && now > unheard_since_ + kUnheardAfter;
}

}  // namespace vplc::mqtt
