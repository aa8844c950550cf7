// A host's part in `vplc deploy`.
#pragma once

#include "api/backend.hpp"
#include "client/call.hpp"
#include "client/reply.hpp"
#include "deploy/rollout/submission.hpp"

namespace vplc::api {

client::Reply report_programs(const Backend& backend, bool is_being_prepared = false);
/// The one value is empty if the host goes by the description of a revision. A deploy also asks
/// this to show that it is still at work.
client::Reply report_description(const Backend& backend, bool may_deploy);
/// Has the host get and compile a revision.
client::Reply record(const Backend& backend, const deploy::Submission& submission);
client::Reply prepare(const Backend& backend, std::uint64_t revision);

/// For controllers that wait for consent to start, and those that run an older program.
void add_program_alarms(const deploy::Installer& installer, client::HostReport& report);

/// Makes `request` the change from `running` to the revision's program, or says why not.
client::Reply plan_change(const Backend& backend, const plant::Controller& controller,
                          std::uint64_t revision, const plant::Loaded& running,
                          replica::Request& request);

/// Records a revision for a caller who may only operate.
client::Reply hold(const Backend& backend, const plant::Plant& plant, const client::Call& call);

}  // namespace vplc::api
