# Large descriptions pass 256 mb

- **Ids.** J19
- **State.** Open.
- **Found by** our own runs.
- **How it showed.** A host peaks at 290 MB while it reads a description of 1,000 hosts.
- **Cause.** It parses the whole description.
- **Fix.** Not tried. Parse in a process apart.
- **Test.** None in the suite, where it would take minutes. `bench/scale.py --alone` with 1,000 hosts prints the peak. A test of a start from files was tried, and stayed under the limit: it takes a deploy.
