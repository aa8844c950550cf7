# A link's held value was outside the memory checksum

- **Found by** reading the code: KB12.
- **How it showed.** Not seen in a plant. A flipped bit in the owner's copy of the value would have been written into the variable, and replicated as sound.
- **Cause.** `InletValue` kept the value from scan to scan, beside the image.
- **Fix.** That buffer is now scratch. Each scan reads the blocks that it touches from the settled image, as variable XOR difference.
- **Test.** `LinkedVariable.IsHeldOnlyInTheMemoryThatTheChecksumCovers`.
- **Cost.** An XOR of 64 bytes for each block that a scan changes or overwrites. A bundle that has arrived and is not yet in the image is still unchecked, like any datagram in a buffer.
