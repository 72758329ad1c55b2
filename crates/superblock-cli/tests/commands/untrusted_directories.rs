//! Commands on a data directory whose owner has planted links, FIFOs and private files.

use std::{
    fs,
    os::unix::fs::{MetadataExt, PermissionsExt, chown, lchown, symlink},
    path::Path,
    process::{Command, Stdio},
};

use crate::{
    backup::read_tree,
    support::{Process, Workspace},
};

const BACKUP_COMMAND: &str = "backup --data-directory data --output-directory backup";
const RESTORE_COMMAND: &str = "restore --backup-directory backup --data-directory data";
const SERVICE_ID: u32 = 10_001;

/// Writes `data` with a chain and a key, and `secret/publisher.key`, which only the test's user can reach.
fn create_workspace() -> Workspace {
    let workspace = Workspace::new();
    workspace.run_command("generate --blocks 5000 --output-directory data", 0);
    workspace.run_command("key generate data/node.key", 0);
    fs::create_dir(workspace.get_path("secret")).unwrap();
    workspace.run_command("key generate secret/publisher.key", 0);
    set_mode(&workspace.get_path("secret"), 0o700);
    workspace
}

fn set_mode(path: &Path, mode: u32) {
    fs::set_permissions(path, PermissionsExt::from_mode(mode)).unwrap();
}

fn give_to_service_user(workspace: &Workspace, name: &str) {
    let owner = format!("{SERVICE_ID}:{SERVICE_ID}");
    assert!(
        Command::new("chown").args(["-hR", &owner]).arg(workspace.get_path(name)).status().unwrap().success()
    );
}

fn get_owner(workspace: &Workspace, name: impl AsRef<Path>) -> (u32, u32) {
    let metadata = workspace.get_path(name).metadata().unwrap();
    (metadata.uid(), metadata.gid())
}

#[test]
fn no_symbolic_link_is_copied() {
    for (name, target) in [("node.notes", "secret/publisher.key"), ("future-chain-x", "secret")] {
        let workspace = create_workspace();
        symlink(workspace.get_path(target), workspace.get_path("data").join(name)).unwrap();
        for command in [BACKUP_COMMAND, "restore --backup-directory data --data-directory restored"] {
            workspace.assert_error(command, &[name, "symbolic link"]);
        }
    }
}

#[test]
fn no_command_waits_for_a_fifo() {
    let names =
        ["node.notes", "node.key", "node.identity", "node.key-path", "peer-list.toml", "manifest.json"];
    for name in names.into_iter().chain([
        "chain.log",
        "chain.lock",
        "chain.log.length",
        "proof.cache",
        "pool.journal",
        "0-1.overflow",
    ]) {
        let workspace = create_workspace();
        workspace.run_command(BACKUP_COMMAND, 0);
        let path = workspace.get_path("data").join(name);
        fs::remove_file(&path).ok();
        assert!(Command::new("mkfifo").arg(&path).status().unwrap().success());
        for command_line in [
            "backup --data-directory data --output-directory second",
            "verify-store --data-directory data",
            "network-file --network data/network.toml --output network.toml --data-directory data",
            "restore --backup-directory data --data-directory restored",
            RESTORE_COMMAND,
        ] {
            let mut command = workspace.build_command(command_line);
            let status = Process::spawn(command.stdout(Stdio::null()).stderr(Stdio::null())).wait_for_exit();
            assert!(matches!(status.code(), Some(0 | 1)), "{name}: {command_line}: {status}");
        }
    }
}

#[test]
fn no_copy_is_more_readable_than_its_source() {
    let workspace = create_workspace();
    fs::create_dir(workspace.get_path("data/future-chain-x")).unwrap();
    workspace.write_file("data/future-chain-x/file", "");
    for name in read_tree(&workspace.get_path("data")).keys() {
        set_mode(&workspace.get_path("data").join(name), 0o600);
    }
    // Release 0.5.0 gave such a file this mode in a backup, whose directory alone protected it.
    workspace.write_file("data/node.key.bak", workspace.read_file("data/node.key"));
    set_mode(&workspace.get_path("data/node.key.bak"), 0o644);
    workspace.run_command(BACKUP_COMMAND, 0);
    workspace.run_command("restore --backup-directory backup --data-directory restored", 0);
    for directory in ["backup", "restored"].map(|name| workspace.get_path(name)) {
        let mut names = Vec::from_iter(read_tree(&directory).into_keys());
        names.retain(|name| {
            !["manifest.json", "manifest.sha256", "chain.lock"].contains(&name.to_str().unwrap())
        });
        assert!(names.len() >= 6, "{names:?}");
        for path in names.iter().map(|name| directory.join(name)) {
            assert_eq!(path.metadata().unwrap().mode() & 0o777, 0o600, "{path:?}");
        }
    }
}

#[test]
#[ignore = "needs root"]
fn root_reads_only_what_the_owner_and_group_of_the_directory_can() {
    let plant_hard_link: fn(&Workspace) = |workspace| {
        fs::hard_link(workspace.get_path("secret/publisher.key"), workspace.get_path("data/node.notes"))
            .unwrap();
    };
    let plant_key_link: fn(&Workspace) = |workspace| {
        fs::remove_file(workspace.get_path("data/node.key")).unwrap();
        symlink(workspace.get_path("secret/publisher.key"), workspace.get_path("data/node.key")).unwrap();
    };
    let plant_key_path: fn(&Workspace) = |workspace| {
        workspace.write_file(
            "data/node.identity",
            &workspace.run_command("key show secret/publisher.key", 0).stdout[..64],
        );
        workspace
            .write_file("data/node.key-path", workspace.get_path("secret/publisher.key").to_str().unwrap());
    };
    // The second is a container's volume.
    for (uid, mode) in [(SERVICE_ID, 0o755), (0, 0o775)] {
        for (plant_file, flags) in [
            (plant_hard_link, ""),
            (plant_key_link, ""),
            (plant_key_link, "--key-file data/node.key"),
            (plant_key_path, ""),
        ] {
            let workspace = create_workspace();
            set_mode(&workspace.get_path(""), 0o755);
            give_to_service_user(&workspace, "data");
            chown(workspace.get_path("data"), Some(uid), None).unwrap();
            set_mode(&workspace.get_path("data"), mode);
            plant_file(&workspace);
            workspace.assert_error(&format!("{BACKUP_COMMAND} {flags}"), &["Permission denied"]);
        }
    }
}

#[test]
#[ignore = "needs root"]
fn root_writes_only_what_the_owner_and_group_of_the_directory_can() {
    let workspace = create_workspace();
    set_mode(&workspace.get_path(""), 0o755);
    fs::create_dir(workspace.get_path("data/future-chain-x")).unwrap();
    workspace.write_file("data/future-chain-x/publisher.key", "planted");
    give_to_service_user(&workspace, "data");
    workspace.run_command(BACKUP_COMMAND, 0);
    let expected_files = read_tree(&workspace.get_path("secret"));
    fs::remove_dir_all(workspace.get_path("data/future-chain-x")).unwrap();
    for (name, target, command) in [
        ("future-chain-x", "secret", RESTORE_COMMAND),
        ("chain.lock", "secret/new", RESTORE_COMMAND),
        ("keys", "secret", &format!("{RESTORE_COMMAND} --key-file data/keys/node.key")),
        ("backups", "secret", "backup --data-directory data --output-directory data/backups/new"),
    ] {
        let path = workspace.get_path("data").join(name);
        fs::remove_file(&path).ok();
        symlink(workspace.get_path(target), &path).unwrap();
        workspace.run_command(command, 1);
        assert!(read_tree(&workspace.get_path("secret")) == expected_files, "{name}");
        fs::remove_file(path).unwrap();
    }
}

/// The command waits for its --key-file, a FIFO, after it has examined the data directory.
#[test]
#[ignore = "needs root"]
fn the_owner_and_group_of_a_parent_cannot_swap_a_directory_that_root_has_examined() {
    for has_first_directory in [false, true] {
        let workspace = create_workspace();
        set_mode(&workspace.get_path(""), 0o755);
        fs::create_dir(workspace.get_path("home")).unwrap();
        fs::hard_link(workspace.get_path("secret/publisher.key"), workspace.get_path("secret/link.key"))
            .unwrap();
        give_to_service_user(&workspace, "data");
        give_to_service_user(&workspace, "home");
        fs::rename(workspace.get_path("secret/link.key"), workspace.get_path("data/node.notes")).unwrap();
        if has_first_directory {
            fs::create_dir(workspace.get_path("home/data")).unwrap();
        }
        let (key, pipe_path) = (workspace.read_file("data/node.key"), workspace.get_path("pipe"));
        assert!(Command::new("mkfifo").arg(&pipe_path).status().unwrap().success());
        let mut command = workspace
            .build_command("backup --data-directory home/data --output-directory backup --key-file pipe");
        let mut process = Process::spawn(command.stdout(Stdio::null()).stderr(Stdio::null()));
        let [source, destination] = ["data", "home/data"].map(|name| workspace.get_path(name));
        // It remains blocked if the command fails before it opens the FIFO.
        std::thread::spawn(move || {
            let mut pipe = fs::File::options().write(true).open(pipe_path).unwrap();
            fs::rename(source, destination).unwrap();
            std::io::Write::write_all(&mut pipe, &key).unwrap();
        });
        assert_eq!(process.wait_for_exit().code(), Some(1), "has_first_directory {has_first_directory}");
        assert!(!workspace.get_path("backup/node.notes").exists());
    }
}

#[test]
#[ignore = "needs root"]
fn a_restore_below_a_parent_with_another_owner_and_group_follows_none_of_its_links_as_root() {
    let workspace = create_workspace();
    set_mode(&workspace.get_path(""), 0o755);
    workspace.run_command(BACKUP_COMMAND, 0);
    fs::create_dir_all(workspace.get_path("secret/existing")).unwrap();
    fs::create_dir(workspace.get_path("home")).unwrap();
    symlink("../secret", workspace.get_path("home/var")).unwrap();
    give_to_service_user(&workspace, "home");
    symlink("home/var", workspace.get_path("alias")).unwrap();
    let restore_to = |name: &str, expected_status| {
        workspace.run_command(
            &format!("restore --backup-directory backup --data-directory {name}"),
            expected_status,
        );
    };
    for name in ["home/var/new", "home/var/existing", "alias/existing"] {
        restore_to(name, 1);
        assert!(!workspace.get_path("secret/new").exists(), "{name}");
        assert_eq!(fs::read_dir(workspace.get_path("secret/existing")).unwrap().count(), 0, "{name}");
    }
    fs::create_dir(workspace.get_path("home/roots")).unwrap();
    for (name, expected_id) in [("home/roots", 0), ("home/new/data", SERVICE_ID)] {
        restore_to(name, 0);
        assert_eq!(get_owner(&workspace, format!("{name}/chain.log")), (expected_id, expected_id));
        workspace.run_command(&format!("verify-store --data-directory {name}"), 0);
        workspace
            .run_command(&format!("backup --data-directory {name} --output-directory copy-{expected_id}"), 0);
    }
}

#[test]
#[ignore = "needs root"]
fn root_refuses_a_path_that_leads_from_one_owner_and_group_to_another() {
    const OTHER_ID: u32 = SERVICE_ID + 1;
    let workspace = create_workspace();
    set_mode(&workspace.get_path(""), 0o755);
    workspace.run_command(BACKUP_COMMAND, 0);
    workspace.run_command("generate --blocks 10 --output-directory home/renamed", 0);
    give_to_service_user(&workspace, "home/renamed");
    give_to_service_user(&workspace, "data");
    chown(workspace.get_path("home"), Some(OTHER_ID), None).unwrap();
    for (name, target) in [("home/data", "../data"), ("link", "data")] {
        symlink(target, workspace.get_path(name)).unwrap();
        lchown(workspace.get_path(name), Some(OTHER_ID), None).unwrap();
    }
    let read_directories = || ["data", "home/renamed"].map(|name| read_tree(&workspace.get_path(name)));
    let expected_files = read_directories();
    for name in ["home/data", "link", "home/renamed"] {
        for command in [
            format!("backup --data-directory {name} --output-directory copy"),
            format!("verify-store --data-directory {name}"),
            format!("restore --backup-directory {name} --data-directory copy"),
            format!("restore --backup-directory backup --data-directory {name}"),
            format!("restore --backup-directory backup --data-directory {name}/new"),
        ] {
            workspace.assert_error(&command, &[&format!("the user {OTHER_ID} can redirect")]);
        }
    }
    assert!(read_directories() == expected_files && !workspace.get_path("copy").exists());
}

#[test]
#[ignore = "needs root"]
fn the_owner_and_group_of_a_data_directory_cannot_select_a_backup_of_root() {
    let workspace = create_workspace();
    set_mode(&workspace.get_path(""), 0o755);
    fs::create_dir_all(workspace.get_path("home/data")).unwrap();
    symlink("../secret/backup", workspace.get_path("home/link")).unwrap();
    symlink("../secret/readable", workspace.get_path("home/readable")).unwrap();
    workspace.run_command("generate --blocks 10 --output-directory secret/readable", 0);
    give_to_service_user(&workspace, "home");
    for name in ["secret/backup", "home/renamed"] {
        workspace.run_command(&format!("backup --data-directory data --output-directory {name}"), 0);
    }
    let format_restore = |name: &str| format!("restore --backup-directory {name} --data-directory home/data");
    for name in ["home/link", "home/readable"] {
        workspace.assert_error(&format!("verify-store --data-directory {name}"), &["Permission denied"]);
        workspace.assert_error(&format_restore(name), &["Permission denied"]);
    }
    workspace.assert_error(&format_restore("home/renamed"), &["can redirect home/renamed"]);
    assert!(read_tree(&workspace.get_path("home/data")).is_empty());
    symlink("secret/backup", workspace.get_path("backup")).unwrap();
    workspace.run_command(&format_restore("backup"), 0);
}

#[test]
#[ignore = "needs root"]
fn restored_files_get_the_owner_and_group_of_a_directory_below_a_private_one() {
    let workspace = create_workspace();
    set_mode(&workspace.get_path(""), 0o700);
    give_to_service_user(&workspace, "data");
    workspace.run_command(BACKUP_COMMAND, 0);
    workspace.run_command("verify-store --data-directory data", 0);
    assert_eq!(get_owner(&workspace, "backup"), (0, 0));
    fs::create_dir(workspace.get_path("restored")).unwrap();
    give_to_service_user(&workspace, "restored");
    workspace.write_file("restored/chain.lock", "");
    workspace.run_command("restore --backup-directory backup --data-directory restored", 0);
    for name in read_tree(&workspace.get_path("restored")).keys() {
        assert_eq!(get_owner(&workspace, Path::new("restored").join(name)), (SERVICE_ID, SERVICE_ID));
    }
}

#[test]
#[ignore = "needs root"]
fn root_restores_its_backup_in_a_directory_with_another_owner_and_group() {
    let workspace = create_workspace();
    fs::create_dir(workspace.get_path("backup")).unwrap();
    give_to_service_user(&workspace, "backup");
    workspace.run_command(BACKUP_COMMAND, 0);
    workspace.run_command("verify-store --data-directory backup", 0);
    workspace.run_command(RESTORE_COMMAND, 0);
    // As `cp -al` does. Without this protection, the user could have made the link.
    fs::hard_link(workspace.get_path("backup/node.key"), workspace.get_path("monday.key")).unwrap();
    let is_protected = fs::read("/proc/sys/fs/protected_hardlinks").is_ok_and(|text| text == b"1\n");
    workspace.run_command("verify-store --data-directory backup", if is_protected { 0 } else { 1 });
}

#[cfg(target_os = "linux")]
#[test]
#[ignore = "needs root"]
fn a_key_file_has_its_owner_and_group_whenever_a_restore_is_killed() {
    let workspace = create_workspace();
    set_mode(&workspace.get_path(""), 0o755);
    workspace.build_fault_library();
    give_to_service_user(&workspace, "data");
    workspace.run_command(BACKUP_COMMAND, 0);
    let directory = workspace.get_path("secret").canonicalize().unwrap();
    let key_path = directory.join("node.key");
    for index in 0.. {
        let mut command = workspace.build_command(&format!("{RESTORE_COMMAND} --key-file"));
        command.arg(&key_path).env("LD_PRELOAD", workspace.get_path("file_faults.so"));
        command.env("FAULT_DIRECTORY", &directory).env("FAULT_INDEX", index.to_string());
        let status = command.envs([("FAULT_ERRNO", "0"), ("FAULT_COUNT", "1")]).output().unwrap().status;
        assert!(
            !key_path.exists() || get_owner(&workspace, &key_path) == (SERVICE_ID, SERVICE_ID),
            "{index}"
        );
        if status.code().is_some() {
            assert!(status.success() && key_path.exists() && index > 3, "{index}");
            break;
        }
        fs::remove_file(&key_path).ok();
    }
}
