//! Cancelling, leases, freezing, and the death of the owner or the helper.

use std::{
    fs,
    io::Read,
    os::unix::process::CommandExt,
    path::{Path, PathBuf},
    process::{Child, Command, Stdio},
    time::{Duration, Instant},
};

use futures::future::join_all;
use kiln_native::{Control, Ending, Error, Output};
use rustix::{
    process::{Pid, Signal, kill_process},
    time::{ClockId, clock_gettime},
};
use tokio::{
    task::JoinHandle,
    time::{sleep, timeout},
};

use crate::{
    Job, eventually,
    observing::{Fault, Faulty},
    printed,
};

tests![
    a_cancel_or_a_drop_ends_the_whole_tree_even_if_it_is_frozen,
    a_cancel_ends_a_command_that_waits_for_the_store,
    a_cancelled_read_does_not_fail_another_command_that_shares_it,
    cancels_at_any_moment_never_disturb_other_commands,
    a_frozen_command_uses_no_time_and_then_goes_on,
    a_command_lives_only_while_its_lease_is_renewed,
    a_renewal_counts_though_the_helper_is_late_to_start_its_command,
    a_command_ends_with_the_lease_of_a_paused_owner,
    nothing_is_left_when_the_owner_is_killed,
    nothing_is_left_by_an_owner_that_keeps_its_locks_longer_than_its_socket,
    what_is_left_when_both_are_killed_goes_at_the_next_start,
    a_killed_helper_gives_no_result_and_is_replaced,
    commands_leave_no_descriptors_or_cgroups,
];

/// With this as its argument, and then a mark, this program runs a command until it is killed.
pub const OWNER: &str = "--be-an-owner";
/// With this one, it drops its runner and its command, and never gets to remove their cgroups.
pub const SLOW_OWNER: &str = "--be-a-slow-owner";
const PROMISED: Duration = Duration::from_secs(2);
const LEASE: Duration = Duration::from_secs(2);
/// How many processes `spin` leaves running.
const SPINNING: usize = 3;

/// A text that is in the command lines of one test's processes, and no others'.
#[derive(Clone)]
struct Mark(String);

impl Mark {
    fn new() -> Self {
        Self(format!("mark-{:x}", rand::random::<u64>()))
    }

    /// Runs `first`, and then processes that try to outlive the command.
    fn spin(&self, job: &Job, first: &str) -> Job {
        let spin = "trap '' TERM HUP; printf spin >/proc/self/comm; while :; do :; done";
        let script =
            format!("{first}; (setsid sh -c \"{spin}\" $0 &) >/dev/null 2>&1; ({spin}) & {spin}");
        let mut job = job.program(&["sh", "-c", &script, &self.0]);
        job.command.limits.cores = 1;
        job
    }

    /// The folders in /proc of its live processes.
    fn processes(&self) -> Vec<PathBuf> {
        let all = fs::read_dir("/proc").unwrap().flatten().map(|it| it.path());
        // Reading the command line of another test's process could wait for a store that hangs.
        let is_shell = |it: &PathBuf| ["sh\n", "spin\n"].contains(&&*read(&it.join("comm")));
        let has_mark = |it: &PathBuf| read(&it.join("cmdline")).contains(&self.0);
        all.filter(is_shell).filter(has_mark).collect()
    }

    /// Waits for them all to start, and gives their cgroups' folders.
    async fn started(&self) -> Vec<PathBuf> {
        // Forks that are about to become other programs have the mark too.
        let spins = |it: &PathBuf| read(&it.join("comm")) == "spin\n";
        let spinning =
            || Some(self.processes()).filter(|it| it.len() == SPINNING && it.iter().all(spins));
        let process = eventually("the command started", spinning).await.into_iter();
        let cgroups = process.map(|it| read(&it.join("cgroup"))).max().unwrap();
        let mounts = read("/proc/self/mounts".as_ref());
        let mounts =
            mounts.lines().filter(|it| it.contains(" cgroup")).map(|it| it.split(' ').nth(1));
        let own = Vec::from_iter(cgroups.lines().filter(|it| it.contains("kiln-command-")));
        let folders = mounts.flatten().flat_map(|mount| {
            own.iter().map(move |it| {
                PathBuf::from(format!("{mount}{}", it.splitn(3, ':').last().unwrap()))
            })
        });
        let folders = Vec::from_iter(folders.filter(|it| it.exists()));
        assert!(!folders.is_empty());
        folders
    }

    async fn gone_within(&self, limit: Duration) {
        let began = Instant::now();
        eventually("its processes ended", || self.processes().is_empty().then_some(())).await;
        assert!(began.elapsed() < limit, "they took {:?}", began.elapsed());
    }
}

fn read(path: &Path) -> String {
    fs::read_to_string(path).unwrap_or_default()
}

async fn removed(cgroups: &[PathBuf]) {
    eventually("its cgroups went", || cgroups.iter().all(|it| !it.exists()).then_some(())).await;
}

/// A command that runs until it is killed.
pub struct Marked {
    pub job: Job,
    pub run: JoinHandle<Result<Output, Error>>,
    mark: Mark,
    cgroups: Vec<PathBuf>,
}

impl Marked {
    pub async fn start(job: Job, first: &str) -> Self {
        let mark = Mark::new();
        let job = Job { control: job.control.clone(), ..mark.spin(&job, first) };
        let run = tokio::spawn(job.clone().try_run());
        Self { cgroups: mark.started().await, job, run, mark }
    }
}

fn boot_time() -> Duration {
    clock_gettime(ClockId::Boottime).try_into().unwrap()
}

/// Gives a job a lease, and renews it until the task is aborted.
fn lease(job: &mut Job) -> JoinHandle<()> {
    job.control = Control::new(boot_time() + LEASE);
    let control = job.control.clone();
    tokio::spawn(async move {
        loop {
            sleep(Duration::from_millis(50)).await;
            control.renew(boot_time() + LEASE);
        }
    })
}

pub async fn a_cancel_or_a_drop_ends_the_whole_tree_even_if_it_is_frozen() {
    let job = Job::start().await;
    for (is_frozen, is_dropped) in [(false, false), (true, false), (false, true), (true, true)] {
        let it = Marked::start(job.program(&[]), "true").await;
        it.job.control.set_frozen(is_frozen);
        let has_frozen =
            || it.cgroups.iter().any(|it| read(&it.join("cgroup.events")).contains("frozen 1"));
        eventually("it froze", || (has_frozen() == is_frozen).then_some(())).await;
        let began = Instant::now();
        if is_dropped {
            it.run.abort();
            it.mark.gone_within(PROMISED).await;
            removed(&it.cgroups).await;
        } else {
            it.job.control.cancel();
            assert!(matches!(it.run.await.unwrap(), Err(Error::Cancelled)));
            assert!(began.elapsed() < PROMISED, "{:?}", began.elapsed());
            assert!(it.mark.processes().is_empty() && it.cgroups.iter().all(|it| !it.exists()));
        }
    }
}

async fn a_cancel_ends_a_command_that_waits_for_the_store() {
    let job = Job::start().await.files(&[("d/f", "#!/bin/true")]);
    let (folder, file) = (job.store.tree(&[("f", "#!/bin/true")]), job.store.blob("#!/bin/true"));
    let cases = [
        (job.sh("cat d/f"), &file),
        (job.sh("dd if=d/f iflag=direct"), &file),
        (job.sh("cat d/f"), &folder),
        (job.sh("ls d"), &folder),
        (job.program(&["d/f"]), &file),
        (job.sh("mv d e"), &file),
    ];
    for (mut job, object) in cases {
        let store = Faulty::put_in(&mut job, object.clone(), Fault::Hang);
        let run = tokio::spawn(job.clone().try_run());
        store.was_met.notified().await;
        let began = Instant::now();
        job.control.cancel();
        assert!(matches!(run.await.unwrap(), Err(Error::Cancelled)));
        assert!(began.elapsed() < PROMISED, "{:?}", began.elapsed());
    }
}

async fn a_cancelled_read_does_not_fail_another_command_that_shares_it() {
    let job = Job::start().await.files(&[("f", "shared")]);
    let mut first = job.sh("cat f");
    let store = Faulty::put_in(&mut first, job.store.blob("shared"), Fault::Hang);
    let run = tokio::spawn(first.clone().try_run());
    store.was_met.notified().await;
    let mark = Mark::new();
    let second = tokio::spawn(printed(job.program(&["sh", "-c", "read l <f; echo $l", &mark.0])));
    let waits =
        |it: &PathBuf| read(&it.join("stat")).contains(") D ") && it.join("fd/10").is_symlink();
    eventually("it waited too", || mark.processes().iter().any(waits).then_some(())).await;
    first.control.cancel();
    assert!(matches!(run.await.unwrap(), Err(Error::Cancelled)));
    assert_eq!(second.await.unwrap(), "shared\n");
}

async fn cancels_at_any_moment_never_disturb_other_commands() {
    let job = Job::start().await;
    let run = async |round: u64, is_cancelled: bool| {
        // The commands of one round share a file that none has read before.
        let text = format!("{round:04}").repeat(100_000);
        let job = job.sh("cat f | wc -c").files(&[("f", &text)]);
        let run = tokio::spawn(job.clone().try_run());
        if is_cancelled {
            sleep(Duration::from_micros(rand::random_range(0..1 << (round % 16)))).await;
            job.control.set_frozen(rand::random());
            job.control.cancel();
        }
        let began = Instant::now();
        match run.await.unwrap() {
            Err(Error::Cancelled) if is_cancelled => assert!(began.elapsed() < PROMISED),
            output => assert_eq!(crate::stdout(&output.unwrap()), "400000\n"),
        }
    };
    for round in 0..32 {
        join_all((0..6).map(|index| run(round, index < 4))).await;
    }
}

async fn a_frozen_command_uses_no_time_and_then_goes_on() {
    let job = Job::start().await;
    let it = Marked::start(job.program(&[]), "true").await;
    let (control, folder) =
        (&it.job.control, it.cgroups.iter().find(|it| it.join("cgroup.events").exists()));
    let file = |name| read(&folder.unwrap().join(name));
    control.set_frozen(true);
    eventually("it froze", || file("cgroup.events").contains("frozen 1").then_some(())).await;
    // The last process is counted as frozen just before it leaves its core.
    sleep(Duration::from_millis(300)).await;
    let used = control.usage().processor_time;
    sleep(Duration::from_millis(300)).await;
    assert!(control.usage().processor_time - used < Duration::from_millis(20));
    control.set_frozen(false);
    let has_run = || control.usage().processor_time > used + Duration::from_millis(50);
    eventually("it went on", || has_run().then_some(())).await;
    it.run.abort();

    let mut job = job.sh("echo done");
    job.command.limits.time = Duration::from_secs(2);
    job.control.set_frozen(true);
    let run = tokio::spawn(job.clone().run());
    sleep(Duration::from_millis(2200)).await;
    assert!(!run.is_finished());
    job.control.set_frozen(false);
    assert_eq!(run.await.unwrap().ending, Ending::Exited(0));
}

async fn a_command_lives_only_while_its_lease_is_renewed() {
    let mut job = Job::start().await;
    let late = Job { control: Control::new(boot_time()), ..job.sh("true") };
    assert!(matches!(late.try_run().await, Err(Error::LeaseEnded)));
    let renewing = lease(&mut job);
    let it = Marked::start(job, "true").await;
    sleep(LEASE + LEASE / 4).await;
    assert_eq!(it.mark.processes().len(), SPINNING);
    renewing.abort();
    it.mark.gone_within(LEASE + LEASE / 2).await;
    assert!(matches!(it.run.await.unwrap(), Err(Error::LeaseEnded)));
}

async fn a_renewal_counts_though_the_helper_is_late_to_start_its_command() {
    let it = Marked::start(Job::start().await, "true").await;
    let helper = helper_of(&it.mark).0;
    kill_process(helper, Signal::STOP).unwrap();
    let job = Job { control: Control::new(boot_time() + LEASE / 2), ..it.job.sh("echo ran") };
    let run = tokio::spawn(printed(job.clone()));
    sleep(LEASE / 4).await;
    job.control.renew(Duration::MAX);
    sleep(LEASE).await;
    kill_process(helper, Signal::CONT).unwrap();
    assert_eq!(run.await.unwrap(), "ran\n");
}

pub async fn be_an_owner(mark: &str) {
    let mut job = Job::start().await.files(&[("f", "never read")]);
    let never_read = job.store.blob("never read");
    // One process is left waiting for a request that the owner has taken and not answered.
    job = Mark(mark.into()).spin(&job, "dd if=f iflag=direct & true");
    let store = Faulty::put_in(&mut job, never_read, Fault::Hang);
    tokio::spawn(async move {
        store.was_met.notified().await;
        println!();
    });
    lease(&mut job);
    _ = job.try_run().await;
}

pub fn be_a_slow_owner(mark: &str) {
    let runtime =
        tokio::runtime::Builder::new_multi_thread().max_blocking_threads(1).enable_all().build();
    runtime.unwrap().block_on(async {
        let mark = Mark(mark.into());
        let run = tokio::spawn(mark.spin(&Job::start().await, "true").try_run());
        mark.started().await;
        // Removals wait for this thread, and hold their locks meanwhile.
        tokio::task::spawn_blocking(|| std::thread::sleep(Duration::MAX));
        println!();
        _ = std::io::stdin().read(&mut [0]);
        run.abort();
        std::future::pending().await
    })
}

struct Owner {
    child: Child,
    mark: Mark,
    cgroups: Vec<PathBuf>,
}

impl Owner {
    async fn start() -> Self {
        Self::start_as(OWNER).await
    }

    async fn start_as(role: &str) -> Self {
        let mark = Mark::new();
        let mut owner = Command::new("/proc/self/exe");
        // A group that loses its parent while a member is stopped is hung up, with all of its members.
        owner.process_group(0).stdin(Stdio::piped());
        let mut child = owner.args([role, &mark.0]).stdout(Stdio::piped()).spawn().unwrap();
        child.stdout.as_mut().unwrap().read_exact(&mut [0]).unwrap();
        let mut this = Self { child, mark, cgroups: Vec::new() };
        this.cgroups = this.mark.started().await;
        this
    }

    fn signal(&self, signal: Signal) {
        kill_process(Pid::from_child(&self.child), signal).unwrap();
    }
}

impl Drop for Owner {
    fn drop(&mut self) {
        _ = self.child.kill().and_then(|()| self.child.wait());
    }
}

/// The helper that a command's processes descend from, and its folder in /proc.
fn helper_of(mark: &Mark) -> (Pid, PathBuf) {
    let field = |pid: &str, name| {
        let status = read(&Path::new("/proc").join(pid).join("status"));
        status.lines().find_map(|it| Some(it.strip_prefix(name)?.trim().to_owned())).unwrap()
    };
    let depth = |pid: &str| field(pid, "NSpid:").split_whitespace().count();
    let mut pid = mark.processes()[0].file_name().unwrap().to_str().unwrap().to_owned();
    while depth(&pid) > depth("self") {
        pid = field(&pid, "PPid:");
    }
    assert!(read(&Path::new("/proc").join(&pid).join("cmdline")).contains(crate::job::HELPER));
    (Pid::from_raw(pid.parse().unwrap()).unwrap(), Path::new("/proc").join(pid))
}

async fn a_command_ends_with_the_lease_of_a_paused_owner() {
    let mut owner = Owner::start().await;
    owner.signal(Signal::STOP);
    owner.mark.gone_within(LEASE + LEASE / 2).await;
    owner.signal(Signal::CONT);
    removed(&owner.cgroups).await;
    let status = owner.child.wait().unwrap();
    assert!(status.success(), "{status}");
}

/// The status of the process that waits for a paused owner's answer, once the others are gone.
pub async fn status_of_what_waits_for_a_paused_owner() -> Option<String> {
    let owner = Owner::start().await;
    owner.signal(Signal::STOP);
    owner.mark.gone_within(LEASE + LEASE / 2).await;
    let left = read(&owner.cgroups[0].join("cgroup.procs"));
    let mut statuses = left.lines().map(|pid| read(&Path::new("/proc").join(pid).join("status")));
    statuses.find(|it| it.starts_with("Name:\tdd"))
}

async fn nothing_is_left_when_the_owner_is_killed() {
    let owner = Owner::start().await;
    let helper = helper_of(&owner.mark).1;
    owner.signal(Signal::KILL);
    owner.mark.gone_within(LEASE / 2).await;
    removed(&owner.cgroups).await;
    eventually("the helper ended", || read(&helper.join("cmdline")).is_empty().then_some(())).await;
}

async fn nothing_is_left_by_an_owner_that_keeps_its_locks_longer_than_its_socket() {
    let mut owner = Owner::start_as(SLOW_OWNER).await;
    let helper = helper_of(&owner.mark).1;
    drop(owner.child.stdin.take());
    eventually("its processes ended", || owner.mark.processes().is_empty().then_some(())).await;
    // This stands for an exit that is slow.
    sleep(Duration::from_millis(500)).await;
    assert!(owner.cgroups.iter().all(|it| it.exists()));
    // Any other runner on this machine would sweep too, and so hide the fault.
    assert!(!read(&helper.join("cmdline")).is_empty(), "nobody is left to remove them");
    owner.signal(Signal::KILL);
    removed(&owner.cgroups).await;
    eventually("the helper ended", || read(&helper.join("cmdline")).is_empty().then_some(())).await;
}

async fn what_is_left_when_both_are_killed_goes_at_the_next_start() {
    let mut owner = Owner::start().await;
    let live = Marked::start(Job::start().await, "true").await;
    let helper = helper_of(&owner.mark).0;
    owner.signal(Signal::STOP);
    kill_process(helper, Signal::KILL).unwrap();
    owner.signal(Signal::KILL);
    owner.mark.gone_within(LEASE / 2).await;
    owner.child.wait().unwrap();
    Job::start().await;
    removed(&owner.cgroups).await;
    assert_eq!(live.mark.processes().len(), SPINNING);
}

async fn a_killed_helper_gives_no_result_and_is_replaced() {
    let it = Marked::start(Job::start().await, "true").await;
    // This one's process 1 is waiting for the store, and so cannot die with the helper.
    let mut stuck = it.job.sh("mv d e").files(&[("d/f", "text")]);
    let store = Faulty::put_in(&mut stuck, it.job.store.tree(&[("f", "text")]), Fault::Hang);
    let stuck = tokio::spawn(stuck.try_run());
    store.was_met.notified().await;
    kill_process(helper_of(&it.mark).0, Signal::KILL).unwrap();
    assert!(matches!(timeout(PROMISED, stuck).await, Ok(Ok(Err(Error::Machine(_))))));
    assert!(matches!(it.run.await.unwrap(), Err(Error::Machine(_))));
    assert!(it.mark.processes().is_empty());
    assert_eq!(printed(it.job.sh("echo again")).await, "again\n");
}

async fn commands_leave_no_descriptors_or_cgroups() {
    let job = Job::start().await;
    let it = Marked::start(job.program(&[]), "true").await;
    let helper = helper_of(&it.mark).1;
    let count = || fs::read_dir(helper.join("fd")).unwrap().count();
    let with_one = count();
    for script in ["true", "false", "touch /f; sleep 9 >&- 2>&- &"].repeat(5) {
        job.sh(script).run().await;
    }
    // A command that ends by itself takes its other processes, and its cgroups, with it.
    for process in it.mark.processes() {
        let is_apart = fs::read_link(process.join("fd/1")).unwrap().ends_with("null");
        let pid = process.file_name().unwrap().to_str().unwrap().parse().unwrap();
        if !is_apart {
            kill_process(Pid::from_raw(pid).unwrap(), Signal::KILL).unwrap();
        }
    }
    assert_eq!(it.run.await.unwrap().unwrap().ending, Ending::Signalled(9));
    assert!(it.mark.processes().is_empty());
    removed(&it.cgroups).await;
    eventually("the helper let go", || (count() < with_one).then_some(())).await;
}
