# T53: the wallet misread the hosts file and `nsswitch.conf`

Found by a model that tested the wallet and wrote none of it. With each trigger, 3 of 3 syncs adopted the fork. Case: `misread_name_configuration`.

| Trigger | Cause | Fix | Test |
|---|---|---|---|
| A Latin-1 byte in either file | The file counted as empty. | It is decoded lossily. | `a_file_with_a_latin_1_comment_keeps_its_entries` |
| Two `hosts:` lines | The wallet read the first, and glibc 2.36 reads the last. | Both count. | `a_source_after_resolve_or_in_a_second_line_hides_a_failure` |
| Two entries for a name, without `multi on` | glibc returns the first. | The wallet adds the others. | `each_entry_of_a_name_in_the_hosts_file_counts` |

**Cost.** With two lines, one more query for each missing family of a name.
