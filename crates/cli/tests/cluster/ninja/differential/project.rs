//! A random project, as the files that describe it.
//!
//! No two steps race for a file, so Ninja's result does not depend on their order.

use std::collections::BTreeMap;

use rand::{Rng, rngs::StdRng, seq::IndexedRandom};

pub const SOURCE_COUNT: usize = 4;
const STEP_COUNT: usize = 12;

/// Each step says that it runs, since Ninja leaves some unnamed while a console step has the terminal.
const RULES: &str = "\
pool one\n  depth = 1\npool two\n  depth = 2
rule do\n  command = echo \"<ran $out>\"; $line\n  description = <due $out>
rule here\n  command = echo \"<ran $out>\"; $line\n  description = <due $out>
rule listed\n  command = echo \"<ran $out>\"; $line\n  description = <due $out>\n  rspfile = $out.rsp\n  rspfile_content = $in
build always: phony
";

/// The ways to make the build file: by hand, as CMake does, and as GN does.
const REGENERATIONS: [&str; 3] = [
    "",
    "build build.ninja: here ../src/manifest\n  line = cp ../src/manifest build.ninja\n  generator = 1\n",
    "build build.ninja: phony made\n\
     build made: here ../src/manifest\n  line = cp ../src/manifest build.ninja; touch made\n  generator = 1\n",
];

/// What a step makes: the path that its users declare, and the file that they read.
#[derive(Clone)]
struct Product {
    declared: String,
    read: String,
}

#[derive(Clone, Copy, PartialEq)]
pub enum Kind {
    /// It sets its output's mode.
    Plain,
    Phony,
    /// It leaves its output alone if that would be the same.
    Restat,
    /// Its output is empty, and its users read an undeclared file beside that.
    Stamp,
    /// Its users read an implicit output, in a folder that only the build tool makes.
    TwoOutputs,
    /// It reads its input's name from a response file.
    Listed,
    /// Only its depfile says that it reads another file. With `is_logged` that goes into `.ninja_deps`.
    Depfile {
        is_logged: bool,
    },
    /// Two steps and their dyndep file, which says that the second reads a module of the first.
    Dyndep,
    Generator,
}

const KINDS: [Kind; 11] = [
    Kind::Plain,
    Kind::Phony,
    Kind::Restat,
    Kind::Restat,
    Kind::Stamp,
    Kind::TwoOutputs,
    Kind::Listed,
    Kind::Depfile { is_logged: false },
    Kind::Depfile { is_logged: true },
    Kind::Dyndep,
    Kind::Generator,
];

pub struct Step {
    pub kind: Kind,
    input: Product,
    /// Only a depfile or a dyndep file names this.
    discovered: Product,
    /// A source that it reads, though nothing says so.
    undeclared: Option<Product>,
    /// Its implicit and order-only inputs and its validations, as the build file has them.
    other_edges: [String; 3],
    pool: &'static str,
    /// Whether it adds a line to a file of the user's whenever it runs, which no step may do on the farm.
    pub counts_runs: bool,
    /// Whether it begins with a script of its own, by which it can be made to fail or to wait.
    pub has_gate: bool,
    /// A part of its command and of its result.
    pub version: u32,
}

pub struct Project {
    pub steps: Vec<Step>,
    regeneration: &'static str,
    /// Whether some inputs are not declared, so that Ninja's result may differ from a clean build's.
    pub is_sloppy: bool,
}

impl Project {
    pub fn new(random: &mut StdRng) -> Self {
        let same = |path: String| Product { declared: path.clone(), read: path };
        let mut products =
            Vec::from_iter((0..SOURCE_COUNT).map(|it| same(format!("../src/s{it}"))));
        let (is_sloppy, mut steps) = (random.random_bool(0.3), Vec::new());
        // Ninja 1.13.2 can run a step twice, and then crash, if a project has both pools and dyndep files.
        let (pools, fits) = match random.random_bool(0.5) {
            true => (
                &["one", "one", "two", "console", "", "", ""][..],
                Vec::from_iter(KINDS.into_iter().filter(|&it| it != Kind::Dyndep)),
            ),
            false => (&[""][..], KINDS.to_vec()),
        };
        for index in 0..STEP_COUNT {
            let kind = *fits.choose(random).unwrap();
            let input =
                products[products.len().saturating_sub(6)..].choose(random).unwrap().clone();
            let source = products[..SOURCE_COUNT].choose(random).cloned();
            let [discovered, ordered] = [(); 2].map(|()| products.choose(random).unwrap().clone());
            let read = match kind {
                Kind::Phony => input.read.clone(),
                Kind::Stamp => format!("o{index}.map"),
                Kind::TwoOutputs => format!("deep/{index}/second"),
                _ => format!("o{index}"),
            };
            let validation = format!(" o{}", random.random_range(0..STEP_COUNT));
            let others = [
                (0.05, " always".into()),
                (0.3, format!(" {}", ordered.declared)),
                (0.1, validation),
            ];
            steps.push(Step {
                kind,
                input,
                discovered,
                undeclared: source.filter(|_| is_sloppy && random.random_bool(0.4)),
                other_edges: others
                    .map(|(share, it)| if random.random_bool(share) { it } else { String::new() }),
                pool: pools.choose(random).unwrap(),
                counts_runs: random.random_bool(0.2),
                has_gate: kind != Kind::Phony && random.random_bool(0.4),
                version: 0,
            });
            products.push(Product { declared: format!("o{index}"), read });
        }
        Self { steps, regeneration: REGENERATIONS.choose(random).unwrap(), is_sloppy }
    }

    pub fn regenerates(&self) -> bool {
        !self.regeneration.is_empty()
    }

    /// The file in which the user describes the build.
    pub fn manifest_path(&self) -> &'static str {
        if self.regenerates() { "src/manifest" } else { "build/build.ninja" }
    }

    /// The files of a new checkout, with the build file.
    pub fn sources(&self) -> BTreeMap<String, String> {
        let sources = (0..SOURCE_COUNT).map(|it| (format!("src/s{it}"), format!("s{it}\n")));
        let mut files = BTreeMap::from_iter(sources);
        for (i, step) in self.steps.iter().enumerate() {
            let more = &step.discovered.declared;
            let dyndep = format!(
                "ninja_dyndep_version = 1\nbuild m{i} | mod{i}: dyndep\nbuild o{i}: dyndep | mod{i} {more}\n"
            );
            files.extend((step.kind == Kind::Dyndep).then_some((format!("src/dd{i}"), dyndep)));
            files.extend(step.has_gate.then_some((format!("src/gate{i}"), String::new())));
        }
        files.extend(
            [self.manifest_path(), "build/build.ninja"].map(|it| (it.into(), self.manifest())),
        );
        files
    }

    pub fn manifest(&self) -> String {
        let edges = String::from_iter(self.steps.iter().enumerate().map(|(i, it)| it.edges(i)));
        let defaults = String::from_iter((0..STEP_COUNT).map(|it| format!(" o{it}")));
        format!("{RULES}{}{edges}default{defaults}\n", self.regeneration)
    }
}

impl Step {
    fn edges(&self, i: usize) -> String {
        let Self { input: Product { declared, read }, discovered, version, pool, .. } = self;
        let (more, unsaid) = (&discovered.read, self.undeclared.as_ref().map_or("", |it| &it.read));
        let join = |others: &str, to: &str| {
            format!("cat {read} {unsaid} {others} >{to}; echo v{version} >>{to}")
        };
        let [mut implicit, mut ordered, validations] = self.other_edges.clone();
        implicit.extend(self.has_gate.then(|| format!(" ../src/gate{i}")));
        let mut rule = if self.counts_runs { "here" } else { "do" };
        let (out, mut outputs, mut rest) = (format!("o{i}"), String::new(), String::new());
        let mut line = match self.kind {
            Kind::Phony => return format!("build {out}: phony {declared}\n"),
            Kind::Plain => {
                join("", &out) + &format!("; chmod {} {out}", [755, 644][*version as usize % 2])
            }
            Kind::Restat => {
                rest += "  restat = 1\n";
                format!(
                    "read x <{read}; echo $$x >t{i}; cmp -s t{i} {out} || cp t{i} {out}; rm t{i}; : {version}"
                )
            }
            Kind::Stamp => join("", &format!("{out}.map")) + &format!("; : >{out}; touch {out}"),
            Kind::TwoOutputs => {
                outputs = format!(" | deep/{i}/second");
                join("", &format!("deep/{i}/second")) + &format!("; echo first >{out}")
            }
            Kind::Listed => {
                rule = "listed";
                join(&format!("{out}.rsp"), &out)
            }
            Kind::Depfile { is_logged } => {
                ordered += &format!(" {}", discovered.declared);
                rest += &format!("  depfile = {out}.d\n");
                rest.extend(is_logged.then_some("  deps = gcc\n"));
                join(more, &out) + &format!("; echo {out}: {} {more} >{out}.d", discovered.declared)
            }
            Kind::Dyndep => {
                // Ninja 1.13.2 can crash if a dyndep file that is up to date follows a stale step.
                let source = i % SOURCE_COUNT;
                ordered += &format!(" dd{i}");
                rest += &format!(
                    "  dyndep = dd{i}\nbuild dd{i}: do ../src/dd{i} ../src/s{source}\n  line = cp ../src/dd{i} dd{i}\n\
                     build m{i}: do {declared} || dd{i}\n  line = cat {read} >mod{i}; touch m{i}\n  dyndep = dd{i}\n"
                );
                join(&format!("mod{i} {more}"), &out)
            }
            Kind::Generator => {
                rest += "  generator = 1\n";
                join("", &out)
            }
        };
        if self.has_gate {
            line = format!(". ../src/gate{i}; {line}");
        }
        if self.counts_runs {
            line += &format!("; echo ran >>../src/runs{i}");
        }
        if *pool == "one" && self.counts_runs {
            // It fails if another step of its pool runs beside it.
            line = format!("exec 8<../src; flock -n 8 || exit 1; sleep 0.05; {line}");
        }
        let [implicit, ordered, validations] =
            [("|", implicit), ("||", ordered), ("|@", validations)].map(|(sign, paths)| {
                if paths.is_empty() { paths } else { format!(" {sign}{paths}") }
            });
        format!(
            "build {out}{outputs}: {rule} {declared}{implicit}{ordered}{validations}\n  line = {line}\n  pool = {pool}\n{rest}"
        )
    }
}
