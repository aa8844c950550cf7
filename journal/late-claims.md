# Why claims came late

## The problem

On a quiet machine the longest gaps were [2.16 and 1.98 at 2 ms, and 1.60 and 1.90 at 10 ms](figures-0.8.0.md). Nearly all of each was the wait before a claim.

## A spare's lane stood still in page faults

A trial build logged each long pass of a lane, with the stack at which a knock had interrupted it. After a kill, the stacks were in the constructor of a copy.
`perf record -e page-faults` then counted 950 faults in one 2 ms lane at each kill of a plant of six hosts. Its passes took up to a period, and its own controllers were late.

The lane had touched memory for its usual copies and the first spare's. But any of the six seats may be given a copy, and the estimate left out the ledger, which is 13 KB.
It now touches enough for every seat (`host/lane_heap.hpp`). With every seat counted 235 faults were left, and the ledger was the rest.
