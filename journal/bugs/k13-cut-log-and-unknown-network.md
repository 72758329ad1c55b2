# K13: a copy with a cut log, and a directory of unknown network

Found by a model that read the journal of release 0.5.0 and wrote none of the code.

| claim | result |
|---|---|
| A backup that loses both manifest files passes with a cut log | It does not. `backup` writes one checkpoint and one commit, and a log without that commit is corrupt: `a_backup_that_has_lost_both_manifest_files_is_refused_if_its_log_is_cut`. |
| A plain copy passes with a log that is cut between two commits | True, and [no fix exists](o12-truncated-log.md): each of its bytes equals that of a valid, earlier copy. The expected failure is back: `a_backup_of_a_running_node_whose_log_is_cut_between_two_commits_has_a_defect`. |
| `restore` cannot check the network without a readable log or list | Fixed: the cached proof names it too. Test: `a_restore_does_not_mix_networks`. |
| A restore drops newer blocks | It keeps the whole old chain in `old.N`, and replacing the chain is its purpose. |

**Cost.** `restore` refuses a directory in which another network last ran, even without a chain.
