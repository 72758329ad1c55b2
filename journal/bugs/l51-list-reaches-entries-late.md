# L51: entries and monitors get a new list seconds after the peers

Found by a model that ran the benchmark's `list` event behind entries, and wrote none of the nodes' code.

**Symptom.** The peers had a new list after 0.2 s, and the entries and monitors after 3 to 42 s. Meanwhile every wallet downloaded it from a drawn peer, which filled the peers' links and caused 770 refusals.

**Cause.** A node offers a list to its seeds and outbound peers, and nobody has an entry or a monitor among those. They asked one peer every 1 to 10 s, and those requests then failed on the full links.

**Fix.** Each claim has its peer's list version. A relay or a monitor that gets a higher one asks that peer at once. It asks one peer every 250 ms, and the same one every 10 s, because a hostile peer can sign any version.

**Tests.** `monitor_fetches_a_newer_list_from_the_peer_that_has_claimed_it` and `each_newer_source_is_selected_once_in_its_interval`.
