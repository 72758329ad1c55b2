//! A node with the facilities of a Linux server, which a test machine can lack.

#![cfg(target_os = "linux")]

use std::{
    env, fs,
    net::{SocketAddr, UdpSocket},
    os::unix::fs::FileExt,
    path::Path,
    process::Command,
    thread,
    time::Duration,
};

use rustix::process::Signal;
use serde_json::Value;
use socket2::{Domain, Socket, Type};
use superblock_chain::{MemoryChain, Transaction};
use superblock_net::StoredFile;
use superblock_store::Store;
use superblock_testkit::branch::read_blocks;
use superblock_wire::NetworkFile;

use crate::{
    list_network::ListNetwork,
    node_operations::{NODE_COMMAND, create_workspace, start_node},
    node_recovery::append_full_blocks,
    support::{Process, Workspace, copy_directory, fetch_body, fetch_status, fetch_tip, wait_until},
};

/// Returns a command that runs `script` with mounts of its own. `$0` is the executable.
fn build_isolated_command(workspace: &Workspace, script: &str) -> Command {
    let mut command = Command::new("unshare");
    command.args(["--map-root-user", "--mount", "sh", "-c", script, env!("CARGO_BIN_EXE_superblock")]);
    command.current_dir(workspace.get_path(""));
    command
}

/// A weight counts only among the members of one slice, in which the kernel's threads have the default of 100.
#[test]
#[ignore = "needs systemd-analyze"]
fn the_unit_has_a_raised_weight_in_the_root_slice() {
    let workspace = Workspace::new();
    let unit =
        fs::read_to_string(Path::new(env!("CARGO_MANIFEST_DIR")).join("../../deploy/superblock.service"));
    let unit = unit.unwrap().replace("/usr/local/bin/superblock", env!("CARGO_BIN_EXE_superblock"));
    workspace.write_file("superblock.service", unit);
    let mut command = Command::new("systemd-analyze");
    command.arg("verify").arg(workspace.get_path("superblock.service")).env("SYSTEMD_LOG_LEVEL", "debug");
    let output = command.output().unwrap();
    assert!(output.status.success(), "{}", String::from_utf8_lossy(&output.stderr));
    let settings = String::from_utf8(output.stdout).unwrap();
    let get_setting = |name| settings.lines().find_map(|line| line.trim().strip_prefix(name)).unwrap();
    assert_eq!(get_setting("Slice: "), "-.slice");
    assert!((101..=10_000).contains(&get_setting("CPUWeight: ").parse::<u64>().unwrap()));
    assert!(get_setting("Nice: ").parse::<i32>().unwrap() < 0);
}

#[test]
#[ignore = "needs user namespaces"]
fn a_repair_on_a_full_disk_is_reported_and_completes_once_space_is_free() {
    let workspace = Workspace::new();
    let tip = workspace.run_json("generate --blocks 50000 --output-directory history", 0)["tip"].clone();
    copy_directory(&workspace.get_path("history"), &workspace.get_path("damaged"));
    let paths = fs::read_dir(workspace.get_path("damaged")).unwrap().map(|entry| entry.unwrap().path());
    let segment_path = paths.max_by_key(|path| path.metadata().unwrap().len()).unwrap();
    fs::File::options().write(true).open(segment_path).unwrap().write_all_at(&[0x55; 8], 500_000).unwrap();
    let arguments =
        "node --network history/network.toml --listen 127.0.0.1:0 --http 127.0.0.1:0 --data-directory";
    let (_seed_process, seed) = workspace.start_server(&format!("{arguments} history"));
    let script = format!(
        "mkdir disk && mount -t tmpfs -o size=64m none disk && cp damaged/* disk && ! cat /dev/zero >disk/filler 2>&- && \
         truncate --size -1M disk/filler && ln -s /proc/$$/cwd/disk mounted && \
         exec \"$0\" {arguments} disk --json --log-level error --peer {}",
        seed["peer"]
    );
    let (_process, node) = Process::spawn_server(&mut build_isolated_command(&workspace, &script));
    let wait_for_series = |series: &str| {
        wait_until(series, || {
            let text = String::from_utf8(fetch_body(&node, "/metrics")?).unwrap();
            text.lines().any(|line| line == series).then_some(())
        })
    };
    wait_for_series(r#"superblock_problem{code="disk_full"} 1"#);
    assert_eq!(fetch_tip(&node), None);
    fs::remove_file(workspace.get_path("mounted/filler")).unwrap();
    wait_for_series("superblock_repairs_total 1");
    assert_eq!(wait_until("the node is ready", || fetch_tip(&node)), tip);
}

/// Checks the first node of `network` under a name with `address_count` addresses, of which only the first is its own.
fn check_name(network: &ListNetwork, address_count: usize) -> Vec<Value> {
    network.write_app_file(&[network.get_address(0).replace("127.0.0.1", "node.test")]);
    // A wallet looks up the absolute name, which matches only an entry with a final dot.
    let hosts: String = (1..=address_count).map(|index| format!("127.0.0.{index} node.test.\n")).collect();
    network.workspace.write_file("hosts", hosts);
    let script = "mount --bind hosts /etc/hosts && exec \"$0\" peer-list check --network app.toml --json";
    let output =
        build_isolated_command(&network.workspace, script).env("RESOLV_MULTI", "on").output().unwrap();
    let report: Value = serde_json::from_slice(&output.stdout).unwrap();
    assert_eq!(output.status.code(), Some(3), "{report:#}");
    report["machines"].as_array().unwrap().clone()
}

#[test]
#[ignore = "needs user namespaces"]
fn the_check_of_a_list_tests_each_address_of_a_name() {
    let network = ListNetwork::start(1, "");
    let machines = check_name(&network, 2);
    let statuses =
        Vec::from_iter(machines.iter().map(|machine| [&machine["ip_address"], &machine["status"]]));
    assert_eq!(statuses, [["127.0.0.1", "healthy"], ["127.0.0.2", "dead"]]);
    let machines = check_name(&network, 9);
    assert!(machines[8]["cause"].as_str().unwrap().contains("asks only 8 addresses"), "{machines:#?}");
}

#[test]
#[ignore = "needs user namespaces"]
fn a_node_starts_on_a_disk_that_an_unfinished_segment_has_filled() {
    let workspace = Workspace::new();
    let tip = workspace.run_json("generate --blocks 5000 --output-directory history", 0)["tip"].clone();
    let script = "mkdir disk && mount -t tmpfs -o size=32m none disk && cp history/* disk && \
        ! head -c 32M </dev/zero >disk/000000005001-00000000000000ff.segment 2>&- && \
        exec \"$0\" node --network history/network.toml --listen 127.0.0.1:0 --data-directory disk --json";
    assert_eq!(Process::spawn_server(&mut build_isolated_command(&workspace, script)).1["tip"], tip);
}

#[test]
#[ignore = "needs user namespaces"]
fn a_log_that_is_replaced_on_a_full_disk_loses_no_block() {
    for change in ["cp history/chain.log disk", "cp --remove-destination history/chain.log disk"] {
        let workspace = Workspace::new();
        workspace.run_json("generate --blocks 5000 --output-directory history", 0);
        let arguments =
            "node --network history/network.toml --listen 127.0.0.1:0 --http 127.0.0.1:0 --data-directory";
        copy_directory(&workspace.get_path("history"), &workspace.get_path("mined"));
        let (mut process, miner) =
            workspace.start_server(&format!("{arguments} mined --mine --mining-interval 5ms"));
        wait_until("the node has mined", || {
            fetch_tip(&miner)?["height"].as_u64().filter(|height| *height > 5060)
        });
        assert!(process.stop_with_signal(Signal::TERM).success());
        let expected_tip = workspace.run_json("verify-store --data-directory mined", 0)["tip"].clone();
        let script = format!(
            "mkdir disk && mount -t tmpfs -o size=32m none disk && cp mined/* disk && mkfifo output || exit
             \"$0\" {arguments} disk --json >output &
             read -r line <output && kill -STOP $! || exit
             while grep -h ^State /proc/$!/task/*/status | grep -qv stopped; do sleep 0.01; done
             {change}; head -c 32M </dev/zero >disk/filler
             kill -TERM $!; kill -CONT $!; wait $!
             rm disk/filler && cp -r disk stopped && wc -c <disk/chain.log >stopped/chain.log.length"
        );
        let output = build_isolated_command(&workspace, &script).output().unwrap();
        assert!(output.status.success(), "{output:?}");
        let tip = &workspace.run_json("verify-store --data-directory stopped", 0)["tip"];
        assert_eq!(*tip, expected_tip, "{change}: {output:?}");
    }
}

#[test]
#[ignore = "needs user namespaces"]
fn a_reorg_does_not_take_the_disk_space_of_its_orphaned_transactions() {
    let workspace = Workspace::new();
    workspace.run_json("generate --blocks 100 --output-directory history", 0);
    let consensus = NetworkFile::load(&workspace.get_path("history/network.toml")).unwrap().consensus;
    for (name, block_count) in [("loser", 100), ("winner", 102)] {
        let mut chain = MemoryChain::new(consensus.clone());
        for height in 0..block_count {
            let transactions = (0..16).map(|index| Transaction([block_count, height, index, 0].repeat(4096)));
            chain.mine_block(chain.state().tip().header.timestamp + 60, transactions.collect());
        }
        let store = Store::open(workspace.get_path(name), &consensus).unwrap();
        store.commit(0, read_blocks(&chain, 0).unwrap()).unwrap();
    }
    let (_winner_process, winner) = start_node(&workspace, "winner");
    // Each chain takes 25 MiB, and the orphaned transactions need as much again.
    let script = format!(
        "mkdir disk && mount -t tmpfs -o size=70m none disk && cp loser/* disk && \
         exec \"$0\" {NODE_COMMAND} --data-directory disk --json --event-log events --peer {}",
        winner["peer"]
    );
    let (mut process, node) = Process::spawn_server(&mut build_isolated_command(&workspace, &script));
    wait_until("the node reports the full disk", || {
        assert!(fetch_tip(&node).as_ref() != Some(&winner["tip"]), "the reorg evicts transactions");
        fetch_status(&node)["warnings"].to_string().contains("disk_full: a heavier fork").then_some(())
    });
    assert!(process.stop_with_signal(Signal::TERM).success());
    assert!(!String::from_utf8(workspace.read_file("events")).unwrap().contains("tip_changed"));
}

#[test]
#[ignore = "needs user namespaces"]
fn a_fork_that_does_not_fit_keeps_the_node_unready_and_is_adopted_once_space_is_free() {
    let workspace = create_workspace();
    append_full_blocks(&workspace, "loser", 1, 1..2);
    append_full_blocks(&workspace, "winner", 2, 1..121);
    let (_winner_process, winner) = start_node(&workspace, "winner");
    // The fork takes 30 MiB.
    let script = format!(
        "mkdir disk && mount -t tmpfs -o size=64m none disk && cp loser/* disk && head -c 44m /dev/zero >disk/filler && \
         exec \"$0\" {NODE_COMMAND} --data-directory disk --json --peer {}",
        winner["peer"]
    );
    let (process, node) = Process::spawn_server(&mut build_isolated_command(&workspace, &script));
    wait_until("the node reports the full disk", || {
        fetch_status(&node)["warnings"].to_string().contains("disk_full: a heavier fork").then_some(())
    });
    assert_eq!(fetch_tip(&node), None);
    let root = format!("/proc/{}/cwd", process.get_pid().as_raw_nonzero());
    fs::remove_file(format!("{root}/disk/filler")).unwrap();
    wait_until("the node has the fork", || fetch_tip(&node).filter(|tip| *tip == winner["tip"]));
}

#[test]
#[ignore = "needs user namespaces"]
fn a_backup_is_restored_onto_a_disk_that_is_over_half_full() {
    let workspace = Workspace::new();
    let tip = workspace.run_json("generate --blocks 50000 --output-directory history", 0)["tip"].clone();
    workspace.run_command("backup --data-directory history --output-directory backup", 0);
    let script = "mkdir disk && mount -t tmpfs -o size=14m none disk && cp history/* disk && truncate -s 10 disk/chain.log && \
        \"$0\" restore --backup-directory backup --data-directory disk >&2 && exec \"$0\" verify-store --data-directory disk --json";
    let output = build_isolated_command(&workspace, script).output().unwrap();
    assert!(output.status.success(), "{output:?}");
    assert_eq!(serde_json::from_slice::<Value>(&output.stdout).unwrap()["tip"], tip);
}

/// Anycast and direct server return can put the shared address on any interface, also before a link exists.
#[test]
#[ignore = "needs user namespaces"]
fn an_own_seed_needs_no_replicas_unless_it_has_a_loopback_address() {
    if rerun_in_network_namespace(
        "ip link set lo up; ip address add 198.51.100.1/32 dev lo; ip link add first type veth peer name second; \
         ip address add 192.0.2.1/24 dev first; ip link set first up; ip link set second up",
    ) {
        return;
    }
    let workspace = Workspace::new();
    workspace.run_json("generate --blocks 4000 --output-directory history", 0);
    let key = workspace.run_command("key generate node.key", 0).stdout;
    for (address, flags, expected_is_ready) in [
        ("192.0.2.1:7400", "--no-replicas", true),
        ("192.0.2.1:7404", "", false),
        ("198.51.100.1:7401", "--no-replicas", true),
        ("198.51.100.1:7402", "", false),
        ("198.51.100.1:7403", "", false),
        ("198.51.100.1:7405", "", false),
        ("127.0.0.1:7406", "", true),
    ] {
        if address.ends_with(":7403") {
            let script =
                "for name in first second; do ip link set $name down; ip address flush dev $name; done";
            assert!(Command::new("sh").args(["-ec", script]).status().unwrap().success());
        }
        if address.ends_with(":7405") {
            assert!(Command::new("ip").args(["link", "delete", "first"]).status().unwrap().success());
        }
        let (_process, node) = workspace.start_server(&format!(
            "node --network history/network.toml --data-directory history --key-file node.key --http 127.0.0.1:0 \
             --listen {address} --peer {}@{address} {flags}",
            key.trim()
        ));
        // A node without seeds is ready before it listens for HTTP.
        assert_eq!(fetch_status(&node)["ready"], expected_is_ready, "{address} {flags}");
    }
}

/// No name resolves in the namespace.
#[test]
#[ignore = "needs user namespaces"]
fn a_name_without_an_address_is_idle_for_an_entry_and_dead_for_a_peer() {
    if rerun_in_network_namespace("ip link set lo up") {
        return;
    }
    let workspace = Workspace::new();
    workspace.run_json("generate --blocks 100 --output-directory history", 0);
    let (_process, node) = start_node(&workspace, "history");
    let (peer, key) =
        (node["peer"].as_str().unwrap(), workspace.run_command("key generate named.key", 0).stdout);
    for (flag, expected_status, expected_exit_status) in [("--entry", "idle", 0), ("--peer", "dead", 3)] {
        let flags = format!("--output list.toml --peer {peer} {flag} {}@name.invalid:7400", key.trim());
        workspace.run_command(&format!("network-file --network history/network.toml {flags}"), 0);
        let report = workspace.run_json("peer-list check --network list.toml", expected_exit_status);
        let machines = report["machines"].as_array().unwrap();
        assert_eq!(
            Vec::from_iter(machines.iter().map(|machine| &machine["status"])),
            ["healthy", expected_status]
        );
        fs::remove_file(workspace.get_path("list.toml")).unwrap();
    }
}

/// Runs the container's arguments and probes, with a directory in place of each volume.
#[test]
#[ignore = "needs user namespaces and bash"]
fn the_pod_of_the_kubernetes_manifest_starts_and_its_probes_tell_a_drain_from_an_exit() {
    if rerun_in_network_namespace("ip link set lo up") {
        return;
    }
    let manifest = include_str!("../../../../deploy/kubernetes.yml");
    let workspace = Workspace::new();
    workspace.run_json("generate --blocks 100 --output-directory history", 0);
    workspace.run_command("key generate history/node.key", 0);
    let arguments =
        String::from_iter(manifest.lines().filter_map(|line| line.trim().strip_prefix("- --")).map(|flag| {
            format!(
                " --{}",
                flag.replace("/etc/superblock", "history").replace("/var/lib/superblock", "history")
            )
        }));
    let run_probes = || {
        ["startupProbe:", "livenessProbe:", "readinessProbe:"].map(|name| {
            let line = manifest.split_once(name).unwrap().1.lines().nth(1).unwrap();
            let (script, path) =
                (manifest.split_once("&probe '").unwrap().1, line.rsplit(", ").next().unwrap());
            let script = script.split_once("'").unwrap().0;
            assert!(line.trim().starts_with("exec: { command: [bash, -c, "), "{line}");
            Command::new("bash")
                .args(["-c", script, path.trim_end_matches("] }")])
                .output()
                .unwrap()
                .status
                .success()
        })
    };
    for (flags, expected) in [("", [true; 3]), ("--drain", [true, true, false])] {
        let (_process, _) =
            Process::spawn_server(&mut workspace.build_command(&format!("node{arguments} {flags}")));
        wait_until("the probes have their results", || (run_probes() == expected).then_some(()));
    }
    assert_eq!(run_probes(), [false; 3]);
}

/// Runs the current test again in a network namespace that `script` configures. Returns false inside that namespace.
fn rerun_in_network_namespace(script: &str) -> bool {
    const MARKER_VARIABLE: &str = "SUPERBLOCK_TEST_IN_NAMESPACE";
    if env::var_os(MARKER_VARIABLE).is_some() {
        return false;
    }
    let mut command = Command::new("unshare");
    command.args([
        "--map-root-user",
        "--net",
        "sh",
        "-ec",
        &format!("{script}; exec \"$0\" --ignored --exact \"$1\""),
    ]);
    command.arg(env::current_exe().unwrap()).arg(thread::current().name().unwrap());
    let output = command.env(MARKER_VARIABLE, "1").output().unwrap();
    let [stdout, stderr] = [output.stdout, output.stderr].map(|bytes| String::from_utf8(bytes).unwrap());
    assert!(stdout.contains("ok. 1 passed"), "{stdout}\n{stderr}");
    true
}

/// Returns a socket that sends from `source`, which need not be a local address, to `destination`.
fn connect_from(source: &str, destination: &str) -> UdpSocket {
    let [source, destination] = [source, destination].map(|text| text.parse::<SocketAddr>().unwrap());
    let socket = Socket::new(Domain::for_address(source), Type::DGRAM, None).unwrap();
    socket.set_ip_transparent_v4(true).unwrap();
    socket.set_read_timeout(Some(Duration::from_secs(1))).unwrap();
    socket.bind(&source.into()).unwrap();
    socket.connect(&destination.into()).unwrap();
    socket.into()
}

fn send_claim_request(socket: &UdpSocket) {
    let mut datagram = [0; 129];
    datagram[0] = 0x11;
    datagram[1..25].copy_from_slice(&rand::random::<[u8; 24]>());
    socket.send(&datagram).unwrap();
}

#[test]
#[ignore = "needs user namespaces and iproute2"]
fn replies_to_unused_addresses_of_the_subnet_do_not_block_other_replies() {
    if rerun_in_network_namespace(
        "ip link add name node0 type veth peer name gateway0; ip address add 10.9.0.10/24 dev node0; \
         for name in lo node0 gateway0; do ip link set $name up; done",
    ) {
        return;
    }
    let workspace = Workspace::new();
    workspace.run_json("generate --blocks 100 --output-directory history", 0);
    let arguments = "node --network history/network.toml --data-directory history --listen";
    for listen_address in ["0.0.0.0:7400", "[::]:7400"] {
        let _server = workspace.start_server(&format!("{arguments} {listen_address}"));
        let [wallet, neighbour, forged_sockets @ ..] =
            ["127.0.0.1:0", "10.9.0.10:0", "10.9.0.200:0", "10.9.0.201:0"]
                .map(|source| connect_from(source, "10.9.0.10:7400"));
        let is_answered = |socket: &UdpSocket| {
            send_claim_request(socket);
            socket.recv(&mut [0; 1500]).is_ok()
        };
        let send_forged_requests = |round_count| {
            for _ in 0..round_count {
                forged_sockets.iter().for_each(send_claim_request);
                thread::sleep(Duration::from_millis(1));
            }
        };
        // The replies that first fill the send buffer expire after 3 s.
        send_forged_requests(6000);
        for index in 0..80 {
            send_forged_requests(50);
            assert!(is_answered(&wallet), "request {index} to {listen_address} has no reply");
        }
        wait_until("a host of the subnet gets a reply", || is_answered(&neighbour).then_some(()));
    }
}

/// A dual-stack node in a network namespace of its own, on one link with the test's namespace.
struct SubnetNode {
    process: Process,
    _workspace: Workspace,
}

impl SubnetNode {
    const ADDRESSES: [&str; 2] = ["10.9.0.10:7400", "[fd09::10]:7400"];

    fn start() -> Self {
        let workspace = Workspace::new();
        workspace.run_json("generate --blocks 100 --output-directory history", 0);
        let script = format!(
            "ip link add name node0 address 02:00:00:00:00:10 type veth peer name wallet0 netns {}; \
             ip address add 10.9.0.10/24 dev node0; ip address add fd09::10/64 dev node0 nodad; \
             ip link set lo up; ip link set node0 up; \
             nsenter -t {0} -n sh -ec 'ip address add 10.9.0.1/24 dev wallet0; \
                 ip address add fd09::1/64 dev wallet0 nodad; ip link set lo up; ip link set wallet0 up'; \
             ip route add 10.8.0.0/16 dev node0; \
             exec \"$0\" node --network history/network.toml --data-directory history --listen [::]:7400 --json",
            std::process::id()
        );
        let mut command = Command::new("unshare");
        command.args(["--net", "sh", "-efc", &script, env!("CARGO_BIN_EXE_superblock")]);
        let (process, _) = Process::spawn_server(command.current_dir(workspace.get_path("")));
        Self { process, _workspace: workspace }
    }

    /// Returns an IPv4 and an IPv6 socket, each of which has had a reply.
    fn connect_wallets(&self) -> [UdpSocket; 2] {
        [("10.9.0.1:0", Self::ADDRESSES[0]), ("[fd09::1]:0", Self::ADDRESSES[1])].map(
            |(source, destination)| {
                let socket = connect_from(source, destination);
                wait_until("the wallet gets a reply", || fetch_claim(&socket));
                socket
            },
        )
    }

    /// Empties the node's neighbour table. The wallets keep the node's address, so their requests add no entry.
    fn flush_neighbours(&self) {
        self.run_script(&format!(
            "for ip in 10.9.0.10 fd09::10; do \
                 nsenter -t {} -n ip neighbour replace $ip lladdr 02:00:00:00:00:10 dev wallet0; \
             done; ip neighbour flush dev node0",
            std::process::id()
        ));
    }

    /// Runs `script` in the node's namespace.
    fn run_script(&self, script: &str) {
        let pid = self.process.get_pid().as_raw_nonzero().to_string();
        assert!(
            Command::new("nsenter").args(["-t", &pid, "-n", "sh", "-ec", script]).status().unwrap().success()
        );
    }
}

fn fetch_claim(socket: &UdpSocket) -> Option<()> {
    send_claim_request(socket);
    socket.recv(&mut [0; 1500]).ok().map(drop)
}

fn send_request_rounds(sockets: &[UdpSocket], round_count: usize) {
    for _ in 0..round_count {
        sockets.iter().for_each(send_claim_request);
        thread::sleep(Duration::from_millis(1));
    }
}

fn assert_replies_during_first_flood(forged_sources: [&str; 2], destination: &str) {
    if rerun_in_network_namespace("true") {
        return;
    }
    let node = SubnetNode::start();
    let wallets = node.connect_wallets();
    let forged_sockets = forged_sources.map(|source| connect_from(source, destination));
    for index in 0..80 {
        send_request_rounds(&forged_sockets, 50);
        for wallet in &wallets {
            assert!(fetch_claim(wallet).is_some(), "request {index} of {wallet:?} has no reply");
        }
    }
}

#[test]
#[ignore = "needs user namespaces and iproute2"]
fn the_first_flood_from_unused_ipv4_addresses_blocks_no_wallet_of_the_subnet() {
    assert_replies_during_first_flood(["10.9.0.200:0", "10.9.0.201:0"], SubnetNode::ADDRESSES[0]);
}

#[test]
#[ignore = "needs user namespaces and iproute2"]
fn the_first_flood_from_unused_ipv6_addresses_blocks_no_wallet_of_the_subnet() {
    assert_replies_during_first_flood(["[fd09::200]:0", "[fd09::201]:0"], SubnetNode::ADDRESSES[1]);
}

#[test]
#[ignore = "needs user namespaces and iproute2"]
fn the_first_flood_from_an_on_link_route_blocks_no_wallet_of_the_subnet() {
    assert_replies_during_first_flood(["10.8.0.200:0", "10.8.1.200:0"], SubnetNode::ADDRESSES[0]);
}

#[test]
#[ignore = "needs user namespaces and iproute2"]
fn a_flood_in_one_address_family_blocks_no_unresolved_wallet_of_the_other() {
    if rerun_in_network_namespace("true") {
        return;
    }
    let node = SubnetNode::start();
    let [ipv4_wallet, _] = node.connect_wallets();
    let forged_sockets =
        ["[fd09::200]:0", "[fd09::201]:0"].map(|source| connect_from(source, SubnetNode::ADDRESSES[1]));
    send_request_rounds(&forged_sockets, 1000);
    node.flush_neighbours();
    wait_until("the IPv4 wallet gets a reply", || fetch_claim(&ipv4_wallet));
}

#[test]
#[ignore = "needs user namespaces and iproute2"]
fn a_flood_blocks_no_wallet_that_is_missing_from_the_neighbour_table() {
    if rerun_in_network_namespace("true") {
        return;
    }
    for address_count in [2, 250] {
        let node = SubnetNode::start();
        let [wallet, _] = node.connect_wallets();
        node.flush_neighbours();
        // No resolution fails, and frees the buffer, while the test runs.
        node.run_script("ip ntable change name arp_cache dev node0 retrans 600000");
        let forged_sockets = Vec::from_iter(
            (2..255)
                .rev()
                .filter(|number| *number != 10)
                .take(address_count)
                .map(|number| connect_from(&format!("10.9.0.{number}:0"), SubnetNode::ADDRESSES[0])),
        );
        send_request_rounds(&forged_sockets, (6000 / address_count) as _);
        assert!(fetch_claim(&wallet).is_some(), "no reply during a flood from {address_count} addresses");
        node.run_script("ip link delete node0");
    }
}
