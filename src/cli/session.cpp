#include "cli/session.hpp"

#include "base/error.hpp"

namespace vplc::cli {

api::Reply require_done(api::Reply reply) {
  if (reply.done()) return reply;
  if (reply.result == api::Result::bad_input) throw InputError(reply.message);
  const bool unknown = reply.result == api::Result::unknown;
  throw std::runtime_error((unknown ? "the outcome is unknown: " : "") + reply.message);
}

}  // namespace vplc::cli
