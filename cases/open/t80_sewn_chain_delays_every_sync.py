"""One *down* peer with a sewn chain delays every sync by over 5 s (design 1.2: "a hostile one costs little time"; the 2 s target with monitors).

Steps: 9 honest peers, 3 monitors, and a `hostile-node` that the monitors cannot reach, so they mark it. 10 new wallets sync for each variant.
Expected: every sync takes under 2 s. Control: the same with CLIENT=path/to/0.5.0.
"""
import os
import core_lab
import lab

lab.generate_history()
peers, monitors, hostile = core_lab.create_members(1, 9), core_lab.create_members(31, 3), core_lab.Member(50)
core_lab.write_network(peers + [hostile], monitors)
for node in peers + monitors:
    node.start_node()
core_lab.wait_for_network(peers, monitors)
core_lab.set_drop_rules(*core_lab.build_partition_rules([hostile], monitors))
executable, slow_count = lab.EXECUTABLE, 0
for variant in os.environ.get("VARIANTS", "92:100:--fault:silence").split():
    seed, fork_depth, *arguments = variant.split(":")
    process = lab.start_process(executable, "hostile-node", "--network", "network.toml", "--history-directory", "history", "--key-file", hostile.key_file,
                                "--listen", hostile.listen_address, "--http", f"{hostile.host}:7401", "--strategy", "chain-sewing", "--seed", seed, "--fork-depth", fork_depth, *arguments)
    assert lab.wait_until(lambda: hostile.request_json("/v1/status"))
    lab.EXECUTABLE = os.environ.get("CLIENT", executable)
    results = core_lab.run_syncs(10, parallelism=10)
    slow_count += sum(result["elapsed_ms"] > 2000 for result in results)
    print(variant, core_lab.count_outcomes(results), [round(result["elapsed_ms"]) for result in results], "excluded:", len(results[0]["excluded_peers"]), hostile.request_json("/v1/status"), flush=True)
    process.kill()
    process.wait()
lab.report_result(slow_count == 0, f"{slow_count} syncs took over 2 s")
