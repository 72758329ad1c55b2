"""A recorder and a checker of the promises that use only public interfaces and share no code with the testkit."""
