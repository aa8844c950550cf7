# Replay crashed on a controller that receives a link

- **Found by** a model tester of the operator's tools: `operator/replay_crashes_on_a_linked_controller`.
- **It showed** as SIGSEGV.
- **Cause.** Its subject had no board of links, and adding a program wrote to that.
- **Fix.** A subject that serves no checker needs no board.
- **Test.** `test_verdicts.py`, which replays a linked controller.
- **Cost.** None.
