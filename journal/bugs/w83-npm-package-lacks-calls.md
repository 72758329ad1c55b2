# W83: the npm package lacks two calls, and its dependency

Found by a model that tested the wallet and wrote none of it.

**Symptom.** The manual requires `checkBlocks` after a restart, and the package had neither that nor `confirmMany`. After `npm install DIRECTORY`, its import failed.

**Cause.** The two calls were never exported. That command only links a directory, and installs none of its dependencies.

**Fix.** Both are exported, and `build-package` installs `ws` in the directory.

**Tests.** `a client syncs, sends and confirms, with the fields of the commands and of its types`. `check-package` imports the directory before it packs it.

**Cost.** A slightly larger module.
