//! A command reaches nothing but what it was given. Each test aims only at what it has set up.

use std::{
    fs,
    net::TcpListener,
    os::{
        linux::net::SocketAddrExt,
        unix::net::{SocketAddr, UnixListener},
    },
    process,
};

use crate::{Job, control::Marked, printed};

tests![
    a_command_cannot_reach_a_listener_outside,
    a_command_sees_no_file_or_process_outside,
    proc_shows_only_the_commands_processes_and_a_made_up_machine,
    proc_follows_processes_as_they_come_and_go,
    a_command_cannot_reach_the_files_of_another,
    a_command_cannot_lock_the_input_of_another,
    a_command_inherits_nothing_from_the_last_in_its_cell,
    a_command_cannot_start_in_or_from_what_process_1_holds,
    a_command_cannot_have_the_hosts_handler_of_crashes_run,
    a_command_has_no_privilege_and_cannot_touch_process_1,
    a_command_and_its_files_have_the_ids_that_it_asks_for_and_no_privilege,
];

/// Defines `refused`, which checks that a function fails with one of some errors.
const PRELUDE: &str = "import ctypes, errno, os, resource, socket
libc = ctypes.CDLL(None, use_errno=True)
def call(*args):
    if libc.syscall(*map(ctypes.c_long, args)) < 0: raise OSError(ctypes.get_errno(), str(args))
def refused(codes, function, *args):
    try: function(*args)
    except OSError as error: assert errno.errorcode[error.errno] in codes.split(), (args, error)
    else: assert False, (function, args)
";

fn python(job: &Job, script: &str) -> Job {
    job.program(&["python3", "-Bc", &format!("{PRELUDE}{script}")])
}

async fn a_command_cannot_reach_a_listener_outside() {
    let (folder, name) = (tempfile::tempdir().unwrap(), format!("kiln-test-{}", process::id()));
    let tcp = TcpListener::bind("127.0.0.1:0").unwrap();
    let (port, path) = (tcp.local_addr().unwrap().port(), folder.path().join("socket"));
    let _named = UnixListener::bind(&path).unwrap();
    let _abstract =
        UnixListener::bind_addr(&SocketAddr::from_abstract_name(&name).unwrap()).unwrap();
    let script = format!(
        "refused('EAFNOSUPPORT', socket.create_connection, ('127.0.0.1', {port}))
for family in socket.AF_INET6, socket.AF_NETLINK, socket.AF_PACKET, socket.AF_VSOCK:
    refused('EAFNOSUPPORT', socket.socket, family)
refused('ENOENT', socket.socket(socket.AF_UNIX).connect, {path:?})
refused('ECONNREFUSED', socket.socket(socket.AF_UNIX).connect, '\\0{name}')"
    );
    python(&Job::start().await, &script).succeed().await;
}

pub async fn a_command_sees_no_file_or_process_outside() {
    let secret = tempfile::NamedTempFile::new().unwrap();
    fs::write(&secret, "secret").unwrap();
    // The helper inherits this, and the command must not.
    rustix::io::fcntl_setfd(secret.as_file(), rustix::io::FdFlags::empty()).unwrap();
    let mut other = process::Command::new("sleep").arg("100").spawn().unwrap();
    let (path, pid) = (secret.path().display(), other.id());
    let job = Job::start().await.files(&[("up", "-> ../../../..")]);
    let script = format!(
        "for root in / /.. up /proc/self/root /dev/.. /dev/shm/../.. /proc/1/root; do
           [ ! -e $root/{path} ]
         done
         if kill -0 {pid} 2>/dev/null; then exit 1; fi
         cd /proc; echo [0-9]*; cd self/fd; echo *; cd /dev; echo *; cut -d: -f3 /proc/self/cgroup | uniq"
    );
    let seen = printed(job.sh(&script)).await;
    other.kill().and_then(|()| other.wait()).unwrap();
    let devices = "fd full null random shm stderr stdin stdout tty urandom zero";
    assert_eq!(seen, format!("2\n0 1 2 3\n{devices}\n/\n"));
}

/// The names are the same whatever the host's kernel has, or gains while the command runs.
async fn proc_shows_only_the_commands_processes_and_a_made_up_machine() {
    let script = "cd /proc; echo *; (cd -P self/..; echo [!0-9]*)
        for name in . [!0-9]*; do [ -L $name ] || [ ! -w $name ]; done
        grep -c ^processor cpuinfo; getconf _NPROCESSORS_ONLN; grep MemTotal meminfo | tr -s ' '
        cat version loadavg uptime; tail -n 1 stat";
    let expected = "2 cpuinfo loadavg meminfo mounts self stat thread-self uptime version\n\
        self thread-self\n2\n2\nMemTotal: 1048576 kB\n\
        Linux version 6.6.0\n0.00 0.00 0.00 1/1 1\n1.00 1.00\nbtime 946684800\n";
    assert_eq!(printed(Job::start().await.sh(script)).await, expected);
}

async fn proc_follows_processes_as_they_come_and_go() {
    let script = "listed = lambda: {int(it) for it in os.listdir('/proc') if it.isdigit()}
assert listed() == {2} and os.readlink('/proc/self') == '2'
for name in '1', '3', '02', '+2': refused('ENOENT', os.lstat, f'/proc/{name}')
children = {os.posix_spawnp('sleep', ['sleep', '100'], {}) for _ in range(200)}
assert listed() == children | {2} and os.path.isdir('/proc/3/fd')
for child in children:
    os.kill(child, 9), os.waitpid(child, 0)
    assert child not in listed()
refused('ENOENT', os.lstat, '/proc/3')
print(os.readlink('/proc/thread-self'), ' / overlay ' in open('/proc/mounts').read())";
    assert_eq!(printed(python(&Job::start().await, script)).await, "2/task/2 True\n");
}

async fn a_command_cannot_reach_the_files_of_another() {
    let job = Job::start().await;
    let script = "echo >/tmp/theirs; echo >/dev/shm/theirs; echo >theirs; cat given";
    let other = Marked::start(job.clone().files(&[("given", "")]), script).await;
    let script = "for path in '/src', '/tmp/theirs', '/dev/shm/theirs', '/views', '/../views':
    refused('ENOENT', os.stat, path)
# Process 1 makes this call, and must not lend its own descriptors to it.
for fd in range(3, 32):
    for own in 'self', '.processes/self':
        for name in 'root', '2', '3': refused('ENOENT ENOTDIR', os.rename, f'/proc/{own}/fd/{fd}/{name}', '/x')
print(*sorted({line.split()[4] for line in open('/proc/self/mountinfo') if ' /dev/' not in line}))";
    let mut looking = python(&job, script);
    looking.command.stdin = Some(looking.hold(job.store.blob("")));
    assert_eq!(
        printed(looking).await,
        "/ /dev /proc /proc/.processes /proc/self /proc/thread-self\n"
    );
    other.job.control.cancel();
    assert!(other.run.await.unwrap().is_err());
}

async fn a_command_inherits_nothing_from_the_last_in_its_cell() {
    let job = Job::start().await.with_python();
    // It prints a number that no other network namespace ever has.
    let script = "s = socket.socket(socket.AF_UNIX, socket.SOCK_DGRAM); s.bind('\\0name')
assert os.getpid() == 2; open('/tmp/f', 'xb').write(bytes(40 << 20))
print(s.getsockopt(socket.SOL_SOCKET, 71, 8))\n";
    let run = async |user, more: &str| {
        let mut job = python(&job, &format!("{script}{more}"));
        (job.command.user, job.command.limits.memory_bytes) = (user, 128 << 20);
        job.command.limits.cores = 1;
        let began = std::time::Instant::now();
        let output = job.succeed().await;
        assert!(output.usage.processor_time < began.elapsed() * 3 / 2);
        output.stdout
    };
    let mut seen = std::collections::HashSet::new();
    while seen.insert(run(1, "").await) {
        assert!(seen.len() < 50, "no cell was used twice");
    }
    for user in 2..5 {
        assert!(seen.insert(run(user, "").await), "it had another user's cell");
    }
    for _ in 0..5 {
        run(1, "s.connect('\\0name'); socket.send_fds(s, [b'x'], [s.fileno()])").await;
    }
}

async fn a_command_cannot_lock_the_input_of_another() {
    let mut job = Job::start().await;
    job.command.stdin = Some(job.hold(job.store.blob("the same for both")));
    let other = Marked::start(job.clone(), "flock 0").await;
    assert_eq!(printed(job.sh("flock -n 0; cat")).await, "the same for both");
    other.job.control.cancel();
    assert!(other.run.await.unwrap().is_err());
}

async fn a_command_cannot_start_in_or_from_what_process_1_holds() {
    let job = Job::start().await.files(&[("script", "#!/proc/1/exe --list")]);
    let mut jobs = vec![job.program(&["/proc/self/exe", "--list"]), job.program(&["./script"])];
    jobs.push(job.program(&["/proc/.processes/self/exe", "--list"]));
    for (own, fd) in (0..24).flat_map(|fd| [("self", fd), (".processes/self", fd)]) {
        let mut job = job.program(&["ls"]);
        job.command.cwd = format!("/proc/{own}/fd/{fd}");
        jobs.push(job);
    }
    let mut started = Vec::new();
    for job in jobs {
        let what = format!("{} in {}", job.command.args[0], job.command.cwd);
        let output = job.run().await;
        started
            .extend((!output.stderr.starts_with(b"kiln: ")).then_some((what, output.stdout.len())));
    }
    assert_eq!(started, []);
}

/// The kernel hands a crashed process to that handler under any limit but 1, and even under 0.
async fn a_command_cannot_have_the_hosts_handler_of_crashes_run() {
    let script = format!(
        "before = resource.getrlimit(resource.RLIMIT_CORE)
resource.setrlimit(resource.RLIMIT_CORE, (0, 0))
call({}, resource.RLIMIT_CORE, ctypes.addressof(zeros := (ctypes.c_long * 2)()))
resource.setrlimit(resource.RLIMIT_NOFILE, (64, 64))
print(resource.getrlimit(resource.RLIMIT_CORE) == before, resource.getrlimit(resource.RLIMIT_NOFILE))",
        libc::SYS_setrlimit
    );
    assert_eq!(printed(python(&Job::start().await, &script)).await, "True (64, 64)\n");
}

async fn a_command_and_its_files_have_the_ids_that_it_asks_for_and_no_privilege() {
    use libc::*;
    let script = format!(
        "status = dict(line.split(':\\t') for line in open('/proc/self/status').read().splitlines() if ':\\t' in line)
assert int(status['CapPrm'], 16) == 0 and status['NoNewPrivs'] == '1' and status['Seccomp'] == '2'
refused('EPERM', call, {SYS_unshare}, {CLONE_NEWUSER})
for name in 'user', 'mnt', 'net', 'pid':
    refused('EPERM EINVAL', call, {SYS_setns}, os.open('/proc/self/ns/' + name, 0), 0)
refused('EPERM', call, {SYS_setns}, os.pidfd_open(1), {CLONE_NEWUSER})
refused('EPERM', os.chroot, '/usr')
refused('EPERM', call, {SYS_ptrace}, {PTRACE_ATTACH}, 1, 0, 0)
open('/tmp/new', 'w')
print(os.getuid(), os.getgid(), *(it for path in ('/usr', '/tmp/new') for it in os.stat(path)[4:6]))"
    );
    let job = Job::start().await;
    for (ids, expected) in [("0:0:1", "0 0"), ("501:20:1", "501 20")] {
        // A program that the first one starts gains nothing either.
        let mut job = job.program(&["env", "python3", "-Bc", &format!("{PRELUDE}{script}")]);
        job.command.env.push(("KILN_IDENTITY".into(), ids.into()));
        assert_eq!(printed(job).await, format!("{expected} {expected} {expected}\n"));
    }
}

async fn a_command_has_no_privilege_and_cannot_touch_process_1() {
    use libc::*;
    let absent = [SYS_clone3, SYS_io_uring_setup, SYS_bpf, SYS_keyctl, SYS_mount, SYS_setns, 999];
    let script = format!(
        "status = dict(line.split(':\\t') for line in open('/proc/self/status').read().splitlines() if ':\\t' in line)
assert int(status['CapPrm'], 16) == 0 and status['NoNewPrivs'] == '1' and status['Seccomp'] == '2'
for number in {absent:?}: refused('ENOSYS', call, number, -1, 0, 0, 0, 0)
refused('EPERM', call, {SYS_unshare}, {CLONE_NEWUSER})
refused('EPERM', call, {SYS_clone}, {CLONE_NEWUSER}, 0, 0, 0, 0)
refused('EPERM', os.chroot, '/usr')
refused('EPERM', os.mknod, '/whiteout', 0o20600, 0)
refused('EROFS', os.chmod, '/dev/null', os.stat('/dev/null').st_mode)
refused('EROFS', open, '/dev/new', 'w')
refused('EPERM', call, {SYS_ptrace}, {PTRACE_ATTACH}, 1, 0, 0)
refused('EPERM', resource.prlimit, 1, resource.RLIMIT_NOFILE, (0, 0))
refused('EPERM EACCES', os.setpriority, os.PRIO_PROCESS, 1, 19)
for signal in range(1, 65): os.kill(1, signal)
print(os.uname().nodename)"
    );
    assert_eq!(printed(python(&Job::start().await, &script)).await, "kiln\n");
}
