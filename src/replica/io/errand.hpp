// Which messages are errands, as schedule/errands.hpp has them.
#pragma once

#include <type_traits>

#include "wire/field_messages.hpp"
#include "wire/host_messages.hpp"

namespace vplc::replica {

constexpr bool is_errand(const auto& /*message*/) {
  return false;
}

constexpr bool is_errand(const wire::Survey& /*survey*/) {
  return true;
}

constexpr bool is_errand(const wire::Report& /*report*/) {
  return true;
}

/// An heir may yet need its records for a rescue, and large fills have a pacer of their own.
constexpr bool is_errand(const wire::Sync& sync) {
  return sync.standing != wire::Standing::paired &&
         sync.fragments <= (sync.standing == wire::Standing::learner ? 1 : 0);
}

constexpr bool is_errand(const wire::Ack& ack) {
  return !ack.paired;
}

/// The steps of a claim are never held, even in a crowd.
template <typename Message>
constexpr bool kIsOfClaim =
    std::is_same_v<Message, wire::Claim> || std::is_same_v<Message, wire::Vote> ||
    std::is_same_v<Message, wire::Word>;

}  // namespace vplc::replica
