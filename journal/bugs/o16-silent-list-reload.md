# O16: a damaged list was reloaded silently

Found by a model that tested the operator's tools and wrote none of them.

**Symptom.** A reload with a list of the node's version and a wrong signature reported nothing. It has no case.

**Cause.** The version is compared before the signatures, and the test for an unchanged file omitted the `network` table.

**Fix.** The whole list is compared. Other contents with the node's version give `reload_failed`, and a warning at a start.

**Test.** `a_reload_reports_a_damaged_list_with_the_version_of_the_node`.

**Cost.** None.
