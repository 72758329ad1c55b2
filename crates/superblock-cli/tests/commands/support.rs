//! Runs commands in a temporary directory.

use std::{
    fs,
    io::{BufRead, BufReader},
    path::{Path, PathBuf},
    process::{Child, Command, ExitStatus, Stdio},
    thread,
    time::{Duration, Instant},
};

use rustix::process::{Pid, Signal, kill_process};
use serde_json::Value;
use tempfile::TempDir;

const TIMEOUT: Duration = Duration::from_secs(120);

/// The working directory and `TMPDIR` of a test's commands.
pub struct Workspace(TempDir);

/// What a finished command printed.
pub struct CommandOutput {
    pub stdout: String,
    pub stderr: String,
}

/// A long-running command, which is killed when dropped.
pub struct Process(Child);

impl Workspace {
    pub fn new() -> Self {
        Self(TempDir::new().unwrap())
    }

    pub fn get_path(&self, name: impl AsRef<Path>) -> PathBuf {
        self.0.path().join(name)
    }

    pub fn create_file(&self, name: &str) -> fs::File {
        fs::File::create(self.get_path(name)).unwrap()
    }

    pub fn read_file(&self, name: &str) -> Vec<u8> {
        fs::read(self.get_path(name)).unwrap()
    }

    pub fn write_file(&self, name: &str, contents: impl AsRef<[u8]>) {
        fs::write(self.get_path(name), contents).unwrap();
    }

    /// Compiles `fixtures/file_faults.c` to `file_faults.so`.
    #[cfg(target_os = "linux")]
    pub fn build_fault_library(&self) {
        let source_path = concat!(env!("CARGO_MANIFEST_DIR"), "/tests/fixtures/file_faults.c");
        let mut compiler = Command::new("cc");
        compiler.args(["-shared", "-fPIC", source_path, "-ldl", "-o"]).arg(self.get_path("file_faults.so"));
        assert!(compiler.status().unwrap().success());
    }

    /// `command_line` holds the arguments, separated by spaces.
    pub fn build_command(&self, command_line: &str) -> Command {
        let mut command = Command::new(env!("CARGO_BIN_EXE_superblock"));
        command.args(command_line.split_whitespace()).current_dir(&self.0).env("TMPDIR", self.0.path());
        command
    }

    #[track_caller]
    pub fn run_command(&self, command_line: &str, expected_status: i32) -> CommandOutput {
        let output = self.build_command(command_line).output().unwrap();
        let [stdout, stderr] = [output.stdout, output.stderr].map(|bytes| String::from_utf8(bytes).unwrap());
        assert_eq!(output.status.code(), Some(expected_status), "{command_line}\n{stdout}\n{stderr}");
        CommandOutput { stdout, stderr }
    }

    /// Appends `--json` and parses standard output.
    #[track_caller]
    pub fn run_json(&self, command_line: &str, expected_status: i32) -> Value {
        serde_json::from_str(&self.run_command(&format!("{command_line} --json"), expected_status).stdout)
            .unwrap()
    }

    /// Asserts exit status 1, no result, and an error that contains each of `expected_phrases`.
    #[track_caller]
    pub fn assert_error(&self, command_line: &str, expected_phrases: &[&str]) {
        let CommandOutput { stdout, stderr } = self.run_command(command_line, 1);
        assert_eq!(stdout, "");
        for phrase in expected_phrases {
            assert!(stderr.contains(phrase), "{command_line}: {phrase:?} is not in {stderr:?}");
        }
    }

    /// Starts `node` or `devnet` with `--json` and waits for the object that it prints.
    pub fn start_server(&self, command_line: &str) -> (Process, Value) {
        self.spawn_server(command_line, "error", Stdio::inherit())
    }

    /// Like [`Self::start_server`], but logs at level `info` to `stderr`.
    pub fn start_logged_server(&self, command_line: &str, stderr: Stdio) -> (Process, Value) {
        self.spawn_server(command_line, "info", stderr)
    }

    fn spawn_server(&self, command_line: &str, log_level: &str, stderr: Stdio) -> (Process, Value) {
        let mut command = self.build_command(&format!("{command_line} --json"));
        Process::spawn_server(command.stderr(stderr).env("RUST_LOG", log_level))
    }
}

impl Process {
    /// Starts `command` and waits for the JSON object that it prints.
    pub fn spawn_server(command: &mut Command) -> (Self, Value) {
        let mut process = Self::spawn(command.stdout(Stdio::piped()));
        let line = process.read_line();
        (process, serde_json::from_str(&line).unwrap_or_else(|_| panic!("{command:?} printed {line:?}")))
    }

    pub fn spawn(command: &mut Command) -> Self {
        Self(command.spawn().unwrap())
    }

    /// Returns the first line of the piped standard output, or an empty string if the process exits without one.
    pub fn read_line(&mut self) -> String {
        let mut line = String::new();
        BufReader::new(self.0.stdout.as_mut().unwrap()).read_line(&mut line).unwrap();
        line
    }

    pub fn get_pid(&self) -> Pid {
        Pid::from_child(&self.0)
    }

    pub fn send_signal(&self, signal: Signal) {
        kill_process(self.get_pid(), signal).unwrap();
    }

    pub fn stop_with_signal(&mut self, signal: Signal) -> ExitStatus {
        self.send_signal(signal);
        self.wait_for_exit()
    }

    pub fn wait_for_exit(&mut self) -> ExitStatus {
        wait_until("the process exits", || self.0.try_wait().unwrap())
    }
}

impl Drop for Process {
    fn drop(&mut self) {
        let _ = self.0.kill().and_then(|()| self.0.wait());
    }
}

/// Copies the contents of `source` into `destination`, recursively.
pub fn copy_directory(source: &Path, destination: &Path) {
    fs::create_dir_all(destination).unwrap();
    for entry in fs::read_dir(source).unwrap().map(Result::unwrap) {
        let (source, destination) = (entry.path(), destination.join(entry.file_name()));
        if source.is_dir() {
            copy_directory(&source, &destination);
        } else {
            fs::copy(source, destination).unwrap();
        }
    }
}

/// Polls until `poll` returns a value.
#[track_caller]
pub fn wait_until<T>(description: &str, mut poll: impl FnMut() -> Option<T>) -> T {
    let start = Instant::now();
    loop {
        if let Some(value) = poll() {
            return value;
        }
        assert!(start.elapsed() < TIMEOUT, "timeout after {TIMEOUT:?} waiting until {description}");
        thread::sleep(Duration::from_millis(20));
    }
}

/// Returns the body of `GET path` from `node`, an object with an `http` URL, if the request succeeds.
pub fn fetch_body(node: &Value, path: &str) -> Option<Vec<u8>> {
    let request = ureq::get(format!("{}{path}", node["http"].as_str().unwrap()));
    let response = request.config().proxy(None).timeout_global(Some(TIMEOUT)).build().call();
    response.ok()?.into_body().read_to_vec().ok()
}

/// Returns the tip of `node` if it is running and ready.
pub fn fetch_tip(node: &Value) -> Option<Value> {
    let status: Value = serde_json::from_slice(&fetch_body(node, "/v1/status")?).unwrap();
    (status["ready"] == true).then(|| status["tip"].clone())
}

/// Returns `/v1/status` of the running `node`.
pub fn fetch_status(node: &Value) -> Value {
    serde_json::from_slice(&fetch_body(node, "/v1/status").unwrap()).unwrap()
}

pub fn has_metric(node: &Value, line: &str) -> bool {
    String::from_utf8(fetch_body(node, "/metrics").unwrap()).unwrap().lines().any(|actual| actual == line)
}

/// Returns the value of the metric `superblock_{name}`, or 0 if `node` has none.
pub fn read_metric(node: &Value, name: &str) -> u64 {
    let text = String::from_utf8(wait_until("the metrics", || fetch_body(node, "/metrics"))).unwrap();
    let value = text.lines().find_map(|line| line.strip_prefix(&format!("superblock_{name} ")));
    value.map_or(0, |value| value.parse().unwrap())
}
