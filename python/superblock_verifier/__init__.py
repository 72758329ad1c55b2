"""A second verifier of proof files, written from docs/protocol.md alone to test that page."""
