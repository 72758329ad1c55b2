//! Runs the `superblock` executable as its users do.

mod backup;
#[cfg(target_os = "linux")]
mod backup_faults;
mod bad_input;
mod check;
mod demo;
mod deployment;
mod devnet;
#[cfg(target_os = "linux")]
mod entries;
mod file_systems;
#[cfg(target_os = "linux")]
mod full_disks;
mod generate;
mod hostile_node;
mod key_rotation;
mod list_network;
mod lost_locks;
mod machine_faults;
mod manual;
mod monitor_scenarios;
mod node;
mod node_floods;
mod node_operations;
#[cfg(target_os = "linux")]
mod node_recovery;
mod node_startup;
mod peer_list;
mod peer_list_check;
mod peer_list_edits;
mod pool_floods;
mod released_backups;
mod released_files;
#[cfg(target_os = "linux")]
mod resource_limits;
#[cfg(target_os = "linux")]
mod restrictions;
mod scenario;
mod simulate;
mod support;
mod untrusted_directories;
mod verify;
mod verify_store;
mod wallet;
#[cfg(target_os = "linux")]
mod wallet_faults;
