//! The subcommands, one module each.
//!
//! Each module has a `clap::Args` struct named `Arguments`, whose documentation and `after_help`
//! example form its `--help`, and `fn run(Arguments, Output) -> anyhow::Result<ExitStatus>`.
//! Duration flags use `value_parser = superblock_node::duration::parse_duration`.

mod backup;
mod confirm;
mod key;
mod network_file;
mod node;
mod peer_list;
mod restore;
mod send;
mod sync;
#[cfg(feature = "test-tools")]
mod test_tools;
mod verify;
mod verify_store;

pub use self::node::identity::{
    DEFAULT_KEY_FILE_NAME, IDENTITY_FILE_NAME, KEY_PATH_FILE_NAME, PUBLIC_KEYS_FILE_NAME,
};
use crate::output::{ExitStatus, Output};

#[derive(clap::Subcommand)]
pub enum Command {
    Sync(sync::Arguments),
    Send(send::Arguments),
    Confirm(confirm::Arguments),
    Verify(verify::Arguments),
    Node(node::Arguments),
    Key(key::Arguments),
    NetworkFile(network_file::Arguments),
    PeerList(peer_list::Arguments),
    Backup(backup::Arguments),
    Restore(restore::Arguments),
    VerifyStore(verify_store::Arguments),
    #[cfg(feature = "test-tools")]
    #[command(flatten)]
    TestTool(test_tools::Command),
}

impl Command {
    pub fn run(self, output: Output) -> anyhow::Result<ExitStatus> {
        match self {
            Self::Sync(arguments) => sync::run_client_command(sync::run(arguments, output)),
            Self::Confirm(arguments) => sync::run_client_command(confirm::run(arguments, output)),
            Self::Send(arguments) => sync::run_client_command(send::run(arguments, output)),
            Self::Key(arguments) => key::run(arguments, output),
            Self::NetworkFile(arguments) => network_file::run(arguments, output),
            Self::Node(arguments) => node::run(arguments, output),
            Self::PeerList(arguments) => peer_list::run(arguments, output),
            Self::Verify(arguments) => verify::run(arguments, output),
            Self::Backup(arguments) => backup::run(arguments, output),
            Self::Restore(arguments) => restore::run(arguments, output),
            Self::VerifyStore(arguments) => verify_store::run(arguments, output),
            #[cfg(feature = "test-tools")]
            Self::TestTool(command) => command.run(output),
        }
    }
}
