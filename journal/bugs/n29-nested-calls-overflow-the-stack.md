# Nested calls overflowed the stack of every host

- **Found by** a model tester of the language: `language/nested_calls_crash_every_host`.
- **How it showed.** Forty blocks, each 31 deep through an interface, took 10 MB of stack. Each standby ran the same scan and died too.
- **Cause.** Depth began again in each cycle of methods, nothing counted a frame's size, and a thread's stack was whatever `ulimit -s` said.
- **Fix.** The compiler estimates each frame. If the deepest chain could pass 4 MiB, it emits the program again with a count at each call, which faults. Every thread has 8 MiB.
- **Test.** `Stack.CallsThatNeedTooMuchFaultAndShallowOnesGoOn`.
- **Cost.** None for other programs, whose C is unchanged.
- **What failed.** A refusal at compile time was the first plan. It would also refuse the script's control, which is the same program used only three deep.
