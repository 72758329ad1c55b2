# T9: nested TOML overflowed the stack

Found by a model that tested the wallet and wrote none of it.

**Symptom.** A list of 20 KB ended an app with a stack of 1 MiB. Case: `nested_peer_list_overflows_stack`.

**Cause.** The parser limits the parts of a key and nested tables to 80 each, but not their product.

**Fix.** The parser's own lexer first checks both against 8, for lists and for every TOML file.

**Test.** `nested_lists_are_refused_on_a_small_stack`.

**Cost.** One more lexer pass for each list or file.
