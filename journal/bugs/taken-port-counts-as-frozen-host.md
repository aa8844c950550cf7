# `deploy --stopped` took another program at a host's port for that host, frozen

- **Found by** a model tester of the fixes to revisions: `stopped_deploy_cannot_leave_a_taken_port`.
- **How it showed.** The host could not be moved off the port.
- **Cause.** Any connection that took the request counted.
- **Fix.** One that hangs up, or answers in another protocol than HTTP, does not.
- **Test.** `test_a_stopped_deploy_leaves_a_port_that_another_program_has_taken`.
- **Cost.** A program there that stays silent, or speaks HTTP, must still be stopped for the deploy.
