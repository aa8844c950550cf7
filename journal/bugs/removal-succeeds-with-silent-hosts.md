# A removal succeeds while the controller's hosts are silent

- **Ids.** core3 6
- **State.** Fixed.
- **Found by** a model tester of the core.
- **How it showed.** A deploy that removed a controller exited with 0 while all its hosts were cut off, and still ran it.
- **Cause.** The deploy names those hosts, but its exit status counts only controllers that stay.
- **Fix.** The deploy asks for the same proof of a removed controller as of any other, by the seats of the old plant, and else exits with 3. A repeat doubts a controller that the newest revision removed, while half or more of its hosts are silent and still in the plant.
- **Wrong guess.** A plain removal beside silent hosts was already refused. It passed if those hosts were removed too, or if it had been recorded before.
- **Test.** tests/e2e/deploy/test_unheard_removal.py.
