#include "client/change_id.hpp"

#include <fmt/core.h>
#include <sodium.h>

#include <charconv>
#include <cstring>
#include <random>

#include "base/error.hpp"
#include "replica/calls/request.hpp"
#include "replica/calls/stop_order.hpp"

namespace vplc::client {
namespace {

constexpr std::string_view kPrefix = "vplc-";

/// `source` is the path that gives out the id. The check digits at the end are no secret: they only
/// tell an id from one that is mistyped, made up or meant for another controller.
std::string text_of(const ChangeId& id, const std::string& source) {
  const std::string text =
      fmt::format("{}{:016x}{:016x}{:08x}", kPrefix, id.nonce, id.anchor, id.stop_mark);
  return fmt::format("{}{:08x}", text, static_cast<std::uint32_t>(hash_of(text + source)));
}

ChangeId fields_of(std::string_view text) {
  std::size_t at = kPrefix.size();
  const auto take = [&](auto& number) {
    const std::string_view digits = text.substr(std::min(at, text.size()), 2 * sizeof number);
    std::from_chars(digits.data(), digits.data() + digits.size(), number, 16);
    at += digits.size();
  };
  ChangeId id;
  take(id.nonce);
  take(id.anchor);
  take(id.stop_mark);
  return id;
}

ChangeId parse(std::string_view text, const std::string& source) {
  const ChangeId id = fields_of(text);
  if (text == text_of(id, source)) return id;
  throw InputError(fmt::format(
      "this id is not from GET {}{}. Fetch an id for each change, and repeat the change with "
      "that id. A change with no id always counts as new",
      source, source.starts_with("/v1/hosts/") ? "" : " or `vplc id`"));
}

}  // namespace

std::uint64_t hash_of(std::string_view text) {
  std::array<std::uint8_t, crypto_generichash_BYTES_MIN> hash{};
  crypto_generichash(hash.data(), hash.size(), reinterpret_cast<const std::uint8_t*>(text.data()),
                     text.size(), nullptr, 0);
  std::uint64_t number = 0;
  std::memcpy(&number, hash.data(), sizeof number);
  return number;
}

std::string make_id(const plant::Plant& plant, const Call& question, std::uint64_t anchor,
                    std::uint32_t stop_mark) {
  // Making one asks the CPU what it can do, which is slow in a virtual machine.
  thread_local std::random_device source;
  const std::uint64_t nonce = std::uniform_int_distribution<std::uint64_t>()(source);
  return text_of({nonce, anchor, stop_mark}, path_of(plant, question));
}

ChangeId id_of(const plant::Plant& plant, const Call& change) {
  return parse(change.id, path_of(plant, question_before(change)));
}

std::string sibling_id(const plant::Plant& plant, const Call& change) {
  const ChangeId id = id_of(plant, change);
  return make_id(plant, question_before(change), id.anchor, id.stop_mark);
}

Call question_before(const Call& change) {
  return {.verb = subject_of(change.verb) == Subject::host ? Verb::host_id : Verb::id,
          .subject = change.subject,
          .leads_to_stop = is_stop(change),
          .token = change.token};
}

bool may_undo_later_stop(const Call& change, const Reply& offer, Instant offered) {
  // Any write may be a start, but only the primary can tell.
  const bool may_write = is_write(change.verb) || asks_for_id(change.verb);
  if (!change.asked || (!may_write && !can_be_overtaken(change.verb))) return false;
  if (change.own_stop && fields_of(offer.id).stop_mark == change.own_stop) return false;
  const std::optional<Duration> age =
      may_write && offer.marked_for ? offer.marked_for : offer.stopped_for;
  return age && offered - *age >= *change.asked;
}

std::string id_from(const plant::Plant& plant, const Call& change, const Reply& offer,
                    Instant received) {
  if (!may_undo_later_stop(change, offer, received)) return offer.id;
  const std::string source = path_of(plant, question_before(change));
  ChangeId id = parse(offer.id, source);
  id.stop_mark = replica::kNoStopMark;
  return text_of(id, source);
}

std::uint64_t fingerprint(const Call& change, std::string_view tag) {
  // The first attempt at a resume may be a restart, and its repeat finds the controller running.
  const Verb verb = is_restart(change.verb) ? Verb::resume : change.verb;
  const std::uint64_t content =
      hash_of(fmt::format("{} {} {}\n{}", change.id, name_of(verb), tag, change.value));
  return std::max<std::uint64_t>(hash_of(change.id) & replica::kClientIdMask, 1) |
         (content & ~replica::kClientIdMask);
}

}  // namespace vplc::client
