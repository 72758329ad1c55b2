//! Child processes that never outlive their parent.

use std::{
    io,
    os::unix::process::CommandExt,
    process::{Child, Command, Stdio},
};

/// A process group that is killed when this value is dropped or this process dies, even by SIGKILL.
///
/// The group's leader is a shell that waits for the end of a pipe from this process. Members do not
/// receive the terminal's SIGINT, so their parent decides how they stop.
#[derive(Debug)]
pub(super) struct ProcessGroup {
    leader: Child,
}

impl ProcessGroup {
    pub(super) fn create() -> io::Result<Self> {
        // The kernel sends SIGHUP to an orphaned group that has a paused member.
        let script = "trap '' HUP INT TERM; read -r line; kill -s KILL 0";
        let mut command = Command::new("/bin/sh");
        command.args(["-c", script]).stdin(Stdio::piped()).stdout(Stdio::null()).stderr(Stdio::null());
        Ok(Self { leader: command.process_group(0).spawn()? })
    }

    pub(super) fn spawn_member(&self, command: &mut Command) -> io::Result<Child> {
        command.process_group(self.leader.id() as i32).spawn()
    }
}

impl Drop for ProcessGroup {
    fn drop(&mut self) {
        // `wait` closes the pipe first.
        let _ = self.leader.wait();
    }
}
