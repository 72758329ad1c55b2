"""A second verifier of proof files and signatures, written from docs/protocol.md alone to test that page."""
