//! A cluster for each test, and short ways to ask things of it.

mod postmortem;

use std::{
    fs,
    net::TcpListener,
    os::{
        linux::net::SocketAddrExt,
        unix::net::{SocketAddr, UnixListener},
    },
    path::{Path, PathBuf},
    process::{Child, Command, Stdio},
    sync::LazyLock,
    time::{Duration, Instant},
};

use kiln_client::{Client, ClusterFile, ClusterStatus, NodeEntry, Settings};
use rustix::process::{Pid, Signal, kill_process};
use serde_json::Value;
use tempfile::TempDir;

/// Only a hang should ever reach it.
const DEADLINE: Duration = Duration::from_secs(180);

/// The path of the module in `testing/guests/probes`.
pub static PROBES: LazyLock<String> = LazyLock::new(|| kiln_test_modules::PROBES.into());

pub fn cores() -> u64 {
    std::thread::available_parallelism().unwrap().get() as u64
}

#[track_caller]
pub fn wait_until(what: &str, mut holds: impl FnMut() -> bool) {
    let began = Instant::now();
    while !holds() {
        assert!(began.elapsed() < DEADLINE, "gave up waiting until {what}");
        std::thread::sleep(Duration::from_millis(10));
    }
}

/// A `kiln` command that is running. It is killed if it is dropped.
pub struct Running {
    child: Child,
    words: String,
    output: TempDir,
}

impl Running {
    pub fn start(command: &mut Command) -> Self {
        let output = TempDir::new().unwrap();
        let file = |name| fs::File::create(output.path().join(name)).unwrap();
        command.stdin(Stdio::null()).stdout(file("stdout")).stderr(file("stderr"));
        let words =
            format!("{:?}", command.get_args().collect::<Vec<_>>()).chars().take(500).collect();
        Self { child: command.spawn().unwrap(), words, output }
    }

    pub fn stdout(&self) -> String {
        String::from_utf8_lossy(&fs::read(self.output.path().join("stdout")).unwrap()).into()
    }

    pub fn stderr(&self) -> String {
        fs::read_to_string(self.output.path().join("stderr")).unwrap()
    }

    pub fn signal(&self, signal: Signal) {
        kill_process(Pid::from_child(&self.child), signal).unwrap();
    }

    pub fn has_ended(&mut self) -> bool {
        self.child.try_wait().unwrap().is_some()
    }

    /// Waits for the end, and gives whether it succeeded and its standard output.
    pub fn finish(&mut self) -> (bool, String) {
        wait_until(&format!("{} ends", self.words), || self.has_ended());
        (self.child.wait().unwrap().success(), self.stdout())
    }

    /// The JSON of a command that must succeed.
    #[track_caller]
    pub fn ok(self) -> Value {
        self.json(true)
    }

    /// The JSON of a command that must fail with `code`.
    #[track_caller]
    pub fn fails(self, code: &str) -> Value {
        let (words, report) = (self.words.clone(), self.json(false));
        assert_eq!(report["error"]["code"], code, "{words}: {report}");
        report
    }

    #[track_caller]
    fn json(mut self, should_succeed: bool) -> Value {
        let (succeeded, stdout) = self.finish();
        assert_eq!(succeeded, should_succeed, "{}: {stdout}{}", self.words, self.stderr());
        serde_json::from_str(&stdout).unwrap()
    }
}

impl Drop for Running {
    fn drop(&mut self) {
        let _ = self.child.kill().and_then(|()| self.child.wait());
    }
}

/// Stops its nodes and deletes its files when it is dropped.
pub struct Cluster {
    scratch: TempDir,
    /// The cluster's folder.
    pub dir: PathBuf,
}

impl Cluster {
    /// Three nodes of two slots, and two shards.
    pub fn start() -> Self {
        Self::start_with("--nodes 3 --slots 2")
    }

    pub fn start_with(flags: &str) -> Self {
        let cluster = Self::unmade();
        // Tests share compiled modules, as the nodes of a machine do.
        let modules = format!("module_cache={}/modules", env!("CARGO_TARGET_TMPDIR"));
        let common =
            ["cluster", "up", "--shards", "2", "--disk-budget", "3GiB", "--memory", "1GiB"];
        // The stores have 1.8 GiB of that. The modules are those of all tests.
        let mut sizes = words("--set module_cache_bytes=1073741824");
        // A test that fills disks or waits for them to empty counts on the size of its data, which often repeats.
        if ["disk", "hold_ms"].iter().any(|setting| flags.contains(setting)) {
            sizes.extend(words("--set store.compress=false"));
        }
        cluster.kiln(&[&common[..], &["--set", &modules], &sizes, &words(flags)].concat()).ok();
        cluster
    }

    /// A place for a cluster, which is also where `kiln run` would start its own.
    pub fn unmade() -> Self {
        let scratch = TempDir::new_in(env!("CARGO_TARGET_TMPDIR")).unwrap();
        Self { dir: scratch.path().join("kiln/local"), scratch }
    }

    /// A path for the test's own files.
    pub fn path(&self, name: &str) -> String {
        self.scratch.path().join(name).to_str().unwrap().into()
    }

    pub fn write(&self, name: &str, bytes: impl AsRef<[u8]>) -> String {
        let path = self.path(name);
        fs::create_dir_all(Path::new(&path).parent().unwrap()).unwrap();
        fs::write(&path, bytes).unwrap();
        path
    }

    pub fn command(&self, args: &[&str]) -> Command {
        let mut command = Command::new(env!("CARGO_BIN_EXE_kiln"));
        command.args(args).env("KILN_CLUSTER", &self.dir).env_remove("KILN_CREDENTIAL");
        command.env("XDG_STATE_HOME", self.scratch.path());
        command
    }

    /// Starts `kiln ARGS --json`.
    pub fn kiln(&self, args: &[&str]) -> Running {
        Running::start(self.command(args).arg("--json"))
    }

    /// Starts `kiln run` on a probe. `call` is its entrypoint, arguments and flags.
    pub fn run(&self, call: &str) -> Running {
        self.kiln(&[&["run", "--no-fetch", &PROBES], &words(call)[..]].concat())
    }

    #[track_caller]
    pub fn result(&self, call: &str) -> Value {
        self.run(call).ok()["result"].take()
    }

    /// Gives the job's id.
    #[track_caller]
    pub fn submit(&self, call: &str) -> String {
        text(&self.kiln(&[&["submit", &PROBES], &words(call)[..]].concat()).ok()["job"])
    }

    /// Gives the handle.
    #[track_caller]
    pub fn put(&self, path: &str) -> String {
        text(&self.kiln(&["put", path]).ok()["handle"])
    }

    /// Gives a blob's bytes.
    #[track_caller]
    pub fn get(&self, handle: &Value) -> Vec<u8> {
        let path = self.path(&format!("got-{}", rand::random::<u64>()));
        self.kiln(&["get", &text(handle), "-o", &path]).ok();
        fs::read(path).unwrap()
    }

    pub fn status(&self) -> ClusterStatus {
        serde_json::from_value(self.kiln(&["status"]).ok()).unwrap()
    }

    /// How many attempts are live in the whole cluster.
    pub fn running(&self) -> u32 {
        self.status().nodes.iter().map(|node| node.running).sum()
    }

    pub fn node(&self, name: &str) -> NodeEntry {
        let nodes = ClusterFile::read(&self.dir).unwrap().nodes;
        nodes.into_iter().find(|node| node.name == name).unwrap()
    }

    /// Returns once the process can do no more.
    pub fn kill(&self, name: &str) {
        let pid = self.node(name).pid.unwrap();
        kill_process(Pid::from_raw(pid as i32).unwrap(), Signal::KILL).unwrap();
        wait_until("the node is dead", || !is_alive(pid));
    }

    pub fn up(&self) {
        self.kiln(&["cluster", "up"]).ok();
    }

    pub async fn client(&self) -> Client {
        Client::connect(Settings::read(&self.dir, None).unwrap()).await.unwrap()
    }
}

impl Drop for Cluster {
    fn drop(&mut self) {
        if std::thread::panicking() {
            // On a full disk these panic too, which would abort the test and leave its nodes running.
            _ = std::panic::catch_unwind(std::panic::AssertUnwindSafe(|| {
                postmortem::print_logs(self);
                postmortem::print_attempts(self);
            }));
        }
        let _ = self.command(&["cluster", "down"]).output();
    }
}

/// `NAME=HOST:PORT` for each of `names`, on one host.
///
/// A planned node listens on every address, so a host of its own does not keep it apart from other
/// tests. Its port is one that no other test is given, below those that local clusters pick.
pub fn places<const N: usize>(names: [&str; N]) -> [String; N] {
    let host = format!("127.{}.{}.9", rand::random_range(1..255), rand::random::<u8>());
    let mut free = (rand::random_range(2000..9000)..).filter(|&port| reserve(port));
    names.map(|name| format!("{name}={host}:{}", free.next().unwrap()))
}

/// Whether `port` is free, and now this process's until it ends. Other tests are other processes,
/// and the kernel gives a socket's name to only one of them.
fn reserve(port: u16) -> bool {
    let name = SocketAddr::from_abstract_name(format!("kiln-test-port-{port}")).unwrap();
    let is_ours = UnixListener::bind_addr(&name).map(std::mem::forget).is_ok();
    is_ours && TcpListener::bind(("0.0.0.0", port)).is_ok()
}

/// A zombie is not alive.
pub fn is_alive(pid: u32) -> bool {
    fs::read_to_string(format!("/proc/{pid}/stat")).is_ok_and(|stat| !stat.contains(") Z "))
}

#[track_caller]
pub fn text(value: &Value) -> String {
    value.as_str().unwrap().into()
}

pub fn words(line: &str) -> Vec<&str> {
    line.split_whitespace().collect()
}

/// Bytes that neither compress nor repeat.
pub fn noise(len_bytes: usize) -> Vec<u8> {
    use rand::{RngCore, SeedableRng};
    let mut bytes = vec![0; len_bytes];
    rand::rngs::StdRng::seed_from_u64(len_bytes as u64).fill_bytes(&mut bytes);
    bytes
}
