//! A node with the facilities of a Linux server, which a test machine can lack.

#![cfg(target_os = "linux")]

use std::{fs, os::unix::fs::FileExt, path::Path, process::Command};

use crate::support::{Process, Workspace, copy_directory, fetch_body, fetch_tip, wait_until};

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
    let mut command = Command::new("unshare");
    command.args(["--map-root-user", "--mount", "sh", "-c", &script, env!("CARGO_BIN_EXE_superblock")]);
    let (_process, node) = Process::spawn_server(command.current_dir(workspace.get_path("")));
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
