# N77: a restored miner did not await three kinds of machines

Found by a model that tested the miner and wrote none of the node.

Each reversed a stable payment with 40 to 55 confirmations.

| machine with the blocks | cause | fix | test |
|---|---|---|---|
| The only listed address of the miner's key | The miner took a single address for its own. | A restored miner polls each listed or seed address of its key, unless `no_replicas` is set. | `restored_miner_awaits_a_monitor_and_a_single_address_of_its_key` |
| A listed monitor | It was only a remembered peer, with a wait of 60 s. | A restored miner awaits the monitors' addresses. | The same, and `only_a_restored_miner_awaits_a_dead_monitor` |
| A replica that still downloaded them | Any answer counted for an address, also `Behind`. | Such an answer counts only for the status that the miner announces. It recognizes its own answer by the `Hello`'s marker. | `restored_miner_awaits_a_replica_that_is_catching_up`, `restored_miner_hears_itself_at_the_single_address_of_its_key` |

The advertised address gets no exception, because a configuration that is restored on a new host can still name the old one.

**Cost.** A dead monitor stops a restored miner until `trusted_tip`. So does its own address if it cannot reach that, unless `no_replicas` is set.

**Still open,** in N49's row. Entries are trusted for nothing, so one of them must not stop a miner. Expected failure: `cases/open/n49_restored_miner_ignores_entry.py`.
