// The events of calls on the API. A write that is done is none: those are in the audit log.
#pragma once

#include "client/call.hpp"
#include "client/reply.hpp"
#include "history/history.hpp"

namespace vplc::history {

/// Who made the call, as an event names them.
std::string author_of(const client::Call& call);

/// For a call that this host has answered itself. What an operator has changed is on disk when this
/// returns, and on another host too. If none took it within a moment, the reply that it gives says
/// so.
client::Reply record_call(History& history, const plant::Plant& plant, const client::Call& call,
                          client::Reply reply);

/// A request that its token does not allow.
struct Denial {
  std::string method;
  std::string path;
  /// Empty if the token is not valid.
  std::string holder;
  std::string peer;
  std::string cause;
};

void record_denial(History& history, const plant::Plant& plant, const Denial& denial);

}  // namespace vplc::history
