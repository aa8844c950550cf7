#include "cli/session.hpp"

#include "base/error.hpp"
#include "cli/survey.hpp"
#include "deploy/revision/ancestry.hpp"

namespace vplc::cli {
namespace {

plant::Plant as_hosts_run_it(const std::string& plant_file, plant::Access access) {
  Known known = read_known(plant_file);
  deploy::Findings found = deploy::inquire(known.plant, deploy::Asking::a_few_hosts);
  if (known.revision.number > 0) found.revisions.erase(deploy::identity_of(known.revision));
  if (!found.revisions.empty()) return survey_plant(std::move(known), access).session->plant;
  deploy::amend(found.amendments, known.plant);
  return std::move(known.plant);
}

}  // namespace

Session::Session(const std::string& plant_file, plant::Access access)
    : Session(as_hosts_run_it(plant_file, access), access) {}

client::Reply require_done(client::Reply reply) {
  if (reply.done()) return reply;
  if (reply.result == client::Result::bad_input) throw InputError(reply.message);
  const bool unknown = reply.result == client::Result::unknown;
  throw std::runtime_error((unknown ? "the outcome is unknown: " : "") + reply.message);
}

}  // namespace vplc::cli
