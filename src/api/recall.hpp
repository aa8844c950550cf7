// A primary's lane lacks the ids that the ledger forgot before it got its copy. So before a
// client's own id is taken for new, it is looked for on the disk. If that has missed some too, the
// other hosts are asked whether they saw it.
#pragma once

#include "api/backend.hpp"
#include "client/reply.hpp"
#include "client/transport.hpp"

namespace vplc::api {

struct Performed {
  replica::Outcome outcome = replica::Outcome::forgotten;
  /// Nothing was done, since this host may know the id and did not say. Worth another attempt.
  std::optional<std::uint32_t> unsure_host;
};

/// As Backend::perform, but asks where Request::can_recall comes to that. `subject` is an index.
Performed perform_recalling(Backend& backend, const plant::Plant& plant,
                            const client::Credentials& credentials, std::uint32_t subject,
                            const std::shared_ptr<host::Call>& request);

/// The other side. The reply has a value if the change was made, `forgotten` if it may have been,
/// and `overtaken` if a stop got ahead of it.
client::Reply answer_recall(Backend& backend, const plant::Controller& controller,
                            const client::Call& call);

}  // namespace vplc::api
