//! A user who runs a command over a tree that they edit, and works out for themselves what it
//! must print and write. So a result that is wrongly reused is caught as surely as a wrong read.
//!
//! The command is `testing/guests/files`, whose arguments are the steps of a script, or a native shell.

use std::{
    collections::{BTreeMap, BTreeSet},
    fs,
    time::Duration,
};

use kiln_client::{Blob, Error, JobRequest, Tree};
use rand::{Rng, SeedableRng, rngs::StdRng};
use serde::Deserialize;
use tokio::{sync::watch, time::sleep};

use super::{Caller, caller::through_outages};
use crate::{
    record::{Answer, Event, Question, now_s},
    traces::files_in,
};

const TOOL: &[u8] = include_bytes!(concat!(env!("OUT_DIR"), "/tool.wasm"));
const NATIVE_PROGRAMS: [&str; 7] = ["sh", "cat", "head", "mv", "rm", "sleep", "stat"];
const INPUT: &str = "standard input\n";
const NAMES: [&str; 8] = ["a", "b", "c", "d", "e", "f", "g", "h"];
/// One that rides in its folder, one that is a chunk, and one of several chunks.
const FILE_BYTES: [usize; 4] = [4, 4, 9_000, 300_000];
/// Few enough that each is run again over a tree that differs only in what it does not read.
const SCRIPT_COUNT: usize = 6;
const PAUSE: Duration = Duration::from_millis(150);

/// The text of each file in `/src`, by its name.
pub type Sources = BTreeMap<String, String>;

#[derive(Clone)]
pub enum Step {
    Cat(&'static str),
    Head(&'static str),
    Length(&'static str),
    List,
    Write(&'static str),
    Append(&'static str),
    Move(&'static str, &'static str),
    Remove(&'static str),
    CopyInput,
    Warn,
    Sleep { ms: u64 },
    Exit { code: u32 },
}

/// How a script is submitted.
#[derive(Clone, Copy, PartialEq)]
pub enum Route {
    Cached,
    Uncached,
    ThroughParent,
}

/// All that a command leaves.
#[derive(Default)]
struct Effects {
    code: u32,
    stdout: String,
    stderr: String,
    files: BTreeMap<String, String>,
}

#[derive(Deserialize)]
struct Output {
    code: u32,
    stdout: Blob,
    stderr: Blob,
    files: Tree,
}

pub struct Commands {
    caller: Caller,
    tool: Blob,
    /// If there is one, its shell takes the tool's place.
    image: Option<Tree>,
    input: Blob,
}

impl Commands {
    pub async fn new(caller: Caller) -> Result<Self, Error> {
        let (tool, input) = (caller.client.put_bytes(TOOL), caller.client.put_bytes(INPUT));
        let (tool, input) = tokio::try_join!(tool, input)?;
        Ok(Self { caller, tool, image: None, input })
    }

    pub async fn native(caller: Caller) -> anyhow::Result<Self> {
        let dir = tempfile::tempdir()?;
        kiln_test_modules::write_image(dir.path(), &NATIVE_PROGRAMS)?;
        let image = Some(caller.client.put_path(dir.path()).await?.try_into()?);
        Ok(Self { image, ..Self::new(caller).await? })
    }

    pub async fn live(self, seed: u64, stopping: watch::Receiver<bool>) {
        let rng = &mut StdRng::seed_from_u64(seed);
        let scripts = Vec::from_iter((0..SCRIPT_COUNT).map(|_| any_script(rng)));
        let mut sources = Sources::from_iter(NAMES.map(|name| (name.into(), any_text(rng))));
        while !*stopping.borrow() {
            let name = any_name(rng);
            match rng.random_range(0..5) {
                0 => sources.remove(name),
                _ => sources.insert(name.into(), any_text(rng)),
            };
            let routes = [Route::Cached, Route::Cached, Route::Uncached, Route::ThroughParent];
            let route = routes[rng.random_range(..routes.len())];
            let script = &scripts[rng.random_range(..SCRIPT_COUNT)];
            self.run(script, &sources, route).await;
            // A native command depends on all of each file that it finds, so chance seldom reuses one.
            if self.image.is_some() && route != Route::Uncached {
                sleep(PAUSE).await;
                self.run(script, &with_unnamed_files_edited(&sources, script), route).await;
            }
            sleep(PAUSE).await;
        }
    }

    /// Runs the script, and records what it left beside what it should have. Says whether any result
    /// was reused.
    pub async fn run(&self, script: &[Step], sources: &Sources, route: Route) -> bool {
        let (from_s, client) = (now_s(), &self.caller.client);
        let dir = tempfile::tempdir().expect("the harness needs its disk");
        for (name, text) in sources {
            fs::write(dir.path().join(name), text).expect("the harness needs its disk");
        }
        // An upload may fail while nodes are down, and then there is nothing to run.
        let Ok(Ok(tree)) = client.put_path(dir.path()).await.map(Tree::try_from) else {
            return false;
        };
        let job = JobRequest { user: Some("toolsmith".into()), ..self.job(script, &tree, route) };
        let (id, mut is_reused) = (client.new_id(&job), false);
        let answer = async {
            through_outages(|| client.submit_as(&job, id)).await?;
            let joined = through_outages(|| client.join(id.root())).await?;
            is_reused = joined.counts.reused > 0;
            let output: Output = joined.value()?;
            self.caller.read_patiently(&id.to_string(), || self.fetch(&output)).await
        };
        let answer: Answer<Effects> = answer.await;
        let event = Event::Asked {
            question: match (&self.image, is_reused) {
                (None, false) => Question::Command,
                (None, true) => Question::ReusedCommand,
                (Some(_), false) => Question::NativeCommand,
                (Some(_), true) => Question::ReusedNativeCommand,
            },
            about: id.to_string(),
            expected: Effects::expected(script, sources.clone()).summary(),
            answer: answer.map(|effects| effects.summary()),
        };
        self.caller.recorder.note(from_s, event);
        is_reused
    }

    fn job(&self, script: &[Step], tree: &Tree, route: Route) -> JobRequest {
        let steps = Vec::from_iter(script.iter().map(Step::argument));
        let (input, mut mounts) = (&self.input, vec![("/src", tree)]);
        let (module, words) = match (&self.image, route) {
            (None, Route::ThroughParent) => {
                return self.caller.job("run_command", &(&self.tool, steps, input, tree));
            }
            (Some(image), Route::ThroughParent) => {
                return self.caller.job("run_shell", &(image, shell_script(script), input, tree));
            }
            (None, _) => (self.tool.handle(), steps),
            (Some(image), _) => {
                mounts.push(("/", image));
                (image.handle(), vec!["sh".into(), "-c".into(), shell_script(script)])
            }
        };
        let args = (words, [""; 0].to_vec(), input, mounts);
        let mut job = JobRequest::new(module, "tool", &args).expect("they are plain data");
        job.overrides.cache = Some(route == Route::Cached);
        job
    }

    async fn fetch(&self, output: &Output) -> Result<Effects, Error> {
        let (client, text) = (&self.caller.client, |it: &[u8]| String::from_utf8_lossy(it).into());
        let dir = tempfile::tempdir().expect("the harness needs its disk");
        let root = dir.path().join("files");
        client.get(output.files.object(), &root).await?;
        let file = |path: &std::path::PathBuf| {
            let name = path.strip_prefix(&root).unwrap_or(path).display().to_string();
            (name, text(&fs::read(path).expect("the harness needs its disk")))
        };
        Ok(Effects {
            code: output.code,
            stdout: text(&client.read(output.stdout.object()).await?),
            stderr: text(&client.read(output.stderr.object()).await?),
            files: files_in(&root).iter().map(file).collect(),
        })
    }
}

impl Step {
    fn argument(&self) -> String {
        match self {
            Self::Cat(name) => format!("cat /src/{name}"),
            Self::Head(name) => format!("head /src/{name} 2"),
            Self::Length(name) => format!("len /src/{name}"),
            Self::List => "ls /src".into(),
            Self::Write(name) => format!("write /src/{name} written"),
            Self::Append(name) => format!("append /src/{name} appended"),
            Self::Move(from, to) => format!("mv /src/{from} /src/{to}"),
            Self::Remove(name) => format!("rm /src/{name}"),
            Self::CopyInput => "copy-input".into(),
            Self::Warn => "warn warning".into(),
            Self::Sleep { ms } => format!("sleep {ms}"),
            Self::Exit { code } => format!("exit {code}"),
        }
    }
}

/// A shell's script that leaves what the tool would.
fn shell_script(script: &[Step]) -> String {
    let if_found =
        |name, action: String| format!("if [ -e {name} ]; then {action}; else echo NotFound; fi");
    let line = |step: &Step| match *step {
        Step::Cat(name) => if_found(name, format!("cat {name}; echo")),
        Step::Head(name) => if_found(name, format!("head -c 2 {name}; echo")),
        Step::Length(name) => if_found(name, format!("stat -c %s {name}")),
        Step::List => {
            r#"l=; for n in *; do [ -e "$n" ] && l="$l, \"$n\""; done; echo "[${l#, }]""#.into()
        }
        Step::Write(name) => format!("printf written > {name}"),
        Step::Append(name) => if_found(name, format!("printf appended >> {name}")),
        Step::Move(from, to) => if_found(from, format!("mv {from} {to}")),
        Step::Remove(name) => if_found(name, format!("rm {name}")),
        Step::CopyInput => "cat".into(),
        Step::Warn => "echo warning >&2".into(),
        Step::Sleep { ms } => format!("sleep {ms}e-3"),
        Step::Exit { code } => format!("exit {code}"),
    };
    script.iter().fold("cd /src\n".into(), |text, step| text + &line(step) + "\n")
}

impl Effects {
    /// What `docs/tools.md` says that the script leaves.
    fn expected(script: &[Step], mut sources: Sources) -> Self {
        let (mut effects, mut changed, mut input) = (Self::default(), BTreeSet::new(), Some(INPUT));
        for step in script {
            // The text that the step prints, or `None` if its file is missing.
            let printed = match *step {
                Step::Cat(name) => sources.get(name).map(|text| format!("{text}\n")),
                Step::Head(name) => sources.get(name).map(|text| format!("{}\n", &text[..2])),
                Step::Length(name) => sources.get(name).map(|text| format!("{}\n", text.len())),
                Step::List => Some(format!("{:?}\n", Vec::from_iter(sources.keys()))),
                Step::Write(name) => {
                    sources.insert(name.into(), "written".into());
                    changed.insert(name);
                    Some(String::new())
                }
                Step::Append(name) => sources.get_mut(name).map(|text| {
                    text.push_str("appended");
                    changed.insert(name);
                    String::new()
                }),
                Step::Move(from, to) => sources.remove(from).map(|text| {
                    sources.insert(to.into(), text);
                    changed.insert(to);
                    String::new()
                }),
                Step::Remove(name) => sources.remove(name).map(|_| String::new()),
                Step::CopyInput => Some(input.take().unwrap_or_default().into()),
                Step::Warn => {
                    effects.stderr += "warning\n";
                    continue;
                }
                Step::Sleep { .. } => continue,
                Step::Exit { code } => {
                    effects.code = code;
                    break;
                }
            };
            effects.stdout += printed.as_deref().unwrap_or("NotFound\n");
        }
        let written = sources.into_iter().filter(|(name, _)| changed.contains(name.as_str()));
        effects.files = written.map(|(name, text)| (format!("src/{name}"), text)).collect();
        effects
    }

    fn summary(&self) -> String {
        let digest = |text: &str| blake3::hash(text.as_bytes()).to_hex()[..16].to_owned();
        let files = Vec::from_iter(self.files.iter().map(|(path, text)| (path, digest(text))));
        let (stdout, stderr) = (digest(&self.stdout), digest(&self.stderr));
        format!("code {}, stdout {stdout}, stderr {stderr}, files {files:?}", self.code)
    }
}

fn with_unnamed_files_edited(sources: &Sources, script: &[Step]) -> Sources {
    let (named, mut edited) =
        (String::from_iter(script.iter().map(Step::argument)), sources.clone());
    let unnamed = edited.iter_mut().filter(|(name, _)| !named.contains(&format!("/src/{name}")));
    unnamed.for_each(|(_, text)| text.push('+'));
    edited
}

fn any_name(rng: &mut StdRng) -> &'static str {
    NAMES[rng.random_range(..NAMES.len())]
}

/// Two texts often have the same length and differ only at one end.
fn any_text(rng: &mut StdRng) -> String {
    let len_bytes = FILE_BYTES[rng.random_range(..FILE_BYTES.len())];
    let middle = (2..len_bytes as u64).map(|at| kiln_audit_plan::mix(0, at) % 26);
    let letters =
        [rng.random_range(0..2)].into_iter().chain(middle).chain([rng.random_range(0..4)]);
    letters.map(|letter| char::from(b'a' + letter as u8)).collect()
}

fn any_script(rng: &mut StdRng) -> Vec<Step> {
    let mut script = vec![Step::Cat(any_name(rng)), Step::Sleep { ms: rng.random_range(0..1_500) }];
    for _ in 0..4 {
        let at = rng.random_range(..NAMES.len());
        let (name, next) = (NAMES[at], NAMES[(at + 1) % NAMES.len()]);
        let steps = [
            Step::Head(name),
            Step::Length(name),
            Step::List,
            Step::Write(name),
            Step::Append(name),
            Step::Move(name, next),
            Step::Remove(name),
            Step::CopyInput,
            Step::Warn,
        ];
        script.push(steps[rng.random_range(..steps.len())].clone());
    }
    script.push(Step::Exit { code: rng.random_range(0..2) });
    script
}
