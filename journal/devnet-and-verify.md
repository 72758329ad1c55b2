# The devnet's processes, and what `verify` may claim

## Restarting a node on its old ports

A killed node must come back on the same addresses. Binding port 0 and closing the socket leaves a
window in which the kernel gives the port to any outgoing connection, and a load test opens thousands a
second. Passing the listening socket to the child would hide a dead node, because connections would
queue instead of being refused, and a restart from `devnet.json` has no socket to inherit.

The devnet keeps a bound socket that never listens, with `SO_REUSEADDR`. On Linux the node can bind the
same port, nobody else is assigned it, and connections are refused while the node is down.

## No node outlives the devnet

Destructors do not run after SIGKILL, and `PR_SET_PDEATHSIG` needs `unsafe` and fires when the spawning
thread ends. Instead the nodes join a process group whose leader is a shell that reads a pipe from the
devnet and kills its group at end of file. A test kills the devnet with SIGKILL and sees every node stop.

## A hostile node's default fault

The first end-to-end test of 7 `inflated-work` nodes and 1 honest node gave "cannot decide". The
suspicion was a client bug. In fact the seed had selected a variant that disconnects when refuted. The
client may set such a peer aside only after 8 others complete, and this address book had only 8 entries,
so the refusal was right.

The devnet's strategies that only describe a chain now answer every request, and `--fault` selects the
disconnecting and silent variants explicitly. The simulator still draws them by seed. The failing case
became a test of its own: with `--fault reset`, an address book of 20 gives the honest tip, and one of 8
gives `silent_higher_claim`.

An independent check agreed that the first test expected the wrong result, but found its replacement narrower: it
has one strategy and no returning client. The random simulation never gives a valid fork a fault, and accepts any
refusal without an honest replacement. `tests/decision/faulty_forks.rs` now combines all 16 strategies with silence,
resets, drips, trickles and delays: 960 syncs of new and returning clients, with 7 hostile peers against 1 and 13
honest ones. None adopts a hostile tip, and each refusal must have the reason that its case permits. With 13 honest
peers only `close-race` causes refusals, and one silent `difficulty-raising` variant whose waived blocks really have
more work than the honest chain.

## The default of `--security-bits`

Two proof files of a 50,000-block fork with 30% of the hash power gave 9.1 and 10.5 bits. A default of 8
bits would print "verified" for that headline case, but a script would then accept a lighter fork up to
once in 256 attempts, and an attacker can choose the lucky attempt. The default is the client's 64 bits,
and the result has a separate `winner` field for the comparison.

## Files as people save them

28 variants of a network file and 24 of a node configuration (line ends, byte order mark, spacing, other
scripts, numbers as text) gave no crash and no misreading. The rejected ones were invalid TOML, had a
missing or mistyped value, or changed the network's name and so its genesis hash. Each error named the
file and the cause.
