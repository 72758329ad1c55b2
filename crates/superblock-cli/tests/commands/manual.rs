//! Runs the commands of `docs/operations.md` as they are written, and checks each result through a wallet.
//!
//! Each machine is a directory with three loopback ports. The test acts as `systemctl`, and the commands that
//! need root do nothing. `OLD_RELEASE` can name the executable of an earlier release, for the downgrade.

use std::{
    collections::BTreeSet,
    fs,
    os::unix::fs::{FileExt, symlink},
    process::{Command, Output},
    sync::mpsc,
    thread,
    time::Duration,
};

use rustix::process::Signal;
use serde_json::Value;
use superblock_testkit::port::ReservedPort;

use crate::support::{Process, Workspace, fetch_body, fetch_status, fetch_tip, has_metric, wait_until};

const MANUAL: &str = include_str!("../../../../docs/operations.md");
const UNIT: &str = include_str!("../../../../deploy/superblock.service");
const SETTINGS: &str = include_str!("../../../../deploy/node.toml");
/// The addresses that the manual gives its three peers, its three monitors and its entry.
const ADDRESSES: [&str; 7] = [
    "192.0.2.1:7400",
    "node-b.example:7400",
    "192.0.2.3:7400",
    "192.0.2.4:7400",
    "192.0.2.5:7400",
    "192.0.2.6:7400",
    "entry.example:7400",
];
const PRELUDE: &str = "useradd() { :; }; chown() { :; }; sysctl() { :; }\n";
const BACKUP_PREFIX: &str = "name=$(mktemp";
const RESTORE_PREFIX: &str = "systemctl stop";
const FIRST_LIST_PREFIX: &str = "superblock peer-list sign --key-file";
const RELEASE_PREFIX: &str = "superblock network-file --network network.toml --output network.toml \\";
const PUBLISHER_PREFIX: &str =
    "superblock network-file --network network.toml --output network.toml --publisher";
const UPGRADE_PREFIX: &str = "install superblock";
const SIGN_PREFIX: &str = "superblock peer-list sign --network";

struct Machine {
    /// For peers, for HTTP, and for `public_http`.
    ports: [ReservedPort; 3],
    key: String,
    service: Option<(Process, Value)>,
}

struct Deployment {
    machines: Vec<Machine>,
    /// The manual's blocks of commands that have not run yet.
    pending_blocks: BTreeSet<&'static str>,
    workspace: Workspace,
}

fn list_blocks() -> impl Iterator<Item = &'static str> {
    MANUAL.split("```sh\n").skip(1).map(|rest| rest.split("```").next().unwrap().trim())
}

impl Deployment {
    fn new(machine_count: usize) -> Self {
        let workspace = Workspace::new();
        symlink(env!("CARGO_BIN_EXE_superblock"), workspace.get_path("superblock")).unwrap();
        for index in 0..machine_count {
            for directory in ["etc/sysctl.d", "etc/systemd/system", "var/lib", "usr/local/bin"] {
                fs::create_dir_all(workspace.get_path(format!("{index}/{directory}"))).unwrap();
            }
            let path = workspace.get_path(format!("{index}/usr/local/bin/superblock"));
            symlink(env!("CARGO_BIN_EXE_superblock"), path).unwrap();
        }
        let machines = Vec::from_iter((0..machine_count).map(|_| Machine {
            ports: [0; 3].map(|_| ReservedPort::reserve().unwrap()),
            key: String::new(),
            service: None,
        }));
        Self { machines, pending_blocks: BTreeSet::new(), workspace }
    }

    /// Returns `text` with the paths and the ports of the machine at `index`, and a short history.
    fn adapt_text(&self, index: usize, text: &str) -> String {
        let root = self.workspace.get_path(index.to_string());
        let [peer_address, http_address, public_address] =
            self.machines[index].ports.each_ref().map(ReservedPort::address);
        let mut text = text
            .replace("0.0.0.0:7400", &peer_address.to_string())
            .replace("127.0.0.1:7401", &http_address.to_string())
            .replace("127.0.0.1:7402", &public_address.to_string())
            .replace("--blocks 4000000", "--blocks 4000")
            .replace(" -o superblock", "");
        for prefix in ["/etc/", "/var/lib/", "/usr/local/"] {
            text = text.replace(prefix, &format!("{}{prefix}", root.display()));
        }
        for ((address, machine), number) in ADDRESSES.iter().zip(&self.machines).zip(1..) {
            text = text.replace(address, &machine.ports[0].address().to_string());
            text = text.replace(&format!("$KEY_{number}"), &machine.key);
        }
        assert!(
            !text.lines().any(|line| line.contains("$KEY") || line.contains("@192.0.2.")),
            "an address is not replaced: {text}"
        );
        text
    }

    /// Returns the only block that starts with `prefix`, which then counts as run.
    fn take_block(&mut self, prefix: &str) -> &'static str {
        let [block] = Vec::from_iter(list_blocks().filter(|block| block.starts_with(prefix)))[..] else {
            panic!("expected one block that starts with {prefix:?}")
        };
        self.pending_blocks.remove(block);
        block
    }

    fn run_block(&mut self, index: usize, prefix: &str) -> String {
        let block = self.take_block(prefix);
        self.run_script(index, block)
    }

    /// Runs each command of `script` on the machine at `index`, and returns the output of the last.
    fn run_script(&mut self, index: usize, script: &str) -> String {
        let mut stdout = String::new();
        for line in self.adapt_text(index, script).replace("\\\n", " ").lines().map(str::trim) {
            let line = line.trim_end_matches(" &&");
            if let Some(action) = line.strip_prefix("systemctl ") {
                self.control_service(index, action.strip_suffix(" superblock").unwrap());
                continue;
            }
            let output = self.run_shell(index, "-ec", line);
            stdout = String::from_utf8(output.stdout).unwrap();
            assert!(output.status.success(), "{line}\n{stdout}\n{}", String::from_utf8_lossy(&output.stderr));
        }
        stdout.trim().to_owned()
    }

    /// Pastes the block with `prefix` into a shell. Its commands are for one use, and must change none of `file_names`.
    fn repeat_block(&mut self, index: usize, prefix: &str, file_names: &[&str]) {
        let read_files =
            |workspace: &Workspace| Vec::from_iter(file_names.iter().map(|name| workspace.read_file(name)));
        let (block, expected_files) = (self.take_block(prefix), read_files(&self.workspace));
        let output = self.run_shell(index, "-c", &self.adapt_text(index, block));
        assert!(
            !output.status.success() && read_files(&self.workspace) == expected_files,
            "{block}\n{output:?}"
        );
    }

    fn run_shell(&self, index: usize, flags: &str, script: &str) -> Output {
        let search_path = self.adapt_text(index, "/usr/local/bin") + ":" + &std::env::var("PATH").unwrap();
        let mut command = Command::new("sh");
        command.args([flags, &format!("{PRELUDE}{script}")]).env("PATH", search_path).env("no_proxy", "*");
        command.current_dir(self.workspace.get_path("")).output().unwrap()
    }

    fn control_service(&mut self, index: usize, action: &str) {
        let unit = self.workspace.read_file(&format!("{index}/etc/systemd/system/superblock.service"));
        let unit = self.adapt_text(index, str::from_utf8(&unit).unwrap());
        let service = &mut self.machines[index].service;
        assert!(["reload", "stop", "restart", "start", "enable --now"].contains(&action), "{action}");
        if action == "reload" {
            return service.as_ref().unwrap().0.send_signal(Signal::HUP);
        }
        if let Some((mut process, _)) = service.take() {
            assert!(process.stop_with_signal(Signal::TERM).success());
        }
        if action != "stop" {
            let mut words = unit.lines().find_map(|line| line.strip_prefix("ExecStart=")).unwrap().split(' ');
            let mut command = Command::new(words.next().unwrap());
            *service = Some(Process::spawn_server(command.args(words).env("RUST_LOG", "error")));
        }
    }

    fn get_node(&self, index: usize) -> &Value {
        &self.machines[index].service.as_ref().unwrap().1
    }

    /// Only the first machine mines.
    fn start_node(&mut self, index: usize) {
        let mining = if index == 0 { "mine = true\nmining_interval = \"1s\"" } else { "" };
        let settings = self.adapt_text(index, SETTINGS).replace("# public_http", "public_http");
        self.workspace.write_file("node.toml", settings.replace("mine = false", mining));
        self.workspace.write_file("superblock.service", UNIT);
        self.run_block(index, "cp network.toml node.toml");
    }

    fn wait_until_ready(&self, index: usize) -> Value {
        wait_until("the node is ready", || fetch_tip(self.get_node(index)))
    }

    /// Waits until each running node is ready, and attests if it is a monitor.
    fn wait_until_healthy(&self) {
        for (_, node) in self.machines.iter().flat_map(|machine| &machine.service) {
            wait_until("the node is healthy", || fetch_body(node, "/health"));
        }
    }

    fn edit_settings(&self, index: usize, old_line: &str, new_line: &str) {
        let name = format!("{index}/etc/superblock/node.toml");
        let text = String::from_utf8(self.workspace.read_file(&name)).unwrap();
        assert!(text.contains(old_line), "{old_line}");
        self.workspace.write_file(&name, text.replace(old_line, new_line));
    }

    fn change_setting(&mut self, index: usize, old_line: &str, new_line: &str) {
        self.edit_settings(index, old_line, new_line);
        self.control_service(index, "reload");
    }

    /// Gives `file_name` to each running node.
    fn distribute_file(&mut self, file_name: &str) {
        for index in 0..self.machines.len() {
            if self.machines[index].service.is_some() {
                self.run_script(
                    index,
                    &format!("cp {file_name} /etc/superblock/\nsystemctl reload superblock"),
                );
            }
        }
    }

    fn publish_list(&mut self, edits: &[(&str, &str)]) -> u64 {
        self.publish_result(SIGN_PREFIX, edits)
    }

    /// Signs a list with the manual's command, in which each of `edits` replaces a text, and publishes it.
    fn publish_result(&mut self, prefix: &str, edits: &[(&str, &str)]) -> u64 {
        let block = self.take_block(prefix).to_owned();
        let script = edits.iter().fold(block, |script, (old, new)| script.replace(old, new));
        let script = script.replace("--output peers.toml", "--output peers.toml --json");
        let result: Value = serde_json::from_str(&self.run_script(0, &script)).unwrap();
        self.distribute_file("peers.toml");
        result["version"].as_u64().unwrap()
    }

    /// Returns the report of one sync of the wallet with the network file `wallet_name`.
    fn run_sync(&self, wallet_name: &str) -> Value {
        let command_line = format!("sync --json --network {wallet_name} --state {wallet_name}.state");
        serde_json::from_slice(&self.workspace.build_command(&command_line).output().unwrap().stdout).unwrap()
    }

    /// Waits until that wallet has `list_version`, and then expects a verified sync with exactly the machines at `indexes`.
    fn expect_peers(&self, wallet_name: &str, list_version: u64, indexes: [usize; 2]) {
        let tips = indexes.map(|index| self.wait_until_ready(index));
        wait_until("the wallet has the list", || {
            (self.run_sync(wallet_name)["list_version"] == list_version).then_some(())
        });
        let report = self.run_sync(wallet_name);
        assert_eq!(report["status"], "verified", "{report}");
        assert!(
            tips.iter().all(|tip| tip["height"].as_u64() <= report["tip"]["height"].as_u64()),
            "{report}"
        );
        let peers = report["peers"].as_array().unwrap().iter().filter(|peer| !peer["tip"].is_null());
        let keys = BTreeSet::from_iter(peers.map(|peer| &peer["peer"].as_str().unwrap()[..128]));
        assert_eq!(keys, BTreeSet::from(indexes.map(|index| &*self.machines[index].key)), "{report}");
    }

    fn wait_for_reason(&self, index: usize, reason: &str, is_expected: bool) {
        wait_until(reason, || {
            ((fetch_status(self.get_node(index))["reason"] == reason) == is_expected).then_some(())
        });
    }
}

fn start_network(deployment: &mut Deployment, is_repeat: bool) {
    for index in 0..ADDRESSES.len() {
        match is_repeat {
            true => deployment.repeat_block(index, "useradd", &[&format!("{index}/etc/superblock/node.key")]),
            false => deployment.machines[index].key = deployment.run_block(index, "useradd"),
        }
        deployment.run_block(index, "echo net.core");
    }
    if is_repeat {
        deployment.repeat_block(0, "superblock generate", &["network.toml"]);
    } else {
        // The data directory exists if it is a mount point.
        deployment.run_script(0, "mkdir /var/lib/superblock");
        deployment.run_block(0, "superblock generate");
    }
    (0..2).for_each(|index| deployment.start_node(index));
    deployment.wait_until_healthy();
    deployment.run_block(1, "curl --fail");
}

fn release_wallet(deployment: &mut Deployment, is_repeat: bool) {
    if is_repeat {
        deployment.repeat_block(0, PUBLISHER_PREFIX, &["network.toml", "publisher.key"]);
    } else {
        deployment.run_block(0, PUBLISHER_PREFIX);
        deployment.distribute_file("network.toml");
        deployment.run_script(0, "cp network.toml app.toml");
        deployment.expect_peers("app.toml", 0, [0, 1]);
    }
    deployment.run_block(0, FIRST_LIST_PREFIX);
    deployment.run_block(0, RELEASE_PREFIX);
}

/// Replaces the second node's key with the third's, after a rollback of the first attempt.
fn replace_keys(deployment: &mut Deployment) {
    deployment.start_node(2);
    let version = deployment.publish_list(&[]);
    deployment.change_setting(0, "# peer_list", "peer_list");
    deployment.expect_peers("app.toml", version, [0, 2]);
    let version = deployment.publish_list(&[("$KEY_3@192.0.2.3", "$KEY_2@node-b.example")]);
    deployment.expect_peers("app.toml", version, [0, 1]);

    let version = deployment.publish_result("superblock peer-list sign --add", &[]);
    deployment.expect_peers("app.toml", version, [0, 2]);
    let old_key = deployment.workspace.read_file("publisher.key");
    let version = deployment.publish_result("superblock peer-list rotate", &[]);
    assert_ne!(deployment.workspace.read_file("publisher.key"), old_key);
    deployment.expect_peers("app.toml", version, [0, 2]);
    deployment.run_block(0, RELEASE_PREFIX);
    deployment.distribute_file("network.toml");
    deployment.control_service(1, "stop");
    let version = deployment.publish_list(&[]);
    for wallet_name in ["app.toml", "network.toml"] {
        deployment.expect_peers(wallet_name, version, [0, 2]);
    }
}

fn upgrade_node(deployment: &mut Deployment, list_version: u64) {
    deployment.run_block(2, BACKUP_PREFIX);
    deployment.change_setting(2, "drain = false", "drain = true");
    deployment.wait_for_reason(2, "draining", true);
    let report = deployment.run_sync("app.toml");
    let mut peers = report["peers"].as_array().unwrap().iter();
    let drained = peers.find(|peer| peer["peer"].as_str().unwrap().starts_with(&deployment.machines[2].key));
    assert_eq!(drained.unwrap()["outcome"], "syncing", "{report}");
    deployment.change_setting(2, "drain = true", "drain = false");
    deployment.run_block(2, UPGRADE_PREFIX);
    deployment.expect_peers("app.toml", list_version, [0, 2]);
}

/// Upgrades it again afterwards.
fn downgrade_node(deployment: &mut Deployment, list_version: u64) {
    let executable = std::env::var("OLD_RELEASE").unwrap_or("superblock".to_owned());
    let commands = format!("install {executable} /usr/local/bin/superblock\nsystemctl start");
    let script = deployment.take_block(RESTORE_PREFIX).replace("systemctl start", &commands);
    deployment.run_script(2, &script);
    deployment.expect_peers("app.toml", list_version, [0, 2]);
    deployment.run_block(2, UPGRADE_PREFIX);
    deployment.expect_peers("app.toml", list_version, [0, 2]);
}

fn restore_node(deployment: &mut Deployment, list_version: u64) {
    // The first backup runs beside the miner. The second has a known tip, and follows a link to another disk.
    deployment.run_block(0, BACKUP_PREFIX);
    // Without other nodes and its `peer_list`, the node can have the blocks and the list only from the backup.
    (1..ADDRESSES.len()).for_each(|index| deployment.control_service(index, "stop"));
    deployment.change_setting(0, "\npeer_list", "\n# peer_list");
    deployment.run_script(0, "rm /etc/superblock/node.key");
    deployment.run_block(0, RESTORE_PREFIX);
    assert_eq!(fetch_status(deployment.get_node(0))["peer_list_version"], list_version);
    deployment.change_setting(0, "mine = true", "mine = false");
    deployment.run_script(0, &format!("systemctl stop superblock\nmv /var/lib/superblock /var/lib/disk-{list_version}\nln -s disk-{list_version} /var/lib/superblock\nsystemctl start superblock"));
    let expected_tip = deployment.get_node(0)["tip"].clone();
    assert!(expected_tip["hash"].is_string(), "{expected_tip}");
    deployment.run_block(0, BACKUP_PREFIX);
    deployment.run_script(0, "rm /etc/superblock/node.key");
    deployment.run_script(0, "systemctl stop superblock\ntruncate -s 10 /var/lib/superblock/chain.log");
    for _ in 0..3 {
        deployment.run_block(0, RESTORE_PREFIX);
    }
    assert!(deployment.workspace.get_path("0/var/lib/superblock").is_symlink());
    let node = deployment.get_node(0);
    assert_eq!(node["tip"], expected_tip);
    assert!(has_metric(node, "superblock_problem{code=\"identity_changed\"} 0"));
    assert_eq!(fetch_status(node)["peer_list_version"], list_version);
    deployment.change_setting(0, "mine = false", "mine = true");
    deployment.control_service(0, "restart");

    let entries = fs::read_dir(deployment.workspace.get_path("0/var/lib/superblock")).unwrap();
    let path = entries.map(|entry| entry.unwrap().path()).max_by_key(|path| path.metadata().unwrap().len());
    fs::File::options().write(true).open(path.unwrap()).unwrap().write_all_at(&[0x55; 8], 500_000).unwrap();
    deployment.wait_for_reason(0, "corrupt_history", true);
    deployment.run_block(0, "find backup");
    deployment.wait_for_reason(0, "corrupt_history", false);
    (2..ADDRESSES.len()).for_each(|index| deployment.control_service(index, "start"));
    deployment.expect_peers("app.toml", list_version, [0, 2]);
}

fn replace_stolen_key(deployment: &mut Deployment) {
    deployment.run_block(0, "superblock network-file --peer-list");
    deployment.run_block(0, PUBLISHER_PREFIX);
    let version = deployment.publish_result(FIRST_LIST_PREFIX, &[]);
    deployment.distribute_file("network.toml");
    deployment.run_script(0, "cp network.toml app.toml");
    deployment.expect_peers("app.toml", version, [0, 2]);
}

fn add_monitors(deployment: &mut Deployment) {
    (3..6).for_each(|index| deployment.start_node(index));
    let version = deployment.publish_result("superblock peer-list sign --monitor", &[]);
    deployment.expect_peers("app.toml", version, [0, 2]);
    deployment.control_service(3, "stop");
    wait_until("two monitors attest a sync", || {
        (deployment.run_sync("app.toml")["is_attested"] == true).then_some(())
    });
}

/// Returns the list's version.
fn add_entry(deployment: &mut Deployment) -> u64 {
    deployment.start_node(6);
    let version = deployment.publish_result("superblock peer-list sign --entry", &[]);
    deployment.expect_peers("app.toml", version, [0, 2]);
    wait_until("the entry relays for a wallet", || {
        deployment.run_sync("app.toml");
        (!has_metric(deployment.get_node(6), "superblock_relay_answers_total 0")).then_some(())
    });
    version
}

#[test]
fn each_procedure_of_the_manual_works_as_written_in_order_and_again() {
    let deployment = &mut Deployment::new(ADDRESSES.len());
    for is_repeat in [false, true] {
        deployment.pending_blocks.extend(list_blocks().filter(|block| !block.starts_with("cargo install")));
        start_network(deployment, is_repeat);
        release_wallet(deployment, is_repeat);
        replace_keys(deployment);
        replace_stolen_key(deployment);
        add_monitors(deployment);
        let list_version = add_entry(deployment);
        upgrade_node(deployment, list_version);
        downgrade_node(deployment, list_version);
        restore_node(deployment, list_version);
        assert_eq!(deployment.pending_blocks, BTreeSet::new());
    }
}

/// Starts `peer_count` peers, three monitors and two machines of an entry, which has an address of each transport at both.
fn start_network_with_roles(peer_count: usize) -> Deployment {
    let (mut deployment, mut flags) = (Deployment::new(peer_count + 5), String::new());
    let entry_index = peer_count + 3;
    for index in 0..peer_count + 5 {
        deployment.machines[index].key = deployment.run_block(index, "useradd");
        let key = &deployment.machines[index.min(entry_index)].key;
        let [address, _, public_address] =
            deployment.machines[index].ports.each_ref().map(ReservedPort::address);
        flags += &match index {
            _ if index < peer_count => format!(" --peer {key}@{address}"),
            _ if index < entry_index => format!(" --monitor {key}@{address}"),
            _ => format!(" --entry {key}@{address} --entry {key}@ws://{public_address}"),
        };
    }
    let key = deployment.workspace.read_file(&format!("{entry_index}/etc/superblock/node.key"));
    deployment.workspace.write_file(&format!("{}/etc/superblock/node.key", entry_index + 1), key);
    deployment.run_block(0, "superblock generate");
    deployment.run_script(
        0,
        &format!("superblock network-file --network history/network.toml --output network.toml{flags}"),
    );
    (0..peer_count + 5).for_each(|index| deployment.start_node(index));
    deployment.wait_until_healthy();
    deployment
}

#[test]
#[ignore = "needs cores that no scenario shares"]
fn a_rolling_restart_of_all_nodes_causes_no_refusal_for_native_or_websocket_wallets() {
    let peer_count = std::env::var("PEER_COUNT").map_or(10, |text| text.parse().unwrap());
    let mut deployment = start_network_with_roles(peer_count);
    let commands = ["--blocked-udp-share 0.3", "--websocket-share 1"].map(|flags| {
        deployment.workspace.build_command(&format!(
            "load --json --network network.toml --chain history --rate 10 --duration 10s --send-share 0.1 {flags}"
        ))
    });
    // Dropping a sender ends its load, also after a panic.
    let channels = commands.map(|mut command| {
        let (sender, receiver) = mpsc::channel::<()>();
        let run_loads = move || {
            while receiver.try_recv() == Err(mpsc::TryRecvError::Empty) {
                let output = command.output().unwrap();
                let report: Value = serde_json::from_slice(&output.stdout).unwrap();
                assert!(output.status.success() && report["undecided_count"] == 0, "{command:?}: {report}");
                assert!(report["attested_count"].as_u64().unwrap() > 0, "{command:?}: {report}");
            }
        };
        (sender, thread::spawn(run_loads))
    });
    for index in 0..deployment.machines.len() {
        // The manual makes the drain optional.
        if index % 2 == 1 {
            deployment.change_setting(index, "drain = false", "drain = true");
            thread::sleep(Duration::from_secs(5));
            deployment.edit_settings(index, "drain = true", "drain = false");
        }
        deployment.run_block(index, UPGRADE_PREFIX);
    }
    for (sender, load) in channels {
        drop(sender);
        load.join().unwrap();
    }
}
