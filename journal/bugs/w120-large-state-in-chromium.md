# W120: in Chromium, a state of over 64 KiB was unreadable

Found by a model that tested the wallet and wrote none of it. No release has this bug.

**Symptom.** After 202 sends of 250 bytes, most calls failed with `state`, and 18 of 20 opens after a restart.

**Cause.** The fix of W78 commits each transaction explicitly. Chromium stores a large value as a file, and delivers it after such a commit's `complete` event, when the storage had already read the request's result.
The tests used incognito profiles, whose storage engine does not do that.

**Fix.** A transaction's result waits for its requests too. The tests use profiles on disk.

**Test.** "an incompressible state of 2 MiB is loaded and swapped". It passed without the fix until the profile was on disk.
