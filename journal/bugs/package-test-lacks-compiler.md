# `scripts/test-package` failed at its first check

- **Found by** a model that followed docs/install.md from a fresh clone.
- **How it showed.** `vplc check` in the container said that it needs `gcc`.
- **Cause.** The container got only what the packages depend on, and they only recommend `gcc`. The package itself was sound: `apt install` brings both.
- **Fix.** The container gets what they recommend too.
- **Test.** The script itself, from 0.4.0 to 0.5.0. It needs root, so CI does not run it.
