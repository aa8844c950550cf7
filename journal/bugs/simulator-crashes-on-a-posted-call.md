# `vplc simulate` crashed on one seed

- **Found by** a run of fresh seeds: `reshape` 98000861. It ended with SIGSEGV, and named no seed.
- **Cause.** A simulated lane went through its posted work while that work posted more, which moved the list. Real lanes do not use this code.
- **Fix.** It takes the list first, and new work waits for the next pass. SIGSEGV names its seed too.
- **Test.** `Simulator.ALaneIsGivenWorkWhileItTakesWhatWasPosted`. It first ran that seed, whose history then changed. Now a spare takes its seat again and again, which posts offers. We first blamed calls that end at once, but their answers are put off.
